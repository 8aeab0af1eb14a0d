//! **`streams.search`.** Finding a node of another subnet that can be reached, when the links to the partners are cut.
//!
//! From its second probe without an acknowledgement, a node also probes one more node of the other subnet,
//! each in turn. That starts a *search*, and so does a probe from a node that is not its partner. The node
//! asks every other node of that subnet in turn, until either stream moves, and withdraws the credit of each
//! that it leaves.
//!
//! Each has 2 s, and 2 s more in each later pass, up to 8 s. It has 8 s at once if a partner's probes arrive,
//! since the link may only be thin, or if it or a partner answers. An answer may be false, so it never ends
//! the search. The node that answers is asked and probed beside the partner, until a partner answers again.
//! So one working link between honest nodes is enough.

use tess_protocol::{NodeIndex, Time};

use crate::source::PROBE_INTERVAL;

/// A stalled stream waits at most so many probe intervals for a node, before the next is asked.
const INTERVALS_MAX: usize = 4;

/// Goes round the nodes of one other subnet that are not this node's partners.
///
/// The order is this node's own. If it went to whoever had probed, liars could keep it from the honest nodes.
#[derive(Default)]
pub(crate) struct Search {
    others: Vec<NodeIndex>,
    /// The node that is asked beside the partners.
    asked: Option<NodeIndex>,
    /// The last such node that has answered. A search that ends goes back to it.
    found: Option<NodeIndex>,
    /// How many nodes have ever been asked, and how many probed.
    asks: usize,
    probes: usize,
    /// How many have been asked since the stream last moved, and how many steps the search has left.
    tries: usize,
    tries_left: usize,
    /// When the stream last moved, or a node was last asked.
    waiting_since: Time,
    /// Whether a partner has been heard since then, or the asked node has answered. A slice may be on a thin link, or wait for a turn.
    expects_slice: bool,
}

impl Search {
    pub(crate) fn new(others: Vec<NodeIndex>) -> Self {
        Self { others, ..Self::default() }
    }

    /// Takes a sign that a slice or an acknowledgement waits at the other subnet. One sign is enough to try every node.
    pub(crate) fn stalled(&mut self, now: Time) {
        // The node that has worked so far may only lack a request.
        if self.tries_left == 0 && self.asked.is_some() {
            self.waiting_since = now;
        }
        self.tries_left = self.others.len() + 1;
    }

    /// Something from the other subnet has arrived.
    pub(crate) fn moved(&mut self, now: Time) {
        (self.tries, self.tries_left, self.waiting_since, self.expects_slice) = (0, 0, now, false);
        self.asked = self.found;
    }

    /// Takes a certified slice's sender. Once a partner answers, no other node is needed.
    ///
    /// The slice may be false or useless, so it only gains time to enter a block. The search ends when the stream moves.
    pub(crate) fn answered(&mut self, node: NodeIndex) {
        let is_partner = !self.others.contains(&node);
        if is_partner || self.asked == Some(node) {
            self.found = self.asked.filter(|_| !is_partner);
            self.expects_slice = true;
        }
    }

    pub(crate) fn heard_partner(&mut self) {
        self.expects_slice = true;
    }

    pub(crate) fn next_to_probe(&mut self) -> Option<NodeIndex> {
        take_next(&self.others, &mut self.probes)
    }

    /// Goes on to the next node, if the last has had its time. That time grows with each pass over all nodes.
    /// Returns the node to ask.
    pub(crate) fn advance(&mut self, now: Time) -> Option<NodeIndex> {
        if self.tries_left == 0 || self.others.is_empty() {
            return self.asked;
        }
        let intervals = match self.expects_slice {
            true => INTERVALS_MAX,
            false => INTERVALS_MAX.min(1 + self.tries / self.others.len()),
        };
        if now >= self.waiting_since + PROBE_INTERVAL * intervals as u32 {
            self.asked =
                if self.tries_left > 1 { take_next(&self.others, &mut self.asks) } else { self.found };
            (self.tries, self.tries_left) = (self.tries + 1, self.tries_left - 1);
            (self.waiting_since, self.expects_slice) = (now, false);
        }
        self.asked
    }
}

fn take_next(nodes: &[NodeIndex], taken: &mut usize) -> Option<NodeIndex> {
    let next = nodes[taken.checked_rem(nodes.len())?];
    *taken += 1;
    Some(next)
}
