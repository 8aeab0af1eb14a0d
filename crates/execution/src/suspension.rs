//! Which calls fail without running (rules G9 and Q8). What must not fail has been held by then.

use tess_protocol::Failure;
use tess_protocol::directory::is_veto;
use tess_routing::{Body, Slot, Traffic};

use crate::world::storage_is_full;

/// Why a call from a client or from another tenant may not run. It has done nothing yet, so failing it loses nothing.
pub(crate) fn refusal(traffic: &mut Traffic, slot: Slot, body: &Body) -> Option<Failure> {
    let tenant = traffic.id(slot).tenant;
    let is_foreign = matches!(body, Body::Call { from, .. } if from.tenant != tenant);
    if (is_foreign || matches!(body, Body::Client(call) if !is_veto(call)))
        && traffic.account(tenant).controls.is_suspended
    {
        return Some(Failure::Invalid("the operator has suspended the tenant".into()));
    }
    // Rule I1. It might overtake an answer that its sender gave earlier.
    (is_foreign && traffic.holds_steps(slot)).then(storage_is_full)
}
