//! Messages that wait: any for room (rules `quota.waiting`, `waiting.cells` and `waiting.callbacks`), and another tenant's call for its turn to be forwarded (rule `quota.paced`).
//!
//! Such a message has been run and undone. Its sender's later messages to the cell wait behind it, and all others go past.
//! This file puts messages in their lines, and takes them out.
//!
//! **`quota.waiting`.** `Busy` uses up a nonce, so it is not for a subnet that is merely popular. Towards
//! such a subnet, a client's call without room is undone, leaves no trace in `seq`, and *waits*. Only that
//! client's later calls to the cell wait behind it.
//!
//! The call runs again when there is room or trouble, or when waiting is in vain. It then takes what room
//! there is, or fails. Waiting is in vain if the tenant is suspended, its storage stops new chains, the call
//! needs over a whole quota, or 10 minutes of running time have passed.
//!
//! - *Order.* A cell's calls get room towards a subnet in their order of acceptance. A freed place is offered
//!   to the tenant's cells in turn. A call that has lost a turn ignores reserves and order. It has lost one
//!   if it was first when a place was taken for another tenant's chain or for a cell's call that had waited,
//!   or if its turn has come towards two subnets in succession.
//! - *Reserves.* Clients' calls leave the last eighth of a cell's quota to handlers that cannot wait. A
//!   cell's *share* is a quarter of the tenant's quota divided by its cells, and at least 1. Once a cell has
//!   its share in flight, clients' calls also leave the tenant's last quarter. Once it has that in flight to
//!   an overdrawn subnet, they stop at half of `quota.overdrawn`. No reserve applies towards a subnet in
//!   trouble, so `Busy` always means a full quota.
//! - *Probes.* An awaited subnet that owes nothing, and has been silent for 2 s, is sent an empty slice.
//!
//! **`waiting.cells`.** Another cell's call waits too, with that cell's later messages behind it. It keeps to
//! no reserve, and time alone does not fail it. While an answer waits behind it, it has twice the quotas.
//!
//! **`waiting.callbacks`.** A *callback* is an answer with an empty return stack. One that is told of no
//! room, and does not commit, waits as a cell's call does. It also waits for a subnet in trouble.
//!
//! - It keeps its place in its cell's quota, so that cell's new chains stop before callbacks pile up. It
//!   gives up its place in its tenant's quota, so that no other cell's chains stop, until the tenant is
//!   524,288 past the base of `waiting.ceiling`.
//! - It has twice the quotas if a call or an awaited answer is behind it. It overdraws at once if it needs
//!   over a whole quota, or its cell is deleted.
//!
//! **`waiting.retry`.** A waiting callback runs again when it is first in line and its cell's module has
//! changed. Every 5 s of running time, one of each tenant's runs again regardless, in turn.
//!
//! **`waiting.terms`.** These rules depend on a message's *terms*: what it is, and what is behind it. So
//! messages from different cells stand in one line only if their terms are the same. Among the messages that
//! block others, the one that needs least room is also retried.

mod index;
mod overdraft;
mod parked;
mod place;
mod wake;

use tess_protocol::{Caller, CellId, SubnetId, TenantId};

pub(crate) use self::index::Waiting;
pub(crate) use self::overdraft::Permit;
pub use self::overdraft::Remedy;
pub use self::place::Need;
use self::place::{ANSWERS, Role};
pub(crate) use self::place::{Line, Place, Rank, Room};
pub(crate) use self::wake::retry_round;
use crate::bounds::{CELL_WAITING_CALLS_MAX, TENANT_WAITING_CALLS_MAX, WAITING_CALLS_MIN, WAITING_MAX};
use crate::layout::{self, Rows, numbered};
use crate::queues::held::Kind;
use crate::queues::inbox::QueueId;
use crate::{BlockContext, Body, CellHandle, Message, ReturnStack};

/// `None` for a message that never waits. An answer without a handler shows no order, and may free the very room that is awaited.
fn sender(message: &Message) -> Option<Caller> {
    match &message.body {
        Body::Client(call) => Some(Caller::Client(call.sender())),
        Body::Answer { handler, .. } if handler.is_empty() => None,
        _ => message.author().map(Caller::Cell),
    }
}

