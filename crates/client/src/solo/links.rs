//! A client's connections: when it dials, whom, and what it closes. See `docs/design/client-policy.md`.
//! `sdk/typescript/src/transport.ts` is the same algorithm.

use std::time::{Duration, Instant};

use tess_protocol::SubnetId;
use tess_protocol::api::Rejection;

use super::dials::{DialBudget, Tier};
use super::limits::{Awaited, Limits};
use super::link::{Link, TURN};
use super::request::Request;
use super::sources::{Source, Sources};
use super::{Action, Context};

/// Rules `sources.three` and `dials.two`.
const LINKS_MAX: usize = 3;
const DIALS_MAX: usize = 2;
/// Rule `dials.two`. A later dial of a race has so many tenths of the first one's head start.
const LATER_HEAD_START: u64 = 7;
const SPARE_KEPT_FOR: Duration = Duration::from_secs(10);
/// Rules `hedge.stalled` and `sources.replicas`.
const PATIENCE: Duration = Duration::from_secs(20);
const PATIENCE_WITH_BUSY_GATEWAYS: Duration = Duration::from_secs(120);
const FAILURES_BEFORE_REPLICAS: usize = 3;

/// The connections of one client, which all its requests share.
pub(super) struct Links {
    pub(super) sources: Sources,
    pub(super) limits: Limits,
    /// Those that have been closed since the requests last heard, each with whether it was alive for its whole turn.
    pub(super) closed: Vec<(Source, bool)>,
    /// Oldest first.
    links: Vec<Link>,
    dialed: Vec<Source>,
    /// Rule `dials.mute`. The sources to which a connection has opened, until any source says something.
    mute: Option<Vec<Source>>,
    budget: DialBudget,
    /// Connections to gateways that have failed since one last answered.
    failures: usize,
    /// Rule `dials.two`. Whether a connection has opened since the last good answer.
    is_unproven: bool,
}

/// What a request that needs another source has been through.
pub(super) struct History<'a> {
    pub(super) subnet: SubnetId,
    pub(super) has_had: &'a dyn Fn(Source) -> bool,
    /// Whether it waits for every dial at once.
    pub(super) is_connecting: bool,
    /// How long it has gone without a good answer, and how much of that with an open connection.
    pub(super) waited: Duration,
    pub(super) connected: Duration,
    /// The sources that have rejected it, each with whether it was only busy.
    pub(super) rejections: &'a [(Source, bool)],
    /// All the client's requests.
    pub(super) requests: &'a [Request],
}

impl Links {
    pub(super) fn new(gateways: usize, limits: Limits, now: Instant) -> Self {
        let (sources, budget) = (Sources::shuffled(gateways), DialBudget::new(now));
        let (closed, links, dialed, failures, is_unproven) = Default::default();
        Self { sources, limits, closed, links, dialed, mute: Some(Vec::new()), budget, failures, is_unproven }
    }

    /// The sources that have a connection, oldest first.
    pub(super) fn all(&self) -> impl Iterator<Item = Source> {
        self.links.iter().map(|link| link.source)
    }

    pub(super) fn get(&self, source: Source) -> Option<&Link> {
        self.links.iter().find(|link| link.source == source)
    }

