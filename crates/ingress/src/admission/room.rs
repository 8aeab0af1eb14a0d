//! A limit on what is in flight, and the pace at which it may be filled.

use std::time::Duration;

const DEBT_SECONDS_MAX: f64 = 0.25;

/// Without a pace, one round could fill a whole window. Execution would then idle while the next rounds brought nothing.
///
/// The last call may overdraw both limits, so that a large one is not shut out. Unlike a [`tess_peers::RateLimiter`], this repays that
/// debt at the rate of the moment, which may change a hundredfold from one block to the next.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub(super) size: f64,
    pub(super) per_second: f64,
    credit: f64,
}

impl Default for Room {
    fn default() -> Self {
        Self { size: f64::INFINITY, per_second: f64::INFINITY, credit: f64::INFINITY }
    }
}

impl Room {
    pub(super) fn allows(&self, in_flight: f64) -> bool {
        in_flight < self.size && !self.is_in_debt()
    }

    pub(super) fn is_in_debt(&self) -> bool {
        self.credit < 0.0
    }

    pub(super) fn earn(&mut self, elapsed: Duration, saved_for: Duration) {
        self.credit = match self.per_second {
            f64::INFINITY => f64::INFINITY,
            rate => (self.credit + rate * elapsed.as_secs_f64()).min(rate * saved_for.as_secs_f64()),
        };
    }

    /// A call that has found other room counts here too, or the two would add up. But it is not held against this room for long.
    pub(super) fn spend(&mut self, amount: f64) {
        let least =
            if self.is_in_debt() { self.credit.min(-self.per_second * DEBT_SECONDS_MAX) } else { f64::MIN };
        self.credit = (self.credit - amount).max(least);
    }
}
