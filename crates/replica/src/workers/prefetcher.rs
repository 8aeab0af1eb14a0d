//! **`state.prefetch`.** Loads the rows that a block will use, in batches, while the block is still being agreed.
//!
//! Execution reads one row after another, which takes a disk seven times as long as reading them together. So a node
//! dry-runs a block when it logs the batches for its vote, or is within three blocks of handing the block to
//! its replay. It runs the calls and the streams' messages against the newest version, with the calls and
//! answers that follow within the subnet. It keeps only the rows that were loaded, so no result depends on
//! this. Eight calls share 1,600,000 gas over all their runs. A row stays in memory until its own block
//! has used it, whatever earlier blocks do with it.
//!
//! This is done after a start, and then while at least one message in four needs a record from the disk. The
//! block waits for its dry runs, up to 3 ms for each and 200 ms in all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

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

/// A block waits this long for each of its tasks, which is about what it would take to read their rows one by one.
const TASK_WAIT: Duration = Duration::from_millis(3);
const WAIT_MAX: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(crate) struct Prefetcher(Arc<Shared>);

struct Shared {
    subnet: SubnetId,
    loader: Loader,
    versions: VersionTable,
    progress: Mutex<Progress>,
    /// It is notified when the last task of a height ends.
    loaded: Condvar,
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
    /// How many tasks of each have not ended.
    tasks: BTreeMap<Height, u32>,
    /// Recent counts. Both are zero at a start, when all rows are cold.
    messages: u64,
    records_read: u64,
}

/// Counts a task for its height, until it is dropped.
struct Counted(Arc<Shared>, Height);

impl Counted {
    fn new(shared: &Arc<Shared>, height: Height) -> Self {
        *lock(&shared.progress).tasks.entry(height).or_default() += 1;
        Self(shared.clone(), height)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let tasks = &mut lock(&self.0.progress).tasks;
        tasks.entry(self.1).and_modify(|count| *count -= 1);
        if tasks.get(&self.1) == Some(&0) {
            tasks.remove(&self.1);
            self.0.loaded.notify_all();
        }
    }
}

impl Prefetcher {
    pub(super) fn new(subnet: SubnetId, loader: Loader, versions: VersionTable) -> Self {
        let (progress, loaded, runners, records_read) = Default::default();
        Self(Arc::new(Shared { subnet, loader, versions, progress, loaded, runners, records_read }))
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
            self.dry_run(height, move |version, clock| {
                DryRun::of_calls(version, clock, batch.calls()[first..].iter().take(TASK_CALLS).cloned())
            })
        });
        self.0.loader.start(Vec::from_iter(slices.into_iter().chain(calls)));
    }

    /// Waits, for a bounded time, until the rows of the block at `height` have come. A block that began sooner would read the same
    /// rows again, one after another.
    pub(super) fn wait_for(&self, height: Height) {
        let progress = lock(&self.0.progress);
        if let Some(timeout) =
            progress.tasks.get(&height).map(|tasks| (TASK_WAIT * (tasks + 1)).min(WAIT_MAX))
        {
            drop(self.0.loaded.wait_timeout_while(progress, timeout, |it| it.tasks.contains_key(&height)));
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

    /// Decodes a batch's stream slices, and makes tasks of their messages. The vote for the block must not wait for that.
    fn of_slices(&self, height: Height, batch: Arc<Batch>) -> Attempt {
        let counted = Counted::new(&self.0, height);
        Box::new(move |_| {
            let Counted(shared, _) = &counted;
            let this = Self(shared.clone());
            let mut messages = batch.parcels().iter().flat_map(|it| messages_in(it, this.0.subnet));
            let groups = std::iter::repeat_with(|| Vec::from_iter(messages.by_ref().take(TASK_CALLS)));
            let tasks = groups.take_while(|group| !group.is_empty()).map(|group| {
                this.dry_run(height, move |version, clock| DryRun::of_messages(version, clock, group))
            });
            this.0.loader.start(Vec::from_iter(tasks));
            true
        })
    }

    /// The task `begin`s on the newest version when its turn comes, and ends early if execution has passed its block.
    fn dry_run(
        &self,
        height: Height,
        begin: impl FnOnce(Version, (Time, Height)) -> DryRun + Send + 'static,
    ) -> Attempt {
        let (counted, mut begin, mut run) = (Counted::new(&self.0, height), Some(begin), None);
        Box::new(move |reads| {
            let Counted(shared, _) = &counted;
            let Progress { executed, time, .. } = *lock(&shared.progress);
            if let Some(begin) = begin.take().filter(|_| executed < height) {
                run = shared
                    .versions
                    .get(executed.0)
                    .ok()
                    .map(|it| begin(it.deferring(reads.clone()), (time, height)));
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
