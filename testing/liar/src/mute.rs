use tess_consensus::{Message, Proposal};
use tess_protocol::{Block, Identity, Payload};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Tamper;

pub(crate) struct Mute {
    pub(crate) identity: Identity,
}

impl Tamper for Mute {
    fn input(&mut self, mut input: Input, _: &mut Vec<Effect>) -> Option<Input> {
        match &mut input {
            Input::Requests(_, requests) => requests.retain(|request| request.call().is_none()),
            // Shown its own emptied block, the replica inside would denounce itself.
            Input::Peer(_, PeerMessage::Consensus(_, Message::Proposal(proposal)))
                if proposal.block.maker == self.identity.node.index =>
            {
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn effect(&mut self, mut effect: Effect, effects: &mut Vec<Effect>) {
        if let Effect::Send { message: PeerMessage::Consensus(_, Message::Proposal(proposal)), .. } =
            &mut effect
            && proposal.block.maker == self.identity.node.index
        {
            let empty = Block { payload: Payload::default(), ..proposal.block.clone() };
            *proposal = Proposal::sign(empty, &self.identity);
        }
        effects.push(effect);
    }
}
