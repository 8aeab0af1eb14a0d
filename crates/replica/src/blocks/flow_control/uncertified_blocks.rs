//! Rule `flow.certificates`. How much a replica has executed that no certificate lets it forget.

use std::collections::VecDeque;

use tess_protocol::{FinalizedBlock, Height};

/// About what a block takes in memory and in the log, with its votes and without its batches.
const BLOCK_BYTES: usize = 4 << 10;

/// Counts the bytes of the blocks that were handed to execution after the newest certified state that is held.
pub(super) struct UncertifiedBlocks {
    /// Oldest first.
    blocks: VecDeque<(Height, usize)>,
    bytes: usize,
    bytes_max: usize,
}

impl UncertifiedBlocks {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { blocks: VecDeque::new(), bytes: 0, bytes_max }
    }

    pub(super) fn add(&mut self, finalized: &FinalizedBlock) {
        let bytes = BLOCK_BYTES + finalized.batches.iter().map(|batch| batch.size()).sum::<usize>();
        self.blocks.push_back((finalized.block.height, bytes));
        self.bytes += bytes;
    }

    pub(super) fn forget_through(&mut self, held: Height) {
        let covered = self.blocks.partition_point(|(height, _)| *height <= held);
        self.bytes -= self.blocks.drain(..covered).map(|(_, bytes)| bytes).sum::<usize>();
    }

    pub(super) fn clear(&mut self) {
        *self = Self::new(self.bytes_max);
    }

    pub(super) fn is_over_limit(&self) -> bool {
        self.bytes > self.bytes_max
    }
}
