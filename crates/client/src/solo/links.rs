//! A client's connections: when it dials, whom, and what it closes. The rules are those of
//! `docs/client-policy.md`.

use std::time::{Duration, Instant};

use tess_protocol::api::{Query, ReadAt, Request};
use tess_protocol::{Height, SubnetId};

use super::dials::{DialBudget, jittered};
use super::limits::Awaited;
use super::sources::{Source, Sources};
use super::{Action, Context};

/// Between a client's second and third dial, and between a request's second and third copy.
pub(super) const STAGGER: Duration = Duration::from_millis(80);
const LINKS_MAX: usize = 3;
const SPARE_KEPT_FOR: Duration = Duration::from_secs(10);
/// Rule `sources.replicas`.
const FAILURES_BEFORE_REPLICAS: usize = 3;
const REPLICAS_AFTER: Duration = Duration::from_secs(20);
const REPLICAS_AFTER_STALL: Duration = Duration::from_secs(120);
/// Rule `socket.pings`.
const PING_NEVER_HEARD_AFTER: Duration = Duration::from_secs(1);
const PING_AFTER: Duration = Duration::from_secs(3);
const PONG_WITHIN: Duration = Duration::from_millis(1500);
const OPEN_WITHIN: Duration = Duration::from_secs(3);
const NO_SUBNET: SubnetId = SubnetId(u16::MAX);
/// Rule `dials.search`.
const SEARCH_GAP_FIXED: Duration = Duration::from_millis(1500);
const SEARCH_GAP_JITTERED: Duration = Duration::from_secs(1);
const LONGEST_WAIT_KEPT_FOR: Duration = Duration::from_secs(20);
/// Rule `dials.probe`. An honest gateway gives up on a handshake that has waited for longer.
const HANDSHAKE_MAX: Duration = Duration::from_secs(10);

/// The connections of one client, which all its requests share.
pub(super) struct Links {
    pub(super) sources: Sources,
    /// Oldest first.
    links: Vec<Link>,
    budget: DialBudget,
    last_dialed: Option<Source>,
    /// Rule `dials.search`. When a search may next dial.
    search_from: Instant,
    /// Rule `dials.probe`. The gateways that have said nothing since they were dialled or pinged, in their turn to be probed.
    unheard: Vec<Source>,
    probe: Option<Probe>,
    /// Rule `limits.overdue`'s limit for a connection to open, which covers the distance.
    slack: Duration,
    /// Connections to gateways that have failed since one last answered.
    failures: usize,
}

/// A connection, open or opening, and what the client has learned on it.
struct Link {
    source: Source,
    dialed: Instant,
    is_open: bool,
    /// When it was dialled, opened or last spoke, or was given a request while it had none.
    quiet_since: Instant,
    has_spoken: bool,
    /// When it was pinged, if it has said nothing since.
    pinged: Option<Instant>,
    /// Whether it was dialled because a probe was answered, and has given no good answer yet.
    follows_probe: bool,
    /// The kinds of request that it has answered well.
    proven: [bool; Awaited::KINDS],
    /// The subnets of which its last word was that they are unavailable, or an old proof.
    stalled: Vec<SubnetId>,
    /// Until when it may be the spare. It is set when the link is no longer needed.
    spare_until: Option<Instant>,
}

/// Rule `dials.probe`. A connection that carries one ping and nothing else.
struct Probe {
    gateway: u16,
    /// Until when the next probe must wait for it.
    due: Instant,
    is_answered: bool,
}

impl Link {
    /// Rule `socket.pings`.
    fn seems_dead(&self, now: Instant, slack: Duration) -> bool {
        let due = if self.is_open {
            self.pinged.map(|at| at + PONG_WITHIN)
        } else {
            Some(self.dialed + OPEN_WITHIN)
        };
        due.is_some_and(|due| now >= due + slack)
    }

