//! What becomes of the messages of a tenant that the operator has suspended (rule G9).

use tess_protocol::{Failure, Time};
use tess_routing::{Answer, Body, Slot, Traffic, WayBack};

use crate::sandbox::Timer;
use crate::timers;

/// Whether the cell's tenant may run this message.
///
/// A suspended tenant starts nothing new. But a chain that is cut short may have taken money and given nothing, so
/// the later steps of its chains run for as long as the gas that the operator left it lasts.
pub(crate) fn may_run(traffic: &mut Traffic, slot: Slot, body: &Body) -> bool {
    let tenant = traffic.id(slot).tenant;
    let is_later_step = match body {
        Body::Answer { .. } => true,
        Body::Call { from, .. } => from.tenant == tenant,
        Body::Client(_) | Body::Timer { .. } => false,
    };
    let account = traffic.account(tenant);
    !account.controls.is_suspended || (is_later_step && account.usage.grace_gas > 0)
}

/// Disposes of a message that may not run. A timer is set again, to fire once the tenant is resumed. Anything else
/// fails, and whoever waits for it is told so.
pub(crate) fn refuse(traffic: &mut Traffic, slot: Slot, body: Body, way_back: WayBack) {
    let Body::Timer { handler, args } = body else {
        let failure = Failure::Invalid("the operator has suspended the tenant".into());
        return traffic.answer(slot, way_back, Answer::Failed(failure));
    };
    let (tenant, bytes) = (traffic.id(slot).tenant, timers::storage_bytes(&handler, &args));
    traffic.charge_row(tenant, bytes);
    traffic.usage_mut(tenant).storage_bytes += bytes;
    // It was due before all the timers that are still stored, and must stay ahead of them.
    timers::set(traffic, slot, Timer { at: Time::default(), handler, args });
}
