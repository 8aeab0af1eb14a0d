//! The directory: who governs the network and who owns each tenant, and the orders by which alone that changes.
//!
//! Each tenant has its own chain of orders, signed by k of its n owners. The owners of tenant 0 are the network's *governors*.
//! Every subnet keeps its own copy of the directory and checks each order itself, so no subnet rules another.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tess_crypto::{Hash, PublicKey, SecretKey, Signature, SmallOrderKey};

use crate::epoch::{BadChange, Change, Resharing};
use crate::keys::KeyRange;
use crate::manager::{
    Admit, Create, Kept, LimitModules, Memory, SetFamily, SetQuotas, Suspend, Upgrade, Width,
};
use crate::stamp::OrderDate;
use crate::{NetworkId, PassPolicy, SignedCall, SubnetId, TenantId, Time, encode};

/// A manager's method, for any one owner or the delegate. Takes a [`SignedOrder`]. If it fails, the order was not taken.
/// Otherwise it replies with the new [`Ownership::last_failure`].
pub const ORDER: &str = "order";
/// A manager's method, for any one owner or the delegate. Takes nothing, and replies whether there was a [`Recovery`] to end.
pub const VETO: &str = "veto";
/// A method of the operator's manager, for any one governor or the delegate. Takes the [`TenantId`] of a [`Recovery`] that is due.
pub const COMPLETE_RECOVERY: &str = "complete_recovery";

pub const RECOVERY_DELAY: Duration = Duration::from_hours(7 * 24);
pub const SIGNERS_MAX: usize = 16;
pub const TASKS_MAX: usize = 4;
/// Each new owner leaves a nonce that no quota can refuse, so a tenant's handovers are bounded. The governors' are not.
pub const HANDOVERS_MAX: u32 = 1_000;
/// A recovery raises the count of handovers to a multiple of this. So the count never falls, and the new owner has all of its own.
const RECOVERY_HANDOVERS: u32 = 10_000;

/// The first byte of the directory's keys. The others are in [`crate::keys`].
pub(crate) const DIRECTORY: u8 = 6;

/// Any `threshold` of these keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Signers {
    pub threshold: u8,
    pub keys: Vec<PublicKey>,
}

/// Who owns a tenant, and how far their chain of orders has come on this subnet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Ownership {
    pub signers: Signers,
    /// The number and hash of the last order taken.
    pub orders: u64,
    pub last_order: Hash,
    /// Why that order was not carried out in full here, if it was not.
    pub last_failure: Option<String>,
    pub handovers: u32,
}

/// The governors' notice that they will give a tenant to another key, unless one of its own keys objects first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Recovery {
    pub tenant: TenantId,
    pub owner: PublicKey,
    /// The governors' order. The new owner's chain begins from it.
    pub order: Hash,
    pub due: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub network: NetworkId,
    /// Whose owners give it.
    pub tenant: TenantId,
    /// From 1.
    pub number: u64,
    pub previous: Hash,
    /// An order without one counts as older than every change.
    pub date: Option<OrderDate>,
    pub action: Action,
}

/// Comes before an order's date. No [`Action`] begins with it, so an order without a date keeps the bytes that were signed.
const DATED: u8 = 0xff;

impl BorshSerialize for Order {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.network, self.tenant, self.number, self.previous), writer)?;
        if let Some(date) = &self.date {
            (DATED, date).serialize(writer)?;
        }
        self.action.serialize(writer)
    }
}

impl BorshDeserialize for Order {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (network, tenant, number, previous, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (date, action) = match tag {
            DATED => (Some(OrderDate::deserialize_reader(reader)?), Action::deserialize_reader(reader)?),
            _ => (None, Action::deserialize_reader(&mut [tag].chain(reader))?),
        };
        Ok(Self { network, tenant, number, previous, date, action })
    }
}

/// Orders are signed and stored in this encoding, so new kinds go at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Replaces the owners and their *delegate*: the one key, [`crate::manager::Tenant::owner`], that may do any [`Task`] alone.
    /// One order names both, so that no former key keeps a power by oversight.
    HandOver { signers: Signers, delegate: Option<PublicKey> },
    /// Done in turn until one fails, on every subnet or on one.
    Manage { only_on: Option<SubnetId>, tasks: Vec<Task> },
    /// For governors. Begins a [`Recovery`], in place of any that the tenant has.
    Recover { tenant: TenantId, owner: PublicKey },
    /// For governors.
    CancelRecovery { tenant: TenantId },
    /// For governors. Sets the change that waits to be activated, on every subnet or on one. `None` calls it off.
    NextEpoch { only_on: Option<SubnetId>, change: Option<Change> },
    /// For governors. It has the result of the new subnet's founding ceremony.
    AddSubnet(Box<Resharing>),
}

