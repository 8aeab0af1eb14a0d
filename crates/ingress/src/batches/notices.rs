//! Rule A9. When each node first named a batch to this one. An id is a hash, so the batch's calls had been signed by then.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::limits::BLOCK_BATCHES_MAX;
use tess_protocol::{BatchId, Block, NodeIndex, Time};

use super::pool::Pool;

/// A notice outlasts at least this many of its sender's later ones, which is several rounds' worth.
const GENERATION: usize = 4 * BLOCK_BATCHES_MAX;

/// One node's notices. Each node has its own, so a liar can push out no other's.
#[derive(Default)]
pub(super) struct Notices {
    newer: BTreeMap<BatchId, Time>,
    older: BTreeMap<BatchId, Time>,
}

impl Notices {
    fn first_of(&self, id: BatchId) -> Option<Time> {
        self.newer.get(&id).or_else(|| self.older.get(&id)).copied()
    }

    fn add(&mut self, now: Time, id: BatchId) {
        self.newer.insert(id, self.first_of(id).unwrap_or(now));
        if self.newer.len() >= GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
    }
}

impl Pool {
    /// `from` has sent or acknowledged these batches to everyone. It may be this node.
    pub fn noticed(&mut self, now: Time, from: NodeIndex, batches: &[BatchId]) {
        let notices = self.notices.entry(from).or_default();
        batches.iter().take(BLOCK_BATCHES_MAX).for_each(|id| notices.add(now, *id));
    }

    /// From now on, this node's blocks name only batches of which it has given so much notice, if any is needed.
    pub fn set_notice(&mut self, notice: Option<Duration>) {
        self.notice = notice;
    }

    /// By when the block's maker had given notice of all its calls. The block's batches must be held.
    pub fn noticed_by(&self, block: &Block) -> Time {
        let has_calls = |id: &&BatchId| self.get(**id).is_none_or(|batch| !batch.calls().is_empty());
        let times = block.payload.batches.iter().filter(has_calls).map(|id| self.notice_of(block.maker, *id));
        times.max().unwrap_or_default()
    }

    pub(super) fn has_given_notice(&self, now: Time, id: BatchId) -> bool {
        self.notice.is_none_or(|notice| self.notice_of(self.me, id) <= now - notice)
    }

    fn notice_of(&self, from: NodeIndex, id: BatchId) -> Time {
        self.notices.get(&from).and_then(|notices| notices.first_of(id)).unwrap_or(Time::NEVER)
    }
}
