//! How a subnet comes by owners that another subnet already knows: the governors when it is added, and a tenant's when that is admitted.
//!
//! Cells trust a caller by its tenant's number, on whichever subnet it runs. So no key may simply name those owners. The
//! governors come from another subnet's certified rows, and a tenant's owners from its manager's answer.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, PublicKey, SecretKey};

use crate::directory::{DIRECTORY, Ownership, Recovery};
use crate::epoch::Membership;
use crate::manager::{Controls, SetFamily, Tenant};
use crate::stamp::Stamps;
use crate::{Malformed, Network, PassPolicy, Proof, SubnetId, TenantId, Time, decode, encode, keys};

/// A method of the operator's manager on an added subnet, for [`joining_key`]. Takes a [`Join`].
pub const JOIN: &str = "join";
/// A method of the operator's manager, for any one governor or the delegate. Takes a [`TenantId`], and another subnet's [`Proof`] of
/// [`TenantStatus::keys`], and of the tenant's families. It tells an admission whom to ask. For tenant 0, the proof is of the orders from before this subnet joined.
pub const INTRODUCE: &str = "introduce";
/// A method of the operator's manager, for any one governor or the delegate. Takes the number of an order that this subnet has taken,
/// and the [`TenantId`] that it admits. Replies as `order` would have.
pub const COMPLETE_ADMISSION: &str = "complete_admission";
/// A method of the operator's manager on the [`REGISTRAR`]. Takes a [`TenantId`] and a [`Reservation`], and does nothing if that
/// number is in use.
pub const RESERVE: &str = "reserve";
/// A method of the operator's manager, for any one governor or the delegate. It replies once no [`Census`] is due.
pub const CENSUS: &str = "census";

/// The one subnet that gives out tenants' numbers, so that none is given twice.
pub const REGISTRAR: SubnetId = SubnetId(0);
/// From the state that another subnet shows of a tenant, to the admission that uses it.
pub const INTRODUCTION_AGE_MAX: Duration = Duration::from_secs(30);
/// The certified words with which `admit` asks for an introduction.
pub const NOT_INTRODUCED: &str =
    "this subnet lacks that tenant, and has no recent proof of its owners from another. See `introduce`";

/// The certified words with which an order leaves an admission to [`COMPLETE_ADMISSION`].
pub const ADMISSION_WAITS: &str = "its admission has yet to be completed";

/// What the older subnets record when they add one. The new subnet begins from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubnetGenesis {
    /// Their last order is the one that added the subnet.
    pub governors: Ownership,
    pub delegate: PublicKey,
    /// See [`Self::digest`].
    pub added: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Join {
    /// An older subnet's [`SubnetGenesis`] for this one.
    pub genesis: Proof,
    /// All the added subnets up to this one. They would not fit in a proof.
    pub added: Vec<Membership>,
}

/// The registrar's note that a number has gone to a tenant whose first subnet is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub subnet: SubnetId,
    pub owner: PublicKey,
}

/// Rule `tenant.census`. The tenants that the registrar must ask for next. It gives out no number while it has this row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Census {
    pub subnet: SubnetId,
    pub after: TenantId,
}

/// All that decides who may do what as one tenant, on one subnet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TenantRecord {
    pub terms: Tenant,
    pub ownership: Ownership,
    pub controls: Controls,
    pub pass_policy: Option<PassPolicy>,
    pub is_being_recovered: bool,
    /// How many of the governors' orders the subnet has taken.
    pub governors_orders: u64,
}

/// What one subnet has under a tenant's number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TenantStatus {
    Absent,
    Reserved(Reservation),
    Admitted(Box<TenantRecord>),
}

/// Another subnet has proven that it has a tenant, or a reservation for this one. It names no owners, since it may be outdated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    pub source: SubnetId,
    pub proven_at: Time,
    /// They may not fit in the source's answer.
    pub families: Vec<SetFamily>,
}

/// Rule `tenant.arrived`. A tenant came from a subnet that had taken more of the governors' orders than this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    pub orders: u64,
    pub is_suspended: bool,
}

