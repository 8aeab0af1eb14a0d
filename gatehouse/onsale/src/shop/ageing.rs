//! The calls that give a store the garbage of a long sale, in minutes. See journal/aged-stores.md.
//!
//! They know nothing of the layout on disk. The trie hashes about four live rows in a leaf, so after a quarter as many rewrites as
//! there are rows, any store has made at least as much garbage as it has live data.

use gatehouse_house::live::Draws;

/// Each draw is made twice, so that the sale begins on the rows that the checker expects.
const ROWS_A_DRAW: u32 = 8;
/// A cell's draws are spread over at least so many calls, so that each checkpoint has changes in most cells.
const CALLS_A_PASS_MIN: u32 = 8;
const DRAWS_A_CALL_MAX: u32 = 256;
/// Enough to fill a few blocks.
const DRAWS_UNDER_WAY: u32 = 32_768;
const CALLS_UNDER_WAY_MAX: u32 = 1_024;

/// What each cell is asked to do. The default is nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Ageing {
    calls_a_pass: u32,
    draws_a_call: u32,
}

impl Ageing {
    /// For cells with so many live rows each.
    pub(super) fn of(rows: u32) -> Self {
        let draws = rows.div_ceil(ROWS_A_DRAW);
        let calls_a_pass = draws.div_ceil(DRAWS_A_CALL_MAX).max(CALLS_A_PASS_MIN);
        Self { calls_a_pass, draws_a_call: draws.div_ceil(calls_a_pass) }
    }

    /// The second pass takes the draws in another order, so that what was written together does not become garbage together.
    pub(super) fn calls(self) -> impl Iterator<Item = Draws> {
        let Self { calls_a_pass: calls, draws_a_call: count } = self;
        let first_pass = (0..calls).map(move |call| Draws { first: call * count, step: 1, count });
        first_pass.chain((0..calls).map(move |first| Draws { first, step: calls, count }))
    }

    pub(super) fn calls_under_way(self) -> usize {
        (DRAWS_UNDER_WAY / self.draws_a_call.max(1)).min(CALLS_UNDER_WAY_MAX) as usize
    }
}
