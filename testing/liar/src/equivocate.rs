use std::collections::BTreeSet;
use std::time::Duration;

use tess_consensus::{Ballot, Message, Proposal};
use tess_protocol::{Block, BlockHash, Height, Identity, NodeSet};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Tamper;

const BLOCKS_REMEMBERED: usize = 256;

pub(crate) struct Equivocate {
    identity: Identity,
    peers: NodeSet,
    signed: BTreeSet<(Height, BlockHash)>,
}

impl Equivocate {
    pub(crate) fn new(identity: Identity, peers: NodeSet) -> Self {
        Self { identity, peers, signed: BTreeSet::new() }
    }

    fn send(&self, to: NodeSet, message: Message, effects: &mut Vec<Effect>) {
        effects.push(Effect::Send {
            subnet: self.identity.node.subnet,
            to,
            message: PeerMessage::Consensus(self.identity.epoch, message),
        });
    }

    fn sign_everything(
        &mut self,
        to: NodeSet,
        (height, hash): (Height, BlockHash),
        effects: &mut Vec<Effect>,
    ) {
        if self.signed.insert((height, hash)) {
            for ballot in [Ballot::notarize, Ballot::finalize, Ballot::confirm].map(|step| step(height, hash))
            {
                self.send(to, Message::Vote(ballot.sign(&self.identity)), effects);
            }
        }
        if self.signed.len() > BLOCKS_REMEMBERED {
            self.signed.pop_first();
        }
    }
}

impl Tamper for Equivocate {
    fn input(&mut self, input: Input, effects: &mut Vec<Effect>) -> Option<Input> {
        let ballot = match &input {
            Input::Peer(_, PeerMessage::Consensus(_, Message::Proposal(proposal))) => proposal.vote().ballot,
            Input::Peer(_, PeerMessage::Consensus(_, Message::Vote(vote))) => vote.ballot,
            _ => return Some(input),
        };
        self.sign_everything(self.peers, (ballot.height, ballot.block), effects);
        Some(input)
    }

    fn effect(&mut self, effect: Effect, effects: &mut Vec<Effect>) {
        match effect {
            Effect::Send { to, message: PeerMessage::Consensus(_, Message::Proposal(proposal)), .. }
                if proposal.block.maker == self.identity.node.index =>
            {
                // The line between the halves moves with the height, so every way of splitting gets its turn.
                let block = proposal.block.clone();
                let (start, count) =
                    (block.height.0 as usize % self.peers.len().max(1), self.peers.len() / 2);
                let half: NodeSet = self.peers.iter().cycle().skip(start).take(count).collect();
                let twin = Block { time: block.time + Duration::from_micros(1), ..block.clone() };

                self.send(to.minus(half), Message::Proposal(proposal), effects);
                self.sign_everything(self.peers.minus(half), (block.height, block.hash()), effects);
                self.send(
                    to.minus(self.peers.minus(half)),
                    Message::Proposal(Proposal::sign(twin.clone(), &self.identity)),
                    effects,
                );
                self.sign_everything(half, (twin.height, twin.hash()), effects);
            }
            effect => effects.push(effect),
        }
    }
}
