//! Deploys modules. Rule `gas.large-modules`: one that would hold up a block is checked and compiled on another thread, and
//! its call is answered at a block time by which every replica should have done that.
//!
//! **`gas.large-modules`.** No block compiles a module that costs more than `gas.compile` allows, or
//! validates one that came in parts. Its call waits in one line for the subnet. Replicas work on the first in
//! line on another thread, and the first block that is 2 s later deploys or refuses it.
//!
//! A large module is resident until it is deleted. Such modules' prices may add up to 10 billion, and one
//! tenant's to 4. A tenant has at most 4 uploads, which take none of its storage, and a newer one replaces
//! the oldest that is incomplete.
//!
//! **`orders.uploads`.** An owner who is not the delegate uploads what an order will name, before anyone has
//! signed that. So it may only while the tenant's unused modules would take no more than the storage that
//! stays free. One key can then never take more than half of the room that the cells have.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_interface::Schema;
use tess_protocol::catalog::ModuleEntry;
use tess_protocol::limits::{LARGE_MODULE_BYTES_MAX, MODULE_PART_BYTES};
use tess_protocol::manager::{KEPT_MODULES_MAX, ModulePart};
use tess_protocol::{CellId, Failure, SignedCall, TenantId, Time, keys};
use tess_routing::layout::{self, Rows, numbered, row_bytes};
use tess_routing::{Answer, BlockContext, ReturnStack};
use tess_state::State;

use super::invalid;
use crate::host_context::storage_is_full;
use crate::modules;
use crate::runner::Runner;
use crate::sandbox::{self, COMPILE_GAS_MAX};

/// Hashing, validating and storing a module. Compiling a small one is paid for when it is first used (rule `gas.compile`).
const DEPLOYMENT_GAS: u64 = 100_000;
const DEPLOYED_BYTE_GAS: u64 = 40;
/// Copying, hashing and storing bytes that the block does not validate.
const UPLOADED_BYTE_GAS: u64 = 3;
/// Five times what the costliest module should take. A subnet compiles one at a time, so that takes a fifth of a core at most.
const COMPILING_TIME: Duration = Duration::from_secs(2);
/// How many of a tenant's modules may be on their way, and how many of its calls may wait for those. They take none of its storage.
const UPLOADS_MAX: usize = 4;
const PARTS_MAX: usize = LARGE_MODULE_BYTES_MAX / MODULE_PART_BYTES;
/// Rule `orders.uploads`. Such an owner also needs that fewer than so many modules are unused.
const UNUSED_MODULES_MAX: usize = 2 * (KEPT_MODULES_MAX + 1);

/// A module whose first parts are stored.
#[derive(BorshSerialize, BorshDeserialize)]
struct Upload {
    module: Hash,
    parts: u8,
    /// How many calls wait for it to be compiled.
    waiting: u8,
}

/// A call that waits for a whole upload.
#[derive(BorshSerialize, BorshDeserialize)]
struct Compilation {
    manager: CellId,
    module: Hash,
    /// Only the first in line has one.
    due: Option<Time>,
    return_stack: ReturnStack,
}

/// When a block with gas is next wanted for a module.
pub(crate) fn next_compilation(state: &mut State) -> Option<Time> {
    state.first(layout::compilations()).map(|(_, it): (_, Compilation)| it.due.unwrap_or_default())
}

