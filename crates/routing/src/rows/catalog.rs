//! Keeps each module's count of users in the [catalog](tess_protocol::catalog), by which a module is known to be unused.

use tess_crypto::Hash;
use tess_protocol::catalog::ModuleEntry;
use tess_protocol::directory::Ownership;
use tess_protocol::import::{Lineage, LineageRow};
use tess_protocol::manager::Tenant;
use tess_protocol::{CellId, TenantId, encode, keys};
use tess_state::State;

use crate::layout::{self, Rows};

/// Counts a cell or a family that has begun (1) or ceased (-1) to use the module.
pub fn count_module_users(state: &mut State, tenant: TenantId, module: &Hash, change: i32) {
    let key = ModuleEntry::key(tenant, module);
    if let Some(entry) = state.read::<ModuleEntry>(&key) {
        state.write(&key, &ModuleEntry { users: entry.users.saturating_add_signed(change), ..entry });
    }
}

/// Rule `migration.copy`. Records who has asked for the cell's migration.
pub fn note_migration_owners(state: &mut State, cell: CellId) {
    let owners = owners_digest(state, cell.tenant);
    state.write(&layout::migration_owners(cell), &owners);
}

pub fn has_new_owners(state: &mut State, cell: CellId) -> bool {
    state.read(&layout::migration_owners(cell)) != Some(owners_digest(state, cell.tenant))
}

/// It changes whenever the tenant is handed over or recovered, or gets another delegate.
fn owners_digest(state: &mut State, tenant: TenantId) -> Hash {
    let delegate = state.read(&keys::tenant(tenant)).map(|it: Tenant| it.owner);
    let handovers = state.read(&Ownership::key(tenant)).map_or(0, |it: Ownership| it.handovers);
    Hash::of(&encode(&(delegate, handovers)))
}

/// For a cell that has a `CellEntry::nth`. Bridges that would give its outboxes' entries other keys then refuse the tenant.
pub fn note_counted_cell(state: &mut State, tenant: TenantId) {
    let row: LineageRow = state.read(&Lineage::key(tenant)).unwrap_or_default();
    if !row.has_counted_cells {
        state.write(&Lineage::key(tenant), &LineageRow { has_counted_cells: true, ..row });
    }
}
