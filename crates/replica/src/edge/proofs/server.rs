//! Takes requests for proofs, and shares time and memory between their accounts.
//!
//! **`proofs.fair`.** A proof is made only when its connection is open and has read what it was sent.
//! Accounts take turns by the bytes that they have had proved. Their waiting requests, subscriptions and
//! outcomes share 32 MiB, beyond 8 KiB for each connection.
//!
//! When that is full, the account that holds most gives some up: its newest reads or its largest
//! subscriptions are refused with `Overloaded`. If what it holds is mostly outcomes, its connection is
//! closed, so that the client knows to send those calls again.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_fair::{Cost, FairQueue};
use tess_protocol::api::{self, Query, ReadAt, Rejection, Request, Response, Tag};
use tess_protocol::epoch::EpochConfig;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{CONNECTION_SUBSCRIPTIONS_MAX, FRAME_BYTES_MAX, READ_BYTES_MAX};
use tess_protocol::{CellId, Height, Proof, SubnetId, TenantId, Time};
use tess_state::{Error, PathPrefetcher};

use super::backlog::{Backlog, PendingRead, Place, height_min};
use super::cold_proofs::{ColdProofs, Finished, Proved};
use super::metrics::{Counts, ProofMetrics};
use super::prover::Prover;
use super::recent::RecentProofs;
use super::retained::{Reader, RetainedHeights};
use super::subscriptions::{Look, Visited};
use super::times::AwaitedTrees;
use super::{Clients, EarlyOutcomes, Notice, Progress, ProofInput, Proofs, Room};
use crate::ConnectionId;
use crate::status::reason;
use crate::workers::{CertifiedVersion, SharedState, lock};

/// Replicas certify a height within moments of each other, so a read that is just ahead waits this long for it.
const HEIGHT_TIMEOUT: Duration = Duration::from_millis(120);
/// A height that is further ahead than this cannot come in time, so it is refused at once.
const HEIGHTS_AHEAD_MAX: u64 = 16;

/// The memory for all connections' requests. It is charged in whole steps, so a connection always has the first.
const MEMORY_BYTES: usize = 32 << 20;
const MEMORY_STEP_BYTES: usize = 8 << 10;

/// A connection is served until it has cost this much, and then queues again.
const QUANTUM_BYTES: usize = 32 << 10;
/// What a turn is charged before it begins, besides the bytes that it proves.
const TURN_COST: Cost = Cost { work: 1 << 10, bytes: 0 };

/// A proof that needed the disk is charged so many times its usual cost.
const COLD_COST_FACTOR: u64 = 8;

const OUTCOMES_LOST: &str = "this node cannot send the outcomes of your calls; send the same bytes again";

/// Keeps a response within a frame, even if every chunk holds the largest reply.
const PROOF_CHUNKS_MAX: usize = 128;

