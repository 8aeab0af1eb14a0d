//! Rule `dials.budget`: how often a client may try to open a connection.

use std::time::{Duration, Instant};

const FREE: u32 = 3;
const EARNED_BACK_AFTER: Duration = Duration::from_secs(30);
/// The longest gap leaves time for an answer within 5 s of a partition's end.
const GAP_FIXED: Duration = Duration::from_millis(2750);
const GAP_JITTERED: Duration = Duration::from_millis(500);

#[cfg(test)]
thread_local! {
    /// The recorded exchanges have no jitter, so that the TypeScript client can repeat them to the millisecond.
    pub(super) static JITTERS: std::cell::Cell<bool> = const { std::cell::Cell::new(true) };
}

/// A random wait from 50% to 150% of this one, so that clients who failed together do not return together.
pub(super) fn jittered(wait: Duration) -> Duration {
    #[cfg(test)]
    if !JITTERS.get() {
        return wait;
    }
    wait.mul_f64(0.5 + fastrand::f64())
}

/// Rule `sources.replicas`. Dials of the last resort have gaps of their own, so that they never hold up the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tier {
    Ordinary,
    LastResort,
}

/// One budget for all of a client's requests. A dial counts whether or not it succeeds.
pub(super) struct DialBudget {
    spent: u32,
    last: Instant,
    /// By tier, the end of the gap after its last dial.
    next: [Option<Instant>; 2],
}

impl DialBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self { spent: 0, last: now, next: [None; 2] }
    }

    pub(super) fn has_free_dial(&self, now: Instant) -> bool {
        self.owed(now) < FREE
    }

    /// Whether a dial has been allowed for 30 s, and none was made.
    pub(super) fn is_rested(&self, now: Instant, tier: Tier) -> bool {
        self.next[tier as usize].is_none_or(|next| now >= next + EARNED_BACK_AFTER)
    }

    /// When the next dial is allowed.
    pub(super) fn next(&self, now: Instant, tier: Tier) -> Instant {
        self.next[tier as usize].filter(|_| !self.has_free_dial(now)).unwrap_or(now)
    }

    pub(super) fn spend(&mut self, now: Instant, tier: Tier) {
        (self.spent, self.last) = ((self.owed(now) + 1).min(FREE), now);
        let gap = GAP_FIXED + jittered(GAP_JITTERED);
        self.next[tier as usize] = Some(now + if tier == Tier::Ordinary { gap } else { 2 * gap });
    }

    pub(super) fn refund(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    fn owed(&self, now: Instant) -> u32 {
        self.spent.saturating_sub((now - self.last).div_duration_f64(EARNED_BACK_AFTER) as u32)
    }
}
