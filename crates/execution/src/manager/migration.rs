//! **`migration.copy`.** Copies a cell's large maps to their next generation over many blocks, while it runs its old module.
//!
//! The upgrade is made in the message that completes the copy. So no handler or reader ever meets a map of two types, and a
//! conversion that fails at the last row has changed nothing.
//!
//! An upgrade to a new generation of a map with rows is made in turns. Keys that the cell writes meanwhile
//! are marked. A turn copies marked rows for up to three messages' gas, and then new rows for one message's.
//! The turn that leaves neither kind upgrades the cell, if `types.upgrade` still allows. After that, or after
//! a failure, turns free the other copy. Each turn counts in `seq`.
//!
//! A turn fails the upgrade if a mark has not fitted in the quota of storage, the tenant is suspended, or its
//! owners or delegate have changed.
//!
//! **`migration.hidden`.** From the first turn until it is freed, the copy that is not the present module's
//! is hidden from handlers. They find and delete nothing there, and trap if they write there.
//!
//! **`migration.turns`.** No work of a tenant's may hold up its migrations. So before cells run, a block
//! gives them turns until a message's gas is used, beginning with the tenant that has waited longest. The
//! tenant pays. One that uses more than it is assured, while another is active, has a turn each second.

use std::collections::BTreeSet;
use std::time::Duration;

use tess_crypto::Hash;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::manager::{Controls, Kept};
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Failure, TenantId, Time, catalog, encode};
use tess_routing::bounds::LOOKUP_GAS;
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{
    Answer, BlockContext, CellHandle, ReturnStack, Stage, count_module_users, has_new_owners,
    note_migration_owners,
};
use tess_state::State;

use super::purge::{free_rows, give_back};
use super::upgrade::{Change, Mode};
use super::upgrading::{Upgrading, refused};
use super::{barrier, invalid};
use crate::host_context::storage_is_full;
use crate::logs;
use crate::runner::Runner;
use crate::sandbox::{Entry, gas};

/// A tenant that has used more gas than it is assured, while others want some, still has a turn this often.
const TURN_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// What a turn may spend on marks. It bounds the rate of writes at which a migration still ends.
const MARKS_GAS_MAX: u64 = 3 * MESSAGE_GAS_MAX;
/// A copy is given up before it takes the last such part of the tenant's storage, so that its calls go on finding room.
const STORAGE_SLACK_DIVISOR: u64 = 10;

/// The upgrade's arguments, and who awaits its answer.
type Request = (Vec<u8>, ReturnStack);

/// Marks keys of the state that a migrating cell has written. The tenant pays apart from the message's own gas and storage, so no
/// ending depends on a migration. If a mark does not fit in the quota, the cell stops migrating, and the next turn fails the upgrade.
#[cold]
pub(crate) fn mark_written<'a>(
    ctx: &mut BlockContext,
    handle: CellHandle,
    written: impl Iterator<Item = &'a [u8]>,
) {
    let cell = ctx.id(handle);
    for key in written {
        let mark = [&Migration::marks(cell), &key[keys::cell_store(cell).len()..]].concat();
        let levels_before = ctx.state.levels_descended();
        let is_new = ctx.state.get(&mark).is_none();
        ctx.charge(cell.tenant, gas::of_write(mark.len(), ctx.state.levels_descended() - levels_before));
        if is_new && !ctx.account(cell.tenant).can_store(row_bytes(&mark, &[])) {
            ctx.row_mut(handle).life.stage = Stage::Living;
            return;
        } else if is_new {
            ctx.usage_mut(cell.tenant).storage_bytes += ctx.state.write(&mark, &());
        }
    }
}

pub(crate) fn has_migrations(state: &mut State) -> bool {
    !turns(state).is_empty()
}

pub(crate) fn migrating_tenants(state: &mut State) -> BTreeSet<TenantId> {
    turns(state).into_iter().map(|(_, tenant, _)| tenant).collect()
}

/// Rule `migration.hidden`. The prefixes of the copies that are not those of the cell's present module, in order. The tenant pays apart
/// from the message's own gas.
#[cold]
pub(crate) fn spare_maps(ctx: &mut BlockContext, cell: CellId) -> Vec<String> {
    let mut spare = match ctx.state.read(&Migration::key(cell)) {
        Some(Migration::Copying { .. }) => {
            ctx.state.read(&layout::migration_copies(cell)).unwrap_or_default()
        }
        Some(Migration::Freeing { prefixes }) => prefixes,
        None => Vec::new(),
    };
    spare.sort();
    ctx.charge(cell.tenant, LOOKUP_GAS + spare.iter().map(|it| gas::of_read(it.len(), 0)).sum::<u64>());
    spare
}

