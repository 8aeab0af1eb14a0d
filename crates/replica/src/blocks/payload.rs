//! What goes into this node's blocks, and whether another's block deserves its vote.

use std::time::Duration;

use tess_consensus::{Payloads, Validity};
use tess_ingress::Availability;
use tess_protocol::limits::{BLOCK_BYTES_MAX, BLOCK_GAS_MAX, LONG_ROUND_GAS_MAX};
use tess_protocol::{Batch, BatchId, Block, Draw, Height, NodeSet, Payload, Time};
use tess_streams::StreamReceiver;

use crate::blocks::admission::Admission;
use crate::blocks::batches::Batches;
use crate::blocks::block_store::BlockStore;
use crate::blocks::draws::Draws;
use crate::blocks::flow_control::PayloadRoom;
use crate::blocks::turns::Turns;
use crate::edge::pending_requests::PendingRequests;
use crate::outbox::Outbox;

/// Makes and judges payloads for consensus, during one poll.
pub(crate) struct PayloadBuilder<'a> {
    pub(crate) now: Time,
    pub(crate) batches: &'a mut Batches,
    pub(crate) turns: &'a mut Turns,
    pub(crate) admission: &'a mut Admission,
    pub(crate) pending: &'a PendingRequests,
    pub(crate) streams: &'a mut StreamReceiver,
    pub(crate) draws: &'a Draws,
    pub(crate) store: &'a BlockStore,
    pub(crate) out: &'a mut Outbox,
    pub(crate) room: PayloadRoom,
    pub(crate) faults: usize,
    /// Whether messages or timers wait in the state for a block to run in.
    pub(crate) state_has_work: bool,
}

impl Payloads for PayloadBuilder<'_> {
    fn has_work(&self, unfinalized: &[&Block]) -> bool {
        self.state_has_work
            || self.batches.pool.has_waiting(self.now, unfinalized)
            || self.streams.may_be_busy_after(unfinalized)
            || {
                let chain = self.store.unexecuted_batches(unfinalized);
                self.streams.has_messages(&chain) || self.new_draw(&chain).is_some()
            }
    }

    fn has_busy_stream(&self, height: Height) -> bool {
        self.streams.is_busy_at(height)
    }

    fn has_room(&self, height: Height) -> bool {
        self.room.includes(height)
    }

    fn expects_batch(&self, period: Duration) -> bool {
        self.batches.pool.expects_batch(self.now, period)
    }

    fn make(&mut self, now: Time, unfinalized: &[&Block]) -> Payload {
        let chain = self.store.unexecuted_batches(unfinalized);

        let parent = unfinalized.last().copied().or(self.store.newest_block());
        let height = parent.map_or(self.store.executed_height(), |parent| parent.height).next();

        if self.turns.has_invited(height) {
            self.batches.seal_for_own_block(now, self.admission, self.pending, self.out);
            self.turns.made(now, height);
        }

        // Rule `epoch.slices`. Nobody would vote for a block that named such a batch.
        self.batches.pool.drop_waiting(|batch| !self.streams.has_current_keys(batch));
        let mut batches = self.batches.pool.pick(now, unfinalized, BLOCK_BYTES_MAX);

        // The maker's own slices go on from the carriers'.
        let (pool, bytes) = (&self.batches.pool, self.batches.bytes_of(&batches));
        let (spans, parcels): (Vec<_>, Vec<_>) = self
            .streams
            .pick_for_block(now, height, &[&chain[..], &batches].concat(), |id| pool.get(id).cloned())
            .into_iter()
            .unzip();
        let draw = self.new_draw(&chain);
        if !parcels.is_empty() || draw.is_some() {
            let batch = Batch::seal(self.batches.sealer.next_salt(now), &[], &parcels, draw.as_slice());
            let batch = self.batches.spread(now, batch, self.out);
            // Streams go first: they finish calls that were accepted already.
            if bytes + batch.size() > BLOCK_BYTES_MAX {
                batches =
                    self.batches.pool.pick(now, unfinalized, BLOCK_BYTES_MAX.saturating_sub(batch.size()));
            }
            batches.push(batch.id());
            self.streams.note_carried(batch.id(), spans);
        }
        Payload { batches, gas: self.room.gas.to_ask }
    }

    fn check(&mut self, now: Time, block: &Block, voters: NodeSet) -> Validity {
        // Calls that a block has no gas for must be stored, which costs more than running them.
        if !(BLOCK_GAS_MAX..=LONG_ROUND_GAS_MAX).contains(&block.payload.gas) {
            return Validity::Invalid;
        }
        let needs_honest_voter =
            || block.payload.gas > self.room.gas.to_accept || !self.can_check_slices(block);
        if self.room.is_full || voters.len() <= self.faults && needs_honest_voter() {
            return Validity::Pending;
        }
        match self.batches.pool.check(now, block, voters) {
            Availability::Held => Validity::Valid,
            Availability::Pending => Validity::Pending,
            Availability::Invalid => Validity::Invalid,
        }
    }

    fn omits_calls(&self, block: &Block, unfinalized: &[&Block], sent_by: Time) -> bool {
        self.batches.pool.is_omitted_from(block, unfinalized, sent_by)
    }
}

impl PayloadBuilder<'_> {
    /// Rule `epoch.slices`. The verifier passes over a maker's slice of another epoch than it knows, and takes a carrier's keys as they
    /// come. So only an honest voter can vouch for those that this node does not know to be current.
    fn can_check_slices(&self, block: &Block) -> bool {
        let mut batches = block.payload.batches.iter().filter_map(|id| self.batches.pool.get(*id));
        batches.all(|batch| self.streams.has_current_keys(batch))
    }

    fn new_draw(&self, chain: &[BatchId]) -> Option<Draw> {
        let mut batches = chain.iter().filter_map(|id| self.batches.pool.get(*id));
        self.draws.ready().filter(|draw| !batches.any(|batch| batch.draws().contains(draw)))
    }
}
