//! **`gas.long-rounds`.** When a block should have more than the usual gas.
//!
//! Rounds are also long when execution or a checkpoint is slow, and more gas would then make them longer still. So a node
//! wants more only while its execution idles. See journal/gas-for-long-rounds.md.
//!
//! Distance must not ration gas. So the limit is 150,000,000 (*a block's gas*) for each 200 ms since the
//! parent: at least once that, and at most three times. `calls.share` grows with it.
//!
//! A maker asks for more only while rounds average 160 ms and a quarter of a block's gas, its execution idles
//! for 30% of them, and its checkpoint is not late. For a voter those figures are 80 ms, a 16th and 10%.
//! Otherwise the voter waits for f + 1 votes, so liars cannot load a slow subnet. Execution is that of the
//! slowest node that is needed (`flow.speed`), since the others idle while they wait for it.

use std::time::Duration;

use tess_protocol::limits::{BLOCK_GAS_MAX, LONG_ROUND_GAS_MAX};

use crate::job::WriteStall;

/// A round counts for at most this, so that one pause does not look like distance.
const ROUND_MAX: Duration = Duration::from_millis(500);

const TO_ASK: Thresholds =
    Thresholds { round_min: Duration::from_millis(160), gas_min: BLOCK_GAS_MAX / 4, busy_max: 0.7 };
/// These are wider, since a voter may be two blocks behind the maker, or have a slower machine.
const TO_ACCEPT: Thresholds =
    Thresholds { round_min: Duration::from_millis(80), gas_min: BLOCK_GAS_MAX / 16, busy_max: 0.9 };

struct Thresholds {
    round_min: Duration,
    gas_min: u64,
    busy_max: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct GasLimits {
    /// For this node's own blocks.
    pub(crate) to_ask: u64,
    /// A block that asks for more gets this node's vote only after f + 1 others.
    pub(crate) to_accept: u64,
}

/// Moving averages over the last few blocks.
#[derive(Default)]
pub(super) struct LongRounds {
    round: Duration,
    /// What execution took, and the time that it had. A mean of their ratios would overrate each short round after a long one.
    took: Duration,
    available: Duration,
}

impl LongRounds {
    pub(super) fn executed(&mut self, round: Duration, took: Duration, gas: u64) {
        // An idle subnet's rounds are long by choice.
        let round = if gas == 0 { Duration::ZERO } else { round };
        self.round = (7 * self.round + round.min(ROUND_MAX)) / 8;
        self.available = (7 * self.available + round.min(2 * ROUND_MAX)) / 8;
        self.took = (7 * self.took + took) / 8;
    }

    /// `block_gas` is the mean gas of the last few blocks.
    pub(super) fn limits(&self, block_gas: u64, stall: WriteStall) -> GasLimits {
        let [to_ask, to_accept] = [TO_ASK, TO_ACCEPT].map(|it| {
            let is_needed = self.round >= it.round_min && block_gas >= it.gas_min;
            let has_time = stall == WriteStall::None && self.took <= self.available.mul_f64(it.busy_max);
            if is_needed && has_time { LONG_ROUND_GAS_MAX } else { BLOCK_GAS_MAX }
        });
        GasLimits { to_ask, to_accept }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node asks for more gas, and whether it accepts that, after 30 such blocks.
    fn wants_more(round_ms: u64, took_ms: u64, gas: u64, stall: WriteStall) -> [bool; 2] {
        let mut rounds = LongRounds::default();
        (0..30).for_each(|_| {
            rounds.executed(Duration::from_millis(round_ms), Duration::from_millis(took_ms), gas)
        });
        let limits = rounds.limits(gas, stall);
        [limits.to_ask, limits.to_accept].map(|limit| limit > BLOCK_GAS_MAX)
    }

    #[test]
    fn more_gas_is_only_for_long_rounds_that_use_it_while_execution_idles() {
        assert_eq!(wants_more(400, 100, BLOCK_GAS_MAX, WriteStall::None), [true, true]);
        assert_eq!(wants_more(400, 300, BLOCK_GAS_MAX, WriteStall::None), [false, true]);

        assert_eq!(wants_more(400, 390, BLOCK_GAS_MAX, WriteStall::None), [false, false]);
        assert_eq!(wants_more(400, 100, BLOCK_GAS_MAX, WriteStall::Slowed), [false, false]);
        assert_eq!(wants_more(60, 10, BLOCK_GAS_MAX, WriteStall::None), [false, false]);
        assert_eq!(wants_more(400, 1, 1_000_000, WriteStall::None), [false, false]);
    }

    #[test]
    fn a_slow_machine_never_asks_for_more_when_a_flood_begins() {
        let (mut rounds, took) = (LongRounds::default(), Duration::from_millis(600));
        (0..30).for_each(|_| rounds.executed(Duration::from_millis(1_500), Duration::ZERO, 0));

        for round in [Duration::from_millis(1_500)].into_iter().chain([took; 30]) {
            rounds.executed(round, took, BLOCK_GAS_MAX);
            assert_eq!(rounds.limits(BLOCK_GAS_MAX, WriteStall::None).to_ask, BLOCK_GAS_MAX);
        }
    }
}
