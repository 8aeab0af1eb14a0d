//! For stories of one particular attack, which no [`crate::Lie`] makes.

use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{Message, Position, Step, SyncResponse};
use tess_protocol::api::Request;
use tess_protocol::{
    Endorsement, Epoch, Header, Height, Identity, NodeIndex, NodeSet, SignedCall, SubnetId, Time, encode,
};
use tess_replica::{ConnectionId, HeaderShare, PeerMessage};
use tess_signer::Signer;

use crate::Sim;
use crate::bandwidth::Transfer;
use crate::threads::Happening;

/// A message on its way out of a node.
pub struct Sending {
    pub at: Time,
    pub from: usize,
    pub to: NodeSet,
    pub message: PeerMessage,
    /// Later messages overtake it meanwhile.
    pub held_for: Duration,
}

impl Sending {
    /// Keeps each node of the first subnet one vote to finalize short of all n, so that only a confirmation makes a block final.
    pub fn break_unanimity(&mut self) {
        if matches!(&self.message, PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step == Step::Finalize)
        {
            self.to = match self.from {
                0 => NodeSet::EMPTY,
                1 => self.to.without(NodeIndex(0)),
                _ => self.to,
            };
        }
    }
}

pub(crate) type Meddler = Box<dyn FnMut(&mut Sending)>;

impl Sim {
    /// Hands over the node's keys. Its votes are held to no promise from now on.
    pub fn take_over(&mut self, number: usize) -> Identity {
        self.nodes[number].is_two_faced = true;
        self.nodes[number].identity.clone()
    }

    /// The headers that the node signs are held to nothing from now on.
    pub fn distrust(&mut self, number: usize) {
        self.nodes[number].may_diverge = true;
    }

    /// For a story in which this node loses part of its log. It is held to its votes as one that was wiped is.
    pub fn excuse_forgotten_votes(&mut self, number: usize) {
        self.observer.forgot(self.nodes[number].identity.node);
    }

    /// For a story in which a whole subnet is restored. Nobody is held to what it did from that height on.
    pub fn forget_history(&mut self, subnet: SubnetId, from: Height) {
        self.observer.forget_history(subnet, from);
    }

    /// For a story in which this node is on another chain than its subnet. It is held to nothing, and may halt.
    pub fn allow_halt(&mut self, number: usize) {
        let node = &mut self.nodes[number];
        (node.halts, node.is_two_faced, node.may_diverge) = (Some(Vec::new()), true, true);
    }

    /// The reasons that the node has given since [`Self::allow_halt`].
    pub fn halts(&self, number: usize) -> &[String] {
        self.nodes[number].halts.as_deref().unwrap_or_default()
    }

    /// For a story that goes beyond the fault assumption. Clients are still held to one header at each height.
    pub fn allow_second_final_block(&mut self) {
        self.observer.allow_second_final_block();
        self.nodes.iter_mut().for_each(|node| node.may_diverge = true);
    }

    /// Sends a liar's true share of any header.
    pub fn sign_header_as(&mut self, liar: usize, to: usize, header: Header) {
        let (key, message) = (self.take_over(liar), header.message(self.network.id));
        let (share, signature) = (
            key.certifying.sign(&message),
            key.voting.sign(Endorsement::NAMESPACE, &Endorsement::message(key.network, key.epoch, &header)),
        );
        self.inject(
            liar,
            to,
            &PeerMessage::HeaderShare(HeaderShare {
                epoch: key.epoch,
                header,
                share,
                signature,
                valid_from: header.height,
                is_unhurried: false,
                speed: Default::default(),
            }),
        );
    }

    /// Rule `start.ask-marks`. Tells a node that has started at this very moment that a peer is in the first round.
    pub fn report_first_round(&mut self, peer: usize, asker: usize) {
        let signer = Signer::new(self.network.clone(), &self.nodes[peer].identity, None, self.now);
        let round = Some(signer.report(self.nodes[asker].identity.node.index, self.now));
        let report =
            SyncResponse { position: Position::default(), round, first_height: None, skipped_to: None };
        self.inject(peer, asker, &PeerMessage::Consensus(Epoch::FIRST, Message::SyncResponse(report)));
    }

    /// Hands a call to one node, which the client would not choose.
    pub fn send_to(&mut self, node: usize, call: SignedCall) {
        self.schedule_for(node, self.now, Happening::Requests(vec![Request::Call(call)]));
    }

    /// Hands any request to one node, as a stranger. Nobody reads the answer.
    pub fn ask_as_stranger(&mut self, node: usize, request: Request) {
        self.hand_as_stranger(node, vec![request]);
    }

    /// Hands calls to one node on a connection of their own, from another address than the client's. Nobody reads the answers.
    pub fn send_as_stranger(&mut self, node: usize, calls: Vec<SignedCall>) {
        self.hand_as_stranger(node, calls.into_iter().map(Request::Call).collect());
    }

    /// The same from a gateway at the stranger's address.
    pub fn send_as_gateway(&mut self, node: usize, is_named: bool, call: SignedCall) {
        let mut connection = ConnectionId::local(u64::MAX - 1);
        (connection.origin.address, connection.origin.is_named) = (1, is_named);
        let requests = vec![Request::Call(call)];
        self.schedule_for(node, self.now, Happening::StrangersRequests(connection, requests));
    }

    fn hand_as_stranger(&mut self, node: usize, requests: Vec<Request>) {
        let mut connection = ConnectionId::local(u64::MAX);
        connection.origin.address = 1;
        self.schedule_for(node, self.now, Happening::StrangersRequests(connection, requests));
    }

    /// Shows `meddler` all that nodes send each other from now on, to change as it likes.
    pub fn meddle(&mut self, meddler: impl FnMut(&mut Sending) + 'static) {
        self.meddler = Some(Box::new(meddler));
    }

    /// Sends a message that the node itself would not. The receiver is fed it whatever is left of the sender's budget,
    /// so that a story tests the replica's own bounds.
    pub fn inject(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let node = &self.nodes[from];
        self.observer.sent(self.now, node.identity.node, node.conduct(), message);
        self.deliver_withheld(from, to, message);
    }

    /// The same for a message that the observer judged when it was sent. Its sender's seat may since have gone to another node.
    pub(crate) fn deliver_withheld(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let (encoded, is_bulk) = (Arc::new(encode(message)), message.is_bulk());
        let transfer =
            Transfer { from, to, bytes: encoded.len(), is_bulk, copies: 1, is_sender_unlimited: true };
        self.transmit(transfer, &encoded, Duration::ZERO, Happening::Injected);
    }
}
