//! Rule `state.prefetch`. Loads the rows that a block will use, in batches, while the block is still being agreed.
//!
//! Execution reads one row after another, and a disk gives several times as many reads a second when they come together.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tess_execution::{DryRun, DryRunner};
use tess_protocol::{Batch, BatchId, Height, SubnetId, Time};
use tess_routing::messages_in;
use tess_state::{Version, VersionTable};

use super::loader::{Attempt, Loader};
use super::lock;

/// So many calls share their gas, and wait for each other's reads.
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
    subnet: SubnetId,
    loader: Loader,
    versions: VersionTable,
    progress: Mutex<Progress>,
    /// The runners that no task is using.
    runners: Mutex<Vec<DryRunner>>,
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
    pub(super) fn new(subnet: SubnetId, loader: Loader, versions: VersionTable) -> Self {
        let (progress, runners, records_read) = Default::default();
        Self(Arc::new(Shared { subnet, loader, versions, progress, runners, records_read }))
    }

    /// Begins to load the rows for a batch that a block at `height` names, unless that has been begun or is not worth it.
    pub(super) fn prefetch(&self, height: Height, batch: &Arc<Batch>) {
        let mut progress = lock(&self.0.progress);
        let is_cold = progress.records_read * MESSAGES_PER_READ_MAX >= progress.messages;
        let is_near = (1..=HEIGHTS_AHEAD_MAX).contains(&height.above(progress.executed));
        if !is_cold
            || !is_near
            || self.0.loader.queued() > TASKS_MAX
            || !progress.begun.insert((height, batch.id()))
        {
            return;
        }
        drop(progress);
        let slices = (!batch.parcels().is_empty()).then(|| self.of_slices(height, batch.clone()));
        let calls = (0..batch.calls().len()).step_by(TASK_CALLS).map(|first| {
            let batch = batch.clone();
            self.dry_run(height, move |version, time| {
                DryRun::of_calls(version, time, batch.calls()[first..].iter().take(TASK_CALLS).cloned())
            })
        });
        self.0.loader.start(slices.into_iter().chain(calls));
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

    /// Decodes a batch's stream slices, and makes tasks of their messages. The vote for the block must not wait for that.
    fn of_slices(&self, height: Height, batch: Arc<Batch>) -> Attempt {
        let this = self.clone();
        Box::new(move |_| {
            let mut messages = batch.parcels().iter().flat_map(|it| messages_in(it, this.0.subnet));
            let groups = std::iter::repeat_with(|| Vec::from_iter(messages.by_ref().take(TASK_CALLS)));
            let tasks = groups.take_while(|group| !group.is_empty()).map(|group| {
                this.dry_run(height, move |version, time| DryRun::of_messages(version, time, group))
            });
            this.0.loader.start(Vec::from_iter(tasks));
            true
        })
    }

    /// The task `begin`s on the newest version when its turn comes, and ends early if execution has passed its block.
    fn dry_run(
        &self,
        height: Height,
        begin: impl FnOnce(Version, Time) -> DryRun + Send + 'static,
    ) -> Attempt {
        let (shared, mut begin, mut run) = (self.0.clone(), Some(begin), None);
        Box::new(move |reads| {
            let Progress { executed, time, .. } = *lock(&shared.progress);
            if let Some(begin) = begin.take().filter(|_| executed < height) {
                run = shared.versions.get(executed.0).ok().map(|it| begin(it.deferring(reads.clone()), time));
            }
            let Some(run) = &mut run else { return true };
            let has_ended = executed >= height || shared.with_runner(|runner| runner.advance(run));
            if has_ended {
                shared.records_read.fetch_add(run.records_read(), Relaxed);
            }
            has_ended
        })
    }
}

impl Shared {
    fn with_runner<T>(&self, work: impl FnOnce(&mut DryRunner) -> T) -> T {
        let idle = lock(&self.runners).pop();
        let mut runner = idle.unwrap_or_default();
        let result = work(&mut runner);
        lock(&self.runners).push(runner);
        result
    }
}
