//! Rule `types.upgrade`. A cell moves to another module only if that reads all that the cell has, once its conversions have run.

use tess_crypto::Hash;
use tess_interface::{Conversion, Obstacle, Plan, Schema};
use tess_protocol::catalog::CellEntry;
use tess_protocol::keys::{self, CellSummary};
use tess_protocol::limits::{CELL_KEY_BYTES_MAX, MESSAGE_GAS_MAX};
use tess_protocol::manager::Upgrade;
use tess_protocol::{CellId, Failure, SignedCall, TenantId};
use tess_routing::layout::Rows;
use tess_routing::{Answer, CellHandle, count_module_users, layout};

use super::methods::MethodChanges;
use super::{FIRST_WITH_TYPES, invalid};
use crate::host_context::{Fence, StorageLimit, charge_for_row};
use crate::runner::{Runner, Task};
use crate::sandbox::{Entry, Host, gas};

/// Parsing and comparing a byte of a module's descriptions, and reading a byte of the module.
const DESCRIBED_BYTE_GAS: u64 = 16;
const MODULE_BYTE_GAS: u64 = 1;

/// Whether an upgrade that can be made is kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    Apply,
    CheckOnly,
}

/// One upgrade under way. Its handlers share one journal, so they are kept or undone together, and one message's gas.
struct Upgrading<'a, 'b> {
    runner: &'a mut Runner<'b>,
    handle: CellHandle,
    /// That of the module's `upgrade`, from which those of its conversions are made.
    task: Task<'a>,
    gas: u64,
}

/// A key in a cell's store, and its value.
type Row = (Vec<u8>, Vec<u8>);

impl Runner<'_> {
    /// The cell's inbox, timers and calls in flight are untouched, and so is its store unless a handler runs. That counts in
    /// `seq`, because a client that reads a cell page by page relies on the store not changing while `seq` stands still.
    pub(super) fn upgrade(
        &mut self,
        call: &SignedCall,
        from: Option<Hash>,
        Upgrade { number, module, args }: Upgrade,
        mode: Mode,
    ) -> Result<Answer, Failure> {
        let cell = CellId { number, ..call.cell() };
        if cell.is_manager() {
            return Err(invalid("a manager cannot be upgraded"));
        }
        let handle = self.ctx().open_cell(cell).ok_or(Failure::UnknownCell)?;
        let before = self.ctx().row(handle).summary;
        if let Some(from) = from {
            if before.module == module {
                return Err(invalid(format!("cell {cell} runs module {module} already")));
            } else if before.module != from {
                return Err(invalid(format!("cell {cell} runs module {}, not {from}", before.module)));
            }
        }
        let owner = self.owner_of(cell.tenant);
        let task = self.preparation(cell.tenant, owner, module, Entry::Upgrade, &args)?;
        let has_handler = self.has_entry(cell.tenant, module, Entry::Upgrade)?;
        // An older block has made this upgrade already, and compared no types. But it may have refused to run a handler twice.
        let was_made = self.ctx().version < FIRST_WITH_TYPES && !(has_handler && from.is_some());
        let schema = |module| if was_made { Schema::of(&[]) } else { self.schema(cell.tenant, module) };
        let [old, new] = [before.module, module].map(schema);
        let plan = Plan::new(&old, &before.module.to_string(), &new).map_err(|why| refused(cell, &why))?;
        let methods = MethodChanges::find(self.ctx(), handle, &old, &new);

        let seq = before.seq + u64::from(has_handler || !plan.conversions.is_empty());
        self.ctx().row_mut(handle).summary = CellSummary { seq, module };
        self.host().begin(handle, StorageLimit::Quota);
        let mut upgrading = Upgrading { runner: self, handle, task, gas: 0 };
        let answer = upgrading.run(&plan, methods.added_bytes(), has_handler).unwrap_or_else(Answer::Failed);
        if matches!(answer, Answer::Replied(_)) && mode == Mode::Apply {
            self.host().commit();
            self.host().keep_logs();
            methods.apply(self.ctx(), handle);
            self.note_in_catalog(cell, before.module, module);
            if self.ctx().version == 9 {
                self.note_former_module(cell, before.module);
            }
        } else {
            self.host().undo();
            if !matches!(answer, Answer::Replied(_)) {
                self.host().keep_logs();
            }
            self.ctx().row_mut(handle).summary = before;
        }
        Ok(answer)
    }

    /// A deleted cell that is draining has no entry, but can be upgraded, which is how its owner ends an endless chain.
    fn note_in_catalog(&mut self, cell: CellId, old: Hash, module: Hash) {
        let state = &mut self.ctx().state;
        count_module_users(state, cell.tenant, &old, -1);
        count_module_users(state, cell.tenant, &module, 1);
        if let Some(entry) = state.read(&CellEntry::key(cell)) {
            state.write(&CellEntry::key(cell), &CellEntry { module, ..entry });
        }
    }

    /// Version 9 alone wrote these rows, and its clients could read them.
    fn note_former_module(&mut self, cell: CellId, module: Hash) {
        let key = [&layout::former_modules(cell)[..], &module.0].concat();
        let ctx = self.ctx();
        if ctx.state.get(&key).is_none() {
            let bytes = ctx.state.write(&key, &ctx.height());
            ctx.usage_mut(cell.tenant).storage_bytes += bytes;
        }
    }

    pub(super) fn schema(&mut self, tenant: TenantId, module: Hash) -> Schema {
        let ctx = self.ctx();
        let wasm = ctx.state.get(&keys::module(tenant, &module)).unwrap_or_default();
        let gas = MODULE_BYTE_GAS * wasm.len() as u64 + DESCRIBED_BYTE_GAS * Schema::text_bytes(wasm) as u64;
        let schema = Schema::of(wasm);
        ctx.charge(tenant, gas);
        schema
    }
}

