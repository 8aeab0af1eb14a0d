//! Joins the pool of batches to admission, to the peers and to the verifier.
//!
//! **`send.with-vote`.** A write to a socket costs more than a small message. So some messages leave with the
//! node's next vote if one is near, and wait for two thirds of a round trip or 20 ms at most:
//!
//! - acknowledgements (`batches.acknowledged`), and attestations for a block that is not yet final;
//! - a batch of calls of up to 12 KiB, but only while rounds are longer than a round trip. Its copies to the
//!   first two makers of the next block do not wait. The vote leaves before the block that names the batch.
//!
//! A batch that is due within the grace (`making.grace`) of a vote is sealed while that vote is being synced,
//! and all its copies go with the vote.
//!
//! **`epoch.batches`.** A batch is checked with the keys of the epoch that it names. A node signs its own
//! waiting batches again, once a quorum has entered the new epoch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::SecretKey;
use tess_failpoints::probe;
use tess_ingress::{CallCoordinates, Pool, Sealer};
use tess_peers::{PeerHealth, Peers};
use tess_protocol::{Batch, BatchId, Block, Epoch, Height, Identity, NodeIndex, NodeSet, Subnet, Time};

use crate::PeerMessage;
use crate::blocks::admission::Admission;
use crate::directory::Directory;
use crate::edge::pending_requests::PendingRequests;
use crate::job::{Entry, VerifierTask};
use crate::outbox::Outbox;
use crate::workers::VerifierWorker;

/// Fewer calls are not worth waking another verifier: they take about 4 ms.
const JOB_CALLS_MIN: usize = 600;

/// Rule `batches.coordinates`. Those of fewer calls would save four checkers less than their message costs twelve peers.
const COORDINATES_CALLS_MIN: usize = 8;

/// A batch that is due this soon after a poll is not worth a poll of its own.
pub(crate) const SEAL_EARLY_MAX: Duration = Duration::from_millis(1);

/// Rule `send.with-vote`. A larger batch costs more for its bytes than for its writes, and would hold up the vote on a slow link.
const PARKED_BYTES_MAX: usize = 12 << 10;

/// Seals this node's batches, and sends the messages and jobs that the pool asks for.
pub(crate) struct Batches {
    pub(crate) pool: Pool,
    pub(crate) sealer: Sealer,
    /// Rule `send.with-vote`. Who needs a new batch at once, unless all do.
    pub(crate) coming_makers: Option<NodeSet>,
    epoch: Epoch,
    me: NodeIndex,
    link_key: SecretKey,
    /// Rule `epoch.batches`. This node's batches that the last epoch left waiting, until a quorum is in the new one.
    left_over: Option<Vec<Arc<Batch>>>,
    /// Batches that this node has checked, and has yet to tell its peers of.
    attestations: Vec<BatchId>,
    /// The bytes of batches that the log holds for each height that is not finalized.
    unfinalized: BTreeMap<Height, usize>,
    /// Of all that was logged for blocks that lost.
    lost_bytes: u64,
}

impl Batches {
    pub(crate) fn new(identity: &Identity, subnet: &Subnet, seed: u64) -> Self {
        let (me, link_key) = (identity.node.index, identity.link.clone());
        Self {
            pool: Pool::new(me, subnet, seed),
            sealer: Sealer::new(me, subnet.members.len()),
            coming_makers: None,
            epoch: subnet.epoch,
            me,
            link_key,
            left_over: None,
            attestations: Vec::new(),
            unfinalized: BTreeMap::new(),
            lost_bytes: 0,
        }
    }

    /// Rule `epoch.batches`. Nothing is sealed until [`Self::resume`], since a peer drops the batches of an epoch that it has yet to enter.
    pub(crate) fn change_epoch(&mut self, subnet: &Subnet) {
        self.epoch = subnet.epoch;
        self.left_over.get_or_insert_default().extend(self.pool.change_epoch(subnet));
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.left_over.is_some()
    }

    /// Signs for this epoch what the last one left waiting.
    pub(crate) fn resume(&mut self, now: Time, admission: &mut Admission, out: &mut Outbox) {
        for batch in self.left_over.take().into_iter().flatten() {
            admission.sealed(now, self.spread(now, Arc::unwrap_or_clone(batch), out));
        }
    }

