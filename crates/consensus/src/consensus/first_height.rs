//! **`start.first-height`.** The height since which a node knows that its chain has lost nothing. Its blocks name
//! that, for rule `restore.suspected`.
//!
//! A founder's is 0. A node that began on an empty or restored disk has the round in which it joined. But it has
//! then caught up with its peers, so it takes over the lowest height that over f of them reach back to. One of those is
//! honest. So nodes that are wiped in turn keep the founders' 0, and nodes that are restored together do not.
//!
//! A node on a copied disk does not wait to join, and may begin far behind its peers. So it has the round in which it is repaired.

use std::collections::BTreeMap;

use tess_protocol::{Height, NodeIndex};

use super::Consensus;

#[derive(Default)]
pub(super) struct FirstHeights {
    /// It is unknown while the node joins.
    own: Option<Height>,
    /// What each peer last said of its own.
    of_peers: BTreeMap<NodeIndex, Height>,
}

impl FirstHeights {
    pub(super) fn heard(&mut self, from: NodeIndex, height: Option<Height>) {
        self.of_peers.remove(&from);
        self.of_peers.extend(height.map(|height| (from, height)));
    }
}

impl Consensus {
    pub fn first_height(&self) -> Option<Height> {
        self.first_heights.own
    }

    /// To be called with what the disk says, or without a height once the node has joined. It changes none that is known.
    pub fn settle_first_height(&mut self, height: Option<Height>) {
        if self.first_heights.own.is_none() {
            self.first_heights.own = Some(self.inherited(height.unwrap_or(self.round())));
        }
    }

    /// For this node's own block.
    pub(super) fn maker_since(&self) -> Height {
        self.first_heights.own.unwrap_or_else(|| self.inherited(self.round()))
    }

    pub(super) fn inherit_first_height(&mut self) {
        self.first_heights.own = self.first_heights.own.map(|own| self.inherited(own));
    }

    fn inherited(&self, own: Height) -> Height {
        let mut heights = Vec::from_iter(self.first_heights.of_peers.values().copied());
        heights.sort_unstable();
        heights.get(self.committee.faults).map_or(own, |shared| own.min(*shared))
    }
}
