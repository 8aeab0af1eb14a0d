//! Timers that wait for a shortage to pass (rule `timers.defer`).
//!
//! Nobody waits for a timer, so nobody could send it again if it failed. It is undone instead, and heads a queue of its cell's.
//! Its later ones join that queue, which keeps their order. They count against their tenant's storage and hold no room for calls,
//! so the queues are bounded and cannot deadlock on room. A state from before version 14 may also have queues of managers' answers.
//! Those may be far longer than any quota, so each goes on working in the same way until it is empty.
//!
//! **`timers.defer`.** A shortage *defers* a timer. Its run is undone, outside `seq`, and the cell's log says
//! why.
//!
//! | Shortage | When |
//! |---|---|
//! | storage | a timer's handler would pass the quota, and has added more than the timer took |
//! | room | a timer's forward finds none, or a handler is told so and then does not commit |
//!
//! Each block goes round a tenant's cells with such queues, until it has woken 1,024 or passed over 64. It
//! retries, once, those whose shortage has passed or whose module has changed. Every 5 s of running time it
//! instead retries one, in turn, regardless. Deferred timers wait without limit, since a quota can be raised.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::{CellId, SubnetId, TenantId, Time};

use crate::bounds::{
    DEFERRED_CELLS_SKIPPED_MAX, FORCED_RETRY_INTERVAL, HELD_CELLS_WOKEN_MAX, LOOKUP_GAS, TIMER_ROW_BYTES,
};
use crate::layout::{self, Rows};
use crate::queues::held::Kind;
use crate::queues::waiting::Source;
use crate::{BlockContext, Body, CellHandle, Message, Need};

/// What a handler needed, and its tenant did not have.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Shortage {
    Storage { bytes: u64 },
    Room { subnet: SubnetId, calls: u32 },
}

impl From<Need> for Shortage {
    fn from(Need { subnet, calls, .. }: Need) -> Self {
        Self::Room { subnet, calls }
    }
}

/// Whether the first message of a queue may be run again. A block offers that once, so a cell wastes at most one run in each.
#[derive(Clone, Copy)]
pub(crate) enum Retry {
    IfShortageHasPassed,
    Forced,
    Used,
}

/// How far the blocks have got in going round one tenant's queues of one kind.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Sweep {
    /// The number of the cell that was last looked at.
    last_checked: u32,
    /// The same for the cell that last had a forced retry, and the running time at which the next is due.
    last_forced: u32,
    forces_at: Time,
}

/// What a timer counts for in its tenant's storage, from when it is set until it runs.
pub fn timer_bytes(handler: &str, args: &[u8]) -> u64 {
    TIMER_ROW_BYTES + (handler.len() + args.len()) as u64
}

/// What a timer, or an answer that is deferred, counts for.
pub(crate) fn storage_bytes(message: &Message) -> u64 {
    match &message.body {
        Body::Timer { handler, args, .. } => timer_bytes(handler, args),
        Body::Answer { handler, context, .. } => timer_bytes(handler, context),
        Body::Call { .. } | Body::Client(_) => 0,
    }
}

fn queue_of(message: &Message) -> Kind {
    if let Body::Timer { .. } = message.body { Kind::Timer } else { Kind::Callback }
}

impl BlockContext {
    /// Whether the callback that is running came from a queue of deferred ones, and may go back there.
    pub fn may_defer_again(&mut self, cell: CellId) -> bool {
        self.ticket_in(Kind::Callback).is_some() && !self.holds(cell, Kind::Step)
    }

    /// Keeps the message that was last begun, and whose run has been undone and taken back, until that shortage has passed.
    /// Returns whether its queue is a new one.
    pub fn defer(&mut self, handle: CellHandle, message: &Message, shortage: Shortage) -> bool {
        let kind = queue_of(message);
        let old_ticket = self.ticket_in(kind);
        let is_first = old_ticket.is_some() || !self.holds(message.to, kind);
        let ticket = old_ticket.unwrap_or_else(|| self.ticket());
        self.push_deferred(ticket, message);
        if !is_first {
            return false;
        }
        let module = self.row(handle).summary.module;
        let bytes = self.state.write(&layout::shortage(message.to, kind as u8), &(shortage, module));
        self.charge_row(message.to.tenant, bytes);
        old_ticket.is_none()
    }

    /// Defers or holds a message that has just been taken, if it must follow one that is deferred, or is a suspended tenant's timer.
    /// Returns whether it has.
    #[inline]
    pub(crate) fn defer_behind(&mut self, handle: CellHandle, message: &Message) -> bool {
        if !self.is_behind(handle, message) {
            return false;
        }
        let may_defer = match message.body {
            Body::Timer { .. } => true,
            Body::Answer { .. } => {
                message.return_stack.is_empty()
                    && !self.holds(message.to, Kind::Step)
                    && self.account_of(handle).can_store(storage_bytes(message))
            }
            Body::Call { .. } | Body::Client(_) => false,
        };
        if may_defer {
            self.free_quota_of(handle, message);
            let ticket = self.ticket();
            self.push_deferred(ticket, message);
        } else {
            self.hold_step(message);
        }
        true
    }