/// What the manager's method of the same name does. The first four, `SetMemory`, `SetWidth`, `SetQuotas` and `GiveUpOn` are for governors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Task {
    Admit(Admit),
    LimitModules(LimitModules),
    Suspend(Suspend),
    Resume(TenantId),
    Deploy(Vec<u8>),
    Create(Create),
    UpgradeFrom(Hash, Upgrade),
    SetPassPolicy(Option<PassPolicy>),
    SetMemory(Memory),
    Delete(u32),
    DeleteModule(Hash),
    SetFamily(SetFamily),
    SetWidth(Width),
    SetQuotas(SetQuotas),
    /// `upgrade_from`, with kept modules.
    UpgradeWithKept(Hash, Upgrade, Kept),
    /// Rule `orders.same-cell`. These two are for a cell that has a [`crate::catalog::creation_time`].
    DeleteCreatedAt(Time, u32),
    UpgradeCreatedAt(Time, Hash, Upgrade, Kept),
    /// No method does this. It lets `end_restore` do without the answer of a peer that is gone.
    GiveUpOn(SubnetId),
    /// `pause`, for so many seconds, of the cell with this creation time and number.
    Pause(Option<Time>, u32, u32),
}

impl Task {
    /// The task that deletes the cell with this number and this [`crate::catalog::creation_time`].
    pub fn delete(number: u32, created_at: Option<Time>) -> Self {
        created_at.map_or(Self::Delete(number), |time| Self::DeleteCreatedAt(time, number))
    }

    /// The task that upgrades such a cell, if it runs module `from`.
    pub fn upgrade(from: Hash, upgrade: Upgrade, kept: Kept, created_at: Option<Time>) -> Self {
        match created_at {
            Some(time) => Self::UpgradeCreatedAt(time, from, upgrade, kept),
            None if kept.modules.is_empty() => Self::UpgradeFrom(from, upgrade),
            None => Self::UpgradeWithKept(from, upgrade, kept),
        }
    }

