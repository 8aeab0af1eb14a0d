//! Rule A2. When a node seals its clients' calls in a batch, and how many.

use std::time::Duration;

use tess_peers::RoundTrip;
use tess_protocol::limits::BLOCK_BYTES_MAX;
use tess_protocol::{NodeIndex, Time};

/// Even with unpaced rounds, a batch is not worth its messages more often than this.
const INTERVAL_MIN: Duration = Duration::from_millis(10);
/// How much a node may seal in a round is one and a half times its part of a block, and at least this.
const ROUND_BYTES_MIN: usize = 192 << 10;
/// So many rounds' worth may be sealed and not finalized, which is more than are on their way when nothing is late.
const BACKLOG_ROUNDS_MAX: usize = 5;
/// Only this much may once the oldest is late. Other calls wait at admission, where the order is fair.
const LATE_BACKLOG_BYTES_MAX: usize = 384 << 10;

/// Times a node's batches: one a round, at the last moment that gets it into the next block.
pub struct Sealer {
    author: NodeIndex,
    round_bytes_max: usize,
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
    /// For the batches that `author` seals, as one of so many `nodes`.
    pub fn new(author: NodeIndex, nodes: usize) -> Self {
        let (sealed_for, due, lead, last_salted) = Default::default();
        let round_bytes_max = (BLOCK_BYTES_MAX * 3 / 2 / nodes).clamp(ROUND_BYTES_MIN, BLOCK_BYTES_MAX / 2);
        Self { author, round_bytes_max, sealed_for, due, period: INTERVAL_MIN, lead, last_salted }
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

    /// Starts a round's batches, and returns how many bytes of calls they may have beside an unfinalized `backlog`.
    pub fn begin(&mut self, now: Time, backlog: usize, is_late: bool) -> usize {
        let missed = now.since(self.next_at()).div_duration_f64(self.period).floor();
        self.sealed_for = self.due + self.period.mul_f64(missed);
        self.due = self.sealed_for + self.period;
        let backlog_max =
            if is_late { LATE_BACKLOG_BYTES_MAX } else { BACKLOG_ROUNDS_MAX * self.round_bytes_max };
        backlog_max.saturating_sub(backlog).min(self.round_bytes_max)
    }

    /// A number that no other batch of this subnet has.
    pub fn next_salt(&mut self, now: Time) -> u64 {
        self.last_salted = now.max(self.last_salted + Duration::from_micros(1));
        self.last_salted.0 << u8::BITS | u64::from(self.author.0)
    }
}