    fn is_expired(&self, now: Instant) -> bool {
        now >= self.quiet_since + LONGEST_WAIT_KEPT_FOR
    }
}

/// Rule `socket.pings`. Any source refuses a read of a subnet that does not exist at once, and no request has this tag.
fn ping() -> Request {
    let at = ReadAt::Newest { min: Height::GENESIS };
    Request::Query(0, Query { subnet: NO_SUBNET, at, ranges: Vec::new() })
}

impl Links {
    pub(super) fn new(gateways: usize, slack: Duration, now: Instant) -> Self {
        let (sources, budget) = (Sources::shuffled(gateways), DialBudget::new(now));
        let (links, last_dialed, unheard, probe, failures) = Default::default();
        Self { sources, links, budget, last_dialed, search_from: now, unheard, probe, slack, failures }
    }

    /// The sources that have a connection, oldest first.
    pub(super) fn all(&self) -> impl DoubleEndedIterator<Item = Source> {
        self.links.iter().map(|link| link.source)
    }

    pub(super) fn has(&self, source: Source) -> bool {
        self.get(source).is_some()
    }

    pub(super) fn is_open(&self, source: Source) -> bool {
        self.get(source).is_some_and(|link| link.is_open)
    }

    pub(super) fn is_proven(&self, source: Source, awaited: Awaited) -> bool {
        self.get(source).is_some_and(|link| link.proven[awaited as usize])
    }

    pub(super) fn has_reported_stall(&self, source: Source, subnet: SubnetId) -> bool {
        self.get(source).is_some_and(|link| link.stalled.contains(&subnet))
    }

    /// Rule `sources.primary`. The sources of this subnet that have an open connection. The first is the primary.
    pub(super) fn open(&self, now: Instant, subnet: SubnetId) -> Vec<Source> {
        let mut open: Vec<_> = self.serving(subnet).filter(|it| it.is_open).map(|it| it.source).collect();
        open.sort_by_key(|source| self.sources.rank(now, *source));
        open
    }

    /// Rule `dials.race`. Dials if a client without an open connection should do so now, and returns when to ask again.
    pub(super) fn race(
        &mut self,
        cx: &mut Context,
        subnet: SubnetId,
        waited: Duration,
        head_start: Duration,
    ) -> Instant {
        let now = cx.now;
        let next = |links: &Self| {
            let gap = if links.serving(subnet).count() == 1 { head_start } else { STAGGER };
            let due = links.serving(subnet).last().map(|newest| newest.dialed + gap);
            due.unwrap_or(now).max(links.budget.next(now, due.is_some()))
        };
        if next(self) <= now {
            self.dial_next(cx, subnet, waited);
        }
        Some(next(self)).filter(|next| *next > now).unwrap_or(now + head_start)
    }

    /// Rules `hedge.first` and `hedge.stalled`. Where an overdue request should go next: to a connection that exists, or
    /// else to a new one if that is allowed. `rejections` is how many connected sources have rejected it, or `None` during
    /// its first hedge.
    pub(super) fn next(
        &mut self,
        cx: &mut Context,
        subnet: SubnetId,
        has_tried: impl Fn(Source) -> bool,
        waited: Duration,
        rejections: Option<usize>,
    ) -> Option<Source> {
        let untried = self.untried(cx.now, subnet, has_tried);
        let waits =
            rejections.is_some_and(|count| count >= 2 || self.is_stalled(subnet)) && waited < REPLICAS_AFTER;
        let may_dial = !waits && self.budget.next(cx.now, true) <= cx.now;
        untried.or_else(|| may_dial.then(|| self.dial_next(cx, subnet, waited))?)
    }

    /// A source that has a connection, best an open one, and that the request has not been to.
    pub(super) fn untried(
        &self,
        now: Instant,
        subnet: SubnetId,
        has_tried: impl Fn(Source) -> bool,
    ) -> Option<Source> {
        let mut linked = self.open(now, subnet).into_iter().chain(self.serving(subnet).map(|it| it.source));
        linked.find(|source| !has_tried(*source))
    }

