//! Rule `state.prefetch`. Loads the rows that a block will use, on many threads, while the block is still being agreed.
//!
//! Execution reads one row after another, and a disk gives several times as many reads a second when they come together.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tess_execution::DryRunner;
use tess_protocol::{Batch, BatchId, Height, Time};
use tess_state::VersionTable;

use super::lock;
use crate::ThreadPool;

/// Each task's reads wait for each other, so a task is short.
const TASK_CALLS: usize = 8;
/// Enough for several full blocks. It is reached only if the disk hangs.
const TASKS_MAX: usize = 4096;
/// A thread is woken for so many records that are expected to be read. Each one that has run holds about 3 MB.
const THREAD_RECORDS: u64 = 48;
const THREADS_MAX: u64 = 32;
/// The rows of a block that is further ahead of execution could be evicted again before it runs.
const HEIGHTS_AHEAD_MAX: u64 = 16;
/// A dry run doubles a call's CPU time, so calls are prefetched only while this many messages need a record from the disk.
const MESSAGES_PER_READ_MAX: u64 = 4;
/// That rate is taken over about so many messages.
const RATE_MESSAGES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct Prefetcher(Arc<Shared>);

struct Shared {
    pool: Arc<dyn ThreadPool>,
    versions: VersionTable,
    progress: Mutex<Progress>,
    /// The runners that no task is using.
    runners: Mutex<Vec<DryRunner>>,
    /// By tasks, since the last block was executed.
    records_read: AtomicU64,
}

/// Some calls of a batch, from the `first` on.
struct Task {
    height: Height,
    batch: Arc<Batch>,
    first: usize,
}

#[derive(Default)]
struct Progress {
    executed: Height,
    time: Time,
    /// The batches of later blocks that have been begun.
    begun: BTreeSet<(Height, BatchId)>,
    tasks: VecDeque<Task>,
    /// How many of the pool's threads are taking those.
    threads: u64,
    /// Recent counts. Both are zero at a start, when all rows are cold.
    messages: u64,
    records_read: u64,
}

impl Prefetcher {
    pub(super) fn new(pool: Arc<dyn ThreadPool>, versions: VersionTable) -> Self {
        let (progress, runners, records_read) = Default::default();
        Self(Arc::new(Shared { pool, versions, progress, runners, records_read }))
    }

    /// Begins to load the rows for a batch that a block at `height` names, unless that has been begun or is not worth it.
    pub(super) fn prefetch(&self, height: Height, batch: &Arc<Batch>) {
        let mut progress = lock(&self.0.progress);
        let is_cold = progress.records_read * MESSAGES_PER_READ_MAX >= progress.messages;
        let is_near = (1..=HEIGHTS_AHEAD_MAX).contains(&height.above(progress.executed));
        if !is_cold
            || !is_near
            || progress.tasks.len() > TASKS_MAX
            || !progress.begun.insert((height, batch.id()))
        {
            return;
        }
        let firsts = (0..batch.calls().len()).step_by(TASK_CALLS);
        progress.tasks.extend(firsts.map(|first| Task { height, batch: batch.clone(), first }));
        let more_threads = progress.threads_wanted().saturating_sub(progress.threads);
        progress.threads += more_threads;
        drop(progress);
        for shared in (0..more_threads).map(|_| self.0.clone()) {
            self.0.pool.spawn(Box::new(move || {
                std::iter::from_fn(|| shared.next_task()).for_each(|task| shared.run(task))
            }));
        }
    }

    /// The working copy is now the result of this block, in which so many messages waited for so many records. Returns how
    /// many have been prefetched since the last block.
    pub(super) fn executed(&self, height: Height, time: Time, messages: u64, records_read: u64) -> u64 {
        let prefetched = self.0.records_read.swap(0, Relaxed);
        let mut progress = lock(&self.0.progress);
        (progress.executed, progress.time) = (height, time);
        progress.begun.retain(|(named_at, _)| *named_at > height);
        progress.messages += messages;
        progress.records_read += records_read + prefetched;
        if progress.messages > RATE_MESSAGES {
            progress.records_read = progress.records_read * RATE_MESSAGES / progress.messages;
            progress.messages = RATE_MESSAGES;
        }
        prefetched
    }
}

impl Progress {
    fn threads_wanted(&self) -> u64 {
        let tasks = self.tasks.len() as u64;
        let records = (tasks * TASK_CALLS as u64 * self.records_read).checked_div(self.messages);
        records.map_or(tasks, |records| tasks.min(1 + records / THREAD_RECORDS)).min(THREADS_MAX)
    }
}

impl Shared {
    fn next_task(&self) -> Option<Task> {
        let mut progress = lock(&self.progress);
        progress.threads -= u64::from(progress.tasks.is_empty());
        progress.tasks.pop_front()
    }

    fn run(&self, Task { height, batch, first }: Task) {
        let Progress { executed, time, .. } = *lock(&self.progress);
        let Some(version) = self.versions.get(executed.0).ok().filter(|_| executed < height) else { return };
        let idle = lock(&self.runners).pop();
        let (mut runner, calls) = (idle.unwrap_or_default(), &batch.calls()[first..]);
        let records_read = runner.run(version, time, &calls[..calls.len().min(TASK_CALLS)]);
        self.records_read.fetch_add(records_read, Relaxed);
        lock(&self.runners).push(runner);
    }
}