/// The tenants with migrations, each between the time of its last turn and the number of its next cell. The oldest comes first.
fn turns(state: &mut State) -> Vec<(Time, TenantId, u32)> {
    let after = |tenant| KeyRange::under(Migration::prefix(tenant)).end;
    let (mut turns, mut from, end) = (Vec::new(), Migration::prefix(TenantId(0)), after(TenantId(u16::MAX)));
    while let Some(tenant) = state.next(&from, &end).map(|(key, _)| Migration::tenant_in(key)) {
        let (last_turn, number) = state.read(&layout::migration_turn(tenant)).unwrap_or_default();
        if last_turn != Time::NEVER {
            turns.push((last_turn, tenant, number));
        } else if state.read(&keys::tenant_controls(tenant)).is_none_or(|it: Controls| !it.is_suspended) {
            turns.push((Time::default(), tenant, number));
        }
        from = after(tenant);
    }
    turns.sort();
    turns
}

/// What a migration's request counts for in its tenant's storage.
pub(super) fn request_bytes(args: &[u8], kept: &Kept) -> u64 {
    (args.len() + if kept.modules.is_empty() { 0 } else { encode(kept).len() }) as u64
}

/// What a copy that is not yet whole must leave free.
pub(super) fn slack_bytes(ctx: &mut BlockContext, tenant: TenantId) -> u64 {
    ctx.account(tenant).terms.quotas.storage_bytes / STORAGE_SLACK_DIVISOR
}

fn no_room_for_a_copy() -> Failure {
    Failure::OverQuota(
        "the tenant's storage has no room for a second copy of the map, with a tenth to spare".into(),
    )
}

