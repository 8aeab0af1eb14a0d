//! Keeps each module's count of users in the [catalog](tess_protocol::catalog), by which a module is known to be unused.

use tess_crypto::Hash;
use tess_protocol::TenantId;
use tess_protocol::catalog::ModuleEntry;
use tess_state::State;

use crate::layout::Rows;

/// Counts a cell or a family that has begun (1) or ceased (-1) to use the module.
pub fn count_module_users(state: &mut State, tenant: TenantId, module: &Hash, change: i32) {
    let key = ModuleEntry::key(tenant, module);
    if let Some(entry) = state.read::<ModuleEntry>(&key) {
        state.write(&key, &ModuleEntry { users: entry.users.saturating_add_signed(change), ..entry });
    }
}
