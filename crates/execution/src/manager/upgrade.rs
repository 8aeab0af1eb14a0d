//! **`types.upgrade`.** A cell moves to another module only if that reads all that the cell has, once its conversions have run.
//!
//! A cell's present module describes all that the cell holds: items, conversions, and the arguments of timers
//! and contexts. A manager refuses any upgrade that would break this, so the state counts each cell's pending
//! timers by handler. A type or alias is known by its path, and only the module's own `moved!` or `replaces!`
//! can say that another means the same.
//!
//! An upgrade may run conversions from kept modules. All commit together, and only if the new module's copies
//! of them do the same or are exempted. Those copies have a message's gas of their own.

use tess_crypto::Hash;
use tess_interface::{Move, Plan, Route, Schema, sections};
use tess_protocol::catalog::CellEntry;
use tess_protocol::kept::KeptSection;
use tess_protocol::keys::{self, CellSummary};
use tess_protocol::manager::{Kept, Upgrade, UpgradeStorage, UpgradeTrial};
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Failure, SignedCall, TenantId, decode};
use tess_routing::layout::Rows;
use tess_routing::{Answer, CellHandle, ReturnStack, count_module_users};

use super::invalid;
use super::methods::MethodChanges;
use super::migration::{request_bytes, slack_bytes};
use super::upgrading::{Upgrading, refused, too_much_gas};
use crate::modules;
use crate::runner::{Runner, Task};
use crate::sandbox::Entry;

/// Parsing and comparing a byte of a module's descriptions, and reading a byte of the module.
const DESCRIBED_BYTE_GAS: u64 = 16;
const MODULE_BYTE_GAS: u64 = 1;

/// Whether an upgrade that can be made is kept.
pub(super) enum Mode<'a> {
    Apply,
    /// It takes the trial one step further, as [`Upgrading::rehearse`] does.
    CheckOnly(&'a mut UpgradeTrial),
}

impl Mode<'_> {
    fn reborrow(&mut self) -> Mode<'_> {
        match self {
            Self::Apply => Mode::Apply,
            Self::CheckOnly(trial) => Mode::CheckOnly(trial),
        }
    }
}

/// What a cell's way from its module to another takes.
pub(super) struct Change<'a> {
    pub(super) route: Route<'a>,
    pub(super) kept: &'a Kept,
    schemas: &'a Schemas,
    /// That of the new module's `upgrade`, from which those of the conversions are made.
    pub(super) task: Task<'a>,
}

/// Those of the old module, the kept ones and the new one, each after its hash in hex.
type Schemas = [(String, Schema)];

impl<'a> Change<'a> {
    pub(super) fn new(
        cell: CellId,
        schemas: &'a Schemas,
        kept: &'a Kept,
        task: Task<'a>,
    ) -> Result<Self, Failure> {
        let route = Route::new(schemas).map_err(|why| refused(cell, &why))?;
        Ok(Self { route, kept, schemas, task })
    }

    pub(super) fn module_of(&self, stage: usize) -> Hash {
        self.kept.modules.get(stage).copied().unwrap_or(self.task.module)
    }
}

