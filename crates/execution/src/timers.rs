//! Timers, kept for each tenant in order of their time (rule W1).

use tess_protocol::{CellId, TenantId, Time};
use tess_routing::layout::{self, Rows};
use tess_routing::{Body, Message, Name, Slot, Traffic, WayBack, count_timers, timer_bytes};

use crate::sandbox::Timer;
use crate::world::charge_for_row;

/// How many of one tenant's timers a block moves into inboxes.
const RELEASED_MAX: usize = 1_024;

type Row = (Time, CellId, Name, Vec<u8>);

/// Its storage has been counted already.
pub(crate) fn set(traffic: &mut Traffic, slot: Slot, Timer { at, handler, args }: Timer) {
    let cell = traffic.id(slot);
    count(traffic, cell, &handler, 1);
    let key = layout::timer(cell.tenant, at, traffic.ticket());
    traffic.state.write(&key, &(at, cell, handler, args));
    let usage = traffic.usage_mut(cell.tenant);
    usage.next_timer = Some(usage.next_timer.map_or(at, |next| next.min(at)));
}

/// Rule `types.upgrade`. Counts a timer that has been set (1) or has run (-1).
pub(crate) fn count(traffic: &mut Traffic, cell: CellId, handler: &str, change: i64) {
    let key = layout::timer_count(cell, handler);
    charge_for_row(traffic, cell, &key, |state| count_timers(state, &key, change));
}

/// A congested tenant's timers stay where they are from the first whose cell is loaded.
pub(crate) fn release_due(traffic: &mut Traffic) {
    let (router, now) = (traffic.router(), traffic.time());
    let due = router.accounts().filter(|(_, account)| account.usage.next_timer.is_some_and(|at| at <= now));
    let due: Vec<_> = due.filter(|(_, account)| !account.controls.is_suspended).map(|(id, _)| id).collect();
    for tenant in due {
        traffic.usage_mut(tenant).next_timer = release(traffic, tenant);
    }
}

/// Returns the time of the first timer that is left.
fn release(traffic: &mut Traffic, tenant: TenantId) -> Option<Time> {
    let (mut released, is_congested) = (0, traffic.router().is_congested(tenant));
    loop {
        let (key, (at, to, handler, args)) = traffic.state.first::<Row>(layout::timers(tenant))?;
        let is_loaded =
            |traffic: &mut Traffic| traffic.open_cell(to).is_some_and(|slot| !traffic.is_light(slot));
        if at > traffic.time() || released == RELEASED_MAX || (is_congested && is_loaded(traffic)) {
            return Some(at);
        }
        released += 1;
        traffic.state.delete(&key);
        traffic.charge_row(tenant, timer_bytes(&handler, &args));
        traffic.deliver(Message { to, body: Body::Timer { handler, args }, way_back: WayBack::default() });
    }
}
