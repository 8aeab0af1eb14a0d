//! The main thread's work: it admits each batch of requests as it comes, and does the rest in turns.

mod admission;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_client::SourceState;
use tess_client::clock;
use tess_client::dispatch::Question;
use tess_protocol::api::{ReadAt, Rejection, Response, Tag};
use tess_protocol::{Height, SubnetId};
use tess_server::{Acceptor, SessionId};
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::Map;
use crate::budget::{Budget, Permit};
use crate::calls::Calls;
use crate::clients::{Clients, Session};
use crate::connection_thread::{Batch, Input};
use crate::deliveries::{Deliveries, Delivery};
use crate::metrics::{Counters, Samples};
use crate::outboxes::Outboxes;
use crate::pacer::Pacer;
use crate::reads::{Purpose, Reader, Reads};
use crate::sizes::Sizes;
use crate::subscriptions::Subscriptions;
use crate::times::Salts;
use crate::unknown_subnets::UnknownSubnets;
use crate::upstream::{Event, READ_TIMEOUT, Selection, Upstream};
use crate::window::{ADDRESS_WINDOW_BYTES, Slot, Window, possible_bytes};
use crate::{Interceptor, Limits};

/// A replica makes a status on the thread that votes, so one takes the whole of an address's window.
const STATUS_BYTES: usize = ADDRESS_WINDOW_BYTES;
/// How often a subnet is asked for its height if no client's traffic has shown a new one.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A subnet counts as up for this long after it has shown a new height.
const UP_FOR: Duration = Duration::from_secs(5);
/// A subnet has stalled once this many probes in a row have found no new height. An idle one certifies every 1.5 s.
/// Probes are counted, and not time, so that a gateway which was itself held up does not blame the subnet.
const PROBES_TO_STALL: u32 = 3;
/// How often deliveries that wait for the connection threads are tried again.
const DELIVERY_POLL: Duration = Duration::from_millis(1);

/// All that a gateway's connections share.
pub(crate) struct Gateway {
    state: RefCell<State>,
}

struct State {
    clients: Clients,
    upstream: Upstream,
    budget: Budget,
    calls: Calls,
    reads: Reads,
    subscriptions: Subscriptions,
    unknown_subnets: UnknownSubnets,
    /// Requests other than calls that have been admitted since the last turn.
    admitted: Vec<Admitted>,
    /// For each subnet, those that wait to go upstream.
    windows: Vec<Window<Admitted>>,
    /// For each subnet.
    salts: Vec<Salts>,
    /// Requests that have gone upstream by themselves, by number.
    unshared: Map<u64, (SessionId, SubnetId, Slot, Permit)>,
    unshared_count: u64,
    /// For each subnet, its newest height at the last probe, when that last rose, and the probes since.
    progress: Vec<(Height, Option<Instant>, u32)>,
    is_stopping: bool,
    is_draining: bool,
}

/// A request that has its permit.
struct Admitted {
    session: SessionId,
    tag: Tag,
    selection: Selection,
    kind: Kind,
    permit: Permit,
    since: Instant,
}

enum Kind {
    /// A read of the newest state that is at least at this height.
    Shared(Purpose, Height),
    /// A page of a retained height, and the digest of its reader's address.
    Page(ReadAt, u16),
    Ask(Question),
}

impl Gateway {
    pub(crate) fn new(
        outboxes: Outboxes,
        upstream: Upstream,
        sizes: Sizes,
        limits: Limits,
        interceptor: Rc<dyn Interceptor>,
    ) -> Rc<Self> {
        let subnets = upstream.network().subnets.len();
        let deliveries = Deliveries::new(sizes.buffer_bytes, sizes.threads);
        let state = State {
            clients: Clients {
                outboxes,
                interceptor,
                sessions: Map::default(),
                deliveries,
                counters: Counters::default(),
            },
            upstream,
            budget: Budget::new(subnets, limits.requests_a_subnet, limits.requests_a_connection),
            calls: Calls::new(subnets),
            reads: Reads::new(sizes.buffer_bytes / 4),
            subscriptions: Subscriptions::new(sizes, limits.subscriptions_a_connection),
            unknown_subnets: UnknownSubnets::default(),
            admitted: Vec::new(),
            windows: (0..subnets).map(|_| Window::new()).collect(),
            salts: (0..subnets).map(|_| Salts::new(clock::now())).collect(),
            unshared: Map::default(),
            unshared_count: 0,
            progress: vec![(Height::GENESIS, None, 0); subnets],
            is_stopping: false,
            is_draining: false,
        };
        Rc::new(Self { state: RefCell::new(state) })
    }

