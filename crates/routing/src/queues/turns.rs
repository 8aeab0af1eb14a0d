//! Which cells have work, and what each message that runs is counted for.

use tess_crypto::Hash;
use tess_protocol::CellId;
use tess_state::Foresight;

use super::deferred;
use super::waiting::Source;
use crate::accept::gas_estimates::{GasEstimate, MethodTag};
use crate::{BlockContext, Body, CellHandle, Message};

/// The message that was last taken.
#[derive(Default)]
pub(crate) struct Running {
    pub(crate) source: Source,
    /// Whether it is part of a chain that another tenant began. This and the next are known once it has begun.
    pub(crate) is_for_another: bool,
    /// Its method, if it is a client's call to a cell that runs code.
    method: Option<MethodTag>,
}

impl BlockContext {
    pub(crate) fn wake(&mut self, handle: CellHandle) {
        if !std::mem::replace(&mut self.cells[handle].is_awake, true) {
            self.queues.woken.push_back(handle);
        }
    }

    /// The same before any message has run, for work that earlier blocks left. Cells that are only woken come after all
    /// that have backlogs, which may be never, and only a message in its inbox would make such a cell one of those.
    pub(crate) fn wake_as_backlog(&mut self, handle: CellHandle) {
        if !std::mem::replace(&mut self.cells[handle].is_awake, true) {
            self.queues.due.insert(self.id(handle));
        }
    }

    /// A cell that had nothing to do, and now has. The others with work are in [`BlockContext::first_with_work`].
    pub fn next_woken(&mut self) -> Option<CellHandle> {
        self.queues.woken.pop_front()
    }

    /// Whether [`BlockContext::foresee`] has been given the cell since its last turn.
    pub fn is_foreseen(&self, handle: CellHandle) -> bool {
        self.cells[handle].is_foreseen
    }

    /// Has the state fetch what `guess` expects of these cells, given each one's module.
    pub fn foresee(
        &mut self,
        handles: impl Iterator<Item = CellHandle>,
        guess: impl Fn(&mut Foresight, CellId, &Hash),
    ) {
        self.state.foresee(|foresight| {
            for handle in handles {
                let cell = &mut self.cells[handle];
                if !std::mem::replace(&mut cell.is_foreseen, true) {
                    self.queues.arrivals.first(&cell.arrivals).into_iter().for_each(Message::prefetch);
                    self.router.prefetch_warm(cell.id);
                    guess(foresight, cell.id, &cell.row.summary.module);
                }
            }
        });
    }

    /// Counts a message that is about to be run or refused in the cell's `seq`.
    pub fn begin(&mut self, handle: CellHandle, message: &Message) {
        self.cells[handle].messages_run += 1;
        let origin = message.return_stack.origin_other_than(message.to.tenant);
        let row = self.row_mut(handle);
        if origin.is_some() && row.own_message_gas.is_none() {
            // A cell that has yet to run has only its tenant's average, which none of its own messages may soon correct.
            row.own_message_gas =
                Some(if row.summary.seq > 0 { row.message_gas } else { GasEstimate::default() });
        }
        row.summary.seq += 1;
        self.queues.running.is_for_another = origin.is_some();
        self.queues.running.method = match &message.body {
            Body::Client(call) if !message.to.is_manager() => Some(MethodTag::of(call.method())),
            _ => None,
        };
        self.free_quota_of(handle, message);
    }

    /// Frees the room that an answer holds, or the storage that a timer does.
    pub(crate) fn free_quota_of(&mut self, handle: CellHandle, message: &Message) {
        let tenant = message.to.tenant;
        match &message.body {
            Body::Answer { from, .. } => {
                let origin = message.return_stack.origin_other_than(tenant);
                self.vacate(handle, from.subnet, &message.return_stack);
                self.queues.freed = Some((tenant, (self.router.destination(from.subnet), origin)));
            }
            Body::Timer { .. } => {
                let usage = self.usage_mut(tenant);
                usage.storage_bytes = usage.storage_bytes.saturating_sub(deferred::storage_bytes(message));
            }
            Body::Call { .. } | Body::Client(_) => {}
        }
    }

    /// Takes back [`BlockContext::begin`] for a call whose run has been undone, and is to leave no trace.
    pub fn take_back(&mut self, handle: CellHandle) {
        self.cells[handle].messages_run -= 1;
        self.row_mut(handle).summary.seq -= 1;
    }

    /// Notes what the message that was last begun cost in all, so that the cost of a backlog can be foreseen.
    pub fn note_cost(&mut self, handle: CellHandle, gas: u64) {
        self.update_overtaking_credit(handle, gas);
        if let Some(method) = self.queues.running.method {
            self.note_call_cost(handle, method, gas);
        }
        let cell = &mut self.cells[handle];
        cell.gas_used += gas;
        // Rule I5. The cell's own cheap messages say nothing of what other tenants' cost.
        if self.queues.running.is_for_another
            || cell.row.own_message_gas.is_none()
            || gas > cell.row.message_gas.get()
        {
            cell.row.message_gas.note(gas);
        }
        if !self.queues.running.is_for_another {
            cell.row.own_message_gas.iter_mut().for_each(|estimate| estimate.note(gas));
            self.usage_mut(self.id(handle).tenant).message_gas.note(gas);
        }
        let usage = self.usage_mut(self.id(handle).tenant);
        usage.peak_gas = usage.peak_gas.max(gas);
        let running = self.router.counters.running;
        self.account(self.id(handle).tenant).note_debt(gas, running);
    }

    /// Returns whether the cell needs another turn. If not, it sleeps until a message wakes it.
    pub fn end_turn(&mut self, handle: CellHandle) -> bool {
        self.queues.due.remove(&self.id(handle));
        let has_released = self.released_kind(handle).is_some() || self.has_ready(handle);
        let cell = &mut self.cells[handle];
        cell.is_awake = cell.waiting() > 0 || has_released;
        if cell.is_awake {
            return true;
        }
        cell.is_foreseen = false;
        // Most likely it has finished for this block, and the way to its row is still in the cache.
        self.save(handle);
        false
    }

    /// What the cell has had in this block.
    pub fn gas_of(&self, handle: CellHandle) -> u64 {
        self.cells[handle].gas_used
    }
}
