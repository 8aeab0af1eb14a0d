//! The finalized chain on its way to execution.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_consensus::Record;
use tess_ingress::Pool;
use tess_protocol::{BatchId, Block, FinalizedBlock, Height, Time};

use crate::job::{Entry, StateTask};
use crate::outbox::Outbox;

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

    /// Hands over the next blocks whose batches are all here, and has the pool look for those of the rest.
    pub(crate) fn poll(&mut self, now: Time, pool: &mut Pool, out: &mut Outbox) {
        let next = |executing: usize| self.executed.plus(executing as u64).next();
        for (height, block) in self.blocks.range(next(self.executing.len())..).take(GATHERED_AHEAD) {
            if let Some(batches) = pool.gather(now, &block.payload.batches)
                && *height == next(self.executing.len())
                && self.executing.len() < EXECUTING_MAX
                && !self.is_held
            {
                keep_batches(block, pool, out);
                self.executing.push_back(now);
                self.bytes += batches.iter().map(|batch| batch.size() as u64).sum::<u64>();
                out.state(StateTask::Execute(FinalizedBlock { block: block.clone(), batches }));
            }
        }
    }

    pub(crate) fn forget_below(&mut self, height: Height) {
        self.blocks = self.blocks.split_off(&height);
    }
}

/// Keeps a block's batches for peers to fetch, and writes to the log those that are not in it yet.
pub(crate) fn keep_batches(block: &Block, pool: &mut Pool, out: &mut Outbox) {
    for batch in block.payload.batches.iter().filter_map(|id| pool.keep(block.height, *id)) {
        out.append(Entry::Batch(block.height, batch));
    }
}