    /// Takes a turn whenever there is something to do, at the end of the thread's burst of work. It never returns.
    pub(crate) async fn run(
        &self,
        mut inputs: mpsc::UnboundedReceiver<Batch<Input>>,
        mut events: mpsc::UnboundedReceiver<Event>,
        pacer: &Pacer,
    ) {
        let (mut gathered, mut next_probe) = (Vec::new(), clock::now());
        loop {
            let deadline = self.state.borrow().deadline().map_or(next_probe, |due| due.min(next_probe));
            tokio::select! {
                Some(event) = events.recv() => gathered.push(event),
                Some(batch) = inputs.recv() => self.state.borrow_mut().receive(batch),
                () = sleep_until(clock::for_timers(deadline)) => {}
            }
            pacer.others_have_run().await;
            for _ in 0..inputs.len() {
                inputs.try_recv().into_iter().for_each(|batch| self.state.borrow_mut().receive(batch));
            }
            gathered.extend(std::iter::from_fn(|| events.try_recv().ok()));
            let now = clock::now();
            self.state.borrow_mut().turn(now, gathered.drain(..));
            if now >= next_probe {
                self.state.borrow_mut().each_second(now);
                next_probe = now + PROBE_INTERVAL;
            }
            self.state.borrow().clients.outboxes.flush(now);
        }
    }

    /// Refuses new requests from now on, closes the sessions that wait for nothing, and returns whether any are left.
    pub(crate) fn drain(&self, reason: &str) -> bool {
        let state = &mut *self.state.borrow_mut();
        state.is_draining = true;
        let Clients { sessions, outboxes, .. } = &state.clients;
        sessions
            .iter()
            .filter(|(_, session)| session.used.get() == 0 && session.salts == 0)
            .for_each(|(id, _)| outboxes.close(*id, reason));
        outboxes.flush(clock::now());
        !sessions.is_empty()
    }

    pub(crate) fn close_all(&self, reason: &str) {
        self.state.borrow().clients.outboxes.close_all(reason);
    }

    /// Returns once each connection thread has done all that it was told.
    pub(crate) async fn ask_threads(&self) -> Samples {
        let answers = self.state.borrow().clients.outboxes.ask_each();
        answers.await
    }

    /// Fails the readiness check from now on, and changes nothing else.
    pub(crate) fn give_notice(&self) {
        self.state.borrow_mut().is_stopping = true;
    }

    /// One subnet is enough, or a subnet's outage would take every gateway away from the others' users.
    pub(crate) fn is_ready(&self) -> bool {
        let state = self.state.borrow();
        !state.is_stopping && state.subnets_up().any(|is_up| is_up)
    }

    pub(crate) async fn metrics(&self, acceptor: &Acceptor) -> tess_server::Reply {
        let mut of_threads = self.ask_threads().await;
        *of_threads.entry("abandoned_dials_total".into()).or_default() += acceptor.abandoned();
        let state = self.state.borrow();
        let (counters, (feeds, subscribers)) = (&state.clients.counters, state.subscriptions.counts());
        let plain = [
            ("ready", u64::from(self.is_ready())),
            ("not_accepting_microseconds_total", acceptor.closed_time().as_micros() as u64),
            ("requests_under_way", state.budget.used() as u64),
            ("overloaded_total", counters.overloaded),
            ("calls_total", counters.calls),
            ("forged_calls_total", counters.forged_calls),
            ("reads_total", counters.reads),
            ("fetches_total", counters.fetches),
            ("feeds", feeds as u64),
            ("subscribers", subscribers as u64),
            ("feeds_refused_total", counters.feeds_refused),
            ("updates_total", counters.updates),
            ("lost_workers_total", counters.lost_workers),
        ];
        let of_subnet =
            |name: &'static str| move |(subnet, value)| (format!("{name}{{subnet=\"{subnet}\"}}"), value);
        let heights = state.progress.iter().map(|(height, ..)| height.0).enumerate().map(of_subnet("height"));
        let up = state.subnets_up().map(u64::from).enumerate().map(of_subnet("subnet_up"));
        let of_sources = |name: &'static str, value: fn(&SourceState) -> u64| {
            state.upstream.sources().map(move |source| {
                let (subnet, address) = (source.subnet, source.address().replace(['"', '\\', '\n'], ""));
                (format!("{name}{{subnet=\"{subnet}\",upstream=\"{address}\"}}"), value(source))
            })
        };
        let unreachable = of_sources("upstream_unreachable", |source| source.is_unreachable().into());
        let labelled =
            heights.chain(up).chain(unreachable).chain(of_sources("upstream_lies_total", SourceState::lies));
        let plain = plain
            .into_iter()
            .chain(tess_server::process::samples())
            .map(|(name, value)| (name.into(), value))
            .chain(of_threads);
        tess_server::metrics_page(
            plain.chain(labelled).map(|(name, value)| (format!("tess_gateway_{name}"), value)),
        )
    }
}

