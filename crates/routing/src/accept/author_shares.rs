//! Rule U7. How much of a tenant's gas the calls of each author may take in one block.

use std::collections::BTreeMap;

use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{NodeIndex, Subnet, TenantId};

/// The gas that each author's calls are expected to take. Tenants are counted apart, or one tenant could use up an
/// honest author's share and have another's calls turned away.
pub(crate) struct AuthorShares<'a> {
    subnet: &'a Subnet,
    tenants: BTreeMap<TenantId, Shares>,
}

#[derive(Default)]
struct Shares {
    share: u64,
    accepted: BTreeMap<NodeIndex, u64>,
    /// Early calls have a share of their own. They need never run, so anyone could send an honest node enough of them to
    /// raise its share, or to use it up.
    early: BTreeMap<NodeIndex, u64>,
}

impl<'a> AuthorShares<'a> {
    pub(crate) fn new(subnet: &'a Subnet) -> Self {
        Self { subnet, tenants: BTreeMap::new() }
    }

    pub(crate) fn is_used_up(
        &self,
        tenant: TenantId,
        author: NodeIndex,
        is_early: impl FnOnce() -> bool,
    ) -> bool {
        self.tenants.get(&tenant).is_some_and(|it| {
            let is_full = |taken: &BTreeMap<NodeIndex, u64>| taken.get(&author) >= Some(&it.share);
            is_full(&it.accepted) || (is_full(&it.early) && is_early())
        })
    }

    pub(crate) fn charge(&mut self, tenant: TenantId, author: NodeIndex, gas: u64, is_accepted: bool) {
        let unused = || Shares { share: self.subnet.author_share(BLOCK_GAS_MAX, []), ..Shares::default() };
        let shares = self.tenants.entry(tenant).or_insert_with(unused);
        let taken = if is_accepted { &mut shares.accepted } else { &mut shares.early };
        *taken.entry(author).or_default() += gas;
    }

    /// Works out the shares again from what has been accepted so far. Returns whether any has grown.
    pub(crate) fn raise(&mut self) -> bool {
        let mut has_grown = false;
        for Shares { share, accepted, .. } in self.tenants.values_mut() {
            let raised = self.subnet.author_share(BLOCK_GAS_MAX, accepted.values().copied());
            has_grown |= raised > std::mem::replace(share, raised);
        }
        has_grown
    }
}
