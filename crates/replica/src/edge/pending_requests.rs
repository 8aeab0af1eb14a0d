//! The connections that wait for the outcome of a call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tess_fair::Origin;
use tess_ingress::{CallMap, call_map, fingerprint};
use tess_protocol::api::Rejection;
use tess_protocol::{CallId, Height, SignedCall, Time};

use crate::ConnectionId;
use crate::edge::outcome_index::{OutcomeIndex, Place};
use crate::edge::proofs::ChunkId;
use crate::outbox::Outbox;

const CALLS_MAX: usize = 400_000;
/// An address may have this many times as many places as are free, so one gets three quarters at most.
const HELD_TO_FREE: usize = 3;
const CALL_CONNECTIONS_MAX: usize = 8;
/// A client that still waits by then is told to send its call again.
const WAIT_MAX: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// Remembers which connections want which calls' outcomes, and tells which outcome chunks to prove to each.
///
/// A chunk is named only once its height is certified, and only to a connection that is still open. Every wait ends with
/// that or with a rejection.
pub(crate) struct PendingRequests {
    index: OutcomeIndex,
    calls: CallMap<PendingCall>,
    /// How many of those each address was the first to wait for. None is 0.
    places: BTreeMap<Origin, usize>,
    /// The connections that have sent a request and are not closed.
    open: BTreeSet<ConnectionId>,
    /// By height, the chunks that hold an outcome which some connection wants.
    unproven: BTreeMap<Height, Unproven>,
    /// Outcomes below this height have left the state.
    kept_from: Height,
    expired_at: Time,
}

/// A call that has no last verdict yet.
struct PendingCall {
    call: CallId,
    /// The address whose place it takes.
    origin: Origin,
    connections: Vec<(ConnectionId, SentWith)>,
    /// How many copies this node has taken, less those that were turned away.
    copies: usize,
    /// When it was last sent to this node.
    since: Time,
}

/// The pass that a copy of a call came with. A call's id does not cover it, so copies can differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SentWith {
    NoPass,
    /// The start of its signature, which only the issuer can make.
    Pass([u8; 8]),
    /// One connection has sent copies that differ, as a gateway's may.
    Several,
}

impl SentWith {
    pub(crate) fn of(call: &SignedCall) -> Self {
        call.pass().map_or(Self::NoPass, |it| Self::Pass(std::array::from_fn(|at| it.pass.signature.0[at])))
    }
}

/// The outcomes of one height that wait for a certificate.
struct Unproven {
    since: Time,
    /// Each with its chunk.
    wanted: BTreeSet<(ConnectionId, u32, CallId)>,
}

impl Unproven {
    fn new(since: Time) -> Self {
        Self { since, wanted: BTreeSet::new() }
    }
}

/// The waits that one block ended.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct EndedWaits {
    pub(crate) count: u64,
    pub(crate) total: Duration,
}

