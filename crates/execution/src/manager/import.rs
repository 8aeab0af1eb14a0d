//! Rule `import.once`. Fills a new tenant with another network's cells, and runs none of their handlers.
//!
//! A cell's store comes before the cell does, so nobody can call or read half of one.

use tess_protocol::catalog::{self, CellEntry, CellName, FIRST_MEMBER_NUMBER, Member};
use tess_protocol::import::{INSTALMENT_PARTS_MAX, Import, Instalment, Part};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{
    ARGS_BYTES_MAX, BLOCK_GAS_MAX, CELL_KEY_BYTES_MAX, CELL_VALUE_BYTES_MAX, MESSAGE_GAS_MAX,
};
use tess_protocol::{CellId, Failure, PassPolicy, encode};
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

impl Runner<'_> {
    /// It passes over the parts that it has had, and keeps those before one that fails.
    pub(super) fn import(
        &mut self,
        manager: CellId,
        Instalment { export, first, parts }: Instalment,
    ) -> Result<Answer, Failure> {
        let (ctx, tenant) = (self.ctx(), manager.tenant);
        let earlier: Option<Import> = ctx.state.read(&Import::key(tenant));
        let mut import = earlier.unwrap_or(Import { export, parts: 0, has_ended: false });
        require(parts.len() <= INSTALMENT_PARTS_MAX, "the instalment has too many parts")?;
        require(import.export == export, "the tenant has had another import")?;
        require(first <= import.parts, "an earlier instalment is missing")?;
        if earlier.is_none() {
            require(
                !has_had_cells(ctx, manager),
                "only a tenant that has never had a cell can take an import",
            )?;
            // No call may run until all the cells are there, and the owner issues no passes.
            let issuer = ctx.account(tenant).terms.owner;
            self.set_pass_policy(
                tenant,
                Some(PassPolicy { issuer, guest_calls_per_s: 0, guest_nonce_bytes: 0 }),
            )?;
        }
        let gas_max = self.ctx().gas_used() + INSTALMENT_GAS_MAX;
        let taken = parts.into_iter().skip((import.parts - first) as usize).try_for_each(|part| {
            require(!import.has_ended, "the import has ended")?;
            if self.ctx().gas_used() > gas_max {
                return Err(Failure::OutOfGas);
            }
            let is_the_end = matches!(part, Part::End(_));
            self.take_part(manager, part)?;
            (import.parts, import.has_ended) = (import.parts + 1, is_the_end);
            Ok(())
        });
        self.ctx().state.write(&Import::key(tenant), &import);
        taken.map(|()| Answer::Replied(Vec::new()))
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
            Part::FormerMethod { number, method, types } => {
                check_name(&method)?;
                put_before_cells(ctx, cell(number), &layout::former_method(cell(number), &method), &types)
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
            Part::NextMemberNumber(number) => {
                require(number >= next_member_number(ctx, tenant), "members' numbers only rise")?;
                ctx.charge_row(tenant, 0);
                ctx.state.write(&catalog::next_member_number(tenant), &number);
                Ok(())
            }
            Part::Family(name, family) => self
                .set_family(manager, tess_protocol::manager::SetFamily { name, family: Some(family) })
                .map(drop),
            Part::Timer { number, at, handler, args } => {
                check_name(&handler)?;
                require(args.len() <= ARGS_BYTES_MAX && number != 0, "a timer is malformed")?;
                // Its owner may have deleted the cell already.
                let Some(handle) = ctx.open_living_cell(cell(number)) else { return Ok(()) };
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
        Ok(())
    }

    /// Once it has made a cell, an import can only be finished.
    pub(super) fn abandon_import(&mut self, manager: CellId) -> Result<Answer, Failure> {
        let (ctx, key) = (self.ctx(), Import::key(manager.tenant));
        if ctx.state.read::<Import>(&key).is_none_or(|it| it.has_ended) {
            return Ok(Answer::Replied(encode(&true)));
        }
        require(
            !has_had_cells(ctx, manager),
            "the import has made cells already, so it can only be finished",
        )?;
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
        ctx.state.delete(&key);
        ctx.set_pass_policy(manager.tenant, None);
        Ok(Answer::Replied(encode(&true)))
    }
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
