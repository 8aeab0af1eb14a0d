//! A tenant's methods, which deploy modules, and create and upgrade cells.

use tess_crypto::Hash;
use tess_protocol::keys::CellSummary;
use tess_protocol::limits::INIT_ARGS_BYTES_MAX;
use tess_protocol::manager::{Create, Upgrade};
use tess_protocol::{Caller, CellId, Failure, SignedCall, TenantId, encode, keys};
use tess_routing::layout::{self, row_bytes};
use tess_routing::{Answer, Slot};

use super::{check_name, invalid};
use crate::runner::{Runner, Task};
use crate::sandbox::{self, Ending, Entry, gas};
use crate::world::{StorageLimit, storage_is_full};

/// Hashing, validating and storing a module. Compiling it is paid for when it is first used (rule G6).
const DEPLOYMENT_GAS: u64 = 100_000;
const DEPLOYED_BYTE_GAS: u64 = 40;
/// What a cell's own row counts for in its tenant's storage.
const CELL_ROW_BYTES: u64 = 128;

impl Runner<'_> {
    pub(super) fn deploy(&mut self, tenant: TenantId, wasm: &[u8]) -> Result<Answer, Failure> {
        let traffic = self.traffic();
        traffic.charge(tenant, DEPLOYMENT_GAS + wasm.len() as u64 * DEPLOYED_BYTE_GAS);
        let module = Hash::of(wasm);
        let key = keys::module(tenant, &module);
        if traffic.state.get(&key).is_none() {
            sandbox::validate(wasm).map_err(|error| invalid(error.certified_text()))?;
            let account = traffic.account(tenant);
            if account.usage.modules >= account.controls.modules {
                let modules = account.controls.modules;
                return Err(Failure::OverQuota(format!("the tenant may have {modules} modules")));
            }
            if !account.can_store(row_bytes(&key, wasm)) {
                return Err(storage_is_full());
            }
            account.usage.storage_bytes += row_bytes(&key, wasm);
            account.usage.modules += 1;
            traffic.state.put(&key, wasm);
        }
        Ok(Answer::Replied(module.0.to_vec()))
    }

    pub(super) fn create(&mut self, call: &SignedCall, create: Create) -> Result<Answer, Failure> {
        let Create { number, name, module, args } = create;
        let cell = CellId { number, ..call.cell() };
        let traffic = self.traffic();
        if traffic.open_cell(cell).is_some() {
            return Err(invalid(format!("there is a cell {cell} already")));
        }
        let name_key =
            name.map(|name| check_name(&name).map(|()| keys::cell_name(cell.tenant, &name))).transpose()?;
        let levels_before = traffic.state.levels_descended();
        let is_taken = name_key.as_ref().is_some_and(|key| traffic.state.get(key).is_some());
        traffic.charge(cell.tenant, gas::of_write_depth(traffic.state.levels_descended() - levels_before));
        if is_taken {
            return Err(invalid("the tenant has a cell of that name already"));
        }
        let number_bytes = number.to_le_bytes();
        let bytes = CELL_ROW_BYTES + name_key.as_ref().map_or(0, |key| row_bytes(key, &number_bytes));
        let account = traffic.account(cell.tenant);
        if account.usage.cells >= account.terms.quotas.cells {
            return Err(Failure::OverQuota(format!(
                "the tenant may have {} cells",
                account.terms.quotas.cells
            )));
        }
        if !account.can_store(bytes) {
            return Err(storage_is_full());
        }
        let task = self.preparation(call, module, Entry::Init, &args)?;

        let slot = self.traffic().create_cell(cell, module);
        self.traffic().usage_mut(cell.tenant).storage_bytes += bytes;
        let answer = task.map_or(Answer::Replied(Vec::new()), |task| self.prepare(slot, task));
        let traffic = self.traffic();
        if matches!(answer, Answer::Replied(_)) {
            traffic.usage_mut(cell.tenant).cells += 1;
            if let Some(key) = name_key {
                traffic.state.put(&key, &number_bytes);
            }
        } else {
            traffic.usage_mut(cell.tenant).storage_bytes -= bytes;
            traffic.discard_cell(slot);
        }
        Ok(answer)
    }

    /// The cell's inbox, timers and calls in flight are untouched, and so is its store unless the module has an
    /// `upgrade` handler. One that succeeds counts in `seq`, because a client that reads a cell page by page relies
    /// on the store not changing while `seq` stands still.
    pub(super) fn upgrade(
        &mut self,
        call: &SignedCall,
        from: Option<Hash>,
        may_go_back: bool,
        may_forget: bool,
        upgrade: Upgrade,
    ) -> Result<Answer, Failure> {
        let Upgrade { number, module, args } = upgrade;
        let cell = CellId { number, ..call.cell() };
        if cell.is_manager() {
            return Err(invalid("a manager cannot be upgraded"));
        }
        let slot = self.traffic().open_cell(cell).ok_or(Failure::UnknownCell)?;
        let before = self.traffic().row(slot).summary;
        if let Some(from) = from {
            if before.module == module {
                return Err(invalid(format!("cell {cell} runs module {module} already")));
            } else if before.module != from {
                return Err(invalid(format!("cell {cell} runs module {}, not {from}", before.module)));
            }
        }
        let task = self.preparation(call, module, Entry::Upgrade, &args)?;
        let traffic = self.traffic();
        let (left, levels_before) =
            (layout::former_module(cell, &before.module), traffic.state.levels_descended());
        let [has_left_before, goes_back] =
            [&left, &layout::former_module(cell, &module)].map(|key| traffic.state.get(key).is_some());
        traffic.charge(cell.tenant, gas::of_write_depth(traffic.state.levels_descended() - levels_before));
        if goes_back && !may_go_back {
            return Err(invalid(format!(
                "cell {cell} has run module {module} before, so an `upgrade` handler would convert its store again"
            )));
        }
        // A tenant whose storage is full must still have a way to upgrade, but only if it does without this guard.
        let left_at = encode(&traffic.height());
        let account = traffic.account(cell.tenant);
        let has_room = account.can_store(row_bytes(&left, &left_at));
        if !has_left_before && !has_room && !may_forget {
            return Err(storage_is_full());
        }
        let bytes = if has_room && !has_left_before { row_bytes(&left, &left_at) } else { 0 };
        account.usage.storage_bytes += bytes;
        self.traffic().row_mut(slot).summary =
            CellSummary { seq: before.seq + u64::from(task.is_some()), module };
        let answer = task.map_or(Answer::Replied(Vec::new()), |task| self.prepare(slot, task));
        if !matches!(answer, Answer::Replied(_)) {
            self.traffic().row_mut(slot).summary = before;
            self.traffic().usage_mut(cell.tenant).storage_bytes -= bytes;
        } else if bytes > 0 {
            self.traffic().state.put(&left, &left_at);
        }
        Ok(answer)
    }

    /// The module's `init` or `upgrade`, if it has one.
    fn preparation<'a>(
        &mut self,
        call: &SignedCall,
        module: Hash,
        entry: Entry<'a>,
        args: &'a [u8],
    ) -> Result<Option<Task<'a>>, Failure> {
        let tenant = call.cell().tenant;
        if args.len() > INIT_ARGS_BYTES_MAX {
            return Err(invalid(format!(
                "the arguments may have {INIT_ARGS_BYTES_MAX} bytes, not {}",
                args.len()
            )));
        }
        if self.traffic().state.get(&keys::module(tenant, &module)).is_none() {
            return Err(invalid(format!("the tenant has not deployed module {module} on this subnet")));
        }
        let task = Task {
            module,
            entry,
            args,
            args_type: None,
            caller: Caller::Client(call.sender()),
            limit: StorageLimit::Quota,
        };
        Ok(self.has_entry(tenant, module, entry)?.then_some(task))
    }

    /// Any ending but a reply undoes it: the code that a refusal's writes were meant for will never run.
    fn prepare(&mut self, slot: Slot, task: Task) -> Answer {
        let cell_existed = task.entry != Entry::Init;
        let ending = self.invoke(slot, task);
        let answer = match self.world().explain(ending) {
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Forward(_) => Answer::Failed(invalid("`init` and `upgrade` may send, but not forward")),
            Ending::Failed(failure) => Answer::Failed(failure),
        };
        let (world, succeeded) = (self.world(), matches!(answer, Answer::Replied(_)));
        if succeeded {
            world.commit()
        } else {
            world.undo()
        }
        if succeeded || cell_existed {
            world.keep_logs();
        }
        answer
    }
}
