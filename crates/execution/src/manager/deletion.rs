//! Deletes cells and modules. A cell's name and its place in the quota are free at once; see `purge` for its rows.
//!
//! **`delete.numbers`.** A deleted cell's nonces are freed and calls never expire, so its number is never
//! reused. It keeps a row, unless its number is below the counter that numbered members before version 17.
//!
//! A family's member has the first free number among 64 hashes of its name and its `nth`, all from 2^31 on.
//! So it gets that number again after a restore, which forgets later numbers as it does nonces.
//!
//! **`delete.names`.** A named cell's entry in the catalog says which cell of that name it is, its `nth`,
//! from 1. Deleting it keeps that count in a row. Outboxes' keys have the name and the count in place of the
//! number.

use tess_crypto::Hash;
use tess_protocol::catalog::{self, CellEntry, CellName, FIRST_MEMBER_NUMBER, ModuleEntry};
use tess_protocol::{CellId, Failure, TenantId, keys};
use tess_routing::bounds::ROW_GAS;
use tess_routing::layout::{Rows, row_bytes};
use tess_routing::{Answer, BlockContext, Body, CellHandle};

use super::cells::name_bytes;
use super::invalid;
use crate::runner::Runner;
use crate::timers;

/// The rows that a deletion changes at once, and those that it changes when the cell has drained.
const DELETION_GAS: u64 = 7 * ROW_GAS;

/// Rule `delete.drain`. A deleted cell runs only answers, which may have to finish or undo a step. Anything else fails here.
pub(crate) fn refuse_if_deleted(ctx: &mut BlockContext, handle: CellHandle, body: &Body) -> Option<Failure> {
    if !ctx.is_deleted(handle) || matches!(body, Body::Answer { .. }) {
        return None;
    }
    if let Body::Timer { handler, .. } = body {
        timers::uncount(ctx, ctx.id(handle), handler);
    }
    Some(Failure::UnknownCell)
}

pub(super) fn next_member_number(ctx: &mut BlockContext, tenant: TenantId) -> u32 {
    ctx.state.read(&catalog::next_member_number(tenant)).unwrap_or(FIRST_MEMBER_NUMBER)
}

/// Rule `delete.numbers`. Calls never expire, and a deleted cell's nonces are freed, so no other cell may ever have its number.
pub(super) fn is_retired(ctx: &mut BlockContext, cell: CellId) -> bool {
    is_assigned(ctx, cell) || ctx.state.get(&catalog::retired_number(cell)).is_some()
}

/// Whether the counter that numbered members before version 17 has passed the number, so that it needs no row of its own to stay retired.
fn is_assigned(ctx: &mut BlockContext, cell: CellId) -> bool {
    cell.number >= FIRST_MEMBER_NUMBER && cell.number < next_member_number(ctx, cell.tenant)
}

impl Runner<'_> {
    pub(super) fn delete(&mut self, cell: CellId) -> Result<Answer, Failure> {
        if cell.is_manager() {
            return Err(invalid("a manager cannot be deleted"));
        }
        let ctx = self.ctx();
        let handle = ctx.open_living_cell(cell).ok_or(Failure::UnknownCell)?;
        let CellEntry { name, nth, .. } =
            ctx.state.read(&CellEntry::key(cell)).ok_or(Failure::UnknownCell)?;
        ctx.charge(cell.tenant, DELETION_GAS);
        ctx.begin_drain(handle);
        ctx.state.delete(&CellEntry::key(cell));
        ctx.state.delete(&catalog::creation_time(cell));
        let name_key = name.key(cell.tenant);
        if let Some(key) = &name_key {
            super::cells::pay_for_name(ctx, cell.tenant, key);
            ctx.state.delete(key);
        }
        let is_assigned = is_assigned(ctx, cell);
        let mut kept = if is_assigned { 0 } else { ctx.state.write(&catalog::retired_number(cell), &()) };
        if nth > 0 || matches!(name, CellName::Member(_)) {
            let key = catalog::deleted_name(cell.tenant, &name.digest());
            super::cells::pay_for_name(ctx, cell.tenant, &key);
            // `create_at` may have given the cell a lower count than its predecessor's.
            let highest: Option<u32> = ctx.state.read(&key);
            kept += u64::from(highest.is_none()) * ctx.state.write(&key, &nth.max(highest.unwrap_or(0)));
        }
        let usage = ctx.usage_mut(cell.tenant);
        usage.cells = usage.cells.saturating_sub(1);
        usage.storage_bytes = (usage.storage_bytes + kept).saturating_sub(name_bytes(name_key.as_deref()));
        Ok(Answer::Replied(Vec::new()))
    }

    pub(super) fn delete_module(&mut self, tenant: TenantId, module: Hash) -> Result<Answer, Failure> {
        let (ctx, entry_key) = (self.ctx(), ModuleEntry::key(tenant, &module));
        let entry = ctx.state.read(&entry_key);
        let ModuleEntry { bytes, users } = entry.ok_or_else(|| super::cells::not_deployed(module))?;
        if users > 0 {
            return Err(invalid(format!("module {module} is in use by {users} cells or families")));
        }
        let key = keys::module(tenant, &module);
        ctx.charge(tenant, DELETION_GAS + u64::from(bytes));
        crate::modules::delete(&mut ctx.state, tenant, &module);
        ctx.state.delete(&entry_key);
        let usage = ctx.usage_mut(tenant);
        usage.modules = usage.modules.saturating_sub(1);
        usage.storage_bytes = usage.storage_bytes.saturating_sub(row_bytes(&key, &[]) + u64::from(bytes));
        self.forget_module(tenant, module);
        Ok(Answer::Replied(Vec::new()))
    }
}
