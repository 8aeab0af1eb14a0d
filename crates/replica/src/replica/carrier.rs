//! Rule `streams.carriers`. When this node seals the slices of the streams that it carries.

use std::time::Duration;

use tess_ingress::Sealer;
use tess_protocol::api::Phase;
use tess_protocol::{NodeIndex, NodeSet, Subnet, Time};
use tess_streams::STREAMS_PER_MAKER;

use super::Replica;
use crate::TestLimits;
use crate::blocks::batches::SEAL_EARLY_MAX;

/// With so many batches of slices waiting for a block, a carrier seals no more.
const WAITING_BATCHES_MAX: usize = 8;
/// A maker waits only for late batches of calls (`making.grace`), so slices that travel without one leave this much sooner.
const MARGIN: Duration = Duration::from_millis(2);

/// Times this node's batches of slices, as its batches of calls are timed.
pub(super) struct Carrier {
    streams_per_maker: usize,
    /// It is not that of the calls, since a batch of slices would then use up the round of calls that are still being checked.
    sealer: Sealer,
}

impl Carrier {
    pub(super) fn new(me: NodeIndex, subnet: &Subnet, test_limits: TestLimits) -> Self {
        let streams_per_maker = test_limits.streams_per_maker.unwrap_or(STREAMS_PER_MAKER);
        Self { streams_per_maker, sealer: Sealer::new(me, subnet.members.len()) }
    }
}

impl Replica {
    /// Finds which streams are this node's, and when its next batch of their slices must leave.
    pub(super) fn plan_carrying(&mut self) {
        let consensus = &self.consensus;
        let lagging = NodeSet::from_iter((self.phase != Phase::Serving).then_some(self.me.index));
        self.stream_receiver
            .spread(self.carrier.streams_per_maker, consensus.slack(), || consensus.absent().union(lagging));
        if self.stream_receiver.is_carrier() {
            let margin = if self.admission.waiting_calls() == 0 { MARGIN } else { Duration::ZERO };
            let (due, lead) = (consensus.next_proposal_due(), consensus.batch_lead() + margin);
            self.carrier.sealer.expect_blocks(due, consensus.period(), consensus.pace(), lead);
        }
    }

    /// Rule `epoch.batches` holds for slices too.
    pub(super) fn next_seal_of_slices(&self) -> Time {
        match self.stream_receiver.may_have_carried() && !self.batches.is_paused() {
            true => self.carrier.sealer.next_at(),
            false => Time::NEVER,
        }
    }

    pub(super) fn seal_slices_if_due(&mut self, now: Time) {
        self.carrier.sealer.set_has_calls(now, self.stream_receiver.may_have_carried());
        if now + SEAL_EARLY_MAX < self.next_seal_of_slices() {
            return;
        }
        self.carrier.sealer.begin(now, 0);
        let unfinalized = self.consensus.unfinalized();
        let waiting = self.batches.pool.own_waiting(&unfinalized).filter(|batch| !batch.parcels().is_empty());
        let waiting = Vec::from_iter(waiting.map(|batch| batch.id()));
        if waiting.len() >= WAITING_BATCHES_MAX {
            return;
        }
        let chain = [self.store.unexecuted_batches(&unfinalized), waiting].concat();
        let salt = self.batches.sealer.next_salt(now);
        if let Some((batch, spans)) = self.stream_receiver.seal_carried(now, salt, &chain) {
            let batch = self.batches.spread(now, batch, &mut self.out);
            self.stream_receiver.note_carried(batch.id(), spans);
        }
    }
}
