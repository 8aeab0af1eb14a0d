//! From a client's call to a batch that every replica holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_execution::Summary;
use tess_ingress::{Admission, Pool, RecentCalls};
use tess_protocol::api::Rejection;
use tess_protocol::limits::{BLOCK_BATCHES_MAX, BLOCK_BYTES_MAX};
use tess_protocol::{Batch, BatchId, CellId, NodeIndex, NodeSet, SignedCall, TenantId, Time};

use crate::job::VerifierTask;
use crate::outbox::Outbox;
use crate::{ConnectionId, PeerMessage};

const BATCH_PACE: Duration = Duration::from_millis(40);
const BATCH_BYTES: usize = 256 << 10;
/// With this much of its own unfinalized a node seals no more, so calls wait where fairness still applies.
const OWN_BATCHES_MAX: usize = 32;
const OWN_BYTES_MAX: usize = 768 << 10;

pub(crate) struct Intake {
    pub(crate) pool: Pool,
    pub(crate) recent: RecentCalls,
    admission: Admission<ConnectionId>,
    owners: BTreeMap<TenantId, PublicKey>,
    congested_cells: BTreeSet<CellId>,
    congested_tenants: BTreeSet<TenantId>,
    screening: bool,
    verifying: bool,
    batch_at: Time,
    /// Makes each of this node's batches differ from every other.
    salt: u64,
}

impl Intake {
    pub(crate) fn new(now: Time, me: NodeIndex, everyone: NodeSet, seed: u64) -> Self {
        Self {
            pool: Pool::new(me, everyone),
            recent: RecentCalls::new(seed),
            admission: Admission::new(seed),
            owners: BTreeMap::new(),
            congested_cells: BTreeSet::new(),
            congested_tenants: BTreeSet::new(),
            screening: false,
            verifying: false,
            batch_at: now,
            salt: now.0 ^ u64::from(me.0) << 56,
        }
    }

    pub(crate) fn follow(&mut self, summary: &Summary) {
        self.owners = summary.tenants.iter().copied().collect();
        self.congested_cells = summary.congested.iter().copied().collect();
        self.congested_tenants = summary.congested_tenants.iter().copied().collect();
    }

    pub(crate) fn review(&mut self, now: Time, strained: bool) {
        self.admission.review(now, strained);
    }

    /// Refuses at once what routing would turn away, so that it costs the other replicas nothing.
    pub(crate) fn offer(&mut self, now: Time, call: SignedCall, from: ConnectionId) -> Result<(), Rejection> {
        let cell = call.cell();
        let owner = self.owners.get(&cell.tenant).ok_or(Rejection::UnknownCell(cell))?;
        if cell.is_manager() && call.sender() != *owner {
            return Err(Rejection::NotOwner);
        }
        if self.congested_cells.contains(&cell) || self.congested_tenants.contains(&cell.tenant) {
            return Err(Rejection::Overloaded);
        }
        self.admission.offer(now, call, from);
        Ok(())
    }

    /// Seals and spreads the calls that the verifier found signed.
    pub(crate) fn screened(&mut self, now: Time, calls: Vec<SignedCall>, out: &mut Outbox) {
        self.screening = false;
        if !calls.is_empty() {
            let batch = Batch::seal(self.salt(), &calls, &[], &[]);
            self.spread(now, batch, out);
        }
    }

    pub(crate) fn salt(&mut self) -> u64 {
        self.salt = self.salt.wrapping_add(1);
        self.salt
    }

    pub(crate) fn spread(&mut self, now: Time, batch: Batch, out: &mut Outbox) {
        let batch = Arc::new(batch);
        self.observe(&batch);
        self.pool.add_own(now, batch.clone());
        out.broadcast(PeerMessage::Batch(batch));
    }

    pub(crate) fn verified(&mut self, batch: &Batch, valid: bool) {
        self.verifying = false;
        self.pool.verified(batch.id(), valid);
        if valid {
            self.observe(batch);
        }
    }

    fn observe(&mut self, batch: &Batch) {
        self.admission.observe(batch.calls());
        batch.calls().iter().for_each(|call| self.recent.insert(call.id()));
    }

    /// Sends a peer about a block's worth of the batches it asks for.
    pub(crate) fn serve(&self, peer: NodeIndex, wanted: &[BatchId], out: &mut Outbox) {
        let mut bytes = 0;
        for batch in wanted.iter().take(BLOCK_BATCHES_MAX).filter_map(|id| self.pool.get_valid(*id)) {
            out.tell(peer, PeerMessage::Batch(batch.clone()));
            bytes += batch.size();
            if bytes >= BLOCK_BYTES_MAX {
                break;
            }
        }
    }

    pub(crate) fn poll(&mut self, now: Time, out: &mut Outbox) {
        self.recent.age(now);
        if now >= self.next_batch() {
            self.batch_at = now + BATCH_PACE;
            let (batches, bytes) = self.pool.own_backlog();
            if batches < OWN_BATCHES_MAX && bytes < OWN_BYTES_MAX {
                let calls = self.admission.take(now, BATCH_BYTES);
                self.screening = !calls.is_empty();
                if self.screening {
                    out.verifier(VerifierTask::Screen(calls));
                }
            }
        }
        for (call, connection) in self.admission.shed(now) {
            out.reject(connection, call.id(), Rejection::Overloaded);
        }

        if !self.verifying {
            let batches = self.pool.take_unverified();
            self.verifying = !batches.is_empty();
            if self.verifying {
                out.verifier(VerifierTask::Verify(batches));
            }
        }
        for (peer, batches) in self.pool.fetches(now) {
            out.tell(peer, PeerMessage::FetchBatches(batches));
        }
    }

    fn next_batch(&self) -> Time {
        if self.screening || self.admission.is_empty() { Time::NEVER } else { self.batch_at }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.next_batch().min(self.pool.deadline())
    }
}
