//! The policy of a client that has its connections to itself, as a state machine: where each request goes, and when it goes
//! somewhere else. [`crate::dispatch`] is the policy of a pool, which learns from many users' requests.
//!
//! `docs/design/client-policy.md` explains the policy, and `sdk/typescript/src` states its rules. This client has a new key
//! and a trusted time, subscribes to nothing, never sleeps, takes no stale answer and never stops waiting, so
//! `sources.small`, `fresh.asked`, `fresh.ask-again`, `fresh.sleep`, `nonce.read`, `end.rejected` and `end.nonce-used`
//! do not arise. Its owner supplies the sockets and the clock.
//!
//! It also reads again when it is overtaken, restarts a slow read elsewhere after 4, 8, 16 and 32 s, and does
//! not limit its work or its calls.

mod answers;
mod dials;
mod freshness;
mod hedging;
mod limits;
mod link;
mod links;
mod redialling;
mod request;
mod sources;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tess_protocol::api::{self, Tag};
use tess_protocol::{CellId, SignedCall, SubnetId, Time};

use self::freshness::Freshness;
use self::hedging::ROUND_DOUBLINGS_MAX;
use self::limits::{Awaited, Limits};
use self::links::{Links, is_used};
use self::request::{Attempt, Kind, Read, Request, Stage};
pub use self::sources::Source;
use crate::dispatch::Done;
use crate::{CellReading, Client, Keys, Receipt, Verifier, with_row};

/// Rule `paging.rival`. How long one source has for all the pages of a read. It doubles each time that it runs out.
const PAGING_MAX: Duration = Duration::from_secs(4);

/// Everything that one user knows. It shares nothing with other users.
pub struct Policy {
    client: Client,
    links: Links,
    freshness: Freshness,
    /// Oldest first, so a cell's calls are in the order of their nonces.
    requests: Vec<Request>,
    spare_until: Option<Instant>,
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
        Self {
            client,
            links: Links::new(gateways, Limits::new(round_trip), now),
            freshness: Freshness::trusting(time, now),
            requests: Vec::new(),
            spare_until: None,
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
            && let Some(other) = self.other_than(cx, cell.subnet, primary)
        {
            self.requests[index].overdue_at = cx.now + self.time_for(index, other);
            return self.send_to(cx, index, other);
        }
        self.send_to_primary(cx, index);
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
        self.links.note_open(cx, source);
        self.note_closed_links();
        for index in 0..self.requests.len() {
            self.write(cx, index, source);
            let request = &mut self.requests[index];
            let is_missing = source.serves(request.cell.subnet) && request.attempt_at(source).is_none();
            if request.is_connecting {
                request.connected = cx.now;
                self.send_to_primary(cx, index);
            } else if is_missing && request.is_past_first_hedge() && !cx.behaviour.redials {
                // Another request may have made the dial.
                self.send_to(cx, index, source);
            }
        }
    }

    /// Rules `dials.two` and `hedge.failed`. The connection was refused or has broken, or its source has lied.
    pub fn disconnected(&mut self, cx: &mut Context, source: Source) {
        self.links.fail(cx, source);
        let lose = |(index, request): (usize, &mut Request)| {
            (request.lose(source, false).is_some() || request.is_connecting).then_some(index)
        };
        for index in Vec::from_iter(self.requests.iter_mut().enumerate().filter_map(lose)) {
            if cx.behaviour.redials {
                self.redial(cx, index, 1);
            } else if !self.return_to_primary(cx, index) {
                self.hedge_now(cx, index);
            }
        }
    }

    /// Runs the timers that are due.
    pub fn tick(&mut self, cx: &mut Context) {
        while let Some(index) = self.requests.iter().position(|request| request.deadline() <= cx.now) {
            self.overdue(cx, index);
            self.act_on_closed_links(cx);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.requests.iter().map(Request::deadline).chain(self.spare_until).min()
    }

    /// Rule `hedge.close`. To be called after every event.
    pub fn close_idle(&mut self, cx: &mut Context) {
        self.act_on_closed_links(cx);
        self.spare_until = None;
        if cx.behaviour.redials {
            self.close_all_but_the_primary(cx);
            self.links.closed.clear();
        } else if self.requests.iter().all(|request| request.steps == 0 && !request.is_connecting) {
            self.spare_until = self.links.close_idle(cx, &self.requests);
        }
    }

    /// Requests no longer wait at the connections that lost a race, or made room for others.
    fn note_closed_links(&mut self) {
        for (source, had_its_turn) in self.links.closed.drain(..) {
            let attempts = self.requests.iter_mut().filter_map(|request| request.lose(source, had_its_turn));
            attempts.for_each(|attempt| attempt.is_cut_short = true);
        }
    }

    /// This comes after the step that closed them, since it may dial in turn.
    fn act_on_closed_links(&mut self, cx: &mut Context) {
        self.note_closed_links();
        let has_lost = |request: &mut Request| {
            request.attempts.iter_mut().any(|attempt| std::mem::take(&mut attempt.is_cut_short))
        };
        while let Some(index) = self.requests.iter_mut().position(has_lost) {
            self.return_to_primary(cx, index);
        }
    }

    /// Starts afresh, as for the next page.
    fn restart(&mut self, cx: &mut Context, index: usize) {
        self.requests[index].reset(cx.now, None);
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
        let early =
            std::mem::take(&mut self.requests[index].early).into_iter().rfind(|it| it.source == source);
        let attempt = early.unwrap_or_else(|| self.new_attempt(index, source));
        if let Some(link) = self.links.get_mut(source).filter(|_| !is_used(&self.requests, source)) {
            link.note_first_request(cx.now);
        }
        let request = &mut self.requests[index];
        request.attempts.retain(|attempt| attempt.source != source);
        request.attempts.push(attempt);
        self.write(cx, index, source);
    }

    fn new_attempt(&mut self, index: usize, source: Source) -> Attempt {
        self.last_tag += 1;
        let (height_min, page_bytes) =
            (self.client.seen(self.requests[index].cell.subnet), self.links.limits.page_bytes);
        let (is_missed, is_cut_short, written) = Default::default();
        Attempt {
            source,
            is_waiting: true,
            is_missed,
            is_cut_short,
            written,
            tag: self.last_tag,
            height_min,
            page_bytes,
        }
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
            request.overdue_at = cx.now + self.links.limits.silence(request.awaited());
        }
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
        let subnet = cell.subnet;
        let Some(other) = self.other_than(cx, subnet, from) else { return false };
        if let Kind::Read(read) = &mut self.requests[index].kind {
            (read.stage, read.made, read.slow_tries) = (Stage::First, cx.now, read.slow_tries + 1);
        }
        self.links.sources.demote(from);
        let overdue_at = cx.now + self.time_for(index, other);
        self.requests[index].reset(cx.now, None);
        self.requests[index].expect(cx.now, overdue_at);
        self.send_to(cx, index, other);
        true
    }
}
