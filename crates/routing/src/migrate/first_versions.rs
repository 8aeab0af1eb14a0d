//! The rows that versions 1 and 2 laid out differently from version 3.

use borsh::BorshDeserialize;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Block, Time, encode};
use tess_state::State;

use super::{Migration, tenants};
use crate::layout::{self, Rows};

/// Only the last block tells a state's version, so each layout is tried. Their lengths differ, so at most one fits.
pub(super) fn last_block(state: &mut State) -> Option<Block> {
    let row = state.get(&keys::last_block())?;
    let read_whole = |version| {
        let mut rest = row;
        Block::read_as(version, &mut rest).ok().filter(|_| rest.is_empty())
    };
    Some([3, 2, 1].into_iter().find_map(read_whole).expect("some version wrote the last block"))
}

/// A tenant's usage gained a count of modules and the time of its last fading, and its grace took the place of a time.
pub(super) fn rewrite_block_and_usage(Migration { state, .. }: &mut Migration<'_>) {
    if let Some(block) = last_block(state) {
        state.write(&keys::last_block(), &block);
    }
    for tenant in tenants(state) {
        let (mut modules, range) = (0u32, KeyRange::under(keys::modules_of(tenant)));
        state.scan(&range.start, &range.end, |_, _| {
            modules += 1;
            true
        });
        let Some(mut rest) = state.get(&layout::usage(tenant)) else { continue };
        let (cells, storage_bytes, next_timer, last_served, _manager_wakes_at) =
            <(u32, u64, Option<Time>, u32, Time)>::deserialize(&mut rest).expect("those versions wrote it");
        let (grace_gas, faded_at) = (0u64, Time(0));
        let start = encode(&(cells, modules, storage_bytes, next_timer, last_served, grace_gas));
        let row = [&start, rest, &encode(&faded_at)].concat();
        state.put(&layout::usage(tenant), &row);
    }
}