/// It is no secret. Every call needs a sender, and a new subnet knows of none until it has joined. This key can do nothing else.
pub fn joining_key() -> SecretKey {
    SecretKey::from_seed(Hash::of(b"tess/join").0)
}

fn key(tag: u8, number: u16) -> Vec<u8> {
    [[DIRECTORY, tag], number.to_be_bytes()].concat()
}

impl Network {
    /// The owner of tenant 0 in a subnet's first state.
    pub fn first_operator(&self, subnet: SubnetId) -> PublicKey {
        if usize::from(subnet.0) < self.founding_subnets() { self.operator } else { joining_key().public() }
    }
}

impl SubnetGenesis {
    pub fn key(subnet: SubnetId) -> Vec<u8> {
        key(7, subnet.0)
    }

    /// Of [`Join::added`].
    pub fn digest(added: &[Membership]) -> Hash {
        Hash::of(&encode(&added))
    }
}

impl Join {
    /// [`Self::added`] for `subnet`, from a network that has each subnet as it was founded.
    pub fn added_up_to(subnet: SubnetId, network: &Network) -> Vec<Membership> {
        let subnets = network.subnets.iter().take(usize::from(subnet.0) + 1);
        subnets.skip(network.founding_subnets()).map(Membership::of).collect()
    }
}

impl Reservation {
    pub fn key(tenant: TenantId) -> Vec<u8> {
        key(8, tenant.0)
    }
}

impl Census {
    pub const KEY: [u8; 2] = [DIRECTORY, 12];
    pub const FIRST: Self = Self { subnet: SubnetId(1), after: TenantId::OPERATOR };
}

impl Introduction {
    pub const PREFIX: [u8; 2] = [DIRECTORY, 9];

    pub fn key(tenant: TenantId) -> Vec<u8> {
        key(Self::PREFIX[1], tenant.0)
    }
}

impl Arrival {
    pub fn key(tenant: TenantId) -> Vec<u8> {
        key(11, tenant.0)
    }

    /// Why an order that the rule covers is not carried out.
    pub fn refusal(tenant: TenantId) -> String {
        format!("tenant {tenant} came from a subnet that had already taken an order of this number")
    }
}

impl TenantRecord {
    /// Whether the same keys have the same say.
    pub fn has_same_owners(&self, other: &Self) -> bool {
        (self.terms.owner, &self.ownership.signers) == (other.terms.owner, &other.ownership.signers)
    }
}

impl TenantStatus {
    /// The last is the governors' row, which says what orders the others reflect.
    pub fn keys(id: TenantId) -> [Vec<u8>; 8] {
        [
            keys::tenant,
            Ownership::key,
            keys::tenant_controls,
            keys::pass_policy,
            Recovery::key,
            Reservation::key,
            Stamps::key,
            |_| Ownership::key(TenantId::OPERATOR),
        ]
        .map(|key| key(id))
    }

    /// From the rows under [`Self::keys`].
    pub fn from_rows(rows: [Option<&[u8]>; 8]) -> Result<Self, Malformed> {
        let [terms, ownership, controls, pass_policy, recovery, reservation, _, governors] = rows;
        let Some(terms) = terms.map(decode::<Tenant>).transpose()? else {
            return Ok(reservation.map(decode).transpose()?.map_or(Self::Absent, Self::Reserved));
        };
        Ok(Self::Admitted(Box::new(TenantRecord {
            ownership: ownership.map(decode).transpose()?.unwrap_or(Ownership::sole(terms.owner)),
            controls: controls.map(decode).transpose()?.unwrap_or_default(),
            pass_policy: pass_policy.map(decode).transpose()?,
            is_being_recovered: recovery.is_some(),
            governors_orders: governors.map(decode).transpose()?.map_or(0, |it: Ownership| it.orders),
            terms,
        })))
    }

    pub fn record(self) -> Option<TenantRecord> {
        if let Self::Admitted(record) = self { Some(*record) } else { None }
    }
}
