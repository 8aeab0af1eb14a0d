//! Each cell's inbox: first in, first out (rule I1), but for rule I8.
//!
//! The front of an inbox is in the state, left there by earlier blocks. What arrives in this block stays in
//! memory, and is written only if it is still there at the end.

use tess_protocol::api::Rejection;
use tess_protocol::keys;

use super::waiting::Source;
use crate::layout::{self, Rows, numbered};
use crate::{BlockContext, CellHandle, Message};

/// Whether it is a call or an answer in a chain that another tenant began.
pub(crate) fn is_for_another(message: &Message) -> bool {
    message.return_stack.origin_other_than(message.to.tenant).is_some()
}

impl BlockContext {
    pub(crate) fn enqueue(&mut self, handle: CellHandle, message: Message) {
        self.usage_mut(message.to.tenant).waiting += 1;
        let cell = &mut self.cells[handle];
        cell.row.waiting_for_others += u32::from(is_for_another(&message));
        self.queues.arrivals.push(&mut cell.arrivals, message);
        cell.is_changed = true;
        self.wake(handle);
    }

    /// Takes the cell's next message, which must now be given to [`BlockContext::hold`] or to [`BlockContext::begin`].
    pub fn take(&mut self, handle: CellHandle) -> Option<Message> {
        if let Some(message) = self.take_released(handle).or_else(|| self.take_ready(handle)) {
            return Some(message);
        }
        let overtaking = self.take_overtaking(handle);
        self.queues.running.source = Source::Inbox { has_overtaken: overtaking.is_some() };
        let message =
            overtaking.or_else(|| self.take_overtaken(handle)).or_else(|| self.take_front(handle))?;
        let cell = &mut self.cells[handle];
        cell.row.taken = cell.row.taken.wrapping_add(1);
        // Earlier versions counted only some of them, or none.
        cell.row.waiting_for_others =
            cell.row.waiting_for_others.saturating_sub(is_for_another(&message).into());
        cell.is_changed = true;
        let usage = self.usage_mut(message.to.tenant);
        usage.waiting = usage.waiting.saturating_sub(1);
        self.refill(handle, &message);
        let row = &mut self.cells[handle].row;
        row.overtaking.take_if(|it| it.overtaken == 0 && row.waiting_for_others == 0);
        Some(message)
    }

    fn take_front(&mut self, handle: CellHandle) -> Option<Message> {
        let cell = &mut self.cells[handle];
        if cell.row.front == cell.row.back {
            return self.queues.arrivals.pop(&mut cell.arrivals);
        }
        let key = numbered(layout::inbox(cell.id), cell.row.front);
        cell.row.front += 1;
        let message = self.state.read(&key)?;
        self.state.delete(&key);
        Some(message)
    }

    pub(crate) fn close_cells(&mut self) {
        for handle in self.cells.handles() {
            self.save(handle);
            self.remove_if_drained(handle);
        }
    }

    /// Writes the cell's row, if it has changed, and the messages that found no gas.
    pub(super) fn save(&mut self, handle: CellHandle) {
        let cell = &mut self.cells[handle];
        if !std::mem::take(&mut cell.is_changed) || cell.is_discarded {
            return;
        }
        let id = cell.id;
        while let Some(message) = self.queues.arrivals.pop(&mut self.cells[handle].arrivals) {
            if let Some(call) = message.on_trial() {
                self.acceptance.rejected.push((call.id(), Rejection::Overloaded));
                self.usage_mut(id.tenant).waiting -= 1;
                continue;
            }
            let row = &mut self.cells[handle].row;
            let bytes = self.state.write(&numbered(layout::inbox(id), row.back), &message);
            row.back += 1;
            self.charge_row(id.tenant, bytes);
        }
        if self.row(handle).stored() > 0 && self.row(handle).summary.seq == 0 {
            self.cells[handle].row.message_gas = self.usage_mut(id.tenant).message_gas;
        }
        let row = &self.cells[handle].row;
        self.state.write_long(&keys::cell(id), row);
        self.router.backlogs.update(id, row);
    }
}
