//! Timers, kept for each tenant in order of their time (rule W1).

use tess_protocol::{CellId, TenantId, Time};
use tess_routing::layout::{self, Rows};
use tess_routing::{Body, Message, Name, Slot, Traffic, WayBack};

use crate::sandbox::Timer;

/// How many of one tenant's timers a block moves into inboxes.
const RELEASED_MAX: usize = 1_024;
/// What a timer counts for in its tenant's storage, beyond its handler's name and its arguments.
const TIMER_ROW_BYTES: u64 = 64;

type Row = (Time, CellId, Name, Vec<u8>);

pub(crate) fn storage_bytes(handler: &str, args: &[u8]) -> u64 {
    TIMER_ROW_BYTES + (handler.len() + args.len()) as u64
}

/// Its storage has been counted already.
pub(crate) fn set(traffic: &mut Traffic, slot: Slot, Timer { at, handler, args }: Timer) {
    let cell = traffic.id(slot);
    let key = layout::timer(cell.tenant, at, traffic.ticket());
    traffic.state.write(&key, &(at, cell, handler, args));
    let usage = traffic.usage_mut(cell.tenant);
    usage.next_timer = Some(usage.next_timer.map_or(at, |next| next.min(at)));
}

/// A congested tenant's timers stay where they are from the first whose cell is loaded, and so go on counting against its storage.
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
        let bytes = storage_bytes(&handler, &args);
        traffic.charge_row(tenant, bytes);
        let usage = traffic.usage_mut(tenant);
        usage.storage_bytes = usage.storage_bytes.saturating_sub(bytes);
        traffic.deliver(Message { to, body: Body::Timer { handler, args }, way_back: WayBack::default() });
    }
}
