//! The receiving end of the streams: parcels wait here for this node's turn as maker.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::limits::BATCH_PARCELS_MAX;
use tess_protocol::{BatchId, Height, Network, NodeId, NodeIndex, NodeSet, Parcel, SubnetId, Time};
use tess_routing::{ParcelSpan, StreamHead};

use crate::courier::{LEASE, partner};
use crate::outbox::Outbox;
use crate::{PeerMessage, endorsements};

/// What is held from one lane. Past this parcels are dropped, to be sent again once these are acknowledged.
const LANE_BYTES_MAX: usize = 2 << 20;
const LANE_PARCELS_MAX: usize = 64;
/// How long a node that was subscribed to has, to prove itself.
const TRIAL: Duration = Duration::from_millis(400);
/// Liars are heard again this often. Only f lie at once, but over time any node may, and each takes a lane with it.
const PARDON: Duration = Duration::from_secs(10);
/// A stream is busy while two of its slices have been taken within this time.
const BUSY_WITHIN: Duration = Duration::from_secs(2);
/// Collecting costs about three messages a round for each stream, however many nodes there are.
/// With as few streams as this, open lanes are cheap enough, and quicker to get past a faulty maker.
pub(crate) const BUSY_STREAMS_MAX: usize = 2;

pub(crate) struct Mailroom {
    network: Arc<Network>,
    me: NodeId,
    sources: BTreeMap<SubnetId, Source>,
    /// What the batches in the pool carry.
    carried: BTreeMap<BatchId, Vec<ParcelSpan>>,
    busy_streams_max: usize,
    /// Whether more than that were busy, as of the newest block executed.
    is_crowded: bool,
    /// The height of the newest block that this node has collected for.
    collected_for: Height,
}

#[derive(Default)]
struct Source {
    executed: Progress,
    lanes: BTreeMap<NodeIndex, Lane>,
    /// Nodes that have sent a parcel with a false endorsement since `pardoned_at`.
    liars: NodeSet,
    pardoned_at: Time,
    subscription: Option<Subscription>,
    /// When the last two blocks that took slices were executed, the older first.
    advanced_at: [Time; 2],
    /// While the standing lane rests: when it was last collected from, and from which slice on.
    collected: Option<(Time, u64)>,
}

/// How far a stream has got, in each direction.
#[derive(Clone, Copy, Default)]
struct Progress {
    received: u64,
    acknowledged: u64,
}

#[derive(Default)]
struct Lane {
    parcels: VecDeque<(ParcelSpan, Parcel)>,
    /// The end of the furthest parcel that it has brought.
    end: u64,
}

struct Subscription {
    node: NodeIndex,
    since: Time,
    renewed_at: Time,
}

impl Progress {
    fn is_advanced_by(&self, span: &ParcelSpan) -> bool {
        span.slices.contains(&self.received) || span.acknowledges > self.acknowledged
    }

    fn advance(&mut self, span: &ParcelSpan) {
        if span.slices.contains(&self.received) {
            self.received = span.slices.end;
        }
        self.acknowledged = self.acknowledged.max(span.acknowledges);
    }
}

impl Mailroom {
    pub(crate) fn new(network: Arc<Network>, me: NodeId, busy_streams_max: usize) -> Self {
        Self {
            network,
            me,
            sources: BTreeMap::new(),
            carried: BTreeMap::new(),
            busy_streams_max,
            is_crowded: false,
            collected_for: Height::GENESIS,
        }
    }

    /// Returns whether the parcel only repeats slices that have been taken. Its endorsement is left unchecked
    /// until it is needed, which for most parcels is never.
    pub(crate) fn receive(&mut self, from: NodeId, parcel: Parcel) -> bool {
        let Ok(span) = tess_routing::inspect(&parcel, self.me.subnet) else { return false };
        let source = self.sources.entry(from.subnet).or_default();
        if span.source != from.subnet || source.liars.contains(from.index) {
            return false;
        }
        let repeats = !span.slices.is_empty() && span.slices.end <= source.executed.received;

        let lane = source.lanes.entry(from.index).or_default();
        lane.end = lane.end.max(span.slices.end);
        while lane.is_full() {
            if !source.executed.is_advanced_by(&span) {
                return repeats;
            }
            // Those held all lie past a gap, and this one fills it.
            lane.parcels.pop_back();
        }
        let place = lane.parcels.partition_point(|(held, _)| held.slices.start <= span.slices.start);
        lane.parcels.insert(place, (span, parcel));
        repeats
    }

