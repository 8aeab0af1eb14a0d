//! Which other subnets are in trouble, as far as their streams show (rule `quota.new-chain`).
//!
//! **`waiting.outage`.** An *outage* is this subnet, or a peer, finding another subnet in trouble. The chains
//! that hold a tenant's room may have gone anywhere. So every subnet is probed once a client's call has
//! waited 5 minutes, or while a cell's call waits, and no wait ends within 10 minutes of an outage.
//!
//! A subnet that finds an outage says so in its streams' heads, with a bit for each *stuck* tenant's number,
//! modulo 64. A tenant is stuck if it has chains in flight to a subnet in trouble, or if a stuck tenant's
//! cells hold or have forwarded its calls. A subnet reports only the tenants of which that is true on it, and
//! ignores the last report of a peer that is in trouble.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{SubnetId, TenantId, Time};

use crate::bounds::{PROBE_AFTER, SILENCE_MAX};
use crate::router::SubnetCounters;
use crate::{Account, BlockContext, Router, StreamHead};

/// What has lately come from one subnet.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SubnetLiveness {
    /// The latest of three times: when it promptly acknowledged [`TimedSlices`], the date of its newest header that moved a stream,
    /// and when an idle stream to it was next used. So its clocks can speak for it, but never against it. A subnet that is slow
    /// falls behind by this measure, though it never falls silent. It moves on while this subnet stands still.
    heard_at: Time,
    /// Rule `realign.proof`. A digest of the question with which the operator began to realign its streams, until a proof is shown. Otherwise 0.
    pub(crate) open_question: u64,
}

/// Slices whose acknowledgement is being timed, by this subnet's running time. When it comes, those that were sent since are next.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TimedSlices {
    /// The number after the last.
    end: u64,
    since: Time,
}

/// Rule `waiting.outage`. The tenants whose chains an outage may have stopped. Those whose numbers differ by 64 share a bit, so
/// that it fits in a stream's head. A tenant that is wrongly taken to be stuck only waits longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outage(u64);

impl Outage {
    fn with(self, tenant: TenantId) -> Self {
        Self(self.0 | 1 << (u32::from(tenant.0) % u64::BITS))
    }

    fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn stops(self, tenant: TenantId) -> bool {
        self.with(tenant) == self
    }
}

impl SubnetCounters {
    /// A subnet that stands still hears nothing, so only running time counts against its peers. Call it before `time` moves on by `gap`,
    /// of which `running` is such time. After an outage, links have to be made again, so each peer that was well gets its whole time anew.
    pub(crate) fn discount_standstill(&mut self, gap: Duration, running: Duration) {
        for SubnetLiveness { heard_at, .. } in self.liveness.values_mut() {
            let starts_anew = gap >= SILENCE_MAX && self.time.since(*heard_at) < SILENCE_MAX;
            *heard_at = if starts_anew { self.time + gap } else { *heard_at + (gap - running) };
        }
    }
}

impl Router {
    fn heard_at(&self, subnet: SubnetId) -> Time {
        self.counters.liveness.get(&subnet).map_or(Time::default(), |liveness| liveness.heard_at)
    }

    fn has_acknowledged_all(&self, subnet: SubnetId) -> bool {
        self.streams.get(&subnet).is_none_or(|head| head.acknowledged == head.sent)
    }

    /// Whether it has slices to acknowledge, and has long not been heard from.
    pub fn is_in_trouble(&self, subnet: SubnetId) -> bool {
        !self.has_acknowledged_all(subnet) && self.counters.time.since(self.heard_at(subnet)) >= SILENCE_MAX
    }

    fn in_trouble(&self) -> impl Iterator<Item = SubnetId> {
        self.streams.keys().copied().filter(|subnet| self.is_in_trouble(*subnet))
    }

    /// What this subnet tells its peers. It repeats nothing that they have told it, or two subnets would keep each other's reports alive.
    pub(crate) fn own_outage(&self) -> Option<Outage> {
        self.in_trouble().next().map(|_| self.stuck_here(self.reported_outage().unwrap_or_default()))
    }

    /// Rule `waiting.outage`. `None` unless this subnet, or a peer, finds another in trouble.
    pub(crate) fn known_outage(&self) -> Option<Outage> {
        let reported =
            self.reported_outage().or_else(|| self.in_trouble().next().map(|_| Outage::default()))?;
        Some(reported.union(self.stuck_here(reported)))
    }

