//! Which nodes of the state's trie are taken to be in memory (rule G10).
//!
//! What a replica really has in memory is its own affair, so no price can follow that. Instead each tenant has a share of
//! memory. For one that stores more, the state lists the nodes that it has fetched last, up to that share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use tess_protocol::TenantId;
use tess_state::{NodeName, State};

use crate::bounds::{TENANT_WARM_BYTES_MAX, WARM_BYTES};
use crate::layout::{self, Rows, numbered};
use crate::{Account, Traffic};

/// A row lists so many nodes, and they leave the list together.
const ROW_NODES: usize = 120;

/// An index of one tenant's list. It is first in, first out, so using a node that is listed writes nothing.
#[derive(Default)]
pub(crate) struct WarmNodes {
    names: BTreeSet<NodeName>,
    /// The memory that they stand for.
    bytes: u64,
    /// Those of this block, which have no row yet.
    added: Vec<u64>,
}

/// What it took to reach a key.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    /// How many nodes on the way were not listed.
    pub cold_nodes: u64,
    pub levels: u64,
}

impl WarmNodes {
    pub(crate) fn load(state: &mut State, tenant: TenantId) -> Self {
        let mut nodes = Self::default();
        state.read_all(layout::warm_nodes(tenant), |_, names: Vec<u64>| {
            names.into_iter().for_each(|name| _ = nodes.insert(NodeName(name)));
        });
        nodes
    }

    fn insert(&mut self, name: NodeName) -> bool {
        let is_new = self.names.insert(name);
        self.bytes += if is_new { name.bytes() } else { 0 };
        is_new
    }
}

/// Each tenant's share of memory. What small tenants leave of an equal share goes to the others.
pub(crate) fn warm_share(accounts: &BTreeMap<TenantId, Account>) -> u64 {
    let mut sizes =
        Vec::from_iter(accounts.values().map(|it| it.usage.storage_bytes.min(TENANT_WARM_BYTES_MAX)));
    sizes.sort_unstable();
    let mut left = WARM_BYTES;
    for (index, size) in sizes.iter().enumerate() {
        let share = left / (sizes.len() - index) as u64;
        if *size > share {
            return share;
        }
        left -= size;
    }
    TENANT_WARM_BYTES_MAX
}

impl Traffic {
    /// Whether the tenant stores more than its share of memory, and so has a list.
    pub fn pays_for_disk(&self, tenant: TenantId) -> bool {
        self.router.account(tenant).is_some_and(|account| account.usage.storage_bytes > self.warm_share)
    }

    /// Lists the nodes on the way to the key. A node in memory keeps all above it there, so it stops at the first that is listed.
    pub fn fetch(&mut self, tenant: TenantId, key: &[u8]) -> Fetch {
        let nodes = self.router.warm.entry(tenant).or_default();
        let added_before = nodes.added.len();
        let levels = self.state.visit_path(key, |name| {
            if !nodes.insert(name) {
                return ControlFlow::Break(());
            }
            nodes.added.push(name.0);
            ControlFlow::Continue(())
        });
        Fetch { cold_nodes: (nodes.added.len() - added_before) as u64, levels }
    }

    /// Writes the nodes that this block has listed, and drops the oldest of each tenant that has more than its share.
    pub(crate) fn close_warm_nodes(&mut self) {
        for (tenant, mut nodes) in std::mem::take(&mut self.router.warm) {
            for names in std::mem::take(&mut nodes.added).chunks(ROW_NODES) {
                let key = numbered(layout::warm_nodes(tenant), self.ticket());
                self.state.write(&key, &names);
            }
            let bytes_max = if self.pays_for_disk(tenant) { self.warm_share } else { 0 };
            while nodes.bytes > bytes_max
                && let Some((key, names)) = self.state.first::<Vec<u64>>(layout::warm_nodes(tenant))
            {
                self.state.delete(&key);
                for name in names.into_iter().map(NodeName) {
                    nodes.names.remove(&name);
                    nodes.bytes -= name.bytes();
                }
            }
            if nodes.bytes > 0 {
                self.router.warm.insert(tenant, nodes);
            }
        }
    }
}
