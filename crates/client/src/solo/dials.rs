//! Rule `dials.budget` of `docs/client-policy.md`: how often a client may try to open a connection.

use std::time::{Duration, Instant};

const FREE: u32 = 3;
const EARNED_BACK_AFTER: Duration = Duration::from_secs(30);
/// The gaps after the free dials, in seconds, for a client without a connection and for one that has one.
const GAPS_S: [[u64; 3]; 2] = [[1, 2, 4], [8, 16, 30]];

/// A random wait from 50% to 150% of this one, so that clients who failed together do not return together.
pub(super) fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(0.5 + fastrand::f64())
}

/// One budget for all of a client's requests. A dial counts whether or not it succeeds.
pub(super) struct DialBudget {
    spent: u32,
    last: Instant,
    jitter: f64,
}

impl DialBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self { spent: 0, last: now, jitter: 1.0 }
    }

    /// Whether a dial now would be the first in 30 s.
    pub(super) fn is_rested(&self, now: Instant) -> bool {
        now - self.last >= EARNED_BACK_AFTER
    }

    /// When the next dial is allowed. `has_connection` counts one that is still opening.
    pub(super) fn next(&self, now: Instant, has_connection: bool) -> Instant {
        let Some(step) = self.owed(now).checked_sub(FREE) else { return now };
        let gap = Duration::from_secs(GAPS_S[usize::from(has_connection)][step as usize]);
        self.last + gap.mul_f64(self.jitter)
    }

    pub(super) fn spend(&mut self, now: Instant) {
        let spent = (self.owed(now) + 1).min(FREE + GAPS_S[0].len() as u32 - 1);
        *self = Self { spent, last: now, jitter: jittered(Duration::from_secs(1)).as_secs_f64() };
    }

    fn owed(&self, now: Instant) -> u32 {
        self.spent.saturating_sub((now - self.last).div_duration_f64(EARNED_BACK_AFTER) as u32)
    }
}
