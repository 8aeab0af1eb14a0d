//! The tenants' accounts, in the order of their ids.

use std::cell::Cell;

use tess_protocol::TenantId;

use crate::Account;

/// Each message looks its tenant up some twenty times, so a search begins where the last one ended.
#[derive(Default)]
pub(crate) struct Accounts {
    sorted: Vec<(TenantId, Account)>,
    last: Cell<usize>,
}

impl Accounts {
    #[inline]
    pub(crate) fn get(&self, tenant: TenantId) -> Option<&Account> {
        Some(&self.sorted[self.place(tenant)?].1)
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, tenant: TenantId) -> Option<&mut Account> {
        let place = self.place(tenant)?;
        Some(&mut self.sorted[place].1)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (TenantId, &Account)> {
        self.sorted.iter().map(|(id, account)| (*id, account))
    }

    /// The tenant must have none yet.
    pub(crate) fn add(&mut self, tenant: TenantId, account: Account) {
        self.sorted.insert(self.sorted.partition_point(|(id, _)| *id < tenant), (tenant, account));
    }

    pub(crate) fn into_account(mut self, tenant: TenantId) -> Option<Account> {
        Some(self.sorted.swap_remove(self.place(tenant)?).1)
    }

    #[inline]
    fn place(&self, tenant: TenantId) -> Option<usize> {
        let last = self.last.get();
        if self.sorted.get(last).is_some_and(|(id, _)| *id == tenant) {
            Some(last)
        } else {
            self.search(tenant)
        }
    }

    #[cold]
    fn search(&self, tenant: TenantId) -> Option<usize> {
        self.sorted.binary_search_by_key(&tenant, |(id, _)| *id).ok().inspect(|place| self.last.set(*place))
    }
}
