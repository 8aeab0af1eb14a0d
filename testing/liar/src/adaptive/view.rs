//! What a liar has learned from the honest nodes' messages.

use std::collections::{BTreeMap, VecDeque};

use tess_consensus::{Message, Step};
use tess_protocol::{BatchId, Header, Height, NodeIndex, NodeSet, SignedCall};
use tess_replica::PeerMessage;

use crate::Victims;

const BATCHES_MAX: usize = 64;
/// [`Victims::Rotating`] moves on after this many heights.
const ROTATION_HEIGHTS: u64 = 4;

/// The liars hear the same broadcasts, so their views mostly agree without any message between them.
#[derive(Default)]
pub(super) struct View {
    /// The highest at which an honest node has voted.
    pub(super) height: Height,
    pub(super) ranking: Vec<NodeIndex>,
    pub(super) batches: VecDeque<BatchId>,
    pub(super) call: Option<SignedCall>,
    /// The newest header that an honest node has signed, and one that it offers as a snapshot.
    pub(super) header: Option<Header>,
    pub(super) snapshot: Option<Header>,
    /// Who has voted at `height` so far.
    voters: NodeSet,
    /// For each node, a moving average of how many votes arrived before its own.
    lateness: BTreeMap<NodeIndex, usize>,
}

impl View {
    pub(super) fn learn(&mut self, from: NodeIndex, message: &PeerMessage) {
        match message {
            PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step == Step::Notarize => {
                if vote.ballot.height > self.height {
                    (self.height, self.voters) = (vote.ballot.height, NodeSet::EMPTY);
                }
                let is_behind = vote.ballot.height < self.height;
                if is_behind || self.voters.insert(from) {
                    let before = if is_behind { self.lateness.len() } else { self.voters.len() };
                    let lateness = self.lateness.entry(from).or_default();
                    *lateness = *lateness * 7 / 8 + 16 * before;
                }
            }
            PeerMessage::Batch(batch) => {
                self.call = batch.calls().last().cloned().or(self.call.take());
                self.batches.truncate(BATCHES_MAX - 1);
                self.batches.push_front(batch.id());
            }
            PeerMessage::HeaderShare(share) => self.header = Some(share.header),
            PeerMessage::Snapshots(offers) => self.snapshot = offers.last().map(|offer| offer.header),
            _ => {}
        }
    }

    /// The honest nodes, those to be singled out first.
    pub(super) fn in_order(&self, honest: NodeSet, victims: Victims) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = honest.iter().collect();
        let lateness = |node: &NodeIndex| self.lateness.get(node).copied().unwrap_or(usize::MAX);
        match victims {
            Victims::Fixed => {}
            Victims::Rotating => {
                nodes.rotate_left((self.height.0 / ROTATION_HEIGHTS) as usize % honest.len().max(1))
            }
            Victims::Slowest => nodes.sort_by_key(|node| usize::MAX - lateness(node)),
            Victims::Fastest => nodes.sort_by_key(lateness),
            Victims::BestRanked => nodes.sort_by_key(|node| self.ranking.iter().position(|it| it == node)),
        }
        nodes
    }
}
