//! Each cell's row, which a block reads once and keeps in memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, CellSummary};
use tess_protocol::usage::BUSIEST_CELLS;
use tess_protocol::{CellId, TenantId, TenantLoad};

use crate::accept::gas_estimates::CellEstimates;
use crate::layout::Rows;
use crate::prefetch::prefetch_value;
use crate::queues::inbox::Inbox;
use crate::quotas::in_flight::InFlight;
use crate::{BlockContext, Life, MethodHistory};

/// The value under [`keys::cell`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct CellRow {
    pub summary: CellSummary,
    /// How many lines the cell has ever logged.
    pub logged: u64,
    pub(crate) in_flight: InFlight,
    /// Its forwards in chains that other tenants began, which count against none of its quotas (rule `quota.in-flight`).
    /// Nor do the calls that a restore has written off, which are here too.
    pub(crate) in_flight_for_others: InFlight,
    pub(crate) inbox: Inbox,
    pub(crate) gas: CellEstimates,
    pub methods: MethodHistory,
    pub life: Life,
}

impl CellRow {
    pub(crate) fn new(summary: CellSummary) -> Self {
        let (logged, in_flight, in_flight_for_others, inbox, gas, methods, life) = Default::default();
        Self { summary, logged, in_flight, in_flight_for_others, inbox, gas, methods, life }
    }
}

/// A cell that exists, and whose row this block has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellHandle(usize);

pub(crate) struct OpenCell {
    pub(crate) id: CellId,
    pub(crate) row: CellRow,
    /// The scheduler has been told that the cell has work, and has not yet seen its inbox empty.
    pub(crate) is_awake: bool,
    /// Whether its stored row had an empty inbox. Such a cell is not among the backlogs.
    was_idle: bool,
    pub(crate) is_changed: bool,
    pub(crate) is_prefetched: bool,
    /// Its `init` failed, or it has been lent to a group. So its handle must not be used again.
    pub(crate) is_discarded: bool,
    /// Rule `groups.serial`. Its next message is not for a group to run.
    pub(crate) is_left_to_block: bool,
    pub(crate) messages_run: u64,
    pub(crate) gas_used: u64,
}

impl OpenCell {
    /// Its parts lie on several cache lines.
    pub(crate) fn prefetch(&self) {
        prefetch_value(self);
        prefetch_value(&self.row.summary);
        prefetch_value(&self.row.inbox);
        prefetch_value(&self.row.life);
    }
}

/// The cells that a block has opened.
#[derive(Default)]
pub(crate) struct OpenCells {
    cells: Vec<OpenCell>,
    /// Only ever looked up, so its order cannot matter.
    handles: HashMap<CellId, CellHandle, FixedState>,
    /// For each group, how many messages it ran, and its few cells that used most gas.
    in_groups: Vec<(u64, Vec<(CellId, u64)>)>,
    /// The cells that groups have left more than lightly loaded.
    pub(crate) loaded_in_groups: Vec<CellId>,
}

impl OpenCells {
    /// Reuses the memory for a new block. A tenant numbers its cells before it can know `seed`, so it cannot make them collide.
    pub(crate) fn reset(&mut self, seed: u64) {
        self.handles = HashMap::with_capacity_and_hasher(self.handles.len(), FixedState::with_seed(seed));
        self.cells.clear();
        (self.in_groups, self.loaded_in_groups) = Default::default();
    }

    /// The same for a group of that block.
    pub(crate) fn reset_like(&mut self, block: &Self) {
        self.reset(block.handles.hasher().hash_one(0));
    }

    /// Moves the cell to a group, and returns its handle there.
    pub(crate) fn lend(&mut self, handle: CellHandle, group: &mut Self) -> CellHandle {
        let cell = &mut self.cells[handle.0];
        let empty = CellRow::new(cell.row.summary);
        let lent = group.add(cell.id, std::mem::replace(&mut cell.row, empty));
        (group[lent].was_idle, group[lent].is_changed) = (cell.was_idle, cell.is_changed);
        // A cell with a backlog has its turn without being woken.
        group[lent].is_awake = !cell.was_idle;
        cell.is_discarded = true;
        self.handles.remove(&cell.id);
        lent
    }

    /// Notes what a group has run. That group's cells must have been [summed up](BlockContext::sum_up_cells).
    pub(crate) fn join(&mut self, group: &mut Self) {
        self.in_groups.append(&mut group.in_groups);
        self.loaded_in_groups.append(&mut group.loaded_in_groups);
    }

    pub(crate) fn handles(&self) -> impl Iterator<Item = CellHandle> + use<> {
        (0..self.cells.len()).map(CellHandle)
    }

    pub(crate) fn find(&self, id: CellId) -> Option<CellHandle> {
        self.handles.get(&id).copied()
    }

    fn add(&mut self, id: CellId, row: CellRow) -> CellHandle {
        let handle = CellHandle(self.cells.len());
        self.cells.push(OpenCell {
            id,
            is_awake: !row.inbox.is_empty(),
            was_idle: row.inbox.is_empty(),
            row,
            is_changed: false,
            is_prefetched: false,
            is_discarded: false,
            is_left_to_block: false,
            messages_run: 0,
            gas_used: 0,
        });
        self.handles.insert(id, handle);
        handle
    }

