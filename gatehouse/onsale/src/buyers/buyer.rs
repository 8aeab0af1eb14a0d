//! One buyer as a state machine: whom it asks, and when it asks someone else.
//!
//! The numbered rules are those of `docs/client-policy.md`, which `sdk/typescript` follows too. A buyer has a new key,
//! subscribes to nothing, never sleeps and never stops waiting, so N2, F6, E1 and E2 do not arise.

mod answers;

use std::time::{Duration, Instant};

use tess_client::{Client, Verifier};
use tess_protocol::api::{self, Query, Tag};
use tess_protocol::{CellId, SubnetId, Time};

use super::freshness::Freshness;
use super::request::{Attempt, CONNECT_SILENCE, Kind, Request, Stage};
use super::sources::{Source, Sources};

const ROUND_FIRST: Duration = Duration::from_secs(1);
const ROUND_DOUBLINGS_MAX: u32 = 3;
/// The handshakes of a client at the distance for which the time limits were chosen.
const USUAL_HANDSHAKES: Duration = Duration::from_millis(90);

/// Everything that one user knows. It shares nothing with other users.
pub(super) struct Buyer {
    pub(super) client: Client,
    sources: Sources,
    freshness: Freshness,
    /// Oldest first, so a cell's calls are in the order of their nonces.
    requests: Vec<Request>,
    links: Vec<Link>,
    /// The quickest handshakes with each source.
    handshakes: Vec<(Source, Duration)>,
    last_tag: Tag,
}

/// A connection that is open, or on its way.
struct Link {
    source: Source,
    began: Instant,
    is_open: bool,
}

/// What a buyer asks of its connections.
pub(super) enum Action {
    Connect(Source),
    /// It is written as soon as the connection is open.
    Send(Source, api::Request),
    Close(Source),
}

/// What a buyer is given with each event.
pub(super) struct Context<'a> {
    pub(super) now: Instant,
    /// Only its memory of which signatures are valid is shared between buyers. They never ask it for a height.
    pub(super) verifier: &'a Verifier,
    pub(super) checks_freshness: bool,
    pub(super) actions: &'a mut Vec<Action>,
}

impl Context<'_> {
    fn faults(&self, subnet: SubnetId) -> usize {
        self.verifier.network().subnet(subnet).map_or(0, tess_protocol::Subnet::faults)
    }
}

impl Buyer {
    /// `time` is what the shop said the time was at `now`.
    pub(super) fn new(client: Client, gateways: usize, time: Time, now: Instant) -> Self {
        Self {
            client,
            sources: Sources::shuffled(gateways),
            freshness: Freshness::trusting(time, now),
            requests: Vec::new(),
            links: Vec::new(),
            handshakes: Vec::new(),
            last_tag: 0,
        }
    }

    /// Starts a request at the primary, or, for a trace's `resend`, at the source after it.
    pub(super) fn submit(&mut self, cx: &mut Context, cell: CellId, kind: Kind, avoids_primary: bool) {
        self.requests.push(Request::new(cx.now, cell, kind));
        let mut first = self.sources.primary(cx.now, cell.subnet);
        if avoids_primary {
            let others = self.sources.untried(cx.now, cx.verifier.network(), cell.subnet, &[first]);
            first = others.first().copied().unwrap_or(first);
        }
        self.start(cx, self.requests.len() - 1, first);
    }

    /// Sends a bot's or a forger's request to the primary, and forgets it.
    pub(super) fn send_once(&mut self, cx: &mut Context, subnet: SubnetId, request: api::Request) {
        let primary = self.sources.primary(cx.now, subnet);
        self.connect(cx, primary);
        cx.actions.push(Action::Send(primary, request));
    }

    pub(super) fn opened(&mut self, cx: &mut Context, source: Source) {
        let Some(link) = self.links.iter_mut().find(|link| link.source == source) else { return };
        link.is_open = true;
        let took = cx.now - link.began;
        match self.handshakes.iter_mut().find(|(other, _)| *other == source) {
            Some((_, quickest)) => *quickest = took.min(*quickest),
            None => self.handshakes.push((source, took)),
        }
        for index in 0..self.requests.len() {
            if let Some(attempt) = self.requests[index].attempt_at(source) {
                self.write(cx, index, attempt);
            }
        }
    }