impl State {
    fn receive(&mut self, mut batch: Batch<Input>) {
        for input in batch.messages.drain(..) {
            match input {
                Input::Opened(session, subnet) => {
                    self.clients.sessions.insert(session, Session { subnet, ..Session::default() });
                }
                Input::Requests(session, requests) => requests.into_iter().for_each(|request| {
                    let Clients { interceptor, outboxes, .. } = &self.clients;
                    let respond = |response: &Response| outboxes.respond(session, response.clone());
                    if let Some(request) = interceptor.request(session, request, &respond) {
                        self.admit(session, request);
                    }
                }),
                Input::Full(session) => {
                    _ = self.clients.sessions.entry(session).and_modify(|it| it.is_full = true)
                }
                Input::Drained(session) => {
                    self.clients
                        .sessions
                        .entry(session)
                        .and_modify(|it| (it.is_full, it.unconfirmed_bytes) = (false, 0));
                    self.subscriptions.drained(clock::now(), session, &mut self.clients);
                }
                Input::Closed(session) => self.closed(session),
                Input::Samples(question, samples) => self.clients.outboxes.answer(question, samples),
                Input::Lost(thread) => self.lost(thread),
            }
        }
    }

    fn lost(&mut self, thread: usize) {
        let Clients { sessions, outboxes, counters, .. } = &mut self.clients;
        counters.lost_workers += 1;
        outboxes.lose(thread);
        let its_own = Vec::from_iter(sessions.keys().copied().filter(|it| outboxes.thread_of(*it) == thread));
        its_own.into_iter().for_each(|session| self.closed(session));
    }

    fn closed(&mut self, session: SessionId) {
        let calls = self.clients.sessions.remove(&session).into_iter().flat_map(|session| session.calls);
        self.calls.closed(clock::now(), session, calls.map(|(_, relayed)| relayed.permit));
        self.windows.iter_mut().for_each(|window| window.closed(session));
        self.clients.deliveries.closed(session);
        self.subscriptions.closed(session);
        self.unknown_subnets.closed(session);
    }

