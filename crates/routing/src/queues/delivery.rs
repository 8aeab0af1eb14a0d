//! Takes what cells send to its inbox or its stream, and each answer back to whoever waits for it.
//!
//! **`gas.routing`.** Routing charges for its rows, for a call to another tenant's cell, and 64 for each byte
//! put in a stream or an outcome. A handler whose sends would pass a message's gas is out of gas. A return
//! stack's handler names and contexts are charged, in each stream, to the tenant that pushed them, or only to
//! the block if that has no account here.

use tess_protocol::{CellId, Failure, SubnetId, TenantId, Verdict, keys};
use tess_state::PREFETCHED_KEYS;

use crate::bounds::{CERTIFIED_BYTE_GAS, EXCESS_BYTE_GAS, FOREIGN_CALL_GAS, LOOKUP_GAS};
use crate::message::Step;
use crate::{Answer, BlockContext, Body, CellHandle, Message, Request, ReturnStack};

impl BlockContext {
    /// The part of what [`BlockContext::call`] will charge that the caller chooses (rule `gas.routing`).
    pub fn send_fee(&self, handle: CellHandle, request: &Request) -> u64 {
        let is_remote = self.router.destination(request.to.subnet) != self.router.here;
        let bytes = if is_remote { request.args.len() + request.context.len() } else { 0 };
        self.cross_tenant_fee(handle, request.to) + bytes as u64 * CERTIFIED_BYTE_GAS
    }

    fn cross_tenant_fee(&self, handle: CellHandle, to: CellId) -> u64 {
        if to.tenant == self.id(handle).tenant { 0 } else { FOREIGN_CALL_GAS }
    }

    /// Sends a call for which the cell has been counted by [`BlockContext::occupy`]. The handler for its answer
    /// takes over the duty in `return_stack`.
    pub fn call(&mut self, handle: CellHandle, request: Request, mut return_stack: ReturnStack) {
        let (from, Request { to, method, args, handler, context }) = (self.id(handle), request);
        if let (Some(receipt), true) = (return_stack.client, return_stack.steps.is_empty()) {
            self.outcomes.note_progress(receipt, self.row(handle).summary.seq);
        }
        let running = &self.queues.running;
        let has_waited = running.is_cells_call && running.source.place().is_some();
        if (running.is_for_another || has_waited) && return_stack.is_empty() {
            self.note_overtaking(from, to.subnet);
        }
        self.charge(from.tenant, self.cross_tenant_fee(handle, to));
        return_stack.steps.reserve_exact(1);
        return_stack.steps.push(Step { cell: from, handler, context, ticket: None });
        self.send(from.tenant, Message { to, body: Body::Call { from, method, args }, return_stack });
    }

    /// Rule `messages.stack`. Discharges the duty: to the cell that waits, or else to the client, or else to nobody.
    pub fn answer(&mut self, handle: CellHandle, mut return_stack: ReturnStack, answer: Answer) {
        let from = self.id(handle);
        if let Some(step) = return_stack.steps.pop() {
            self.send(from.tenant, step.answered(from, answer, return_stack));
        } else if let Some(receipt) = return_stack.client {
            let verdict = Verdict::from(answer);
            let bytes = verdict.chosen_bytes();
            self.charge(from.tenant, bytes as u64 * CERTIFIED_BYTE_GAS);
            self.outcomes.conclude(receipt, self.row(handle).summary.seq, verdict);
        }
    }

    /// Rule `gas.routing`. In a stream, each step of the return stack is paid for by the tenant that pushed it, and the rest of the
    /// message by `sender`. Otherwise a caller could run up its callee's bill with a large context.
    fn send(&mut self, sender: TenantId, message: Message) {
        let to = self.router.destination(message.to.subnet);
        if to == self.router.here {
            self.route(message);
            return;
        }
        let mut others_bytes = 0;
        for (tenant, bytes) in message.step_bytes().filter(|(tenant, _)| *tenant != sender) {
            others_bytes += bytes;
            self.charge_stream(tenant, to, bytes);
        }
        let bytes = self.route(message);
        self.charge_stream(sender, to, bytes - others_bytes);
    }

