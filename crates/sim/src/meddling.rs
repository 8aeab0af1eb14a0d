//! For stories of one particular attack, which no [`crate::Lie`] makes.

use std::sync::Arc;
use std::time::Duration;

use tess_protocol::{Identity, NodeSet, Time, encode};
use tess_replica::PeerMessage;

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

    /// Shows `meddler` all that nodes send each other from now on, to change as it likes.
    pub fn meddle(&mut self, meddler: impl FnMut(&mut Sending) + 'static) {
        self.meddler = Some(Box::new(meddler));
    }

    /// Sends a message that the node itself would not. The receiver is fed it whatever is left of the sender's budget,
    /// so that a story tests the replica's own bounds.
    pub fn inject(&mut self, from: usize, to: usize, message: &PeerMessage) {
        let node = &self.nodes[from];
        self.observer.sent(self.now, node.identity.node, node.conduct(), message);
        let (encoded, is_bulk) = (Arc::new(encode(message)), message.is_bulk());
        let transfer =
            Transfer { from, to, bytes: encoded.len(), is_bulk, copies: 1, is_sender_unlimited: true };
        self.transmit(transfer, &encoded, Duration::ZERO, Happening::Injected);
    }
}
