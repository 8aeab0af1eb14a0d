use std::sync::Arc;

use tess_consensus::{Message, Proposal};
use tess_protocol::{Batch, BatchId, Call, Identity, NodeSet, SignedCall};
use tess_replica::{Effect, Input, PeerMessage};

use crate::Tamper;

pub(crate) struct Forge {
    identity: Identity,
    peers: NodeSet,
    /// Not yet named in a block.
    forgery: Option<BatchId>,
}

impl Forge {
    pub(crate) fn new(identity: Identity, peers: NodeSet) -> Self {
        Self { identity, peers, forgery: None }
    }

    fn broadcast(&self, message: PeerMessage, effects: &mut Vec<Effect>) {
        effects.push(Effect::Send { subnet: self.identity.node.subnet, to: self.peers, message });
    }
}

/// The same call with its client's next nonce, in that client's name but under the forger's signature.
pub(crate) fn sequel(call: &SignedCall, forger: &Identity) -> Option<SignedCall> {
    let (network, cell, nonce) = (call.network(), call.cell(), call.nonce().next());
    let own = Call { network, cell, nonce, method: call.method(), args: call.args() };
    let mut bytes = own.sign(&forger.voting).ok()?.bytes().to_vec();
    bytes[size_of_val(&call.signature())..][..size_of_val(&call.sender())].copy_from_slice(&call.sender().0);
    SignedCall::parse(bytes.into()).ok()
}

impl Tamper for Forge {
    fn input(&mut self, input: Input, effects: &mut Vec<Effect>) -> Option<Input> {
        match &input {
            Input::Peer(_, PeerMessage::Batch(batch)) => {
                self.broadcast(PeerMessage::Attest(vec![batch.id()]), effects)
            }
            // Shown its own altered block, the replica inside would denounce itself.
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
        match &mut effect {
            Effect::Send { to, message: PeerMessage::Batch(batch), .. } if *to == self.peers => {
                if let Some(forged) = batch.calls().last().and_then(|call| sequel(call, &self.identity)) {
                    let forgery = Arc::new(Batch::seal(0, &[forged], &[], &[]).signed_by(&self.identity));
                    self.forgery = Some(forgery.id());
                    self.broadcast(PeerMessage::Batch(forgery.clone()), effects);
                    self.broadcast(PeerMessage::Attest(vec![forgery.id()]), effects);
                }
            }
            Effect::Send { message: PeerMessage::Consensus(_, Message::Proposal(proposal)), .. }
                if proposal.block.maker == self.identity.node.index =>
            {
                let mut block = proposal.block.clone();
                block.payload.batches.extend(self.forgery.take());
                *proposal = Proposal::sign(block, &self.identity);
            }
            _ => {}
        }
        effects.push(effect);
    }
}