impl PendingRequests {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            index: OutcomeIndex::new(seed),
            calls: call_map(seed),
            places: BTreeMap::new(),
            open: BTreeSet::new(),
            unproven: BTreeMap::new(),
            kept_from: Height::GENESIS,
            expired_at: Time::default(),
        }
    }

    /// Goes on from a state that this replica did not execute, which holds these outcomes.
    pub(crate) fn restart_from(&mut self, now: Time, outcomes: OutcomeIndex, out: &mut Outbox) {
        (self.index, self.kept_from) = (outcomes, Height::GENESIS);
        let unproven = std::mem::take(&mut self.unproven);
        let awaited = self.calls.values().filter_map(|it| Some((it.call, self.index.find(it.call)?)));
        for (call, place) in Vec::from_iter(awaited) {
            self.record(now, call, place);
        }
        for (connection, _, call) in unproven.into_values().flat_map(|unproven| unproven.wanted) {
            match self.index.find(call) {
                Some(place) => self.prove_later(now, connection, call, place),
                None => self.give_up(connection, call, out),
            }
        }
    }

    pub(crate) fn opened(&mut self, connection: ConnectionId) {
        self.open.insert(connection);
    }

    /// Its calls still run, but nothing more is proved for it.
    pub(crate) fn closed(&mut self, connection: ConnectionId) {
        self.open.remove(&connection);
    }

    /// Whether the call has taken its nonce.
    pub(crate) fn knows(&self, call: CallId) -> bool {
        self.index.find(call).is_some()
    }

    /// Sees to it that the connection hears the outcome that the call has, and any that it gets later.
    pub(crate) fn watch(
        &mut self,
        now: Time,
        connection: ConnectionId,
        call: CallId,
        sent_with: SentWith,
        out: &mut Outbox,
    ) {
        if let Some(place) = self.index.find(call) {
            self.prove_later(now, connection, call, place);
            if place.last {
                return;
            }
        }
        let origin = connection.origin;
        if !self.calls.contains_key(&fingerprint(call)) {
            if self.places.get(&origin).map_or(0, |it| *it) >= HELD_TO_FREE * (CALLS_MAX - self.calls.len()) {
                return out.reject(connection, call, Rejection::Overloaded);
            }
            *self.places.entry(origin).or_default() += 1;
        }
        let new = || PendingCall { call, origin, connections: Vec::new(), copies: 0, since: now };
        let pending = self.calls.entry(fingerprint(call)).or_insert_with(new);
        let differs =
            pending.connections.iter().any(|&(waiting, with)| waiting == connection && with != sent_with);
        pending.connections.retain(|(waiting, _)| *waiting != connection && self.open.contains(waiting));
        // Anyone can copy a call, so the last to ask is refused and not the first, which is usually its sender.
        if pending.connections.len() == CALL_CONNECTIONS_MAX {
            return out.reject(connection, call, Rejection::Overloaded);
        }
        pending.connections.push((connection, if differs { SentWith::Several } else { sent_with }));
        (pending.copies, pending.since) = (pending.copies + 1, now);
    }

    /// Takes a block's outcomes, each with its chunk and whether it is the last. Those below `kept_from` have left the state.
    pub(crate) fn executed(
        &mut self,
        now: Time,
        height: Height,
        outcomes: &[(CallId, u32, bool)],
        kept_from: Height,
    ) -> EndedWaits {
        let mut ended = EndedWaits::default();
        // In a loop of their own, the index's cache misses overlap.
        outcomes
            .iter()
            .for_each(|&(call, chunk, last)| self.index.insert(call, Place { height, chunk, last }));
        for &(call, chunk, last) in outcomes {
            if let Some(since) = self.record(now, call, Place { height, chunk, last }) {
                ended.count += 1;
                ended.total += now.since(since);
            }
        }
        self.index.prune_below(kept_from);
        self.kept_from = kept_from;
        ended
    }

    /// Tells those who wait for a call that a block has turned it away. `copies` are what that block had of it in this node's batches.
    ///
    /// A reason that may lie in the pass is told only to those who sent such a copy. Anyone can copy a call without its pass, and
    /// the true one may run in a later block.
    ///
    /// While another copy may yet run, those who are told go on waiting too. They may not send the call again for long.
    pub(crate) fn turned_away(
        &mut self,
        call: CallId,
        why: &Rejection,
        copies: &[SentWith],
        out: &mut Outbox,
    ) {
        // A second copy of a call finds its nonce used, which is no news to those who wait for the first.
        if self.knows(call) {
            return;
        }
        let Some(pending) = self.calls.get_mut(&fingerprint(call)) else { return };
        let is_about_the_pass =
            matches!(why, Rejection::BadPass | Rejection::PassRequired | Rejection::TenantFull);
        let is_meant = |(_, with): &mut _| !is_about_the_pass || copies.is_empty() || copies.contains(with);
        pending.copies = pending.copies.saturating_sub(copies.len());
        if pending.copies > 0
            && matches!(why, Rejection::Overloaded | Rejection::Paused | Rejection::NonceEarly { .. })
        {
            return pending.connections.iter().for_each(|(to, _)| out.reject(*to, call, why.clone()));
        }
        for (connection, _) in pending.connections.extract_if(.., is_meant) {
            out.reject(connection, call, why.clone());
        }
        if pending.connections.is_empty() {
            self.remove(call);
        }
    }

    /// Takes an outcome that is in the index. If it ends a wait, returns when that began.
    fn record(&mut self, now: Time, call: CallId, place: Place) -> Option<Time> {
        let pending = self.calls.get(&fingerprint(call)).filter(|pending| pending.call == call)?;
        let wanted = pending.connections.iter().map(|(connection, _)| (*connection, place.chunk, call));
        self.unproven.entry(place.height).or_insert_with(|| Unproven::new(now)).wanted.extend(wanted);
        place.last.then(|| self.remove(call))?.map(|pending| pending.since)
    }

    fn remove(&mut self, call: CallId) -> Option<PendingCall> {
        self.calls.remove(&fingerprint(call)).inspect(|pending| free_place(&mut self.places, pending.origin))
    }

    fn prove_later(&mut self, now: Time, connection: ConnectionId, call: CallId, place: Place) {
        let unproven = self.unproven.entry(place.height).or_insert_with(|| Unproven::new(now));
        unproven.wanted.insert((connection, place.chunk, call));
    }

    /// Ends a wait without an outcome. The call may have run, or may yet run.
    fn give_up(&self, connection: ConnectionId, call: CallId, out: &mut Outbox) {
        if self.open.contains(&connection) {
            out.reject(connection, call, Rejection::Unavailable);
        }
    }

    /// The chunks of one height that [`Self::take_provable`] will name, by connection.
    pub(crate) fn wanted_at(&self, height: Height) -> Vec<(ConnectionId, ChunkId)> {
        let wanted = self.unproven.get(&height).into_iter().flat_map(|unproven| &unproven.wanted);
        let mut chunks = Vec::from_iter(wanted.map(|&(to, number, _)| (to, ChunkId { height, number })));
        chunks.dedup();
        chunks
    }

    /// Takes out the chunks that can be proved at the height `certified`.
    pub(crate) fn take_provable(&mut self, certified: Height) -> Vec<(ConnectionId, ChunkId)> {
        let mut provable = Vec::new();
        while let Some(entry) = self.unproven.first_entry().filter(|entry| *entry.key() <= certified) {
            let (height, Unproven { wanted, .. }) = entry.remove_entry();
            let open = wanted.into_iter().filter(|(connection, ..)| self.open.contains(connection));
            provable.extend(open.map(|(connection, number, _)| (connection, ChunkId { height, number })));
        }
        provable.dedup();
        provable
    }

    /// Ends the waits that have lasted too long, or whose outcomes have left the state before they could be proved.
    pub(crate) fn expire(&mut self, now: Time, out: &mut Outbox) {
        self.end_waits(now, WAIT_MAX, out);
    }

    /// Sends every waiting client to another replica.
    pub(crate) fn give_up_all(&mut self, now: Time, out: &mut Outbox) {
        self.expired_at = Time(0);
        self.end_waits(now, Duration::ZERO, out);
    }

    fn end_waits(&mut self, now: Time, wait_max: Duration, out: &mut Outbox) {
        let is_over = |since| now.since(since) >= wait_max;
        let mut ended = Vec::new();
        while let Some(first) =
            self.unproven.first_entry().filter(|it| *it.key() < self.kept_from || is_over(it.get().since))
        {
            ended.extend(first.remove().wanted.into_iter().map(|(connection, _, call)| (connection, call)));
        }
        if now.since(self.expired_at) >= EXPIRY_INTERVAL {
            for (_, pending) in self.calls.extract_if(|_, pending| is_over(pending.since)) {
                free_place(&mut self.places, pending.origin);
                ended.extend(
                    pending.connections.into_iter().map(|(connection, _)| (connection, pending.call)),
                );
            }
            self.expired_at = now;
        }
        // The table's order must not show, or a simulation would not repeat.
        ended.sort_unstable();
        ended.dedup();
        ended.into_iter().for_each(|(connection, call)| self.give_up(connection, call, out));
    }

    /// When [`PendingRequests::expire`] must run, even if nothing else happens.
    pub(crate) fn deadline(&self) -> Time {
        let is_idle = self.calls.is_empty() && self.unproven.is_empty();
        if is_idle { Time::NEVER } else { self.expired_at + EXPIRY_INTERVAL }
    }
}