    /// Rule `messages.order`.
    fn is_behind(&mut self, handle: CellHandle, Message { to, body, .. }: &Message) -> bool {
        match body {
            Body::Timer { .. } => {
                self.ticket_in(Kind::Timer).is_none()
                    && (self.account_of(handle).controls.is_suspended || self.holds(*to, Kind::Timer))
            }
            // It runs no handler, and may free the very room that the others wait for.
            Body::Answer { handler, .. } if handler.is_empty() => false,
            Body::Answer { from, .. } | Body::Call { from, .. } => {
                from.is_manager()
                    && self.holds(*to, Kind::Callback)
                    && self.ticket_in(Kind::Callback).is_none()
                    && self.queues.running.source.place().is_none()
            }
            Body::Client(_) => false,
        }
    }

    /// The ticket of the message that was last taken, if it came from a queue of that kind.
    pub(crate) fn ticket_in(&self, queue: Kind) -> Option<u64> {
        match self.queues.running.source {
            Source::Held { kind, ticket } if kind == queue => Some(ticket),
            _ => None,
        }
    }

    fn push_deferred(&mut self, ticket: u64, message: &Message) {
        self.usage_mut(message.to.tenant).storage_bytes += storage_bytes(message);
        self.push_held(queue_of(message), ticket, message);
    }

    /// Counts a message that has left its queue as it was counted in the inbox.
    pub(crate) fn resume(&mut self, handle: CellHandle, kind: Kind, message: &Message) {
        self.state.delete(&layout::shortage(message.to, kind as u8));
        self.queues.retries.insert((message.to, kind), Retry::Used);
        if let Body::Answer { from, .. } = message.body {
            let usage = self.usage_mut(message.to.tenant);
            usage.storage_bytes = usage.storage_bytes.saturating_sub(storage_bytes(message));
            self.occupy(handle, from.subnet, &message.return_stack);
        }
    }

    /// Whether the first message of the cell's queue must go on waiting for what it lacked.
    pub(crate) fn is_blocked(&mut self, handle: CellHandle, kind: Kind) -> bool {
        match self.queues.retries.get(&(self.id(handle), kind)) {
            Some(Retry::Forced) => false,
            Some(Retry::IfShortageHasPassed) => self.is_short(handle, kind),
            Some(Retry::Used) | None => {
                self.state.get(&layout::shortage(self.id(handle), kind as u8)).is_some()
            }
        }
    }

    /// A shortage that another module met says nothing of this one.
    fn is_short(&mut self, handle: CellHandle, kind: Kind) -> bool {
        let row = self.state.read::<(Shortage, Hash)>(&layout::shortage(self.id(handle), kind as u8));
        // A deleted cell drops its timers, and its answers overdraw.
        match row.filter(|(_, module)| *module == self.row(handle).summary.module && !self.is_deleted(handle))
        {
            Some((Shortage::Storage { bytes }, _)) => !self.account_of(handle).can_store(bytes),
            Some((Shortage::Room { subnet, calls }, _)) => !self.has_room_for(handle, subnet, calls),
            None => false,
        }
    }

    /// Gives a turn to the tenant's cells whose shortages have passed.
    ///
    /// What a handler needs may change with its store or with the time, so now and then one cell is retried whatever it lacked.
    /// It is then the only one, so no other can keep taking the room that it waits for.
    pub(crate) fn wake_deferred(&mut self, tenant: TenantId, kind: Kind) {
        let (key, now) = (layout::sweep(tenant, kind as u8), self.router.counters.running);
        let (stored, forces_at) = (self.state.read(&key), now + FORCED_RETRY_INTERVAL);
        let mut sweep = stored.unwrap_or(Sweep { last_checked: 0, last_forced: 0, forces_at });
        if now < sweep.forces_at {
            sweep.last_checked = self.check_shortages(tenant, kind, sweep.last_checked);
        } else if let Some(cell) = self.next_holding(tenant, kind, sweep.last_forced) {
            (sweep.last_forced, sweep.forces_at) = (cell.number, forces_at);
            self.offer_retry(cell, kind, Retry::Forced);
        }
        if stored != Some(sweep) {
            self.state.write(&key, &sweep);
        }
    }

    /// Goes round the cells once at most, from the one after `last`. Returns the last that it looked at.
    fn check_shortages(&mut self, tenant: TenantId, kind: Kind, mut last: u32) -> u32 {
        let (mut first, mut woken, mut skipped) = (None, 0, 0);
        while woken < HELD_CELLS_WOKEN_MAX
            && skipped < DEFERRED_CELLS_SKIPPED_MAX
            && let Some(cell) = self.next_holding(tenant, kind, last).filter(|cell| first != Some(*cell))
        {
            (first, last) = (first.or(Some(cell)), cell.number);
            self.charge(tenant, LOOKUP_GAS);
            if self.open_cell(cell).is_none_or(|handle| self.is_short(handle, kind)) {
                skipped += 1;
            } else {
                woken += 1;
                self.offer_retry(cell, kind, Retry::IfShortageHasPassed);
            }
        }
        last
    }

    fn offer_retry(&mut self, cell: CellId, kind: Kind, retry: Retry) {
        self.queues.retries.insert((cell, kind), retry);
        self.open_cell(cell).into_iter().for_each(|handle| self.wake_as_backlog(handle));
    }
}
