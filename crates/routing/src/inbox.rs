//! Each cell's row and its inbox: first in, first out (rule I1), but for rule I8.
//!
//! The front of an inbox is in the state, left there by earlier blocks. What arrives in this block stays in
//! memory, and is written only if it is still there at the end.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, CellSummary};
use tess_protocol::{CellId, SubnetId, TenantId, Time};
use tess_state::Foresight;

use crate::arrivals::Queue;
use crate::backlogs::GasEstimate;
use crate::layout::{self, Rows, numbered};
use crate::overtaking::Overtaking;
use crate::quotas::Unanswered;
use crate::visitors::Visitor;
use crate::waiting::Source;
use crate::{Account, Body, Message, MethodHistory, Traffic, deferred};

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
    pub(crate) unanswered: Unanswered,
    /// Until this running time, the state holds a large outcome that the cell gave (rule O4).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) has_large_outcome_until: Time,
    /// Only version 6 used it.
    #[borsh(deserialize_with = "crate::layout::retired_field")]
    retired: BTreeMap<SubnetId, (Time, u32)>,
    /// The other tenants that have messages waiting for it (rule I5).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) visitors: BTreeMap<TenantId, Visitor>,
    /// Its forwards in chains that other tenants began, which count against none of its quotas (rule Q1).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) unanswered_for_others: Unanswered,
    /// How many of the messages in its inbox are part of such chains (rules G5 and U8).
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) waiting_for_others: u32,
    /// Of the messages that are in no such chain. `None` until it runs one that is, since `message_gas` is the same until then.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    own_message_gas: Option<GasEstimate>,
    /// How many messages it has taken from its inbox or from those that wait, whether or not they then ran. It wraps round.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) taken: u32,
    /// Rule I8.
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub(crate) overtaking: Option<Overtaking>,
    #[borsh(deserialize_with = "crate::layout::added_field")]
    pub methods: MethodHistory,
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
pub struct Slot(pub(crate) usize);

pub(crate) struct OpenCell {
    pub(crate) id: CellId,
    pub(crate) row: CellRow,
    arrivals: Queue,
    /// The scheduler has been told that the cell has work, and has not yet seen its inbox empty.
    is_awake: bool,
    is_changed: bool,
    is_foreseen: bool,
    /// A cell whose `init` failed. It leaves no trace.
    is_discarded: bool,
    pub(crate) messages_run: u64,
    pub(crate) gas_used: u64,
}

impl OpenCell {
    pub(crate) fn waiting(&self) -> u64 {
        self.row.stored() + self.arrivals.len()
    }
}

/// Whether it is a call or an answer in a chain that another tenant began.
pub(crate) fn is_for_another(message: &Message) -> bool {
    message.way_back.origin_other_than(message.to.tenant).is_some()
}

impl Traffic {
    /// `None` if this subnet has no such cell.
    pub fn open_cell(&mut self, id: CellId) -> Option<Slot> {
        if let Some(slot) = self.slots.get(&id) {
            return Some(*slot);
        }
        if id.subnet != self.router.here || !self.router.accounts.contains_key(&id.tenant) {
            return None;
        }
        let row = self.state.read(&keys::cell(id))?;
        Some(self.add_slot(id, row))
    }

    /// The cell must not exist, and its tenant must.
    pub fn create_cell(&mut self, id: CellId, module: Hash) -> Slot {
        let row = CellRow {
            summary: CellSummary { seq: 0, module },
            logged: 0,
            front: 0,
            back: 0,
            message_gas: GasEstimate::default(),
            unanswered: Unanswered::default(),
            has_large_outcome_until: Time::default(),
            retired: BTreeMap::new(),
            visitors: BTreeMap::new(),
            unanswered_for_others: Unanswered::default(),
            waiting_for_others: 0,
            own_message_gas: None,
            taken: 0,
            overtaking: None,
            methods: MethodHistory::default(),
        };
        let slot = self.add_slot(id, row);
        self.cells[slot.0].is_changed = true;
        slot
    }

    /// Takes back [`Traffic::create_cell`], before anything has been sent to the cell or by it.
    pub fn discard_cell(&mut self, slot: Slot) {
        self.slots.remove(&self.cells[slot.0].id);
        self.cells[slot.0].is_discarded = true;
    }

    fn add_slot(&mut self, id: CellId, row: CellRow) -> Slot {
        let slot = Slot(self.cells.len());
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
        self.slots.insert(id, slot);
        slot
    }

    pub fn id(&self, slot: Slot) -> CellId {
        self.cells[slot.0].id
    }

