//! Rules `import.once` and `import.closed`. Fills a new tenant with another network's cells, and runs none of their handlers.
//!
//! A cell's store comes before the cell does, so nobody can read half of one.
//!
//! **`import.once`.** A tenant that has no family on a subnet, and has never had a cell there, may import one
//! export. Each part is taken once and in order, rows and nonces before cells. An import that is being
//! abandoned takes none.
//!
//! **`import.closed`.** Until its owner ends the import, the tenant's cells take no call from a client or
//! another tenant, no timer falls due, and the owner makes or changes no cell, family or pass policy. After
//! the last part its own cells may create others, since subnets open one by one.

use tess_protocol::catalog::{self, CellEntry, CellName, FIRST_MEMBER_NUMBER, Family, Member};
use tess_protocol::import::{
    BeginImport, INSTALMENT_PARTS_MAX, Import, ImportStage, Instalment, LINEAGE_BYTES_MAX, Lineage,
    LineageRow, Part,
};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{
    ARGS_BYTES_MAX, BLOCK_GAS_MAX, CELL_KEY_BYTES_MAX, CELL_VALUE_BYTES_MAX, MESSAGE_GAS_MAX, NAME_BYTES_MAX,
};
use tess_protocol::manager::SetFamily;
use tess_protocol::{CellId, Failure, Nonce, TenantId, encode};
use tess_routing::bounds::ROW_GAS;
use tess_routing::layout::{self, Rows, row_bytes};
use tess_routing::{Answer, BlockContext, MethodHistory, timer_bytes};

use super::cells::{add_to_catalog, require_room, require_unused};
use super::deletion::{is_retired, next_member_number};
use super::purge::{free_rows, give_back};
use super::{check_name, invalid};
use crate::host_context::{pay_for_disk, storage_is_full};
use crate::runner::Runner;
use crate::sandbox::{Entry, Timer, gas};
use crate::{export, timers};

/// A cell's row, its entry in the catalog, its name and its module's count.
const CELL_GAS: u64 = 4 * ROW_GAS;
/// Only keys that were chosen to lie deep take an instalment this far.
const INSTALMENT_GAS_MAX: u64 = BLOCK_GAS_MAX;
/// An `Outbox` keeps only these bits of a `seq`, and no cell can then overflow it.
const SEQ_MAX: u64 = 1 << 48;
/// No client can overflow a nonce from here.
const NONCE_MAX: Nonce = Nonce(1 << 48);

