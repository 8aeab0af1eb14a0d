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
