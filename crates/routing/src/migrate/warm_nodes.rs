//! Before version 10, the lists of warm nodes had hashed names, and did not say whose cells those were.
//!
//! The lists only set prices. A large tenant pays once more for each node that it uses, as a replica that has restarted reads it.

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::Memory;
use tess_state::State;

use crate::layout::{self, Rows};

/// What those versions asked of every node. Their `node.toml` files still say so.
const OLD_MEMORY: Memory = Memory { mib: 512 };

pub(super) fn drop_lists(state: &mut State) {
    let lists = KeyRange::under(layout::all_warm_nodes());
    state.delete_range(&lists.start, &lists.end);
    state.write(&keys::memory(), &OLD_MEMORY);
}

#[cfg(test)]
mod tests {
    use tess_protocol::TenantId;

    use super::*;
    use crate::layout::numbered;

    #[test]
    fn old_lists_go_and_the_old_memory_is_stated() {
        let (mut state, key) = (State::in_memory(), numbered(layout::warm_nodes(TenantId(1)), 5));
        state.write(&key, &vec![u64::MAX; 120]);

        drop_lists(&mut state);

        assert_eq!(state.get(&key), None);
        assert_eq!(state.read(&keys::memory()), Some(Memory { mib: 512 }));
    }
}