    /// Rule H4. The connection was refused, or has broken.
    pub(super) fn disconnected(&mut self, cx: &mut Context, source: Source) {
        self.drop_source(cx, source, false);
    }

    /// Runs the timers that are due.
    pub(super) fn tick(&mut self, cx: &mut Context) {
        while let Some(index) = self.requests.iter().position(|request| request.deadline() <= cx.now) {
            if self.requests[index].overdue_at <= cx.now {
                self.overdue(cx, index);
            } else {
                self.third_is_late(cx, index);
            }
        }
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.requests.iter().map(Request::deadline).min()
    }

    /// Rule C5. To be called after every event.
    pub(super) fn close_idle(&mut self, cx: &mut Context) {
        self.links.retain(|&Link { source, .. }| {
            let is_needed = self.sources.is_primary(cx.now, source)
                || self.requests.iter().any(|request| request.attempt_at(source).is_some());
            cx.actions.extend((!is_needed).then_some(Action::Close(source)));
            is_needed
        });
    }

    fn start(&mut self, cx: &mut Context, index: usize, source: Source) {
        let overdue_at = self.after(cx, CONNECT_SILENCE);
        let request = &mut self.requests[index];
        request.attempts.clear();
        request.tried.clear();
        (request.rounds, request.is_written, request.overdue_at) = (0, false, overdue_at);
        self.send_to(cx, index, source);
    }

    fn restart_at_primary(&mut self, cx: &mut Context, index: usize) {
        self.start(cx, index, self.sources.primary(cx.now, self.requests[index].cell.subnet));
    }

    /// Rule N3. The earlier calls to the same cell that have no verdict go first.
    fn send_to(&mut self, cx: &mut Context, index: usize, source: Source) {
        if let Some(nonce) = self.requests[index].call().map(|call| call.nonce()) {
            for earlier in 0..index {
                let Request { cell, kind, tried, .. } = &self.requests[earlier];
                let is_ahead =
                    matches!(kind, Kind::Call { call, is_accepted: false, .. } if call.nonce() < nonce);
                if is_ahead && *cell == self.requests[index].cell && !tried.contains(&source) {
                    self.attempt(cx, earlier, source);
                }
            }
        }
        self.attempt(cx, index, source);
    }

    fn attempt(&mut self, cx: &mut Context, index: usize, source: Source) {
        self.last_tag += 1;
        let request = &mut self.requests[index];
        let attempt =
            Attempt { source, tag: self.last_tag, height_min: self.client.seen(request.cell.subnet) };
        request.withdraw_from(source);
        request.attempts.push(attempt);
        request.tried.extend((!request.tried.contains(&source)).then_some(source));
        if self.connect(cx, source) {
            self.write(cx, index, attempt);
        }
    }

    /// Returns whether the connection is open already.
    fn connect(&mut self, cx: &mut Context, source: Source) -> bool {
        if let Some(link) = self.links.iter().find(|link| link.source == source) {
            return link.is_open;
        }
        self.links.push(Link { source, began: cx.now, is_open: false });
        cx.actions.push(Action::Connect(source));
        false
    }

    fn write(&mut self, cx: &mut Context, index: usize, attempt: Attempt) {
        let overdue_at = self.after(cx, self.requests[index].silence_max());
        let request = &mut self.requests[index];
        let message = match &request.kind {
            Kind::Call { call, .. } => api::Request::Call(call.clone()),
            Kind::Read(read) => {
                let (at, ranges) = read.query(attempt.height_min);
                api::Request::Query(
                    attempt.tag,
                    Query { subnet: request.cell.subnet, at, ranges: ranges.to_vec() },
                )
            }
        };
        cx.actions.push(Action::Send(attempt.source, message));
        if !std::mem::replace(&mut request.is_written, true) && request.rounds == 0 {
            request.overdue_at = overdue_at;
        }
    }

