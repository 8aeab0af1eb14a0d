//! How long to wait for things. No choice made here can affect safety.

use std::time::Duration;

use tess_protocol::Rank;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// From one block to the next while there is work. May be zero.
    pub busy_pace: Duration,
    /// From one block to the next while there is none.
    pub idle_pace: Duration,
    /// The least that each rank waits for the one before it. About five round trips.
    pub rank_delay: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            busy_pace: Duration::from_millis(120),
            idle_pace: Duration::from_millis(1500),
            rank_delay: Duration::from_millis(150),
        }
    }
}

/// Rule T1. The rank delay in force, which follows how rounds are going.
pub(crate) struct RankDelay {
    least: Duration,
    learned: Duration,
    unfinalized_heights: u64,
}

impl RankDelay {
    /// So that, after any trouble, four dead makers in a row cost under two seconds.
    const LEARNED_FACTOR_MAX: u32 = 3;
    /// Beyond this many unfinalized heights the network must be slower than any delay tried so far.
    const HOPELESS_HEIGHTS: u64 = 16;

    pub(crate) fn new(least: Duration) -> Self {
        let least = least.max(Duration::from_millis(1));
        Self { least, learned: least, unfinalized_heights: 0 }
    }

    /// Learns from a round that has just ended. Counting rounds, not time, means that an outage teaches nothing.
    pub(crate) fn round_ended(&mut self, vote_to_notarization: Duration, unfinalized_heights: u64) {
        let is_strained = unfinalized_heights > 2 || vote_to_notarization * 3 > self.learned;
        let learned = if is_strained { self.learned * 5 / 4 } else { self.learned * 7 / 8 };
        self.learned = learned.clamp(self.least, self.least * Self::LEARNED_FACTOR_MAX);
        self.unfinalized_heights = unfinalized_heights;
    }

    pub(crate) fn finalized(&mut self) {
        self.unfinalized_heights = 0;
    }

    pub(crate) fn one(&self) -> Duration {
        self.learned
            + self.least * self.unfinalized_heights.saturating_sub(Self::HOPELESS_HEIGHTS).min(100) as u32
    }

    pub(crate) fn of(&self, rank: Rank) -> Duration {
        self.one() * rank.0.into()
    }

    /// Long enough for an honest maker to get its turn and win the round.
    pub(crate) fn patience(&self, faults: usize) -> Duration {
        (self.one() * (faults as u32 + 2)).min(Duration::from_secs(2))
    }

    /// How long something that a peer has may just be on its way here.
    pub(crate) fn in_flight(&self) -> Duration {
        self.learned / 3
    }

    /// How long a round may stay open before messages are presumed lost.
    pub(crate) fn overdue(&self) -> Duration {
        (self.learned * 2).min(Duration::from_secs(1))
    }
}
