//! A deployed module's bytes, which take several rows if they are many.

use std::borrow::Cow;

use tess_crypto::Hash;
use tess_protocol::limits::MODULE_BYTES_MAX;
use tess_protocol::{TenantId, keys};
use tess_state::State;

/// Empty if the tenant has no such module, or the state has failed.
pub fn read<'a>(state: &'a mut State, tenant: TenantId, module: &Hash) -> Cow<'a, [u8]> {
    let first = keys::module(tenant, module);
    if state.get(&first).is_none_or(|row| row.len() < MODULE_BYTES_MAX) {
        return state.get(&first).unwrap_or_default().into();
    }
    let mut wasm = Vec::new();
    keys::module_rows(tenant, module).for_each(|key| wasm.extend(state.get(&key).unwrap_or_default()));
    wasm.into()
}

pub(crate) fn write(state: &mut State, tenant: TenantId, module: &Hash, wasm: &[u8]) {
    for (key, row) in keys::module_rows(tenant, module).zip(wasm.chunks(MODULE_BYTES_MAX)) {
        state.put(&key, row);
    }
}

pub(crate) fn delete(state: &mut State, tenant: TenantId, module: &Hash) {
    keys::module_rows(tenant, module).for_each(|key| state.delete(&key));
}