    /// Rule `batches.seal`.
    pub(crate) fn seal_if_due(
        &mut self,
        now: Time,
        admission: &mut Admission,
        pending: &PendingRequests,
        out: &mut Outbox,
    ) {
        self.sealer.set_has_calls(now, admission.has_calls());
        if now + SEAL_EARLY_MAX < self.next_seal(admission) {
            return;
        }
        let room = self.sealer.begin(now, self.pool.own_backlog());
        self.seal(now, room, admission, pending, out);
    }

    /// Rule `hints.turn`. A maker's own calls need not travel before its block.
    pub(crate) fn seal_for_own_block(
        &mut self,
        now: Time,
        admission: &mut Admission,
        pending: &PendingRequests,
        out: &mut Outbox,
    ) {
        if !self.is_paused() && admission.has_calls() {
            let room = self.sealer.begin_out_of_turn(self.pool.own_backlog());
            self.seal(now, room, admission, pending, out);
        }
    }

    fn seal(
        &mut self,
        now: Time,
        mut room: usize,
        admission: &mut Admission,
        pending: &PendingRequests,
        out: &mut Outbox,
    ) {
        while room > 0 && admission.has_calls() {
            let (calls, coordinates) = admission.take(now, room, pending);
            if calls.is_empty() {
                break;
            }
            room = room.saturating_sub(self.sealer.note_sealed(&calls));
            let batch = Batch::seal(self.sealer.next_salt(now), &calls, &[], &[]);
            let batch = self.spread(now, batch, out);
            let found = coordinates.iter().filter(|it| **it != CallCoordinates::default()).count();
            if self.pool.wants_coordinates() && found >= COORDINATES_CALLS_MIN.max(calls.len() / 2) {
                self.send_like(&batch, PeerMessage::Coordinates(batch.id(), coordinates), out);
            }
            admission.sealed(now, batch);
        }
    }

    /// A batch waits for a check that is under way, whose calls would otherwise wait a whole round.
    fn next_seal(&self, admission: &Admission) -> Time {
        if !self.is_paused() && admission.has_calls() && !admission.is_checking() {
            self.sealer.next_at()
        } else {
            Time::NEVER
        }
    }

    /// Signs a batch whose contents this node has checked, and sends it to everyone.
    pub(crate) fn spread(&mut self, now: Time, batch: Batch, out: &mut Outbox) -> Arc<Batch> {
        let batch = Arc::new(batch.signed_with(self.epoch, self.me, &self.link_key));
        tracing::debug!(
            calls = batch.calls().len(),
            slices = batch.parcels().len(),
            bytes = batch.size(),
            "sealed"
        );
        self.pool.add_own(now, batch.clone());
        self.send_like(&batch, PeerMessage::Batch(batch.clone()), out);
        batch
    }

    /// Sends a message to each peer when this batch goes to it.
    fn send_like(&self, batch: &Batch, message: PeerMessage, out: &mut Outbox) {
        match self.coming_makers.filter(|_| batch.is_for_any_block() && batch.size() <= PARKED_BYTES_MAX) {
            Some(makers) => out.broadcast_with_vote(makers, message),
            None => out.broadcast(message),
        }
    }

    /// Of those that are held.
    pub(crate) fn bytes_of(&self, batches: &[BatchId]) -> usize {
        batches.iter().filter_map(|id| self.pool.get(*id)).map(|batch| batch.size()).sum()
    }

    pub(crate) fn serve(&self, peer: NodeIndex, wanted: &[BatchId], out: &mut Outbox) {
        let (parts, left_out) = self.pool.serve(wanted);
        if !left_out.is_empty() {
            out.tell(peer, PeerMessage::LacksBatches(left_out));
        }
        parts.into_iter().for_each(|part| out.tell(peer, PeerMessage::Batches(part)));
    }

    /// Rule `signer.sync-first`. Pins a block's batches for peers to fetch, and writes to the log those that are not in it yet.
    pub(crate) fn log(&mut self, block: &Block, out: &mut Outbox) {
        for batch in block.payload.batches.iter().filter_map(|id| self.pool.pin(block.height, *id)) {
            *self.unfinalized.entry(block.height).or_default() += batch.size();
            out.append(Entry::Batch(block.height, batch));
        }
        let is_pinned = |id: &BatchId| self.pool.is_pinned(block.height, *id);
        assert!(block.payload.batches.iter().all(is_pinned), "pool: a batch is gone before it is pinned");
    }

