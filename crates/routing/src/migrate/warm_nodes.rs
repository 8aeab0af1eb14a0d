//! Before version 10, the lists of warm nodes had hashed names, and did not say whose cells those were.
//!
//! The lists only set prices. A large tenant pays once more for each node that it uses, as a replica that has restarted reads it.

use tess_protocol::keys::KeyRange;
use tess_state::State;

use crate::layout;

pub(super) fn drop_lists(state: &mut State) {
    let lists = KeyRange::under(layout::all_warm_nodes());
    state.delete_range(&lists.start, &lists.end);
}
