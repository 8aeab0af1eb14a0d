//! What the state records of a cell so that an upgrade can be checked (rules `types.upgrade` and `types.untyped`).
//!
//! The types of its items and the version of its schema need no rows. They are those of its module, since no upgrade may
//! leave behind anything that the new module does not describe.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::CellId;
use tess_state::State;

use crate::CellRow;
use crate::layout::{self, Rows};

/// Which of a cell's methods take only calls that name their types.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct MethodHistory {
    /// Whether every method that the cell ever had is in its module or under [`layout::former_method`]. That is not known of a
    /// cell that is older than protocol version 10.
    pub is_complete: bool,
    /// By their places among the module's methods, in the order of their names.
    pub typed_only: Vec<u8>,
}

impl CellRow {
    /// Whether any call of the cell's has an answer that has yet to run, unless that answer has been deferred.
    pub(crate) fn has_calls_in_flight(&self) -> bool {
        !self.unanswered.is_empty() || !self.unanswered_for_others.is_empty()
    }
}

/// Counts a timer that has been set (1) or has run (-1), wherever it waits in between. Returns the key of the count.
pub fn count_timer(state: &mut State, cell: CellId, handler: &str, change: i64) -> Vec<u8> {
    let key = layout::timer_count(cell, handler);
    match state.read::<u64>(&key).unwrap_or(0).saturating_add_signed(change) {
        0 => state.delete(&key),
        count => _ = state.write(&key, &count),
    }
    key
}
