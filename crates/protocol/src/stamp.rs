//! Rule `orders.dated`. An order changes no setting that was changed without an order after it was proposed.
//!
//! Orders form one chain, but each subnet interleaves them with the delegate's calls in its own way. So an order names the block
//! times that its proposer saw, and a subnet stamps each other change with its block time. The two compare alike on every subnet.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::PublicKey;

use crate::directory::Task;
use crate::introduction::Reservation;
use crate::manager::{Admit, LimitModules, SetQuotas, Suspend, Tenant};
use crate::{SubnetId, TenantId, Time};

/// The certified words with which an order yields to a later change.
pub const SUPERSEDED: &str = "a change that was made after the order was proposed stands in its place";
/// No quota pays for stamps, and a deleted family keeps its own. So only the newest are kept.
pub const FAMILY_STAMPS_MAX: usize = 64;

/// When an order was proposed. The default is before every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderDate {
    /// The newest block time of each subnet that answered.
    pub seen: BTreeMap<SubnetId, Time>,
    /// The proposer's estimate for the others.
    pub elsewhere: Time,
    /// For a recovery, the tenant's count of handovers. A subnet may take a handover late, so its time would say nothing.
    pub handovers: u32,
}

/// What an order and a call can both change. Stamps are stored in this encoding, so new kinds go at the end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    Name,
    Cells,
    StorageBytes,
    CellCallsInFlight,
    CallsInFlight,
    AssuredGas,
    Modules,
    Suspension,
    Memory,
    Width,
    PassPolicy,
    Family(String),
    /// Stamped by a veto.
    Recovery,
    /// Stamped with an [`crate::introduction::Arrival`].
    Arrival,
    /// Stamped when the delegate gives the number to a new tenant.
    Admission,
    /// Stamped when a roster is activated.
    Members,
}

/// Where and when a setting was last changed without an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub subnet: SubnetId,
    pub time: Time,
    /// If a delegate made the change: whose, and its key.
    pub delegate: Option<(TenantId, PublicKey)>,
}

/// One tenant's stamps. They go with it to a further subnet.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamps(BTreeMap<Setting, Stamp>);

impl OrderDate {
    /// Only a subnet's own clock can show that an order is newer than a restriction there. Other settings trust the estimate.
    pub fn is_before(&self, setting: &Setting, stamp: &Stamp) -> bool {
        let restricts = matches!(setting, Setting::Suspension | Setting::PassPolicy | Setting::Recovery);
        match self.seen.get(&stamp.subnet) {
            Some(seen) => *seen < stamp.time,
            None => restricts || self.elsewhere < stamp.time,
        }
    }
}

impl Stamps {
    /// It extends the reservation's key, so that one range proves both rows.
    pub fn key(tenant: TenantId) -> Vec<u8> {
        [Reservation::key(tenant), vec![0]].concat()
    }

    pub fn get(&self, setting: &Setting) -> Option<&Stamp> {
        self.0.get(setting)
    }

    /// Returns whether there was one.
    pub fn remove(&mut self, setting: &Setting) -> bool {
        self.0.remove(setting).is_some()
    }

    pub fn insert(&mut self, setting: Setting, stamp: Stamp) {
        self.0.remove(&setting);
        let families = self.0.iter().filter(|(it, _)| matches!(it, Setting::Family(_)));
        if matches!(setting, Setting::Family(_))
            && families.clone().count() >= FAMILY_STAMPS_MAX
            && let Some(oldest) = families.min_by_key(|(_, it)| it.time).map(|(it, _)| it.clone())
        {
            self.0.remove(&oldest);
        }
        self.0.insert(setting, stamp);
    }
}

impl Task {
    /// The tenant that it is about, unless that is the one whose owners order it.
    pub fn subject(&self) -> Option<TenantId> {
        match self {
            Self::Admit(Admit { id, .. })
            | Self::SetQuotas(SetQuotas { id, .. })
            | Self::LimitModules(LimitModules { id, .. })
            | Self::Suspend(Suspend { id, .. })
            | Self::Resume(id) => Some(*id),
            _ => None,
        }
    }

    /// Those that it overwrites. The tasks for cells and modules have none, since each names the state that it expects.
    pub fn settings(&self) -> Vec<Setting> {
        match self {
            Self::Admit(admit) => SetQuotas::from(admit.clone()).remove(|_| true),
            Self::SetQuotas(set) => set.clone().remove(|_| true),
            Self::LimitModules(_) => vec![Setting::Modules],
            Self::Suspend(_) | Self::Resume(_) => vec![Setting::Suspension],
            Self::SetMemory(_) => vec![Setting::Memory],
            Self::SetWidth(_) => vec![Setting::Width],
            Self::SetPassPolicy(_) => vec![Setting::PassPolicy],
            Self::SetFamily(set) => vec![Setting::Family(set.name.clone())],
            Self::Deploy(_)
            | Self::Create(_)
            | Self::UpgradeFrom(..)
            | Self::UpgradeWithKept(..)
            | Self::UpgradeCreatedAt(..)
            | Self::Pause(..)
            | Self::Delete(_)
            | Self::DeleteCreatedAt(..)
            | Self::GiveUpOn(_)
            | Self::DeleteModule(_) => Vec::new(),
        }
    }
}

impl SetQuotas {
    /// Leaves out the fields that match, and returns those of them that were set.
    pub fn remove(&mut self, matches: impl Fn(&Setting) -> bool) -> Vec<Setting> {
        let fields: [(Setting, &mut dyn FnMut() -> bool); 6] = [
            (Setting::Name, &mut || self.name.take().is_some()),
            (Setting::Cells, &mut || self.cells.take().is_some()),
            (Setting::StorageBytes, &mut || self.storage_bytes.take().is_some()),
            (Setting::CellCallsInFlight, &mut || self.cell_calls_in_flight.take().is_some()),
            (Setting::CallsInFlight, &mut || self.calls_in_flight.take().is_some()),
            (Setting::AssuredGas, &mut || self.assured_gas.take().is_some()),
        ];
        fields.into_iter().filter_map(|(it, take)| (matches(&it) && take()).then_some(it)).collect()
    }

    /// Those of its fields in which `old` differs.
    pub fn changes(&self, old: &Tenant) -> Vec<Setting> {
        self.clone().remove(|setting| {
            let mut one = self.clone();
            one.remove(|it| it != setting);
            one.applied_to(old.clone()) != *old
        })
    }
}

impl From<Admit> for SetQuotas {
    fn from(Admit { id, tenant: Tenant { name, quotas, .. } }: Admit) -> Self {
        Self {
            id,
            name: Some(name),
            cells: Some(quotas.cells),
            storage_bytes: Some(quotas.storage_bytes),
            cell_calls_in_flight: Some(quotas.cell_calls_in_flight),
            calls_in_flight: Some(quotas.calls_in_flight),
            assured_gas: Some(quotas.assured_gas),
        }
    }
}