    /// A peer that is in trouble is left out, since it cannot take its last report back.
    fn reported_outage(&self) -> Option<Outage> {
        let heads = self.streams.iter().filter(|(peer, _)| !self.is_in_trouble(**peer));
        heads.filter_map(|(_, head)| head.peers_outage).reduce(Outage::union)
    }

    /// The tenants whose chains lead from this subnet to one in trouble, or into the cells of a tenant that is stuck.
    fn stuck_here(&self, reported: Outage) -> Outage {
        let troubled = Vec::from_iter(self.in_trouble());
        let awaits_them =
            |account: &Account| troubled.iter().any(|it| account.usage.in_flight.towards(*it) > 0);
        let callers = self.accounts().filter(|(_, account)| awaits_them(account)).map(|(tenant, _)| tenant);
        let paces = || self.counters.paces.keys().copied();
        let origins = paces().filter(|(.., subnet)| troubled.contains(subnet)).map(|(_, origin, _)| origin);
        let mut outage = callers.chain(origins).fold(Outage::default(), Outage::with);
        let visits =
            || self.waiting.parked.visits().chain(paces().map(|(tenant, origin, _)| (tenant, origin)));
        while let Some((_, visitor)) =
            visits().find(|(host, visitor)| outage.union(reported).stops(*host) && !outage.stops(*visitor))
        {
            outage = outage.with(visitor);
        }
        outage
    }

    /// `date` is that of the subnet's header, which has moved the streams to `head`.
    pub(crate) fn note_heard(&mut self, subnet: SubnetId, date: Time, head: &StreamHead) {
        let SubnetCounters { timed_slices, running, time, .. } = &mut self.counters;
        let (mut heard_at, timed) = (date.min(*time), timed_slices.get(&subnet).copied());
        // A realignment may have lowered `sent`.
        if timed.is_none_or(|timed| head.acknowledged >= timed.end.min(head.sent)) {
            if timed.is_some_and(|timed| running.since(timed.since) < SILENCE_MAX) {
                heard_at = *time;
            }
            timed_slices.remove(&subnet);
            let next = TimedSlices { end: head.sent, since: *running };
            timed_slices.extend((head.acknowledged < head.sent).then_some((subnet, next)));
        }
        let heard_at = heard_at.max(self.heard_at(subnet));
        self.counters.liveness.entry(subnet).or_default().heard_at = heard_at;
    }

    /// Call it before slices are added to the stream. A subnet that owed nothing is given time to answer.
    pub(crate) fn note_sending(&mut self, subnet: SubnetId) {
        if self.has_acknowledged_all(subnet) {
            self.counters.liveness.entry(subnet).or_default().heard_at = self.counters.time;
            let end = self.streams.get(&subnet).map_or(0, |head| head.sent) + 1;
            self.counters.timed_slices.insert(subnet, TimedSlices { end, since: self.counters.running });
        }
    }
}

impl BlockContext {
    /// Whether the subnet owes nothing, or this block has heard from it. Ask once the slices have been taken, and before any cell runs.
    pub(crate) fn is_responding(&self, subnet: SubnetId) -> bool {
        self.router.has_acknowledged_all(subnet) || self.streams.outboxes.contains_key(&subnet)
    }

    /// Rule `waiting.outage`. Probes every subnet, since a chain may have gone on to any of them.
    pub(crate) fn probe_all(&mut self) {
        (0..=u16::MAX).take(self.router.subnets).for_each(|subnet| self.probe(SubnetId(subnet)));
    }

    /// Rule `quota.waiting`. Gives a silent subnet an empty slice to acknowledge. One that failed after it had acknowledged a whole
    /// quota of calls would otherwise be sent nothing more, and never be found in trouble.
    pub(crate) fn probe(&mut self, subnet: SubnetId) {
        let router = &self.router;
        let is_silent = router.counters.time.since(router.heard_at(subnet)) >= PROBE_AFTER;
        if subnet != router.here && is_silent && router.has_acknowledged_all(subnet) {
            self.streams.outboxes.entry(subnet).or_default().begin_slice();
        }
    }
}