/// Where the message that was last taken came from.
#[derive(Clone, Copy, Default)]
pub(crate) enum Source {
    #[default]
    Inbox,
    /// With its number, which it keeps if it must wait again.
    Waiting(u64, Place),
    Held {
        kind: Kind,
        ticket: u64,
    },
}

impl Source {
    /// The ticket with which the message left the inbox, if it has since waited or been held.
    fn ticket(self) -> Option<u64> {
        match self {
            Self::Waiting(ticket, _) | Self::Held { ticket, .. } => Some(ticket),
            Self::Inbox => None,
        }
    }

    pub(crate) fn place(self) -> Option<(u64, Place)> {
        if let Self::Waiting(number, place) = self { Some((number, place)) } else { None }
    }

    /// The ticket with which the message stood in a line that is paced, or else one above all others.
    pub(crate) fn turn(self) -> u64 {
        self.place().filter(|(_, it)| it.is_paced()).map_or(u64::MAX, |(number, it)| it.rank(number).1)
    }
}

impl BlockContext {
    /// Rule `quota.trial`. Whether so many calls wait that a new one to this cell is accepted only if it need not.
    pub(crate) fn has_many_waiting(&self, cell: CellId) -> bool {
        let of_cell = self.router.waiting.cells.get(&cell).map_or(0, |cell| cell.clients_calls);
        !cell.is_manager() && self.are_many_waiting(cell.tenant, of_cell)
    }

    /// The same for any of the tenant's cells for which so many wait.
    pub(crate) fn are_many_waiting(&self, tenant: TenantId, of_cell: u64) -> bool {
        let Some(of_tenant) = self.router.waiting.clients_calls.get(&tenant) else { return false };
        let bound = |quota: u32, most| u64::from(quota).clamp(WAITING_CALLS_MIN, most);
        self.router.account(tenant).map(|account| account.terms.quotas).is_some_and(|quotas| {
            of_cell >= bound(quotas.cell_calls_in_flight, CELL_WAITING_CALLS_MAX)
                || *of_tenant >= bound(quotas.calls_in_flight, TENANT_WAITING_CALLS_MAX)
        })
    }

    /// Rule `messages.order`. A message keeps one ticket as it goes between the calls that wait and the held steps, so each of those
    /// can tell which of a sender's is the older.
    pub(crate) fn ticket_of_taken(&mut self) -> u64 {
        self.queues.running.source.ticket().unwrap_or_else(|| self.ticket())
    }

    /// Keeps a message that has just been taken, if an earlier one of its sender's waits. Returns whether it has.
    #[inline]
    pub fn wait_behind(&mut self, message: &Message) -> bool {
        let (waiting, source) = (&self.router.waiting, self.queues.running.source);
        let is_behind = |sender| waiting.is_behind(message.to, sender, source.ticket().unwrap_or(u64::MAX));
        if waiting.cells.is_empty() || !sender(message).is_some_and(is_behind) {
            return false;
        }
        self.wait(message, None);
        true
    }

    /// Rule `quota.paced`. What another tenant's call that is running must wait for, if it may not be forwarded to that subnet now.
    pub fn awaited_turn(
        &mut self,
        handle: CellHandle,
        subnet: SubnetId,
        return_stack: &ReturnStack,
    ) -> Option<Need> {
        let (tenant, subnet) = (self.id(handle).tenant, self.router.destination(subnet));
        let origin = return_stack.origin_other_than(tenant)?;
        let rank = (self.is_late(tenant, return_stack, subnet), self.queues.running.source.turn());
        self.is_paced(handle, origin, subnet, rank).then_some(Need { subnet, calls: 1, origin: Some(origin) })
    }

    /// Whether the client's call that is running must wait for that room, rather than take it or fail. `counted` of those calls
    /// have been given to [`BlockContext::occupy`] already.
    pub fn must_wait(&self, handle: CellHandle, need: Need, counted: u32) -> bool {
        self.client_lacks(handle, need, counted, self.queues.running.source.place())
    }

