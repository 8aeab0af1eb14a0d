//! A token bucket, kept as a single time (the generic cell rate algorithm).

use std::time::Duration;

use tess_protocol::Time;

const NANOS_PER_SECOND: u128 = 1_000_000_000;

/// Limits the average rate of something, in any unit, and allows a burst.
///
/// Ask [`allows`](Self::allows) before the work and [`spend`](Self::spend) after it. The last piece of work may
/// overdraw, so its cost need not be known in advance, and one that is larger than the burst still gets through.
#[derive(Clone, Copy, Debug)]
pub struct RateLimiter {
    per_second: u64,
    burst: Duration,
    /// When all that has been spent will have been earned, in nanoseconds, so that small amounts add up.
    repaid_at_ns: u128,
}

impl RateLimiter {
    /// What goes unspent is saved up for at most `burst`. The limiter starts with that much saved.
    pub const fn new(per_second: u64, burst: Duration) -> Self {
        Self { per_second, burst, repaid_at_ns: 0 }
    }

    /// Applies to what is spent from now on.
    pub fn set_rate(&mut self, per_second: u64) {
        self.per_second = per_second;
    }

    /// For how long what goes unspent is saved up, from now on.
    pub fn set_burst(&mut self, burst: Duration) {
        self.burst = burst;
    }

    /// The rate that was last set.
    pub fn per_second(&self) -> u64 {
        self.per_second
    }

    /// Whether anything is left to spend.
    pub fn allows(&self, now: Time) -> bool {
        self.ready_at() <= now
    }

    /// From when there is something to spend.
    pub fn ready_at(&self) -> Time {
        Time((self.repaid_at_ns / 1000).try_into().unwrap_or(u64::MAX)) - self.burst
    }

    /// Records work that was done, whether or not it was allowed.
    pub fn spend(&mut self, now: Time, amount: u64) {
        let takes_ns = u128::from(amount) * NANOS_PER_SECOND / u128::from(self.per_second.max(1));
        self.repaid_at_ns = self.repaid_at_ns.max(u128::from(now.0) * 1000) + takes_ns;
    }
}
