//! When a cell's message may send without room (rules `waiting.cells`, `waiting.callbacks` and `quota.late-sends`).
//!
//! Such a message holds room while it waits for room, so it cannot always wait. Every limit here is tested before a handler runs, and
//! decides only whether it runs now or later. None refuses a send in the last run, which would lose the handler.
//!
//! **`quota.late-sends`.** The handler of an answer, or of a call that follows one, may be told of no room
//! and then not commit. It never fails for that. Unless it waits (`waiting.callbacks`, `waiting.ceiling`), it
//! runs again at once, and its sends then overdraw, even under a suspension.
//!
//! **`waiting.free-turns`.** Places may be parked on other subnets, where `waiting.parked` cannot count them.
//! So a tenant's oldest message from a cell has a *free turn* in every block with gas for it, and its sends
//! then need no room. There is one such message towards each subnet, and on each of the terms
//! (`waiting.terms`).
//!
//! - That subnet must owe no acknowledgement, or the block must have heard from it. In an outage, or once the
//!   cell or tenant has overdrawn by 64 calls, the message must have waited 10 s.
//! - A stuck tenant gets no free turn, unless all its places towards that subnet are parked here, and its
//!   cells' messages wait for no other subnet.
//! - Under a suspension, a callback gets one only if a call or an awaited answer is behind it.
//!
//! **`waiting.ceiling`.** Handlers could multiply their calls without end. So a handler begins to overdraw
//! only while its tenant's overdrafts, parked places included, add up to less than a *ceiling*. Otherwise it
//! waits, even if it is awaited.
//!
//! ```text
//! base    = 4 × the tenant's quota + 16,384
//! ceiling = base + its parked places, up to 262,144
//!           + 32,768 for each of 10 s, 20 s, 40 s, ... that the message has waited
//! ```
//!
//! After 10 s all 262,144 are granted, except to a call with no answer behind it. So nothing is dropped, and
//! such handlers pass the base by 720,896 calls in a day, and by 1.2 million in a century. An upgrade of the
//! cell ends them, and a higher quota speeds up an honest fan-out.

use std::time::Duration;

use tess_protocol::{Caller, CellId, SubnetId, TenantId};

use super::place::{ANSWERS, AWAITED, Need, Place, Role};
use crate::bounds::{CEILING_STEP, FREE_TURN_AFTER, PARKED_PLACES_MAX, PROMPT_OVERDRAFT_MAX};
use crate::{BlockContext, CellHandle, Message};

/// What becomes of a cell's message whose handler has given up for want of room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// It runs again at once, and may send without room.
    Overdraw,
    Wait,
    /// Only for a call, which has changed nothing yet.
    Fail,
}

/// What a message was allowed when it left its line. It is not judged again, since its leaving changes the counts.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Permit {
    #[default]
    None,
    Towards(SubnetId),
    FreeTurn,
}

/// A cell's message that lacks room, whether it is in a line or has just been run and undone.
#[derive(Clone, Copy)]
pub(super) struct Waiter {
    handle: CellHandle,
    from: CellId,
    role: Role,
    ticket: u64,
    waited: Duration,
    is_in_line: bool,
}

impl BlockContext {
    /// `None` unless the place is of a cell's message.
    pub(super) fn waiter(&self, handle: CellHandle, ticket: u64, place: Place) -> Option<Waiter> {
        let Caller::Cell(from) = place.sender else { return None };
        let waited = self.router.counters.running.since(place.since);
        Some(Waiter { handle, from, role: place.role, ticket, waited, is_in_line: true })
    }

    /// For the message that was last begun, whose run has been undone.
    pub fn remedy(&self, message: &Message, need: Need) -> Remedy {
        let handle = self.cells.find(message.to).expect("the cell has taken the message");
        let Some(from) = message.author() else { return Remedy::Fail };
        let (running, subnet) = (&self.queues.running, self.router.destination(need.subnet));
        let (need, place) = (Need { subnet, ..need }, running.source.place());
        let waiter = Waiter {
            handle,
            from,
            role: Role::of(message),
            ticket: running.source.ticket().unwrap_or(0),
            waited: place.map_or(Duration::ZERO, |(_, it)| self.router.counters.running.since(it.since)),
            is_in_line: false,
        };
        let is_permitted = match place.map(|_| running.permit).unwrap_or_default() {
            Permit::None => false,
            Permit::Towards(permitted) => permitted == subnet,
            Permit::FreeTurn => self.free_turn_covers(waiter, subnet),
        };
        if is_permitted || self.has_room_as(waiter, need) || self.may_overdraw(waiter, need) {
            Remedy::Overdraw
        } else if self.waits_in_vain(waiter, need) {
            Remedy::Fail
        } else {
            Remedy::Wait
        }
    }

    /// What the first message of a line is allowed, if it need wait no longer. This must never be laxer than
    /// [`BlockContext::remedy`], or the message would be run and undone until the block's gas was gone.
    pub(super) fn permit(&self, waiter: Waiter, need: Need) -> Option<Permit> {
        if self.has_free_turn(waiter, need.subnet) {
            Some(Permit::FreeTurn)
        } else if self.may_overdraw(waiter, need) {
            Some(Permit::Towards(need.subnet))
        } else {
            (self.has_room_as(waiter, need) || self.waits_in_vain(waiter, need)).then_some(Permit::None)
        }
    }

