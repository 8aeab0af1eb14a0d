//! Messages that are sent only to make work.

use std::time::Duration;

use tess_consensus::{Ballot, Message};
use tess_crypto::Hash;
use tess_protocol::{BlockHash, Header, Time, decode, encode};
use tess_replica::PeerMessage;

use super::contents::CALLS_MAX;
use super::member::Member;
use crate::{Calls, Contents, Junk};

/// Carries out a strategy's [`crate::Flood`].
#[derive(Default)]
pub(super) struct Flooder {
    next_burst: Time,
}

impl Flooder {
    pub(super) fn tick(&mut self, member: &mut Member) {
        let Some(flood) = member.strategy.flood.filter(|_| member.now >= self.next_burst) else { return };
        let (pause_ms, burst): (u64, Vec<_>) = match flood.of {
            Junk::EmptyBatches => (5, (0..200).map(|_| PeerMessage::Batch(member.seal(&[]))).collect()),
            Junk::LargeBatches => {
                let batch = member.make_up(Contents { calls: Calls::Idle, count: CALLS_MAX });
                member.send(member.coalition, PeerMessage::Batch(batch.clone()));
                (100, vec![PeerMessage::Batch(batch)])
            }
            Junk::Votes => (5, (0..20).map(|number| vote(member, number)).collect()),
            Junk::Requests => (5, [requests(member), requests(member)].concat()),
        };
        burst.into_iter().for_each(|message| member.send(member.honest, message));
        self.next_burst =
            member.now + Duration::from_millis(pause_ms * 100 / u64::from(flood.percent.max(1)));
    }

    pub(super) fn deadline(&self, member: &Member) -> Time {
        member.strategy.flood.map_or(Time::NEVER, |_| self.next_burst)
    }
}

/// The votes of a burst cover both steps of the next few heights.
fn vote(member: &mut Member, number: u64) -> PeerMessage {
    let (height, block) = (member.view.height.plus(number / 2 % 4), Hash::of(&encode(&member.unique())));
    let ballot = if number.is_multiple_of(2) { Ballot::notarize } else { Ballot::finalize };
    PeerMessage::Consensus(
        member.identity.epoch,
        Message::Vote(ballot(height, BlockHash(block)).sign(&member.identity)),
    )
}

/// One of each small request that has a large answer.
fn requests(member: &Member) -> Vec<PeerMessage> {
    let view = &member.view;
    let mut requests = vec![
        PeerMessage::FetchBatches(view.batches.iter().copied().collect()),
        PeerMessage::FetchBlocks(view.height.minus(2)),
        PeerMessage::FetchCertificate(view.height.minus(4)),
        PeerMessage::FetchSnapshots,
    ];
    if let Some(Header { height, root, .. }) = view.snapshot.or(view.header) {
        let whole_trie = (height.0, root, 0u64, vec![(Vec::<bool>::new(), false)]);
        requests
            .push(PeerMessage::FetchPiece(decode(&encode(&whole_trie)).expect("that is a request's form")));
    }
    requests
}