fn free_place(places: &mut BTreeMap<Origin, usize>, origin: Origin) {
    if let Some(held) = places.remove(&origin).filter(|held| *held > 1) {
        places.insert(origin, held - 1);
    }
}

#[cfg(test)]
mod tests {
    use tess_crypto::Hash;
    use tess_protocol::api::Response;
    use tess_protocol::{NodeId, NodeIndex, NodeSet, Nonce, SubnetId};

    use super::*;
    use crate::Effect;

    const CALL: CallId = CallId(Hash([1; 32]));
    const A: ConnectionId = ConnectionId::local(0);
    const B: ConnectionId = ConnectionId::local(1);

    /// Ten connections are open, and the first waits for the call.
    fn waiting() -> (PendingRequests, Outbox) {
        let me = NodeId { subnet: SubnetId(0), index: NodeIndex(0) };
        let (mut pending, mut out) = (PendingRequests::new(0), Outbox::new(me, NodeSet::EMPTY));
        (0..10).for_each(|number| pending.opened(ConnectionId::local(number)));
        pending.watch(Time(0), A, CALL, SentWith::NoPass, &mut out);
        (pending, out)
    }

    fn execute(pending: &mut PendingRequests, height: u64, last: bool) -> u64 {
        pending.executed(Time(0), Height(height), &[(CALL, 7, last)], Height::GENESIS).count
    }

