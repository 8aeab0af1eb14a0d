//! Rule A2. When a node seals its clients' calls in a batch, and how many.

use std::time::Duration;

use tess_peers::RoundTrip;
use tess_protocol::{NodeIndex, Time};

/// Even with unpaced rounds, a batch is not worth its messages more often than this.
const INTERVAL_MIN: Duration = Duration::from_millis(10);
/// How much of a node's own may be sealed and not finalized. Other calls wait at admission, where the order is fair.
const BACKLOG_BYTES_MAX: usize = 384 << 10;

/// Times a node's batches: one a round, at the last moment that gets it into the next block.
pub struct Sealer {
    author: NodeIndex,
    /// When the block was due that the last batch was in time for.
    sealed_for: Time,
    /// When the next block after that is due.
    due: Time,
    period: Duration,
    /// How long before a block a batch must leave.
    lead: Duration,
    last_salted: Time,
}

impl Sealer {
    /// For the batches that `author` seals.
    pub fn new(author: NodeIndex) -> Self {
        let (sealed_for, due, lead, last_salted) = Default::default();
        Self { author, sealed_for, due, period: INTERVAL_MIN, lead, last_salted }
    }

    /// Takes consensus's forecast that blocks will be made at `due`, and every `period` from then on.
    ///
    /// Over long distances a batch must leave before the last block has even arrived, so it aims at a later one.
    pub fn expect_blocks(&mut self, due: Time, period: Duration, round_trip: RoundTrip) {
        self.period = period.max(INTERVAL_MIN);
        // Late costs a period and early only the difference, so the lead is half a timeout.
        self.lead = round_trip.timeout() / 2;
        let served = (self.sealed_for + self.period / 2).since(due).div_duration_f64(self.period).ceil();
        self.due = due + self.period.mul_f64(served);
    }

    /// When to seal the next batch, if calls are waiting.
    pub fn next_at(&self) -> Time {
        self.due - self.lead
    }

    /// Starts a batch, and returns how many bytes of calls it may have beside an unfinalized `backlog`.
    pub fn begin(&mut self, now: Time, backlog: usize) -> usize {
        let missed = now.since(self.next_at()).div_duration_f64(self.period).floor();
        self.sealed_for = self.due + self.period.mul_f64(missed);
        self.due = self.sealed_for + self.period;
        BACKLOG_BYTES_MAX.saturating_sub(backlog).min(BACKLOG_BYTES_MAX / 2)
    }

    /// A number that no other batch of this subnet has.
    pub fn next_salt(&mut self, now: Time) -> u64 {
        self.last_salted = now.max(self.last_salted + Duration::from_micros(1));
        self.last_salted.0 << u8::BITS | u64::from(self.author.0)
    }
}