    /// Rule `socket.pings`. Pings the silent connections on which a request waits. Returns the gateways among them that have spoken before.
    pub(super) fn ping_silent(&mut self, cx: &mut Context, is_used: impl Fn(Source) -> bool) -> Vec<Source> {
        let mut fallen_silent = Vec::new();
        for link in self.links.iter_mut().filter(|it| it.is_open && it.pinged.is_none() && is_used(it.source))
        {
            let limit = if link.has_spoken { PING_AFTER } else { PING_NEVER_HEARD_AFTER };
            if cx.now >= link.quiet_since + limit {
                link.pinged = Some(cx.now);
                cx.actions.push(Action::Send(link.source, ping()));
                fallen_silent.extend((link.has_spoken && link.source.is_gateway()).then_some(link.source));
            }
        }
        fallen_silent.iter().for_each(|gateway| self.note_unheard(*gateway));
        fallen_silent
    }

    /// Rules `dials.search` and `dials.probe`. Where a request that is still unanswered should go next. That gateway is
    /// dialled if need be, whatever rule `dials.budget` says.
    pub(super) fn search(
        &mut self,
        cx: &mut Context,
        subnet: SubnetId,
        has_tried: impl Fn(Source) -> bool,
        is_used: impl Fn(Source) -> bool,
        waited: Duration,
        rejections: usize,
    ) -> Option<Source> {
        let linked: Vec<_> = self.all().filter(|source| source.is_gateway()).collect();
        if let Some(waiting) = linked.iter().find(|source| !has_tried(**source)) {
            return Some(*waiting);
        }
        let probed =
            self.probe.take_if(|probe| probe.is_answered).map(|probe| Source::Gateway(probe.gateway));
        if let Some(source) = probed.filter(|source| self.needs_probe(cx.now, *source)) {
            self.redial(cx, subnet, source);
            self.get_mut(source)?.follows_probe = true;
            return Some(source);
        }

        let (dead, has_room) = (self.dead(cx.now, true), linked.len() < LINKS_MAX);
        let is_told_to_wait = dead.is_none() && !has_room && (rejections >= 2 || self.is_stalled(subnet));
        let may_move_on = !is_told_to_wait || waited >= REPLICAS_AFTER;
        let unlinked = || self.sources.gateways().iter().copied().filter(|it| may_move_on && !self.has(*it));
        let untried = unlinked().find(|source| !has_tried(*source));
        let newest = linked.last().and_then(|source| self.get(*source));
        let is_turned_away = newest.is_some_and(|link| link.has_spoken && !is_used(link.source));
        let hurries = untried.is_some() && is_turned_away && waited >= REPLICAS_AFTER;
        if cx.now < self.search_from && !hurries {
            return None;
        }

        let any = unlinked().next().filter(|_| has_room || dead.is_some());
        let expired = dead.filter(|dead| self.get(*dead).is_some_and(|link| link.is_expired(cx.now)));
        let source = untried.or(any).or(expired);
        match source {
            Some(source) => self.redial(cx, subnet, source),
            None => self.probe_one(cx, may_move_on),
        }
        source
    }

    /// Rule `dials.probe`. A connection that follows a probe may be silent because it has much to carry, and then another would be too.
    fn needs_probe(&self, now: Instant, source: Source) -> bool {
        self.get(source).is_none_or(|link| link.seems_dead(now, self.slack) && !link.follows_probe)
    }

