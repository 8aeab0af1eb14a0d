//! Rule `state.prefetch`. Loads the rows that a block will use, on many threads, while the block is still being agreed.
//!
//! Execution reads one row after another, and a disk gives several times as many reads a second when they come together.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tess_execution::DryRunner;
use tess_protocol::{Batch, BatchId, Height, SubnetId, Time};
use tess_routing::{Message, messages_in};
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
    subnet: SubnetId,
    pool: Arc<dyn ThreadPool>,
    versions: VersionTable,
    progress: Mutex<Progress>,
    /// The runners that no task is using.
    runners: Mutex<Vec<DryRunner>>,
    /// By tasks, since the last block was executed.
    records_read: AtomicU64,
}

enum Task {
    /// Some calls of a batch, from the `first` on.
    Calls {
        batch: Arc<Batch>,
        first: usize,
    },
    /// Decodes a batch's stream slices, and makes tasks of their messages. The vote for the block must not wait for that.
    Slices(Arc<Batch>),
    Messages(Vec<Message>),
}

#[derive(Default)]
struct Progress {
    executed: Height,
    time: Time,
    /// The batches of later blocks that have been begun.
    begun: BTreeSet<(Height, BatchId)>,
    tasks: VecDeque<(Height, Task)>,
    /// How many of the pool's threads are taking those.
    threads: u64,
    /// Recent counts. Both are zero at a start, when all rows are cold.
    messages: u64,
    records_read: u64,
}

impl Prefetcher {
    pub(super) fn new(subnet: SubnetId, pool: Arc<dyn ThreadPool>, versions: VersionTable) -> Self {
        let (progress, runners, records_read) = Default::default();
        Self(Arc::new(Shared { subnet, pool, versions, progress, runners, records_read }))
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
        progress.tasks.extend(firsts.map(|first| (height, Task::Calls { batch: batch.clone(), first })));
        if !batch.parcels().is_empty() {
            progress.tasks.push_front((height, Task::Slices(batch.clone())));
        }
        drop(progress);
        self.0.wake_threads();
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
    fn wake_threads(self: &Arc<Self>) {
        let mut progress = lock(&self.progress);
        let more_threads = progress.threads_wanted().saturating_sub(progress.threads);
        progress.threads += more_threads;
        drop(progress);
        for shared in (0..more_threads).map(|_| self.clone()) {
            self.pool.spawn(Box::new(move || {
                std::iter::from_fn(|| shared.next_task()).for_each(|(height, task)| shared.run(height, task))
            }));
        }
    }

    fn next_task(&self) -> Option<(Height, Task)> {
        let mut progress = lock(&self.progress);
        progress.threads -= u64::from(progress.tasks.is_empty());
        progress.tasks.pop_front()
    }

    fn run(self: &Arc<Self>, height: Height, task: Task) {
        let Progress { executed, time, .. } = *lock(&self.progress);
        let Some(version) = self.versions.get(executed.0).ok().filter(|_| executed < height) else { return };
        match task {
            Task::Calls { batch, first } => {
                let calls = &batch.calls()[first..];
                self.with_runner(|runner| runner.run(version, time, &calls[..calls.len().min(TASK_CALLS)]));
            }
            Task::Messages(messages) => {
                self.with_runner(|runner| runner.run_messages(version, time, &messages))
            }
            Task::Slices(batch) => {
                let mut messages =
                    batch.parcels().iter().flat_map(|it| messages_in(it, self.subnet)).peekable();
                while messages.peek().is_some() {
                    let task = Task::Messages(messages.by_ref().take(TASK_CALLS).collect());
                    lock(&self.progress).tasks.push_back((height, task));
                }
                self.wake_threads();
            }
        }
    }

    /// `dry_run` returns how many records it has read.
    fn with_runner(&self, dry_run: impl FnOnce(&mut DryRunner) -> u64) {
        let idle = lock(&self.runners).pop();
        let mut runner = idle.unwrap_or_default();
        self.records_read.fetch_add(dry_run(&mut runner), Relaxed);
        lock(&self.runners).push(runner);
    }
}
