//! Rule I5. Each other tenant has only a small part of a cell's inbox, and the rest of its messages queue behind that.
//!
//! Their calls cannot be refused (rule S4), and run on the gas of the tenant that they call. In one queue with the cell's
//! own callers, they could keep those waiting for as long as they liked.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::TenantId;

use crate::bounds::{VISITOR_GAS, VISITOR_MESSAGES};
use crate::layout::{self, Rows, numbered};
use crate::{BlockContext, Body, CellHandle, Message};

/// More than the calls that an owner's tools keep under way.
const MANAGER_INBOX_LONG: u64 = 256;

/// One other tenant's messages for a cell. While any are queued, at least one is in the inbox, so the cell has a backlog.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Visitor {
    in_inbox: u64,
    /// The numbers of the queued messages are `front..back`.
    front: u64,
    back: u64,
}

impl Visitor {
    fn has_room(&self, message_gas: u64) -> bool {
        self.in_inbox < VISITOR_MESSAGES && self.in_inbox * message_gas < VISITOR_GAS
    }
}

/// Answers count too, since all that one cell sends to another keeps its order. At a manager the tenant's own cells count,
/// since strangers can make them ask for randomness, and the owner's calls must not wait behind that.
fn visiting_tenant(message: &Message) -> Option<TenantId> {
    let (Body::Call { from, .. } | Body::Answer { from, .. }) = message.body else { return None };
    (from.tenant != message.to.tenant || message.to.is_manager()).then_some(from.tenant)
}

impl BlockContext {
    /// Puts a message in its cell's inbox, or in its sender's queue for that.
    pub(crate) fn receive(&mut self, handle: CellHandle, message: Message) {
        let Some(tenant) = visiting_tenant(&message) else { return self.enqueue(handle, message) };
        let row = self.row_mut(handle);
        let visitor = row.visitors.entry(tenant).or_default();
        if visitor.front == visitor.back && visitor.has_room(row.message_gas.get()) {
            visitor.in_inbox += 1;
            return self.enqueue(handle, message);
        }
        let key = numbered(layout::visitor_queue(message.to, tenant), visitor.back);
        visitor.back += 1;
        let bytes = self.state.write(&key, &message);
        self.charge_row(message.to.tenant, bytes);
    }

    /// Rule Q10. Whether another tenant's message that has waited may run ahead of the inbox. Such messages have left their
    /// queue, and get about the part of the cell's turns that it would have given them.
    pub(crate) fn is_visitors_turn(&self, handle: CellHandle) -> bool {
        let (waiting, row) = (self.cells[handle].waiting(), self.row(handle));
        let places = (VISITOR_GAS / row.message_gas.get().max(1)).clamp(1, VISITOR_MESSAGES);
        // A power of two, so that no changes in the inbox's length can make every turn be missed. The cell's `seq`
        // would not do, since it stands still while the inbox's messages only join those that wait.
        waiting == 0 || u64::from(row.taken).is_multiple_of((waiting / places).next_power_of_two().max(2))
    }

    /// Gives the place of a message that has left the inbox to the next of the same tenant's.
    pub(crate) fn refill(&mut self, handle: CellHandle, taken: &Message) {
        let (visiting, waiting) = (visiting_tenant(taken), self.cells[handle].waiting());
        let Some(tenant) = visiting.or(taken.to.is_manager().then_some(taken.to.tenant)) else { return };
        // A message that an earlier version put in the inbox was never counted.
        let Some(mut visitor) = self.row_mut(handle).visitors.remove(&tenant) else { return };
        // Version 7 may have left a manager thousands of requests, and each would make room for a new one. So in a long inbox
        // none does, and the count is set right as that empties.
        let makes_room = visiting.is_some() && !(taken.to.is_manager() && waiting > MANAGER_INBOX_LONG);
        visitor.in_inbox = (visitor.in_inbox - u64::from(makes_room)).min(waiting);
        while visitor.front < visitor.back && visitor.has_room(self.row(handle).message_gas.get()) {
            let key = numbered(layout::visitor_queue(taken.to, tenant), visitor.front);
            let Some(message) = self.state.read(&key) else { break };
            self.state.delete(&key);
            (visitor.front, visitor.in_inbox) = (visitor.front + 1, visitor.in_inbox + 1);
            self.enqueue(handle, message);
        }
        if visitor.in_inbox > 0 {
            self.row_mut(handle).visitors.insert(tenant, visitor);
        }
    }
}
