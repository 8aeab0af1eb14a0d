//! The threads on which groups run, and on which the state hashes a large block.
//!
//! A block waits for its tasks about ten times, often on a machine that is short of processors. So an idle thread sleeps at once,
//! and the caller waits only for tasks that have begun, never for a thread to wake. Rayon does neither: see journal/call-cost.md.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use tess_failpoints::Failpoint;

/// As much as the thread that executes blocks has in a node, since handlers run on both.
const STACK_BYTES: usize = 16 << 20;

pub(crate) type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The calling thread, and any others. Those end when this is dropped.
pub(crate) struct ThreadPool {
    shared: Arc<Shared>,
    threads: usize,
}

#[derive(Default)]
struct Shared {
    work: Mutex<Work>,
    has_tasks: Condvar,
    is_idle: Condvar,
}

#[derive(Default)]
struct Work {
    /// One that has begun leaves a gap.
    tasks: Vec<Option<Task<'static>>>,
    running: usize,
    panic: Option<Box<dyn Any + Send>>,
    is_closed: bool,
}

impl Work {
    /// Each thread prefers the task with its own index, whose memory is in its cache from the last time.
    fn take(&mut self, thread: usize) -> Option<Task<'static>> {
        let count = self.tasks.len();
        (thread..thread + count).find_map(|index| self.tasks[index % count].take())
    }
}

impl Shared {
    /// No task runs under the lock, so no panic leaves it half changed.
    fn lock(&self) -> MutexGuard<'_, Work> {
        self.work.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs tasks until all have begun.
    fn help<'a>(&'a self, mut work: MutexGuard<'a, Work>, thread: usize) -> MutexGuard<'a, Work> {
        while let Some(task) = work.take(thread) {
            work.running += 1;
            drop(work);
            let panic = catch_unwind(AssertUnwindSafe(task)).err();
            work = self.lock();
            work.running -= 1;
            work.panic = work.panic.take().or(panic);
        }
        if work.running == 0 {
            self.is_idle.notify_all();
        }
        work
    }

    fn serve(&self, thread: usize) {
        let mut work = self.help(self.lock(), thread);
        while !work.is_closed {
            work = self.help(self.has_tasks.wait(work).unwrap_or_else(PoisonError::into_inner), thread);
        }
    }
}

impl ThreadPool {
    /// If this machine cannot start them all, the others and the caller do their tasks.
    #[allow(
        clippy::disallowed_types,
        reason = "no result depends on the threads, which work only while the caller waits"
    )]
    pub(crate) fn new(threads: usize) -> Self {
        let shared = Arc::<Shared>::default();
        for thread in 1..threads {
            let (shared, builder) = (shared.clone(), std::thread::Builder::new().name("cells".into()));
            _ = builder.stack_size(STACK_BYTES).spawn(move || shared.serve(thread));
        }
        Self { shared, threads }
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads
    }
}

impl tess_state::Pool for ThreadPool {
    #[allow(
        unsafe_code,
        reason = "threads that outlast a task can only be given one that claims to borrow nothing"
    )]
    fn run_all<'a>(&self, mut tasks: Vec<Task<'a>>) {
        if Failpoint::TinyGroups.is_set() {
            let count = tasks.len();
            (0..count).for_each(|index| tasks.swap(index, (index * index + 1) * self.threads % count));
        }
        // SAFETY: only the lifetime changes. This function neither returns nor unwinds until it has seen, under the lock, that
        // every task has been taken and none is running. A task is dropped by running it, so none outlives what it borrows.
        let tasks = unsafe { std::mem::transmute::<Vec<Task<'a>>, Vec<Task<'static>>>(tasks) };
        self.shared.lock().tasks.extend(tasks.into_iter().map(Some));
        self.shared.has_tasks.notify_all();
        let mut work = self.shared.help(self.shared.lock(), 0);
        while work.running > 0 {
            work =
                self.shared.help(self.shared.is_idle.wait(work).unwrap_or_else(PoisonError::into_inner), 0);
        }
        work.tasks.clear();
        if let Some(panic) = work.panic.take() {
            drop(work);
            resume_unwind(panic);
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_tasks.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use tess_state::Pool;

    use super::*;

    #[test]
    fn as_many_tasks_as_threads_run_at_once() {
        let (pool, barrier) = (ThreadPool::new(4), Barrier::new(4));
        for _ in 0..200 {
            let mut leads = [false; 4];
            let tasks =
                leads.iter_mut().map(|leads| -> Task { Box::new(|| *leads = barrier.wait().is_leader()) });
            pool.run_all(tasks.collect());
            assert_eq!(leads.iter().filter(|leads| **leads).count(), 1);
        }
    }

    #[test]
    fn a_tasks_panic_reaches_the_caller_once_all_the_other_tasks_have_ended() {
        let (pool, mut has_run) = (ThreadPool::new(3), [false; 20]);
        let tasks = has_run.iter_mut().enumerate().map(|(index, has_run)| -> Task {
            Box::new(move || {
                *has_run = true;
                assert!(index > 2, "out of memory");
            })
        });

        let panic = catch_unwind(AssertUnwindSafe(|| pool.run_all(tasks.collect()))).unwrap_err();

        assert_eq!((panic.downcast_ref(), has_run), (Some(&"out of memory"), [true; 20]));
    }
}
