//! **`flow.certificates`.** How much a replica has executed that no certificate lets it forget.
//!
//! Only a certified state lets a node free batches or prune its log, and every share and certificate may be
//! late. So a node counts the blocks after the newest certified state that it holds, each for its batches and
//! 4 KiB. Once they come to its memory budget divided by four, or 256 MiB if that is more, it executes
//! nothing and votes only for empty blocks. Late answers then find their headers still waiting, or the node
//! fetches a snapshot (`snapshot.when`). There are two exceptions:
//!
//! - It goes on if it has a certificate within four heights, or one for a height ahead (`pins.restart`). It
//!   asks for that of its finalized height four times a second, since its peers may have none for the heights
//!   that it has executed.
//! - It executes on if the subnet may need its share. That is so if no payload has been finalized for 2 s,
//!   and either f + 1 peers are stalled (`catch-up.stalled`) or it has no peers. After restarts, only the
//!   newest block may be able to get a certificate (`signer.one-header`).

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