/// Answers reads and subscriptions, and proves outcomes.
///
/// A proof is made only when its connection has room for it, so nothing is made for a client that has stopped reading
/// or has gone. Accounts take turns by the bytes that they have had proved.
pub(crate) struct ProofServer {
    subnet: SubnetId,
    state: SharedState,
    progress: Progress,
    backlogs: BTreeMap<ConnectionId, Backlog>,
    /// The connections that have work.
    queue: FairQueue<ConnectionId>,
    /// The connections that hold memory. It is never served, and tells only who must give some up.
    holders: FairQueue<ConnectionId>,
    /// Those that `holders` has dropped, and that have yet to do so.
    overdrawn: Vec<ConnectionId>,
    /// The connections that wait for a new height or for a time.
    waiting: BTreeMap<ConnectionId, Time>,
    timers: BTreeSet<(Time, ConnectionId)>,
    retained: RetainedHeights,
    recent: RecentProofs,
    /// Kept only for its memory.
    prefetcher: PathPrefetcher,
    cold: ColdProofs,
    trees: AwaitedTrees,
    early: Option<EarlyOutcomes>,
    /// Refusals, which need no turn and leave with the next poll.
    refusals: Vec<(ConnectionId, Response)>,
    /// Connections whose outcomes have been dropped, which the next poll closes.
    closing: Vec<ConnectionId>,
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
            ProofInput::Notice(notice) => {
                self.retained.end_costly(now, &self.state.versions);
                self.on_notice(notice)
            }
        }
        while let Some(connection) = self.overdrawn.pop() {
            match self.update(connection, Backlog::shed) {
                Some(refusals) => refusals.into_iter().for_each(|refusal| self.refuse(connection, refusal)),
                None => self.close(connection),
            }
        }
    }

    fn poll(&mut self, now: Time, waker: &Waker, clients: &mut dyn Clients) {
        self.refusals.drain(..).for_each(|(connection, refusal)| clients.respond(connection, refusal));
        self.closing.drain(..).for_each(|connection| clients.close(connection, OUTCOMES_LOST));
        while let Some(&(_, connection)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.update(connection, |backlog| backlog.on_timer(now));
        }
        self.early.take().into_iter().for_each(|early| early.send(&self.state, clients));
        self.retained.expire(now);
        self.send_cold_proofs(now, waker, clients);
        if now >= self.trees.deadline() {
            let newest = self.state.newest_certified(self.progress.certificate);
            self.trees.answer(now, Prover { newest, ..Prover::default() }, clients);
        }
        if !self.queue.is_empty() {
            let newest = self.state.newest_certified(self.progress.certificate);
            let mut prover =
                Prover { newest, cost_bytes: 0, prefetcher: std::mem::take(&mut self.prefetcher) };
            self.take_turn(now, &mut prover, clients);
            self.prefetcher = prover.prefetcher;
        }
        self.counts.records_read = *lock(&self.state.records_read);
        self.metrics.publish(&self.counts);
    }

    fn deadline(&self) -> Time {
        if !self.refusals.is_empty() || !self.closing.is_empty() || self.early.is_some() {
            return Time(0);
        }
        let needs_state = if self.queue.is_empty() { self.retained.next_expiry() } else { Time(0) };
        let timer = self.timers.first().map_or(Time::NEVER, |(at, _)| *at);
        timer.min(needs_state).min(self.trees.deadline())
    }
}

impl ProofServer {
    pub(crate) fn new(subnet: SubnetId, state: SharedState, metrics: ProofMetrics) -> Self {
        Self {
            subnet,
            cold: ColdProofs::new(state.proof_loader.clone()),
            state,
            progress: Progress::default(),
            backlogs: BTreeMap::new(),
            queue: FairQueue::new(usize::MAX),
            holders: FairQueue::new(MEMORY_BYTES),
            overdrawn: Vec::new(),
            waiting: BTreeMap::new(),
            timers: BTreeSet::new(),
            retained: RetainedHeights::default(),
            recent: RecentProofs::default(),
            prefetcher: PathPrefetcher::default(),
            trees: AwaitedTrees::default(),
            early: None,
            refusals: Vec::new(),
            closing: Vec::new(),
            counts: Counts::default(),
            metrics,
        }
    }

    fn certified(&self) -> Height {
        self.progress.certificate.map_or(Height::GENESIS, |certificate| certificate.header.height)
    }

    /// Rule `reads.fresh`. Whoever asks for a later page has chosen its height, and so its age.
    fn serves(&self, now: Time, at: ReadAt, ranges: &[KeyRange]) -> bool {
        let until = match at {
            ReadAt::Newest { .. } | ReadAt::Retained { .. } => self.progress.fresh_until,
            ReadAt::Exactly(_) | ReadAt::AnyAge { .. } => self.progress.serving_until,
        };
        let is_of_epoch = || matches!(at, ReadAt::Exactly(_)) && ranges == [KeyRange::only(EpochConfig::KEY)];
        now < until
            || self.progress.serves_operator && self.is_operators_nonce(ranges)
            || self.progress.has_no_seat && is_of_epoch()
    }

    /// Whether this reads only one key's nonce for the operator's manager. The governors can change whose calls that takes.
    fn is_operators_nonce(&self, ranges: &[KeyRange]) -> bool {
        let ([range], manager) = (ranges, CellId::manager(self.subnet, TenantId::OPERATOR)) else {
            return false;
        };
        let nonce_of = |key: &[u8; 32]| KeyRange::only(keys::nonce(manager, &PublicKey(*key)));
        range.start.last_chunk().is_some_and(|key| *range == nonce_of(key))
    }

