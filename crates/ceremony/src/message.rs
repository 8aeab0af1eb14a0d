//! What participants say to each other, in the order of the rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::threshold::Group;
use tess_crypto::{Hash, Signature};
use tess_protocol::NodeId;

use crate::Report;

/// Each pair is for the beacon key and then the certifying key. It has no `Debug`, since a dealing is a secret.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// To everyone: a random number. Those of a subnet's members together name this attempt.
    Present(Hash),
    /// To the subnet: the number that the sender had from each member, and a hash of the commitments that it will deal.
    Pledge { nonces: Vec<Hash>, commitments: Hash },
    /// To each of the subnet: a commitment to the sender's polynomial, and its value at the receiver's place.
    Dealing([(Vec<u8>, Vec<u8>); 2]),
    /// To each of the subnet: the sender's signature on the commitment that its share fits.
    Receipt([Vec<u8>; 2]),
    /// To the subnet: the sender's commitment, under every member's receipt.
    Transcript([Vec<u8>; 2]),
    /// To everyone: the public keys of the sender's subnet.
    Outcome(Box<[Group; 2]>),
    /// To everyone: the sender has stored its shares, and agrees to the network file.
    SignOff(Signature),
    /// To everyone, at any time: why the sender has stopped.
    Blame { report: Box<Report>, signature: Signature },
}

/// Carries messages privately and in order, and knows who sent each.
pub trait Post {
    fn send(&mut self, to: NodeId, message: Message);

    /// Loses nothing if it is cancelled.
    fn receive(&mut self) -> impl Future<Output = (NodeId, Message)>;

    /// Why there is no connection to this participant, if that is known.
    fn trouble(&self, _with: NodeId) -> Option<String> {
        None
    }
}
