//! What a restored subnet records while it is compared with its peers, and what it keeps closed afterwards.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, PublicKey};

use crate::directory::{DIRECTORY, Signers};
use crate::{SubnetId, TenantId, encode};

/// A method of the operator's manager. Takes a [`Part`], and the [`Difference`] for which to close it, or `None` to open it.
pub const SET_CLOSED: &str = "set_closed";
/// A method of the operator's manager. Takes a [`TenantId`] and another subnet's [`crate::Proof`] of [`OwnersDigest::proven_keys`], and gives
/// the tenant to the owners that its present ones have handed it to there.
pub const LEARN_OWNERS: &str = "learn_owners";
/// A method of the operator's manager. Takes a [`TenantId`], a [`crate::catalog::Member`] and another subnet's [`crate::Proof`] that it
/// has that member. This subnet then forgets that it has deleted one of that name, and so passes the name on.
pub const LEARN_MEMBER: &str = "learn_member";

/// The certified words with which a manager refuses a call after a restore.
pub const AWAITS_REALIGN: &str =
    "this subnet has been restored from a backup, and its operator must first run `tess realign`";

/// The certified words with which `realign` asks for [`crate::manager::Realign::backup_height`].
pub const NEEDS_BACKUP_HEIGHT: &str = "the peer cannot tell whether it has taken some of this subnet's messages. \
                                  Give `tess realign` the backup's height, which `tess verify` shows, with --backup-height";

/// The certified words for the orders that [`LEARN_OWNERS`] has passed over, if any of them was no handover.
pub const ORDERS_SKIPPED: &str = "a restore has lost the orders up to this one, and only their handovers have been repeated. \
                                  Propose their tasks again";

/// Something of a tenant's that can be closed by itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Part {
    /// The tenant's manager takes only vetoes and orders. It carries out no tasks, and only a handover to [`Difference::Owners`].
    Owners(TenantId),
    /// The tenant's recovery cannot be completed.
    Recovery(TenantId),
    /// The family creates and deletes no member.
    Family(TenantId, String),
}

/// The row of a [`Part`] that is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Difference {
    /// This subnet's copy may be out of date.
    Copies,
    /// A name of the family may lead to two cells, so no request for a member is answered.
    Names,
    /// The peers have these owners, to whom alone the tenant may be handed over.
    Owners(OwnersDigest),
}

impl Part {
    pub const PREFIX: [u8; 2] = [DIRECTORY, 20];

    pub fn key(&self) -> Vec<u8> {
        [&Self::PREFIX[..], &encode(self)].concat()
    }

    pub fn tenant(&self) -> TenantId {
        let (Self::Owners(tenant) | Self::Recovery(tenant) | Self::Family(tenant, _)) = self;
        *tenant
    }
}

/// Rule `restore.governors`. How often a subnet's governors have handed over, and who acts for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub handovers: u32,
    pub delegate: PublicKey,
}

impl Delegation {
    /// While a restore is suspected: a peer's that is later than the subnet's own, and the running time until which that counts.
    pub const KEY: [u8; 2] = [DIRECTORY, 24];
}

/// Why `end_restore` need not wait for a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Consulted {
    /// It has answered a question of `realign`.
    Answered,
    /// The governors have ordered this subnet to do without it. That holds until it answers.
    GivenUp,
}

impl Consulted {
    pub const PREFIX: [u8; 2] = [DIRECTORY, 21];

    pub fn key(peer: SubnetId) -> Vec<u8> {
        [Self::PREFIX, peer.0.to_be_bytes()].concat()
    }
}

/// Stands for a tenant's owners and their delegate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OwnersDigest(Hash);

impl OwnersDigest {
    pub fn of(signers: &Signers, delegate: PublicKey) -> Self {
        Self(Hash::of(&encode(&(signers, delegate))))
    }

    /// Each handover leaves a row with the keys that gave it, under the count of those before it.
    pub fn former_key(tenant: TenantId, handovers: u32) -> Vec<u8> {
        [&[DIRECTORY, 22][..], &tenant.0.to_be_bytes(), &handovers.to_be_bytes()].concat()
    }

    /// That row, and those of the tenant's present delegate and owners.
    pub fn proven_keys(tenant: TenantId, handovers: u32) -> [Vec<u8>; 3] {
        [
            Self::former_key(tenant, handovers),
            crate::keys::tenant(tenant),
            crate::directory::Ownership::key(tenant),
        ]
    }
}