    /// The number of the existing cell that it changes, and the creation time that this cell must have.
    pub fn expected_cell(&self) -> Option<(u32, Option<Time>)> {
        match *self {
            Self::Delete(number)
            | Self::UpgradeFrom(_, Upgrade { number, .. })
            | Self::UpgradeWithKept(_, Upgrade { number, .. }, _) => Some((number, None)),
            Self::DeleteCreatedAt(time, number)
            | Self::UpgradeCreatedAt(time, _, Upgrade { number, .. }, _) => Some((number, Some(time))),
            Self::Pause(created_at, number, _) => Some((number, created_at)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approval {
    pub key: PublicKey,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub approvals: Vec<Approval>,
}

/// Why an order is not taken. These words are certified, so a change to them is a change of the protocol.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadOrder {
    #[error("the order is for network {0}")]
    OtherNetwork(NetworkId),
    #[error("the order is for tenant {0}")]
    OtherTenant(TenantId),
    #[error("this is order {number}, and the next must be order {next}")]
    OutOfSequence { number: u64, next: u64 },
    #[error("the order follows another than the last one taken here, which is {0}")]
    OtherChain(Hash),
    #[error("key {0} has signed twice")]
    SignedTwice(PublicKey),
    #[error("key {0} has signed, but has no say")]
    Stranger(PublicKey),
    #[error("the signature of key {0} is not on this order")]
    Forged(PublicKey),
    #[error("{signed} of the {which} keys have signed, and it takes {needed}")]
    TooFew { which: &'static str, signed: usize, needed: u8 },
    #[error("name 1 to {SIGNERS_MAX} different keys, and a threshold from 1 to their number")]
    BadSigners,
    #[error("the governors' threshold must be over half of their number")]
    NoMajority,
    #[error("key {0} has small order")]
    SmallOrder(PublicKey),
    #[error("only the governors may order that")]
    NotGovernors,
    #[error("tenant 0 is the governors' own, and cannot be recovered")]
    RecoversGovernors,
    #[error("an order has 1 to {TASKS_MAX} tasks")]
    TaskCount,
    #[error("a tenant may be handed over {HANDOVERS_MAX} times")]
    TooManyHandovers,
    #[error("a roster is for one subnet")]
    RosterForAll,
    #[error(transparent)]
    Change(#[from] BadChange),
}

impl From<SmallOrderKey> for BadOrder {
    fn from(SmallOrderKey(key): SmallOrderKey) -> Self {
        Self::SmallOrder(key)
    }
}

fn require(holds: bool, otherwise: BadOrder) -> Result<(), BadOrder> {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Rule `recovery.veto`. No suspension stops such a call, or the governors could suspend a tenant in order to take it.
pub fn is_veto(call: &SignedCall) -> bool {
    call.cell().is_manager() && call.method() == VETO && call.args().is_empty()
}

impl Ownership {
    pub const PREFIX: [u8; 2] = [DIRECTORY, 0];

    pub fn key(tenant: TenantId) -> Vec<u8> {
        [Self::PREFIX, tenant.0.to_be_bytes()].concat()
    }

    /// What holds of a tenant without this row: the key that it was admitted with owns it alone. So the first governor is the
    /// network file's operator.
    pub fn sole(owner: PublicKey) -> Self {
        let signers = Signers { threshold: 1, keys: vec![owner] };
        Self { signers, orders: 0, last_order: Hash::default(), last_failure: None, handovers: 0 }
    }

    /// No order that the former owners signed follows the recovery's, even if one of them is the new owner.
    pub fn recovered(recovery: &Recovery, handovers: u32) -> Self {
        let handovers = (handovers / RECOVERY_HANDOVERS + 1).saturating_mul(RECOVERY_HANDOVERS);
        Self { last_order: recovery.order, handovers, ..Self::sole(recovery.owner) }
    }

    pub fn recoveries(&self) -> u32 {
        self.handovers / RECOVERY_HANDOVERS
    }

    pub fn next_order(&self, network: NetworkId, tenant: TenantId, action: Action) -> Order {
        Order { network, tenant, number: self.orders + 1, previous: self.last_order, date: None, action }
    }
}

impl Recovery {
    pub const PREFIX: [u8; 2] = [DIRECTORY, 1];

    /// The row in which versions 14 to 16 kept the hash of the last order that the tenant's own keys had ended.
    pub fn vetoed_key(tenant: TenantId) -> Vec<u8> {
        [[DIRECTORY, 10], tenant.0.to_be_bytes()].concat()
    }

    pub fn key(tenant: TenantId) -> Vec<u8> {
        [Self::PREFIX, tenant.0.to_be_bytes()].concat()
    }
}

impl Order {
    /// Owners sign an order's hash under this namespace.
    pub const NAMESPACE: &[u8] = b"tess/order";

    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }

    pub fn approve(&self, key: &SecretKey) -> Approval {
        Approval { key: key.public(), signature: key.sign(Self::NAMESPACE, &self.hash().0) }
    }

    /// What it asks of that subnet's manager.
    pub fn tasks_on(&self, subnet: SubnetId) -> &[Task] {
        match &self.action {
            Action::Manage { only_on, tasks } if only_on.is_none_or(|it| it == subnet) => tasks,
            _ => &[],
        }
    }

    /// Whether it changes that tenant on every subnet that has it.
    pub fn concerns(&self, id: TenantId) -> bool {
        match &self.action {
            Action::Recover { tenant, .. } | Action::CancelRecovery { tenant } => *tenant == id,
            Action::Manage { only_on: None, tasks } => tasks.iter().any(|it| it.subject() == Some(id)),
            _ => false,
        }
    }

    /// Whether any signatures could make this a valid order.
    pub fn check_form(&self) -> Result<(), BadOrder> {
        let is_governors = self.tenant == TenantId::OPERATOR;
        match &self.action {
            Action::HandOver { signers: Signers { threshold, keys }, delegate } => {
                let (k, n) = (usize::from(*threshold), keys.len());
                let are_distinct = BTreeSet::from_iter(keys).len() == n;
                require(are_distinct && n <= SIGNERS_MAX && (1..=n).contains(&k), BadOrder::BadSigners)?;
                // Two groups with no key in common could give two subnets different orders of one number.
                require(!is_governors || 2 * k > n, BadOrder::NoMajority)?;
                Ok(keys.iter().chain(delegate).try_for_each(|key| key.refuse_small_order().map(drop))?)
            }
            Action::Manage { tasks, .. } => {
                use Task::{Admit, GiveUpOn, LimitModules, Resume, SetMemory, SetQuotas, SetWidth, Suspend};
                let governs = |task| {
                    matches!(
                        task,
                        &Admit(_)
                            | &LimitModules(_)
                            | &Suspend(_)
                            | &Resume(_)
                            | &SetMemory(_)
                            | &SetWidth(_)
                            | &SetQuotas(_)
                            | &GiveUpOn(_)
                    )
                };
                require((1..=TASKS_MAX).contains(&tasks.len()), BadOrder::TaskCount)?;
                require(is_governors || !tasks.iter().any(governs), BadOrder::NotGovernors)
            }
            Action::Recover { tenant, owner } => {
                owner.refuse_small_order()?;
                require(*tenant != TenantId::OPERATOR, BadOrder::RecoversGovernors)?;
                require(is_governors, BadOrder::NotGovernors)
            }
            Action::CancelRecovery { .. } => require(is_governors, BadOrder::NotGovernors),
            Action::NextEpoch { only_on: None, change: Some(Change::Roster(_)) } => {
                Err(BadOrder::RosterForAll)
            }
            Action::AddSubnet(founding) => {
                require(is_governors, BadOrder::NotGovernors)?;
                require(founding.network == self.network, BadOrder::OtherNetwork(founding.network))
            }
            Action::NextEpoch { change, .. } => {
                require(is_governors, BadOrder::NotGovernors)?;
                Ok(change.iter().try_for_each(Change::check_form)?)
            }
        }
    }
}

impl Approval {
    pub fn is_of(&self, order: Hash) -> bool {
        self.key.verify(Order::NAMESPACE, &order.0, &self.signature)
    }
}

impl SignedOrder {
    /// The governors' orders are kept, so that a subnet which lacks one can be given it from another.
    pub fn key(number: u64) -> Vec<u8> {
        [&[DIRECTORY, 2][..], &number.to_be_bytes()].concat()
    }

    pub fn keys(first: u64, last: u64) -> KeyRange {
        KeyRange { start: Self::key(first), ..KeyRange::only(Self::key(last)) }
    }

    /// Rule `orders.chain`. Whether this is the tenant's next order. The answer follows from the chain alone, so all subnets
    /// that have taken the same orders agree on it. Signatures are checked last, since they cost most.
    pub fn check(&self, network: NetworkId, tenant: TenantId, now: &Ownership) -> Result<(), BadOrder> {
        let (Self { order, approvals }, next) = (self, now.orders + 1);
        require(order.network == network, BadOrder::OtherNetwork(order.network))?;
        require(order.tenant == tenant, BadOrder::OtherTenant(order.tenant))?;
        require(order.number == next, BadOrder::OutOfSequence { number: order.number, next })?;
        require(order.previous == now.last_order, BadOrder::OtherChain(now.last_order))?;
        order.check_form()?;

        let mut groups = vec![("present", &now.signers)];
        if let Action::HandOver { signers, .. } = &order.action {
            require(
                tenant == TenantId::OPERATOR || now.handovers % RECOVERY_HANDOVERS < HANDOVERS_MAX,
                BadOrder::TooManyHandovers,
            )?;
            // Nobody could undo a handover to mistyped keys, so the new ones must show that they can sign.
            groups.push(("new", signers));
        }
        let mut keys = BTreeSet::new();
        for Approval { key, .. } in approvals {
            require(groups.iter().any(|(_, group)| group.keys.contains(key)), BadOrder::Stranger(*key))?;
            require(keys.insert(key), BadOrder::SignedTwice(*key))?;
        }
        for (which, group) in groups {
            let (signed, needed) =
                (group.keys.iter().filter(|key| keys.contains(key)).count(), group.threshold);
            require(signed >= needed.into(), BadOrder::TooFew { which, signed, needed })?;
        }
        let hash = order.hash();
        approvals.iter().try_for_each(|it| require(it.is_of(hash), BadOrder::Forged(it.key)))
    }
}