    /// Whether the message that was last taken has waited.
    pub fn has_waited(&self) -> bool {
        self.queues.running.source.place().is_some()
    }

    fn module_mark(&self, handle: CellHandle) -> [u8; 4] {
        std::array::from_fn(|index| self.row(handle).summary.module.0[index])
    }

    /// `waited` is the call's number and place, unless it is new.
    fn client_lacks(
        &self,
        handle: CellHandle,
        need: Need,
        counted: u32,
        waited: Option<(u64, Place)>,
    ) -> bool {
        let (number, place) = (waited.map_or(u64::MAX, |it| it.0), waited.map(|it| it.1));
        let subnet = self.router.destination(need.subnet);
        let is_long_ago = |time| self.router.counters.running.since(time) >= WAITING_MAX;
        if place.is_some_and(|it| is_long_ago(it.since)) {
            // Rule `waiting.outage`. An outage may cost time, but must not fail a call that does not need that subnet.
            return !is_long_ago(self.account_of(handle).usage.stuck_at)
                && self.waits_for_room(handle, need, counted, None);
        }
        let has_lost_its_turn = place.is_some_and(|it| {
            if it.waits_for_another_than(subnet) { it.has_changed_lines } else { it.is_overtaken }
        });
        self.waits_for_room(handle, need, counted, (!has_lost_its_turn).then_some(number))
    }

    /// Rule `quota.waiting`. Call it for each send in another tenant's chain, or for a cell's call that has waited. Those keep to no reserve,
    /// so the cell's clients would otherwise never get a place.
    pub(crate) fn note_overtaking(&mut self, cell: CellId, subnet: SubnetId) {
        let first = self.router.waiting.first_in_line(cell, (self.router.destination(subnet), None));
        let Some((number, place)) = first.filter(|(_, place)| !place.is_overtaken) else { return };
        self.change_place(number, place, Place { is_overtaken: true, ..place });
    }

    /// Rule `quota.paced`. The caller's call that waits at the cell for that room need no longer wait as a late cell's does.
    pub(crate) fn note_caught_up(&mut self, cell: CellId, caller: CellId, room: Room) {
        let first = self.router.waiting.cells.get(&cell).and_then(|it| it.first_of(Caller::Cell(caller)));
        if let Some((number, place)) = first.filter(|(_, place)| place.paced.0 && place.line() == Some(room))
        {
            self.change_place(number, place, Place { paced: (false, place.paced.1), ..place });
        }
    }

    fn change_place(&mut self, number: u64, old: Place, new: Place) {
        let bytes = self.state.write(&numbered(layout::waiting_places(), number), &new);
        self.charge_row(new.cell.tenant, bytes);
        self.router.waiting.remove(number, old);
        self.router.waiting.insert(number, new);
    }

    /// Keeps the message that was last taken until there is that room. It must not have been counted in its cell's `seq`.
    pub fn wait(&mut self, message: &Message, need: Option<Need>) {
        let sender = sender(message).expect("the message can wait");
        let (number, before) = (self.ticket_of_taken(), self.queues.running.source.place().map(|(_, it)| it));
        let need = need.map(|need| Need { subnet: self.router.destination(need.subnet), ..need });
        let changes_lines = need.zip(before).is_some_and(|(need, it)| it.waits_for_another_than(need.subnet));
        let paced = need.filter(|need| need.origin.is_some()).map_or(Rank::default(), |need| {
            (self.is_late(message.to.tenant, &message.return_stack, need.subnet), self.ticket())
        });
        let role = Role::of(message);
        let retried = self.cells.find(message.to).filter(|_| role != Role::Call);
        let place = Place {
            paced,
            role,
            module: retried.map(|handle| self.module_mark(handle)).unwrap_or_default(),
            cell: message.to,
            sender,
            need,
            since: before.map_or(self.router.counters.running, |it| it.since),
            has_changed_lines: changes_lines || before.is_some_and(|it| it.has_changed_lines),
            is_overtaken: !changes_lines && before.is_some_and(|it| it.is_overtaken),
        };
        let bytes = self.state.write(&numbered(layout::waiting_places(), number), &place)
            + self.state.write(&numbered(layout::waiting_calls(), number), message);
        self.charge_row(message.to.tenant, bytes);
        self.router.waiting.insert(number, place);
    }