    /// Takes a batch that the log held at the start.
    pub(crate) fn restore(&mut self, now: Time, height: Height, batch: Arc<Batch>) {
        *self.unfinalized.entry(height).or_default() += batch.size();
        self.pool.restore(now, height, batch);
    }

    /// Rule `disk.space`. The batches of the block's rivals take room in the log, though they are never executed. Returns their bytes.
    pub(crate) fn finalized(&mut self, now: Time, block: &Block) -> usize {
        let own = block.payload.batches.iter().filter_map(|id| self.pool.get(*id));
        let own_bytes = own.map(|batch| batch.size()).sum();
        let lost_bytes = self.unfinalized.get(&block.height).map_or(0, |it| it.saturating_sub(own_bytes));
        self.lost_bytes += lost_bytes as u64;
        self.pool.finalized(now, block);
        lost_bytes
    }

    pub(crate) fn lost_bytes(&self) -> u64 {
        self.lost_bytes
    }

    pub(crate) fn finalized_through(&mut self, height: Height) {
        self.unfinalized.retain(|logged_for, _| *logged_for > height);
    }

    /// Rule `making.room`. What the log holds for votes above the finalized height, be they of this life or an earlier one.
    pub(crate) fn unfinalized_bytes(&self) -> usize {
        self.unfinalized.values().sum()
    }

    /// Rule `batches.acknowledged`. Tells the next maker which batches this node holds that `chain` has not named.
    pub(crate) fn acknowledge(&mut self, chain: &[&Block], out: &mut Outbox) {
        let unnamed = self.pool.unnamed(chain);
        if !unnamed.is_empty() {
            out.broadcast_with_vote(NodeSet::EMPTY, PeerMessage::Acknowledge(unnamed));
        }
    }

    pub(crate) fn checked(&mut self, now: Time, batch: BatchId, is_valid: bool, health: &mut PeerHealth) {
        if self.pool.checked(now, batch, is_valid, health) {
            self.attestations.push(batch);
        }
    }

    pub(crate) fn poll(
        &mut self,
        now: Time,
        peers: &mut Peers,
        directory: &Arc<Directory>,
        out: &mut Outbox,
    ) {
        self.pool.expire(now);
        for (lacking, batch) in self.pool.take_resends(now) {
            probe!("batches: an author sends a batch again");
            lacking.iter().for_each(|peer| out.tell(peer, PeerMessage::Batch(batch.clone())));
        }
        let mut unchecked = self.pool.take_unchecked(now).into_iter();
        let calls: usize = unchecked.as_slice().iter().map(|batch| batch.check_count()).sum();
        let calls_max = calls.div_ceil((calls / JOB_CALLS_MIN).clamp(1, VerifierWorker::COUNT - 1));
        while let Some(first) = unchecked.next() {
            let mut job = vec![first];
            while job.iter().map(|batch| batch.check_count()).sum::<usize>() <= calls_max
                && let Some(next) = unchecked.next()
            {
                job.push(next);
            }
            let given = job.iter().map(|batch| self.pool.take_coordinates(batch.id())).collect();
            out.verifier(VerifierTask::Verify(job, given, directory.clone()));
        }
        if !self.attestations.is_empty() {
            // Rule `send.with-vote`. Nobody needs them before the votes to finalize have arrived.
            let is_awaited = self.attestations.iter().any(|batch| self.pool.is_finalized(*batch));
            let message = PeerMessage::Attest(std::mem::take(&mut self.attestations));
            if is_awaited { out.broadcast(message) } else { out.broadcast_with_vote(NodeSet::EMPTY, message) }
        }
        for (peer, batches) in self.pool.fetches(now, peers) {
            out.tell(peer, PeerMessage::FetchBatches(batches));
        }
    }

    pub(crate) fn deadline(&self, admission: &Admission) -> Time {
        self.next_seal(admission).min(self.pool.deadline())
    }
}