    fn chunk(height: u64) -> ChunkId {
        ChunkId { height: Height(height), number: 7 }
    }

    fn rejected(out: &mut Outbox) -> Vec<ConnectionId> {
        let connection = |effect| match effect {
            Effect::Respond(connection, Response::NotAccepted(..)) => connection,
            _ => panic!("expected a rejection"),
        };
        out.take(Time(0), Time(0)).into_iter().map(connection).collect()
    }

    #[test]
    fn each_verdict_is_proved_once_its_height_is_certified() {
        let (mut pending, _) = waiting();

        assert_eq!((execute(&mut pending, 3, false), execute(&mut pending, 5, true)), (0, 1));

        assert_eq!(pending.take_provable(Height(2)), []);
        assert_eq!(pending.take_provable(Height(4)), [(A, chunk(3))]);
        assert_eq!(pending.take_provable(Height(9)), [(A, chunk(5))]);
    }

    #[test]
    fn a_call_that_is_sent_again_many_times_is_proved_once_and_waits_for_nothing() {
        let (mut pending, mut out) = waiting();
        pending.restart_from(
            Time(0),
            OutcomeIndex::of(0, |add| add(CALL, Place { height: Height(3), chunk: 7, last: true })),
            &mut out,
        );

        (0..1000).for_each(|_| pending.watch(Time(0), B, CALL, SentWith::NoPass, &mut out));

        assert_eq!(pending.take_provable(Height(3)), [(A, chunk(3)), (B, chunk(3))]);
        assert!(pending.calls.is_empty());
    }

    #[test]
    fn copies_cannot_displace_the_first_connection_and_a_closed_one_frees_its_place() {
        let (mut pending, mut out) = waiting();

        (1..9).for_each(|number| {
            pending.watch(Time(0), ConnectionId::local(number), CALL, SentWith::NoPass, &mut out)
        });
        assert_eq!(rejected(&mut out), [ConnectionId::local(8)]);
        pending.closed(B);
        pending.watch(Time(0), ConnectionId::local(9), CALL, SentWith::NoPass, &mut out);
        execute(&mut pending, 1, true);
        pending.closed(ConnectionId::local(2));

        let told: Vec<_> =
            pending.take_provable(Height(1)).iter().map(|(connection, _)| connection.number).collect();
        assert_eq!(told, [0, 3, 4, 5, 6, 7, 9]);
    }

    /// Bug 401.
    #[test]
    fn a_client_hears_the_outcome_of_its_second_copy_after_the_first_was_turned_away() {
        let (mut pending, mut out) = waiting();
        pending.watch(Time(0), A, CALL, SentWith::NoPass, &mut out);

        pending.turned_away(CALL, &Rejection::Overloaded, &[SentWith::NoPass], &mut out);
        // An early copy that came through another node is dropped.
        pending.turned_away(CALL, &Rejection::Overloaded, &[], &mut out);
        execute(&mut pending, 3, true);

        assert_eq!(rejected(&mut out), [A, A]);
        assert_eq!(pending.take_provable(Height(3)), [(A, chunk(3))]);
    }