    /// A tenant without an account here has paid for the same bytes on their way in, so only the block is charged.
    fn charge_stream(&mut self, tenant: TenantId, to: SubnetId, bytes: u64) {
        if self.router.account(tenant).is_some() {
            let excess = self.account(tenant).stream(to, bytes);
            self.charge(tenant, bytes * CERTIFIED_BYTE_GAS + excess * EXCESS_BYTE_GAS);
        } else {
            self.meter.gas_used += bytes * CERTIFIED_BYTE_GAS;
        }
    }

    /// Returns how many bytes went into a stream.
    pub(crate) fn route(&mut self, mut message: Message) -> u64 {
        let subnet = self.router.destination(message.to.subnet);
        if let Some(group) = &mut self.group
            && let Some(outbox) = group.outbox_for(message.to)
        {
            let bytes =
                if subnet == self.router.here { 0 } else { borsh::object_length(&message).unwrap_or(0) };
            outbox.push(message);
            return bytes as u64;
        }
        if subnet == self.router.here {
            if message.stays_within_tenant() {
                self.queues.undelivered.push(message);
            } else {
                self.deliver(message);
            }
            return 0;
        }
        self.open_call(subnet, &mut message);
        self.enter_lane(subnet, &message)
    }

    /// Whether enough messages wait for [`BlockContext::deliver_sent`] that their cells' rows are best fetched now.
    pub fn has_batch_to_deliver(&self) -> bool {
        self.queues.undelivered.len() >= PREFETCHED_KEYS
    }

    /// Delivers what cells have sent to others of their tenant. Delivered one by one, each would wait for its cell's row.
    pub fn deliver_sent(&mut self) {
        while !self.queues.undelivered.is_empty() {
            let mut messages = std::mem::take(&mut self.queues.undelivered);
            self.deliver_together(&mut messages);
            // The answers to calls that have found no cell.
            messages.append(&mut self.queues.undelivered);
            self.queues.undelivered = messages;
        }
    }

    /// Delivers messages from other subnets or groups, and charges the block for that.
    pub(crate) fn deliver_all(&mut self, messages: &mut Vec<Message>) {
        self.meter.gas_used += messages.len() as u64 * LOOKUP_GAS;
        self.deliver_together(messages);
    }

    fn deliver_together(&mut self, messages: &mut Vec<Message>) {
        let mut messages = messages.drain(..);
        while messages.len() > 0 {
            self.state.prefetch(|prefetcher| {
                for Message { to, .. } in messages.as_slice().iter().take(PREFETCHED_KEYS) {
                    match self.cells.find(*to) {
                        Some(handle) => self.cells[handle].prefetch(),
                        None => prefetcher.expect([&keys::cell(*to)]),
                    }
                }
            });
            messages.by_ref().take(PREFETCHED_KEYS).for_each(|message| self.deliver(message));
        }
    }

    /// Puts a message for this subnet in line for its cell, however long that is (rule `slices.never-blocked`).
    pub fn deliver(&mut self, message: Message) {
        // A manager has nothing for another tenant's cells. If their calls waited in its inbox, they could hold up
        // its owner's, and the operator's among them.
        let is_intrusion = message.to.is_manager()
            && matches!(message.body, Body::Call { from, .. } if from.tenant != message.to.tenant);
        let failure = match self.open_cell(message.to) {
            Some(_) if is_intrusion => Failure::UnknownMethod,
            Some(handle) if self.is_deleted(handle) && matches!(message.body, Body::Call { .. }) => {
                Failure::UnknownCell
            }
            Some(handle) => return self.enqueue(handle, message),
            None => Failure::UnknownCell,
        };
        // A cell is removed only once it awaits no answer (rule `delete.drain`), so only a call can find nobody there.
        if let Message { to, body: Body::Call { .. }, mut return_stack } = message
            && let Some(step) = return_stack.steps.pop()
        {
            let bytes = self.route(step.answered(to, Answer::Failed(failure), return_stack));
            self.meter.gas_used += bytes * CERTIFIED_BYTE_GAS;
        }
    }
}

impl Step {
    fn answered(self, from: CellId, answer: Answer, mut return_stack: ReturnStack) -> Message {
        let Self { cell, handler, context, ticket } = self;
        return_stack.answered = ticket;
        Message { to: cell, body: Body::Answer { from, handler, context, answer }, return_stack }
    }
}
