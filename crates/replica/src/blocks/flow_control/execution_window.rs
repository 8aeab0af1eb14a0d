//! **`making.room`.** A block may carry a payload once those a *window* of heights below it have been executed.
//!
//! A window's rounds therefore last at least as long as one block's finalization and execution together. It must hold the blocks
//! that are on their way to being final, or distance and execution add up. Any more would only queue in front of execution.
//! See journal/execution-window.md.
//!
//! A node has *room* for a payload at height h if it has executed every finalized payload up to h - 2, at
//! most 4 executed heights wait for a certificate or an endorsement, and its log holds at most 64 MiB of
//! batches above the finalized height. The uncertified blocks may also cost at most 500 ms more than they
//! took here (`flow.speed`). Without room it makes only empty blocks. So rounds stretch by themselves to the
//! speed of execution, for liars and honest makers alike.
//!
//! Over long distances more blocks are on their way to being final, and that window of 2 grows, up to 4:
//!
//! ```text
//! window = 2 + (two round trips - the pace) / max(a round trip, the pace, what a recent block took, its gas as nanoseconds), rounded
//! ```
//!
//! In a subnet of width 2 or more, or at a pace of 75 ms or more, it is also 4 while the last block, and the
//! last few on average, used at most half of their gas (three quarters at width 8). It is 2 while a
//! checkpoint holds execution back.

use std::time::Duration;

use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::Width;

/// One block is being agreed on while the one before it runs.
pub(super) const EXECUTION_WINDOW: u64 = 2;
/// Rules `serve.current` and `batches.large-blocks` count on this.
const EXECUTION_WINDOW_MAX: u64 = 4;
/// Rule `time.stretch`. Half as long again as usual.
const STRETCHED_PACE: Duration = Duration::from_millis(75);
/// A block, and the votes to notarize, to finalize and to confirm it, are four trips.
const ROUND_TRIPS_TO_FINALIZE: u32 = 2;

/// What sets the length of a round while execution keeps up.
#[derive(Clone, Copy)]
pub(crate) struct Distance {
    /// To a quorum.
    pub(crate) round_trip: Duration,
    pub(crate) pace: Duration,
}

/// What the next blocks are expected to take, judging by the last few.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockCost {
    pub(super) gas: u64,
    pub(super) time: Duration,
    pub(super) width: Width,
}

impl BlockCost {
    pub(super) fn window(self, Distance { round_trip, pace }: Distance) -> u64 {
        // A wide subnet's blocks fill with calls long before they fill with gas, so it carries more only by making them more often.
        let gas_to_spare = BLOCK_GAS_MAX / 4 * if self.width.cores == Width::CORES_MAX { 3 } else { 2 };
        // While CPU is short, a quorum has nodes that execute in fits, and each of those would hold up the rounds.
        if (self.width.cores > 1 || pace >= STRETCHED_PACE) && self.gas <= gas_to_spare {
            return EXECUTION_WINDOW_MAX;
        }
        // Costly blocks lengthen the rounds, so fewer are on their way. The least window covers one pace of that way.
        let round = round_trip.max(pace).max(self.time).max(Duration::from_nanos(self.gas));
        let on_their_way =
            (ROUND_TRIPS_TO_FINALIZE * round_trip).saturating_sub(pace).div_duration_f64(round);
        (EXECUTION_WINDOW + on_their_way.round() as u64).min(EXECUTION_WINDOW_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn window(round_trip_ms: u64, gas: u64, time_ms: u64) -> u64 {
        let [round_trip, pace, time] = [round_trip_ms, 50, time_ms].map(Duration::from_millis);
        BlockCost { gas, time, width: Width::default() }.window(Distance { round_trip, pace })
    }

    #[test]
    fn a_stretched_pace_opens_the_window_unless_blocks_are_short_of_gas() {
        let stretched = Distance { round_trip: Duration::from_millis(30), pace: Duration::from_millis(100) };
        let window = |gas| BlockCost { gas, ..BlockCost::default() }.window(stretched);

        assert_eq!([BLOCK_GAS_MAX / 2, BLOCK_GAS_MAX].map(window), [4, 2]);
    }

    #[test]
    fn the_window_grows_with_distance_and_shrinks_with_what_blocks_cost() {
        assert_eq!([1, 30, 60, 170, 3_000].map(|ms| window(ms, 1_000_000, 1)), [2, 2, 3, 4, 4]);

        assert_eq!([1, 3].map(|blocks| window(170, blocks * BLOCK_GAS_MAX, 1)), [4, 3]);
        assert_eq!([window(60, BLOCK_GAS_MAX, 1), window(170, 1_000_000, 900)], [2, 2]);
    }
}
