//! **`checkers.time`.** How long peers may take to check a block's calls.
//!
//! A node that gives up on them checks the calls itself. If all do, that is 2.6 times the work in a subnet of 13, which makes
//! every checker later still. So while CPU is short, the time follows what checks take on this node.
//!
//! Attestations are overdue after the sum of 20 ms, a timeout, the slack (`time.stretch`), and a time for
//! each of the block's calls. The timeout and the slack count at the least that they have been meanwhile.
//! Once the block is final and one checker has attested, only the slack and the time for its calls are left.
//!
//! The time for a call is 10 µs, and as much again for each 15 ms of slack. While there is any slack, it is
//! at least twice what this node's own checks have lately taken, up to 1 ms. All of a block's calls get 1.5 s
//! at most.
//!
//! A checker has *failed* only if it has still not attested when this node's own check ends, and either
//! another checker had attested in time or there is no other.

use std::time::Duration;

use tess_protocol::Time;

/// The least time for each call. It counts once more for each so much slack, since checkers then wait for a processor.
const CALL_TIME_MIN: Duration = Duration::from_micros(10);
const SLACK_PER_CALL_TIME: Duration = Duration::from_millis(15);
/// A check that took longer than this for each call was interrupted.
const CALL_TIME_MAX: Duration = Duration::from_micros(500);
/// A faulty checker can make every block wait out its time, so no pace and no size of block makes that longer.
const BLOCK_TIME_MAX: Duration = Duration::from_millis(1500);
/// Peers may be this many times as slow as this node.
const SLOWNESS_MAX: u32 = 2;
/// A smaller check counts as one of this size, since it is mostly the way to the verifier and back.
const SAMPLE_CALLS_MIN: usize = 200;

/// Measures this node's checks of peers' batches, waits for a processor included.
#[derive(Default)]
pub(super) struct CheckTime {
    /// When the check that is under way began, and how many calls it has.
    under_way: Option<(Time, usize)>,
    /// The time for each call. It rises at once, and falls by a quarter at most with each check.
    call_time: Duration,
}

impl CheckTime {
    pub(super) fn began(&mut self, now: Time, calls: usize) {
        self.under_way = (calls > 0).then_some((now, calls));
    }

    pub(super) fn ended(&mut self, now: Time) {
        if let Some((began, calls)) = self.under_way.take() {
            let sample = now.since(began) / calls.max(SAMPLE_CALLS_MIN) as u32;
            self.call_time = sample.min(CALL_TIME_MAX).max(self.call_time * 3 / 4);
        }
    }

    pub(super) fn allowed_for(&self, calls: usize, slack: Duration) -> Duration {
        let least = CALL_TIME_MIN.mul_f64(1.0 + slack.div_duration_f64(SLACK_PER_CALL_TIME));
        // Liars' large calls make checks slow too, but liars cannot cause any slack.
        let measured = if slack.is_zero() { Duration::ZERO } else { SLOWNESS_MAX * self.call_time };
        (least.max(measured) * calls as u32).min(BLOCK_TIME_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_checker_holds_up_a_full_block_for_under_two_seconds_at_any_pace() {
        let mut starved = CheckTime::default();
        starved.began(Time(0), 200);
        starved.ended(Time(0) + Duration::from_secs(1));
        for time in [CheckTime::default(), starved] {
            for slack in [0, 100, 950].map(Duration::from_millis) {
                assert!(time.allowed_for(14_400, slack) < Duration::from_secs(2), "{slack:?}");
            }
        }
    }
}
