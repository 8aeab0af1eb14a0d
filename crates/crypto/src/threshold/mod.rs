//! Threshold BLS signatures on BLS12-381, in the form of drand's `bls-unchained-g1-rfc9380`.
//!
//! Any `threshold` members' shares on a message combine into the same signature, the only one that
//! the group's key accepts. That uniqueness is what makes it fit for a random beacon.

mod combiner;
mod curve;
mod group;
mod lagrange;
mod verifier;

pub use combiner::{Combiner, Shares};
pub use group::{Group, SecretShare, deal, deal_again};
pub use verifier::Verifier;

use crate::newtype::bytes_newtype;

/// The most members a group can have.
pub const MEMBERS_MAX: usize = 64;

bytes_newtype! {
    /// The key that checks a group's signatures, or one member's shares: a compressed point of G2.
    GroupKey, 96
}

bytes_newtype! {
    /// A group's signature: a compressed point of G1.
    Signature, 48
}

bytes_newtype! {
    /// One member's part of a signature. It is not compressed, since a quorum's square roots would cost more than
    /// their bytes.
    Share, 96
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0:?} is not a BLS12-381 public key")]
    InvalidKey(GroupKey),
    #[error(
        "a group of {threshold} out of {members} is impossible: need 1 <= threshold <= members <= {MEMBERS_MAX}"
    )]
    InvalidSize { threshold: usize, members: usize },
}
