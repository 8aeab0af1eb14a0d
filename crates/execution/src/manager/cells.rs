//! A tenant's methods, which create cells.
//!
//! **`restore.numbers`.** Calls, reads and other cells name a cell by its number, and outlive a restore. A restored subnet cannot
//! know which numbers its lost chain gave out. So from then on `create` takes only a number that comes from the cell's name and
//! `nth`. Any other needs the owner's word that no other cell has had it: `create_at`, or an order.

use std::num::NonZeroU32;

use tess_crypto::Hash;
use tess_protocol::catalog::{self, CellEntry, CellName, ModuleEntry};
use tess_protocol::import::Import;
use tess_protocol::limits::INIT_ARGS_BYTES_MAX;
use tess_protocol::manager::Create;
use tess_protocol::{Caller, CellId, Failure, SignedCall, TenantId, keys};
use tess_routing::layout::{Rows, row_bytes};
use tess_routing::{Answer, BlockContext, CellHandle, count_module_users};

use super::deletion::is_retired;
use super::{check_name, invalid};
use crate::host_context::{StorageLimit, storage_is_full};
use crate::runner::{Runner, Task};
use crate::sandbox::{Ending, Entry, gas};
use crate::typing::Claim;

/// What a cell's own row, its entry in the catalog and its creation time count for in its tenant's storage.
pub(super) const CELL_ROW_BYTES: u64 = 128;

/// Rule `restore.numbers`. Who answers for a new cell's number.
#[derive(Clone, Copy)]
pub(super) enum Numbering {
    Checked,
    /// The owner, who may also give a lost cell's `nth`.
    Vouched(Option<NonZeroU32>),
}

impl Runner<'_> {
    pub(super) fn create(
        &mut self,
        call: &SignedCall,
        create: Create,
        numbering: Numbering,
    ) -> Result<Answer, Failure> {
        let Create { number, name, module, args } = create;
        let (cell, ctx) = (CellId { number, ..call.cell() }, self.ctx());
        // Rule `import.closed`.
        if ctx.account(cell.tenant).is_importing {
            return Err(super::import_has_not_ended());
        }
        name.as_deref().map_or(Ok(()), check_name)?;
        let mut entry = new_entry(ctx, cell.tenant, module, name.map_or(CellName::None, CellName::Plain))?;
        if let Numbering::Vouched(Some(nth)) = numbering
            && let Some(present) = ctx.state.read::<CellEntry>(&CellEntry::key(cell))
            && entry.nth > 0
            && (&present.name, present.module) == (&entry.name, module)
        {
            return recount(ctx, cell, CellEntry { nth: nth.get(), ..present });
        }
        require_unused(ctx, cell, &entry)?;
        match numbering {
            Numbering::Checked => require_no_lost_number(ctx, cell, &entry)?,
            Numbering::Vouched(None) => {}
            Numbering::Vouched(Some(_)) if entry.nth == 0 => return Err(invalid("only a name has an `nth`")),
            Numbering::Vouched(Some(nth)) => entry.nth = nth.get(),
        }
        let owner = self.owner_of(cell.tenant);
        self.create_cell(cell, entry, &args, Claim::Trusted, owner, Self::invoke)
    }

    /// The number and the name must be free. Any answer but a reply leaves no trace.
    pub(super) fn create_cell(
        &mut self,
        cell: CellId,
        entry: CellEntry,
        args: &[u8],
        claim: Claim,
        caller: Caller,
        run_init: impl FnOnce(&mut Self, CellHandle, Task) -> Ending,
    ) -> Result<Answer, Failure> {
        if self.ctx().state.read::<Import>(&Import::key(cell.tenant)).is_some_and(|it| !it.has_all_parts()) {
            return Err(super::import_has_not_ended());
        }
        let (bytes, module) = (require_room(self.ctx(), cell.tenant, &entry)?, entry.module);
        let task = self.preparation(cell.tenant, caller, module, Entry::Init, args)?;
        let task = self.has_entry(cell.tenant, module, Entry::Init)?.then_some(Task { claim, ..task });
        if task.is_none() && !args.is_empty() && !matches!(claim, Claim::Trusted) {
            return Err(Failure::other_types());
        }

        let handle = self.ctx().create_cell(cell, module);
        self.ctx().row_mut(handle).methods.is_complete = true;
        self.ctx().usage_mut(cell.tenant).storage_bytes += bytes;
        let answer = task.map_or(Answer::Replied(Vec::new()), |task| {
            let ending = run_init(self, handle, task);
            self.end_init(ending)
        });
        let ctx = self.ctx();
        if matches!(answer, Answer::Replied(_)) {
            add_to_catalog(ctx, cell, &entry);
        } else {
            ctx.usage_mut(cell.tenant).storage_bytes -= bytes;
            ctx.discard_cell(handle);
        }
        Ok(answer)
    }

    /// The caller of the `init` or `upgrade` that the owner, or an order, asks for.
    pub(super) fn owner_of(&mut self, tenant: TenantId) -> Caller {
        Caller::Client(self.ctx().account(tenant).terms.owner)
    }

    /// The task of running the module's `init` or `upgrade`.
    pub(super) fn preparation<'a>(
        &mut self,
        tenant: TenantId,
        caller: Caller,
        module: Hash,
        entry: Entry<'a>,
        args: &'a [u8],
    ) -> Result<Task<'a>, Failure> {
        if args.len() > INIT_ARGS_BYTES_MAX {
            return Err(invalid(format!(
                "the arguments may have {INIT_ARGS_BYTES_MAX} bytes, not {}",
                args.len()
            )));
        }
        if self.ctx().state.get(&ModuleEntry::key(tenant, &module)).is_none() {
            return Err(not_deployed(module));
        }
        Ok(Task {
            module,
            entry,
            args,
            claim: Claim::Trusted,
            caller,
            limit: StorageLimit::Quota,
            ids_from: None,
        })
    }

    fn end_init(&mut self, ending: Ending) -> Answer {
        let answer = self.answer_to_the_owner(ending);
        if matches!(answer, Answer::Replied(_)) {
            self.host().commit();
            self.host().keep_logs();
        } else {
            self.host().undo();
        }
        answer
    }

    /// Any ending but a reply undoes a creation or an upgrade: the code that a refusal's writes were meant for will never run.
    pub(super) fn answer_to_the_owner(&mut self, ending: Ending) -> Answer {
        match self.host().explain(ending) {
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Forward(_) => Answer::Failed(invalid("`init` and `upgrade` may send, but not forward")),
            Ending::Failed(failure) => Answer::Failed(failure),
        }
    }
}

