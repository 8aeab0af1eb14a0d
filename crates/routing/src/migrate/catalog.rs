//! Before version 10 there was no catalog: cells' rows lay among their stores, and nothing led from a cell to its name.

use borsh::BorshDeserialize;
use tess_crypto::Hash;
use tess_protocol::catalog::{CellEntry, CellName, ModuleEntry};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{CellId, TenantId, decode};
use tess_state::State;

use super::{Migration, tenants};
use crate::layout::Rows;
use crate::{count_module_users, note_counted_cell};

pub(super) fn build(Migration { state, here, .. }: &mut Migration<'_>) {
    for tenant in tenants(state) {
        list_modules(state, tenant);
        list_cells(state, CellId::manager(*here, tenant));
        name_cells(state, CellId::manager(*here, tenant));
    }
}

/// Version 17 gave cells a count, and left older bridges able to serve them.
pub(super) fn note_counted_cells(Migration { state, .. }: &mut Migration<'_>) {
    tenants(state).into_iter().for_each(|tenant| note_any_counted_cell(state, tenant));
}

fn note_any_counted_cell(state: &mut State, tenant: TenantId) {
    let (range, mut has_one) = (KeyRange::under(CellEntry::prefix(tenant)), false);
    state.scan(&range.start, &range.end, |_, row| {
        has_one = decode(row).is_ok_and(|entry: CellEntry| entry.nth > 0);
        !has_one
    });
    if has_one {
        note_counted_cell(state, tenant);
    }
}

fn list_modules(state: &mut State, tenant: TenantId) {
    let (range, mut modules) = (KeyRange::under(keys::modules_of(tenant)), Vec::new());
    state.scan(&range.start, &range.end, |key, wasm| {
        modules.extend(key.last_chunk().map(|hash| (Hash(*hash), wasm.len() as u32)));
        true
    });
    for (module, bytes) in modules {
        state.write(&ModuleEntry::key(tenant, &module), &ModuleEntry { bytes, users: 0 });
    }
}

/// Each cell's row comes first among its keys, so this skips from row to row.
fn list_cells(state: &mut State, mut cell: CellId) {
    let end = KeyRange::under(keys::cells_of(cell.tenant)).end;
    while let Some(number) = cell.number.checked_add(1)
        && let Some((key, mut row)) = state.next(&keys::cell(CellId { number, ..cell }), &end)
        && let Some(number) = keys::parse_cell_number(key)
    {
        let module = CellSummary::deserialize(&mut row).expect("a cell's row begins so").module;
        cell.number = number;
        state.write(
            &CellEntry::key(cell),
            &CellEntry { module, name: CellName::None, nth: 0, first_home: None },
        );
        count_module_users(state, cell.tenant, &module, 1);
    }
}

fn name_cells(state: &mut State, manager: CellId) {
    let (prefix, mut names) = (keys::cell_name(manager.tenant, ""), Vec::new());
    state.read_all(prefix.clone(), |key, number: u32| {
        names.push((number, CellName::Plain(String::from_utf8_lossy(&key[prefix.len()..]).into())));
    });
    for (number, name) in names {
        let key = CellEntry::key(CellId { number, ..manager });
        if let Some(entry) = state.read(&key) {
            state.write(&key, &CellEntry { name, ..entry });
        }
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::import::{Departure, Lineage, LineageRow};

    use super::*;

    /// Bug 4015. Each tenant has moved, and has a cell of version 16. Only the second has a later one too.
    #[test]
    fn an_upgrade_shuts_out_older_bridges_only_where_a_cell_has_a_count() {
        let (mut state, lineage) = (State::in_memory(), Lineage(vec![Departure::default()]));
        for (cell, nth) in [("0.1.1", 0), ("0.2.1", 0), ("0.2.2", 1), ("0.2.3", 0)] {
            let (cell, name): (CellId, _) = (cell.parse().unwrap(), CellName::Plain(cell.into()));
            state.write(
                &CellEntry::key(cell),
                &CellEntry { module: Hash::default(), name, nth, first_home: None },
            );
            state.write(&Lineage::key(cell.tenant), &lineage);
        }

        let rows = [1, 2].map(TenantId).map(|tenant| {
            note_any_counted_cell(&mut state, tenant);
            state.get(&Lineage::key(tenant)).unwrap().to_vec()
        });

        assert_eq!(rows.each_ref().map(|row| decode::<Lineage>(row).is_ok()), [true, false]);
        assert!(rows.iter().all(|row| decode::<LineageRow>(row).unwrap().lineage.as_ref() == Some(&lineage)));
    }
}
