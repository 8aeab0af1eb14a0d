//! The finalized chain on its way to execution.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_consensus::Record;
use tess_ingress::Pool;
use tess_peers::Peers;
use tess_protocol::{BatchId, Block, FinalizedBlock, Height, Time};

/// Few enough that reads get their turn on the state worker during a long replay.
const EXECUTING_MAX: usize = 4;
/// How many blocks ahead of execution their batches are fetched.
const GATHERED_AHEAD: usize = 24;
/// Within a frame, even if each names all the batches it may.
const BLOCKS_SERVED_MAX: usize = 128;

pub(crate) struct Ledger {
    /// Executed blocks stay a while, in case the state has to be replaced by an older one.
    blocks: BTreeMap<Height, Block>,
    executed: Height,
    executed_time: Time,
    /// When each block that is with the state worker was handed over.
    executing: VecDeque<Time>,
    /// When the last block came back.
    progress_at: Time,
    is_held: bool,
    /// Of all the batches handed over.
    bytes: u64,
}

impl Ledger {
    /// Starts with the block that consensus goes on from, and as many of its ancestors as the log holds.
    pub(crate) fn from_log(now: Time, base: &Block, records: &[Record]) -> Self {
        let mut ledger = Self {
            blocks: [(base.height, base.clone())].into(),
            executed: Height::GENESIS,
            executed_time: Time::default(),
            executing: VecDeque::new(),
            progress_at: now,
            is_held: false,
            bytes: 0,
        };
        for record in records.iter().rev() {
            if let Record::Adopted(chain) = record {
                chain.blocks.iter().rev().for_each(|block| _ = ledger.take_ancestor(block));
            }
        }
        ledger
    }

    pub(crate) fn restart_from(&mut self, now: Time, base: &Block) {
        (self.executed, self.executed_time, self.progress_at) = (base.height, base.time, now);
        self.executing.clear();
        self.finalized(base.clone());
    }

    pub(crate) fn executed_height(&self) -> Height {
        self.executed
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn executed_time(&self) -> Time {
        self.executed_time
    }

    /// Since when execution has had nothing to do; `None` if it is busy.
    pub(crate) fn idle_since(&self) -> Option<Time> {
        (self.executing.is_empty() && !self.is_held).then_some(self.progress_at)
    }

    /// Rule H6. While it is held, no more blocks go to execution.
    pub(crate) fn hold(&mut self, now: Time, is_held: bool) {
        (self.is_held, self.progress_at) = (is_held, now);
    }

    pub(crate) fn finalized(&mut self, block: Block) {
        self.blocks.insert(block.height, block);
    }

    /// The batches that the state has yet to take on its way to the end of `unfinalized`, in order.
    pub(crate) fn unexecuted_batches(&self, unfinalized: &[&Block]) -> Vec<BatchId> {
        let blocks = self.unexecuted().chain(unfinalized.iter().copied());
        blocks.flat_map(|block| &block.payload.batches).copied().collect()
    }

    fn unexecuted(&self) -> impl Iterator<Item = &Block> {
        self.blocks.range(self.executed.next()..).map(|(_, block)| block)
    }

    /// The first block after a gap, if execution has come to one. A state can be older than the block from which
    /// consensus goes on, and consensus hands over each block only once.
    pub(crate) fn gap_below(&self) -> Option<Height> {
        self.unexecuted().next().map(|block| block.height).filter(|height| *height > self.executed.next())
    }

    /// The blocks just below `height`, newest first.
    pub(crate) fn blocks_below(&self, height: Height) -> Vec<Block> {
        self.blocks.range(..height).rev().take(BLOCKS_SERVED_MAX).map(|(_, block)| block.clone()).collect()
    }

    /// Takes a peer's blocks, newest first, for as long as each is the parent of one that is final.
    pub(crate) fn fill_gap(&mut self, blocks: &[Block]) {
        _ = blocks.iter().all(|block| self.take_ancestor(block));
    }

    fn take_ancestor(&mut self, block: &Block) -> bool {
        let child = self.blocks.get(&block.height.next()).filter(|_| block.height > self.executed);
        let is_final = child.is_some_and(|child| child.parent == block.hash());
        if is_final {
            self.finalized(block.clone());
        }
        is_final
    }

    pub(crate) fn block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(&height)
    }

    /// Returns how long the block took, not counting its wait behind others.
    pub(crate) fn executed(&mut self, now: Time, block: &Block) -> Duration {
        let started = self.executing.pop_front().unwrap_or(now).max(self.progress_at);
        (self.executed, self.executed_time, self.progress_at) = (block.height, block.time, now);
        now.since(started)
    }

    /// Rule M4. Whether nothing finalized at or below `height` is still to be run. A missing block counts as having a payload.
    pub(crate) fn has_executed_payloads_through(&self, height: Height) -> bool {
        self.gap_below().is_none()
            && self
                .unexecuted()
                .take_while(|block| block.height <= height)
                .all(|block| block.payload.is_empty())
    }

    /// The next block to execute, if its batches are ready and execution can take it. Meanwhile the pool fetches and
    /// validates the batches of the blocks after it.
    pub(crate) fn next_to_execute(
        &mut self,
        now: Time,
        pool: &mut Pool,
        peers: &Peers,
    ) -> Option<FinalizedBlock> {
        let next = self.executed.plus(self.executing.len() as u64).next();
        let can_start = self.executing.len() < EXECUTING_MAX && !self.is_held;
        for (height, block) in self.blocks.range(next..).take(GATHERED_AHEAD) {
            if let Some(batches) = pool.gather(now, block, peers).filter(|_| *height == next && can_start) {
                self.executing.push_back(now);
                self.bytes += batches.iter().map(|batch| batch.size() as u64).sum::<u64>();
                return Some(FinalizedBlock { block: block.clone(), batches });
            }
        }
        None
    }

    pub(crate) fn forget_below(&mut self, height: Height) {
        self.blocks = self.blocks.split_off(&height);
    }
}
