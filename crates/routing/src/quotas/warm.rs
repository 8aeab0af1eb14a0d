//! Which leaves of the state's trie are taken to be in memory (rule `gas.disk`).
//!
//! What a replica really has in memory is its own affair, so no price can follow that. Instead each tenant has a share of
//! memory. For one that stores more, the state lists the leaves that it has fetched last, up to that share. The list is
//! first in, first out, so using a leaf that is listed writes nothing.
//!
//! **`gas.disk`.** Tenants share half of the subnet's *stated memory* (2 GiB by default) equally. None has
//! more than it stores, and the others get the rest. The leaves that the state lists for a tenant past its
//! share are *warm*: they are those last fetched or written.
//!
//! An access pays 20,000 if its key's leaf is not listed, or that much for each level past 64. So does a
//! message to an unlisted cell. The hashes fix the leaves, so no node's pages or cache affect a price. While
//! the list is short of the share, those prices are multiplied by (stored − share) / (stored − listed), which
//! is the chance that a leaf is on the disk.
//!
//! The prices of the disk, of compiling and of instances are outside a message's own limit, so no ending
//! depends on them.

mod cell;

use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashMap;
use tess_protocol::manager::Memory;
use tess_protocol::{CellId, TenantId, keys};
use tess_state::{NodeName, PREFETCHED_KEYS, State};

use self::cell::WarmCell;
use crate::bounds::WARM_MEMORY_DIVISOR;
use crate::layout::{self, Rows, numbered};
use crate::quotas::accounts::Accounts;
use crate::{BlockContext, Router};

/// A row lists so many nodes, and they leave the list together.
const ROW_NODES: usize = 120;
/// How many bytes all the keys of one cell share, and all of its keys in a table of handlers.
const CELL_PREFIX_BYTES: usize = 7;
const HANDLER_PREFIX_BYTES: usize = 8;
/// Stands for the leaf with a cell's own row, which also has all of a small cell's store. Naming that would take another descent.
const CELL_TOP: NodeName = NodeName::reserved(2_048);

/// The numbers of cells, with the names of their nodes.
type Row = Vec<(u32, u128)>;

/// An index of one tenant's list. It holds exactly what the list's rows do, and what this block has added.
#[derive(Default, PartialEq)]
pub(crate) struct WarmNodes {
    /// By number. Only ever looked up, so the order cannot matter, and a tenant cannot know the seed to make its cells collide.
    cells: HashMap<u32, WarmCell, RandomState>,
    /// The cells that have names without a row.
    changed: Vec<u32>,
    /// The memory that the rows stand for.
    bytes: u64,
    /// In a group, the list as it was before. This one then has only what the group has added.
    earlier: Option<Arc<Self>>,
}

/// What it took to reach a key.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    /// Whether its leaf was not listed.
    pub is_cold: bool,
    pub levels: u64,
}

impl WarmNodes {
    pub(crate) fn load(state: &mut State, tenant: TenantId) -> Self {
        let mut nodes = Self::default();
        state.read_all(layout::warm_nodes(tenant), |_, row: Row| {
            for (number, name) in row {
                nodes.cells.entry(number).or_default().push(NodeName(name));
                nodes.bytes += NodeName(name).bytes();
            }
        });
        nodes
    }

    /// Lists a leaf of one cell, and returns whether it is new.
    #[inline]
    fn insert(&mut self, number: u32, name: NodeName) -> bool {
        if self.earlier.as_ref().and_then(|it| it.cells.get(&number)).is_some_and(|it| it.contains(name)) {
            return false;
        }
        let cell = self.cells.entry(number).or_default();
        let is_new = cell.insert(name);
        if is_new && cell.unsaved() == 1 {
            self.changed.push(number);
        }
        is_new
    }

    /// An empty list, for what a group adds to this one.
    pub(crate) fn lend(self: &Arc<Self>) -> Self {
        Self { earlier: Some(self.clone()), ..Self::default() }
    }

    /// The list that all these groups were lent, with what they have added.
    pub(crate) fn join(mut groups: Vec<Self>) -> Self {
        let earlier = groups.iter_mut().find_map(|group| Arc::into_inner(group.earlier.take()?));
        let mut whole = earlier.expect("only the groups hold the list");
        for (number, name) in groups.iter_mut().flat_map(Self::take_unsaved) {
            whole.insert(number, NodeName(name));
        }
        whole
    }

    /// What this block has added, in the order of the cells' numbers. So the rows do not depend on the order in which cells ran.
    fn take_unsaved(&mut self) -> Row {
        self.changed.sort_unstable();
        let mut added = Row::new();
        for number in self.changed.drain(..) {
            for name in self.cells.get_mut(&number).into_iter().flat_map(WarmCell::take_unsaved) {
                added.push((number, name.0));
                self.bytes += name.bytes();
            }
        }
        added
    }