impl Runner<'_> {
    /// It is safe to repeat.
    pub(super) fn begin_import(
        &mut self,
        manager: CellId,
        BeginImport { export, lineage }: BeginImport,
    ) -> Result<Answer, Failure> {
        let (ctx, tenant) = (self.ctx(), manager.tenant);
        require(encode(&lineage).len() <= LINEAGE_BYTES_MAX, "the tenant has moved too many times")?;
        match ctx.state.read::<Import>(&Import::key(tenant)) {
            Some(earlier) => {
                require_same(&earlier, export)?;
                // Keys have been made with the origin that it has now.
                if earlier.has_ended() {
                    return Ok(Answer::Replied(Vec::new()));
                }
            }
            None => {
                require(
                    !has_had_cells(ctx, manager) && first_family(ctx, tenant).is_none(),
                    "only a tenant that has never had a cell, and has no family, can take an import",
                )?;
                save(ctx, tenant, Import { export, parts: 0, stage: ImportStage::Loading });
            }
        }
        let row = ctx.state.read(&Lineage::key(tenant)).unwrap_or_default();
        let bytes = ctx.state.write(&Lineage::key(tenant), &LineageRow { lineage: Some(lineage), ..row });
        ctx.charge_row(tenant, bytes);
        Ok(Answer::Replied(Vec::new()))
    }

    /// It passes over the parts that it has had, and keeps those before one that fails.
    pub(super) fn import(
        &mut self,
        manager: CellId,
        Instalment { export, first, parts }: Instalment,
    ) -> Result<Answer, Failure> {
        let import = self.ctx().state.read(&Import::key(manager.tenant));
        let mut import: Import =
            import.ok_or_else(|| invalid("no import has been begun with `begin_import`"))?;
        require(parts.len() <= INSTALMENT_PARTS_MAX, "the instalment has too many parts")?;
        require_same(&import, export)?;
        require(first <= import.parts, "an earlier instalment is missing")?;
        let gas_max = self.ctx().gas_used() + INSTALMENT_GAS_MAX;
        let taken = parts.into_iter().skip((import.parts - first) as usize).try_for_each(|part| {
            require(!import.has_all_parts(), "the import has had its last part")?;
            if self.ctx().gas_used() > gas_max {
                return Err(Failure::OutOfGas);
            }
            let stage = if matches!(part, Part::End(_)) { ImportStage::Loaded } else { ImportStage::Loading };
            self.take_part(manager, part)?;
            (import.parts, import.stage) = (import.parts + 1, stage);
            Ok(())
        });
        save(self.ctx(), manager.tenant, import);
        taken.map(|()| Answer::Replied(Vec::new()))
    }

    pub(super) fn end_import(&mut self, tenant: TenantId) -> Result<Answer, Failure> {
        let import = self.ctx().state.read(&Import::key(tenant)).filter(Import::has_all_parts);
        let import = import.ok_or_else(|| invalid("no import has had its last part"))?;
        save(self.ctx(), tenant, Import { stage: ImportStage::Ended, ..import });
        Ok(Answer::Replied(Vec::new()))
    }

    fn take_part(&mut self, manager: CellId, part: Part) -> Result<(), Failure> {
        let (ctx, tenant, cell) = (self.ctx(), manager.tenant, |number| CellId { number, ..manager });
        match part {
            Part::Row { number, key, value } => {
                require(
                    key.len() <= CELL_KEY_BYTES_MAX && value.len() <= CELL_VALUE_BYTES_MAX,
                    "a row is too large",
                )?;
                let key = keys::cell_data(cell(number), &key);
                if ctx.pays_for_disk(tenant) {
                    pay_for_disk(ctx, tenant, |it| it.fetch_key(cell(number), &key));
                }
                put_before_cells(ctx, cell(number), &key, &value)
            }
            Part::FormerMethod { number: 0, method: family, types } => {
                check_name(&family)?;
                put(ctx, manager, &layout::former_method(manager, &family), &types)
            }
            Part::FormerMethod { number, method, types } => {
                check_name(&method)?;
                put_before_cells(ctx, cell(number), &layout::former_method(cell(number), &method), &types)
            }
            Part::Nonce { number, client, next } => {
                require(next <= NONCE_MAX, "a nonce is too large")?;
                let key = keys::nonce(cell(number), &client);
                if ctx.pays_for_disk(tenant) {
                    pay_for_disk(ctx, tenant, |it| it.fetch_key(cell(number), &key));
                }
                put_before_cells(ctx, cell(number), &key, &encode(&next))
            }
            Part::GuestNonces { number, count } => {
                ctx.charge_row(tenant, 0);
                let handle = ctx.open_living_cell(cell(number));
                require(
                    handle.is_some_and(|it| ctx.count_imported_guest_nonces(it, count)),
                    "a count of guests' nonces is malformed",
                )
            }
            Part::Cell { number, entry, seq, knows_all_methods, typed_only } => {
                require(seq <= SEQ_MAX && typed_only.len() <= 1 << u8::BITS, "a cell's row is malformed")?;
                self.import_cell(
                    cell(number),
                    &entry,
                    seq,
                    MethodHistory { is_complete: knows_all_methods, typed_only },
                )
            }
            Part::RetiredNumber(number) => {
                require(
                    ctx.open_cell(cell(number)).is_none() && !is_retired(ctx, cell(number)),
                    "a number is used twice",
                )?;
                put(ctx, manager, &catalog::retired_number(cell(number)), &[])
            }
            Part::DeletedName(name, nth) => {
                // So that the import can no longer be abandoned, which would leave this row.
                require(has_had_cells(ctx, manager), "a deleted name must follow its cell's number")?;
                put(ctx, manager, &catalog::deleted_name(tenant, &name), &encode(&nth))
            }
            Part::NextMemberNumber(number) => {
                require(number >= next_member_number(ctx, tenant), "members' numbers only rise")?;
                ctx.charge_row(tenant, 0);
                ctx.state.write(&catalog::next_member_number(tenant), &number);
                Ok(())
            }
            Part::Family(name, family) => {
                self.set_family(manager, SetFamily { name, family: Some(family) }).map(drop)
            }
            Part::Timer { number, at, handler, args } => {
                // These are the sandbox's own limits, since an import must take every timer that a cell can set.
                let fits = handler.len() <= NAME_BYTES_MAX && args.len() <= ARGS_BYTES_MAX;
                require(fits && number != 0, "a timer is malformed")?;
                let handle =
                    ctx.open_living_cell(cell(number)).ok_or_else(|| invalid("a timer has no cell"))?;
                let bytes = timer_bytes(&handler, &args);
                take_storage(ctx, manager, bytes)?;
                ctx.charge_row(tenant, bytes);
                timers::set(ctx, handle, Timer { at, handler: handler.into(), args });
                Ok(())
            }
            Part::End(policy) => self.set_pass_policy(tenant, policy).map(drop),
        }
    }

    fn import_cell(
        &mut self,
        cell: CellId,
        entry: &CellEntry,
        seq: u64,
        methods: MethodHistory,
    ) -> Result<(), Failure> {
        match &entry.name {
            CellName::None => {}
            CellName::Plain(name) => check_name(name)?,
            CellName::Member(Member { family, name }) => {
                check_name(family).and(check_name(name))?;
                require(
                    !family.contains('/') && cell.number >= FIRST_MEMBER_NUMBER,
                    "a member is malformed",
                )?;
            }
        }
        let owner = self.owner_of(cell.tenant);
        self.preparation(cell.tenant, owner, entry.module, Entry::Init, &[])?;
        let ctx = self.ctx();
        ctx.charge(cell.tenant, CELL_GAS);
        require_unused(ctx, cell, entry)?;
        ctx.usage_mut(cell.tenant).storage_bytes += require_room(ctx, cell.tenant, entry)?;
        let handle = ctx.create_cell(cell, entry.module);
        let row = ctx.row_mut(handle);
        (row.summary.seq, row.methods) = (seq, methods);
        add_to_catalog(ctx, cell, entry);
        ctx.state.delete(&catalog::creation_time(cell));
        Ok(())
    }

    /// Once it has made a cell, an import can only be finished.
    pub(super) fn abandon_import(&mut self, manager: CellId) -> Result<Answer, Failure> {
        let (ctx, key) = (self.ctx(), Import::key(manager.tenant));
        let Some(import) = ctx.state.read::<Import>(&key).filter(|it| !it.has_ended()) else {
            return Ok(Answer::Replied(encode(&true)));
        };
        require(
            !has_had_cells(ctx, manager) && !import.has_all_parts(),
            "the import has made cells already, so it can only be finished",
        )?;
        save(ctx, manager.tenant, Import { stage: ImportStage::Abandoning, ..import });
        let (gas_max, first) = (ctx.gas_used() + MESSAGE_GAS_MAX, CellId { number: 1, ..manager });
        let stores =
            KeyRange { start: keys::cell(first).into(), ..KeyRange::under(keys::cells_of(manager.tenant)) };
        let [.., former_methods] = export::ranges(manager);
        for KeyRange { start, end, .. } in [stores, former_methods] {
            while let Some(prefix) = ctx.state.next(&start, &end).map(|(key, _)| key[..start.len()].to_vec())
            {
                let cell = CellId { number: keys::parse_cell_number(&prefix).unwrap_or(0), ..manager };
                if !free_rows(ctx, cell, prefix, gas_max, |bytes| bytes) {
                    return Ok(Answer::Replied(encode(&false)));
                }
            }
        }
        while let Some(name) = first_family(self.ctx(), manager.tenant) {
            if self.ctx().gas_used() > gas_max {
                return Ok(Answer::Replied(encode(&false)));
            }
            self.set_family(manager, SetFamily { name, family: None })?;
        }
        let (ctx, lineage) = (self.ctx(), Lineage::key(manager.tenant));
        // Version 13 recorded no lineage, and closed the tenant with a pass policy.
        if ctx.state.read(&lineage).is_none_or(|row: LineageRow| row.lineage.is_none()) {
            ctx.set_pass_policy(manager.tenant, None);
        }
        ctx.state.delete(&lineage);
        ctx.state.delete(&key);
        ctx.account(manager.tenant).is_importing = false;
        Ok(Answer::Replied(encode(&true)))
    }
}