impl Runner<'_> {
    /// The cell's inbox, timers and calls in flight are untouched, and so is its store unless a handler runs or an index is reset. That counts in
    /// `seq`, because a client that reads a cell page by page relies on the store not changing while `seq` stands still.
    pub(super) fn upgrade(
        &mut self,
        call: &SignedCall,
        from: Option<(Hash, Kept)>,
        Upgrade { number, module, args }: Upgrade,
        mode: Mode,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let cell = CellId { number, ..call.cell() };
        if cell.is_manager() {
            return Err(invalid("a manager cannot be upgraded"));
        }
        let (from, kept) = from.map_or_else(Default::default, |(from, kept)| (Some(from), kept));
        kept.check_count().map_err(|why| refused(cell, &why))?;
        let handle = self.ctx().open_cell(cell).ok_or(Failure::UnknownCell)?;
        let before = self.ctx().row(handle).summary;
        if let Some(from) = from {
            if before.module == module {
                return Err(invalid(format!("cell {cell} runs module {module} already")));
            } else if before.module != from {
                return Err(invalid(format!("cell {cell} runs module {}, not {from}", before.module)));
            }
        }
        if self.ctx().state.get(&Migration::key(cell)).is_some() {
            return Err(refused(cell, "another upgrade of it is under way"));
        }
        let task = self.upgrade_task(cell.tenant, module, &args)?;
        for module in &kept.modules {
            self.upgrade_task(cell.tenant, *module, &args)?;
        }
        let has_handler = self.has_entry(cell.tenant, module, Entry::Upgrade)?;
        let schemas = self.schemas(cell.tenant, before.module, &kept, module);
        let Some(section) = kept.modules.is_empty().then(|| self.kept_section(cell.tenant, module)).flatten()
        else {
            let change = Change::new(cell, &schemas, &kept, task)?;
            return self.make(handle, &change, has_handler, mode, return_stack);
        };

        // A client has deployed a file from `tess build` as it is. Its kept modules are deployed for as long as they are needed.
        let plan = Plan::new(&schemas[0].1, &schemas[0].0, &schemas[1].1);
        let (kept, code) = plan
            .and_then(|it| section.for_upgrade(&it.conversion_names()))
            .map_err(|why| refused(cell, &why))?;
        let mut added = kept.modules.clone();
        added.retain(|module| self.ctx().state.get(&keys::module(cell.tenant, module)).is_none());
        let answer =
            code.iter().try_for_each(|wasm| self.deploy(cell.tenant, wasm, None).map(drop)).and_then(|()| {
                let schemas = self.schemas(cell.tenant, before.module, &kept, module);
                self.make(handle, &Change::new(cell, &schemas, &kept, task)?, has_handler, mode, return_stack)
            });
        // This fails for one that a migration now uses.
        added.into_iter().for_each(|module| _ = self.delete_module(cell.tenant, module));
        answer
    }

    fn kept_section(&mut self, tenant: TenantId, module: Hash) -> Option<KeptSection> {
        let ctx = self.ctx();
        let wasm = modules::read(&mut ctx.state, tenant, &module);
        let data = sections(&wasm, KeptSection::NAME).next()?;
        let (gas, section) = (DESCRIBED_BYTE_GAS * data.len() as u64, decode(data).ok());
        ctx.charge(tenant, gas);
        section
    }

    /// Makes the change at once if it can, and otherwise begins to copy its maps.
    fn make(
        &mut self,
        handle: CellHandle,
        change: &Change,
        has_handler: bool,
        mut mode: Mode,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let (cell, before) = (self.ctx().id(handle), self.ctx().row(handle).summary);
        let (kept, Task { module, args, .. }) = (change.kept, change.task);
        let moves = change.route.moves();
        let has_rows_to_move = Upgrading::begin(self, handle, change).has_rows_to_move(&moves)?;
        let is_resumed = matches!(&mode, Mode::CheckOnly(trial) if !trial.next_row.is_empty());
        if !is_resumed && !kept.modules.is_empty() {
            // Maps that are small enough move stage by stage, so that every kept handler finds them as in its own release.
            let answer = self.switch(handle, change, &[], has_handler, mode.reborrow());
            if !has_rows_to_move || !matches!(&answer, Answer::Failed(it) if *it == too_much_gas(cell)) {
                return Ok(answer);
            }
        } else if !is_resumed && !has_rows_to_move {
            return Ok(self.switch(handle, change, &moves, has_handler, mode));
        }
        let is_measured = matches!(mode, Mode::CheckOnly(_));
        let history_bytes =
            if is_measured && !is_resumed { self.method_changes(handle, change).added_bytes() } else { 0 };
        let mut upgrading = Upgrading::begin(self, handle, change);
        let tried =
            upgrading.require_none(change.route.obstacles(0, &moves)).and_then(|()| match &mut mode {
                Mode::CheckOnly(trial) => upgrading.rehearse(&moves, history_bytes, has_handler, trial),
                Mode::Apply => Ok(Answer::Replied(Vec::new())),
            });
        self.host().undo();
        self.ctx().row_mut(handle).summary = before;
        let answer = tried?;
        match mode {
            Mode::Apply => self.begin_migration(handle, module, args, kept, return_stack)?,
            Mode::CheckOnly(UpgradeTrial { next_row, storage }) => {
                let slack = if next_row.is_empty() { 0 } else { slack_bytes(self.ctx(), cell.tenant) };
                storage.headroom_bytes = storage.headroom_bytes.max(slack) + request_bytes(args, kept);
            }
        }
        Ok(answer)
    }

    pub(super) fn upgrade_task<'a>(
        &mut self,
        tenant: TenantId,
        module: Hash,
        args: &'a [u8],
    ) -> Result<Task<'a>, Failure> {
        let owner = self.owner_of(tenant);
        self.preparation(tenant, owner, module, Entry::Upgrade, args)
    }

    /// Moves the cell to the new module, with all that this takes but the maps that have been `copied`, or else changes nothing.
    pub(super) fn switch(
        &mut self,
        handle: CellHandle,
        change: &Change,
        copied: &[Move],
        has_handler: bool,
        mode: Mode,
    ) -> Answer {
        let (cell, before) = (self.ctx().id(handle), self.ctx().row(handle).summary);
        let (route, module) = (&change.route, change.task.module);
        let methods = self.method_changes(handle, change);

        let writes = |it: &Plan| !it.conversions.is_empty() || !it.outdated_indexes().is_empty();
        let seq = before.seq + u64::from(has_handler || route.stages.iter().any(writes));
        self.ctx().row_mut(handle).summary = CellSummary { seq, module };
        let mut upgrading = Upgrading::begin(self, handle, change);
        let answer = upgrading.run(copied, methods.added_bytes(), has_handler).unwrap_or_else(Answer::Failed);
        if matches!(answer, Answer::Replied(_)) && matches!(mode, Mode::Apply) {
            self.host().commit();
            self.host().keep_logs();
            methods.apply(self.ctx(), handle);
            self.note_in_catalog(cell, before.module, module);
        } else {
            if let Mode::CheckOnly(trial) = mode {
                let (headroom_bytes, growth_bytes) = self.host().storage_taken();
                trial.storage = UpgradeStorage { headroom_bytes, growth_bytes, ..Default::default() };
            }
            self.host().undo();
            if !matches!(answer, Answer::Replied(_)) {
                self.host().keep_logs();
            }
            self.ctx().row_mut(handle).summary = before;
        }
        answer
    }

    fn method_changes(
        &mut self,
        handle: CellHandle,
        Change { route, schemas, .. }: &Change,
    ) -> MethodChanges {
        MethodChanges::find(self.ctx(), handle, &schemas[0].1, &schemas[route.stages.len()].1)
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

    pub(super) fn schemas(&mut self, tenant: TenantId, old: Hash, kept: &Kept, new: Hash) -> Box<Schemas> {
        // Each kept module is compared with the new one too.
        let ctx = self.ctx();
        let text_bytes = Schema::text_bytes(&modules::read(&mut ctx.state, tenant, &new));
        ctx.charge(tenant, DESCRIBED_BYTE_GAS * (text_bytes * kept.modules.len()) as u64);
        let modules = [&[old], &kept.modules[..], &[new]].concat();
        modules.into_iter().map(|module| (module.to_string(), self.schema(tenant, module))).collect()
    }

    pub(super) fn schema(&mut self, tenant: TenantId, module: Hash) -> Schema {
        let ctx = self.ctx();
        let wasm = &*modules::read(&mut ctx.state, tenant, &module);
        let gas = MODULE_BYTE_GAS * wasm.len() as u64 + DESCRIBED_BYTE_GAS * Schema::text_bytes(wasm) as u64;
        let schema = Schema::of(wasm);
        ctx.charge(tenant, gas);
        schema
    }
}