    pub(super) fn get_mut(&mut self, source: Source) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.source == source)
    }

    pub(super) fn has(&self, source: Source) -> bool {
        self.get(source).is_some()
    }

    pub(super) fn is_open(&self, source: Source) -> bool {
        self.get(source).is_some_and(|link| link.is_open)
    }

    /// Rule `sources.primary`. The sources of this subnet that have an open connection. The first is the primary.
    pub(super) fn open(&self, now: Instant, subnet: SubnetId) -> Vec<Source> {
        let mut open: Vec<_> = self.serving(subnet).filter(|it| it.is_open).map(|it| it.source).collect();
        open.sort_by_key(|source| self.sources.rank(now, *source));
        open
    }

    /// Rule `hedge.next`. Where a request should go next: to a connection that exists, or else to a new one if that is allowed.
    pub(super) fn next(&mut self, cx: &mut Context, history: &History) -> Option<Source> {
        let open = self.open(cx.now, history.subnet).into_iter();
        let mut linked = open.chain(self.serving(history.subnet).map(|link| link.source));
        let untried = linked.find(|source| !history.is_connecting && !(history.has_had)(*source));
        drop(linked);
        untried.or_else(|| self.dial_next(cx, Tier::Ordinary, history)).or_else(|| {
            self.needs_replicas(cx.now, history).then(|| self.dial_next(cx, Tier::LastResort, history))?
        })
    }

    /// Rules `dials.budget` and `dials.two`. When the next dial is allowed.
    pub(super) fn dial_at(&self, now: Instant, subnet: SubnetId, tier: Tier) -> Instant {
        let tenths = if self.serving(subnet).count() > 1 { LATER_HEAD_START } else { 10 };
        let head_start = Duration::from_millis(self.slack().as_micros() as u64 * tenths / 10_000);
        let newest = self.serving(subnet).last().filter(|_| !self.serving(subnet).any(|link| link.is_open));
        newest.map_or(now, |link| link.dialed + head_start).max(self.budget.next(now, tier))
    }

    /// Rule `socket.pings`.
    pub(super) fn ping_silent(&mut self, cx: &mut Context, subnet: SubnetId, requests: &[Request]) {
        let is_awaited = |link: &&mut Link| link.source.serves(subnet) && is_used(requests, link.source);
        self.links.iter_mut().filter(is_awaited).for_each(|link| link.ping_if_silent(cx));
    }

    /// Rule `dials.two`. The first connection to open ends the race, but only once before a good answer. Otherwise liars that
    /// open quickly and then close could win it for ever.
    pub(super) fn note_open(&mut self, cx: &mut Context, source: Source) {
        let Some(link) = self.get_mut(source) else { return };
        link.note_open(cx);
        let took = cx.now - link.dialed;
        self.mute.iter_mut().filter(|mute| !mute.contains(&source)).for_each(|mute| mute.push(source));
        self.limits.note_handshakes(took);
        if cx.behaviour.redials {
            return;
        }
        let is_rival = |link: &&Link| match source {
            Source::Replica(node) => link.source != source && link.source.serves(node.subnet),
            Source::Gateway(_) => link.source != source,
        };
        let others: Vec<_> = self.links.iter().filter(is_rival).map(|it| (it.source, it.is_open)).collect();
        let rival_wait =
            others.iter().any(|(_, is_open)| !is_open).then(|| took.saturating_sub(self.slack()));
        self.limits.note_answer(Awaited::Connection, took, rival_wait);
        if !std::mem::replace(&mut self.is_unproven, true) && !others.iter().any(|(_, is_open)| *is_open) {
            others.into_iter().for_each(|(loser, _)| self.close(cx, loser));
        }
    }

    /// The source has said something, true or not.
    pub(super) fn note_response(&mut self, now: Instant, source: Source) {
        self.get_mut(source).into_iter().for_each(|link| link.note_response(now));
        self.mute = None;
    }

    pub(super) fn note_answer(
        &mut self,
        cx: &mut Context,
        source: Source,
        subnet: SubnetId,
        awaited: Awaited,
    ) {
        if let Some(link) = self.get_mut(source) {
            (link.proven[awaited as usize], link.turn_from) = (true, cx.now);
            link.stalled.retain(|stalled| *stalled != subnet);
        }
        self.is_unproven = false;
        if source.is_gateway() {
            self.failures = 0;
        } else if self.budget.is_rested(cx.now, Tier::Ordinary) && !self.all().any(Source::is_gateway) {
            // Rule `sources.replicas`. A client that has fallen back on a replica goes on looking for a gateway.
            let primary = self.open(cx.now, subnet).first().copied();
            let mut links = self.in_the_way().into_iter().flatten().map(|link| link.source);
            if let Some(surplus) = links.rfind(|source| Some(*source) != primary) {
                self.close(cx, surplus);
            }
            self.dial(cx, self.sources.gateways()[0]);
        }
    }

    /// Rules `dials.budget` and `hedge.stalled`.
    pub(super) fn note_rejection(&mut self, source: Source, subnet: SubnetId, why: &Rejection) {
        let Some(link) = self.get_mut(source) else { return };
        if *why == Rejection::Unavailable && !link.stalled.contains(&subnet) {
            link.stalled.push(subnet);
        }
        if *why != Rejection::Overloaded && std::mem::take(&mut link.is_refundable) {
            self.budget.refund();
        }
    }

    pub(super) fn is_stalled(&self, subnet: SubnetId) -> bool {
        self.links.iter().filter(|it| it.source.is_gateway() && it.stalled.contains(&subnet)).count() >= 2
    }

    /// Dials whatever the rules say, and counts it under rule `dials.budget`.
    pub(super) fn dial(&mut self, cx: &mut Context, source: Source) {
        let mut link = Link::new(source, cx.now);
        link.was_free = self.budget.has_free_dial(cx.now) || cx.behaviour.redials;
        link.is_refundable = !self.dialed.contains(&source);
        self.dialed.extend(link.is_refundable.then_some(source));
        self.budget.spend(cx.now, source.tier());
        self.links.push(link);
        cx.actions.push(Action::Connect(source, None));
    }

    /// The connection was refused or has broken, or its source has lied.
    pub(super) fn fail(&mut self, cx: &mut Context, source: Source) {
        self.failures += usize::from(source.is_gateway());
        self.remove(cx, source);
    }

    pub(super) fn close(&mut self, cx: &mut Context, source: Source) {
        let had_its_turn = |link: &Link| link.is_alive(cx.now, self.slack()) && link.has_had_its_turn(cx.now);
        self.closed.push((source, self.get(source).is_some_and(had_its_turn)));
        self.remove(cx, source);
    }

    /// Rule `hedge.close`. The primaries stay, and one spare gateway. With no gateway open, the oldest handshake stays too.
    /// Returns when the spare's time ends.
    pub(super) fn close_idle(&mut self, cx: &mut Context, requests: &[Request]) -> Option<Instant> {
        let is_racing = self.is_unproven && self.all().any(|source| is_used(requests, source));
        let gateways = self.links.iter().filter(|link| link.source.is_gateway());
        let best =
            gateways.min_by_key(|it| (!it.is_open, it.is_open.then(|| self.sources.rank(cx.now, it.source))));
        let (gateway, mut spare_until, mut place) = (best.map(|link| link.source), None, 0);
        while let Some(&Link { source, is_open, .. }) = self.links.get(place) {
            let primary = match source {
                Source::Gateway(_) => gateway,
                Source::Replica(node) => self.open(cx.now, node.subnet).first().copied(),
            };
            if primary == Some(source) {
                self.links[place].spare_until = None;
            } else if !is_used(requests, source) && (is_open || !is_racing) {
                let until = *self.links[place].spare_until.get_or_insert(cx.now + SPARE_KEPT_FOR);
                if spare_until.is_some() || !source.is_gateway() || !is_open || until <= cx.now {
                    self.remove(cx, source);
                    continue;
                }
                spare_until = Some(until);
            }
            place += 1;
        }
        spare_until
    }

    /// Rules `sources.three` and `dials.two`. If there is no room for another dial, the connections of which one must go.
    fn in_the_way(&self) -> Option<Vec<&Link>> {
        let dials = Vec::from_iter(self.links.iter().filter(|link| !link.is_open));
        let all = || (self.links.len() >= LINKS_MAX).then(|| self.links.iter().collect());
        if dials.len() >= DIALS_MAX { Some(dials) } else { all() }
    }

    /// Rule `sources.replicas`.
    fn needs_replicas(&self, now: Instant, history: &History) -> bool {
        let is_dialling =
            |it: &Link| !it.source.is_gateway() && !it.is_open && !it.is_dead(now, self.slack());
        let are_down = self.failures >= FAILURES_BEFORE_REPLICAS && !self.all().any(Source::is_gateway);
        let busy = history.rejections.iter().filter(|(_, is_busy)| *is_busy).count();
        let are_useless = history.connected >= PATIENCE && busy < 2 && !self.is_stalled(history.subnet);
        !self.serving(history.subnet).any(is_dialling)
            && (are_down || are_useless || history.waited >= PATIENCE_WITH_BUSY_GATEWAYS)
    }

    /// Rules `hedge.next` and `dials.turn`.
    fn dial_next(&mut self, cx: &mut Context, tier: Tier, history: &History) -> Option<Source> {
        let (now, slack, subnet) = (cx.now, self.slack(), history.subnet);
        if self.dial_at(now, subnet, tier) > now {
            return None;
        }
        if tier == Tier::LastResort {
            self.sources.list_replicas(cx.verifier.network(), subnet);
        }
        let (serving, in_the_way) = (Vec::from_iter(self.serving(subnet)), self.in_the_way());
        let is_cut_off = serving.len() > 1 && !serving.iter().any(|link| link.is_alive(now, slack));
        let links = in_the_way.as_ref().unwrap_or(&serving);
        let dead = links.iter().find(|link| link.is_dead(now, slack)).or(links.last().filter(|_| is_cut_off));

        let unlinked = || self.sources.of(subnet, tier).iter().copied().filter(|source| !self.has(*source));
        let again = dead.filter(|link| link.source.tier() == tier && link.source.serves(subnet));
        let has_rejected = |source: &Source| history.rejections.iter().any(|(by, _)| by == source);
        let source = (again.filter(|link| link.proven.contains(&true)).map(|link| link.source))
            .or_else(|| unlinked().find(|source| history.is_connecting || !(history.has_had)(*source)))
            .or(again.map(|link| link.source))
            .or_else(|| unlinked().find(|source| self.budget.is_rested(now, tier) && has_rejected(source)))?;
        // Rule `dials.mute`.
        let is_reachable = serving.iter().rfind(|it| it.source.tier() == tier).is_some_and(|it| it.is_open);
        let is_mute = is_reachable && self.mute.as_ref().is_some_and(|mute| mute.contains(&source));
        if is_mute && !self.budget.has_free_dial(now) && now < self.budget.next(now, tier) + TURN {
            return None;
        }
        if in_the_way.is_some() || self.has(source) {
            let surplus = dead.copied().or_else(|| self.least_needed(now, links, history));
            self.close(cx, surplus?.source);
        }
        // Rule `dials.mute`. A pong is quicker than a handshake, so a partition that loses it keeps this dial from opening.
        if self.mute.is_some() {
            self.links.iter_mut().for_each(|link| link.ping(cx));
        }
        self.dial(cx, source);
        Some(source)
    }

    /// Rules `dials.turn` and `hedge.stalled`.
    fn least_needed<'a>(&self, now: Instant, links: &[&'a Link], history: &History) -> Option<&'a Link> {
        let foreign = links.iter().find(|link| !link.source.serves(history.subnet));
        let is_told_to_wait = history.rejections.len() >= 2 || self.is_stalled(history.subnet);
        if foreign.is_some() || is_told_to_wait && history.waited < PATIENCE {
            return foreign.copied();
        }
        let is_idle = |link: &Link| link.is_open && !is_used(history.requests, link.source);
        let spent =
            links.iter().find(|it| history.waited >= TURN && (it.has_had_its_turn(now) || is_idle(it)));
        spent.or(links.last().filter(|link| link.may_yield_early(now))).copied()
    }

    fn remove(&mut self, cx: &mut Context, source: Source) {
        self.links.retain(|link| link.source != source);
        self.sources.demote(source);
        cx.actions.push(Action::Close(source));
    }

    fn slack(&self) -> Duration {
        self.limits.silence(Awaited::Connection)
    }

    fn serving(&self, subnet: SubnetId) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(move |link| link.source.serves(subnet))
    }
}

/// Whether any request waits at the source.
pub(super) fn is_used(requests: &[Request], source: Source) -> bool {
    requests.iter().any(|request| request.attempt_at(source).is_some())
}
