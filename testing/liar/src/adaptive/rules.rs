//! Applies a strategy's rules: for each message and each honest recipient, send, delay, withhold, repeat or garble.

use std::time::Duration;

use tess_consensus::{Message, Step};
use tess_crypto::Hash;
use tess_protocol::{NodeSet, decode, encode};
use tess_replica::PeerMessage;

use super::member::Member;
use crate::{Action, Kind};

impl Member {
    /// The rest of the coalition always gets the message at once.
    pub(super) fn send_by_rules(&mut self, mut to: NodeSet, message: PeerMessage) {
        let kind = kind_of(&message);
        for rule in self.strategy.rules.into_iter().flatten().filter(|rule| rule.kinds.contains(&kind)) {
            let rest = to.minus(self.audience(rule.to));
            let matched = std::mem::replace(&mut to, rest).minus(rest);
            match rule.action {
                _ if matched.is_empty() => {}
                Action::Withhold => {}
                Action::Delay { ms } => {
                    let due = self.now + Duration::from_millis(ms.into());
                    self.delayed.entry(due).or_default().push((matched, message.clone()));
                }
                Action::Repeat { copies } => (0..copies).for_each(|_| self.send(matched, message.clone())),
                Action::Garble { copies } => {
                    let garbled: Vec<_> = (0..copies).filter_map(|_| self.garble(&message)).collect();
                    garbled.into_iter().for_each(|copy| self.send(matched, copy));
                }
            }
        }
        if to.is_empty() { self.disclose(message) } else { self.send(to, message) }
    }

    /// Every other copy is changed in its last 32 bytes, where most messages have a signature.
    fn garble(&mut self, message: &PeerMessage) -> Option<PeerMessage> {
        let (mut bytes, draw) = (encode(message), Hash::of(&encode(&self.unique())).0);
        let span = if draw[0] & 1 == 0 { bytes.len().min(32) } else { bytes.len() };
        let position = bytes.len() - 1 - usize::from(u16::from_le_bytes([draw[1], draw[2]])) % span;
        bytes[position] ^= 1 << (draw[3] % 8);
        decode(&bytes).ok()
    }
}

fn kind_of(message: &PeerMessage) -> Kind {
    match message {
        PeerMessage::Consensus(_, Message::Proposal(_)) => Kind::Proposal,
        PeerMessage::Consensus(_, Message::Vote(vote)) => match vote.ballot.step {
            Step::Notarize => Kind::NotarizeVote,
            Step::Finalize | Step::FinalizePastStop | Step::Confirm => Kind::FinalizeVote,
        },
        PeerMessage::Consensus(_, Message::BeaconShare(..) | Message::Beacon(..)) => Kind::Beacon,
        PeerMessage::Consensus(_, Message::Heartbeat(_)) => Kind::Heartbeat,
        PeerMessage::Consensus(..) => Kind::Sync,
        PeerMessage::Batch(_) | PeerMessage::Batches(_) | PeerMessage::LacksBatches(_) => Kind::Batch,
        PeerMessage::Acknowledge(_) => Kind::Acknowledgement,
        PeerMessage::Attest(_) => Kind::Attestation,
        PeerMessage::FetchBatches(_) => Kind::Fetch,
        PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) => Kind::Certification,
        _ => Kind::Other,
    }
}
