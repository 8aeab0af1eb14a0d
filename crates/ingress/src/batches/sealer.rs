//! Rule `batches.seal`. When a node seals its clients' calls in a batch, and how many.

use std::time::Duration;

use tess_protocol::limits::BLOCK_BYTES_MAX;
use tess_protocol::{NodeIndex, SignedCall, Time};

/// Even with unpaced rounds, a batch is not worth its messages more often than this.
const INTERVAL_MIN: Duration = Duration::from_millis(10);
/// However long a round is, it has at most so many times for sealing.
const ROUND_BATCHES_MAX: u32 = 3;
/// Calls wait for a batch for at most so many rounds. Admission would refuse them after three.
const WAITED_ROUNDS_MAX: u32 = 2;
/// How much a node may seal in a round is one and a half times its part of a block, and at least this.
const ROUND_BYTES_MIN: usize = 192 << 10;
/// The window of a node that is not using more: two rounds of one of 13. Its peers hold this much while they take no payloads, so it does not grow
/// as subnets get smaller.
const USUAL_WINDOW_BYTES: usize = 472 << 10;
/// The widest window, in rounds of that size. Under five are on their way when nothing is late.
const WINDOW_ROUNDS_MAX: usize = 5;

/// Times a node's batches: one a round, at the last moment that gets it into the next block.
pub struct Sealer {
    author: NodeIndex,
    nodes: usize,
    round_bytes_max: usize,
    /// How much may be sealed and not finalized. It bounds what peers must hold, and knows nothing of load.
    window: usize,
    /// How much was, when the last round began, and how much that round added.
    backlog: usize,
    round_bytes: usize,
    /// When the block was due that the last batch was in time for.
    sealed_for: Time,
    /// When the next block after that is due.
    due: Time,
    period: Duration,
    /// How long before a block a batch must leave.
    lead: Duration,
    round: Duration,
    /// Since when calls have waited without a batch being begun.
    waiting_since: Option<Time>,
    last_salted: Time,
}

impl Sealer {
    /// For the batches that `author` seals, as one of so many `nodes`.
    pub fn new(author: NodeIndex, nodes: usize) -> Self {
        let (sealed_for, due, lead, last_salted) = Default::default();
        Self {
            author,
            nodes,
            round_bytes_max: round_bytes_max(BLOCK_BYTES_MAX, nodes),
            window: USUAL_WINDOW_BYTES,
            backlog: 0,
            round_bytes: 0,
            sealed_for,
            due,
            period: INTERVAL_MIN,
            lead,
            round: INTERVAL_MIN,
            waiting_since: None,
            last_salted,
        }
    }

    /// Takes consensus's forecast that blocks will be made at `due` and every `period` from then on, and that a batch must
    /// leave `lead` before its block.
    ///
    /// Over long distances a batch must leave before the last block has even arrived, so it aims at a later one. That
    /// forecast is poor, and a miss would cost a long round. So rounds that last several times the `pace` get a batch for each.
    pub fn expect_blocks(&mut self, due: Time, period: Duration, pace: Duration, lead: Duration) {
        let batches = (period.div_duration_f64(pace.max(INTERVAL_MIN)) as u32).clamp(1, ROUND_BATCHES_MAX);
        (self.period, self.lead) = ((period / batches).max(INTERVAL_MIN), lead);
        self.round = period.max(INTERVAL_MIN);
        let due = due - self.period * (batches - 1);
        let served = (self.sealed_for + self.period / 2).since(due).div_duration_f64(self.period).ceil();
        self.due = due + self.period.mul_f64(served);
    }

    pub fn set_has_calls(&mut self, now: Time, has_calls: bool) {
        self.waiting_since = has_calls.then(|| self.waiting_since.unwrap_or(now));
    }

    /// When to seal the next batch, if calls are waiting. Each block that comes early puts the forecast off, so that alone could
    /// keep them waiting for ever.
    pub fn next_at(&self) -> Time {
        let latest = self.waiting_since.map_or(Time::NEVER, |since| since + self.round * WAITED_ROUNDS_MAX);
        latest.min(self.due - self.lead)
    }

    /// Starts a round's batches, and returns how many bytes of calls they may have beside an unfinalized `backlog`.
    pub fn begin(&mut self, now: Time, backlog: usize) -> usize {
        let missed = now.since(self.due - self.lead).div_duration_f64(self.period).floor();
        self.sealed_for = self.due + self.period.mul_f64(missed);
        self.due = self.sealed_for + self.period;
        self.begin_out_of_turn(backlog)
    }

    /// Rule `hints.turn`. The same for a maker's batches for its own block, which leave the times of the others as they are.
    pub fn begin_out_of_turn(&mut self, backlog: usize) -> usize {
        (self.backlog, self.round_bytes, self.waiting_since) = (backlog, 0, None);
        // A whole window in one round would be over this author's share of that block, and leave the next ones nothing.
        let even = (self.window / 3).max(USUAL_WINDOW_BYTES / 2);
        self.window.saturating_sub(backlog).min(even).min(self.round_bytes_max)
    }

    /// Takes the calls of a batch, and returns what they take of the room that [`Sealer::begin`] gave.
    pub fn note_sealed(&mut self, calls: &[SignedCall]) -> usize {
        let bytes: usize = calls.iter().map(SignedCall::size).sum();
        self.round_bytes += bytes;
        bytes
    }

    /// Takes a block that has been executed, after which blocks may have `block_bytes`. The window widens as far as it is used.
    pub fn executed(&mut self, block_bytes: usize) {
        self.round_bytes_max = round_bytes_max(if crate::probe::on("noseal") { BLOCK_BYTES_MAX } else { block_bytes }, self.nodes);
        let widest = (3 * self.backlog)
            .max(4 * self.round_bytes)
            .clamp(USUAL_WINDOW_BYTES, WINDOW_ROUNDS_MAX * self.round_bytes_max);
        self.window = (self.window / 4 * 5).min(widest);
    }

    /// A number that no other batch of this subnet has.
    pub fn next_salt(&mut self, now: Time) -> u64 {
        self.last_salted = now.max(self.last_salted + Duration::from_micros(1));
        self.last_salted.0 << u8::BITS | u64::from(self.author.0)
    }
}

/// Any n - f authors can fill a block, so it stays full while the other nodes trail and take no calls.
fn round_bytes_max(block_bytes: usize, nodes: usize) -> usize {
    (block_bytes * 3 / 2 / nodes).clamp(ROUND_BYTES_MIN, BLOCK_BYTES_MAX / 2)
}
