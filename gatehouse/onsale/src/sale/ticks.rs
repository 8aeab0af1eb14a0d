//! How long a lane gathers its events before it sends them together.

use std::time::Duration;

use tess_protocol::Height;

/// Waking for each event would cost more than sending it.
const TICK_US_MIN: u64 = 1_000;
const SAMPLE_US: u64 = 500_000;
/// Rounds of 50 ms stretch past this when the nodes are short of CPU.
const QUICK_ROUND_US: u64 = 70_000;

/// A tick is the linger, or half of it while the subnet's rounds are quick, since its nodes then have the CPU for more frames.
pub(super) struct Ticks {
    linger_us: u64,
    are_rounds_quick: bool,
    sampled: (u64, Height),
}

impl Ticks {
    pub(super) fn new(linger: Duration, newest: Height) -> Self {
        Self { linger_us: linger.as_micros() as u64, are_rounds_quick: true, sampled: (0, newest) }
    }

    /// The end of the tick in which an event is due. `newest` is the subnet's newest certified height.
    pub(super) fn end_after(&mut self, at_us: u64, newest: Height) -> u64 {
        if at_us >= self.sampled.0 + SAMPLE_US {
            let (then_us, height) = std::mem::replace(&mut self.sampled, (at_us, newest));
            self.are_rounds_quick = newest.above(height) * QUICK_ROUND_US > at_us - then_us;
        }
        at_us.next_multiple_of((self.linger_us >> u8::from(self.are_rounds_quick)).max(TICK_US_MIN))
    }
}
