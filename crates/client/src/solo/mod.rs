//! The policy of a client that has its connections to itself, as a state machine: where each request goes, and when it goes
//! somewhere else. [`crate::dispatch`] is the policy of a pool, which learns from many users' requests.
//!
//! The rules are those of `docs/client-policy.md`, which `sdk/typescript` follows too. This client has a new key
//! and a trusted time, subscribes to nothing, never sleeps, takes no stale answer and never stops waiting, so
//! `sources.small`, `fresh.asked`, `fresh.ask-again`, `fresh.sleep`, `nonce.read`, `end.rejected` and `end.nonce-used`
//! do not arise. Its owner supplies the sockets and the clock.

mod answers;
mod dials;
mod freshness;
mod limits;
mod links;
mod redialling;
mod request;
mod sources;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tess_protocol::api::{self, Tag};
use tess_protocol::{CellId, SignedCall, SubnetId, Time, encode};

use self::dials::jittered;
use self::freshness::Freshness;
use self::limits::{Awaited, Limits};
use self::links::{Links, STAGGER};
use self::request::{Attempt, Kind, Read, Request, Stage};
pub use self::sources::Source;
use crate::dispatch::Done;
use crate::{CellReading, Client, Keys, Receipt, Verifier, with_row};

/// Rule `socket.one`. Proxies limit the length of a URL.
const EARLY_READ_BYTES_MAX: usize = 512;
/// Rules `hedge.first`, `hedge.rounds` and `hedge.failed`.
const FIRST_HEDGE_STEPS: u32 = 2;
const ROUND_FIRST: Duration = Duration::from_secs(1);
const ROUND_DOUBLINGS_MAX: u32 = 3;
const REPEATED_FROM_ROUND: u32 = 3;
const AFTER_REJECTIONS: Duration = Duration::from_secs(2);
/// Rule `dials.search`. How often requests that are still unanswered look for another gateway.
const SEARCH_EVERY: Duration = Duration::from_millis(500);
/// Rule `hedge.stalled`.
const DURING_STALL: Duration = Duration::from_secs(5);
/// Few sources have the height of a later page, so it is not worth many rounds.
const PAGE_ROUNDS_MAX: u32 = 1;
/// Rule `paging.rival`. How long one source has for all the pages of a read. It doubles each time that it runs out.
const PAGING_MAX: Duration = Duration::from_secs(4);
/// Rule `limits.bytes`. How long other pages can put off a page's hedge.
const BUSY_MAX: Duration = Duration::from_secs(4);

/// Everything that one user knows. It shares nothing with other users.
pub struct Policy {
    client: Client,
    links: Links,
    limits: Limits,
    freshness: Freshness,
    /// Oldest first, so a cell's calls are in the order of their nonces.
    requests: Vec<Request>,
    spare_until: Option<Instant>,
    /// It is set while any request is past its first hedge, or has no connection.
    search_at: Option<Instant>,
    /// When a connection last opened for a request that had none.
    connected_at: Instant,
    last_tag: Tag,
}

/// What a client asks of its connections.
pub enum Action {
    /// The bytes, if there are any, go in hex into the parameter `read` of the socket's URL.
    Connect(Source, Option<Vec<u8>>),
    /// It is written as soon as the connection is open.
    Send(Source, api::Request),
    Close(Source),
}

/// What a client is given with each event.
pub struct Context<'a> {
    pub now: Instant,
    /// Only its memory of which signatures are valid is shared between clients. They never ask it for a height.
    pub verifier: &'a Verifier,
    pub behaviour: Behaviour,
    pub actions: &'a mut Vec<Action>,
}

/// The ways in which clients can be made to break the client policy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Behaviour {
    /// Turning this off shows that the report's freshness can fail.
    pub checks_freshness: bool,
    /// Whether each request dials as it likes.
    /// This shows whether gateways recover without their clients' help. It is off because it breaks the client policy:
    /// such clients dialled 2.0 to 2.5 times each, against 1.6. Turn it on only in a drill. See journal/storms.md.
    pub redials: bool,
}

