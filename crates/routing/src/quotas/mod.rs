//! What each tenant may use of gas, storage, memory and calls in flight, and what it does use.
//!
//! **`gas.debt`.** The disk's price has no limit. A message that costs over a block's gas leaves its tenant
//! in *debt*. Even if it is alone, the tenant then gets no turn for as long as that gas takes at its
//! `assured_gas`, or at a quarter of a block's gas if that is more. After that its manager goes first.

pub(crate) mod account;
pub(crate) mod accounts;
pub(crate) mod in_flight;
pub(crate) mod pacing;
pub(crate) mod warm;
pub(crate) mod write_off;

use std::collections::BTreeMap;

use tess_crypto::Hash;
use tess_protocol::manager::{Controls, Tenant};
use tess_protocol::{CellId, TenantId, TenantLoad, Time, keys};

use crate::bounds::{ROW_BYTE_GAS, ROW_GAS};
use crate::layout::{self, Rows};
use crate::{Account, BlockContext, Usage};

/// What one block has used so far.
#[derive(Default)]
pub(crate) struct Meter {
    pub(crate) gas_used: u64,
    pub(crate) loads: BTreeMap<TenantId, TenantLoad>,
    /// Each tenant's share of memory in this block (rule `gas.disk`).
    pub(crate) warm_share: u64,
}

impl BlockContext {
    /// Gives a new tenant an account and a manager, or changes an old one's terms.
    pub fn admit_tenant(&mut self, id: TenantId, terms: Tenant) {
        self.state.write(&keys::tenant(id), &terms);
        if self.router.account(id).is_some() {
            self.account(id).set_terms(terms);
        } else {
            self.router.accounts.add(id, Account::new(terms, Controls::default(), Usage::default()));
            self.create_cell(CellId::manager(self.router.here, id), Hash::default());
        }
    }

    /// The tenant must have been admitted.
    pub fn set_controls(&mut self, id: TenantId, controls: Controls) {
        self.state.write(&keys::tenant_controls(id), &controls);
        self.account(id).controls = controls;
    }

    /// The tenant must have been admitted, as that of every [`crate::CellHandle`] has.
    #[inline]
    pub fn account(&mut self, tenant: TenantId) -> &mut Account {
        let account = self.router.accounts.get_mut(tenant).expect("only admitted tenants' cells are opened");
        if account.usage.active_at != self.height {
            account.wake(self.height, self.router.counters.running);
        }
        account
    }

    #[inline]
    pub fn usage_mut(&mut self, tenant: TenantId) -> &mut Usage {
        &mut self.account(tenant).usage
    }

    /// In this block so far, by cells and by routing itself.
    pub fn gas_used(&self) -> u64 {
        self.meter.gas_used
    }

    #[inline]
    pub fn charge(&mut self, tenant: TenantId, gas: u64) {
        self.meter.gas_used += gas;
        self.usage_mut(tenant).recent_gas += gas;
    }

    pub fn charge_row(&mut self, tenant: TenantId, bytes: u64) {
        self.charge(tenant, ROW_GAS + bytes * ROW_BYTE_GAS);
    }

    /// Notes work of the tenant's that could not be interrupted.
    #[inline]
    pub fn note_peak(&mut self, tenant: TenantId, gas: u64) {
        let (now, account) = (self.router.counters.running, self.account(tenant));
        account.usage.peak_gas = account.usage.peak_gas.max(gas);
        account.note_debt(gas, now);
    }

    /// Whether this block or the last has done anything for another tenant.
    pub fn has_rival(&self, tenant: TenantId) -> bool {
        self.router.accounts().any(|(id, it)| id != tenant && self.height.above(it.usage.active_at) <= 1)
    }

    /// Rule `gas.debt`. Whether the tenant's cells must wait until it has paid for an earlier message.
    #[inline]
    pub fn is_in_debt(&self, tenant: TenantId) -> bool {
        self.router.account(tenant).is_some_and(|it| self.router.counters.running < it.usage.in_debt_until)
    }

    /// Rule `gas.debt`. The tenants that have paid their debts since this was last asked.
    pub fn take_paid_debts(&mut self) -> Vec<TenantId> {
        let has_paid = |(id, account): (TenantId, &Account)| {
            (account.usage.in_debt_until != Time::default() && !self.is_in_debt(id)).then_some(id)
        };
        let tenants = Vec::from_iter(self.router.accounts().filter_map(has_paid));
        tenants.iter().for_each(|id| self.usage_mut(*id).in_debt_until = Time::default());
        tenants
    }

    /// Writes the usage of each tenant that this block has done anything for.
    pub(crate) fn close_accounts(&mut self) {
        for (id, account) in self.router.accounts.iter().filter(|(_, it)| it.usage.active_at == self.height) {
            self.state.write(&layout::usage(id), &account.usage);
            if account.block_gas() > 0 {
                self.meter.loads.entry(id).or_default().gas += account.block_gas();
            }
        }
    }
}
