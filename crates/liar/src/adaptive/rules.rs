//! Applies a strategy's rules: for each message and each honest recipient, send, delay, withhold or repeat.

use std::time::Duration;

use tess_consensus::{Message, Step};
use tess_protocol::NodeSet;
use tess_replica::PeerMessage;

use super::member::Member;
use crate::{Action, Audience, Kind};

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
            }
        }
        self.send(to, message);
    }

    fn audience(&self, audience: Audience) -> NodeSet {
        match audience {
            Audience::All => self.honest,
            Audience::Victims => self.victims(),
            Audience::AllButVictims => self.honest.minus(self.victims()),
        }
    }
}

fn kind_of(message: &PeerMessage) -> Kind {
    match message {
        PeerMessage::Consensus(Message::Proposal(_)) => Kind::Proposal,
        PeerMessage::Consensus(Message::Vote(vote)) => match vote.ballot.step {
            Step::Notarize => Kind::NotarizeVote,
            Step::Finalize => Kind::FinalizeVote,
        },
        PeerMessage::Consensus(Message::BeaconShare(..) | Message::Beacon(..)) => Kind::Beacon,
        PeerMessage::Consensus(_) => Kind::Sync,
        PeerMessage::Batch(_) => Kind::Batch,
        PeerMessage::Attest(_) => Kind::Attestation,
        PeerMessage::FetchBatches(_) => Kind::Fetch,
        PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) => Kind::Certification,
        _ => Kind::Other,
    }
}