impl Upgrading<'_, '_> {
    fn run(&mut self, plan: &Plan, history_bytes: i64, has_handler: bool) -> Result<Answer, Failure> {
        self.require_none(plan.obstacles())?;
        let (mut answer, taker) = (Answer::Replied(Vec::new()), plan.handlers_with_arguments().next());
        let mut args = self.task.args;
        for (index, Conversion { name, rows, .. }) in plan.conversions.iter().enumerate() {
            answer = if let Some(rows) = rows {
                self.convert_rows(name, &rows.item)?
            } else {
                let args =
                    if taker.is_some_and(|it| it.name == *name) { std::mem::take(&mut args) } else { &[] };
                self.invoke(Entry::Conversion(name), args, Fence::Items(plan.unconverted_at(index)))?
            };
            if !matches!(answer, Answer::Replied(_)) {
                return Ok(answer);
            }
        }
        if has_handler {
            answer = self.invoke(Entry::Upgrade, args, Fence::Items(Vec::new()))?;
        }
        if matches!(answer, Answer::Replied(_)) {
            self.require_none(plan.leftovers())?;
            self.runner.host().reserve(history_bytes)?;
        }
        Ok(answer)
    }

    fn require_none<'a>(
        &mut self,
        obstacles: impl Iterator<Item = (Obstacle<'a>, String)>,
    ) -> Result<(), Failure> {
        let cell = self.runner.ctx().id(self.handle);
        for (obstacle, why) in obstacles {
            let is_there = match obstacle {
                Obstacle::Rows(item) => self.next_row(item, item.as_bytes())?.is_some(),
                Obstacle::Timers(handler) => {
                    let key = layout::timer_count(cell, handler);
                    charge_for_row(self.runner.ctx(), cell, &key, |state| state.get(&key).is_some())
                }
                Obstacle::UnansweredCalls => self.runner.ctx().awaits_answers(self.handle),
            };
            if is_there {
                return Err(refused(cell, &why));
            }
        }
        Ok(())
    }

    /// The handler sees one row and nothing else, and `from` is all that is carried from row to row. So the work could be cut
    /// at any row, and its result would be the same.
    fn convert_rows(&mut self, handler: &str, item: &str) -> Result<Answer, Failure> {
        let mut from = item.as_bytes().to_vec();
        while let Some((key, old)) = self.next_row(item, &from)? {
            let answer =
                self.invoke(Entry::Row { handler, key: &key[item.len()..] }, &old, Fence::Everything)?;
            let Answer::Replied(new) = answer else { return Ok(answer) };
            self.runner.host().put(&key, &new)?;
            let levels = self.runner.host().last_access().levels;
            self.spend(gas::of_write(key.len() + new.len().max(old.len()), levels))?;
            from = [&key[..], &[0]].concat();
        }
        Ok(Answer::Replied(Vec::new()))
    }

    /// The item's first row at or after `from`.
    fn next_row(&mut self, item: &str, from: &[u8]) -> Result<Option<Row>, Failure> {
        if item.len() > CELL_KEY_BYTES_MAX {
            return Ok(None);
        }
        let row = self.runner.host().next(from).map(|(key, value)| (key.to_vec(), value.to_vec()));
        let levels = self.runner.host().last_access().levels;
        self.spend(gas::of_read(row.as_ref().map_or(0, |(key, value)| key.len() + value.len()), levels))?;
        Ok(row.filter(|(key, _)| tess_interface::is_in_item(key, item)))
    }

    fn invoke(&mut self, entry: Entry, args: &[u8], fence: Fence) -> Result<Answer, Failure> {
        let cell = self.runner.ctx().id(self.handle);
        // A handler that has grown its memory needs a new instance, which must not be free for each row.
        let gas_before = self.runner.ctx().gas_used();
        self.runner.load(cell.tenant, self.task.module)?;
        self.gas += self.runner.ctx().gas_used() - gas_before;
        self.spend(0)?;

        self.runner.host().raise_fence(fence);
        let (ending, gas) = self.runner.run_handler(self.handle, Task { entry, args, ..self.task });
        self.gas += gas;
        match (self.runner.host().lower_fence(), entry) {
            (false, _) => Ok(self.runner.answer_to_the_owner(ending)),
            (true, Entry::Row { .. }) => Err(refused(
                cell,
                &format!(
                    "{entry} uses the store, a call or a timer, but may see only its own row.\nDo the rest in an #[upgrade] handler"
                ),
            )),
            (true, _) => Err(refused(
                cell,
                &format!(
                    "{entry} uses an item to which a later conversion has yet to give its present type.\n\
                 First deploy a release from before that conversion"
                ),
            )),
        }
    }

    fn spend(&mut self, gas: u64) -> Result<(), Failure> {
        let cell = self.runner.ctx().id(self.handle);
        self.runner.ctx().charge(cell.tenant, gas);
        self.gas += gas;
        let why = "its conversions need more gas than one message has.\nKeep the large map as it is, add one with another name, \
                   and move its entries some hundreds at a time, in a timer that sets itself again";
        if self.gas <= MESSAGE_GAS_MAX { Ok(()) } else { Err(refused(cell, why)) }
    }
}

fn refused(cell: CellId, why: &str) -> Failure {
    invalid(format!("cell {cell} cannot take the new module: {why}"))
}