    pub(crate) fn note_carried(&mut self, batch: BatchId, spans: Vec<ParcelSpan>) {
        if !spans.is_empty() {
            self.carried.insert(batch, spans);
        }
    }

    pub(crate) fn retain_carried(&mut self, is_held: impl Fn(BatchId) -> bool) {
        self.carried.retain(|batch, _| is_held(*batch));
    }

    pub(crate) fn executed(
        &mut self,
        now: Time,
        heads: &[(SubnetId, StreamHead)],
        current: bool,
        out: &mut Outbox,
    ) {
        for source in self.sources.values_mut().filter(|source| now.since(source.pardoned_at) >= PARDON) {
            (source.liars, source.pardoned_at) = (NodeSet::EMPTY, now);
        }
        for (subnet, head) in heads {
            let source = self.sources.entry(*subnet).or_default();
            let advanced = head.received > source.executed.received;
            if advanced {
                source.advanced_at = [source.advanced_at[1], now];
            }
            source.executed = Progress { received: head.received, acknowledged: head.acknowledged };
            for lane in source.lanes.values_mut() {
                let is_spent = |span: &ParcelSpan| span.slices.is_empty() || span.slices.end <= head.received;
                lane.parcels.retain(|(span, _)| !is_spent(span) || span.acknowledges > head.acknowledged);
            }

            let nodes = self.network.subnet(*subnet).map_or(1, |subnet| subnet.members.len() as u8);
            let partner = partner(&self.network, self.me.index, *subnet);
            if advanced
                && current
                && let Some(index) = source.node_to_subscribe_to(now, partner, nodes)
            {
                out.send_abroad(NodeId { subnet: *subnet, index }, PeerMessage::Subscribe(head.received));
            }
            // A turn as maker may be long in coming, and never comes to a node on the bench.
            source.collected.take_if(|(at, _)| now.since(*at) >= LEASE);
            if current && self.is_crowded && source.is_busy(now) && source.collected.is_none() {
                out.send_abroad(
                    NodeId { subnet: *subnet, index: partner },
                    source.collect(now, head.received),
                );
            }
        }
        self.is_crowded =
            self.sources.values().filter(|source| source.is_busy(now)).count() > self.busy_streams_max;
    }

    /// Rule L4. This node expects to make the block at `height`. Among many busy streams it collects from each, which
    /// lets the lane rest until its next turn. It wakes any other lane that rests.
    pub(crate) fn collect(
        &mut self,
        now: Time,
        height: Height,
        chain: impl FnOnce() -> Vec<BatchId>,
        out: &mut Outbox,
    ) {
        if height <= self.collected_for {
            return;
        }
        self.collected_for = height;
        let progress = self.progress_after(&chain());
        for (subnet, source) in &mut self.sources {
            let from_slice = progress[subnet].received;
            let message = if self.is_crowded && source.is_busy(now) {
                source.collect(now, from_slice)
            } else if source.collected.take().is_some() {
                PeerMessage::Subscribe(from_slice)
            } else {
                continue;
            };
            out.send_abroad(
                NodeId { subnet: *subnet, index: partner(&self.network, self.me.index, *subnet) },
                message,
            );
        }
    }

    /// Whether a block on top of `chain` (its batches not yet executed, in order) could bring new messages.
    pub(crate) fn has_messages(&self, chain: &[BatchId]) -> bool {
        let progress = self.progress_after(chain);
        let brings =
            |(span, _): &(ParcelSpan, Parcel)| span.slices.contains(&progress[&span.source].received);
        self.sources.values().flat_map(Source::parcels).any(brings)
    }

    /// Rule L2. The parcels that take each stream on from where `chain` leaves it. Sources take turns, from
    /// one that changes with `turn`, so that none is always cut off by `bytes_max`.
    pub(crate) fn pick(
        &mut self,
        chain: &[BatchId],
        turn: usize,
        bytes_max: usize,
    ) -> Vec<(ParcelSpan, Parcel)> {
        loop {
            let picked = self.pick_unchecked(chain, turn, bytes_max);
            if endorsements::all_true(&self.network, picked.iter().map(|(_, _, parcel)| &parcel.endorsement))
            {
                return picked.into_iter().map(|(_, span, parcel)| (span, parcel)).collect();
            }
            for (lane, span, parcel) in picked {
                if let Some(source) = self.sources.get_mut(&span.source)
                    && !source.liars.contains(lane)
                    && !endorsements::all_true(&self.network, [&parcel.endorsement])
                {
                    tracing::warn!(subnet = %span.source, node = %lane, "a parcel bears a false endorsement");
                    source.liars.insert(lane);
                    source.lanes.remove(&lane);
                }
            }
        }
    }

