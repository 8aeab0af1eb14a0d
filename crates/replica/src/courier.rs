//! The sending end of the streams to other subnets.
//!
//! Each node feeds one *lane* to each subnet, to the node there with its own index, and one more for each node
//! that has subscribed. With f faulty nodes at each end, at least f + 1 of the standing lanes work. The far end
//! of a lane may have it rest between its own turns as maker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::{Endorsement, Height, Network, NodeId, NodeIndex, Parcel, SubnetId, Time};
use tess_routing::StreamHead;

use crate::PeerMessage;
use crate::job::StateTask;
use crate::outbox::Outbox;

/// A lane runs at most this many slices ahead of the acknowledgement, so a slow subnet is not buried.
const WINDOW: u64 = 48;
/// Without an acknowledgement for this long, slices were lost on the way.
const RESEND: Duration = Duration::from_millis(1500);
/// An acknowledgement waits this long for slices to ride with.
const ACKNOWLEDGE: Duration = Duration::from_millis(400);
pub(crate) const LEASE: Duration = Duration::from_secs(10);
/// What a resting lane sends after each collection's first parcel: enough for the two rounds until the block is made.
const CREDIT: u8 = 2;

pub(crate) struct Courier {
    /// The far end of each subnet's standing lane.
    partners: Vec<NodeIndex>,
    /// The heads after each executed block that is not yet certified.
    uncertified: BTreeMap<Height, Vec<(SubnetId, StreamHead)>>,
    heads: BTreeMap<SubnetId, StreamHead>,
    /// For the state that has those heads.
    endorsement: Option<Arc<Endorsement>>,
    lanes: BTreeMap<NodeId, Lane>,
}

struct Lane {
    /// The first slice that has not gone down this lane.
    cursor: u64,
    /// The acknowledgement that went last.
    acknowledged: Option<u64>,
    packing: bool,
    sent_at: Time,
    /// Since when the far subnet has owed an acknowledgement without giving any.
    waiting_since: Time,
    until: Time,
    /// Rule L4. Until then it sends only on credit. Credit does not lapse, for a maker may wait long for work.
    rests_until: Time,
    credit: u8,
}

/// The node of `there` that `me` is paired with. Subnets may differ in size.
pub(crate) fn partner(network: &Network, me: NodeIndex, there: SubnetId) -> NodeIndex {
    NodeIndex(me.0 % network.subnet(there).map_or(1, |subnet| subnet.members.len() as u8))
}

impl Courier {
    pub(crate) fn new(network: &Network, me: NodeIndex) -> Self {
        let partners = network.subnet_ids().map(|there| partner(network, me, there)).collect();
        Self {
            partners,
            uncertified: BTreeMap::new(),
            heads: BTreeMap::new(),
            endorsement: None,
            lanes: BTreeMap::new(),
        }
    }

    pub(crate) fn executed(&mut self, height: Height, heads: Vec<(SubnetId, StreamHead)>) {
        self.uncertified.insert(height, heads);
        self.uncertified.retain(|older, _| height.above(*older) <= crate::certifier::UNCERTIFIED_MAX as u64);
    }

    /// Rule L1. Send each lane what is newly certified. Heights never stop, so this is the timer too.
    pub(crate) fn certified(
        &mut self,
        now: Time,
        height: Height,
        endorsement: Option<Endorsement>,
        out: &mut Outbox,
    ) {
        self.endorsement = endorsement.map(Arc::new);
        for (subnet, head) in self.uncertified.remove(&height).into_iter().flatten() {
            let Some(index) = self.partners.get(usize::from(subnet.0)) else { continue };
            self.lanes
                .entry(NodeId { subnet, index: *index })
                .or_insert_with(|| Lane::new(now, 0, Time::NEVER));
            let before = self.heads.insert(subnet, head).unwrap_or(head);
            if head.acknowledged > before.acknowledged || before.acknowledged == before.sent {
                self.lanes_to(subnet).for_each(|lane| lane.waiting_since = now);
            }
        }
        self.lanes.retain(|_, lane| now < lane.until);
        let Some(endorsement) = &self.endorsement else { return };
        for (to, lane) in &mut self.lanes {
            self.heads
                .get(&to.subnet)
                .into_iter()
                .for_each(|head| lane.feed(now, *to, head, endorsement, out));
        }
    }

