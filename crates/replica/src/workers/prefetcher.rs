//! Rule `state.prefetch`. Loads the rows that a block will use, on many threads, while the block is still being agreed.
//!
//! Execution reads one row after another, and a disk gives several times as many reads a second when they come together.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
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
    tasks: AtomicUsize,
    /// By tasks, since the last block was executed.
    records_read: AtomicU64,
}

#[derive(Default)]
struct Progress {
    executed: Height,
    time: Time,
    /// The batches of later blocks that have been begun.
    begun: BTreeSet<(Height, BatchId)>,
    /// Recent counts. Both are zero at a start, when all rows are cold.
    messages: u64,
    records_read: u64,
}

impl Prefetcher {
    pub(super) fn new(pool: Arc<dyn ThreadPool>, versions: VersionTable) -> Self {
        let (progress, runners, tasks, records_read) = Default::default();
        Self(Arc::new(Shared { pool, versions, progress, runners, tasks, records_read }))
    }

    /// Begins to load the rows for a batch that a block at `height` names, unless that has been begun or is not worth it.
    pub(super) fn prefetch(&self, height: Height, batch: &Arc<Batch>) {
        let mut progress = lock(&self.0.progress);
        let is_cold = progress.records_read * MESSAGES_PER_READ_MAX >= progress.messages;
        let is_near = (1..=HEIGHTS_AHEAD_MAX).contains(&height.above(progress.executed));
        if !is_cold
            || !is_near
            || self.0.tasks.load(Relaxed) > TASKS_MAX
            || !progress.begun.insert((height, batch.id()))
        {
            return;
        }
        drop(progress);
        for first in (0..batch.calls().len()).step_by(TASK_CALLS) {
            let batch = batch.clone();
            self.spawn(move |shared| shared.run(height, &batch, first));
        }
    }

    fn spawn(&self, task: impl FnOnce(&Shared) + Send + 'static) {
        let shared = self.0.clone();
        shared.tasks.fetch_add(1, Relaxed);
        self.0.pool.spawn(Box::new(move || {
            task(&shared);
            shared.tasks.fetch_sub(1, Relaxed);
        }));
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

impl Shared {
    fn run(&self, height: Height, batch: &Batch, first: usize) {
        let Progress { executed, time, .. } = *lock(&self.progress);
        let Some(version) = self.versions.get(executed.0).ok().filter(|_| executed < height) else { return };
        let idle = lock(&self.runners).pop();
        let (mut runner, calls) = (idle.unwrap_or_default(), &batch.calls()[first..]);
        let records_read = runner.run(version, time, &calls[..calls.len().min(TASK_CALLS)]);
        self.records_read.fetch_add(records_read, Relaxed);
        lock(&self.runners).push(runner);
    }
}