    fn pick_unchecked(
        &self,
        chain: &[BatchId],
        turn: usize,
        bytes_max: usize,
    ) -> Vec<(NodeIndex, ParcelSpan, Parcel)> {
        let mut waiting: VecDeque<_> = self.progress_after(chain).into_iter().collect();
        waiting.rotate_left(turn % waiting.len().max(1));
        let (mut picked, mut bytes) = (Vec::new(), 0);
        while picked.len() < BATCH_PARCELS_MAX
            && let Some((subnet, mut progress)) = waiting.pop_front()
        {
            let lanes = self.sources[&subnet].lanes.iter();
            let held = lanes.flat_map(|(node, lane)| lane.parcels.iter().map(move |held| (*node, held)));
            let best =
                held.filter(|(_, (span, _))| progress.is_advanced_by(span)).max_by_key(|(_, (span, _))| {
                    (span.slices.contains(&progress.received).then_some(span.slices.end), span.acknowledges)
                });
            if let Some((node, (span, parcel))) = best
                && bytes + parcel.size() <= bytes_max
            {
                bytes += parcel.size();
                progress.advance(span);
                picked.push((node, span.clone(), parcel.clone()));
                waiting.push_back((subnet, progress));
            }
        }
        picked
    }

    fn progress_after(&self, chain: &[BatchId]) -> BTreeMap<SubnetId, Progress> {
        let mut progress: BTreeMap<_, _> =
            self.sources.iter().map(|(id, source)| (*id, source.executed)).collect();
        for span in chain.iter().filter_map(|batch| self.carried.get(batch)).flatten() {
            progress.entry(span.source).and_modify(|progress| progress.advance(span));
        }
        progress
    }
}

impl Lane {
    fn is_full(&self) -> bool {
        let bytes: usize = self.parcels.iter().map(|(_, parcel)| parcel.size()).sum();
        bytes >= LANE_BYTES_MAX || self.parcels.len() >= LANE_PARCELS_MAX
    }
}

impl Source {
    fn parcels(&self) -> impl Iterator<Item = &(ParcelSpan, Parcel)> {
        self.lanes.values().flat_map(|lane| &lane.parcels)
    }

    fn collect(&mut self, now: Time, from_slice: u64) -> PeerMessage {
        self.collected = Some((now, from_slice));
        PeerMessage::Collect(from_slice)
    }

    fn is_busy(&self, now: Time) -> bool {
        now.since(self.advanced_at[0]) < BUSY_WITHIN
    }

    /// Rule L3. If other makers have brought slices that the standing lane has not, it is failing. Keep another
    /// beside it, moving on from each that fails too.
    fn node_to_subscribe_to(&mut self, now: Time, partner: NodeIndex, nodes: u8) -> Option<NodeIndex> {
        let has_brought = |node, end| self.lanes.get(&node).is_some_and(|lane| lane.end >= end);
        let keeps_up = |node| has_brought(node, self.executed.received);
        // A resting lane owes only the slice that it was last asked for.
        let owes_nothing =
            |(_, from): (Time, u64)| self.executed.received <= from || has_brought(partner, from + 1);
        if keeps_up(partner) || self.collected.is_some_and(owes_nothing) {
            return None;
        }
        match &mut self.subscription {
            Some(subscription) if keeps_up(subscription.node) || now.since(subscription.since) < TRIAL => {
                let due = now.since(subscription.renewed_at) >= LEASE / 2;
                due.then(|| {
                    subscription.renewed_at = now;
                    subscription.node
                })
            }
            subscription => {
                // A stride of several, because neighbours in the network file often share a machine.
                let last = subscription.as_ref().map_or(partner, |subscription| subscription.node);
                let node = NodeIndex((last.0 + if nodes.is_multiple_of(3) { 1 } else { 3 }) % nodes);
                *subscription = Some(Subscription { node, since: now, renewed_at: now });
                Some(node)
            }
        }
    }
}