impl Default for Behaviour {
    fn default() -> Self {
        Self { checks_freshness: true, redials: false }
    }
}

impl Policy {
    /// `time` is what the shop said the time was at `now`, and `round_trip` how far away the shop was.
    pub fn new(client: Client, gateways: usize, time: Time, round_trip: Duration, now: Instant) -> Self {
        let limits = Limits::new(round_trip);
        Self {
            client,
            links: Links::new(gateways, limits.silence(Awaited::Connection), now),
            limits,
            freshness: Freshness::trusting(time, now),
            requests: Vec::new(),
            spare_until: None,
            search_at: None,
            connected_at: now,
            last_tag: 0,
        }
    }

    /// Reads some keys of a cell, at one height.
    pub fn read(&mut self, cx: &mut Context, cell: CellId, keys: &[Keys], done: Done<CellReading>) {
        let read =
            Read { ranges: with_row(cell, keys), stage: Stage::Whole, slow_tries: 0, made: cx.now, done };
        self.submit(cx, cell, Kind::Read(Box::new(read)), false);
    }

    /// Sends a call until it has its last verdict. It starts at the primary, unless it `avoids_primary`.
    pub fn send(&mut self, cx: &mut Context, call: SignedCall, avoids_primary: bool, done: Done<Receipt>) {
        self.submit(cx, call.cell(), Kind::Call { call, is_accepted: false, done }, avoids_primary);
    }

    fn submit(&mut self, cx: &mut Context, cell: CellId, kind: Kind, avoids_primary: bool) {
        self.requests.push(Request::new(cx.now, cell, kind));
        let index = self.requests.len() - 1;
        if avoids_primary
            && let Some(&primary) = self.links.open(cx.now, cell.subnet).first()
            && let Some(other) = self.links.next(cx, cell.subnet, |it| it == primary, Duration::ZERO, None)
        {
            self.requests[index].overdue_at = cx.now + self.time_for(index, other);
            return self.send_to(cx, index, other);
        }
        let earlier_actions = cx.actions.len();
        self.send_to_primary(cx, index);
        if let [.., Action::Connect(source, early_read)] = &mut cx.actions[earlier_actions..] {
            *early_read = self.early_read(index, *source);
        }
    }

    /// Rule `socket.early-read`. A read that causes a dial goes with it, unless the URL would be too long.
    fn early_read(&mut self, index: usize, source: Source) -> Option<Vec<u8>> {
        let attempt = self.requests[index].call().is_none().then(|| self.new_attempt(index, source))?;
        self.requests[index].early = Some(attempt);
        Some(encode(&self.requests[index].message(&self.client, &attempt)))
            .filter(|it| it.len() <= EARLY_READ_BYTES_MAX)
    }

    /// Sends a request and forgets it. It dials whenever there is no connection, whatever rule `dials.budget` says.
    pub fn send_once(&mut self, cx: &mut Context, subnet: SubnetId, request: api::Request) {
        let linked =
            self.links.open(cx.now, subnet).into_iter().chain(self.links.all()).find(|it| it.serves(subnet));
        let source = linked.unwrap_or(self.links.sources.gateways()[0]);
        if linked.is_none() {
            self.links.dial(cx, source);
        }
        cx.actions.push(Action::Send(source, request));
    }

    pub fn opened(&mut self, cx: &mut Context, source: Source) {
        if let Source::Probe(_) = source {
            return self.links.note_probe_open(cx);
        }
        let Some((took, other_wait)) = self.links.note_open(cx.now, source) else { return };
        self.limits.note_handshakes(took);
        if !cx.behaviour.redials {
            self.limits.note_answer(Awaited::Connection, took, other_wait);
            self.links.end_race(cx, source);
        }
        for index in 0..self.requests.len() {
            self.write(cx, index, source);
            let request = &self.requests[index];
            let is_missing = source.serves(request.cell.subnet) && request.attempt_at(source).is_none();
            if request.is_connecting {
                self.connected_at = cx.now;
                self.send_to_primary(cx, index);
            } else if is_missing && is_searching(request) && !cx.behaviour.redials {
                // Rule `dials.search`. Another request may have made the dial.
                self.send_to(cx, index, source);
            }
        }
    }