    pub(crate) fn packed(&mut self, to: NodeId, parcels: Vec<Parcel>, end: u64, out: &mut Outbox) {
        if let Some(lane) = self.lanes.get_mut(&to) {
            (lane.packing, lane.cursor) = (false, end);
            parcels.into_iter().for_each(|parcel| out.send_abroad(to, PeerMessage::Parcel(parcel)));
        }
    }

    pub(crate) fn subscribe(&mut self, now: Time, node: NodeId, from_slice: u64, out: &mut Outbox) {
        let lane = self.lanes.entry(node).or_insert_with(|| Lane::new(now, from_slice, now));
        lane.until = lane.until.max(now + LEASE);
        lane.rests_until = now;
        self.feed_at_once(now, node, from_slice, out);
    }

    /// Rule L4. Only the node at the far end of a lane can have it rest, so a liar can stop none but its own.
    pub(crate) fn collect(&mut self, now: Time, node: NodeId, from_slice: u64, out: &mut Outbox) {
        self.subscribe(now, node, from_slice, out);
        self.lanes.entry(node).and_modify(|lane| (lane.rests_until, lane.credit) = (now + LEASE, CREDIT));
    }

    fn feed_at_once(&mut self, now: Time, node: NodeId, from_slice: u64, out: &mut Outbox) {
        if let (Some(lane), Some(head), Some(endorsement)) =
            (self.lanes.get_mut(&node), self.heads.get(&node.subnet), &self.endorsement)
        {
            lane.cursor = lane.cursor.max(from_slice);
            if lane.cursor < head.sent {
                lane.feed(now, node, head, endorsement, out);
            }
        }
    }

    /// The subnet has sent slices again that were taken already, so it has missed an acknowledgement.
    pub(crate) fn acknowledge_again(&mut self, subnet: SubnetId) {
        self.lanes_to(subnet).for_each(|lane| lane.acknowledged = None);
    }

    pub(crate) fn backlogs(&self) -> Vec<(SubnetId, u64)> {
        let backlogs = self.heads.iter().map(|(subnet, head)| (*subnet, head.sent - head.acknowledged));
        backlogs.filter(|(_, slices)| *slices > 0).collect()
    }

    fn lanes_to(&mut self, subnet: SubnetId) -> impl Iterator<Item = &mut Lane> {
        let ends = NodeId { subnet, index: NodeIndex(0) }..=NodeId { subnet, index: NodeIndex(u8::MAX) };
        self.lanes.range_mut(ends).map(|(_, lane)| lane)
    }
}

impl Lane {
    fn new(now: Time, cursor: u64, until: Time) -> Self {
        Self {
            cursor,
            acknowledged: Some(0),
            packing: false,
            sent_at: Time::default(),
            waiting_since: now,
            until,
            rests_until: now,
            credit: 0,
        }
    }

    fn feed(
        &mut self,
        now: Time,
        to: NodeId,
        head: &StreamHead,
        endorsement: &Arc<Endorsement>,
        out: &mut Outbox,
    ) {
        if self.packing {
            return;
        }
        if now.since(self.waiting_since) >= RESEND {
            (self.cursor, self.waiting_since) = (head.acknowledged, now);
            self.credit = self.credit.max(1);
        }
        if now < self.rests_until && self.credit == 0 {
            return;
        }
        self.cursor = self.cursor.clamp(head.acknowledged, head.sent);

        let has_slices = self.cursor < head.sent && self.cursor < head.acknowledged + WINDOW;
        let owes = self.acknowledged != Some(head.received) && now.since(self.sent_at) >= ACKNOWLEDGE;
        if has_slices || owes {
            (self.packing, self.sent_at, self.acknowledged) = (true, now, Some(head.received));
            self.credit = self.credit.saturating_sub(has_slices.into());
            out.state(StateTask::Pack { to, from_slice: self.cursor, endorsement: endorsement.clone() });
        }
    }
}
