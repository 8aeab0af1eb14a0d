//! Timers, kept for each tenant in order of their time (rule `timers.due`).
//!
//! **`timers.due`.** A timer joins its inbox in the first block that has reached its time, with ties in the
//! order set. A block releases 1,024 timers for each tenant. For a congested tenant it stops at the first
//! cell that is not lightly loaded. Until it runs, a timer counts as storage.

use tess_protocol::{CellId, TenantId, Time};
use tess_routing::layout::{self, Rows};
use tess_routing::{BlockContext, Body, CellHandle, Message, Name, ReturnStack, count_timers, timer_bytes};

use crate::host_context::charge_for_row;
use crate::sandbox::Timer;

/// How many of one tenant's timers a block moves into inboxes.
const RELEASED_MAX: usize = 1_024;

pub(crate) type TimerRow = (Time, CellId, Name, Vec<u8>);

/// Its storage has been counted already.
pub(crate) fn set(ctx: &mut BlockContext, handle: CellHandle, Timer { at, handler, args }: Timer) {
    let cell = ctx.id(handle);
    count(ctx, cell, &handler, 1, at);
    let key = layout::timer(cell.tenant, at, ctx.ticket());
    ctx.state.write(&key, &(at, cell, handler, args));
    let usage = ctx.usage_mut(cell.tenant);
    usage.next_timer = Some(usage.next_timer.map_or(at, |next| next.min(at)));
}

/// Call it for a timer that has run, or has been dropped.
pub(crate) fn uncount(ctx: &mut BlockContext, cell: CellId, handler: &str) {
    count(ctx, cell, handler, -1, Time::NEVER);
}

pub(crate) fn ticket_in(key: &[u8]) -> u64 {
    key.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// Rule `types.upgrade`.
fn count(ctx: &mut BlockContext, cell: CellId, handler: &str, change: i64, earliest: Time) {
    let key = layout::timer_count(cell, handler);
    charge_for_row(ctx, cell, &key, |state| count_timers(state, &key, change, earliest));
}

/// A congested tenant's timers stay where they are from the first whose cell is loaded.
pub(crate) fn release_due(ctx: &mut BlockContext) {
    let (router, now) = (ctx.router(), ctx.time());
    let due = router.accounts().filter(|(_, account)| account.usage.next_timer.is_some_and(|at| at <= now));
    let due: Vec<_> =
        due.filter(|(_, it)| !it.controls.is_suspended && !it.is_importing).map(|(id, _)| id).collect();
    for tenant in due {
        ctx.usage_mut(tenant).next_timer = release(ctx, tenant);
    }
}

/// Returns the time of the first timer that is left.
fn release(ctx: &mut BlockContext, tenant: TenantId) -> Option<Time> {
    let (mut released, is_congested) = (0, ctx.router().is_congested(tenant));
    loop {
        let (key, (at, to, handler, args)) = ctx.state.first::<TimerRow>(layout::timers(tenant))?;
        let is_loaded =
            |ctx: &mut BlockContext| ctx.open_cell(to).is_some_and(|handle| !ctx.is_light(handle));
        if at > ctx.time() || released == RELEASED_MAX || (is_congested && is_loaded(ctx)) {
            return Some(at);
        }
        released += 1;
        ctx.state.delete(&key);
        ctx.charge_row(tenant, timer_bytes(&handler, &args));
        // The cell has been deleted, and its purge has yet to reach this timer.
        if ctx.open_cell(to).is_none() {
            uncount(ctx, to, &handler);
            let usage = ctx.usage_mut(tenant);
            usage.storage_bytes = usage.storage_bytes.saturating_sub(timer_bytes(&handler, &args));
            continue;
        }
        ctx.deliver(Message {
            to,
            body: Body::Timer { handler, args },
            return_stack: ReturnStack::default(),
        });
    }
}
