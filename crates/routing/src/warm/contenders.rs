//! The other designs for rule G10, for the `execution` benchmark alone. `WARM_DESIGN` picks one, and `WARM_MIB` the share.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::{FixedState, RandomState};
use hashbrown::HashSet;
use tess_protocol::{CellId, TenantId, keys};
use tess_state::{HashedName, NodeName};

use super::{CELL_PREFIX_BYTES, CELL_TOP, CELL_TOP_NODES, Fetch, ROW_NODES, Row};
use crate::Traffic;
use crate::layout::{self, Rows, numbered};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Design {
    /// Version 9: hashed names in one B-tree.
    Tree,
    /// Spelled names in one hash set.
    Set,
    /// Spelled names, indexed by cell.
    Cells,
    /// The same, prefetched.
    Prefetched,
    /// Two generations of short names in each cell's row, and no list.
    RowNames,
    /// One stamp in each cell's row. A cell is warm as a whole, and taken to be of its tenant's mean size.
    RowStamp,
}

pub(crate) static DESIGN: LazyLock<Design> =
    LazyLock::new(|| match std::env::var("WARM_DESIGN").as_deref() {
        Ok("tree") => Design::Tree,
        Ok("set") => Design::Set,
        Ok("cells") => Design::Cells,
        Ok("row-names") => Design::RowNames,
        Ok("row-stamp") => Design::RowStamp,
        _ => Design::Prefetched,
    });
pub(crate) static WARM_BYTES: LazyLock<u64> =
    LazyLock::new(|| std::env::var("WARM_MIB").ok().and_then(|it| it.parse().ok()).unwrap_or(256u64) << 20);

/// Of the benchmark's one large tenant. It is not loaded from the state.
#[derive(Default)]
pub(crate) struct Contenders {
    tree: BTreeSet<HashedName>,
    hashed: Vec<u64>,
    set: HashSet<(u32, [u8; 16]), RandomState>,
    spelled: Row,
    bytes: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct InRow {
    stamp: u64,
    current: Vec<u32>,
    previous: Vec<u32>,
}

fn go_on_if(is_cold: bool) -> ControlFlow<()> {
    if is_cold { Continue(()) } else { Break(()) }
}

impl Traffic {
    pub fn fetch(&mut self, tenant: TenantId, key: &[u8]) -> Fetch {
        let number = keys::parse_cell_number(key).unwrap_or(0);
        let (cell, is_row) =
            (CellId { subnet: self.router.here, tenant, number }, key[CELL_PREFIX_BYTES] == 0);
        let (it, mut cold_nodes, mut levels) = (&mut self.router.contenders, 0, 0);
        match *DESIGN {
            Design::Cells | Design::Prefetched if is_row => return self.fetch_cell(cell),
            Design::Cells | Design::Prefetched => return self.fetch_key(cell, key),
            Design::Tree => {
                levels = self.state.visit_hashed_path(key, |name| {
                    go_on_if(it.tree.insert(name))?;
                    it.hashed.push(name.0);
                    (it.bytes, cold_nodes) = (it.bytes + name.bytes(), cold_nodes + 1);
                    Continue(())
                });
            }
            Design::Set => {
                let mut visit = |name: NodeName| {
                    go_on_if(it.set.insert((number, name.0.to_le_bytes())))?;
                    it.spelled.push((number, name.0));
                    it.bytes += name.bytes();
                    cold_nodes += if is_row { CELL_TOP_NODES } else { 1 };
                    Continue(())
                };
                if is_row {
                    _ = visit(CELL_TOP)
                } else {
                    levels = self.state.visit_path(key, CELL_PREFIX_BYTES, visit)
                }
            }
            Design::RowNames => {
                let row = self.cells[self.slots[&cell].0].row.warm.get_or_insert_default();
                let generation = 2 + it.bytes / (self.warm_share / 2);
                if row.stamp != generation {
                    row.previous = std::mem::take(&mut row.current);
                    row.previous.retain(|_| row.stamp + 1 == generation);
                    row.stamp = generation;
                }
                let mut visit = |name: NodeName| {
                    let short = |seed| FixedState::with_seed(seed).hash_one(name) as u32;
                    go_on_if(!row.current.contains(&short(generation)))?;
                    if row.current.len() < 64 {
                        row.current.push(short(generation));
                    }
                    it.bytes += name.bytes();
                    go_on_if(!row.previous.contains(&short(generation - 1)))?;
                    cold_nodes += if is_row { CELL_TOP_NODES } else { 1 };
                    Continue(())
                };
                if is_row {
                    _ = visit(CELL_TOP)
                } else {
                    levels = self.state.visit_path(key, CELL_PREFIX_BYTES, visit)
                }
            }
            Design::RowStamp if is_row => {
                let row = self.cells[self.slots[&cell].0].row.warm.get_or_insert_default();
                if row.stamp == 0 || it.bytes - row.stamp > self.warm_share {
                    let usage = &self.router.accounts[&tenant].usage;
                    let bytes = usage.storage_bytes / u64::from(usage.cells.max(1));
                    it.bytes += bytes;
                    // As if a cell lay on the disk in pieces of 32 KiB.
                    (row.stamp, cold_nodes) = (it.bytes, CELL_TOP_NODES + bytes.div_ceil(32 << 10));
                }
            }
            Design::RowStamp => {}
        }
        Fetch { cold_nodes, levels }
    }

    pub(super) fn close_contenders(&mut self) {
        let (mut it, list) = (std::mem::take(&mut self.router.contenders), layout::warm_nodes(TenantId(1)));
        for row in std::mem::take(&mut it.hashed).chunks(ROW_NODES) {
            let key = numbered(list.clone(), self.ticket());
            self.state.write(&key, &row);
        }
        for row in std::mem::take(&mut it.spelled).chunks(ROW_NODES) {
            let key = numbered(list.clone(), self.ticket());
            self.state.write(&key, &row);
        }
        while *DESIGN == Design::Tree
            && it.bytes > self.warm_share
            && let Some((key, row)) = self.state.first::<Vec<u64>>(list.clone())
        {
            self.state.delete(&key);
            for name in row.into_iter().map(HashedName) {
                it.tree.remove(&name);
                it.bytes -= name.bytes();
            }
        }
        while *DESIGN == Design::Set
            && it.bytes > self.warm_share
            && let Some((key, row)) = self.state.first::<Row>(list.clone())
        {
            self.state.delete(&key);
            for (number, name) in row {
                it.set.remove(&(number, name.to_le_bytes()));
                it.bytes -= NodeName(name).bytes();
            }
        }
        self.router.contenders = it;
    }
}
