//! Hands finalized blocks to execution in order, and has their batches ready by then.
//!
//! **`headers.skips`.** A skip block changes nothing in the state but the row that holds the last block. So
//! of a series of them that is over 256 heights below the newest final block, a node executes only the last,
//! an upgrade's stop, any whose state is to be pinned (`pins.restart`), and any whose header binds
//! (`headers.binding`).

use std::sync::Arc;

use tess_failpoints::probe;
use tess_ingress::Pool;
use tess_peers::Peers;
use tess_protocol::{Batch, Block, FinalizedBlock, Height, Time};

use super::{BlockStore, Spooled};
use crate::directory::Directory;
use crate::job::{LogTask, StateTask, Task};
use crate::outbox::Outbox;

const LONG_BACKLOG: u64 = 256;
/// Rule `headers.skips`. One step of execution passes over at most so many skip blocks, so that no poll walks a whole outage.
const PASSED_OVER_MAX: usize = 8192;
/// How many blocks ahead of execution their batches are fetched.
const GATHERED_AHEAD: usize = 24;
/// Rule `state.prefetch`. A replay loads rows as many blocks ahead as a node that votes does, or it would be the slower of the two.
const PREFETCHED_AHEAD: u64 = 3;

impl BlockStore {
    /// Rule `headers.skips`. How far one step can go: to the end of a series of skip blocks that begins at `first`, or to the first of
    /// them whose state is needed. The newest heights are never passed over, so all nodes sign those.
    fn series_end(&self, first: Height, is_needed: impl Fn(&Block) -> bool) -> Height {
        let newest = self.blocks.last_key_value().map_or(first, |(height, _)| *height);
        let mut last = first;
        for (height, block) in self.blocks.range(first..).take(PASSED_OVER_MAX) {
            if *height > last.next() || !block.is_skip_block() || height.plus(LONG_BACKLOG) > newest {
                break;
            }
            last = *height;
            if is_needed(block) {
                break;
            }
        }
        last
    }

    /// Whether the next block to hand over is empty, and hundreds more wait behind it.
    fn is_backlog(&self) -> bool {
        let next = self.handed_over().next();
        self.blocks.contains_key(&next.plus(LONG_BACKLOG))
            && self.blocks.get(&next).is_some_and(|block| block.payload.is_empty())
    }

    /// Whether many blocks can be handed over at once. `is_needed` tells whether a block's own state is.
    pub(crate) fn has_run_of_empty_blocks(&self, is_needed: impl Fn(&Block) -> bool) -> bool {
        // Rule `flow.versions`. A state is pinned only after the blocks that are handed over meanwhile, and so many could free it.
        self.is_backlog()
            && !self.executing.iter().filter_map(|(height, _)| self.block(*height)).any(is_needed)
    }

    /// The next block to execute, if its batches are ready and execution `can_start` it. Meanwhile the pool fetches and
    /// validates the batches of the blocks after it. `is_needed` tells whether a skip block's own state is.
    pub(crate) fn next_to_execute(
        &mut self,
        now: Time,
        can_start: bool,
        is_needed: impl Fn(&Block) -> bool,
        pool: &mut Pool,
        (peers, directory): (&Peers, &Directory),
        out: &mut Outbox,
    ) -> Option<FinalizedBlock> {
        self.forget_spooled_below(self.executed.next(), out);
        let mut next = self.handed_over().next();
        if can_start && self.is_backlog() {
            let last = self.series_end(next, is_needed);
            if last > next {
                // What was executed before is pinned first, if it must be, since the step frees old states.
                if !self.executing.is_empty() {
                    return None;
                }
                pool.stop_gathering();
                next = last;
            }
        }
        let ahead = self.blocks.range(next..).take(GATHERED_AHEAD);
        for (height, block) in ahead.take_while(|(_, block)| directory.can_execute(block)) {
            if let Some(spooled) = self.spooled.get_mut(height).filter(|it| **it != Spooled::Lost)
                && block.payload.batches.iter().any(|id| pool.get(*id).is_none())
            {
                if std::mem::replace(spooled, Spooled::BeingRead) == Spooled::OnDisk {
                    out.work(Task::Log(LogTask::ReadSpool(*height)));
                }
                continue;
            }
            if let Some(batches) = pool.gather(now, block, peers).filter(|_| *height == next && can_start) {
                self.executing.push_back((next, now));
                self.bytes += batches.iter().map(|batch| batch.size() as u64).sum::<u64>();
                return Some(FinalizedBlock { block: block.clone(), batches });
            }
        }
        None
    }