impl Runner<'_> {
    /// Without a return stack to take, it fails for a large module that the tenant lacks.
    pub(super) fn deploy(
        &mut self,
        tenant: TenantId,
        wasm: &[u8],
        return_stack: Option<&mut ReturnStack>,
    ) -> Result<Answer, Failure> {
        let (ctx, module) = (self.ctx(), Hash::of(wasm));
        ctx.charge(tenant, DEPLOYMENT_GAS + wasm.len() as u64 * DEPLOYED_BYTE_GAS);
        if is_deployed(ctx, tenant, module) {
            return Ok(deployed(module));
        }
        let compile_gas = sandbox::validate(wasm).map_err(|error| invalid(error.certified_text()))?;
        if let Some(flaw) = Schema::of(wasm).flaw {
            return Err(invalid(format!("the module is not valid: {flaw}")));
        }
        match return_stack {
            _ if compile_gas <= COMPILE_GAS_MAX => store(ctx, tenant, module, wasm),
            Some(return_stack) => ModulePart::all_of(wasm)
                .try_fold(deployed(module), |_, part| self.take_module_part(tenant, part, return_stack)),
            None => Err(invalid(format!("module {module} is large, so it must be uploaded first"))),
        }
    }

    pub(super) fn upload(
        &mut self,
        call: &SignedCall,
        part: ModulePart,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let (ctx, tenant) = (self.ctx(), call.cell().tenant);
        if is_deployed(ctx, tenant, part.module) {
            return Ok(deployed(part.module));
        }
        if call.sender() != ctx.account(tenant).terms.owner {
            let (mut all, mut unused, mut unused_bytes) = (0, 0, 0);
            ctx.state.read_all(ModuleEntry::prefix(tenant), |_, it: ModuleEntry| {
                (all, unused) = (all + 1, unused + usize::from(it.users == 0));
                unused_bytes += u64::from(it.users == 0) * u64::from(it.bytes);
            });
            ctx.charge(tenant, all * tess_routing::bounds::LOOKUP_GAS);
            if unused >= UNUSED_MODULES_MAX {
                return Err(Failure::OverQuota(format!(
                    "only the delegate can upload while {UNUSED_MODULES_MAX} modules are unused"
                )));
            }
            let uploads: Vec<Upload> = ctx.state.read(&layout::uploads(tenant)).unwrap_or_default();
            let compiling = uploads.iter().filter(|it| it.waiting > 0 && it.module != part.module);
            let parts = compiling.map(|it| usize::from(it.parts)).sum::<usize>() + usize::from(part.index);
            let added_bytes = (parts * MODULE_PART_BYTES + part.bytes.len()) as u64;
            if !ctx.account(tenant).can_store(unused_bytes + 2 * added_bytes) {
                return Err(Failure::OverQuota(
                    "only the delegate can upload so much that the unused modules take more than the storage that stays free. \
                     Delete some by orders, or ask for a larger quota"
                        .into(),
                ));
            }
        }
        self.take_module_part(tenant, part, return_stack)
    }

    /// It passes over a part that it has, so calls may be repeated, and two commands may send one module.
    fn take_module_part(
        &mut self,
        tenant: TenantId,
        ModulePart { module, index, count, bytes }: ModulePart,
        return_stack: &mut ReturnStack,
    ) -> Result<Answer, Failure> {
        let (ctx, is_last) = (self.ctx(), count.checked_sub(1) == Some(index));
        let sizes = if is_last { 1 } else { MODULE_PART_BYTES }..=MODULE_PART_BYTES;
        if index >= count || usize::from(count) > PARTS_MAX || !sizes.contains(&bytes.len()) {
            return Err(invalid(format!(
                "a module has at most {PARTS_MAX} parts, each but the last of {MODULE_PART_BYTES} bytes"
            )));
        }
        require_room(ctx, tenant, module, usize::from(index) * MODULE_PART_BYTES + bytes.len())?;
        let mut uploads: Vec<Upload> = ctx.state.read(&layout::uploads(tenant)).unwrap_or_default();
        if uploads.iter().map(|it| usize::from(it.waiting)).sum::<usize>() >= UPLOADS_MAX {
            return Err(Failure::OverQuota(format!(
                "{UPLOADS_MAX} of the tenant's modules wait to be compiled"
            )));
        }
        let known = uploads.iter().position(|it| it.module == module);
        if index > known.map_or(0, |at| uploads[at].parts) {
            return Err(invalid("an earlier part of the module is missing. Send them all again"));
        }
        let mut upload = known.map_or(Upload { module, parts: 0, waiting: 0 }, |at| uploads.remove(at));
        // A command that was killed leaves its parts, until others need their place.
        if uploads.len() >= UPLOADS_MAX
            && let Some(at) = uploads.iter().position(|it| it.waiting == 0)
        {
            free_parts(ctx, tenant, &uploads.remove(at));
        }
        ctx.charge(tenant, DEPLOYMENT_GAS + bytes.len() as u64 * UPLOADED_BYTE_GAS);
        // What is being compiled must not change.
        if index == upload.parts && upload.waiting == 0 {
            ctx.state.put(&layout::uploaded_part(tenant, &module, index), &bytes);
            upload.parts += 1;
        }
        let mut answer = Ok(Answer::Replied(Vec::new()));
        if is_last {
            let wasm = uploaded(&mut ctx.state, tenant, module);
            ctx.charge(tenant, wasm.len() as u64 * UPLOADED_BYTE_GAS);
            if Hash::of(&wasm) == module && usize::from(count) == wasm.len().div_ceil(MODULE_PART_BYTES) {
                let (manager, return_stack) =
                    (CellId::manager(ctx.router().here(), tenant), std::mem::take(return_stack));
                let key = numbered(layout::compilations(), ctx.ticket());
                ctx.state.write(&key, &Compilation { manager, module, due: None, return_stack });
                upload.waiting += 1;
            } else {
                answer = Err(invalid("the parts do not make the module that they name"));
            }
        }
        if answer.is_err() && upload.waiting == 0 {
            free_parts(ctx, tenant, &upload)
        } else {
            uploads.push(upload)
        }
        save(ctx, tenant, &uploads);
        answer
    }

    /// Answers the first call in line if it is due, and has the sandbox begin on the module of whichever is then first.
    pub(crate) fn advance_compilations(&mut self) {
        while let Some((key, mut first)) = self.ctx().state.first::<Compilation>(layout::compilations()) {
            let (ctx, Compilation { manager, module, .. }) = (self.ctx(), &first);
            let (manager, tenant, module) = (*manager, manager.tenant, *module);
            let answer = if is_deployed(ctx, tenant, module) {
                Ok(deployed(module))
            } else {
                let due = first.due.unwrap_or(ctx.time() + COMPILING_TIME);
                if first.due.replace(due).is_none() {
                    ctx.state.write(&key, &first);
                }
                let is_due = ctx.time() >= due;
                if !self.sandbox.expects(module) {
                    let wasm = uploaded(&mut self.ctx().state, tenant, module);
                    // A state that has failed commits no block, but the sandbox would remember the wrong bytes.
                    if self.ctx().state.health().is_err() {
                        return;
                    }
                    self.sandbox.expect(module, wasm);
                }
                if !is_due {
                    return;
                }
                self.finish_deployment(tenant, module)
            };
            self.sandbox.forget_expected();
            let ctx = self.ctx();
            ctx.state.delete(&key);
            let mut uploads: Vec<Upload> = ctx.state.read(&layout::uploads(tenant)).unwrap_or_default();
            uploads.iter_mut().filter(|it| it.module == module).for_each(|it| it.waiting -= 1);
            for upload in Vec::from_iter(uploads.extract_if(.., |it| it.module == module && it.waiting == 0))
            {
                free_parts(ctx, tenant, &upload);
            }
            save(ctx, tenant, &uploads);
            if let Some(handle) = ctx.open_cell(manager) {
                ctx.answer(handle, first.return_stack, answer.unwrap_or_else(Answer::Failed));
            }
        }
    }

    fn finish_deployment(&mut self, tenant: TenantId, module: Hash) -> Result<Answer, Failure> {
        let compile_gas = self.sandbox.await_expected().map_err(|error| invalid(error.certified_text()))?;
        self.check_room_to_keep(tenant, module, compile_gas)?;
        let ctx = self.ctx();
        let wasm = uploaded(&mut ctx.state, tenant, module);
        ctx.charge(tenant, DEPLOYMENT_GAS + wasm.len() as u64 * UPLOADED_BYTE_GAS);
        let answer = store(ctx, tenant, module, &wasm)?;
        self.keep_module(tenant, module, &wasm);
        Ok(answer)
    }
}

