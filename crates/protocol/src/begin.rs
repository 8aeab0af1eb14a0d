//! Rule `start.begin`. A governor's word that a subnet's founders may begin its chain.
//!
//! It names a number that each of them has drawn since it last started, so no disk image can hold it, and it serves only once.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Proof;

/// A method of the operator's manager. A replica takes the call itself, answers `Unavailable`, and puts it in no block.
pub const BEGIN: &str = "begin";
/// The metric in which a founder's status shows its number, for as long as it waits.
pub const FOUNDING_NONCE: &str = "tess_founding_nonce";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Begin {
    pub nonces: Vec<u64>,
    /// An older subnet's rows of tenant 0, which show the sender to be a governor or their delegate. The network file's operator
    /// needs none.
    pub governors: Option<Proof>,
}
