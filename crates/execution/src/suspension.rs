//! Which calls fail without running (rules `gas.operator`, `import.closed` and `quota.held`). What must not fail has been held by then.

use tess_protocol::Failure;
use tess_protocol::directory::is_veto;
use tess_routing::{BlockContext, Body, CellHandle};

use crate::host_context::storage_is_full;

/// Why a call from a client or from another tenant may not run. It has done nothing yet, so failing it loses nothing.
pub(crate) fn refusal(ctx: &mut BlockContext, handle: CellHandle, body: &Body) -> Option<Failure> {
    let tenant = ctx.id(handle).tenant;
    let is_foreign = matches!(body, Body::Call { from, .. } if from.tenant != tenant);
    if (is_foreign || matches!(body, Body::Client(call) if !is_veto(call)))
        && ctx.account(tenant).controls.is_suspended
    {
        return Some(Failure::Invalid("the operator has suspended the tenant".into()));
    }
    if is_foreign && ctx.account(tenant).is_importing {
        return Some(crate::manager::import_has_not_ended());
    }
    // Rule `messages.order`. It might overtake an answer that its sender gave earlier.
    (is_foreign && ctx.holds_steps(handle)).then(storage_is_full)
}
