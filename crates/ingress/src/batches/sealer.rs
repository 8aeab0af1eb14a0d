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
    sealed_at: Time,
    /// When the block was due that the last batch was in time for.
    sealed_for: Time,
    /// When the next block is due, and when a batch must leave to be in it.
    next_block: Option<(Time, Time)>,
    period: Duration,
    last_salted: Time,
}

impl Sealer {
    /// For the batches that `author` seals.
    pub fn new(author: NodeIndex) -> Self {
        let never = Time::default();
        Self {
            author,
            sealed_at: never,
            sealed_for: never,
            next_block: None,
            period: INTERVAL_MIN,
            last_salted: never,
        }
    }

    /// Takes consensus's forecast of when the next block is `due`, and of the `period` between blocks.
    pub fn expect_block(&mut self, due: Option<Time>, period: Duration, round_trip: RoundTrip) {
        // Late costs a round and early only the difference, so the batch leaves half a timeout ahead.
        self.next_block = due.map(|due| (due, due - round_trip.timeout() / 2));
        self.period = period;
    }

    /// When to seal the next batch, if calls are waiting. If no block comes, it is a period after the last.
    pub fn next_at(&self) -> Time {
        let in_time = self.next_block.filter(|(due, _)| *due > self.sealed_for).map(|(_, leaves)| leaves);
        in_time.unwrap_or(self.sealed_at + self.period).max(self.sealed_at + INTERVAL_MIN)
    }

    /// Starts a batch, and returns how many bytes of calls it may have beside an unfinalized `backlog`.
    pub fn begin(&mut self, now: Time, backlog: usize) -> usize {
        self.sealed_at = now;
        if let Some((due, _)) = self.next_block.filter(|(_, leaves)| *leaves <= now) {
            self.sealed_for = due;
        }
        BACKLOG_BYTES_MAX.saturating_sub(backlog).min(BACKLOG_BYTES_MAX / 2)
    }

    /// A number that no other batch of this subnet has.
    pub fn next_salt(&mut self, now: Time) -> u64 {
        self.last_salted = now.max(self.last_salted + Duration::from_micros(1));
        self.last_salted.0 << u8::BITS | u64::from(self.author.0)
    }
}