    /// The row must be the oldest.
    fn remove(&mut self, row: Row) {
        for (number, name) in row {
            self.bytes -= NodeName(name).bytes();
            if self.cells.get_mut(&number).is_some_and(|cell| cell.pop() == 0) {
                self.cells.remove(&number);
            }
        }
    }
}

/// Each tenant's share of that much memory. What small tenants leave of an equal share goes to the others.
pub(crate) fn warm_share(accounts: &Accounts, memory: Memory) -> u64 {
    let warm_bytes = (u64::from(memory.mib) << 20) / WARM_MEMORY_DIVISOR;
    let mut sizes = Vec::from_iter(accounts.iter().map(|(_, it)| it.usage.storage_bytes));
    sizes.sort_unstable();
    let (mut left, mut share) = (warm_bytes, warm_bytes);
    for (index, size) in sizes.iter().enumerate() {
        share = left / (sizes.len() - index) as u64;
        if *size > share {
            break;
        }
        left -= size;
    }
    share
}

impl Router {
    /// Asks the processor for these cells' parts of the list, since they are about to run. They are all of one tenant.
    pub(crate) fn prefetch_warm(&self, cells: impl Iterator<Item = CellId>) {
        let mut cells = cells.peekable();
        let Some(nodes) = cells.peek().and_then(|cell| self.warm.get(&cell.tenant)) else { return };
        let nodes = nodes.earlier.as_deref().unwrap_or(nodes);
        // All are looked up before any is read, so that those misses overlap.
        let found: [_; PREFETCHED_KEYS / 2] = std::array::from_fn(|_| nodes.cells.get(&cells.next()?.number));
        found.into_iter().flatten().for_each(WarmCell::prefetch);
    }
}

impl BlockContext {
    /// It counts from the next block on.
    pub fn set_memory(&mut self, memory: Memory) {
        self.state.write(&keys::memory(), &memory);
        self.router.memory = memory;
    }

    /// Whether the tenant stores more than its share of memory, and so has a list.
    #[inline]
    pub fn pays_for_disk(&self, tenant: TenantId) -> bool {
        self.router.account(tenant).is_some_and(|account| account.usage.storage_bytes > self.meter.warm_share)
    }

    /// The part of `gas` that the tenant pays for a node that is not listed: the chance that it is not in memory either. A new
    /// list leaves room in the share, which unlisted nodes fill. Otherwise a tenant's whole state would turn cold as it passed its share.
    pub fn price_of_unlisted(&self, tenant: TenantId, gas: u64) -> u64 {
        let stored = self.router.account(tenant).map_or(0, |account| account.usage.storage_bytes);
        let listed = self.router.warm.get(&tenant).map_or(0, |it| it.earlier.as_deref().unwrap_or(it).bytes);
        let (excess, room) =
            (stored.saturating_sub(self.meter.warm_share), self.meter.warm_share.saturating_sub(listed));
        (u128::from(gas) * u128::from(excess)).div_ceil(u128::from(excess + room).max(1)) as u64
    }

    /// Lists what had to be read to open the cell.
    pub fn fetch_cell(&mut self, cell: CellId) -> Fetch {
        self.fetch(cell, CELL_TOP, 0)
    }

    /// Lists the leaf of one of the cell's keys.
    pub fn fetch_key(&mut self, cell: CellId, key: &[u8]) -> Fetch {
        let (name, levels) = self.state.leaf_of(key, CELL_PREFIX_BYTES);
        self.fetch(cell, name.unwrap_or(CELL_TOP), levels)
    }

    /// The same for a row that the platform keeps on one of the cell's handlers, which lies in another subtree.
    pub fn fetch_handler_row(&mut self, cell: CellId, key: &[u8]) -> Fetch {
        let (name, levels) = self.state.leaf_of(key, HANDLER_PREFIX_BYTES);
        self.fetch(cell, name.unwrap_or(CELL_TOP).in_subtree(&key[..HANDLER_PREFIX_BYTES]), levels)
    }

    fn fetch(&mut self, cell: CellId, name: NodeName, levels: u64) -> Fetch {
        Fetch { is_cold: self.router.warm.entry(cell.tenant).or_default().insert(cell.number, name), levels }
    }

    /// Writes the nodes that this block has listed, and drops the oldest of each tenant that has more than its share.
    pub(crate) fn close_warm_nodes(&mut self) {
        for (tenant, mut nodes) in std::mem::take(&mut self.router.warm) {
            for row in nodes.take_unsaved().chunks(ROW_NODES) {
                let key = numbered(layout::warm_nodes(tenant), self.ticket());
                self.state.write(&key, &row);
            }
            let bytes_max = if self.pays_for_disk(tenant) { self.meter.warm_share } else { 0 };
            while nodes.bytes > bytes_max
                && let Some((key, row)) = self.state.first(layout::warm_nodes(tenant))
            {
                self.state.delete(&key);
                nodes.remove(row);
            }
            if nodes.bytes > 0 {
                self.router.warm.insert(tenant, nodes);
            }
        }
    }
}
