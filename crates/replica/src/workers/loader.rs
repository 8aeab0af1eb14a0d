//! **`state.loads`.** Runs tasks that read cold state on a few threads, which have the reads of many tasks at the disk together.
//!
//! A task never waits for the disk. It notes what it lacks, and is run again once that has come.
//!
//! Dry runs and cold proofs are such tasks, and have up to four threads each. A thread has 24 tasks, and
//! makes all their reads in one batch. It reads through io_uring, and past the page cache unless that has the
//! bytes. Where the system refuses either, it announces the reads and then makes them in turn.
//!
//! A task that has been run 12 times goes to one of eight other threads, on which it waits for its reads. No
//! task keeps much over 256 KiB of them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tess_disk::Deferred;

use super::lock;
use crate::ThreadPool;

/// After so many runs a task is a long chain of reads, and running it again for each would cost more than waiting.
const RUNS_MAX: u32 = 12;

/// How tasks are taken from one queue.
#[derive(Clone, Copy)]
struct Lane {
    index: usize,
    /// How many tasks a thread has at a time.
    tasks: usize,
    threads_max: usize,
}

const BATCHED: Lane = Lane { index: 0, tasks: 24, threads_max: 4 };
/// Long tasks have threads of their own, so that they hold up no short one.
const WAITING: Lane = Lane { index: 1, tasks: 1, threads_max: 8 };

/// A [`ThreadPool`] must be able to run so many tasks at once.
pub const LOADER_THREADS: usize = BATCHED.threads_max + WAITING.threads_max;

/// Reads through [`tess_state::Version::deferring`], and returns whether it has ended.
pub(crate) type Attempt = Box<dyn FnMut(&Arc<Deferred>) -> bool + Send>;

struct Task {
    attempt: Attempt,
    reads: Arc<Deferred>,
    runs: u32,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    /// How many of the pool's threads are taking those.
    threads: usize,
}

#[derive(Clone)]
pub(crate) struct Loader {
    pool: Arc<dyn ThreadPool>,
    queues: Arc<[Mutex<Queue>; 2]>,
}

impl Loader {
    pub(crate) fn new(pool: Arc<dyn ThreadPool>) -> Self {
        Self { pool, queues: Arc::default() }
    }

    /// Tasks begin in the order in which they are given.
    pub(crate) fn start(&self, attempts: impl IntoIterator<Item = Attempt>) {
        self.push(
            BATCHED,
            attempts.into_iter().map(|attempt| Task { attempt, reads: Arc::default(), runs: 0 }),
        );
    }

    /// How many tasks wait for a thread.
    pub(crate) fn queued(&self) -> usize {
        self.queues.iter().map(|queue| lock(queue).tasks.len()).sum()
    }

    fn push(&self, lane: Lane, tasks: impl IntoIterator<Item = Task>) {
        let mut queue = lock(&self.queues[lane.index]);
        queue.tasks.extend(tasks);
        // A thread that waits with one task takes no other for long. The others come back after one round of reads.
        let busy = if lane.tasks == 1 { queue.threads } else { 0 };
        let wanted = (busy + queue.tasks.len().div_ceil(lane.tasks)).min(lane.threads_max);
        let more = wanted.saturating_sub(queue.threads);
        queue.threads += more;
        drop(queue);
        for _ in 0..more {
            let loader = self.clone();
            self.pool.spawn(Box::new(move || loader.work(lane)));
        }
    }

    fn work(&self, lane: Lane) {
        let mut tasks = Vec::new();
        while self.fill(lane, &mut tasks) {
            tasks.retain_mut(|task| {
                task.runs += 1;
                !(task.attempt)(&task.reads)
            });
            Deferred::fetch(tasks.iter().map(|task| &*task.reads));
            for task in tasks.extract_if(.., |task| task.runs == RUNS_MAX) {
                task.reads.stop_deferring();
                self.push(WAITING, [task]);
            }
        }
    }

    /// Returns whether the thread has any task. If not, it must end.
    fn fill(&self, lane: Lane, tasks: &mut Vec<Task>) -> bool {
        let mut queue = lock(&self.queues[lane.index]);
        let count = queue.tasks.len().min(lane.tasks - tasks.len());
        tasks.extend(queue.tasks.drain(..count));
        queue.threads -= usize::from(tasks.is_empty());
        !tasks.is_empty()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tess_disk::{Disk, File, MemoryDisk};

    use super::*;

    /// Runs its tasks only when it is told to.
    #[derive(Default)]
    pub(crate) struct HeldPool(Mutex<Vec<Box<dyn FnOnce() + Send>>>);

    impl ThreadPool for HeldPool {
        fn spawn(&self, task: Box<dyn FnOnce() + Send>) {
            lock(&self.0).push(task);
        }
    }

    impl HeldPool {
        pub(crate) fn run_all(&self) -> usize {
            let tasks = std::mem::take(&mut *lock(&self.0));
            tasks.into_iter().map(|task| task()).count()
        }
    }

    /// Follows `links` bytes of the file, each of which says where the next is, and notes how often it was run.
    fn chain(file: Arc<dyn File>, links: u8, ended: Arc<Mutex<Vec<(u8, u32)>>>) -> Attempt {
        let mut runs = 0;
        Box::new(move |reads| {
            let mut at = [0];
            runs += 1;
            let is_whole = (0..links).all(|_| reads.read_at(&file, at[0].into(), &mut at).is_ok());
            lock(&ended).extend(is_whole.then_some((at[0], runs)));
            is_whole
        })
    }

    #[test]
    fn a_long_chain_of_reads_is_run_a_bounded_number_of_times_and_holds_up_no_short_one() {
        let (pool, ended, file) =
            (Arc::new(HeldPool::default()), Arc::default(), MemoryDisk::new().open("a").unwrap());
        file.write_at(0, &Vec::from_iter(1..=255)).unwrap();
        let loader = Loader::new(pool.clone());

        loader.start(
            [[200; 20], [2; 20]]
                .concat()
                .repeat(5)
                .into_iter()
                .map(|it| chain(file.clone(), it, Arc::clone(&ended))),
        );

        assert_eq!(pool.run_all(), BATCHED.threads_max);
        assert_eq!(std::mem::take(&mut *lock(&ended)), [(2, 3); 100]);
        assert_eq!(pool.run_all(), WAITING.threads_max);
        assert_eq!(*lock(&ended), [(200, RUNS_MAX + 1); 100]);
        assert!(loader.queues.iter().all(|queue| lock(queue).threads == 0));
    }
}