    /// Rules `dials.race` and `hedge.failed`. The connection was refused or has broken, or its source has lied.
    pub fn disconnected(&mut self, cx: &mut Context, source: Source) {
        if let Source::Probe(_) = source {
            return self.links.end_probe(cx);
        }
        self.links.fail(cx, source);
        for index in 0..self.requests.len() {
            let request = &mut self.requests[index];
            if request.attempt_at(source).is_none() && !request.is_connecting {
                continue;
            }
            request.withdraw_from(source);
            let primary = self.links.open(cx.now, request.cell.subnet).first().copied();
            match primary {
                _ if cx.behaviour.redials => self.redial(cx, index, 1),
                Some(primary) if request.has_tried(primary) && !request.is_connecting => {
                    self.hedge_now(cx, index)
                }
                _ => self.send_to_primary(cx, index),
            }
        }
    }

    /// Runs the timers that are due.
    pub fn tick(&mut self, cx: &mut Context) {
        while let Some(index) = self.requests.iter().position(|request| request.overdue_at <= cx.now) {
            self.overdue(cx, index);
        }
        if self.search_at.take_if(|at| *at <= cx.now).is_some() {
            (0..self.requests.len()).for_each(|index| self.search(cx, index));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let overdue = self.requests.iter().map(|request| request.overdue_at);
        overdue.chain(self.spare_until).chain(self.search_at).min()
    }

    /// Rule `hedge.close`. To be called after every event.
    pub fn close_idle(&mut self, cx: &mut Context) {
        self.forget_closed_links();
        let is_used = |source| self.requests.iter().any(|request| request.attempt_at(source).is_some());
        self.spare_until = None;
        let searches = !cx.behaviour.redials && self.requests.iter().any(is_searching);
        self.search_at = searches.then(|| self.search_at.unwrap_or(cx.now + SEARCH_EVERY));
        if cx.behaviour.redials {
            self.close_all_but_the_primary(cx);
        } else if self.requests.iter().all(|request| request.steps == 0 && !request.is_connecting) {
            self.spare_until = self.links.close_idle(cx, is_used);
        }
    }

    /// Rules `socket.pings`, `dials.search` and `dials.probe`. To a request that has no connection, one gateway is as good as another.
    fn search(&mut self, cx: &mut Context, index: usize) {
        if !is_searching(&self.requests[index]) || self.is_pausing_dials(cx.now, index) {
            return;
        }
        for gateway in self.links.ping_silent(cx, |source| self.requests[index].attempt_at(source).is_some())
        {
            // It may have lost its calls. If not, it drops the copies unchecked.
            for call in 0..self.requests.len() {
                if self.requests[call].call().is_some() && self.requests[call].steps > 0 {
                    self.write(cx, call, gateway);
                }
            }
        }
        let request = &self.requests[index];
        let (rejections, is_connecting) = (self.rejections(index), request.is_connecting);
        let has_tried = |source| is_connecting || request.has_tried(source);
        let is_used = |source| self.requests.iter().any(|request| request.attempt_at(source).is_some());
        let Some(next) = self.links.search(
            cx,
            request.cell.subnet,
            has_tried,
            is_used,
            cx.now - request.began,
            rejections,
        ) else {
            return;
        };
        if !self.links.is_open(next) {
            // It may take the place of a connection to the same gateway.
            self.requests.iter_mut().for_each(|request| request.withdraw_from(next));
        }
        self.forget_closed_links();
        if !is_connecting {
            self.send_to(cx, index, next);
        }
    }

    /// Rule `dials.crowded`.
    fn is_pausing_dials(&self, now: Instant, index: usize) -> bool {
        let request = &self.requests[index];
        now - request.began.max(self.connected_at) < self.limits.dial_pause()
            && request.waiting().any(|it| self.links.is_open(it.source))
    }

    /// How many of the sources with an open connection have rejected the request.
    fn rejections(&self, index: usize) -> usize {
        let attempts = self.requests[index].attempts.iter();
        attempts.filter(|it| !it.is_waiting && self.links.is_open(it.source)).count()
    }

    /// Requests no longer wait at the connections that lost a race, or made room for others.
    fn forget_closed_links(&mut self) {
        for attempt in self.requests.iter_mut().flat_map(|request| &mut request.attempts) {
            attempt.is_waiting &= self.links.has(attempt.source);
        }
    }

    /// Rule `dials.race`. Without an open connection, the request waits for the first to open.
    fn send_to_primary(&mut self, cx: &mut Context, index: usize) {
        if cx.behaviour.redials {
            return self.start_redialling(cx, index);
        }
        self.forget_closed_links();
        let request = &mut self.requests[index];
        let primary = self.links.open(cx.now, request.cell.subnet).first().copied();
        (request.steps, request.is_connecting, request.is_put_off) = (0, primary.is_none(), false);
        let Some(primary) = primary else {
            let (waited, head_start) = (cx.now - request.began, self.limits.silence(Awaited::Connection));
            request.overdue_at = self.links.race(cx, request.cell.subnet, waited, head_start);
            return;
        };
        request.overdue_at = cx.now + self.limits.silence(request.awaited());
        if request.attempt_at(primary).is_none() {
            self.send_to(cx, index, primary);
        }
    }

    /// Starts afresh, as for the next page.
    fn restart(&mut self, cx: &mut Context, index: usize) {
        self.requests[index].attempts.clear();
        self.requests[index].began = cx.now;
        self.send_to_primary(cx, index);
    }

    /// Rule `nonce.in-order`. The earlier calls to the same cell that have no verdict go first.
    fn send_to(&mut self, cx: &mut Context, index: usize, source: Source) {
        if let Some(nonce) = self.requests[index].call().map(|call| call.nonce()) {
            for earlier in 0..index {
                let other = &self.requests[earlier];
                let is_ahead =
                    other.awaited() == Awaited::Call && other.call().is_some_and(|it| it.nonce() < nonce);
                if is_ahead && other.cell == self.requests[index].cell && other.attempt_at(source).is_none() {
                    self.attempt(cx, earlier, source);
                }
            }
        }
        self.attempt(cx, index, source);
    }

    fn attempt(&mut self, cx: &mut Context, index: usize, source: Source) {
        let early = self.requests[index].early.take().filter(|early| early.source == source);
        let attempt = early.unwrap_or_else(|| self.new_attempt(index, source));
        if self.requests.iter().all(|request| request.attempt_at(source).is_none()) {
            self.links.note_first_request(cx.now, source);
        }
        let request = &mut self.requests[index];
        request.attempts.retain(|attempt| attempt.source != source);
        request.attempts.push(attempt);
        self.write(cx, index, source);
    }

    fn new_attempt(&mut self, index: usize, source: Source) -> Attempt {
        self.last_tag += 1;
        let (height_min, page_bytes) =
            (self.client.seen(self.requests[index].cell.subnet), self.limits.page_bytes);
        Attempt { source, is_waiting: true, written: None, tag: self.last_tag, height_min, page_bytes }
    }

    /// Writes the request to this source, if it waits there and the connection is open.
    fn write(&mut self, cx: &mut Context, index: usize, source: Source) {
        let request = &mut self.requests[index];
        let is_first = request.steps == 0 && request.attempts.iter().all(|attempt| attempt.written.is_none());
        let attempt = request.attempts.iter_mut().find(|it| it.source == source && it.is_waiting);
        let Some(attempt) = attempt.filter(|_| self.links.is_open(source)) else { return };
        attempt.written.get_or_insert(cx.now);
        let attempt = *attempt;
        cx.actions.push(Action::Send(source, request.message(&self.client, &attempt)));
        if is_first {
            request.overdue_at = cx.now + self.limits.silence(request.awaited());
        }
    }

    fn overdue(&mut self, cx: &mut Context, index: usize) {
        let request = &mut self.requests[index];
        let quiet_at = self.limits.busy_at.map(|busy_at| busy_at + self.limits.silence(Awaited::Page));
        let is_page = request.awaited() == Awaited::Page && cx.now - request.began < BUSY_MAX;
        let allowance = limits::allowance_for_own_delay(cx.now - request.overdue_at, cx.now - request.began);
        if request.is_connecting && !allowance.is_zero() {
            request.overdue_at = cx.now + allowance;
            request.is_put_off = true;
        } else if request.is_connecting {
            self.send_to_primary(cx, index);
        } else if let Some(quiet_at) = quiet_at.filter(|quiet_at| is_page && *quiet_at > cx.now) {
            request.overdue_at = quiet_at;
        } else if request.is_later_page() && request.steps >= FIRST_HEDGE_STEPS + PAGE_ROUNDS_MAX {
            self.restart_paging(cx, index);
        } else {
            self.hedge(cx, index);
        }
    }

    /// Rules `hedge.first` and `hedge.failed`. A source has failed the request, so the first hedge need not wait for its timer.
    fn hedge_now(&mut self, cx: &mut Context, index: usize) {
        if self.requests[index].steps < FIRST_HEDGE_STEPS {
            self.hedge(cx, index);
        }
        let request = &mut self.requests[index];
        if request.waiting().next().is_none() && !request.is_connecting && !cx.behaviour.redials {
            request.overdue_at = match self.links.is_stalled(request.cell.subnet) {
                true => cx.now + jittered(DURING_STALL),
                false => request.overdue_at.min(cx.now + jittered(AFTER_REJECTIONS)),
            };
        }
    }

    /// Rules `hedge.first`, `hedge.rounds` and `hedge.failed`. Sends the request to at most one more source, and in later
    /// rounds again to one that it has tried.
    fn hedge(&mut self, cx: &mut Context, index: usize) {
        if cx.behaviour.redials {
            return self.redial_for_a_round(cx, index);
        }
        let request = &self.requests[index];
        let (subnet, steps, waited) = (request.cell.subnet, request.steps, cx.now - request.began);
        if self.links.open(cx.now, subnet).is_empty() {
            return self.send_to_primary(cx, index);
        }
        let is_trusted = request.attempts.iter().any(|it| self.links.is_proven(it.source, request.awaited()));
        let round = (steps + 1).saturating_sub(FIRST_HEDGE_STEPS);
        let rejections = (round > 0 || (steps > 0 && is_trusted)).then(|| self.rejections(index));
        let has_tried = |source| request.has_tried(source);
        let next = match self.is_pausing_dials(cx.now, index) {
            true => self.links.untried(cx.now, subnet, has_tried),
            false => self.links.next(cx, subnet, has_tried, waited, rejections),
        };
        self.forget_closed_links();

        let (wait, steps) = match next {
            Some(next) if steps == 0 => (if is_trusted { self.time_for(index, next) } else { STAGGER }, 1),
            // With nobody else to ask, the first hedge is over.
            _ => (jittered(ROUND_FIRST * (1 << round.min(ROUND_DOUBLINGS_MAX))), FIRST_HEDGE_STEPS + round),
        };
        (self.requests[index].overdue_at, self.requests[index].steps) = (cx.now + wait, steps);
        next.into_iter().for_each(|next| self.send_to(cx, index, next));
        if round > 0 {
            let open = self.links.open(cx.now, subnet).into_iter();
            let (silent, rejecters): (Vec<_>, Vec<_>) =
                open.partition(|source| self.requests[index].attempt_at(*source).is_some());
            if round >= REPEATED_FROM_ROUND {
                // The same attempts are repeated, so that a slow answer to a first copy still counts.
                silent.into_iter().for_each(|source| self.write(cx, index, source));
            }
            if let Some(turn) = (round as usize).checked_rem(rejecters.len()) {
                self.send_to(cx, index, rejecters[turn]);
            }
        }
    }

    /// How long this source has to answer the request, its handshakes included.
    fn time_for(&self, index: usize, source: Source) -> Duration {
        let connecting = self.limits.silence(Awaited::Connection) * u32::from(!self.links.is_open(source));
        connecting + self.limits.silence(self.requests[index].awaited())
    }

    /// The next try begins at another source, in case this one serves first pages and no others.
    fn restart_paging(&mut self, cx: &mut Context, index: usize) {
        let request = &mut self.requests[index];
        if let Some(&primary) = self.links.open(cx.now, request.cell.subnet).first() {
            self.links.sources.demote(primary);
        }
        if let Kind::Read(read) = &mut request.kind {
            (read.stage, read.made) = (Stage::First, cx.now);
        }
        self.restart(cx, index);
    }

    /// Rule `paging.rival`. Starts a read again at another source if `from` has had its time, and returns whether it did.
    fn leave_slow_pager(&mut self, cx: &mut Context, index: usize, from: Source) -> bool {
        let Request { cell, kind: Kind::Read(read), .. } = &mut self.requests[index] else { return false };
        if cx.now - read.made < PAGING_MAX * (1 << read.slow_tries.min(ROUND_DOUBLINGS_MAX)) {
            return false;
        }
        let Some(other) = self.links.next(cx, cell.subnet, |it| it == from, Duration::ZERO, None) else {
            return false;
        };
        (read.stage, read.made, read.slow_tries) = (Stage::First, cx.now, read.slow_tries + 1);
        self.links.sources.demote(from);
        let overdue_at = cx.now + self.time_for(index, other);
        let request = &mut self.requests[index];
        request.attempts.clear();
        (request.steps, request.began, request.overdue_at) = (0, cx.now, overdue_at);
        self.send_to(cx, index, other);
        true
    }

    /// Rules `sources.primary`, `hedge.close` and `limits.slowness`. `winner` gave an acceptable answer.
    fn prefer(&mut self, cx: &mut Context, index: usize, winner: Source) {
        let request = &self.requests[index];
        let won_from = request.attempt_at(winner).and_then(|attempt| attempt.written).unwrap_or(cx.now);
        let others_from =
            request.waiting().filter(|it| it.source != winner).filter_map(|it| it.written).min();
        if !cx.behaviour.redials {
            self.limits.note_answer(
                request.awaited(),
                cx.now - won_from,
                others_from.map(|from| cx.now - from),
            );
        }
        for loser in request.attempts.iter().filter(|attempt| attempt.source != winner) {
            self.links.sources.demote(loser.source);
            if loser.written.is_some_and(|written| written < won_from) {
                self.links.note_defeat(cx.now, loser.source);
            }
        }
        if request.attempts.len() > 1 {
            self.links.sources.promote(cx.now, winner, request.cell.subnet);
        }
        let subnet = request.cell.subnet;
        let has_recovered = self.links.has_reported_stall(winner, subnet) && !cx.behaviour.redials;
        self.links.note_answer(cx, winner, subnet, request.awaited());
        // Rule `hedge.stalled`.
        for other in (0..self.requests.len()).filter(|_| has_recovered) {
            let request = &self.requests[other];
            if request.cell.subnet == subnet && request.steps > 0 && request.attempt_at(winner).is_none() {
                self.send_to(cx, other, winner);
            }
        }
    }
}

/// Rule `dials.search`. Whether the request is past its first hedge, or has no connection.
fn is_searching(request: &Request) -> bool {
    request.is_connecting && !request.is_put_off || request.steps >= FIRST_HEDGE_STEPS
}
