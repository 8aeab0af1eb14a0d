use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, threshold};

use crate::{BlockHash, Height, NetworkId, SubnetId, Time, encode};

/// What a subnet says of itself after executing one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    pub subnet: SubnetId,
    pub height: Height,
    pub time: Time,
    pub block: BlockHash,
    pub root: Hash,
}

impl Header {
    /// What the subnet's certifying key signs.
    pub fn message(&self, network: NetworkId) -> Vec<u8> {
        encode(&(b"tess/header", network, self))
    }
}

/// A header under the subnet's threshold signature, which takes n - f replicas to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub header: Header,
    pub signature: threshold::Signature,
}

/// Part of a subnet's state, as anyone can check it. Replies and reads both take this form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub certificate: Certificate,
    /// The state trie, pruned to the keys in question. It must hash to the certified root.
    pub witness: Bytes,
}