    fn deadline(&self) -> Option<Instant> {
        let now = clock::now();
        let deliveries = (!self.clients.deliveries.is_empty()).then_some(now + DELIVERY_POLL);
        let tree = self.salts.iter().filter_map(Salts::deadline).min();
        [deliveries, tree, self.calls.deadline(now), self.subscriptions.deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn run_subscriptions_timers(&mut self, now: Instant) {
        for ((session, tag), selection) in self.subscriptions.run_timers(now, &mut self.clients) {
            let own =
                self.clients.sessions.get(&session).filter(|_| self.check_serves(selection.subnet).is_ok());
            match own.and_then(|own| self.budget.take(session.origin, &own.used, selection.subnet, 1)) {
                Some(permit) => {
                    let kind = Kind::Shared(Purpose::FirstUpdate, Height::GENESIS);
                    self.admitted.push(Admitted { session, tag, selection, kind, permit, since: now });
                }
                None => self.subscriptions.send_if_due(now, (session, tag), &mut self.clients),
            }
        }
    }

    /// Handles all that has gathered. Answers come first, so that new reads find them in the cache.
    fn turn(&mut self, now: Instant, events: impl Iterator<Item = Event>) {
        let newest = self.upstream.network().subnet_ids().map(|subnet| self.upstream.newest(subnet));
        self.reads.cache.advance(now, newest);
        self.clients.deliveries.begin_turn(self.clients.outboxes.sent_bytes());
        events.for_each(|event| self.handle(now, event));
        self.calls.deliver(now, &mut self.clients);
        self.run_subscriptions_timers(now);
        for admitted in std::mem::take(&mut self.admitted) {
            if self.clients.sessions.contains_key(&admitted.session)
                && let Some(admitted) =
                    self.window(admitted.selection.subnet).push(admitted.session, admitted)
            {
                self.start(now, admitted);
            }
        }
        for subnet in 0..self.windows.len() {
            while let Some(admitted) = self.windows[subnet].pop() {
                self.start(now, admitted);
            }
        }
        self.answer_readers(now);
        while let Some(delivery) = self.clients.deliveries.pop() {
            match delivery {
                Delivery::Read(session, tag, proof, _permit) => {
                    self.clients.respond(session, Response::Read(tag, Ok(proof)))
                }
                Delivery::Update(session, tag) => {
                    self.subscriptions.deliver(now, (session, tag), &mut self.clients)
                }
            }
        }
        self.calls.forward(now, &mut self.clients, &self.upstream);
        for (subnet, salts) in (0..).map(SubnetId).zip(&mut self.salts) {
            salts
                .take_if_due(now)
                .into_iter()
                .for_each(|gathered| self.upstream.relay_time(subnet, gathered));
        }
    }

    fn window(&mut self, subnet: SubnetId) -> &mut Window<Admitted> {
        &mut self.windows[usize::from(subnet.0)]
    }

    fn answer_readers(&mut self, now: Instant) {
        for (Reader { session, tag, purpose, permit, .. }, selection, answer) in self.reads.drain_served() {
            match purpose {
                Purpose::Read => match answer {
                    Ok(proof) if !self.clients.deliveries.try_send(proof.witness.len()) => {
                        let bytes = proof.witness.len();
                        self.clients.deliver_later(Delivery::Read(session, tag, proof, permit), bytes);
                    }
                    answer => self.clients.respond(session, Response::Read(tag, answer)),
                },
                Purpose::NewestCertificate => {
                    let certificate = answer.ok().map(|proof| proof.certificate);
                    self.clients.respond(session, Response::Certificate(tag, certificate));
                }
                Purpose::FirstUpdate => {
                    self.subscriptions.first_update(
                        now,
                        (session, tag),
                        &selection,
                        answer,
                        &mut self.clients,
                        &self.upstream,
                    );
                }
            }
        }
    }

    fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Outcome(outcome) => {
                let header = &outcome.proof.certificate.header;
                self.reads.cache.note_outcome(outcome.session.origin, header.subnet, header.height);
                self.calls.push_outcome(outcome)
            }
            Event::Time(gathered, answer) => gathered.answer(answer, &mut self.clients),
            Event::SubnetListsRead(reading, is_complete) => {
                let is_absent = |subnet| is_complete && self.upstream.network().subnet(subnet).is_none();
                self.unknown_subnets.answer(reading, is_absent, &self.clients)
            }
            Event::Tenants(subnet, pages) => self.calls.shares(subnet).follow(&pages),
            Event::CallEnded(session, subnet, call, rejection) => {
                self.calls.shares(subnet).ended(call, session.origin, &rejection);
                self.calls.end(now, &mut self.clients, session, call, rejection)
            }
            Event::Fetched(selection, result) => {
                let (subnet, bytes) =
                    (selection.subnet, result.as_ref().map_or(0, |proof| proof.witness.len()));
                let slot =
                    self.reads.fetched(now, selection, result, &self.upstream, &mut self.clients.counters);
                slot.into_iter().for_each(|slot| self.window(subnet).release(slot, bytes));
            }
            Event::Update(selection, update) => {
                self.subscriptions.update(now, &selection, update, &mut self.clients, &self.upstream)
            }
            Event::Answered(number, response) => {
                let Some((session, subnet, slot, _permit)) = self.unshared.remove(&number) else { return };
                let bytes =
                    if let Some(Response::Read(_, Ok(proof))) = &response { proof.witness.len() } else { 0 };
                self.window(subnet).release(slot, bytes);
                match response {
                    Some(response) => self.clients.respond(session, response),
                    None => self.clients.outboxes.close(session, &Rejection::Unavailable.to_string()),
                }
            }
        }
    }

