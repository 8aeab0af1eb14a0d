//! What the state records of a cell so that an upgrade can be checked (rules `types.upgrade` and `types.untyped`).
//!
//! The types of its items and the version of its schema need no rows. They are those of its module, since no upgrade may
//! leave behind anything that the new module does not describe.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::Time;
use tess_state::State;

use crate::layout::Rows;
use crate::queues::held::Kind;
use crate::{BlockContext, CellHandle, CellRow};

/// Which of a cell's methods take only calls that name their types.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct MethodHistory {
    /// Whether every method that the cell ever had is in its module or under [`crate::layout::former_method`]. That is not known of a
    /// cell that is older than protocol version 10.
    pub is_complete: bool,
    /// By their places among the module's methods, in the order of their names.
    pub typed_only: Vec<u8>,
}

impl CellRow {
    pub fn has_calls_in_flight(&self) -> bool {
        !self.in_flight.is_empty() || !self.in_flight_for_others.is_empty()
    }
}

impl BlockContext {
    /// Whether the cell has made any call whose answer has yet to run.
    pub fn awaits_answers(&mut self, handle: CellHandle) -> bool {
        self.row(handle).has_calls_in_flight() || self.holds(self.id(handle), Kind::Callback)
    }
}

/// The row [`crate::layout::timer_count`]. A timer counts from when it is set until it has run, wherever it waits.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TimerCount {
    pub count: u64,
    /// None of them has a lower time and ticket. A deleted cell's timers are looked for from here.
    pub from: (Time, u64),
}

/// Changes a [`TimerCount`]. No timer that it adds is before `earliest`.
pub fn count_timers(state: &mut State, key: &[u8], change: i64, earliest: Time) {
    let old = state.read(key).unwrap_or(TimerCount { count: 0, from: (earliest, 0) });
    match old.count.saturating_add_signed(change) {
        0 => state.delete(key),
        count => _ = state.write(key, &TimerCount { count, from: old.from.min((earliest, 0)) }),
    }
}
