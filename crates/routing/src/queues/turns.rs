//! Which cells have work, which message each takes next, and what each message that runs is counted for.

use tess_crypto::Hash;
use tess_protocol::CellId;
use tess_state::PathPrefetcher;

use super::deferred;
use super::inbox::QueueId;
use super::waiting::{Permit, Source};
use crate::accept::gas_estimates::MethodTag;
use crate::bounds::ROW_GAS;
use crate::prefetch::prefetch_value;
use crate::{BlockContext, Body, CellHandle, Message};

/// The message that was last taken.
#[derive(Default)]
pub(crate) struct Running {
    pub(crate) source: Source,
    /// The queue whose turn it is using. A message that was held has had its turn already.
    queue: Option<QueueId>,
    /// It means something only if the message has waited.
    pub(crate) permit: Permit,
    /// Its number in the inbox, if it came from there.
    pub(crate) number: u64,
    /// Whether it is part of a chain that another tenant began. This and the rest are known once it has begun.
    pub(crate) is_for_another: bool,
    pub(crate) is_cells_call: bool,
    /// Its method, if it is a client's call to a cell that runs code.
    method: Option<MethodTag>,
}

impl BlockContext {
    #[inline]
    pub(crate) fn enqueue(&mut self, handle: CellHandle, message: Message) {
        let (cell, tenant) = (&mut self.cells[handle], message.to.tenant);
        cell.is_changed = true;
        let queue = cell.row.inbox.push(&mut self.state, &mut self.queues.arrivals, message);
        self.usage_mut(tenant).waiting += u64::from(queue.counts_as_load());
        if queue == QueueId::Forwarded {
            // For the row that keeps its sender's order.
            self.charge(tenant, ROW_GAS);
        }
        self.wake(handle);
    }

    /// Takes the cell's next message, which must now be given to [`BlockContext::hold`] or to [`BlockContext::begin`].
    pub fn take(&mut self, handle: CellHandle) -> Option<Message> {
        if !self.router.held.is_empty()
            && let Some(message) = self.take_released(handle)
        {
            self.queues.running.queue = None;
            return Some(message);
        }
        let next = self.next_queue(handle);
        if !self.router.waiting.is_empty()
            && let Some(message) = self.take_ready(handle, next)
        {
            return Some(message);
        }
        let queue = next?;
        if self.group.is_some() && self.is_left_to_block(handle, queue) {
            return None;
        }
        self.begin_turn(handle, queue, Source::Inbox);
        let usage = self.usage_mut(self.id(handle).tenant);
        usage.waiting = usage.waiting.saturating_sub(queue.counts_as_load().into());
        let cell = &mut self.cells[handle];
        let (number, message) =
            cell.row.inbox.pop(&mut self.state, &mut self.queues.arrivals, cell.id, queue)?;
        self.queues.running.number = number;
        Some(message)
    }

    #[inline]
    pub(super) fn next_queue(&mut self, handle: CellHandle) -> Option<QueueId> {
        let cell = &self.cells[handle];
        cell.row.inbox.next_queue(&mut self.state, &self.queues.arrivals, cell.id)
    }

    #[inline]
    pub(super) fn begin_turn(&mut self, handle: CellHandle, queue: QueueId, source: Source) {
        self.row_mut(handle).inbox.begin_turn(queue);
        (self.queues.running.source, self.queues.running.queue) = (source, Some(queue));
    }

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
        std::iter::from_fn(|| self.queues.woken.pop_front()).find(|handle| !self.cells[*handle].is_discarded)
    }

    /// Whether [`BlockContext::prefetch`] has been given the cell since its last turn.
    pub fn is_prefetched(&self, handle: CellHandle) -> bool {
        self.cells[handle].is_prefetched
    }

    /// Has the state fetch what `guess` expects of these cells, given each one's module and its likely next message.
    pub fn prefetch(
        &mut self,
        handles: impl Iterator<Item = CellHandle>,
        guess: impl Fn(&mut PathPrefetcher, CellId, &Hash, Option<&Body>),
    ) {
        let mut new = std::mem::take(&mut self.queues.prefetched);
        new.clear();
        // Each loop asks for what the next one reads.
        new.extend(handles.inspect(|handle| self.cells[*handle].prefetch()));
        new.retain(|handle| !std::mem::replace(&mut self.cells[*handle].is_prefetched, true));
        let cells = || new.iter().map(|handle| &self.cells[*handle]);
        cells().for_each(|cell| {
            cell.row.inbox.first_arrival(&self.queues.arrivals).into_iter().for_each(prefetch_value)
        });
        for message in cells().filter_map(|cell| cell.row.inbox.first_arrival(&self.queues.arrivals)) {
            message.prefetch();
            self.outcomes.prefetch_for(message);
        }
        self.router.prefetch_warm(cells().map(|cell| cell.id));
        self.state.prefetch(|prefetcher| {
            for cell in cells() {
                let next = cell.row.inbox.first_arrival(&self.queues.arrivals);
                guess(prefetcher, cell.id, &cell.row.summary.module, next.map(|message| &message.body));
            }
        });
        self.queues.prefetched = new;
    }

    /// Counts a message that is about to be run or refused in the cell's `seq`.
    pub fn begin(&mut self, handle: CellHandle, message: &Message) {
        self.cells[handle].messages_run += 1;
        let origin = message.return_stack.origin_other_than(message.to.tenant);
        self.row_mut(handle).summary.seq += 1;
        self.queues.running.is_for_another = origin.is_some();
        self.queues.running.is_cells_call = matches!(message.body, Body::Call { .. });
        self.queues.running.method = match &message.body {
            Body::Client(call) if !message.to.is_manager() => Some(MethodTag::of(call.method_bytes())),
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

    /// Notes what the message that was last begun cost in all, so that the cost of a backlog can be estimated.
    pub fn note_cost(&mut self, handle: CellHandle, gas: u64) {
        let (cell, running) = (&mut self.cells[handle], &self.queues.running);
        let (tenant, is_own, method) = (cell.id.tenant, !running.is_for_another, running.method);
        cell.gas_used += gas;
        running.queue.into_iter().for_each(|queue| cell.row.inbox.charge(queue, gas));
        cell.row.gas.note(is_own, method, gas);
        let account = self.account(tenant);
        if is_own {
            account.usage.message_gas.note(gas);
        }
        method.into_iter().for_each(|method| account.usage.method_gas.note(method, gas));
        self.note_peak(tenant, gas);
    }

    /// Returns whether the cell needs another turn. If not, it sleeps until a message wakes it.
    pub fn end_turn(&mut self, handle: CellHandle) -> bool {
        self.queues.due.remove(&self.id(handle));
        let has_released =
            (!self.router.held.is_empty() && self.released_kind(handle).is_some()) || self.has_ready(handle);
        let cell = &mut self.cells[handle];
        cell.is_awake = !cell.row.inbox.is_empty() || has_released;
        if cell.is_awake {
            return !cell.is_left_to_block;
        }
        cell.is_prefetched = false;
        // Most likely it has finished for this block, and the way to its row is still in the cache.
        self.save(handle);
        false
    }

    /// What the cell has had in this block.
    pub fn gas_of(&self, handle: CellHandle) -> u64 {
        self.cells[handle].gas_used
    }
}
