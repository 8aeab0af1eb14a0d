//! **`start.first-height`.** The height since which a node knows that its chain has lost nothing. Its blocks name
//! that, for rule `restore.suspected`.
//!
//! A founder's is 0. A node that began on an empty or restored disk has the round in which it joined. But it has
//! then caught up with its peers, so it takes over the lowest height that over f of them reach back to. One of those is
//! honest. So nodes that are wiped in turn keep the founders' 0, and nodes that are restored together do not.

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
    pub fn settle_first_height(&mut self, height: Option<Height>) -> Height {
        if let Some(known) = self.first_heights.own {
            return known;
        }
        let own = height.unwrap_or(self.round());
        self.first_heights.own = Some(own);
        self.inherit_first_height().unwrap_or(own)
    }

    pub(super) fn inherit_first_height(&mut self) -> Option<Height> {
        let FirstHeights { own, of_peers } = &mut self.first_heights;
        let mut heights = Vec::from_iter(of_peers.values().copied());
        heights.sort_unstable();
        *own = own.map(|own| heights.get(self.committee.faults).map_or(own, |shared| own.min(*shared)));
        *own
    }
}
