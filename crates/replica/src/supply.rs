//! What goes into this node's blocks, and whether another's block deserves its vote.

use tess_consensus::{Payloads, Validity};
use tess_ingress::Holding;
use tess_protocol::limits::{BATCH_BYTES_MAX, BLOCK_BYTES_MAX, BLOCK_GAS_MAX, PARCEL_BYTES_MAX};
use tess_protocol::{Batch, BatchId, Block, Draw, NodeSet, Payload, Time};
use tess_streams::StreamReceiver;

use crate::draws::Draws;
use crate::intake::Intake;
use crate::ledger::Ledger;
use crate::outbox::Outbox;

/// With more finalized heights than this waiting for a quorum to execute them, blocks shrink.
const LAG_TOLERATED: u64 = 2;
/// With more than this, they are empty, and come at the idle pace.
const LAG_MAX: u64 = 6;
/// With more than this, a maker that asks for work ignores rule H4.
const LAG_REFUSED: u64 = 2 * LAG_MAX;

pub(crate) struct Supply<'a> {
    pub(crate) intake: &'a mut Intake,
    pub(crate) streams: &'a mut StreamReceiver,
    pub(crate) draws: &'a Draws,
    pub(crate) ledger: &'a Ledger,
    pub(crate) out: &'a mut Outbox,
    /// How far a quorum's execution is behind finalization.
    pub(crate) lag: u64,
    pub(crate) faults: usize,
    /// Whether messages or timers wait in the state for a block to run in.
    pub(crate) state_has_work: bool,
}

impl Payloads for Supply<'_> {
    fn has_work(&self, unfinalized: &[&Block]) -> bool {
        // Empty blocks at the busy pace would only widen the gap, and take CPU from closing it.
        if self.lag > LAG_MAX {
            return false;
        }
        let chain = self.ledger.unexecuted_batches(unfinalized);
        self.state_has_work
            || self.intake.pool.has_candidates(&chain.iter().copied().collect())
            || self.streams.has_messages(&chain)
            || self.new_draw(&chain).is_some()
    }

    fn is_ripening(&self) -> bool {
        self.intake.pool.has_unsettled()
    }

    /// Rule H4. When execution lags, blocks shrink.
    fn make(&mut self, now: Time, unfinalized: &[&Block]) -> Payload {
        if self.lag > LAG_MAX {
            return Payload::default();
        }
        let halvings = self.lag.saturating_sub(LAG_TOLERATED).div_ceil(2);
        let chain = self.ledger.unexecuted_batches(unfinalized);

        // Streams go first: they finish calls that were accepted already.
        let parcel_bytes_max = ((BATCH_BYTES_MAX * 3 / 4) >> halvings).max(2 * PARCEL_BYTES_MAX);
        let (spans, parcels): (Vec<_>, Vec<_>) =
            self.streams.pick(now, &chain, parcel_bytes_max).into_iter().unzip();
        let draw = self.new_draw(&chain);
        // Bytes shrink with the gas: calls that a block has no gas for must be stored, which is more work still.
        let (mut batches, mut bytes_max) = (Vec::new(), BLOCK_BYTES_MAX >> halvings);
        if !parcels.is_empty() || draw.is_some() {
            let batch = Batch::seal(self.intake.salts.next(now), &[], &parcels, draw.as_slice());
            bytes_max = bytes_max.saturating_sub(batch.size());
            batches.push(batch.id());
            self.streams.note_carried(batch.id(), spans);
            self.intake.spread(now, batch, self.out);
        }

        batches.extend(self.intake.pool.pick(&chain.into_iter().collect(), bytes_max));
        Payload { batches, gas: BLOCK_GAS_MAX >> halvings }
    }

    fn check(&mut self, now: Time, payload: &Payload, holders: NodeSet) -> Validity {
        match self.intake.pool.check(now, &payload.batches, holders) {
            // Rule H4. If an honest node has backed it, this node's idea of the lag may be what is wrong.
            Holding::Verified if self.lag > LAG_REFUSED && holders.len() <= self.faults => Validity::Pending,
            Holding::Verified => Validity::Valid,
            Holding::Pending => Validity::Pending,
            Holding::Invalid => Validity::Invalid,
        }
    }
}

impl Supply<'_> {
    fn new_draw(&self, chain: &[BatchId]) -> Option<Draw> {
        let mut batches = chain.iter().filter_map(|id| self.intake.pool.get(*id));
        self.draws.ready().filter(|draw| !batches.any(|batch| batch.draws().contains(draw)))
    }
}