impl Runner<'_> {
    /// Takes the return stack, unless it fails.
    pub(super) fn begin_migration(
        &mut self,
        handle: CellHandle,
        module: Hash,
        args: &[u8],
        kept: &Kept,
        return_stack: &mut ReturnStack,
    ) -> Result<(), Failure> {
        let ctx = self.ctx();
        let cell = ctx.id(handle);
        if ctx.is_deleted(handle) {
            return Err(refused(cell, "it has been deleted, so its maps must keep their generations"));
        } else if !ctx.account(cell.tenant).can_store(request_bytes(args, kept)) {
            return Err(storage_is_full());
        }
        ctx.usage_mut(cell.tenant).storage_bytes += request_bytes(args, kept);
        if !kept.modules.is_empty() {
            let bytes = ctx.state.write(&Migration::kept_key(cell), kept);
            ctx.charge_row(cell.tenant, bytes);
        }
        note_migration_owners(&mut ctx.state, cell);
        let bytes = ctx.state.write(&Migration::request_key(cell), &(args, std::mem::take(return_stack)));
        ctx.charge_row(cell.tenant, bytes);
        ctx.state.write(&Migration::key(cell), &Migration::Copying { module, rows: 0, from: Vec::new() });
        ctx.row_mut(handle).life.stage = Stage::Migrating;
        for module in kept.modules.iter().chain([&module]) {
            count_module_users(&mut ctx.state, cell.tenant, module, 1);
        }
        Ok(())
    }

    /// Rule `migration.turns`. Gives tenants turns, from the one that has waited longest, until a message's gas is used.
    pub(crate) fn migrate(&mut self, block_gas: u64) {
        let gas_max = self.ctx().gas_used() + MESSAGE_GAS_MAX.min(block_gas);
        for (last_turn, tenant, first) in turns(&mut self.ctx().state) {
            let ctx = self.ctx();
            let (gas_before, now) = (ctx.gas_used(), ctx.time());
            if gas_before >= gas_max {
                return;
            }
            let yields = now.since(last_turn) < TURN_INTERVAL_MAX
                && ctx.account(tenant).is_over_assurance()
                && ctx.has_rival(tenant);
            if yields || ctx.is_in_debt(tenant) {
                continue;
            }
            let (next, ctx) = (self.migrate_cells(tenant, first, gas_max), self.ctx());
            ctx.note_peak(tenant, ctx.gas_used() - gas_before);
            match next {
                Some(next) => _ = ctx.state.write(&layout::migration_turn(tenant), &(now, next)),
                None => ctx.state.delete(&layout::migration_turn(tenant)),
            }
        }
    }

    /// Goes round the tenant's migrations, from the cell with that number. Returns the number of the next, unless none is left.
    fn migrate_cells(&mut self, tenant: TenantId, mut number: u32, gas_max: u64) -> Option<u32> {
        let (subnet, all) = (self.ctx().router().here(), KeyRange::under(Migration::prefix(tenant)));
        loop {
            let mut next =
                |from: &[u8]| self.ctx().state.next(from, &all.end).map(|(key, _)| catalog::number_in(key));
            let found =
                next(&Migration::key(CellId { subnet, tenant, number })).or_else(|| next(&all.start))?;
            if self.ctx().gas_used() >= gas_max {
                return Some(found);
            }
            self.take_turn(CellId { subnet, tenant, number: found }, None);
            number = found.wrapping_add(1);
        }
    }

    pub(super) fn cancel_migration(&mut self, cell: CellId) -> Answer {
        let is_copying =
            matches!(self.ctx().state.read(&Migration::key(cell)), Some(Migration::Copying { .. }));
        if is_copying {
            self.take_turn(cell, Some(invalid("the upgrade was cancelled")));
        }
        Answer::Replied(encode(&is_copying))
    }

    fn take_turn(&mut self, cell: CellId, cancellation: Option<Failure>) {
        let (ctx, key) = (self.ctx(), Migration::key(cell));
        ctx.charge_row(cell.tenant, 0);
        let handle = ctx.open_cell(cell);
        // A client that reads page by page relies on the store not changing while `seq` stands still.
        handle.into_iter().for_each(|handle| ctx.row_mut(handle).summary.seq += 1);
        let next = match (ctx.state.read(&key), handle) {
            (Some(Migration::Copying { module, rows, from }), Some(handle)) if !ctx.is_deleted(handle) => {
                Some(self.copy_or_end(handle, module, (rows, from), cancellation))
            }
            (Some(Migration::Freeing { prefixes }), Some(_)) => {
                let gas_max = ctx.gas_used() + MESSAGE_GAS_MAX;
                let maps = prefixes.iter().map(|prefix| keys::cell_data(cell, prefix.as_bytes()));
                let is_done = maps
                    .chain([Migration::marks(cell).into()])
                    .all(|rows| free_rows(ctx, cell, rows, gas_max, |bytes| bytes));
                (!is_done).then_some(Migration::Freeing { prefixes })
            }
            // The cell has been deleted. Its answer handlers may yet run, and must not find the copy (rule `migration.hidden`).
            (Some(Migration::Copying { module, .. }), _) => {
                let prefixes = spare_maps(ctx, cell);
                self.answer_request(cell, module, Answer::Failed(Failure::UnknownCell));
                handle.map(|_| Migration::Freeing { prefixes })
            }
            // The cell has drained, and its purge frees both copies.
            _ => None,
        };
        match next {
            Some(migration) => self.ctx().state.write_long(&key, &migration),
            None => self.ctx().state.delete_long(&key),
        }
    }

    fn copy_or_end(
        &mut self,
        handle: CellHandle,
        module: Hash,
        (mut rows, mut from): (u64, Vec<u8>),
        cancellation: Option<Failure>,
    ) -> Migration {
        let (cell, old) = (self.ctx().id(handle), self.ctx().row(handle).summary.module);
        let kept: Kept = self.ctx().state.read(&Migration::kept_key(cell)).unwrap_or_default();
        let schemas = self.schemas(cell.tenant, old, &kept, module);
        let (args, _): Request = self.ctx().state.read(&Migration::request_key(cell)).unwrap_or_default();
        self.ctx().charge(cell.tenant, gas::of_read(request_bytes(&args, &kept) as usize, 0));
        let cancellation = cancellation.or_else(|| self.reason_to_give_up(handle));
        // The turn's own writes need no marks.
        self.ctx().row_mut(handle).life.stage = Stage::Living;

        let mut copies: [Vec<String>; 2] = Default::default();
        let turn = || {
            let task = self.upgrade_task(cell.tenant, module, &args)?;
            let change = Change::new(cell, &schemas, &kept, task)?;
            let moves = change.route.moves();
            copies =
                moves.iter().map(|it| (it.from.into(), it.to.into())).unzip::<String, String, _, _>().into();
            cancellation.map_or(Ok(()), Err)?;
            self.ctx().state.write_long(&layout::migration_copies(cell), &copies[1]);
            let has_handler = self.has_entry(cell.tenant, module, Entry::Upgrade)?;
            let (copied, is_whole) = self.copy_some(handle, &change, &mut from)?;
            rows += copied;
            Ok(is_whole.then(|| self.switch(handle, &change, &moves, has_handler, Mode::Apply)))
        };
        let Some(answer) = turn().unwrap_or_else(|failure| Some(Answer::Failed(failure))) else {
            self.ctx().row_mut(handle).life.stage = Stage::Migrating;
            return Migration::Copying { module, rows, from };
        };

        let ([before, after], is_made) = (copies, matches!(answer, Answer::Replied(_)));
        match &answer {
            Answer::Replied(_) => {}
            Answer::Refused(_) => logs::warn(self.ctx(), handle, "a handler refused the upgrade".into()),
            Answer::Failed(failure) => logs::report(self.ctx(), handle, "the upgrade", failure),
        }
        self.answer_request(cell, module, answer);
        Migration::Freeing { prefixes: if is_made { before } else { after } }
    }

    fn reason_to_give_up(&mut self, handle: CellHandle) -> Option<Failure> {
        let (cell, ctx) = (self.ctx().id(handle), self.ctx());
        if ctx.row(handle).life.stage != Stage::Migrating {
            Some(no_room_for_a_copy())
        } else if ctx.account(cell.tenant).controls.is_suspended {
            Some(invalid("the operator has suspended the tenant"))
        } else {
            has_new_owners(&mut ctx.state, cell).then(|| invalid("the tenant has a new owner"))
        }
    }

    fn answer_request(&mut self, cell: CellId, module: Hash, answer: Answer) {
        let ctx = self.ctx();
        let (args, return_stack): Request = ctx.state.read(&Migration::request_key(cell)).unwrap_or_default();
        ctx.state.delete(&Migration::request_key(cell));
        ctx.state.delete(&layout::migration_owners(cell));
        ctx.state.delete_long(&layout::migration_copies(cell));
        let kept: Kept = ctx.state.read(&Migration::kept_key(cell)).unwrap_or_default();
        ctx.state.delete(&Migration::kept_key(cell));
        give_back(ctx, cell.tenant, request_bytes(&args, &kept));
        for module in kept.modules.iter().chain([&module]) {
            count_module_users(&mut ctx.state, cell.tenant, module, -1);
        }
        if let Some(manager) = ctx.open_cell(CellId { number: 0, ..cell }) {
            ctx.answer(manager, return_stack, answer);
            barrier::advance(ctx, manager, cell);
        }
    }

    /// Copies what the cell has written since the last turn, and then more rows. Returns how many of those, and whether the copy is whole.
    fn copy_some(
        &mut self,
        handle: CellHandle,
        change: &Change,
        from: &mut Vec<u8>,
    ) -> Result<(u64, bool), Failure> {
        let (cell, moves) = (self.ctx().id(handle), change.route.moves());
        let (marks, gas_max) =
            (KeyRange::under(Migration::marks(cell).into()), self.ctx().gas_used() + MARKS_GAS_MAX);
        let mut upgrading = Upgrading::begin(self, handle, change);
        let mut copy = || {
            upgrading.load_kept()?;
            loop {
                let ctx = upgrading.runner.ctx();
                let levels_before = ctx.state.levels_descended();
                let mark = ctx.state.next(&marks.start, &marks.end).map(|(mark, _)| mark.to_vec());
                let Some(mark) = mark.as_ref().filter(|_| ctx.gas_used() < gas_max) else {
                    return upgrading
                        .copy_rows(&moves, from)
                        .map(|(rows, is_all)| (rows, is_all && mark.is_none()));
                };
                ctx.charge(
                    cell.tenant,
                    gas::of_write(mark.len(), ctx.state.levels_descended() - levels_before),
                );
                ctx.state.delete(mark);
                give_back(ctx, cell.tenant, row_bytes(mark, &[]));
                if mark[marks.start.len()..] < from[..] {
                    upgrading.copy_again(&moves, &mark[marks.start.len()..])?;
                }
            }
        };
        let copied = copy().and_then(|(rows, is_whole)| {
            let slack = if is_whole { 0 } else { slack_bytes(self.ctx(), cell.tenant) as i64 };
            self.host().reserve(slack).and_then(|()| self.host().reserve(-slack)).map(|()| (rows, is_whole))
        });
        match copied {
            Ok(_) => self.host().commit(),
            Err(_) => self.host().undo(),
        }
        self.host().keep_logs();
        copied.map_err(|failure| if failure == storage_is_full() { no_room_for_a_copy() } else { failure })
    }
}
