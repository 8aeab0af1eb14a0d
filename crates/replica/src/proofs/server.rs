//! Takes requests for proofs, and shares the state's spare time between their connections.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_protocol::api::{self, Query, ReadAt, Rejection, Request, Response, Tag};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{FRAME_BYTES_MAX, READ_BYTES_MAX};
use tess_protocol::{CellId, Height, Proof, SubnetId, TenantId, Time};

use super::backlog::{Backlog, CHUNK_MEMORY_BYTES, PendingRead, Place, request_memory_bytes};
use super::metrics::{Counts, ProofMetrics};
use super::prover::Prover;
use super::retained::RetainedHeights;
use super::{Clients, Notice, Progress, ProofInput, Proofs, Room};
use crate::ConnectionId;
use crate::status::reason;
use crate::workers::SharedState;

/// Replicas certify a height within moments of each other, so a read that is just ahead waits this long for it.
const HEIGHT_TIMEOUT: Duration = Duration::from_millis(120);
/// A height that is further ahead than this cannot come in time, so it is refused at once.
const HEIGHTS_AHEAD_MAX: u64 = 16;

/// The memory for all connections' requests. One may take a sixteenth of what is free, and always has the minimum.
const MEMORY_BYTES: usize = 32 << 20;
const CONNECTION_MEMORY_BYTES_MIN: usize = 8 << 10;

/// A connection is served until it has cost this much, and then queues again.
const QUANTUM_BYTES: usize = 32 << 10;

/// Keeps a response within a frame, even if every chunk holds the largest reply.
const PROOF_CHUNKS_MAX: usize = 128;

/// Answers reads and subscriptions, and proves outcomes.
///
/// A proof is made only when its connection has room for it, so nothing is made for a client that has stopped reading
/// or has gone. Connections take turns by start-time fair queueing on the bytes that they have had proved.
pub(crate) struct ProofServer {
    subnet: SubnetId,
    state: SharedState,
    progress: Progress,
    operator_nonce: KeyRange,
    backlogs: BTreeMap<ConnectionId, Backlog>,
    memory_bytes: usize,
    /// The connections that have work, by the virtual time at which they may start.
    queue: BTreeSet<(u128, ConnectionId)>,
    virtual_time: u128,
    /// Whether the last poll found the state in use.
    waits_for_state: bool,
    /// Reads that wait for a height to be certified or retained, by when they stop waiting and then by arrival.
    deferred: BTreeMap<(Time, u64), (ConnectionId, PendingRead)>,
    deferrals: u64,
    /// The connections that have subscriptions, each with the time at which it needs a sweep.
    subscribers: BTreeMap<ConnectionId, Time>,
    sweep_timers: BTreeSet<(Time, ConnectionId)>,
    retained: RetainedHeights,
    /// Refusals, which need no turn and leave with the next poll.
    refusals: Vec<(ConnectionId, Response)>,
    counts: Counts,
    metrics: ProofMetrics,
}

impl Proofs for ProofServer {
    fn handle(&mut self, now: Time, input: ProofInput) {
        match input {
            ProofInput::Request(connection, request) => self.on_request(now, connection, request),
            ProofInput::Drained(connection) if self.backlogs.contains_key(&connection) => {
                self.update(connection, |backlog| {
                    if backlog.place == Place::Blocked {
                        backlog.place = Place::Idle;
                    }
                });
            }
            ProofInput::Drained(_) => {}
            ProofInput::Closed(connection) => self.forget(connection),
            ProofInput::Notice(notice) => self.on_notice(notice),
        }
    }

    fn poll(&mut self, now: Time, waker: &Waker, clients: &mut dyn Clients) {
        self.refusals.drain(..).for_each(|(connection, refusal)| clients.respond(connection, refusal));
        self.fire_timers(now);
        self.waits_for_state = false;
        if !self.queue.is_empty() || self.retained.next_expiry() <= now {
            match self.state.clone().try_turn(waker) {
                Some(turn) => {
                    let newest = turn.newest_certificate(self.progress.certificate);
                    self.take_turn(now, Prover { turn, newest, cost_bytes: 0 }, clients);
                }
                None => self.waits_for_state = true,
            }
        }
        self.counts.queued_bytes = self.memory_bytes as u64;
        self.metrics.publish(&self.counts);
    }

    fn deadline(&self) -> Time {
        if !self.refusals.is_empty() {
            return Time(0);
        }
        let needs_state = if self.queue.is_empty() { self.retained.next_expiry() } else { Time(0) };
        let deferred = self.deferred.first_key_value().map(|((until, _), _)| *until);
        let sweep = self.sweep_timers.first().map(|(at, _)| *at);
        [deferred, sweep, (!self.waits_for_state).then_some(needs_state)]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(Time::NEVER)
    }
}

