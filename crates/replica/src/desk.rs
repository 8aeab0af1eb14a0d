//! The clients that wait for a proof: of a call's outcome, or of a read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tess_execution::Executed;
use tess_ingress::{CallMap, call_map, fingerprint};
use tess_protocol::api::{Read, Rejection, Response, Tag};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::READ_RANGES_MAX;
use tess_protocol::{CallId, Height, Time};
use tess_state::KEY_BYTES_MAX;

use crate::ConnectionId;
use crate::job::{Question, Restored, StateTask};
use crate::outbox::Outbox;
use crate::outcome_index::{OutcomeIndex, Place};

const WAITERS_MAX: usize = 400_000;
const CALL_WAITERS_MAX: usize = 8;
/// A client that still waits by then has sent its call again.
const WAITER_LIFETIME: Duration = Duration::from_secs(60);
/// How long a call may be taken to be on its way because some batch showed it.
const HEARSAY_MAX: Duration = Duration::from_millis(1200);
const SWEEP: Duration = Duration::from_secs(5);
/// Keeps a response within a frame, even if every chunk holds the largest reply.
const PROOF_CHUNKS_MAX: usize = 128;

/// Proofs that are asked for and not yet made, for one connection and for all.
const CONNECTION_PROOFS_MAX: usize = 1024;
const PROOFS_MAX: usize = 8192;
/// Replicas certify a height within moments of each other, so a read that is just ahead waits.
const READ_PATIENCE: Duration = Duration::from_millis(120);

pub(crate) struct Desk {
    index: OutcomeIndex,
    waiters: CallMap<Waiters>,
    /// Outcome chunks to prove to each connection, once their height is certified.
    owed: BTreeMap<Height, BTreeMap<ConnectionId, BTreeSet<u32>>>,
    early_reads: VecDeque<EarlyRead>,
    questions: Vec<(ConnectionId, Question)>,
    proving: Proving,
    swept_at: Time,
}

struct Waiters {
    call: CallId,
    connections: Vec<ConnectionId>,
    since: Time,
    hearsay_until: Time,
}

struct EarlyRead {
    connection: ConnectionId,
    tag: Tag,
    read: Read,
    until: Time,
}

#[derive(Default)]
struct Proving {
    by_connection: BTreeMap<ConnectionId, usize>,
    /// Old chunks that each connection has asked for since it was last answered. They share a proof, but each counts
    /// as one, since a call of a hundred bytes can be sent again to ask for a chunk of many thousands.
    repeats: BTreeMap<ConnectionId, usize>,
    total: usize,
}

impl Proving {
    fn has_room(&self, connection: ConnectionId) -> bool {
        // Near the limit only a connection with little under way gets more, so a flood cannot shut others out.
        let share = if self.total < PROOFS_MAX / 2 { CONNECTION_PROOFS_MAX } else { 16 };
        self.total < PROOFS_MAX && self.by_connection.get(&connection).is_none_or(|own| *own < share)
    }

    fn start(&mut self, connection: ConnectionId) {
        *self.by_connection.entry(connection).or_default() += 1;
        self.total += 1;
    }

    fn repeat(&mut self, connection: ConnectionId) {
        self.start(connection);
        *self.repeats.entry(connection).or_default() += 1;
    }

    fn end_repeats(&mut self, connection: ConnectionId) {
        (0..self.repeats.remove(&connection).unwrap_or(0)).for_each(|_| self.end(connection));
    }

    fn end(&mut self, connection: ConnectionId) {
        self.total -= 1;
        match self.by_connection.get_mut(&connection) {
            Some(own @ 2..) => *own -= 1,
            _ => drop(self.by_connection.remove(&connection)),
        }
    }
}