    /// Whether [`Traffic::foresee`] has been given the cell since its last turn.
    pub fn is_foreseen(&self, slot: Slot) -> bool {
        self.cells[slot.0].is_foreseen
    }

    /// Has the state fetch what `guess` expects of these cells, given each one's module.
    pub fn foresee(
        &mut self,
        slots: impl Iterator<Item = Slot>,
        guess: impl Fn(&mut Foresight, CellId, &Hash),
    ) {
        self.state.foresee(|foresight| {
            for slot in slots {
                let cell = &mut self.cells[slot.0];
                if !std::mem::replace(&mut cell.is_foreseen, true) {
                    self.arrivals.first(&cell.arrivals).into_iter().for_each(Message::prefetch);
                    self.router.prefetch_warm(cell.id);
                    guess(foresight, cell.id, &cell.row.summary.module);
                }
            }
        });
    }

    pub fn row(&self, slot: Slot) -> &CellRow {
        &self.cells[slot.0].row
    }

    pub fn row_mut(&mut self, slot: Slot) -> &mut CellRow {
        let cell = &mut self.cells[slot.0];
        cell.is_changed = true;
        &mut cell.row
    }

    pub(crate) fn enqueue(&mut self, slot: Slot, message: Message) {
        self.usage_mut(message.to.tenant).waiting += 1;
        let cell = &mut self.cells[slot.0];
        cell.row.waiting_for_others += u32::from(is_for_another(&message));
        self.arrivals.push(&mut cell.arrivals, message);
        cell.is_changed = true;
        self.wake(slot);
    }

