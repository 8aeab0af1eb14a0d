use std::time::Duration;

use tess_protocol::Time;

const RATE_MIN: f64 = 20.0;
const RATE_MAX: f64 = 20_000.0;
/// Unused allowance is saved up for this long at most.
const BURST: Duration = Duration::from_millis(200);
/// A slow block with no other this near it was a hiccup, not a shortage.
const HICCUPS_APART: Duration = Duration::from_secs(1);
/// The mix of clients is judged by about this many calls.
const MIX_CALLS: f64 = 256.0;
/// With a smaller part of the demand, heavy clients are the tail of an ordinary crowd, and holding them back frees little.
const HEAVY_PART_MIN: f64 = 1.0 / 3.0;
/// With a larger part there is hardly anyone to make room for, so only a real shortage holds them back.
const HEAVY_PART_MAX: f64 = 0.95;

/// How much longer a block took to execute than its gas accounts for. The excess is time spent waiting for a processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    None,
    Mild,
    Severe,
}

impl Strain {
    pub fn of(took: Duration, gas: u64) -> Self {
        let due = Duration::from_nanos(gas);
        match took {
            _ if took > 2 * due + Duration::from_millis(40) => Self::Severe,
            _ if took > due + Duration::from_millis(10) => Self::Mild,
            _ => Self::None,
        }
    }
}

/// How many calls a second this node takes from one tenant's heavy clients. It falls fast under strain and recovers slowly.
pub(crate) struct Allowance {
    rate: f64,
    saved: f64,
    /// Spent since `reviewed_at`.
    spent: f64,
    /// Of the calls offered lately.
    heavy_part: f64,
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
            heavy_part: 0.0,
            filled_at: Time::default(),
            reviewed_at: Time::default(),
            strained_at: None,
        }
    }

    pub(crate) fn offered(&mut self, is_heavy: bool) {
        self.heavy_part += (f64::from(is_heavy) - self.heavy_part) / MIX_CALLS;
    }

    pub(crate) fn spend(&mut self, now: Time) -> bool {
        let earned = self.rate * now.since(self.filled_at).as_secs_f64();
        self.saved = (self.saved + earned).min(self.rate * BURST.as_secs_f64());
        self.filled_at = now;
        let allowed = self.saved >= 1.0 || self.heavy_part < HEAVY_PART_MIN;
        if allowed {
            self.saved = (self.saved - 1.0).max(0.0);
            self.spent += 1.0;
        }
        allowed
    }

    pub(crate) fn review(&mut self, now: Time, strain: Strain) {
        let too_much = if self.heavy_part < HEAVY_PART_MAX { Strain::Mild } else { Strain::Severe };
        let persists = strain >= too_much
            && self.strained_at.replace(now).is_some_and(|at| now.since(at) < HICCUPS_APART);
        // A node that is catching up is strained too, but admits nobody, and must not start out stingy.
        let is_their_doing = persists && self.spent > 0.0;
        // Cutting from what was really used makes the first cut bite, however high the rate had drifted.
        let used = self.spent / now.since(self.reviewed_at).as_secs_f64().max(0.001);
        let cut = if strain == Strain::Severe { 0.5 } else { 0.8 };
        let rate = if is_their_doing { self.rate.min(used) * cut } else { self.rate * 1.08 + 5.0 };
        self.rate = rate.clamp(RATE_MIN, RATE_MAX);
        self.spent = 0.0;
        self.reviewed_at = now;
    }
}
