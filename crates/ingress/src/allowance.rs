use std::time::Duration;

use tess_protocol::Time;

const RATE_MIN: f64 = 20.0;
const RATE_MAX: f64 = 20_000.0;
/// Unused allowance is saved up for this long at most.
const BURST: Duration = Duration::from_millis(200);
/// A slow block with no other this near it was a hiccup, not a shortage.
const HICCUPS_APART: Duration = Duration::from_secs(1);

/// How many calls a second this node takes from heavy clients. It falls fast under strain and recovers slowly.
pub(crate) struct Allowance {
    rate: f64,
    saved: f64,
    /// Spent since `reviewed_at`.
    spent: f64,
    filled_at: Time,
    reviewed_at: Time,
    strained_at: Option<Time>,
}

impl Allowance {
    pub(crate) fn new() -> Self {
        Self {
            rate: RATE_MAX,
            saved: 0.0,
            spent: 0.0,
            filled_at: Time::default(),
            reviewed_at: Time::default(),
            strained_at: None,
        }
    }

    pub(crate) fn spend(&mut self, now: Time) -> bool {
        let earned = self.rate * now.since(self.filled_at).as_secs_f64();
        self.saved = (self.saved + earned).min(self.rate * BURST.as_secs_f64());
        self.filled_at = now;
        let allowed = self.saved >= 1.0;
        if allowed {
            self.saved -= 1.0;
            self.spent += 1.0;
        }
        allowed
    }

    pub(crate) fn review(&mut self, now: Time, strained: bool) {
        let persists =
            strained && self.strained_at.replace(now).is_some_and(|at| now.since(at) < HICCUPS_APART);
        // A node that is catching up is strained too, but admits nobody, and must not start out stingy.
        let is_their_doing = persists && self.spent > 0.0;
        // Cutting from what was really used makes the first cut bite, however high the rate had drifted.
        let used = self.spent / now.since(self.reviewed_at).as_secs_f64().max(0.001);
        let rate = if is_their_doing {
            self.rate.min(used.max(self.rate / 8.0)) * 0.7
        } else {
            self.rate * 1.08 + 5.0
        };
        self.rate = rate.clamp(RATE_MIN, RATE_MAX);
        self.spent = 0.0;
        self.reviewed_at = now;
    }
}