pub(crate) fn import_has_not_ended() -> Failure {
    invalid("the tenant's import has not ended. Its owner must finish it, or abandon it")
}

fn save(ctx: &mut BlockContext, tenant: TenantId, import: Import) {
    ctx.state.write(&Import::key(tenant), &import);
    ctx.account(tenant).is_importing = !import.has_ended();
}

fn require_same(import: &Import, export: tess_crypto::Hash) -> Result<(), Failure> {
    require(import.stage != ImportStage::Abandoning, "the tenant's import is being abandoned")?;
    require(import.export == export, "the tenant has had another import")
}

fn first_family(ctx: &mut BlockContext, tenant: TenantId) -> Option<String> {
    let prefix = Family::key(tenant, "");
    let (key, _) = ctx.state.first::<Family>(prefix.clone())?;
    Some(String::from_utf8_lossy(&key[prefix.len()..]).into())
}

fn has_had_cells(ctx: &mut BlockContext, manager: CellId) -> bool {
    let retired = [0, u32::MAX].map(|number| catalog::retired_number(CellId { number, ..manager }));
    ctx.usage_mut(manager.tenant).cells > 0
        || next_member_number(ctx, manager.tenant) > FIRST_MEMBER_NUMBER
        || ctx.state.next(&retired[0], &KeyRange::only(&*retired[1]).end).is_some()
}

