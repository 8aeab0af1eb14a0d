//! Keeps honest nodes from catching up: offers them every snapshot, and serves none well.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::{Certificate, Height, NodeIndex, NodeSet, Time, decode, encode};
use tess_replica::PeerMessage;

use super::member::Member;
use crate::Snapshots;

/// An offer that was withdrawn for a bad answer is back within a round trip.
const OFFER_INTERVAL: Duration = Duration::from_millis(10);
/// For how long after its last question a node is sent offers.
const ATTENTION: Duration = Duration::from_millis(300);
const OFFERS_MAX: usize = 3;

/// A request for pieces as it is encoded: its version, root and number, and then for each subtree the way from the
/// root and whether an outline will do.
type Request = ((u64, Hash, u64), Vec<(Vec<bool>, bool)>);

#[derive(Default)]
pub(super) struct SnapshotSource {
    offers: BTreeMap<Height, Certificate>,
    /// When each node last asked for offers.
    askers: BTreeMap<NodeIndex, Time>,
    offered_at: Time,
}

impl SnapshotSource {
    /// Returns whether the honest replica inside may see the message, which may have been altered.
    pub(super) fn input(&mut self, member: &mut Member, from: NodeIndex, message: &mut PeerMessage) -> bool {
        match (message, member.strategy.snapshots) {
            (_, Snapshots::Honest) => {}
            (PeerMessage::Snapshots(offers), _) => self.learn(offers),
            (PeerMessage::FetchSnapshots, _) => _ = self.askers.insert(from, member.now),
            (PeerMessage::FetchPiece(_), Snapshots::Silent) => return false,
            (PeerMessage::FetchPiece(request), Snapshots::Gone) => {
                let gone = decode(&encode(&(request.id(), Vec::<u8>::new()))).expect("it has no pieces");
                member.send(NodeSet::only(from), PeerMessage::Piece(gone));
                return false;
            }
            (PeerMessage::FetchPiece(request), lie) => {
                let (head, mut wants): Request = decode(&encode(request)).expect("that is its encoding");
                let is_trickle = lie != Snapshots::Oversized;
                wants.truncate(if is_trickle { 1 } else { usize::MAX });
                wants.iter_mut().for_each(|(_, outline)| *outline = is_trickle);
                *request = decode(&encode(&(head, wants))).expect("only its wants have changed");
            }
            _ => {}
        }
        true
    }

    /// Returns whether a message of the honest replica's is to be sent now.
    pub(super) fn output(&mut self, member: &mut Member, to: NodeSet, message: &PeerMessage) -> bool {
        match (message, member.strategy.snapshots) {
            (_, Snapshots::Honest) => return true,
            (PeerMessage::Snapshots(pins), _) => self.learn(pins),
            (PeerMessage::Piece(_), Snapshots::Trickle { ms }) => {
                let due = member.now + Duration::from_millis(ms.into());
                member.delayed.entry(due).or_default().push((to, message.clone()));
            }
            _ => return true,
        }
        false
    }

    fn learn(&mut self, offers: &[Certificate]) {
        self.offers.extend(offers.iter().map(|offer| (offer.header.height, *offer)));
        while self.offers.len() > OFFERS_MAX {
            self.offers.pop_first();
        }
    }

    pub(super) fn tick(&mut self, member: &mut Member) {
        if member.now >= self.deadline() {
            self.offered_at = member.now;
            self.askers.retain(|_, asked| member.now.since(*asked) < ATTENTION);
            let offers = PeerMessage::Snapshots(self.offers.values().copied().collect());
            member.send(self.askers.keys().copied().collect(), offers);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        if self.askers.is_empty() { Time::NEVER } else { self.offered_at + OFFER_INTERVAL }
    }
}