    /// What the first message of a line is allowed, if it need wait no longer.
    fn readiness(&self, handle: CellHandle, number: u64, place: Place) -> Option<Permit> {
        let Some(need) = place.need else {
            // Rules `family.restored` and `restore.gate`.
            let is_held = self.router.suspects_restore
                && place.cell.is_manager()
                && (place.is_from_a_cell() || self.router.is_judging_restore());
            return (!is_held).then_some(Permit::None);
        };
        let must_wait = match (need.origin, self.waiter(handle, number, place)) {
            // It will fail without running.
            _ if self.is_deleted(handle) && !ANSWERS.contains(&place.role) => false,
            (Some(origin), _) => self.is_paced(handle, origin, need.subnet, place.rank(number)),
            (None, None) => self.client_lacks(handle, need, 0, Some((number, place))),
            (None, Some(waiter)) => {
                // Rule `waiting.retry`.
                let is_upgraded = place.role != Role::Call && place.module != self.module_mark(handle);
                return self.permit(waiter, need).or(is_upgraded.then_some(Permit::None));
            }
        };
        (!must_wait).then_some(Permit::None)
    }

    /// The cell's oldest call that is first in a line, and need wait no longer. It goes ahead of the inbox, but another
    /// tenant's only if its queue is due as soon as the `next`.
    fn first_ready(&self, handle: CellHandle, next: Option<QueueId>) -> Option<(u64, Place)> {
        let cell = self.router.waiting.cells.get(&self.id(handle))?;
        let inbox = &self.row(handle).inbox;
        let is_ready = |(number, place): &(u64, Place)| {
            (!place.is_visitors() || next.is_none_or(|next| inbox.due(place.queue()) <= inbox.due(next)))
                && self.readiness(handle, *number, *place).is_some()
        };
        let retried = self.queues.retried_callbacks.get(&self.id(handle));
        let retried =
            retried.and_then(|&(line, number)| self.router.waiting.in_line(self.id(handle), line, number));
        // Rule `restore.gate`. A client's call fails, though a cell's request before it in the line goes on waiting.
        let is_gated = self.router.knows_restore && self.id(handle).is_manager();
        let line = cell.lines.get(&None).filter(|_| is_gated);
        let client = line.and_then(|it| it.values().find(|(_, place)| !place.is_from_a_cell())).copied();
        cell.candidates().chain(client).filter(is_ready).chain(retried).min_by_key(|(number, _)| *number)
    }

    pub(crate) fn has_ready(&self, handle: CellHandle) -> bool {
        !self.router.waiting.cells.is_empty() && self.first_ready(handle, None).is_some()
    }

    pub(crate) fn take_ready(&mut self, handle: CellHandle, next: Option<QueueId>) -> Option<Message> {
        let (number, place) = self.first_ready(handle, next)?;
        self.queues.running.permit = self.readiness(handle, number, place).unwrap_or_default();
        if let Some(room) = place.line().filter(|_| self.queues.running.permit == Permit::FreeTurn) {
            self.queues.free_turns.remove(&(place.cell, room));
        }
        if self.queues.retried_callbacks.get(&place.cell) == Some(&(place.line(), number)) {
            self.queues.retried_callbacks.remove(&place.cell);
        }
        self.router.waiting.remove(number, place);
        self.begin_turn(handle, place.queue(), Source::Waiting(number, place));
        let key = numbered(layout::waiting_calls(), number);
        let message = self.state.read(&key);
        self.state.delete(&key);
        self.state.delete(&numbered(layout::waiting_places(), number));
        self.charge_row(place.cell.tenant, 0);
        message
    }
}
