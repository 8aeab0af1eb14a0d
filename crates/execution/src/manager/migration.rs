//! Rule `migration.copy`. Copies a cell's large maps to their next generation over many blocks, while it runs its old module.
//!
//! The upgrade is made in the message that completes the copy. So no handler or reader ever meets a map of two types, and a
//! conversion that fails at the last row has changed nothing.

use tess_crypto::Hash;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::MESSAGE_GAS_MAX;
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Failure, catalog, encode};
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{Answer, BlockContext, CellHandle, ReturnStack, Stage, count_module_users, timer_bytes};

use super::invalid;
use super::purge::{free_rows, give_back};
use super::upgrade::{Change, Mode};
use super::upgrading::{Upgrading, refused};
use crate::host_context::storage_is_full;
use crate::runner::{Runner, Task};
use crate::sandbox::{Entry, Timer, gas};
use crate::{logs, timers};

/// The manager's one timer.
const TIMER: &str = "migrate";
/// What a turn may spend on marks. It bounds the rate of writes at which a migration still ends.
const MARKS_GAS_MAX: u64 = 3 * MESSAGE_GAS_MAX;
/// A copy is given up before it takes the last such part of the tenant's storage, so that its calls go on finding room.
const STORAGE_SLACK_DIVISOR: u64 = 10;

/// The upgrade's arguments, and who awaits its answer.
type Request = (Vec<u8>, ReturnStack);

/// Marks keys of the state that a migrating cell has written. The tenant pays apart from the message's own gas and storage, so no
/// ending depends on a migration.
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
        if is_new {
            ctx.usage_mut(cell.tenant).storage_bytes += ctx.state.write(&mark, &());
        }
    }
}