    /// Rules H3 and H4, for every request that waits at this source.
    fn drop_source(&mut self, cx: &mut Context, source: Source, has_lied: bool) {
        self.links.retain(|link| link.source != source);
        cx.actions.push(Action::Close(source));
        self.sources.demote(source);
        for index in 0..self.requests.len() {
            if self.requests[index].attempt_at(source).is_none() {
                continue;
            }
            self.requests[index].withdraw_from(source);
            if has_lied && self.requests[index].rounds == 0 {
                self.hedge(cx, index);
            } else if let Some(&next) = self.untried(cx, index).first() {
                self.send_to(cx, index, next);
            }
        }
    }

    /// Rules H2 and H5.
    fn overdue(&mut self, cx: &mut Context, index: usize) {
        if self.requests[index].rounds > 0 {
            if self.requests[index].is_later_page() {
                return self.restart_paging(cx, index);
            }
            let (primary, has_tried_all) = (
                self.sources.primary(cx.now, self.requests[index].cell.subnet),
                self.untried(cx, index).is_empty(),
            );
            let request = &mut self.requests[index];
            request.attempts.retain(|attempt| attempt.source == primary);
            if has_tried_all {
                request.tried = vec![primary];
            }
            // The same attempt is repeated, so that a slow answer to its first copy still counts.
            match request.attempt_at(primary) {
                Some(attempt) if self.connect(cx, primary) => self.write(cx, index, attempt),
                Some(_) => {}
                None => self.send_to(cx, index, primary),
            }
        }
        self.hedge(cx, index);
    }

    /// Rule H3.
    fn hedge_now(&mut self, cx: &mut Context, index: usize) {
        if self.requests[index].rounds == 0 {
            self.hedge(cx, index);
        }
    }

    fn hedge(&mut self, cx: &mut Context, index: usize) {
        let round = ROUND_FIRST * (1 << self.requests[index].rounds.min(ROUND_DOUBLINGS_MAX));
        let overdue_at = self.after(cx, round.mul_f64(0.75 + fastrand::f64() / 2.0));
        let request = &mut self.requests[index];
        (request.rounds, request.overdue_at) = (request.rounds + 1, overdue_at);
        let (faults, is_comparing) = (cx.faults(request.cell.subnet), request.comparison().is_some());
        let untried = self.untried(cx, index);
        let width = untried.first().map_or(0, |first| Sources::hedge_width(*first, faults, is_comparing));
        untried.into_iter().take(width).for_each(|source| self.send_to(cx, index, source));
    }

    /// The next try begins at another source, in case this one serves first pages and no others.
    fn restart_paging(&mut self, cx: &mut Context, index: usize) {
        let request = &mut self.requests[index];
        self.sources.demote(self.sources.primary(cx.now, request.cell.subnet));
        if let Kind::Read(read) = &mut request.kind {
            (read.stage, read.made) = (Stage::First, cx.now);
        }
        self.restart_at_primary(cx, index);
    }

    /// Those with a connection come first.
    fn untried(&mut self, cx: &Context, index: usize) -> Vec<Source> {
        let Request { cell, tried, .. } = &self.requests[index];
        let mut untried = self.sources.untried(cx.now, cx.verifier.network(), cell.subnet, tried);
        untried.sort_by_key(|source| !self.links.iter().any(|link| link.source == *source));
        untried
    }

    /// Rules C2 and C4. `winner` gave an acceptable answer.
    fn prefer(&mut self, cx: &Context, index: usize, winner: Source) {
        let Request { cell, tried, .. } = &self.requests[index];
        if tried.len() > 1 {
            tried.iter().for_each(|source| self.sources.demote(*source));
            self.sources.promote(cx.now, winner, cell.subnet);
        }
    }

    /// Rule H1. The buyer's distance is added to every limit. It takes two sources to show one.
    fn after(&self, cx: &Context, limit: Duration) -> Instant {
        let quickest =
            self.handshakes.iter().map(|(_, took)| *took).min().filter(|_| self.handshakes.len() > 1);
        cx.now + limit + quickest.unwrap_or_default().saturating_sub(USUAL_HANDSHAKES)
    }
}
