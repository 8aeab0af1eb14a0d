//! **`headers.compared`.** A node that the quorum may need signs a header only once f peers have computed the same.
//!
//! A wrong header binds the node that has signed it, until a certificate or over 2f peers free it
//! (`headers.binding`). A bare quorum can give neither. So a node signs at once only while it is *spare*: n - f
//! peers have voted in the newest finalized round, and have each sent a share that agrees with it since its last
//! certificate but one. They can go on without it.
//!
//! Any other node first sends the header unsigned, and waits for f peers' headers or shares, or for the
//! certificate. If it has gone wrong, it learns that before it is bound, and repairs itself (`headers.wrong`).
//!
//! Only progress rests on this rule. See journal/checking-a-replay.md.

use std::collections::VecDeque;

use tess_protocol::{Header, Height, NodeIndex, NodeSet};

use crate::HeaderShare;
use crate::certification::certifier::UNCERTIFIED_MAX;

/// When certificates have stopped, the last one says nothing of the peers after so many more heights.
const EVIDENCE_LASTS_HEIGHTS: u64 = 8;

/// This replica's shares that have been neither logged nor sent, and the evidence that lets them go.
pub(crate) struct WithheldShares {
    quorum: usize,
    /// The newest height at which each peer has signed this replica's own header, or the certified one when that share came
    /// if that is higher. A peer that is only late can still complete a certificate.
    agreed: Vec<Option<Height>>,
    /// As of the last block that was executed.
    pub(crate) not_voting: NodeSet,
    /// Oldest first.
    shares: VecDeque<HeaderShare>,
}

impl WithheldShares {
    pub(crate) fn new(nodes: usize, quorum: usize) -> Self {
        Self { quorum, agreed: vec![None; nodes], not_voting: NodeSet::EMPTY, shares: VecDeque::new() }
    }

    pub(crate) fn note_agreement(&mut self, peer: NodeIndex, height: Height) {
        let agreed = &mut self.agreed[usize::from(peer.0)];
        *agreed = Some(height).max(*agreed);
    }

    /// Whether this height can be expected to be certified without this replica.
    pub(crate) fn is_spare_at(&self, height: Height, certified: Height) -> bool {
        // The last shares for the newest certificate may still be on their way.
        let since = certified.minus(1).max(height.minus(EVIDENCE_LASTS_HEIGHTS));
        let peers = (0..).map(NodeIndex).zip(&self.agreed);
        let recent =
            peers.filter(|(peer, agreed)| **agreed >= Some(since) && !self.not_voting.contains(*peer));
        recent.count() >= self.quorum
    }

    pub(crate) fn push(&mut self, share: HeaderShare) {
        self.shares.push_back(share);
        if self.shares.len() > UNCERTIFIED_MAX {
            self.shares.pop_front();
        }
    }

    /// Returns the oldest share that may be logged. Older ones are dropped, since its certificate will cover their heights.
    pub(crate) fn take(
        &mut self,
        certified: Height,
        is_confirmed: impl Fn(&Header) -> bool,
    ) -> Option<HeaderShare> {
        let is_free = |share: &HeaderShare| {
            share.header.height <= certified
                || self.is_spare_at(share.header.height, certified)
                || is_confirmed(&share.header)
        };
        let position = self.shares.iter().position(is_free)?;
        self.shares.drain(..=position).next_back()
    }

    pub(crate) fn headers(&self) -> impl DoubleEndedIterator<Item = Header> + ExactSizeIterator {
        self.shares.iter().map(|share| share.header)
    }

    /// The state or the members have changed, so the shares and the evidence are void.
    pub(crate) fn clear(&mut self) {
        self.shares.clear();
        self.agreed.fill(None);
    }
}
