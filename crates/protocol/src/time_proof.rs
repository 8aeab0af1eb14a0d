//! Proof that a certificate is newer than a client's request, which tells the client the subnet's present time.
//!
//! A client draws a salt. Each server on the way hashes the salts that it has gathered into a tree, and passes on only the root. A replica
//! puts its root in the state by a *time call*. No state from before a salt was drawn can hold a hash that depends on it.

use std::sync::LazyLock;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, SecretKey};

use crate::{Call, CellId, NetworkId, Nonce, Proof, SignedCall, SubnetId, TenantId};

/// The most steps that one server adds to a path.
pub const TREE_DEPTH_MAX: usize = 10;
pub const TREE_SALTS_MAX: usize = 1 << TREE_DEPTH_MAX;
/// A server begins at most one tree for a subnet in this time, however many clients ask.
pub const TREE_INTERVAL: Duration = Duration::from_millis(100);
/// Enough for five gateways, one behind the other.
pub const PATH_STEPS_MAX: usize = 64;

const METHOD: &str = "now";

/// Anyone can derive it. It has no rights, so admission takes no call of its from a client.
static TIME_KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed(Hash::of(b"tess/time").0));

/// The answer to [`crate::api::Request::Time`]. The proof shows an entry whose value is [`Self::root`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeProof {
    pub path: Vec<Step>,
    pub proof: Proof,
}

/// One hash on the way from a salt to a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// Whether the sibling is hashed first.
    pub is_before: bool,
    pub sibling: Hash,
}

impl TimeProof {
    /// Where the path leads from this salt.
    pub fn root(&self, salt: Hash) -> Hash {
        let take =
            |own, step: &Step| if step.is_before { join(step.sibling, own) } else { join(own, step.sibling) };
        self.path.iter().fold(salt, take)
    }
}

/// A Merkle tree of salts. A hash without a sibling goes up as it is.
pub struct SaltTree {
    /// The salts come first, and the root last.
    levels: Vec<Vec<Hash>>,
}

impl SaltTree {
    /// `None` if there are no salts.
    pub fn new(salts: Vec<Hash>) -> Option<Self> {
        let above = |level: &Vec<Hash>| {
            (level.len() > 1)
                .then(|| level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(join)).collect())
        };
        (!salts.is_empty()).then(|| Self { levels: std::iter::successors(Some(salts), above).collect() })
    }

    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    /// Turns the answer for the root into that for the salt at `index`.
    pub fn proof_for(&self, index: usize, of_root: &TimeProof) -> TimeProof {
        let own = self.levels.iter().enumerate().filter_map(|(depth, level)| {
            let at = index >> depth;
            Some(Step { is_before: at % 2 == 1, sibling: *level.get(at ^ 1)? })
        });
        TimeProof { path: own.chain(of_root.path.iter().copied()).collect(), proof: of_root.proof.clone() }
    }
}

fn join(first: Hash, second: Hash) -> Hash {
    Hash::of([first.0, second.0].as_flattened())
}

/// Rule `calls.time`. Sets one of its author's rows, [`crate::keys::time_row`], to the root of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeCall {
    pub slot: u8,
    pub root: Hash,
}

impl TimeCall {
    pub fn sign(self, network: NetworkId, subnet: SubnetId) -> SignedCall {
        let (cell, nonce) = (CellId::manager(subnet, TenantId::OPERATOR), Nonce(self.slot.into()));
        let call = Call { network, cell, nonce, method: METHOD, args: &self.root.0 };
        call.sign(&TIME_KEY).expect("the method and a hash are short")
    }

    /// `None` for any other call.
    #[inline]
    pub fn of(call: &SignedCall) -> Option<Self> {
        let cell = call.cell();
        if cell != CellId::manager(cell.subnet, TenantId::OPERATOR)
            || call.method() != METHOD
            || call.sender() != TIME_KEY.public()
        {
            return None;
        }
        Some(Self { slot: call.nonce().0.try_into().ok()?, root: Hash(call.args().try_into().ok()?) })
    }
}