    /// Changes a connection's backlog. Every change goes through here, which keeps the totals, the queues and the timers true.
    fn update<T>(&mut self, connection: ConnectionId, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let backlog = self.backlogs.entry(connection).or_default();
        let (bytes, subscriptions, timer) =
            (backlog.memory_bytes(), backlog.subscriptions.len(), backlog.timer());
        let result = change(backlog);
        let Counts { queued_bytes, subscriptions: total, .. } = &mut self.counts;
        *queued_bytes = *queued_bytes - bytes as u64 + backlog.memory_bytes() as u64;
        *total = *total - subscriptions as u64 + backlog.subscriptions.len() as u64;
        if backlog.place == Place::Idle && backlog.has_work() {
            backlog.place = Place::Queued;
            drop(self.queue.push(&connection.path(), connection, TURN_COST));
        }
        if timer != backlog.timer() {
            self.waiting.remove(&connection).map(|at| self.timers.remove(&(at, connection)));
            self.waiting.extend(backlog.timer().map(|at| (connection, at)));
            self.timers.extend(backlog.timer().map(|at| (at, connection)));
        }
        let bytes = backlog.memory_bytes() / MEMORY_STEP_BYTES * MEMORY_STEP_BYTES;
        if std::mem::replace(&mut backlog.charged_bytes, bytes) != bytes {
            self.holders.extract(&connection.path(), |_| true);
            let cost = Some(Cost { work: 0, bytes }).filter(|_| bytes > 0);
            for dropped in
                cost.into_iter().flat_map(|cost| self.holders.push(&connection.path(), connection, cost))
            {
                self.backlogs.entry(dropped).and_modify(|backlog| backlog.charged_bytes = 0);
                self.overdrawn.push(dropped);
            }
        }
        result
    }

    fn forget(&mut self, connection: ConnectionId) {
        if self.backlogs.contains_key(&connection) {
            self.update(connection, std::mem::take);
            self.backlogs.remove(&connection);
            self.queue.extract(&connection.path(), |_| true);
            self.holders.extract(&connection.path(), |_| true);
            self.overdrawn.retain(|overdrawn| *overdrawn != connection);
        }
    }

    fn close(&mut self, connection: ConnectionId) {
        self.forget(connection);
        self.closing.push(connection);
    }

    fn on_notice(&mut self, Notice { progress, outcomes, trees, early }: Notice) {
        self.early = early.or(self.early.take());
        self.trees.notice(trees);
        for chunks in outcomes.chunk_by(|a, b| a.0 == b.0) {
            self.update(chunks[0].0, |backlog| {
                backlog.outcomes.extend(chunks.iter().map(|(_, chunk)| *chunk))
            });
        }
        if std::mem::replace(&mut self.progress, progress) != progress {
            let certified = self.certified();
            for connection in Vec::from_iter(self.waiting.keys().copied()) {
                self.update(connection, |backlog| backlog.on_progress(certified));
            }
        }
    }