    pub(crate) fn wake(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.cells[slot.0].is_awake, true) {
            self.woken.push_back(slot);
        }
    }

    /// The same before any message has run, for work that earlier blocks left. Cells that are only woken come after all
    /// that have backlogs, which may be never, and only a message in its inbox would make such a cell one of those.
    pub(crate) fn wake_as_backlog(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.cells[slot.0].is_awake, true) {
            self.due.insert(self.id(slot));
        }
    }

    /// A cell that had nothing to do, and now has. The others with work are in [`Traffic::first_with_work`].
    pub fn next_woken(&mut self) -> Option<Slot> {
        self.woken.pop_front()
    }

    /// Takes the cell's next message, which must now be given to [`Traffic::hold`] or to [`Traffic::begin`].
    pub fn take(&mut self, slot: Slot) -> Option<Message> {
        if let Some(message) = self.take_released(slot).or_else(|| self.take_ready(slot)) {
            return Some(message);
        }
        let overtaking = self.take_overtaking(slot);
        self.source = Source::Inbox { has_overtaken: overtaking.is_some() };
        let message = overtaking.or_else(|| self.take_overtaken(slot)).or_else(|| self.take_front(slot))?;
        let cell = &mut self.cells[slot.0];
        cell.row.taken = cell.row.taken.wrapping_add(1);
        // Earlier versions counted only some of them, or none.
        cell.row.waiting_for_others =
            cell.row.waiting_for_others.saturating_sub(is_for_another(&message).into());
        cell.is_changed = true;
        let usage = self.usage_mut(message.to.tenant);
        usage.waiting = usage.waiting.saturating_sub(1);
        self.refill(slot, &message);
        let row = &mut self.cells[slot.0].row;
        row.overtaking.take_if(|it| it.overtaken == 0 && row.waiting_for_others == 0);
        Some(message)
    }

    fn take_front(&mut self, slot: Slot) -> Option<Message> {
        let cell = &mut self.cells[slot.0];
        if cell.row.front == cell.row.back {
            return self.arrivals.pop(&mut cell.arrivals);
        }
        let key = numbered(layout::inbox(cell.id), cell.row.front);
        cell.row.front += 1;
        let message = self.state.read(&key)?;
        self.state.delete(&key);
        Some(message)
    }

    /// Counts a message that is about to be run or refused in the cell's `seq`.
    pub fn begin(&mut self, slot: Slot, message: &Message) {
        self.cells[slot.0].messages_run += 1;
        let origin = message.way_back.origin_other_than(message.to.tenant);
        let row = self.row_mut(slot);
        if origin.is_some() && row.own_message_gas.is_none() {
            // A cell that has yet to run has only its tenant's average, which none of its own messages may soon correct.
            row.own_message_gas =
                Some(if row.summary.seq > 0 { row.message_gas } else { GasEstimate::default() });
        }
        row.summary.seq += 1;
        self.runs_anothers_chain = origin.is_some();
        self.free_quota_of(slot, message);
    }

    /// Frees the room that an answer holds, or the storage that a timer does.
    pub(crate) fn free_quota_of(&mut self, slot: Slot, message: &Message) {
        let tenant = message.to.tenant;
        match &message.body {
            Body::Answer { from, .. } => {
                let origin = message.way_back.origin_other_than(tenant);
                self.vacate(slot, from.subnet, &message.way_back);
                self.freed = Some((tenant, (self.router.destination(from.subnet), origin)));
            }
            Body::Timer { .. } => {
                let usage = self.usage_mut(tenant);
                usage.storage_bytes = usage.storage_bytes.saturating_sub(deferred::storage_bytes(message));
            }
            Body::Call { .. } | Body::Client(_) => {}
        }
    }

    /// Takes back [`Traffic::begin`] for a call whose run has been undone, and is to leave no trace.
    pub fn take_back(&mut self, slot: Slot) {
        self.cells[slot.0].messages_run -= 1;
        self.row_mut(slot).summary.seq -= 1;
    }

    /// Notes what the message that was last begun cost in all, so that the cost of a backlog can be foreseen.
    pub fn note_cost(&mut self, slot: Slot, gas: u64) {
        self.update_overtaking_credit(slot, gas);
        let cell = &mut self.cells[slot.0];
        cell.gas_used += gas;
        // Rule I5. The cell's own cheap messages say nothing of what other tenants' cost.
        if self.runs_anothers_chain || cell.row.own_message_gas.is_none() || gas > cell.row.message_gas.get()
        {
            cell.row.message_gas.note(gas);
        }
        if !self.runs_anothers_chain {
            cell.row.own_message_gas.iter_mut().for_each(|estimate| estimate.note(gas));
            self.usage_mut(self.id(slot).tenant).message_gas.note(gas);
        }
        let usage = self.usage_mut(self.id(slot).tenant);
        usage.peak_gas = usage.peak_gas.max(gas);
        let running = self.router.ledger.running;
        self.account(self.id(slot).tenant).note_debt(gas, running);
    }

    /// Rule G11. Whether the tenant's cells must wait until it has paid for an earlier message.
    pub fn is_in_debt(&self, tenant: TenantId) -> bool {
        self.router.account(tenant).is_some_and(|it| self.router.ledger.running < it.usage.in_debt_until)
    }

    /// Rule G11. The tenants that have paid their debts since this was last asked.
    pub fn take_paid_debts(&mut self) -> Vec<TenantId> {
        let has_paid = |(id, account): (TenantId, &Account)| {
            (account.usage.in_debt_until != Time::default() && !self.is_in_debt(id)).then_some(id)
        };
        let tenants = Vec::from_iter(self.router.accounts().filter_map(has_paid));
        tenants.iter().for_each(|id| self.usage_mut(*id).in_debt_until = Time::default());
        tenants
    }

    /// Returns whether the cell needs another turn. If not, it sleeps until a message wakes it.
    pub fn end_turn(&mut self, slot: Slot) -> bool {
        self.due.remove(&self.id(slot));
        let has_released = self.released_kind(slot).is_some() || self.has_ready(slot);
        let cell = &mut self.cells[slot.0];
        cell.is_awake = cell.waiting() > 0 || has_released;
        if cell.is_awake {
            return true;
        }
        cell.is_foreseen = false;
        // Most likely it has finished for this block, and the way to its row is still in the cache.
        self.save(slot);
        false
    }

    /// What the cell has had in this block.
    pub fn gas_of(&self, slot: Slot) -> u64 {
        self.cells[slot.0].gas_used
    }

    pub(crate) fn close_cells(&mut self) {
        (0..self.cells.len()).for_each(|slot| self.save(Slot(slot)));
    }

    /// Writes the cell's row, if it has changed, and the messages that found no gas.
    fn save(&mut self, slot: Slot) {
        let cell = &mut self.cells[slot.0];
        if !std::mem::take(&mut cell.is_changed) || cell.is_discarded {
            return;
        }
        let id = cell.id;
        while let Some(message) = self.arrivals.pop(&mut self.cells[slot.0].arrivals) {
            if let Some(call) = message.on_trial() {
                self.turned_away.push((call.id(), Rejection::Overloaded));
                self.usage_mut(id.tenant).waiting -= 1;
                continue;
            }
            let row = &mut self.cells[slot.0].row;
            let bytes = self.state.write(&numbered(layout::inbox(id), row.back), &message);
            row.back += 1;
            self.charge_row(id.tenant, bytes);
        }
        if self.row(slot).stored() > 0 && self.row(slot).summary.seq == 0 {
            self.cells[slot.0].row.message_gas = self.usage_mut(id.tenant).message_gas;
        }
        let row = &self.cells[slot.0].row;
        self.state.write_long(&keys::cell(id), row);
        self.router.backlogs.update(id, row);
    }
}