    /// Rule `dials.probe`. A gateway whose handshakes are slow gets its time from its connection if it has one, and else from the probe.
    fn probe_one(&mut self, cx: &mut Context, may_move_on: bool) {
        let is_due = |it: &Source| (may_move_on || self.has(*it)) && self.needs_probe(cx.now, *it);
        let has_had_time = self.probe.as_ref().is_none_or(|probe| cx.now >= probe.due);
        if has_had_time
            && let Some(source @ Source::Gateway(gateway)) = self.unheard.iter().copied().find(is_due)
        {
            self.end_probe(cx);
            self.unheard.retain(|other| *other != source);
            self.note_dial(cx.now, source);
            let due = cx.now + self.slack + HANDSHAKE_MAX * u32::from(!self.has(source));
            self.probe = Some(Probe { gateway, due, is_answered: false });
            cx.actions.push(Action::Connect(Source::Probe(gateway), None));
        }
    }

    pub(super) fn note_probe_open(&mut self, cx: &mut Context) {
        if let Some(probe) = &mut self.probe {
            probe.due = cx.now + self.slack;
            cx.actions.push(Action::Send(Source::Probe(probe.gateway), ping()));
        }
    }

    /// The probe's connection has said something, true or not.
    pub(super) fn note_probe_answered(&mut self, cx: &mut Context, gateway: u16) {
        self.probe.iter_mut().for_each(|probe| probe.is_answered |= probe.gateway == gateway);
        cx.actions.push(Action::Close(Source::Probe(gateway)));
    }

    pub(super) fn end_probe(&mut self, cx: &mut Context) {
        cx.actions.extend(self.probe.take().map(|probe| Action::Close(Source::Probe(probe.gateway))));
    }

    fn note_unheard(&mut self, gateway: Source) {
        if !self.unheard.contains(&gateway) {
            self.unheard.push(gateway);
        }
    }

    /// Rules `dials.search` and `dials.probe`.
    fn note_dial(&mut self, now: Instant, gateway: Source) {
        self.note_unheard(gateway);
        self.search_from = now + SEARCH_GAP_FIXED + jittered(SEARCH_GAP_JITTERED);
    }

    /// Dials the gateway, in place of the connection that it may have.
    fn redial(&mut self, cx: &mut Context, subnet: SubnetId, gateway: Source) {
        if self.has(gateway) {
            self.close(cx, gateway);
        }
        self.make_room(cx, subnet, gateway);
        self.connect(cx, gateway);
    }

    /// Dials whatever the rules say, and counts it under rule `dials.budget`.
    pub(super) fn dial(&mut self, cx: &mut Context, source: Source) {
        self.budget.spend(cx.now);
        self.last_dialed = Some(source);
        self.connect(cx, source);
    }

    fn connect(&mut self, cx: &mut Context, source: Source) {
        if source.is_gateway() {
            self.note_dial(cx.now, source);
        }
        let (is_open, has_spoken, pinged, follows_probe, proven, stalled, spare_until) = Default::default();
        let (dialed, quiet_since) = (cx.now, cx.now);
        self.links.push(Link {
            source,
            dialed,
            is_open,
            quiet_since,
            has_spoken,
            pinged,
            follows_probe,
            proven,
            stalled,
            spare_until,
        });
        cx.actions.push(Action::Connect(source, None));
    }

    /// Returns how long its handshakes took, and for how long any other source's have been going on.
    pub(super) fn note_open(&mut self, now: Instant, source: Source) -> Option<(Duration, Option<Duration>)> {
        let link = self.get_mut(source)?;
        (link.is_open, link.quiet_since) = (true, now);
        let took = now - link.dialed;
        Some((took, self.links.iter().find(|other| !other.is_open).map(|oldest| now - oldest.dialed)))
    }

    /// Rule `socket.pings`. The source has said something, true or not.
    pub(super) fn note_response(&mut self, now: Instant, source: Source) {
        if let Some(link) = self.get_mut(source) {
            (link.quiet_since, link.has_spoken, link.pinged) = (now, true, None);
        }
        self.unheard.retain(|other| *other != source);
    }

    /// Rule `socket.pings`. A connection that had no request is given one, so its silence until now says nothing.
    pub(super) fn note_first_request(&mut self, now: Instant, source: Source) {
        self.get_mut(source).into_iter().filter(|link| link.is_open).for_each(|link| link.quiet_since = now);
    }