    /// Rule `epoch.skipped`. Whether execution is idle, and nothing that this replica holds lets it go on.
    pub(crate) fn lacks_next(&self, pool: &Pool, directory: &Directory) -> bool {
        let is_held = |block: &Block| {
            let is_spooled = self.spooled.get(&block.height).is_some_and(|it| *it != Spooled::Lost);
            let has_batches = block.payload.batches.iter().all(|id| pool.get(*id).is_some());
            directory.can_execute(block) && (is_spooled || has_batches)
        };
        self.executing.is_empty() && !self.block(self.executed.next()).is_some_and(is_held)
    }

    /// Rule `state.prefetch`. Has the rows loaded for the blocks that follow the last one handed over.
    pub(crate) fn prefetch(&self, pool: &Pool, out: &mut Outbox) {
        let last = self.handed_over();
        let blocks = self.blocks.range(last.next()..=last.plus(PREFETCHED_AHEAD));
        let batches = Vec::from_iter(blocks.flat_map(|(height, block)| {
            block.payload.batches.iter().filter_map(|id| Some((*height, pool.get(*id)?.clone())))
        }));
        if !batches.is_empty() {
            out.state(StateTask::Prefetch(batches));
        }
    }

    /// Rule `snapshot.consensus-ahead`. Fetches the batches of the finalized blocks after the `target` of a download, or
    /// else after the state, since the peers will have freed them by the time that they are needed. Those that execution is
    /// far from are spooled. Once that has long been in vain, it waits for a piece or an executed block. The download must
    /// go on meanwhile, or it might never bring one.
    pub(crate) fn keep_batches(&mut self, now: Time, target: Height, pool: &mut Pool, out: &mut Outbox) {
        pool.count_votes_above(self.executed);
        if self.spooled_in_vain > self.spooled_in_vain_max {
            return;
        }
        let base = target.max(self.executed);
        if !self.kept.contains(&base) {
            self.kept = base..=base;
            if target > self.executed {
                pool.stop_gathering();
            }
        }
        let (mut end, handed_over) = (*self.kept.end(), self.handed_over());
        end = end.max(handed_over);
        for (height, block) in self.blocks.range(end.next()..).take(GATHERED_AHEAD) {
            let is_spooled = self.spooled.get(height).is_some_and(|it| *it != Spooled::Lost);
            if !(is_spooled || pool.fetch_finalized(now, block, end.next())) || *height != end.next() {
                continue;
            }
            end = *height;
            let is_far = target > self.executed || end > handed_over.plus(GATHERED_AHEAD as u64);
            let ids = &block.payload.batches;
            if is_far && !is_spooled && !ids.is_empty() {
                self.spooled.insert(end, Spooled::OnDisk);
                let batches = Vec::from_iter(ids.iter().filter_map(|id| pool.get(*id).cloned()));
                self.spooled_in_vain += batches.iter().map(|batch| batch.size()).sum::<usize>();
                out.work(Task::Log(LogTask::Spool(end, batches)));
            }
        }
        self.kept = *self.kept.start()..=end;
    }

    pub(crate) fn download_progressed(&mut self) {
        self.spooled_in_vain = 0;
    }

    pub(crate) fn spool_read(
        &mut self,
        now: Time,
        height: Height,
        batches: Vec<Arc<Batch>>,
        pool: &mut Pool,
    ) {
        if let (Some(spooled), Some(block)) = (self.spooled.get_mut(&height), self.blocks.get(&height)) {
            probe!("catch-up: a block's batches are read back from the disk");
            *spooled = if pool.add_finalized(now, block, batches) { Spooled::OnDisk } else { Spooled::Lost };
        }
    }

    fn forget_spooled_below(&mut self, height: Height, out: &mut Outbox) {
        if self.spooled.first_key_value().is_some_and(|(first, _)| *first < height) {
            self.spooled = self.spooled.split_off(&height);
            out.work(Task::Log(LogTask::ForgetSpoolBelow(height)));
        }
    }
}