    fn on_request(&mut self, now: Time, connection: ConnectionId, request: Request) {
        match request {
            Request::Read(tag, api::Read { height_min, ranges }) => {
                let query = Query { subnet: self.subnet, at: ReadAt::Newest { min: height_min }, ranges };
                self.on_query(now, connection, tag, query, connection.origin.digest());
            }
            Request::Query(tag, query) => {
                self.on_query(now, connection, tag, query, connection.origin.digest())
            }
            Request::QueryFor(tag, query, reader) => self.on_query(now, connection, tag, query, reader),
            Request::Subscribe(tag, asked) => {
                let is_full = self.update(connection, |backlog| {
                    backlog.subscriptions.remove(tag);
                    // A gateway's connection carries a crowd, so only its share of the memory bounds it.
                    backlog.subscriptions.len() >= CONNECTION_SUBSCRIPTIONS_MAX && !connection.origin.is_named
                });
                let at = ReadAt::Newest { min: asked.height_min };
                let checked = self.check(now, asked.subnet, at, &asked.ranges);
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
        reader: u16,
    ) {
        self.counts.reads += 1;
        if let Err(why) = self.check(now, subnet, at, &ranges) {
            return self.refuse(connection, Response::Read(tag, Err(why)));
        }
        let until = (height_min(at) > self.certified()).then_some(now + HEIGHT_TIMEOUT);
        self.update(connection, |backlog| backlog.push_read(PendingRead { tag, at, reader, ranges }, until));
    }

    fn check(&self, now: Time, subnet: SubnetId, at: ReadAt, ranges: &[KeyRange]) -> Result<(), Rejection> {
        let seen = height_min(at);
        if subnet != self.subnet {
            Err(Rejection::WrongSubnet(self.subnet))
        } else if !self.serves(now, at, ranges) {
            Err(Rejection::Unavailable)
        } else if api::is_too_large(ranges) {
            Err(Rejection::ReadTooLarge)
        } else if seen.above(self.certified()) > HEIGHTS_AHEAD_MAX {
            Err(Rejection::Stale { at: self.certified(), seen })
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

    fn send_cold_proofs(&mut self, now: Time, waker: &Waker, clients: &mut dyn Clients) {
        for Finished { connection, proved, cost_bytes } in self.cold.take_finished(waker) {
            self.queue.charge(&connection.path(), COLD_COST_FACTOR * cost_bytes as u64);
            let response = match proved {
                _ if !self.backlogs.contains_key(&connection) => None,
                Proved::Read(tag, proof) => Some(Response::Read(tag, proof.or(Err(Rejection::Unavailable)))),
                Proved::Subscription(load, look) => {
                    self.update(connection, |it| it.subscriptions.loaded(now, load, look))
                }
            };
            if let Some(response) = response {
                self.count(&response);
                clients.respond(connection, response);
            }
        }
        for connection in self.cold.take_stalled() {
            if self.backlogs.contains_key(&connection) {
                self.update(connection, Backlog::resume);
            }
        }
    }

    fn take_turn(&mut self, now: Time, prover: &mut Prover, clients: &mut dyn Clients) {
        while !prover.is_turn_over()
            && let Some(connection) = self.queue.pop()
        {
            match clients.room(connection) {
                Room::Free => self.serve(now, connection, prover, clients),
                Room::Full => self.update(connection, |backlog| backlog.place = Place::Blocked),
                Room::Closed => self.forget(connection),
            }
        }
    }

    /// Serves one connection for a quantum.
    fn serve(&mut self, now: Time, connection: ConnectionId, prover: &mut Prover, clients: &mut dyn Clients) {
        let began = prover.cost_bytes;
        prover.prefetch(self.backlogs[&connection].reads.iter().flat_map(|read| &read.ranges));
        loop {
            if let Some(response) = self.prove_next(now, connection, prover) {
                self.count(&response);
                clients.respond(connection, response);
            }
            let has_time = prover.cost_bytes - began < QUANTUM_BYTES && !prover.is_turn_over();
            if !has_time || !self.backlogs[&connection].has_work() {
                break;
            }
        }
        self.queue.charge(&connection.path(), (prover.cost_bytes - began) as u64);
        self.update(connection, |backlog| backlog.place = Place::Idle);
    }

    /// Outcomes come first, because a call is not saved until its client has one.
    fn prove_next(&mut self, now: Time, connection: ConnectionId, prover: &mut Prover) -> Option<Response> {
        if !self.backlogs[&connection].outcomes.is_empty() {
            let proof = self.update(connection, |backlog| prove_outcomes(backlog, prover));
            self.closing.extend(proof.is_none().then_some(connection));
            return proof.map(Response::Outcomes);
        }
        let serving = self.current(prover).filter(|_| now < self.progress.fresh_until);
        let in_place = serving.as_ref().map(|serving| self.cold.in_place(serving));
        let may_load = self.cold.has_room();
        let (read, visited) = self.update(connection, |backlog| {
            let prefers_sweep = backlog.last_served_read && backlog.subscriptions.is_sweeping();
            let read = if prefers_sweep { None } else { backlog.pop_read() };
            backlog.last_served_read = read.is_some();
            let step = || backlog.subscriptions.step(now, in_place.as_deref(), may_load, prover);
            let visited = read.is_none().then(step).flatten();
            (read, visited)
        });
        match visited {
            Some(Visited::Update(tag, update)) => Some(Response::Update(tag, update)),
            Some(Visited::Cold(load, ranges)) => {
                let at = serving?;
                self.cold.start(connection, at, move |at, prover| {
                    Proved::Subscription(load, Look::take(at, &ranges, None, prover))
                });
                None
            }
            None => self.answer(now, connection, read?, prover),
        }
    }

    /// The version that reads are answered from. If the newest certificate's has been freed (rule `flow.versions`), an older one is held,
    /// of whose age the [`Progress`] says nothing.
    fn current(&self, prover: &Prover) -> Option<CertifiedVersion> {
        prover.newest.clone().filter(|it| it.height() >= self.certified())
    }

    /// Rule `reads.height`. A read is never answered from below the height that its client has seen.
    fn answer(
        &mut self,
        now: Time,
        connection: ConnectionId,
        read: PendingRead,
        prover: &mut Prover,
    ) -> Option<Response> {
        let current = self.current(prover).filter(|_| self.serves(now, read.at, &read.ranges));
        let certified = match (current, read.at) {
            (None, _) => Err(Rejection::Unavailable),
            (Some(newest), at) if newest.height() < height_min(at) => {
                Err(Rejection::Stale { at: newest.height(), seen: height_min(at) })
            }
            (Some(newest), ReadAt::Newest { .. } | ReadAt::AnyAge { .. }) => Ok(newest),
            (Some(newest), ReadAt::Exactly(height)) => {
                let found = Some(newest).filter(|it| it.height() == height).or(self.retained.renew(
                    now,
                    height,
                    Reader { origin: connection.origin, digest: read.reader },
                ));
                found.ok_or(Rejection::HeightNotRetained(height))
            }
            (Some(newest), ReadAt::Retained { min }) => match self.retained.at_least(now, min, newest) {
                Ok(retained) => Ok(retained),
                Err(until) => {
                    self.update(connection, |backlog| backlog.push_read(read, Some(until)));
                    return None;
                }
            },
        };
        match certified {
            Ok(certified) => self.prove_read(connection, read, certified, prover),
            Err(why) => Some(Response::Read(read.tag, Err(why))),
        }
    }

    /// Returns nothing if the read has to wait for the disk.
    fn prove_read(
        &mut self,
        connection: ConnectionId,
        read: PendingRead,
        certified: CertifiedVersion,
        prover: &mut Prover,
    ) -> Option<Response> {
        let began = prover.cost_bytes;
        let proof = self.recent.get_or_prove(&certified.certificate, &read.ranges, || {
            prover.prove(&self.cold.in_place(&certified), &read.ranges, READ_BYTES_MAX)
        });
        // A proof that was kept must still be sent.
        prover.cost_bytes = prover.cost_bytes.max(began + proof.as_ref().map_or(0, |it| it.witness.len()));
        match proof {
            Err(Error::NotInMemory) if self.cold.has_room() => {
                self.cold.start(connection, certified, move |at, prover| {
                    Proved::Read(read.tag, prover.prove(at, &read.ranges, READ_BYTES_MAX))
                })
            }
            Err(Error::NotInMemory) => {
                self.cold.stalled.push(connection);
                self.update(connection, |backlog| backlog.stall(read));
            }
            proof => return Some(Response::Read(read.tag, proof.or(Err(Rejection::Unavailable)))),
        }
        None
    }
}

/// While the state is being replaced there is no proof. Nor is there while the certified state that is held is from before an
/// outcome (rule `flow.versions`), or has pruned one, since either would prove it absent.
fn prove_outcomes(backlog: &mut Backlog, prover: &mut Prover) -> Option<Proof> {
    let chunks = Vec::from_iter(std::iter::from_fn(|| backlog.outcomes.pop_first()).take(PROOF_CHUNKS_MAX));
    let certified =
        prover.newest.clone().filter(|newest| chunks.iter().all(|it| it.height <= newest.height()))?;
    let ranges =
        Vec::from_iter(chunks.iter().map(|it| KeyRange::only(keys::outcome_chunk(it.height, it.number))));
    prover.prefetch(ranges.iter());
    // Outcomes are pruned oldest first.
    certified.version.get(&ranges.first()?.start).ok()??;
    prover.prove(&certified, &ranges, FRAME_BYTES_MAX * 3 / 4).ok()
}
