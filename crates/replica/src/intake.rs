//! From the calls that this node has admitted to a batch that every replica holds.

use std::sync::Arc;
use std::time::Duration;

use tess_execution::Summary;
use tess_ingress::{Pool, RecentCalls, Salts};
use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_BYTES_MAX};
use tess_protocol::{Batch, BatchId, NodeIndex, Subnet, Time};

use crate::admission::Admission;
use crate::job::VerifierTask;
use crate::lead::Lead;
use crate::outbox::Outbox;
use crate::{PeerMessage, Timing};

/// Even with unpaced rounds, a batch is not worth its messages more often than this.
const BATCH_PACE_MIN: Duration = Duration::from_millis(10);
const BATCH_BYTES: usize = 128 << 10;
/// Rule A6. Sealed calls wait in the order of their batches, whoever's they are. With about two blocks' worth
/// unfinalized, a node seals only a small batch each round, in which every tenant has its turn.
const OWN_BYTES: usize = 384 << 10;
const SMALL_BATCH_BYTES: usize = 48 << 10;
/// With this much of its own unfinalized a node seals no more.
const OWN_BATCHES_MAX: usize = 32;
const OWN_BYTES_MAX: usize = 768 << 10;

pub(crate) struct Intake {
    pub(crate) pool: Pool,
    pub(crate) recent: RecentCalls,
    /// Whether the last batch was cut short by its size alone.
    overflowed: bool,
    /// Rule A3. A call that was spread before this has had its chance to run. It lags the clock as the subnet does.
    pub(crate) tried_until: Time,
    verifying: bool,
    /// Batches that this node has checked, and has yet to tell its peers of.
    attestations: Vec<BatchId>,
    pace: Duration,
    lead: Lead,
    proposal_due: Option<Time>,
    sealed_at: Time,
    /// When the block was due that the last batch was in time for.
    sealed_for: Time,
    pub(crate) salts: Salts,
}

impl Intake {
    pub(crate) fn new(me: NodeIndex, subnet: &Subnet, timing: Timing, seed: u64) -> Self {
        Self {
            // The rank delay is the one setting that tells how long a round trip takes: about a fifth of it.
            pool: Pool::new(me, subnet, timing.rank_delay * 2 / 5),
            recent: RecentCalls::new(seed),
            overflowed: false,
            tried_until: Time::default(),
            verifying: false,
            attestations: Vec::new(),
            pace: timing.busy_pace.max(BATCH_PACE_MIN),
            lead: Lead::new(subnet.faults(), timing.rank_delay * 3 / 10),
            proposal_due: None,
            sealed_at: Time::default(),
            sealed_for: Time::default(),
            salts: Salts::new(me),
        }
    }

    pub(crate) fn follow(&mut self, summary: &Summary) {
        self.tried_until = summary.block.time.min(self.pool.own_backlog_since().unwrap_or(Time::NEVER));
        self.recent.age(self.tried_until);
    }

    pub(crate) fn spread(&mut self, now: Time, batch: Batch, out: &mut Outbox) {
        let batch = Arc::new(batch);
        self.attest(&batch);
        batch.calls().iter().for_each(|call| self.recent.insert(call.id()));
        self.pool.add_own(now, batch.clone());
        out.broadcast(PeerMessage::Batch(batch));
    }

    pub(crate) fn verified(&mut self, batch: &Batch, valid: bool) {
        self.verifying = false;
        self.pool.verified(batch.id(), valid);
        if valid {
            self.attest(batch);
        }
    }

    pub(crate) fn attested(&mut self, now: Time, from: NodeIndex, batches: &[BatchId]) {
        self.lead.attested(now, from, batches);
        self.pool.attested(from, batches);
        self.pool.expect_attestations_within(self.lead.get());
    }

    /// Everyone checks a maker's parcels, so only calls are worth attesting to.
    fn attest(&mut self, batch: &Batch) {
        self.attestations.extend((!batch.calls().is_empty()).then(|| batch.id()));
    }

    /// Sends a peer about a block's worth of the batches it asks for, and returns their size.
    pub(crate) fn serve(&self, peer: NodeIndex, wanted: &[BatchId], out: &mut Outbox) -> usize {
        let mut bytes = 0;
        for batch in wanted.iter().take(BLOCK_BATCHES_MAX).filter_map(|id| self.pool.get_valid(*id)) {
            out.tell(peer, PeerMessage::Batch(batch.clone()));
            bytes += batch.size();
            if bytes >= BLOCK_BYTES_MAX {
                break;
            }
        }
        bytes
    }

    pub(crate) fn poll(
        &mut self,
        now: Time,
        proposal_due: Option<Time>,
        admission: &mut Admission,
        out: &mut Outbox,
    ) {
        for batch in self.pool.take_validated() {
            admission.observe(batch.calls());
            batch.calls().iter().for_each(|call| self.recent.insert(call.id()));
        }

        self.proposal_due = proposal_due;
        if now >= self.next_batch(admission) {
            self.start_batch(now, admission, out);
        }

        if !self.verifying {
            let batches = self.pool.take_unverified(now);
            self.verifying = !batches.is_empty();
            if self.verifying {
                out.verifier(VerifierTask::Verify(batches));
            }
        }
        if !self.attestations.is_empty() {
            out.broadcast(PeerMessage::Attest(std::mem::take(&mut self.attestations)));
        }
        for (peer, batches) in self.pool.fetches(now) {
            out.tell(peer, PeerMessage::FetchBatches(batches));
        }
    }

    fn start_batch(&mut self, now: Time, admission: &mut Admission, out: &mut Outbox) {
        (self.sealed_at, self.overflowed) = (now, false);
        if let Some(due) = self.proposal_due.filter(|due| *due - self.lead() <= now) {
            self.sealed_for = due;
        }
        let (batches, bytes) = self.pool.own_backlog();
        if batches < OWN_BATCHES_MAX && bytes < OWN_BYTES_MAX {
            let room = OWN_BYTES.saturating_sub(bytes);
            let calls = admission.take(now, room.clamp(SMALL_BATCH_BYTES, BATCH_BYTES));
            let taken: usize = calls.iter().map(|call| call.bytes().len()).sum();
            self.overflowed = taken > BATCH_BYTES * 3 / 4 && admission.has_calls();
            if !calls.is_empty() {
                let batch = Batch::seal(self.salts.next(now), &calls, &[], &[]);
                self.lead.sealed(batch.id(), now);
                self.spread(now, batch, out);
            }
        }
    }

    /// Over long distances a batch aims at a later block than the next.
    fn lead(&self) -> Duration {
        Duration::from_micros((self.lead.get().as_micros() % self.pace.as_micros()) as u64)
    }

    fn next_batch(&self, admission: &Admission) -> Time {
        if admission.has_calls() { self.next_seal() } else { Time::NEVER }
    }

    /// Rule A2. One batch a round, at the last moment that gets it into the next block.
    pub(crate) fn next_seal(&self) -> Time {
        let in_time = self.proposal_due.filter(|due| *due > self.sealed_for).map(|due| due - self.lead());
        let due =
            if self.overflowed { self.sealed_at } else { in_time.unwrap_or(self.sealed_at + self.pace) };
        due.max(self.sealed_at + BATCH_PACE_MIN)
    }

    pub(crate) fn deadline(&self, admission: &Admission) -> Time {
        let verify_at = if self.verifying { Time::NEVER } else { self.pool.next_unverified() };
        self.next_batch(admission).min(verify_at).min(self.pool.next_fetch())
    }
}