    /// Rule `dials.race`. The first connection to open ends the race. A hedge from an open one is no race: both may be silent.
    /// Nor is it over after a failure, or liars that open quickly and then close could win it for ever.
    pub(super) fn end_race(&mut self, cx: &mut Context, winner: Source) {
        let is_rival = |link: &&Link| match winner {
            Source::Replica(node) => link.source != winner && link.source.serves(node.subnet),
            Source::Gateway(_) | Source::Probe(_) => link.source != winner,
        };
        if self.failures == 0 && !self.links.iter().filter(is_rival).any(|link| link.is_open) {
            let losers: Vec<_> = self.links.iter().filter(is_rival).map(|link| link.source).collect();
            losers.into_iter().for_each(|loser| self.close(cx, loser));
        }
    }

    pub(super) fn note_answer(
        &mut self,
        cx: &mut Context,
        source: Source,
        subnet: SubnetId,
        awaited: Awaited,
    ) {
        if let Some(link) = self.get_mut(source) {
            (link.proven[awaited as usize], link.follows_probe) = (true, false);
            link.stalled.retain(|stalled| *stalled != subnet);
        }
        if source.is_gateway() {
            self.failures = 0;
        } else if self.budget.is_rested(cx.now) && !self.all().any(Source::is_gateway) {
            // Rule `sources.replicas`. A client that has fallen back on a replica goes on looking for a gateway.
            self.dial(cx, self.sources.gateways()[0]);
        }
    }

    /// Rule `hedge.stalled`. The source says that the subnet is unavailable, or has nothing fresh from it.
    pub(super) fn note_stall(&mut self, source: Source, subnet: SubnetId) {
        if let Some(link) = self.get_mut(source).filter(|link| !link.stalled.contains(&subnet)) {
            link.stalled.push(subnet);
        }
    }

    /// The source has given an old proof, so its earlier answers no longer speak for it.
    pub(super) fn distrust(&mut self, source: Source) {
        self.get_mut(source).into_iter().for_each(|link| link.proven = Default::default());
    }

    /// Rule `hedge.close`. The source lost despite a head start, so it is not worth keeping as the spare.
    pub(super) fn note_defeat(&mut self, now: Instant, source: Source) {
        self.get_mut(source).into_iter().for_each(|link| link.spare_until = Some(now));
    }

    /// The connection was refused or has broken, or its source has lied.
    pub(super) fn fail(&mut self, cx: &mut Context, source: Source) {
        self.failures += usize::from(source.is_gateway());
        self.close(cx, source);
    }

    pub(super) fn close(&mut self, cx: &mut Context, source: Source) {
        self.links.retain(|link| link.source != source);
        self.sources.demote(source);
        cx.actions.push(Action::Close(source));
    }

    /// Rule `hedge.close`. The primaries stay, and one spare gateway. With no gateway open, the oldest handshake stays too.
    /// Returns when the spare's time ends.
    pub(super) fn close_idle(
        &mut self,
        cx: &mut Context,
        is_used: impl Fn(Source) -> bool,
    ) -> Option<Instant> {
        self.end_probe(cx);
        let is_racing = self.failures > 0 && self.all().any(&is_used);
        let gateways = self.links.iter().filter(|link| link.source.is_gateway());
        let best =
            gateways.min_by_key(|it| (!it.is_open, it.is_open.then(|| self.sources.rank(cx.now, it.source))));
        let (gateway, mut spare_until, mut place) = (best.map(|link| link.source), None, 0);
        while let Some(&Link { source, is_open, .. }) = self.links.get(place) {
            let primary = match source {
                Source::Gateway(_) | Source::Probe(_) => gateway,
                Source::Replica(node) => self.open(cx.now, node.subnet).first().copied(),
            };
            if primary == Some(source) {
                self.links[place].spare_until = None;
            } else if !is_used(source) && (is_open || !is_racing) {
                let until = *self.links[place].spare_until.get_or_insert(cx.now + SPARE_KEPT_FOR);
                if spare_until.is_some() || !source.is_gateway() || !is_open || until <= cx.now {
                    self.close(cx, source);
                    continue;
                }
                spare_until = Some(until);
            }
            place += 1;
        }
        spare_until
    }

