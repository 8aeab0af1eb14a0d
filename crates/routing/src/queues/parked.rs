//! Rule `waiting.parked`. Counts the places among the calls in flight that are held by messages which wait on this subnet.

use std::collections::BTreeMap;

use tess_protocol::{CellId, SubnetId, TenantId};

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Places {
    pub(crate) all: u64,
    pub(crate) callbacks: u64,
}

/// By the number of the cell whose places they are, and under `None` for its whole tenant. No entry is 0.
#[derive(Default, PartialEq)]
pub(crate) struct Parked(BTreeMap<(TenantId, Option<u32>, SubnetId), Places>);

impl Parked {
    pub(crate) fn add(&mut self, cell: CellId, towards: SubnetId, is_callback: bool, change: i64) {
        for key in [None, Some(cell.number)].map(|number| (cell.tenant, number, towards)) {
            let places = self.0.entry(key).or_default();
            places.all = places.all.saturating_add_signed(change);
            places.callbacks = places.callbacks.saturating_add_signed(change * i64::from(is_callback));
            if places.all == 0 {
                self.0.remove(&key);
            }
        }
    }

    pub(crate) fn of_cell(&self, cell: CellId, towards: SubnetId) -> Places {
        self.0.get(&(cell.tenant, Some(cell.number), towards)).copied().unwrap_or_default()
    }

    pub(crate) fn of_tenant(&self, tenant: TenantId, towards: SubnetId) -> Places {
        self.0.get(&(tenant, None, towards)).copied().unwrap_or_default()
    }

    pub(crate) fn total(&self, tenant: TenantId) -> u64 {
        let subnets = (tenant, None, SubnetId(0))..=(tenant, None, SubnetId(u16::MAX));
        self.0.range(subnets).map(|(_, places)| places.all).sum()
    }
}