    /// Bug 136. The second connection has the pass, and the third is a gateway's that carries both copies.
    #[test]
    fn a_copy_without_the_pass_in_an_earlier_block_does_not_end_the_holders_wait() {
        let (mut pending, mut out) = waiting();
        let (pass, gateway) = (SentWith::Pass([1; 8]), ConnectionId::local(2));
        for (connection, with) in [(B, pass), (gateway, pass), (gateway, SentWith::NoPass)] {
            pending.watch(Time(0), connection, CALL, with, &mut out);
        }

        pending.turned_away(CALL, &Rejection::PassRequired, &[SentWith::NoPass], &mut out);
        execute(&mut pending, 3, true);

        assert_eq!(rejected(&mut out), [A]);
        assert_eq!(pending.take_provable(Height(3)), [(B, chunk(3)), (gateway, chunk(3))]);
    }

    #[test]
    fn a_second_copy_of_an_accepted_call_is_not_reported_as_turned_away() {
        let used = Rejection::NonceUsed { next: Nonce(1) };
        let (mut pending, mut out) = waiting();
        execute(&mut pending, 1, false);
        pending.turned_away(CALL, &used, &[], &mut out);
        assert_eq!(rejected(&mut out), []);

        let (mut pending, mut out) = waiting();
        pending.turned_away(CALL, &used, &[], &mut out);
        assert_eq!(rejected(&mut out), [A]);
    }

    /// Early calls to 18 tenants can be as many as there are places.
    #[test]
    fn one_address_cannot_take_every_place_and_each_way_of_ending_a_wait_gives_its_place_back() {
        let (mut pending, mut out) = waiting();
        let stranger = ConnectionId { origin: Origin { address: 1, is_named: false }, number: 10 };
        let call = |number: usize| CallId(Hash::of(&number.to_le_bytes()));
        pending.opened(stranger);

        (0..CALLS_MAX)
            .for_each(|number| pending.watch(Time(0), stranger, call(number), SentWith::NoPass, &mut out));
        (0..50_000).for_each(|number| {
            pending.watch(Time(0), B, call(CALLS_MAX + number), SentWith::NoPass, &mut out)
        });
        assert!(rejected(&mut out).iter().all(|connection| *connection == stranger));

        execute(&mut pending, 1, true);
        pending.turned_away(call(0), &Rejection::Overloaded, &[], &mut out);
        pending.expire(Time(0) + WAIT_MAX, &mut out);
        assert!(pending.calls.is_empty() && pending.places.is_empty());
    }

    #[test]
    fn a_wait_expires() {
        let (mut pending, mut out) = waiting();
        pending.expire(Time(0) + WAIT_MAX, &mut out);
        assert_eq!(rejected(&mut out), [A]);
        assert_eq!(execute(&mut pending, 1, true), 0);
    }

    #[test]
    fn an_outcome_that_is_not_certified_in_time_or_leaves_the_state_first_ends_its_wait_with_a_rejection() {
        let endings: [fn(&mut PendingRequests, &mut Outbox); 3] = [
            |pending, out| pending.expire(Time(0) + WAIT_MAX, out),
            |pending, out| pending.restart_from(Time(0), OutcomeIndex::new(0), out),
            |pending, out| {
                pending.executed(Time(0), Height(900), &[], Height(4));
                pending.expire(Time(0), out);
            },
        ];
        for end in endings {
            let (mut pending, mut out) = waiting();
            execute(&mut pending, 3, true);

            end(&mut pending, &mut out);

            assert_eq!((rejected(&mut out), pending.take_provable(Height(900))), (vec![A], vec![]));
        }
    }

    #[test]
    fn an_outcome_that_waits_for_its_certificate_is_proved_from_a_snapshot() {
        let (mut pending, mut out) = waiting();
        execute(&mut pending, 3, true);

        pending.restart_from(
            Time(0),
            OutcomeIndex::of(0, |add| add(CALL, Place { height: Height(3), chunk: 7, last: true })),
            &mut out,
        );

        assert_eq!(pending.take_provable(Height(9)), [(A, chunk(3))]);
    }
}
