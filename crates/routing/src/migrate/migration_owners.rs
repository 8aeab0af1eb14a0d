//! Before version 14, an upgrade that copies maps did not say which owners had asked for it. They are taken to be the present ones.
//! It also waited out a suspension, and one that is waiting so goes on when its tenant is resumed.

use tess_protocol::manager::Controls;
use tess_protocol::migration::Migration as Row;
use tess_protocol::{CellId, Time, catalog, keys};

use super::Migration;
use crate::layout::{self, Rows};
use crate::note_migration_owners;

pub(super) fn add(Migration { state, here, .. }: &mut Migration<'_>) {
    for tenant in super::tenants(state) {
        let mut cells = Vec::new();
        state.read_all(Row::prefix(tenant), |key, row| {
            let cell = CellId { subnet: *here, tenant, number: catalog::number_in(key) };
            cells.extend(matches!(row, Row::Copying { .. }).then_some(cell));
        });
        if !cells.is_empty()
            && state.read(&keys::tenant_controls(tenant)).is_some_and(|it: Controls| it.is_suspended)
        {
            state.write(&layout::migration_turn(tenant), &(Time::NEVER, 0u32));
        }
        cells.into_iter().for_each(|cell| note_migration_owners(state, cell));
    }
}