    /// Rule `sources.replicas`. Even when replicas are allowed, every other dial goes to a gateway.
    fn dial_next(&mut self, cx: &mut Context, subnet: SubnetId, waited: Duration) -> Option<Source> {
        let are_gateways_down = self.failures >= FAILURES_BEFORE_REPLICAS.min(self.sources.gateways().len())
            && !self.all().any(Source::is_gateway);
        let replicas_after = if self.is_stalled(subnet) { REPLICAS_AFTER_STALL } else { REPLICAS_AFTER };
        let source = if are_gateways_down || waited >= replicas_after {
            let is_gateways_turn =
                matches!(self.last_dialed, Some(Source::Replica(it)) if it.subnet == subnet);
            let all = self.sources.all(cx.verifier.network(), subnet).into_iter();
            all.filter(|it| !self.has(*it)).min_by_key(|it| it.is_gateway() != is_gateways_turn)?
        } else {
            self.sources.gateways().iter().copied().find(|it| !self.has(*it))?
        };
        // Rule `dials.search`. The gateway that was dialled last has its whole turn before it must make room.
        let is_full = self.all().filter(|it| it.is_gateway()).count() >= LINKS_MAX;
        let is_racing = !self.serving(subnet).any(|link| link.is_open);
        if source.is_gateway() && is_full && !is_racing && cx.now < self.search_from {
            self.last_dialed = Some(source);
            return None;
        }
        self.make_room(cx, subnet, source);
        self.dial(cx, source);
        Some(source)
    }

    /// Rule `sources.three`. A dead connection goes, or else the newest, so that the client keeps its place in the queue of the oldest.
    fn make_room(&mut self, cx: &mut Context, subnet: SubnetId, newcomer: Source) {
        let alike = || self.all().filter(|source| source.is_gateway() == newcomer.is_gateway());
        if alike().count() >= LINKS_MAX {
            let primary = self.open(cx.now, subnet).first().copied();
            let others = || alike().filter(|source| Some(*source) != primary);
            let newest = others()
                .rfind(|it| self.get(*it).is_some_and(|link| !link.follows_probe))
                .or(others().next_back());
            let surplus = self.dead(cx.now, newcomer.is_gateway()).or(newest);
            self.close(cx, surplus.expect("only one is the primary"));
        }
    }

    /// Rules `socket.pings` and `dials.search`. The gateway, or else the replica, whose connection may make room. Of those
    /// that seem dead, the one that has been silent for longest is spared for a while, or a source that is only slow would
    /// never get to answer.
    fn dead(&self, now: Instant, is_gateway: bool) -> Option<Source> {
        let seems_dead =
            |link: &&Link| link.source.is_gateway() == is_gateway && link.seems_dead(now, self.slack);
        let mut dead: Vec<_> = self.links.iter().filter(seems_dead).collect();
        dead.sort_by_key(|link| link.quiet_since);
        let is_spared = !dead.first()?.is_expired(now);
        Some(dead.get(usize::from(is_spared))?.source)
    }

    pub(super) fn is_stalled(&self, subnet: SubnetId) -> bool {
        self.links.iter().filter(|link| link.source.is_gateway() && link.stalled.contains(&subnet)).count()
            >= 2
    }

    fn serving(&self, subnet: SubnetId) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(move |link| link.source.serves(subnet))
    }

    fn get(&self, source: Source) -> Option<&Link> {
        self.links.iter().find(|link| link.source == source)
    }

    fn get_mut(&mut self, source: Source) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.source == source)
    }
}
