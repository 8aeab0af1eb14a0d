//! **`calls.paused`.** A call to a cell that its owner has paused is turned away before it takes a nonce. A
//! pause names a number, a module or both, and ends at a block time at most a day ahead. A tenant has at most
//! 64 on a subnet. No message that a cell sends, and no timer, is held up. Admission refuses such a call at
//! once, unless the pause names only a module.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::catalog::CellEntry;
use tess_protocol::pause::{PAUSE_SECONDS_MAX, PAUSES_MAX, Paused, Pauses};
use tess_protocol::{CellId, Failure, TenantId, Time, encode};
use tess_routing::layout::Rows;
use tess_routing::{Answer, BlockContext, Router};
use tess_state::State;

use super::invalid;

/// Replies with the time at which the pause ends. The row is small, so it takes none of the tenant's storage, and a full tenant can pause.
pub(super) fn set(
    ctx: &mut BlockContext,
    manager: CellId,
    (paused, seconds): (Paused, u32),
) -> Result<Answer, Failure> {
    if seconds > PAUSE_SECONDS_MAX {
        return Err(invalid(format!("a pause lasts at most {PAUSE_SECONDS_MAX} seconds")));
    }
    match paused.number {
        Some(0) => return Err(invalid("a manager cannot be paused")),
        Some(number) if seconds > 0 => {
            _ = ctx.open_living_cell(CellId { number, ..manager }).ok_or(Failure::UnknownCell)?
        }
        _ => {}
    }
    let (tenant, now) = (manager.tenant, ctx.time());
    let (mut pauses, end) = (ctx.account(tenant).pauses.clone(), now + Duration::from_secs(seconds.into()));
    pauses.0.retain(|(other, end)| *other != paused && now < *end);
    pauses.0.extend((seconds > 0).then_some((paused, end)));
    if pauses.0.len() > PAUSES_MAX {
        return Err(Failure::OverQuota(format!("the tenant may have {PAUSES_MAX} pauses on a subnet")));
    }
    let bytes = match pauses.0.is_empty() {
        true => {
            ctx.state.delete(&Pauses::key(tenant));
            0
        }
        false => ctx.state.write(&Pauses::key(tenant), &pauses),
    };
    ctx.charge_row(tenant, bytes);
    ctx.account(tenant).pauses = pauses;
    Ok(Answer::Replied(encode(&end)))
}

/// See [`crate::Summary::paused`].
pub(crate) fn paused_cells(
    router: &Router,
    state: &mut State,
    now: Time,
) -> BTreeMap<(TenantId, Option<u32>), Time> {
    let mut paused = BTreeMap::new();
    for (tenant, account) in router.accounts() {
        for &(Paused { number, module }, end) in account.pauses.0.iter().filter(|(_, end)| now < *end) {
            let entry = number.and_then(|number| {
                state.read::<CellEntry>(&CellEntry::key(CellId { subnet: router.here(), tenant, number }))
            });
            let is_living = number.is_none() || entry.is_some();
            if is_living && (module.is_none() || module == entry.map(|it| it.module)) {
                paused.entry((tenant, number)).and_modify(|it: &mut Time| *it = end.max(*it)).or_insert(end);
            }
        }
    }
    paused
}