    /// Adds each tenant's messages to its load. Returns their sum, and each tenant's few cells that used most gas, with the most first.
    pub(crate) fn activity(&self, loads: &mut BTreeMap<TenantId, TenantLoad>) -> (u64, Vec<(CellId, u64)>) {
        let mut tenants = BTreeMap::<TenantId, (u64, Vec<(CellId, u64)>)>::new();
        for cell in self.cells.iter().filter(|cell| cell.messages_run > 0 || cell.gas_used > 0) {
            let (messages, cells) = tenants.entry(cell.id.tenant).or_default();
            *messages += cell.messages_run;
            cells.push((cell.id, cell.gas_used));
        }
        for (of_group, busiest) in &self.in_groups {
            let Some((first, _)) = busiest.first() else { continue };
            let (messages, cells) = tenants.entry(first.tenant).or_default();
            *messages += of_group;
            for &(cell, gas) in busiest {
                match cells.iter_mut().find(|(id, _)| *id == cell) {
                    Some((_, sum)) => *sum += gas,
                    None => cells.push((cell, gas)),
                }
            }
        }
        let (mut in_all, mut busiest) = (0, Vec::new());
        let rank = |&(cell, gas): &(CellId, u64)| (Reverse(gas), cell);
        for (tenant, (messages, mut cells)) in tenants {
            in_all += messages;
            loads.entry(tenant).or_default().messages += messages;
            if cells.len() > BUSIEST_CELLS {
                cells.select_nth_unstable_by_key(BUSIEST_CELLS, rank);
            }
            busiest.extend(cells.into_iter().take(BUSIEST_CELLS));
        }
        busiest.sort_unstable_by_key(rank);
        (in_all, busiest)
    }
}

impl Index<CellHandle> for OpenCells {
    type Output = OpenCell;

    fn index(&self, CellHandle(index): CellHandle) -> &OpenCell {
        &self.cells[index]
    }
}

impl IndexMut<CellHandle> for OpenCells {
    fn index_mut(&mut self, CellHandle(index): CellHandle) -> &mut OpenCell {
        &mut self.cells[index]
    }
}

impl BlockContext {
    /// `None` if this subnet has no such cell.
    pub fn open_cell(&mut self, id: CellId) -> Option<CellHandle> {
        if let Some(handle) = self.cells.find(id) {
            return Some(handle);
        }
        if id.subnet != self.router.here || self.router.account(id.tenant).is_none() {
            return None;
        }
        let row = self.state.read(&keys::cell(id))?;
        Some(self.cells.add(id, row))
    }

    /// The cell must not exist, and its tenant must.
    pub fn create_cell(&mut self, id: CellId, module: Hash) -> CellHandle {
        let row = CellRow::new(CellSummary { seq: 0, module });
        let handle = self.cells.add(id, row);
        self.cells[handle].is_changed = true;
        handle
    }

    /// Takes back [`BlockContext::create_cell`], before anything has been sent to the cell or by it.
    pub fn discard_cell(&mut self, handle: CellHandle) {
        self.cells.handles.remove(&self.id(handle));
        self.cells[handle].is_discarded = true;
    }

    /// Whether the handle may still be used.
    pub fn is_open(&self, handle: CellHandle) -> bool {
        !self.cells[handle].is_discarded
    }

    pub fn id(&self, handle: CellHandle) -> CellId {
        self.cells[handle].id
    }

    pub fn row(&self, handle: CellHandle) -> &CellRow {
        &self.cells[handle].row
    }

    pub fn row_mut(&mut self, handle: CellHandle) -> &mut CellRow {
        let cell = &mut self.cells[handle];
        cell.is_changed = true;
        &mut cell.row
    }

    pub(crate) fn close_cells(&mut self) {
        for handle in self.cells.handles() {
            self.save(handle);
            self.remove_if_drained(handle);
        }
    }

    /// Saves a group's cells, and keeps only what the block will report of them.
    pub(crate) fn sum_up_cells(&mut self) {
        for handle in self.cells.handles() {
            self.save(handle);
            if !self.is_light(handle) {
                self.cells.loaded_in_groups.push(self.id(handle));
            }
        }
        self.cells.in_groups = vec![self.cells.activity(&mut self.meter.loads)];
        self.cells.cells.clear();
    }

    /// Writes the cell's row, if it has changed, and the messages that found no gas.
    pub(crate) fn save(&mut self, handle: CellHandle) {
        let cell = &mut self.cells[handle];
        if !std::mem::take(&mut cell.is_changed) || cell.is_discarded {
            return;
        }
        let (id, rejected) = (cell.id, &mut self.acceptance.rejected);
        let (load, drop_call) = (cell.row.inbox.load(), |call| rejected.push((call, Rejection::Overloaded)));
        let gas = cell.row.inbox.store(&mut self.state, &mut self.queues.arrivals, id, drop_call);
        let (left, has_run) = (cell.row.inbox.load(), cell.row.summary.seq > 0);
        if load > 0 || gas > 0 {
            self.charge(id.tenant, gas);
            let usage = self.usage_mut(id.tenant);
            usage.waiting -= load - left;
            if left > 0 && !has_run {
                let average = usage.message_gas;
                self.cells[handle].row.gas = CellEstimates::new(average, average);
            }
        }
        let OpenCell { row, was_idle, .. } = &mut self.cells[handle];
        self.state.write_long(&keys::cell(id), row);
        if !(std::mem::replace(was_idle, row.inbox.is_empty()) && *was_idle) {
            self.router.backlogs.update(id, row);
        }
    }
}