/// Rule `restore.numbers`. Mends the count of a cell that has come back with a lost one's number, which deleting it would retire.
fn recount(ctx: &mut BlockContext, cell: CellId, entry: CellEntry) -> Result<Answer, Failure> {
    let handle = ctx.open_living_cell(cell).ok_or(Failure::UnknownCell)?;
    if ctx.row(handle).summary.seq > 0 {
        return Err(invalid(format!(
            "cell {cell} has run messages, whose payments have its count in their keys, so that cannot change"
        )));
    }
    ctx.state.write(&CellEntry::key(cell), &entry);
    tess_routing::note_counted_cell(&mut ctx.state, cell.tenant);
    Ok(Answer::Replied(Vec::new()))
}

/// Rule `delete.names`. The entry of a cell that is about to be created.
pub(super) fn new_entry(
    ctx: &mut BlockContext,
    tenant: TenantId,
    module: Hash,
    name: CellName,
) -> Result<CellEntry, Failure> {
    if name == CellName::None {
        return Ok(CellEntry { module, name, nth: 0, first_home: None });
    }
    let key = catalog::deleted_name(tenant, &name.digest());
    pay_for_name(ctx, tenant, &key);
    let nth = ctx.state.read(&key).unwrap_or(0u32).checked_add(1);
    let nth = nth.ok_or_else(|| invalid("too many cells have had that name"))?;
    Ok(CellEntry { module, name, nth, first_home: None })
}

/// Fails unless the cell's number and its name are free.
pub(super) fn require_unused(ctx: &mut BlockContext, cell: CellId, entry: &CellEntry) -> Result<(), Failure> {
    if ctx.open_living_cell(cell).is_some() {
        return Err(invalid(format!("there is a cell {cell} already")));
    }
    if is_retired(ctx, cell) {
        return Err(invalid(format!("cell {cell} has been deleted, and no number is used twice")));
    }
    if let Some(key) = entry.name.key(cell.tenant) {
        pay_for_name(ctx, cell.tenant, &key);
        if ctx.state.get(&key).is_some() {
            return Err(invalid("the tenant has a cell of that name already"));
        }
    }
    Ok(())
}

/// Rule `restore.numbers`.
fn require_no_lost_number(ctx: &mut BlockContext, cell: CellId, entry: &CellEntry) -> Result<(), Failure> {
    let is_restored = keys::past_restores().iter().any(|key| ctx.state.get(key).is_some());
    if !is_restored || entry.nth > 0 && entry.name.numbers(entry.nth).any(|it| it == cell.number) {
        return Ok(());
    }
    Err(invalid(format!(
        "this subnet has been restored from a backup, so {cell} may have been another cell, whose calls would run in this one. \
         Use `tess deploy` of version 20 or later. A program that always gives this cell this number can call `create_at`"
    )))
}

/// Returns the storage that one more cell takes, if the quotas allow it.
pub(super) fn require_room(
    ctx: &mut BlockContext,
    tenant: TenantId,
    entry: &CellEntry,
) -> Result<u64, Failure> {
    let bytes = CELL_ROW_BYTES + name_bytes(entry.name.key(tenant).as_deref());
    let account = ctx.account(tenant);
    if account.usage.cells >= account.terms.quotas.cells {
        return Err(Failure::OverQuota(format!("the tenant may have {} cells", account.terms.quotas.cells)));
    }
    if !account.can_store(bytes) {
        return Err(storage_is_full());
    }
    Ok(bytes)
}

pub(super) fn add_to_catalog(ctx: &mut BlockContext, cell: CellId, entry: &CellEntry) {
    ctx.usage_mut(cell.tenant).cells += 1;
    ctx.state.write(&CellEntry::key(cell), entry);
    let now = ctx.time();
    ctx.state.write(&catalog::creation_time(cell), &now);
    count_module_users(&mut ctx.state, cell.tenant, &entry.module, 1);
    if entry.nth > 0 {
        tess_routing::note_counted_cell(&mut ctx.state, cell.tenant);
    }
    if let Some(key) = entry.name.key(cell.tenant) {
        ctx.state.write(&key, &cell.number);
    }
}

/// What the row of a cell's name counts for in its tenant's storage, if it has one.
pub(super) fn name_bytes(key: Option<&[u8]>) -> u64 {
    key.map_or(0, |key| row_bytes(key, &[0; size_of::<u32>()]))
}

/// A tenant chooses its names, and so how deep in the trie they lie.
pub(super) fn pay_for_name(ctx: &mut BlockContext, tenant: TenantId, key: &[u8]) {
    let levels_before = ctx.state.levels_descended();
    ctx.state.get(key);
    ctx.charge(tenant, gas::of_write_depth(ctx.state.levels_descended() - levels_before));
}

pub(super) fn not_deployed(module: Hash) -> Failure {
    invalid(format!("the tenant has not deployed module {module} on this subnet"))
}
