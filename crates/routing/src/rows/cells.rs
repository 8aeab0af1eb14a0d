//! Each cell's row, which a block reads once and keeps in memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tess_crypto::Hash;
use tess_protocol::keys::{self, CellSummary};
use tess_protocol::{CellId, TenantId};

use crate::accept::gas_estimates::{CELL_METHODS, GasEstimate, MethodEstimates};
use crate::layout::Rows;
use crate::queues::arrivals::Queue;
use crate::queues::overtaking::Overtaking;
use crate::queues::visitors::Visitor;
use crate::quotas::in_flight::InFlight;
use crate::{BlockContext, Life, MethodHistory};

/// How many of a block's busiest cells are reported.
const BUSIEST_CELLS: usize = 8;

/// The value under [`keys::cell`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct CellRow {
    pub summary: CellSummary,
    /// How many lines the cell has ever logged.
    pub logged: u64,
    /// The numbers of the stored messages are `front..back`, but for those that have been overtaken.
    pub(crate) front: u64,
    pub(crate) back: u64,
    /// Of all its messages, whoever began their chains (rule I5). Once it has `own_message_gas`, its own can only raise this.
    pub(crate) message_gas: GasEstimate,
    pub(crate) in_flight: InFlight,
    /// The other tenants that have messages waiting for it (rule I5).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) visitors: BTreeMap<TenantId, Visitor>,
    /// Its forwards in chains that other tenants began, which count against none of its quotas (rule Q1).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) in_flight_for_others: InFlight,
    /// How many of the messages in its inbox are part of such chains (rules G5 and U8).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) waiting_for_others: u32,
    /// Of the messages that are in no such chain. `None` until it runs one that is, since `message_gas` is the same until then.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) own_message_gas: Option<GasEstimate>,
    /// How many messages it has taken from its inbox or from those that wait, whether or not they then ran. It wraps round.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) taken: u32,
    /// Rule I8.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) overtaking: Option<Overtaking>,
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub methods: MethodHistory,
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub life: Life,
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) method_gas: MethodEstimates<CELL_METHODS>,
}

impl CellRow {
    pub(crate) fn stored(&self) -> u64 {
        self.back - self.front + self.overtaking.map_or(0, |it| it.overtaken)
    }

    /// Rules G5 and U8. What each message of the cell's own load is expected to take. Another tenant has no say in it, or
    /// its costly calls would make one cheap call of a client count as a load.
    pub(crate) fn own_gas(&self) -> u64 {
        self.own_message_gas.unwrap_or(self.message_gas).get()
    }

    /// Rules U2 and U7. The same for a client's call. Only gas bounds what those rules accept, so other tenants' messages
    /// stand in until the cell has run one of its own.
    pub(crate) fn call_gas(&self) -> u64 {
        if self.own_gas() > 0 { self.own_gas() } else { self.message_gas.get() }
    }
}

/// A cell that exists, and whose row this block has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CellHandle(usize);

pub(crate) struct OpenCell {
    pub(crate) id: CellId,
    pub(crate) row: CellRow,
    pub(crate) arrivals: Queue,
    /// The scheduler has been told that the cell has work, and has not yet seen its inbox empty.
    pub(crate) is_awake: bool,
    pub(crate) is_changed: bool,
    pub(crate) is_foreseen: bool,
    /// A cell whose `init` failed. It leaves no trace.
    pub(crate) is_discarded: bool,
    pub(crate) messages_run: u64,
    pub(crate) gas_used: u64,
}

impl OpenCell {
    pub(crate) fn waiting(&self) -> u64 {
        self.row.stored() + self.arrivals.len()
    }
}

/// The cells that a block has opened.
#[derive(Default)]
pub(crate) struct OpenCells {
    cells: Vec<OpenCell>,
    /// Only ever looked up, so its order cannot matter.
    handles: HashMap<CellId, CellHandle, FixedState>,
}

impl OpenCells {
    /// Reuses the memory for a new block. A tenant numbers its cells before it can know `seed`, so it cannot make them collide.
    pub(crate) fn reset(&mut self, seed: u64) {
        self.handles = HashMap::with_capacity_and_hasher(self.cells.len(), FixedState::with_seed(seed));
        self.cells.clear();
    }

    pub(crate) fn len(&self) -> usize {
        self.cells.len()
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
            is_awake: row.stored() > 0,
            row,
            arrivals: Queue::default(),
            is_changed: false,
            is_foreseen: false,
            is_discarded: false,
            messages_run: 0,
            gas_used: 0,
        });
        self.handles.insert(id, handle);
        handle
    }

    /// How many messages have run, and the few cells that ran most.
    pub(crate) fn activity(&self) -> (u64, Vec<(CellId, u64)>) {
        let ran = self.cells.iter().filter(|cell| cell.messages_run > 0);
        let mut busiest: Vec<_> = ran.map(|cell| (cell.id, cell.messages_run)).collect();
        let messages = busiest.iter().map(|(_, messages)| messages).sum();
        let rank = |&(cell, messages): &(CellId, u64)| (Reverse(messages), cell);
        if busiest.len() > BUSIEST_CELLS {
            busiest.select_nth_unstable_by_key(BUSIEST_CELLS, rank);
            busiest.truncate(BUSIEST_CELLS);
        }
        busiest.sort_unstable_by_key(rank);
        (messages, busiest)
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
        if id.subnet != self.router.here || !self.router.accounts.contains_key(&id.tenant) {
            return None;
        }
        let row = self.state.read(&keys::cell(id))?;
        Some(self.cells.add(id, row))
    }

    /// The cell must not exist, and its tenant must.
    pub fn create_cell(&mut self, id: CellId, module: Hash) -> CellHandle {
        let row = CellRow {
            summary: CellSummary { seq: 0, module },
            logged: 0,
            front: 0,
            back: 0,
            message_gas: GasEstimate::default(),
            in_flight: InFlight::default(),
            visitors: BTreeMap::new(),
            in_flight_for_others: InFlight::default(),
            waiting_for_others: 0,
            own_message_gas: None,
            taken: 0,
            overtaking: None,
            method_gas: MethodEstimates::default(),
            methods: MethodHistory::default(),
            life: Life::default(),
        };
        let handle = self.cells.add(id, row);
        self.cells[handle].is_changed = true;
        handle
    }

    /// Takes back [`BlockContext::create_cell`], before anything has been sent to the cell or by it.
    pub fn discard_cell(&mut self, handle: CellHandle) {
        self.cells.handles.remove(&self.id(handle));
        self.cells[handle].is_discarded = true;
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
}