impl Runner<'_> {
    /// Takes the return stack, unless it fails.
    pub(super) fn begin_migration(
        &mut self,
        handle: CellHandle,
        module: Hash,
        args: &[u8],
        return_stack: &mut ReturnStack,
    ) -> Result<(), Failure> {
        let ctx = self.ctx();
        let cell = ctx.id(handle);
        if ctx.is_deleted(handle) {
            return Err(refused(cell, "it has been deleted, so its maps must keep their generations"));
        } else if !ctx.account(cell.tenant).can_store(args.len() as u64) {
            return Err(storage_is_full());
        }
        ctx.usage_mut(cell.tenant).storage_bytes += args.len() as u64;
        let bytes = ctx.state.write(&Migration::request_key(cell), &(args, std::mem::take(return_stack)));
        ctx.charge_row(cell.tenant, bytes);
        ctx.state.write(&Migration::key(cell), &Migration::Copying { module, rows: 0, from: Vec::new() });
        ctx.row_mut(handle).life.stage = Stage::Migrating;
        count_module_users(&mut ctx.state, cell.tenant, &module, 1);
        let manager = CellId { number: 0, ..cell };
        if ctx.state.get(&layout::timer_count(manager, TIMER)).is_none()
            && let Some(manager) = ctx.open_cell(manager)
        {
            go_on_next_block(ctx, manager, cell.number);
        }
        Ok(())
    }

    /// The manager's timer. Gives the tenant's migrations a turn each, from the cell with that number, until a message's gas is used.
    pub(super) fn migrate(&mut self, manager: CellHandle, first: u32) {
        let (id, gas_max) = (self.ctx().id(manager), self.ctx().gas_used() + MESSAGE_GAS_MAX);
        timers::uncount(self.ctx(), id, TIMER);
        let (all, mut number) = (KeyRange::under(Migration::prefix(id.tenant)), first);
        loop {
            let mut next =
                |from: &[u8]| self.ctx().state.next(from, &all.end).map(|(key, _)| catalog::number_in(key));
            let Some(found) = next(&Migration::key(CellId { number, ..id })).or_else(|| next(&all.start))
            else {
                return;
            };
            if self.ctx().gas_used() >= gas_max {
                return go_on_next_block(self.ctx(), manager, found);
            }
            self.take_turn(CellId { number: found, ..id }, None);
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
        let handle = ctx.open_living_cell(cell);
        // A client that reads page by page relies on the store not changing while `seq` stands still.
        handle.into_iter().for_each(|handle| ctx.row_mut(handle).summary.seq += 1);
        let next = match (ctx.state.read(&key), handle) {
            (Some(Migration::Copying { module, rows, from }), Some(handle)) => {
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
            // The cell has been deleted, and its purge frees both copies.
            (Some(Migration::Copying { module, .. }), None) => {
                self.answer_request(cell, module, Answer::Failed(Failure::UnknownCell));
                None
            }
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
        let schemas = [old, module].map(|module| self.schema(cell.tenant, module));
        let (args, _): Request = self.ctx().state.read(&Migration::request_key(cell)).unwrap_or_default();
        self.ctx().charge(cell.tenant, gas::of_read(args.len(), 0));
        // The turn's own writes need no marks.
        self.ctx().row_mut(handle).life.stage = Stage::Living;

        let mut copies: [Vec<String>; 2] = Default::default();
        let turn = || {
            let task = self.upgrade_task(cell.tenant, module, &args)?;
            let change = Change::new(cell, old, &schemas, task)?;
            copies = change
                .plan
                .moves()
                .iter()
                .map(|it| (it.from.into(), it.to.into()))
                .unzip::<String, String, _, _>()
                .into();
            cancellation.map_or(Ok(()), Err)?;
            let has_handler = self.has_entry(cell.tenant, module, Entry::Upgrade)?;
            let (copied, is_whole) = self.copy_some(handle, task, &change, &mut from)?;
            rows += copied;
            Ok(is_whole.then(|| self.switch(handle, &change, has_handler, Mode::Apply)))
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

    fn answer_request(&mut self, cell: CellId, module: Hash, answer: Answer) {
        let ctx = self.ctx();
        let (args, return_stack): Request = ctx.state.read(&Migration::request_key(cell)).unwrap_or_default();
        ctx.state.delete(&Migration::request_key(cell));
        give_back(ctx, cell.tenant, args.len() as u64);
        count_module_users(&mut ctx.state, cell.tenant, &module, -1);
        if let Some(manager) = ctx.open_cell(CellId { number: 0, ..cell }) {
            ctx.answer(manager, return_stack, answer);
        }
    }

    /// Copies what the cell has written since the last turn, and then more rows. Returns how many of those, and whether the copy is whole.
    fn copy_some(
        &mut self,
        handle: CellHandle,
        task: Task,
        change: &Change,
        from: &mut Vec<u8>,
    ) -> Result<(u64, bool), Failure> {
        let (cell, moves) = (self.ctx().id(handle), change.plan.moves());
        let (marks, gas_max) =
            (KeyRange::under(Migration::marks(cell).into()), self.ctx().gas_used() + MARKS_GAS_MAX);
        let mut upgrading = Upgrading::begin(self, handle, task);
        let mut copy = || {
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
            let slack = self.ctx().account(cell.tenant).terms.quotas.storage_bytes / STORAGE_SLACK_DIVISOR;
            let slack = if is_whole { 0 } else { slack as i64 };
            self.host().reserve(slack).and_then(|()| self.host().reserve(-slack)).map(|()| (rows, is_whole))
        });
        match copied {
            Ok(_) => self.host().commit(),
            Err(_) => self.host().undo(),
        }
        self.host().keep_logs();
        copied.map_err(|failure| match failure == storage_is_full() {
            true => Failure::OverQuota(
                "the tenant's storage has no room for a second copy of the map, with a tenth to spare".into(),
            ),
            false => failure,
        })
    }
}

fn go_on_next_block(ctx: &mut BlockContext, manager: CellHandle, number: u32) {
    let timer = Timer { at: ctx.time(), handler: TIMER.into(), args: encode(&number) };
    ctx.usage_mut(ctx.id(manager).tenant).storage_bytes += timer_bytes(TIMER, &timer.args);
    timers::set(ctx, manager, timer);
}