impl Desk {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            index: OutcomeIndex::new(seed),
            waiters: call_map(seed),
            owed: BTreeMap::new(),
            early_reads: VecDeque::new(),
            questions: Vec::new(),
            proving: Proving::default(),
            swept_at: Time::default(),
        }
    }

    pub(crate) fn restart_from(&mut self, restored: &Restored) {
        self.index.clear();
        self.owed.clear();
        while let Some((&connection, _)) = self.proving.repeats.first_key_value() {
            self.proving.end_repeats(connection);
        }
        for &(call, height, chunk, last) in &restored.outcomes {
            self.record(call, Place { height, chunk, last });
        }
    }

    /// Whether the call has taken its nonce.
    pub(crate) fn knows(&self, call: CallId) -> bool {
        self.index.find(call).is_some()
    }

    /// Whether it is time to batch the call here. A liar can go on showing it in batches that no block will name.
    pub(crate) fn loses_patience(&mut self, now: Time, tried_until: Time, call: CallId) -> bool {
        let overdue =
            self.waiters.get_mut(&fingerprint(call)).filter(|waiters| waiters.hearsay_until <= tried_until);
        overdue.map(|waiters| waiters.hearsay_until = now + HEARSAY_MAX).is_some()
    }

    /// Sees to it that the connection hears what has become of the call, and what will.
    pub(crate) fn watch(&mut self, now: Time, connection: ConnectionId, call: CallId, out: &mut Outbox) {
        let place = self.index.find(call);
        if self.waiters.len() >= WAITERS_MAX || place.is_some() && !self.proving.has_room(connection) {
            return out.reject(connection, call, Rejection::Overloaded);
        }
        if let Some(place) = place {
            if owe(&mut self.owed, connection, place) {
                self.proving.repeat(connection);
            }
            if place.last {
                return;
            }
        }
        let fresh =
            || Waiters { call, connections: Vec::new(), since: now, hearsay_until: now + HEARSAY_MAX };
        let waiters = self.waiters.entry(fingerprint(call)).or_insert_with(fresh);
        waiters.connections.retain(|waiting| *waiting != connection);
        if waiters.connections.len() == CALL_WAITERS_MAX {
            out.reject(waiters.connections.remove(0), call, Rejection::Overloaded);
        }
        waiters.connections.push(connection);
        waiters.since = now;
    }

    /// Returns how many waits here the block ended, and their total length.
    pub(crate) fn executed(
        &mut self,
        now: Time,
        height: Height,
        executed: &Executed,
        out: &mut Outbox,
    ) -> (u64, Duration) {
        let (mut waits, mut waited) = (0, Duration::ZERO);
        for &(call, chunk, last) in &executed.outcomes {
            if let Some(since) = self.record(call, Place { height, chunk, last }) {
                (waits, waited) = (waits + 1, waited + now.since(since));
            }
        }
        self.index.prune_below(executed.summary.outcomes_from);

        for (call, why) in &executed.turned_away {
            // A second copy of a call finds its nonce used, which is no news to those who wait for the first.
            if self.waiters.contains_key(&fingerprint(*call)) && !self.knows(*call) {
                let waiters = self.waiters.remove(&fingerprint(*call)).into_iter();
                for connection in waiters.flat_map(|waiters| waiters.connections) {
                    out.reject(connection, *call, why.clone());
                }
            }
        }
        (waits, waited)
    }

    /// If this ends a wait, returns when that began.
    fn record(&mut self, call: CallId, place: Place) -> Option<Time> {
        self.index.insert(call, place);
        let waiters = self.waiters.get(&fingerprint(call)).filter(|waiters| waiters.call == call)?;
        for connection in &waiters.connections {
            owe(&mut self.owed, *connection, place);
        }
        place.last.then(|| self.waiters.remove(&fingerprint(call)))?.map(|waiters| waiters.since)
    }

    /// Rule H3. A read is never answered from below the height that its client has seen.
    pub(crate) fn read(
        &mut self,
        now: Time,
        certified: Height,
        connection: ConnectionId,
        tag: Tag,
        read: Read,
    ) -> Result<(), Rejection> {
        let is_long = |range: &KeyRange| range.start.len().max(range.end.len()) > KEY_BYTES_MAX + 1;
        if read.ranges.len() > READ_RANGES_MAX || read.ranges.iter().any(is_long) {
            return Err(Rejection::ReadTooLarge);
        }
        if !self.proving.has_room(connection) {
            return Err(Rejection::Overloaded);
        }
        self.proving.start(connection);
        if read.height_min <= certified {
            self.questions.push((connection, Question::Read(tag, read.ranges)));
        } else {
            self.early_reads.push_back(EarlyRead { connection, tag, read, until: now + READ_PATIENCE });
        }
        Ok(())
    }

    pub(crate) fn certified(&mut self, certified: Height) {
        let (due, early) = self.early_reads.drain(..).partition(|early| early.read.height_min <= certified);
        self.early_reads = early;
        for EarlyRead { connection, tag, read, .. } in due {
            self.questions.push((connection, Question::Read(tag, read.ranges)));
        }
    }

    pub(crate) fn proven(&mut self, responses: Vec<(ConnectionId, Option<Response>)>, out: &mut Outbox) {
        for (connection, response) in responses {
            self.proving.end(connection);
            self.proving.end_repeats(connection);
            response.into_iter().for_each(|response| out.respond(connection, response));
        }
    }

    pub(crate) fn poll(&mut self, now: Time, certified: Height, out: &mut Outbox) {
        while let Some(EarlyRead { connection, tag, read, .. }) =
            self.early_reads.pop_front_if(|read| read.until <= now)
        {
            self.proving.end(connection);
            out.respond(
                connection,
                Response::Read(tag, Err(Rejection::Stale { at: certified, seen: read.height_min })),
            );
        }
        self.ask_for_outcomes(certified);
        if !self.questions.is_empty() {
            out.state(StateTask::Prove(std::mem::take(&mut self.questions)));
        }
        if now.since(self.swept_at) >= SWEEP {
            self.waiters.retain(|_, waiters| now.since(waiters.since) < WAITER_LIFETIME);
            self.swept_at = now;
        }
    }

    fn ask_for_outcomes(&mut self, certified: Height) {
        let mut ranges: BTreeMap<ConnectionId, Vec<KeyRange>> = BTreeMap::new();
        while let Some(owed) = self.owed.first_entry().filter(|owed| *owed.key() <= certified) {
            let (height, connections) = owed.remove_entry();
            for (connection, chunks) in connections {
                let keys = chunks.into_iter().map(|chunk| KeyRange::only(keys::outcome_chunk(height, chunk)));
                ranges.entry(connection).or_default().extend(keys);
            }
        }
        for (connection, ranges) in ranges {
            for ranges in ranges.chunks(PROOF_CHUNKS_MAX) {
                self.proving.start(connection);
                self.questions.push((connection, Question::Outcomes(ranges.to_vec())));
            }
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.early_reads.front().map_or(Time::NEVER, |read| read.until)
    }
}

/// Returns whether the chunk was not owed already.
fn owe(
    owed: &mut BTreeMap<Height, BTreeMap<ConnectionId, BTreeSet<u32>>>,
    connection: ConnectionId,
    place: Place,
) -> bool {
    owed.entry(place.height).or_default().entry(connection).or_default().insert(place.chunk)
}
