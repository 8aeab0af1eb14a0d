//! Work that is too long for one message, which timers do in steps from a stored position.

use borsh::BorshSerialize;
use tess_macros::data;

use crate::{cell, crypto, encode};

/// The wait after a step of one row has failed. It doubles with each further failure.
const PAUSE_US_MIN: u64 = 1_000_000;
const PAUSE_US_MAX: u64 = 60_000_000;

/// Chooses how many rows each step of a long job takes, and keeps the job going when a step fails.
///
/// A handler cannot read its gas, so any fixed count of rows is a guess, and a step that fails sets no timer. So a second, small
/// timer sets each step and then itself. It halves the step if the job's position has not moved, and otherwise lets it grow again.
///
/// ```
/// use tess_cell::{Pace, prelude::*};
///
/// #[stored]
/// const BIDS: Map<u32, u64> = Map::new("bids");
/// /// It is there while the job has more to do.
/// #[stored]
/// const CLEARED_TO: Value<u32> = Value::new("cleared_to");
///
/// #[call]
/// fn clear() {
///     CLEARED_TO.set(&0);
///     pace_clearing::at(cell::time_us(), &Pace::up_to(500));
/// }
///
/// #[timer]
/// fn pace_clearing(pace: Pace) {
///     pace.go_on(CLEARED_TO.get(), clear_some::at, pace_clearing::at);
/// }
///
/// #[timer]
/// fn clear_some(rows: u32) {
///     let Some(from) = CLEARED_TO.get() else { return };
///     let mut bids = BIDS.range(from..);
///     bids.by_ref().take(rows as usize).for_each(|(key, _)| BIDS.remove(&key));
///     match bids.next() {
///         Some((key, _)) => CLEARED_TO.set(&key),
///         None => CLEARED_TO.clear(),
///     }
/// }
/// # fn main() {}
/// ```
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    rows_max: u32,
    /// Of the last step.
    rows: u32,
    /// A hash of the position from which the last step began.
    began_at: [u8; 8],
    /// How long the last step was put off.
    pause_us: u64,
}

impl Pace {
    /// For a job that begins. Its first step takes this many rows, and none takes more.
    pub const fn up_to(rows: u32) -> Self {
        Self { rows_max: rows, rows, began_at: [0; 8], pause_us: 0 }
    }

    /// Sets the timer `step`, with its number of rows, and then `again`, which must call this. It sets neither without a `position`.
    ///
    /// Each step that succeeds must change the position or end the job. A job that has been begun twice only goes faster.
    pub fn go_on(self, position: Option<impl BorshSerialize>, step: fn(u64, &u32), again: fn(u64, &Self)) {
        let Some(position) = position else { return };
        let next = self.after(*crypto::sha256(&encode(&position)).first_chunk().expect("it has 32 bytes"));
        // A cell's timers run in the order in which they were set.
        let at_us = cell::time_us() + next.pause_us;
        step(at_us, &next.rows);
        again(at_us, &next);
    }

    fn after(self, began_at: [u8; 8]) -> Self {
        let (rows, pause_us) = match self.rows {
            rows if began_at != self.began_at => (self.rows_max.min(rows.saturating_add(rows / 8 + 1)), 0),
            0 | 1 => (1, (2 * self.pause_us).clamp(PAUSE_US_MIN, PAUSE_US_MAX)),
            rows => (rows / 2, 0),
        };
        Self { rows, began_at, pause_us, ..self }
    }
}