    /// Rule `waiting.free-turns`. Whether chains that an outage has stopped may hold the tenant's room towards that subnet.
    pub(super) fn is_stuck(&self, tenant: TenantId, subnet: SubnetId) -> bool {
        let (router, waiting) = (&self.router, &self.router.waiting);
        let is_local_circle = || {
            let parked = waiting.parked.of_tenant(tenant, subnet).all;
            router.account(tenant).is_some_and(|it| it.usage.in_flight.towards(subnet) <= parked)
                && waiting.cells_wait_only_for(CellId::manager(router.here, tenant), subnet)
        };
        self.queues.outage.is_some_and(|outage| outage.stops(tenant)) && !is_local_circle()
    }

    /// An answer frees its own place before its handler runs.
    fn own_place(&self, waiter: Waiter, subnet: SubnetId) -> u64 {
        let Waiter { from, role, is_in_line, .. } = waiter;
        (is_in_line && role == Role::Callback && self.router.destination(from.subnet) == subnet).into()
    }

    fn has_room_as(&self, waiter: Waiter, Need { subnet, calls, .. }: Need) -> bool {
        self.has_room_after_freeing(waiter.handle, subnet, calls, self.own_place(waiter, subnet))
    }

    fn waits_in_vain(&self, waiter: Waiter, need: Need) -> bool {
        waiter.role == Role::Call && self.is_in_vain(waiter.handle, need.subnet, need.calls)
    }

    fn holds_up(&self, waiter: Waiter, roles: &[Role]) -> bool {
        self.router
            .waiting
            .holds_up((self.id(waiter.handle), Caller::Cell(waiter.from), waiter.ticket), roles)
    }

    /// Outside a free turn.
    fn may_overdraw(&self, waiter: Waiter, need @ Need { subnet, calls, .. }: Need) -> bool {
        let Waiter { handle, role, waited, .. } = waiter;
        let has_double_room =
            || self.has_double_room_for(handle, subnet, calls, self.own_place(waiter, subnet));
        let (is_popular, is_overdue) = (!self.is_in_vain(handle, subnet, 1), waited >= FREE_TURN_AFTER);
        let has_reason = match role {
            Role::Answer | Role::LaterCall => true,
            Role::Call => {
                is_popular
                    && self.holds_up(waiter, ANSWERS)
                    && (has_double_room() || self.has_room_but_for_parked(waiter, need))
            }
            Role::Callback => {
                self.is_deleted(handle)
                    || calls > self.least_quota(handle)
                    || self.holds_up(waiter, AWAITED) && has_double_room()
                    || is_popular
                        && (is_overdue || self.holds_up(waiter, ANSWERS))
                        && self.has_room_but_for_parked(waiter, need)
            }
        };
        has_reason && self.is_below_ceiling(waiter)
    }

    /// Rule `waiting.parked`. Whether there would be room, but for the places that waiting messages hold.
    fn has_room_but_for_parked(&self, waiter: Waiter, Need { subnet, calls, .. }: Need) -> bool {
        let (cell, parked) = (self.id(waiter.handle), &self.router.waiting.parked);
        // A call that waits may be waiting for an outage, and must then hold its sender back.
        let skips_calls = waiter.role == Role::Callback
            && waiter.waited >= FREE_TURN_AFTER
            && !self.is_stuck(cell.tenant, subnet);
        let uncounted = [parked.of_cell(cell, subnet), parked.of_tenant(cell.tenant, subnet)]
            .map(|places| if skips_calls { places.all } else { places.answers });
        self.fits(waiter.handle, subnet, calls.min(self.least_quota(waiter.handle)), 1, uncounted)
    }

    /// Rule `waiting.free-turns`.
    fn has_free_turn(&self, waiter: Waiter, subnet: SubnetId) -> bool {
        let Waiter { handle, role, waited, .. } = waiter;
        // It takes a while to find an outage, and to hear whose chains it stops.
        let is_prompt = || self.queues.outage.is_none() && self.overdraft(handle) < PROMPT_OVERDRAFT_MAX;
        // A suspended tenant's callbacks could otherwise go on asking for more.
        let may_call_back =
            || !self.account_of(handle).controls.is_suspended || self.holds_up(waiter, AWAITED);
        self.queues.free_turns.contains(&(self.id(handle), (subnet, None)))
            && (role != Role::Callback || may_call_back())
            && (waited >= FREE_TURN_AFTER || is_prompt())
            && self.free_turn_covers(waiter, subnet)
            && self.is_below_ceiling(waiter)
    }

    fn free_turn_covers(&self, waiter: Waiter, subnet: SubnetId) -> bool {
        !self.router.is_in_trouble(subnet)
            && !self.waits_in_vain(waiter, Need { subnet, calls: 1, origin: None })
    }

    /// Rule `waiting.ceiling`. It rises with the logarithm of the wait. So no count keeps a message waiting for ever, and yet handlers that
    /// multiply without end gain next to nothing.
    fn is_below_ceiling(&self, waiter: Waiter) -> bool {
        let periods = waiter.waited.as_secs() / FREE_TURN_AFTER.as_secs();
        let steps = periods.checked_ilog2().map_or(0, |doublings| u64::from(doublings) + 1);
        let parked = if steps > 0 && (waiter.role != Role::Call || self.holds_up(waiter, ANSWERS)) {
            // The cell's calls may be parked on another subnet, where this one cannot count them.
            PARKED_PLACES_MAX
        } else {
            self.router.waiting.parked.total(self.id(waiter.handle).tenant) + u64::from(!waiter.is_in_line)
        };
        self.account_of(waiter.handle).is_below_ceiling(parked.min(PARKED_PLACES_MAX) + steps * CEILING_STEP)
    }
}
