//! What one subnet shows another.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tess_crypto::Signature;

use crate::{Epoch, Header, NetworkId, NodeSet, encode};

/// A part of another subnet's stream to this one, with proof: any number of consecutive slices, and that subnet's
/// acknowledgement of the opposite stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSlice {
    pub endorsement: Endorsement,
    /// The source's state trie, pruned to the stream. It must hash to the endorsed root.
    pub witness: Bytes,
}

/// A header under the voting keys of n - f of its subnet's nodes.
///
/// It says what a [`crate::Certificate`] says, in more bytes but for a fifth of the checking. That suits a subnet,
/// which checks one from every other in each round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub header: Header,
    /// The epoch whose members have signed.
    pub epoch: Epoch,
    pub signers: NodeSet,
    /// On [`Self::message`], in the order of the signers.
    pub signatures: Vec<Signature>,
}

impl Endorsement {
    pub const NAMESPACE: &[u8] = b"tess/endorsement";

    /// What each voting key signs. Members keep their keys across epochs, so without the epoch anyone could relabel it.
    pub fn message(network: NetworkId, epoch: Epoch, header: &Header) -> Vec<u8> {
        encode(&(network, epoch, header))
    }
}

impl CertifiedSlice {
    /// About what it adds to a batch, and never less.
    pub fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.endorsement.signatures[..]) + self.witness.len()
    }
}
