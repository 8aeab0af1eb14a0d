//! **`flow.disk`.** How much of the log no checkpoint can free yet.
//!
//! A block's batches go to the log when it is executed at the latest, beside the records of the present round. A segment is pruned
//! only with all that it holds. So a replay's batches stay until the node has a certified state of the height that was final when
//! they were logged, which is at about the end of the replay.
//!
//! Once such batches take more than half of what is free, the node stops as under `flow.certificates`, and so fetches a snapshot. A
//! certificate ahead is no exception here, since the disk might be full before it is reached. The batches that it votes for during a
//! download have the same bound.

use std::collections::VecDeque;

use tess_protocol::{FinalizedBlock, Height};

/// A node that keeps up never has more blocks than this in the count, so however short its disk is, this rule does not stop it.
const USUAL_BLOCKS_MAX: usize = 16;

/// Rule `disk.space`. What a node may keep on its disk for any one stage that it is behind in, beside so many free bytes. That is a
/// third of the room, so the rest is left to the state, which no node can do without.
pub(crate) fn catch_up_bytes_max(free_bytes: Option<u64>) -> u64 {
    free_bytes.map_or(u64::MAX, |free| free / 2)
}

pub(super) struct UnprunableLog {
    /// For each block with batches, the height that was final when it was handed to execution, and their bytes. Oldest first.
    blocks: VecDeque<(Height, u64)>,
    bytes: u64,
    /// The blocks up to this were in the log at the start, so their replay takes no more of the disk.
    logged_at_start: Height,
    pub(super) free_bytes: Option<u64>,
}

impl UnprunableLog {
    pub(super) fn new(logged_at_start: Height) -> Self {
        Self { blocks: VecDeque::new(), bytes: 0, logged_at_start, free_bytes: None }
    }

    pub(super) fn add(&mut self, finalized: &FinalizedBlock, newest: Height) {
        let bytes = finalized.batches.iter().map(|batch| batch.size() as u64).sum();
        if bytes > 0 && finalized.block.height > self.logged_at_start {
            self.blocks.push_back((newest, bytes));
            self.bytes += bytes;
        }
    }

    pub(super) fn forget_through(&mut self, certified: Height) {
        while let Some((_, bytes)) = self.blocks.pop_front_if(|(height, _)| *height <= certified) {
            self.bytes -= bytes;
        }
    }

    pub(super) fn is_over_limit(&self) -> bool {
        self.blocks.len() > USUAL_BLOCKS_MAX && self.bytes > catch_up_bytes_max(self.free_bytes)
    }
}
