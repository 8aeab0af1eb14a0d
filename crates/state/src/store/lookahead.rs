//! Fetching a checkpoint's nodes into the processor's cache, ahead of the walk that encodes them.
//!
//! That walk goes depth first, so by itself it would wait for one cache miss after another.

use arrayvec::ArrayVec;

use crate::arena::{Arena, Status};
use crate::slots::{Body, NodeId};

/// So many subtrees are opened side by side, so that their misses overlap.
const WIDTH: usize = 16;
/// How many nodes it stays ahead. Some of those lie far to the right, beside each level of the path.
const LEAD_NODES: usize = 768;

/// It must not outlive a part, since its nodes may be evicted between two.
pub(super) struct Lookahead {
    /// The subtrees that it has yet to open, the leftmost last. Their tops have been asked for.
    pending: Vec<NodeId>,
    lead: usize,
    /// The walk also enters the saved nodes that have anything in these segments.
    victims: u64,
}

impl Lookahead {
    pub(super) fn new(pending: Vec<NodeId>, victims: u64) -> Self {
        Self { pending, lead: 0, victims }
    }

    /// To be called for each node that the walk enters.
    #[inline]
    pub(super) fn step(&mut self, nodes: &Arena) {
        self.lead = self.lead.saturating_sub(1);
        while self.lead < LEAD_NODES && !self.pending.is_empty() {
            self.open_next(nodes);
        }
    }

    fn open_next(&mut self, nodes: &Arena) {
        let tops: ArrayVec<_, WIDTH> =
            self.pending.drain(self.pending.len().saturating_sub(WIDTH)..).collect();
        let victims = self.victims;
        let is_entered = |id: &NodeId| match nodes[*id].status {
            Status::Unsaved => true,
            Status::Saved => victims != 0 && nodes.place(*id).segments() & victims != 0,
            Status::Writing => false,
        };
        for id in tops.into_iter().filter(is_entered) {
            self.lead += 1;
            match nodes.body(id) {
                Body::Branch(branch) => {
                    branch.children.iter().for_each(|child| nodes.prefetch_with_place(*child));
                    self.pending.extend([branch.children[1], branch.children[0]]);
                }
                Body::Leaf(leaf) if leaf.is_bucket() => leaf.prefetch(),
                _ => {}
            }
        }
    }
}