fn deployed(module: Hash) -> Answer {
    Answer::Replied(module.0.to_vec())
}

fn is_deployed(ctx: &mut BlockContext, tenant: TenantId, module: Hash) -> bool {
    ctx.state.get(&ModuleEntry::key(tenant, &module)).is_some()
}

/// Returns the storage that a module of so many bytes takes.
fn require_room(
    ctx: &mut BlockContext,
    tenant: TenantId,
    module: Hash,
    bytes: usize,
) -> Result<u64, Failure> {
    let (account, storage) =
        (ctx.account(tenant), row_bytes(&keys::module(tenant, &module), &[]) + bytes as u64);
    if account.usage.modules >= account.controls.modules {
        return Err(Failure::OverQuota(format!("the tenant may have {} modules", account.controls.modules)));
    }
    if account.can_store(storage) { Ok(storage) } else { Err(storage_is_full()) }
}

fn store(ctx: &mut BlockContext, tenant: TenantId, module: Hash, wasm: &[u8]) -> Result<Answer, Failure> {
    let storage = require_room(ctx, tenant, module, wasm.len())?;
    let usage = ctx.usage_mut(tenant);
    (usage.storage_bytes, usage.modules) = (usage.storage_bytes + storage, usage.modules + 1);
    modules::write(&mut ctx.state, tenant, &module, wasm);
    ctx.state.write(&ModuleEntry::key(tenant, &module), &ModuleEntry { bytes: wasm.len() as u32, users: 0 });
    Ok(deployed(module))
}

fn uploaded(state: &mut State, tenant: TenantId, module: Hash) -> Vec<u8> {
    let mut wasm = Vec::new();
    for index in 0..PARTS_MAX as u8 {
        wasm.extend(state.get(&layout::uploaded_part(tenant, &module, index)).unwrap_or_default());
    }
    wasm
}

fn free_parts(ctx: &mut BlockContext, tenant: TenantId, upload: &Upload) {
    (0..upload.parts)
        .for_each(|index| ctx.state.delete(&layout::uploaded_part(tenant, &upload.module, index)));
}

fn save(ctx: &mut BlockContext, tenant: TenantId, uploads: &[Upload]) {
    match uploads {
        [] => ctx.state.delete(&layout::uploads(tenant)),
        _ => _ = ctx.state.write(&layout::uploads(tenant), &uploads),
    }
}