    /// Sends a request upstream, now that the window has room for it.
    fn start(&mut self, now: Instant, Admitted { session, tag, selection, kind, permit, since }: Admitted) {
        let (number, subnet) = (self.unshared_count, selection.subnet);
        let window = &mut self.windows[usize::from(subnet.0)];
        let bytes_min = if matches!(kind, Kind::Ask(Question::Status)) { STATUS_BYTES } else { 0 };
        let bytes_max = possible_bytes(&selection.ranges);
        match kind {
            // Otherwise the requests for a subnet that has stopped would each wait out all those ahead of them.
            _ if now >= since + READ_TIMEOUT => return self.give_up(session, tag, &kind),
            Kind::Shared(purpose, height_min) => {
                let (reader, occupy) = (Reader { session, tag, purpose, height_min, since, permit }, || {
                    window.occupy(session.origin, 0, bytes_max)
                });
                return self.reads.read(
                    now,
                    Arc::new(selection),
                    reader,
                    occupy,
                    &self.upstream,
                    &mut self.clients.counters,
                );
            }
            Kind::Page(ReadAt::Retained { min }, reader) => {
                let min = self.reads.cache.floor(session.origin, subnet, min);
                self.upstream.query(number, tag, selection, ReadAt::Retained { min }, reader);
            }
            Kind::Page(at, reader) => self.upstream.query(number, tag, selection, at, reader),
            Kind::Ask(question) => self.upstream.ask(number, tag, subnet, question),
        }
        self.unshared
            .insert(number, (session, subnet, window.occupy(session.origin, bytes_min, bytes_max), permit));
        self.unshared_count += 1;
    }

    fn give_up(&mut self, session: SessionId, tag: Tag, kind: &Kind) {
        let why = Rejection::Unavailable;
        let refusal = match kind {
            Kind::Shared(Purpose::Read, _) | Kind::Page(..) => Response::Read(tag, Err(why)),
            Kind::Shared(Purpose::FirstUpdate, _) => {
                self.subscriptions.unsubscribe((session, tag));
                Response::Update(tag, Err(why))
            }
            Kind::Ask(Question::Status) => return self.clients.outboxes.close(session, &why.to_string()),
            Kind::Shared(Purpose::NewestCertificate, _) | Kind::Ask(_) => Response::Certificate(tag, None),
        };
        self.clients.respond(session, refusal);
    }

    /// Lets what the accounts have used fade, notes which subnets have shown a new height, and asks the others for one.
    fn each_second(&mut self, now: Instant) {
        while self.progress.len() < self.upstream.network().subnets.len() {
            tracing::info!(subnet = self.progress.len(), "serving a subnet that has been added");
            self.budget.add_subnet();
            self.calls.add_subnet();
            self.windows.push(Window::new());
            self.salts.push(Salts::new(now));
            self.progress.push((Height::GENESIS, None, 0));
        }
        // Readings begin only here, so that clients' requests cannot cause more than one a second.
        if let Some(reading) = self.unknown_subnets.begin_reading() {
            self.upstream.read_subnet_lists(reading);
        }
        self.budget.sweep();
        self.reads.cache.sweep();
        self.calls.sweep(now);
        self.windows.iter_mut().for_each(Window::sweep);
        self.subscriptions.sweep(now, &self.clients);
        for (subnet, progress) in self.upstream.network().subnet_ids().zip(&mut self.progress) {
            self.upstream.keep_time(subnet);
            if let Some(ranges) = self.calls.shares(subnet).sweep(now) {
                self.upstream.read_tenants(subnet, ranges);
            }
            match self.upstream.newest(subnet) {
                newest if newest > progress.0 => *progress = (newest, Some(now), 0),
                _ => {
                    progress.2 += 1;
                    self.upstream.probe(subnet);
                }
            }
        }
    }

    /// New requests for such a subnet are refused at once. That tells clients to wait and not to dial elsewhere, and
    /// leaves no backlog of copies for when it is back.
    fn has_stalled(&self, subnet: SubnetId) -> bool {
        let (height, _, probes) = self.progress[usize::from(subnet.0)];
        probes >= PROBES_TO_STALL && self.upstream.newest(subnet) == height
    }

    fn subnets_up(&self) -> impl Iterator<Item = bool> {
        let subnets = self.upstream.network().subnet_ids().zip(&self.progress);
        subnets.map(|(subnet, (height, rose, _))| {
            self.upstream.newest(subnet) > *height || rose.is_some_and(|rose| clock::now() - rose < UP_FOR)
        })
    }
}
