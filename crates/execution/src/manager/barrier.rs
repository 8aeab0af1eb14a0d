//! **`migration.barrier`.** A barrier is answered only once the upgrades before it have ended, and first any [`admissions`].
//!
//! A call of `barrier` waits for each of the tenant's cells that is copying, once, in the order of their
//! numbers. Later calls to the manager pass it, so an upgrade can still be cancelled.

use borsh::BorshSerialize;
use tess_protocol::keys::KeyRange;
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Failure, SignedCall, TenantId};
use tess_routing::layout::{self, Rows};
use tess_routing::{Answer, BlockContext, CellHandle, ReturnStack};

use super::admissions::{self, Entry};
use super::arguments;

const WAITING_BARRIERS_MAX: usize = 256;

/// Each with the number of the cell that it waits for. It goes through the cells once, in order, so later upgrades cannot keep it for ever.
type Barriers = Vec<(u32, ReturnStack)>;

/// Takes the return stack if the barrier must wait.
pub(super) fn begin(
    ctx: &mut BlockContext,
    manager: CellHandle,
    call: &SignedCall,
    return_stack: &mut ReturnStack,
) -> Result<Answer, Failure> {
    let passes_upgrades = !call.args().is_empty() && arguments::<bool>(call)?;
    if call.cell().tenant == TenantId::OPERATOR && admissions::fail_overdue(ctx, manager) {
        return admissions::push(ctx, manager, Entry::Barrier { passes_upgrades }, return_stack);
    }
    await_upgrades(ctx, manager, passes_upgrades, return_stack)
}

/// The same once no `admit` is before it.
pub(super) fn await_upgrades(
    ctx: &mut BlockContext,
    manager: CellHandle,
    passes_upgrades: bool,
    return_stack: &mut ReturnStack,
) -> Result<Answer, Failure> {
    let first = ctx.id(manager);
    if !passes_upgrades && let Some(number) = first_copying(ctx, first) {
        let key = layout::barriers(first.tenant);
        let mut barriers: Barriers = ctx.state.read(&key).unwrap_or_default();
        if barriers.len() >= WAITING_BARRIERS_MAX {
            return Err(Failure::OverQuota(format!(
                "{WAITING_BARRIERS_MAX} barriers are waiting for upgrades already"
            )));
        }
        barriers.push((number, std::mem::take(return_stack)));
        save_list(ctx, first.tenant, &key, &barriers);
    }
    Ok(Answer::Replied(Vec::new()))
}

/// Call it once the cell's upgrade has been answered.
pub(super) fn advance(ctx: &mut BlockContext, manager: CellHandle, cell: CellId) {
    let key = layout::barriers(cell.tenant);
    let Some(barriers) = ctx.state.read::<Barriers>(&key) else { return };
    let (next, mut left) = (first_copying(ctx, cell), Barriers::new());
    for (number, return_stack) in barriers {
        match if number == cell.number { next } else { Some(number) } {
            Some(number) => left.push((number, return_stack)),
            None => ctx.answer(manager, return_stack, Answer::Replied(Vec::new())),
        }
    }
    save_list(ctx, cell.tenant, &key, &left);
}

/// An empty list has no row.
pub(super) fn save_list(ctx: &mut BlockContext, tenant: TenantId, key: &[u8], list: &[impl BorshSerialize]) {
    if list.is_empty() {
        ctx.state.delete(key);
    } else {
        let bytes = ctx.state.write(key, &list);
        ctx.charge_row(tenant, bytes);
    }
}

/// The number of the tenant's first cell, from that one on, whose upgrade has not been answered.
fn first_copying(ctx: &mut BlockContext, from: CellId) -> Option<u32> {
    let start = Migration::request_key(from);
    let end = KeyRange::under(Migration::request_key(CellId { number: u32::MAX, ..from })).end;
    ctx.state
        .next(&start, &end)
        .and_then(|(key, _)| key[..start.len()].last_chunk().copied())
        .map(u32::from_be_bytes)
}
