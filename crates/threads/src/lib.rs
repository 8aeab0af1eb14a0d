//! Runs work on other threads, or else on those that there are.
//!
//! A container may reach its limit of tasks at any moment. The standard library and Tokio then panic, so the programs' crates ban
//! their ways to start a thread (`crates/programs.clippy.toml`), and use these.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, thread};

use tokio::sync::oneshot;

pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// A thread ends when it has had no task for this long, unless it is its pool's last.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// Sealing takes a thread for each request, and each takes megabytes. This many can share a sync of the keyring.
const BLOCKING_THREADS_MAX: usize = 64;

/// What a pool's threads are like.
#[derive(Clone, Copy)]
pub struct Kind {
    pub name: &'static str,
    pub count_max: usize,
    pub stack_bytes: usize,
    /// Each thread begins with this.
    pub prepare: fn(),
}

/// Starts threads as tasks come. They end when it has been dropped, and no task is left.
pub struct Pool(Arc<Shared>);

struct Shared {
    kind: Kind,
    queue: Mutex<Queue>,
    has_news: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task<'static>>,
    threads: usize,
    idle: usize,
    is_closed: bool,
}

impl Pool {
    /// It has one thread from the start, so its callers never have to run a task themselves.
    pub fn start(kind: Kind) -> io::Result<Self> {
        let pool = Self::empty(kind);
        pool.grow(&mut pool.0.lock())?;
        Ok(pool)
    }

    fn empty(kind: Kind) -> Self {
        Self(Arc::new(Shared { kind, queue: Mutex::default(), has_news: Condvar::new() }))
    }

    /// If no further thread can be started, the task waits for one of the pool's. If there is none, it runs on the caller's.
    pub fn spawn(&self, task: Task<'static>) {
        let mut queue = self.0.lock();
        if queue.tasks.len() >= queue.idle && queue.threads < self.0.kind.count_max {
            _ = self.grow(&mut queue);
        }
        if queue.threads == 0 {
            drop(queue);
            return task();
        }
        queue.tasks.push_back(task);
        self.0.has_news.notify_one();
    }

    fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Blocking<T> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(Box::new(move || _ = sender.send(catch_unwind(AssertUnwindSafe(work)))));
        Blocking(receiver)
    }

    fn grow(&self, queue: &mut Queue) -> io::Result<()> {
        let (shared, Kind { name, stack_bytes, .. }) = (self.0.clone(), self.0.kind);
        thread::Builder::new().name(name.into()).stack_size(stack_bytes).spawn(move || shared.serve())?;
        queue.threads += 1;
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.lock().is_closed = true;
        self.0.has_news.notify_all();
    }
}

impl Shared {
    /// No task runs under the lock, so no panic leaves it half changed.
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve(&self) {
        (self.kind.prepare)();
        while let Some(task) = self.next_task() {
            // The panic's hook has reported it, and the thread is still counted.
            _ = catch_unwind(AssertUnwindSafe(task));
        }
    }

    /// `None` tells the thread to end.
    fn next_task(&self) -> Option<Task<'static>> {
        let mut queue = self.lock();
        loop {
            queue.idle += 1;
            let is_idle = |queue: &mut Queue| queue.tasks.is_empty() && !queue.is_closed;
            let woken = self.has_news.wait_timeout_while(queue, IDLE_MAX, is_idle);
            queue = woken.unwrap_or_else(PoisonError::into_inner).0;
            queue.idle -= 1;
            if let Some(task) = queue.tasks.pop_front() {
                return Some(task);
            }
            if queue.is_closed || queue.threads > 1 {
                queue.threads -= 1;
                return None;
            }
        }
    }
}

/// The result of [`run_blocking`]. The work goes on if this is dropped, and its panic goes to whoever awaits this.
pub struct Blocking<T>(oneshot::Receiver<thread::Result<T>>);

impl<T> Future for Blocking<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        let ended = Pin::new(&mut self.0).poll(context);
        ended.map(|it| it.expect("a pool runs every task").unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

/// Begins work that blocks, on behalf of async code.
pub fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Blocking<T> {
    const KIND: Kind =
        Kind { name: "blocking", count_max: BLOCKING_THREADS_MAX, stack_bytes: 2 << 20, prepare: || () };
    static POOL: LazyLock<Pool> = LazyLock::new(|| Pool::empty(KIND));
    POOL.run(work)
}

/// Runs the tasks at once, as far as threads can be started, and returns when all have ended. The caller runs some too.
pub fn run_all(tasks: Vec<Task<'_>>) {
    let (helpers, tasks) = (tasks.len().saturating_sub(1), Mutex::new(tasks.into_iter()));
    let next = || tasks.lock().unwrap_or_else(PoisonError::into_inner).next();
    let serve = || std::iter::from_fn(next).for_each(|task| task());
    thread::scope(|scope| {
        (0..helpers).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, serve));
        serve();
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    const USUAL: Kind = Kind { name: "test", count_max: 3, stack_bytes: 1 << 20, prepare: || () };
    /// No machine has room for its stack.
    const IMPOSSIBLE: Kind = Kind { stack_bytes: 1 << 60, ..USUAL };

    #[tokio::test]
    async fn a_pool_grows_to_its_limit_and_no_further() {
        let (pool, barrier) = (Pool::start(USUAL).unwrap(), Arc::new(Barrier::new(3)));
        let meet = |barrier: Arc<Barrier>| pool.run(move || barrier.wait());
        for task in Vec::from_iter(std::iter::repeat_n(barrier, 30).map(meet)) {
            task.await;
        }
        assert_eq!(pool.0.lock().threads, 3);
    }

    #[tokio::test]
    async fn the_caller_does_the_work_if_no_thread_can_be_started() {
        assert!(Pool::start(IMPOSSIBLE).is_err());
        assert_eq!(Pool::empty(IMPOSSIBLE).run(|| thread::current().id()).await, thread::current().id());
    }

    #[tokio::test]
    #[should_panic(expected = "out of memory")]
    async fn a_panic_reaches_whoever_awaits_the_work() {
        run_blocking(|| panic!("out of memory")).await
    }

    #[test]
    fn scoped_tasks_run_at_once() {
        let (barrier, mut leads) = (Barrier::new(4), [false; 4]);
        let tasks =
            leads.iter_mut().map(|leads| -> Task { Box::new(|| *leads = barrier.wait().is_leader()) });
        run_all(tasks.collect());
        assert_eq!(leads.iter().filter(|leads| **leads).count(), 1);
    }
}
