//! Before version 10 there was no catalog: cells' rows lay among their stores, and nothing led from a cell to its name.

use borsh::BorshDeserialize;
use tess_crypto::Hash;
use tess_protocol::catalog::{CellEntry, CellName, ModuleEntry};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{CellId, TenantId};
use tess_state::State;

use super::{Migration, tenants};
use crate::count_module_users;
use crate::layout::Rows;

pub(super) fn build(Migration { state, here, .. }: &mut Migration<'_>) {
    for tenant in tenants(state) {
        list_modules(state, tenant);
        list_cells(state, CellId::manager(*here, tenant));
        name_cells(state, CellId::manager(*here, tenant));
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