impl ProofServer {
    pub(crate) fn new(
        subnet: SubnetId,
        operator: PublicKey,
        state: SharedState,
        metrics: ProofMetrics,
    ) -> Self {
        Self {
            subnet,
            state,
            progress: Progress::default(),
            operator_nonce: KeyRange::only(keys::nonce(
                CellId::manager(subnet, TenantId::OPERATOR),
                &operator,
            )),
            backlogs: BTreeMap::new(),
            memory_bytes: 0,
            queue: BTreeSet::new(),
            virtual_time: 0,
            waits_for_state: false,
            deferred: BTreeMap::new(),
            deferrals: 0,
            subscribers: BTreeMap::new(),
            sweep_timers: BTreeSet::new(),
            retained: RetainedHeights::default(),
            refusals: Vec::new(),
            counts: Counts::default(),
            metrics,
        }
    }

    fn certified(&self) -> Height {
        self.progress.certificate.map_or(Height::GENESIS, |certificate| certificate.header.height)
    }

    fn serves(&self, now: Time, ranges: &[KeyRange]) -> bool {
        let is_operators =
            self.progress.serves_operator && ranges == std::slice::from_ref(&self.operator_nonce);
        now < self.progress.serving_until || is_operators
    }

    /// Changes a connection's backlog. Every change goes through here, which keeps the totals, the queue and the timers true.
    fn update<T>(&mut self, connection: ConnectionId, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let backlog = self.backlogs.entry(connection).or_default();
        let (bytes, subscriptions) = (backlog.memory_bytes(), backlog.subscriptions.len());
        let result = change(backlog);
        self.memory_bytes = self.memory_bytes - bytes + backlog.memory_bytes();
        if backlog.place == Place::Idle && backlog.has_work() {
            (backlog.place, backlog.next_start) = (Place::Queued, backlog.next_start.max(self.virtual_time));
            self.queue.insert((backlog.next_start, connection));
        }
        if subscriptions + backlog.subscriptions.len() > 0 {
            self.counts.subscriptions =
                self.counts.subscriptions - subscriptions as u64 + backlog.subscriptions.len() as u64;
            self.subscribers.remove(&connection).map(|at| self.sweep_timers.remove(&(at, connection)));
            if backlog.subscriptions.len() > 0 {
                let at = backlog.subscriptions.timer().unwrap_or(Time::NEVER);
                self.subscribers.insert(connection, at);
                self.sweep_timers.insert((at, connection));
            }
        }
        result
    }

    fn forget(&mut self, connection: ConnectionId) {
        if self.backlogs.contains_key(&connection) {
            let forgotten = self.update(connection, std::mem::take);
            self.queue.remove(&(forgotten.next_start, connection));
            self.backlogs.remove(&connection);
        }
    }

    fn has_memory(&self, connection: ConnectionId, bytes: usize) -> bool {
        let held = self.backlogs.get(&connection).map_or(0, Backlog::memory_bytes);
        held + bytes <= CONNECTION_MEMORY_BYTES_MIN.max(MEMORY_BYTES.saturating_sub(self.memory_bytes) / 16)
    }

    fn on_notice(&mut self, Notice { progress, outcomes }: Notice) {
        let is_news = std::mem::replace(&mut self.progress, progress) != progress;
        for chunks in outcomes.chunk_by(|a, b| a.0 == b.0) {
            // A client that is owed more than it may queue hears nothing of the rest, and sends those calls again.
            if self.has_memory(chunks[0].0, CHUNK_MEMORY_BYTES) {
                self.update(chunks[0].0, |backlog| {
                    backlog.outcomes.extend(chunks.iter().map(|(_, chunk)| *chunk))
                });
            }
        }
        if is_news {
            let certified = self.certified();
            let has_come = |read: &PendingRead| height_min(read.at) <= certified;
            let due: Vec<_> = self.deferred.extract_if(.., |_, (_, read)| has_come(read)).collect();
            due.into_iter().for_each(|(_, (connection, read))| self.resume(connection, read));
            for connection in self.subscribers.keys().copied().collect::<Vec<_>>() {
                self.update(connection, |backlog| backlog.subscriptions.start_sweep());
            }
        }
    }