fn put_before_cells(ctx: &mut BlockContext, cell: CellId, key: &[u8], value: &[u8]) -> Result<(), Failure> {
    require(
        !cell.is_manager() && ctx.usage_mut(cell.tenant).cells == 0,
        "all rows must come before the first cell",
    )?;
    put(ctx, cell, key, value)
}

fn put(ctx: &mut BlockContext, cell: CellId, key: &[u8], value: &[u8]) -> Result<(), Failure> {
    let levels_before = ctx.state.levels_descended();
    let replaced = ctx.state.get(key).map_or(0, |old| row_bytes(key, old));
    let bytes = (key.len() + value.len()).max(replaced as usize);
    ctx.charge(cell.tenant, gas::of_write(bytes, ctx.state.levels_descended() - levels_before));
    take_storage(ctx, cell, row_bytes(key, value))?;
    give_back(ctx, cell.tenant, replaced);
    ctx.state.put(key, value);
    Ok(())
}

fn take_storage(ctx: &mut BlockContext, cell: CellId, bytes: u64) -> Result<(), Failure> {
    let account = ctx.account(cell.tenant);
    if !account.can_store(bytes) {
        return Err(storage_is_full());
    }
    account.usage.storage_bytes += bytes;
    Ok(())
}

fn require(holds: bool, why: &str) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(invalid(why)) }
}
