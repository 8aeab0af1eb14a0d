//! **`waiting.parked`.** Counts the places among the calls in flight that are held by messages which wait on this subnet.
//!
//! A place among the calls in flight is *parked* while its answer waits, or while its call waits at a cell of
//! the same tenant and subnet. It may be the very room that is awaited. So, towards a subnet that is not in
//! trouble, a message with an answer behind it does not count parked answers. Nor does a callback that has
//! waited 10 s. Such a callback also leaves out parked calls whenever its tenant gets free turns.

use std::collections::BTreeMap;

use tess_protocol::{CellId, SubnetId, TenantId};

use super::place::{ANSWERS, Role};

/// Each count includes the next.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Places {
    pub(crate) all: u64,
    pub(crate) answers: u64,
    pub(crate) callbacks: u64,
}

/// No entry is 0.
#[derive(Default, PartialEq)]
pub(crate) struct Parked {
    /// By the number of the cell whose places they are, and under `None` for its whole tenant.
    places: BTreeMap<(TenantId, Option<u32>, SubnetId), Places>,
    /// How many calls wait at the first tenant's cells, from the second's.
    visits: BTreeMap<(TenantId, TenantId), u64>,
}

impl Parked {
    pub(super) fn add_visit(&mut self, host: TenantId, visitor: TenantId, change: i64) {
        let calls = self.visits.entry((host, visitor)).or_default();
        *calls = calls.saturating_add_signed(change);
        if *calls == 0 {
            self.visits.remove(&(host, visitor));
        }
    }

    /// Each tenant at whose cells another's calls wait, with that other.
    pub(crate) fn visits(&self) -> impl Iterator<Item = (TenantId, TenantId)> {
        self.visits.keys().copied()
    }

    pub(super) fn add(&mut self, cell: CellId, towards: SubnetId, role: Role, change: i64) {
        for key in [None, Some(cell.number)].map(|number| (cell.tenant, number, towards)) {
            let places = self.places.entry(key).or_default();
            places.all = places.all.saturating_add_signed(change);
            places.answers =
                places.answers.saturating_add_signed(change * i64::from(ANSWERS.contains(&role)));
            places.callbacks =
                places.callbacks.saturating_add_signed(change * i64::from(role == Role::Callback));
            if places.all == 0 {
                self.places.remove(&key);
            }
        }
    }

    pub(crate) fn of_cell(&self, cell: CellId, towards: SubnetId) -> Places {
        self.places.get(&(cell.tenant, Some(cell.number), towards)).copied().unwrap_or_default()
    }

    pub(crate) fn of_tenant(&self, tenant: TenantId, towards: SubnetId) -> Places {
        self.places.get(&(tenant, None, towards)).copied().unwrap_or_default()
    }

    pub(crate) fn total(&self, tenant: TenantId) -> u64 {
        let subnets = (tenant, None, SubnetId(0))..=(tenant, None, SubnetId(u16::MAX));
        self.places.range(subnets).map(|(_, places)| places.all).sum()
    }
}