    fn on_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        match request {
            Request::Read(tag, api::Read { height_min, ranges }) => {
                let query = Query { subnet: self.subnet, at: ReadAt::Newest { min: height_min }, ranges };
                self.on_query(now, connection, tag, query);
            }
            Request::Query(tag, query) => self.on_query(now, connection, tag, query),
            Request::Subscribe(tag, asked) => {
                let is_full = self.update(connection, |backlog| {
                    backlog.subscriptions.remove(tag);
                    backlog.subscriptions.is_full()
                });
                let checked = self.check(now, connection, asked.subnet, asked.height_min, &asked.ranges);
                match checked.and(if is_full { Err(Rejection::Overloaded) } else { Ok(()) }) {
                    Ok(()) => self.update(connection, |it| {
                        it.subscriptions.insert(now, now + HEIGHT_TIMEOUT, tag, asked)
                    }),
                    Err(why) => self.refuse(connection, Response::Update(tag, Err(why))),
                }
            }
            Request::Unsubscribe(tag) => self.update(connection, |backlog| backlog.subscriptions.remove(tag)),
            _ => debug_assert!(false, "{request:?} needs no proof"),
        }
    }

    fn on_query(
        &mut self,
        now: Time,
        connection: ConnectionId,
        tag: Tag,
        Query { subnet, at, ranges }: Query,
    ) {
        self.counts.reads += 1;
        if let Err(why) = self.check(now, connection, subnet, height_min(at), &ranges) {
            return self.refuse(connection, Response::Read(tag, Err(why)));
        }
        let (bytes, read) = (request_memory_bytes(&ranges), PendingRead { tag, at, ranges });
        let is_early = height_min(at) > self.certified();
        self.update(connection, |backlog| backlog.read_memory_bytes += bytes);
        if is_early {
            self.defer(now + HEIGHT_TIMEOUT, connection, read)
        } else {
            self.resume(connection, read)
        }
    }

    fn check(
        &self,
        now: Time,
        connection: ConnectionId,
        subnet: SubnetId,
        seen: Height,
        ranges: &[KeyRange],
    ) -> Result<(), Rejection> {
        if subnet != self.subnet {
            Err(Rejection::WrongSubnet(self.subnet))
        } else if !self.serves(now, ranges) {
            Err(Rejection::Unavailable)
        } else if api::is_too_large(ranges) {
            Err(Rejection::ReadTooLarge)
        } else if seen.above(self.certified()) > HEIGHTS_AHEAD_MAX {
            Err(Rejection::Stale { at: self.certified(), seen })
        } else if !self.has_memory(connection, request_memory_bytes(ranges)) {
            Err(Rejection::Overloaded)
        } else {
            Ok(())
        }
    }

    fn refuse(&mut self, connection: ConnectionId, refusal: Response) {
        self.count(&refusal);
        self.refusals.push((connection, refusal));
    }

    fn count(&mut self, response: &Response) {
        match response {
            Response::Read(_, Err(why)) | Response::Update(_, Err(why)) => {
                *self.counts.refusals.entry(reason(why)).or_default() += 1;
            }
            Response::Outcomes(proof) | Response::Read(_, Ok(proof)) | Response::Update(_, Ok(proof)) => {
                self.counts.proof_bytes += proof.witness.len() as u64;
                self.counts.updates += u64::from(matches!(response, Response::Update(..)));
            }
            _ => {}
        }
    }

    fn defer(&mut self, until: Time, connection: ConnectionId, read: PendingRead) {
        self.deferrals += 1;
        self.deferred.insert((until, self.deferrals), (connection, read));
    }

    /// Queues a read whose memory is already counted, unless its connection has closed since.
    fn resume(&mut self, connection: ConnectionId, read: PendingRead) {
        if self.backlogs.contains_key(&connection) {
            self.update(connection, |backlog| backlog.reads.push_back(read));
        }
    }

    fn fire_timers(&mut self, now: Time) {
        while let Some(entry) = self.deferred.first_entry().filter(|entry| entry.key().0 <= now) {
            let (connection, read) = entry.remove();
            self.resume(connection, read);
        }
        while let Some(&(_, connection)) = self.sweep_timers.first().filter(|(at, _)| *at <= now) {
            self.update(connection, |backlog| backlog.subscriptions.start_sweep());
        }
    }

    fn take_turn(&mut self, now: Time, mut prover: Prover, clients: &mut dyn Clients) {
        self.retained.expire(now, &mut prover.turn);
        while !prover.is_turn_over()
            && let Some((start, connection)) = self.queue.pop_first()
        {
            self.virtual_time = start;
            self.serve(now, connection, &mut prover, clients);
        }
    }

    /// Serves one connection for a quantum.
    fn serve(&mut self, now: Time, connection: ConnectionId, prover: &mut Prover, clients: &mut dyn Clients) {
        let cost_factor = match clients.room(connection) {
            Room::Free { cost_factor } => cost_factor,
            Room::Full => return self.update(connection, |backlog| backlog.place = Place::Blocked),
            Room::Closed => return self.forget(connection),
        };
        // A new connection first pays for a quantum, so that opening connections is no way to get ahead of the others.
        let is_new = self.update(connection, |backlog| !std::mem::replace(&mut backlog.has_queued, true));
        let cost_bytes =
            if is_new { QUANTUM_BYTES } else { self.prove_quantum(now, connection, prover, clients) };
        self.update(connection, |backlog| {
            backlog.next_start += cost_bytes as u128 * u128::from(cost_factor);
            backlog.place = Place::Idle;
        });
    }

    /// Returns what it cost.
    fn prove_quantum(
        &mut self,
        now: Time,
        connection: ConnectionId,
        prover: &mut Prover,
        clients: &mut dyn Clients,
    ) -> usize {
        let began = prover.cost_bytes;
        prover.prefetch(self.backlogs[&connection].reads.iter().flat_map(|read| &read.ranges));
        loop {
            if let Some(response) = self.prove_next(now, connection, prover) {
                self.count(&response);
                clients.respond(connection, response);
            }
            let has_time = prover.cost_bytes - began < QUANTUM_BYTES && !prover.is_turn_over();
            if !has_time || !self.backlogs[&connection].has_work() {
                return prover.cost_bytes - began;
            }
        }
    }

    /// Outcomes come first, because a call is not saved until its client has one.
    fn prove_next(&mut self, now: Time, connection: ConnectionId, prover: &mut Prover) -> Option<Response> {
        let serving = prover.newest.filter(|_| now < self.progress.serving_until);
        let (read, response) = self.update(connection, |backlog| {
            if !backlog.outcomes.is_empty() {
                return (None, prove_outcomes(backlog, prover).map(Response::Outcomes));
            }
            let prefers_sweep = backlog.last_served_read && backlog.subscriptions.is_sweeping();
            let read = backlog.reads.pop_front_if(|_| !prefers_sweep);
            backlog.last_served_read = read.is_some();
            let Some(read) = read else {
                let update = backlog.subscriptions.step(now, serving, prover);
                return (None, update.map(|(tag, update)| Response::Update(tag, update)));
            };
            backlog.read_memory_bytes -= request_memory_bytes(&read.ranges);
            (Some(read), None)
        });
        response.or_else(|| self.answer(now, connection, read?, prover))
    }

    /// Rule H3. A read is never answered from below the height that its client has seen.
    fn answer(
        &mut self,
        now: Time,
        connection: ConnectionId,
        read: PendingRead,
        prover: &mut Prover,
    ) -> Option<Response> {
        let certificate = match (prover.newest.filter(|_| self.serves(now, &read.ranges)), read.at) {
            (None, _) => Err(Rejection::Unavailable),
            (Some(newest), at) if newest.header.height < height_min(at) => {
                Err(Rejection::Stale { at: newest.header.height, seen: height_min(at) })
            }
            (Some(newest), ReadAt::Newest { .. }) => Ok(newest),
            (Some(newest), ReadAt::Exactly(height)) => {
                let found =
                    Some(newest).filter(|it| it.header.height == height).or(self.retained.exactly(height));
                found.filter(|it| prover.turn.holds(it)).ok_or(Rejection::HeightNotRetained(height))
            }
            (Some(newest), ReadAt::Retained { min }) => {
                match self.retained.at_least(now, min, newest, &mut prover.turn) {
                    Ok(retained) => Ok(retained),
                    Err(until) => {
                        self.update(connection, |it| {
                            it.read_memory_bytes += request_memory_bytes(&read.ranges)
                        });
                        self.defer(until, connection, read);
                        return None;
                    }
                }
            }
        };
        let prove = |certificate| {
            prover.prove(certificate, &read.ranges, READ_BYTES_MAX).ok_or(Rejection::Unavailable)
        };
        Some(Response::Read(read.tag, certificate.and_then(prove)))
    }
}

/// The height that must be certified before a read can be answered.
fn height_min(at: ReadAt) -> Height {
    match at {
        ReadAt::Newest { min } | ReadAt::Retained { min } => min,
        ReadAt::Exactly(_) => Height::GENESIS,
    }
}

/// While the state is being replaced there is no proof, and the client sends its calls again.
fn prove_outcomes(backlog: &mut Backlog, prover: &mut Prover) -> Option<Proof> {
    let chunks = std::iter::from_fn(|| backlog.outcomes.pop_first()).take(PROOF_CHUNKS_MAX);
    let ranges: Vec<_> = chunks.map(|it| KeyRange::only(keys::outcome_chunk(it.height, it.number))).collect();
    prover.prefetch(ranges.iter());
    prover.prove(prover.newest?, &ranges, FRAME_BYTES_MAX * 3 / 4)
}
