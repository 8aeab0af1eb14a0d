//! The proof server, on a real state whose blocks the tests write by hand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::Duration;

use tess_crypto::SecretKey;
use tess_fair::Origin;
use tess_protocol::api::{Query, Read, ReadAt, Rejection, Request, Response, Subscription};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{CONNECTION_SUBSCRIPTIONS_MAX, FRAME_BYTES_MAX, PAGE_BYTES_MIN};
use tess_protocol::{Addresses, Certificate, Header, Height, Network, Proof, SubnetId, Time, decode};
use tess_state::{State, Witness};

use super::*;
use crate::job::{StateTask, Task};
use crate::workers::StateWorker;
use crate::workers::loader::tests::HeldPool;
use crate::{Config, DiskReaders, Job, Worker};

const SUBNET: SubnetId = SubnetId(0);
const A: ConnectionId = ConnectionId::local(0);
const B: ConnectionId = ConnectionId::local(1);

struct Fixture {
    server: ProofServer,
    state: StateWorker,
    clients: Recorder,
    now: Time,
    height: Height,
    /// The first part of a checkpoint that the worker has begun.
    unwritten: Option<tess_state::Checkpoint>,
}

/// Keeps what it is sent. Connections have room unless a test says otherwise.
#[derive(Default)]
struct Recorder {
    rooms: BTreeMap<ConnectionId, Room>,
    responses: Vec<(ConnectionId, Response)>,
    closed: Vec<ConnectionId>,
}

impl Clients for Recorder {
    fn room(&mut self, connection: ConnectionId) -> Room {
        self.rooms.get(&connection).copied().unwrap_or(Room::Free)
    }

    fn respond(&mut self, connection: ConnectionId, response: Response) {
        self.responses.push((connection, response));
    }

    fn close(&mut self, connection: ConnectionId, _: &str) {
        self.closed.push(connection);
    }
}

impl Fixture {
    /// Height 1 is certified. It has 300 KB of rows under `row`, and the keys `x` and `y`.
    fn new() -> Self {
        Self::with(1 << 30, None)
    }

    fn with(memory_budget_bytes: usize, disk_readers: Option<DiskReaders>) -> Self {
        let addresses = |_| Addresses { peer: "a:1".into(), api: "a:2".into() };
        let (network, mut identities) =
            Network::deal([1; 32], SecretKey::from_seed([1; 32]).public(), 1, 1, addresses);
        let config = Config {
            network: Arc::new(network),
            identity: identities.remove(0),
            memory_budget_bytes,
            module_cache: None,
            disk_readers,
            stopwatch: None,
            stop_at: None,
            timing: Default::default(),
            test_limits: Default::default(),
            key_store: None,
        };
        let state = StateWorker::open(&config, Arc::new(tess_disk::MemoryDisk::default())).unwrap().0;
        let server = ProofServer::new(SUBNET, state.shared(), ProofMetrics::default());
        let mut fixture = Self {
            server,
            state,
            clients: Recorder::default(),
            now: Time(1),
            height: Height(0),
            unwritten: None,
        };
        fixture.block(|state| {
            (0..3000).for_each(|row| state.put(format!("row{row:04}").as_bytes(), &[0; 100]));
            state.put(b"x", b"0");
            state.put(b"y", b"0");
        });
        fixture
    }

    /// Executes and certifies a block that does `write`.
    fn block(&mut self, write: impl Fn(&mut State)) {
        self.height = self.height.next();
        let (height, mut root) = (self.height, Default::default());
        self.state.with_state(&mut |state| {
            write(state);
            root = state.commit(height.0).unwrap().root();
        });
        let header = Header { subnet: SUBNET, height, time: self.now, block: Default::default(), root };
        let certificate = Certificate { header, signature: decode(&[0; 48]).unwrap() };
        let reports = self.state.run(vec![Job(Task::State(StateTask::Certified(certificate)))]);
        for report in reports {
            match report.0 {
                crate::job::JobResult::CheckpointPart(part) => self.unwritten = Some(part),
                crate::job::JobResult::CleaningStep(step) => {
                    let mut cleaned = Some(step.run());
                    self.state.with_state(&mut |state| state.cleaned(cleaned.take().unwrap()));
                }
                _ => {}
            }
        }
        self.notice(Some(certificate), Vec::new());
    }

    fn notice(&mut self, certificate: Option<Certificate>, outcomes: Vec<(ConnectionId, ChunkId)>) {
        let serving_until = self.now + Duration::from_secs(60);
        let progress = Progress {
            certificate,
            serving_until,
            fresh_until: serving_until,
            serves_operator: true,
            has_no_seat: false,
        };
        let notice = Notice { progress, outcomes, trees: Vec::new(), early: None };
        self.server.handle(self.now, ProofInput::Notice(notice));
    }

    fn set_x(&mut self, value: &str) {
        self.block(|state| state.put(b"x", value.as_bytes()));
    }

    fn ask(&mut self, connection: ConnectionId, request: Request) {
        self.server.handle(self.now, ProofInput::Request(connection, request));
    }

    /// Runs the server for `ms`, at its own deadlines, and returns what it sent.
    fn run(&mut self, ms: u64) -> Vec<(ConnectionId, Response)> {
        let end = self.now + Duration::from_millis(ms);
        while self.server.deadline() <= end {
            self.now = self.now.max(self.server.deadline());
            self.server.poll(self.now, Waker::noop(), &mut self.clients);
        }
        self.now = end;
        std::mem::take(&mut self.clients.responses)
    }

    fn results(&mut self, ms: u64) -> Vec<Result<Proof, Rejection>> {
        let result = |(_, response)| match response {
            Response::Read(_, result) | Response::Update(_, result) => result,
            other => panic!("{other:?}"),
        };
        self.run(ms).into_iter().map(result).collect()
    }

    fn query(&mut self, at: ReadAt, range: KeyRange) -> Result<Proof, Rejection> {
        self.ask(A, Request::Query(0, Query { subnet: SUBNET, at, ranges: vec![range] }));
        self.results(0).pop().expect("it is answered at once")
    }

    /// The values of `x` that are proved within `ms`.
    fn xs(&mut self, ms: u64) -> Vec<String> {
        let x = |result: Result<Proof, _>| {
            let proof = result.unwrap();
            String::from_utf8(shown(&proof).get(b"x").unwrap().unwrap().to_vec()).unwrap()
        };
        self.results(ms).into_iter().map(x).collect()
    }
}

fn shown(proof: &Proof) -> Witness<'_> {
    let witness = Witness::parse(&proof.witness).unwrap();
    assert_eq!(witness.root(), proof.certificate.header.root);
    witness
}

fn x() -> KeyRange {
    KeyRange::only(*b"x")
}

fn rows() -> KeyRange {
    KeyRange::under(b"row".to_vec())
}

fn read(height_min: u64, range: KeyRange) -> Request {
    Request::Read(0, Read { height_min: Height(height_min), ranges: vec![range] })
}

fn subscribe(tag: u32, height_min: u64, interval_ms: u32) -> Request {
    Request::Subscribe(
        tag,
        Subscription { subnet: SUBNET, height_min: Height(height_min), interval_ms, ranges: vec![x()] },
    )
}

fn stale(at: u64, seen: u64) -> Result<Proof, Rejection> {
    Err(Rejection::Stale { at: Height(at), seen: Height(seen) })
}

#[test]
fn a_read_waits_a_moment_for_a_near_height_and_not_at_all_for_a_far_one() {
    let mut it = Fixture::new();

    [2, 3, 1 << 60].into_iter().for_each(|height| it.ask(A, read(height, x())));

    assert_eq!(it.results(0), [stale(1, 1 << 60)]);
    it.set_x("1");
    assert_eq!(it.xs(100), ["1"]);
    assert_eq!(it.results(100), [stale(2, 3)]);
}

#[test]
fn a_range_that_many_read_is_proved_once_for_each_height() {
    let mut it = Fixture::new();
    it.query(ReadAt::Newest { min: Height(1) }, x()).unwrap();

    for value in ["1", "2"] {
        it.set_x(value);
        [A, B, A].into_iter().for_each(|connection| it.ask(connection, read(0, x())));

        let proofs = Vec::from_iter(it.results(0).into_iter().map(Result::unwrap));
        assert_eq!(shown(&proofs[2]).get(b"x"), Ok(Some(value.as_bytes())));
        assert!(proofs.iter().all(|proof| proof.witness.as_ptr() == proofs[2].witness.as_ptr()));
    }
}

#[test]
fn reads_that_wait_for_a_height_take_no_room_from_another_connection() {
    let mut it = Fixture::new();
    for connection in 1..=600 {
        (0..400).for_each(|_| it.ask(ConnectionId::local(connection), read(9, x())));
    }
    assert!(it.results(0).iter().all(|result| *result == Err(Rejection::Overloaded)));

    it.ask(A, read(1, x()));

    assert_eq!(it.xs(0), ["0"]);
}

fn from(address: u64, is_named: bool, number: u64) -> ConnectionId {
    ConnectionId { origin: Origin { address, is_named }, number }
}

/// It takes about 6 KB, and its ranges are empty.
fn subscribe_with_long_bounds(tag: u32) -> Request {
    let ranges = vec![KeyRange::only(vec![0xfe; 320]); 8];
    Request::Subscribe(tag, Subscription { subnet: SUBNET, height_min: Height(0), interval_ms: 0, ranges })
}

#[test]
fn idle_subscriptions_take_no_memory_from_a_gateway_nor_from_another_address() {
    for attackers_addresses in [1, 100] {
        let (mut it, key) = (Fixture::new(), keys::outcome_chunk(Height(2), 0));
        it.block(|state| state.put(&key, b"chunk"));
        let certificate = it.query(ReadAt::Newest { min: Height(2) }, x()).unwrap().certificate;
        let (gateway, buyer) = (from(1, true, 1), from(2, false, 2));
        (0..2000).for_each(|tag| it.ask(gateway, subscribe(tag, 0, 0)));
        (0..100).for_each(|tag| it.ask(buyer, subscribe(tag, 0, 0)));

        for number in 100..200 {
            let attacker = from(100 + number % attackers_addresses, false, number);
            it.clients.rooms.insert(attacker, Room::Full);
            (0..100).for_each(|tag| it.ask(attacker, subscribe_with_long_bounds(tag)));
        }
        [gateway, buyer].into_iter().for_each(|connection| it.ask(connection, read(0, x())));
        it.notice(Some(certificate), vec![(gateway, ChunkId { height: Height(2), number: 0 })]);

        let (refused, served): (Vec<_>, Vec<_>) = it.run(0).into_iter().partition(|(_, response)| {
            matches!(response, Response::Read(_, Err(_)) | Response::Update(_, Err(_)))
        });
        assert!(refused.len() > 4000 && refused.iter().all(|(connection, _)| connection.number >= 100));
        assert_eq!(served.len(), 2000 + 100 + 2 + 1);
    }
}

#[test]
fn a_gateway_that_holds_too_much_loses_its_largest_subscriptions() {
    let (mut it, gateway) = (Fixture::new(), from(1, true, 1));

    for tag in 0..6000 {
        it.ask(gateway, subscribe(2 * tag, 0, 0));
        it.ask(gateway, subscribe_with_long_bounds(2 * tag + 1));
    }

    let refused = |(_, response)| if let Response::Update(tag, Err(_)) = response { Some(tag) } else { None };
    let refused: Vec<_> = it.run(0).into_iter().filter_map(refused).collect();
    assert!(!refused.is_empty() && refused.iter().all(|tag| tag % 2 == 1));
}

#[test]
fn a_connection_that_is_owed_too_many_outcomes_is_closed_and_not_left_waiting() {
    let mut it = Fixture::new();
    it.clients.rooms.insert(A, Room::Full);

    it.notice(None, (0..1_100_000).map(|number| (A, ChunkId { height: Height(1), number })).collect());

    assert_eq!((it.run(0), it.clients.closed), (vec![], vec![A]));
}

#[test]
fn an_address_gets_no_more_proofs_by_opening_more_connections() {
    let (mut it, buyer) = (Fixture::new(), from(2, false, 0));
    (1..=100).for_each(|number| it.ask(from(1, false, number), read(0, rows())));
    it.ask(buyer, read(0, rows()));

    assert!(it.run(0).iter().position(|(connection, _)| *connection == buyer) < Some(2));
}

#[test]
fn nothing_is_proved_for_a_connection_that_has_closed_or_does_not_read() {
    let mut it = Fixture::new();
    (0..120).for_each(|_| [A, B].into_iter().for_each(|connection| it.ask(connection, read(0, rows()))));
    it.ask(A, read(2, x()));
    it.ask(A, subscribe(0, 0, 0));

    it.server.handle(it.now, ProofInput::Closed(A));
    it.clients.rooms.insert(B, Room::Full);
    assert_eq!(it.run(5000), []);

    it.clients.rooms.clear();
    it.server.handle(it.now, ProofInput::Drained(B));
    assert_eq!(it.run(0).iter().map(|(connection, _)| *connection).collect::<Vec<_>>(), [B; 120]);
    assert_eq!(it.server.deadline(), Time::NEVER);
}

#[test]
fn small_reads_do_not_wait_behind_another_connections_large_ones() {
    let mut it = Fixture::new();
    (0..200).for_each(|_| it.ask(B, read(0, rows())));
    (0..50).for_each(|_| it.ask(A, read(0, x())));

    let last = it.run(0).iter().rposition(|(connection, _)| *connection == A);

    assert!(last < Some(53), "{last:?}");
}

#[test]
fn outcomes_go_before_a_connections_reads_even_when_reads_are_not_served() {
    let mut it = Fixture::new();
    let key = keys::outcome_chunk(Height(2), 0);
    it.block(|state| state.put(&key, b"chunk"));
    let certificate = it.query(ReadAt::Newest { min: Height(2) }, x()).unwrap().certificate;
    it.ask(A, read(0, x()));

    it.notice(Some(certificate), vec![(A, ChunkId { height: Height(2), number: 0 })]);
    it.now = it.now + Duration::from_secs(60);

    let responses = it.run(0);
    let [(A, Response::Outcomes(proof)), (A, Response::Read(_, Err(Rejection::Unavailable)))] =
        &responses[..]
    else {
        panic!("{responses:?}")
    };
    assert_eq!(shown(proof).get(&key), Ok(Some(&b"chunk"[..])));
}

/// Bug 208.
#[test]
fn an_older_state_does_not_stand_in_for_one_that_was_freed_before_its_certificate_came() {
    let mut it = Fixture::new();
    let mut freed = it.query(ReadAt::Newest { min: Height(1) }, x()).unwrap().certificate;
    freed.header.height = Height(2);

    it.notice(Some(freed), vec![(B, ChunkId { height: Height(2), number: 0 })]);
    it.ask(A, read(0, x()));
    it.ask(A, subscribe(1, 0, 0));

    assert_eq!(it.results(0), [Err(Rejection::Unavailable), Err(Rejection::Unavailable)]);
    assert_eq!(it.clients.closed, [B]);
}

#[test]
fn a_replica_that_lags_answers_only_the_operators_nonce() {
    let mut it = Fixture::new();
    let manager = tess_protocol::CellId::manager(SUBNET, tess_protocol::TenantId::OPERATOR);
    let nonce = KeyRange::only(keys::nonce(manager, &SecretKey::from_seed([1; 32]).public()));

    it.run(60_000);

    assert_eq!(it.query(ReadAt::Newest { min: Height(1) }, x()), Err(Rejection::Unavailable));
    assert!(it.query(ReadAt::Newest { min: Height(1) }, nonce).is_ok());
}

#[test]
fn deep_paths_never_make_a_page_that_a_client_would_take_for_a_lie() {
    let mut it = Fixture::new();
    let deep = |first: u8| [&[first][..], &[0; 256]].concat();
    it.block(|state| {
        for (first, bit) in
            [0xa0, 0xb0, 0xc0].into_iter().flat_map(|first| (8..257 * 8).map(move |bit| (first, bit)))
        {
            let mut key = deep(first);
            key[bit / 8] = 0x80 >> (bit % 8);
            state.put(&key, &[0; 300]);
        }
    });
    let ranges =
        vec![KeyRange::only(deep(0xa0)), KeyRange::only(deep(0xb0)), KeyRange::only(deep(0xc0)), x(), rows()];

    it.ask(A, Request::Read(0, Read { height_min: Height(0), ranges: ranges.clone() }));

    let proof = it.results(0).remove(0).unwrap();
    let witness = shown(&proof);
    let pages: Vec<_> = ranges.iter().map(|range| witness.range(&range.start, &range.end)).collect();
    assert!(pages[..4].iter().all(|page| page.resume.is_none()) && pages[4].resume.is_some());
    let entries = pages.iter().flat_map(|page| &page.entries);
    assert!(entries.map(|(key, value)| key.len() + value.len()).sum::<usize>() >= PAGE_BYTES_MIN);
    assert!((200_000..FRAME_BYTES_MAX).contains(&proof.witness.len()));
}

#[test]
fn a_range_that_changes_in_every_block_is_paged_at_one_height_until_ten_seconds_after_its_last_page() {
    let mut it = Fixture::new();
    let (mut at, mut rest, mut values) =
        (ReadAt::Retained { min: Height(1) }, Some(rows().start), Vec::new());

    while let Some(start) = rest {
        let proof = it.query(at, KeyRange::new(start.clone(), rows().end)).unwrap();
        let page = shown(&proof).range(&start, &rows().end);
        values.extend(page.entries.iter().map(|(_, value)| value[0]));
        (at, rest) = (ReadAt::Exactly(proof.certificate.header.height), page.resume);
        it.block(|state| state.put(b"row2999", &[1]));
        it.run(9900);
    }

    assert_eq!(values, [0; 3000]);
    assert!(it.query(at, x()).is_ok());
    it.run(10_000);
    assert_eq!(it.query(at, x()), Err(Rejection::HeightNotRetained(Height(1))));
    it.set_x("1");
    it.state.with_state(&mut |state| assert_eq!(state.versions().count(), 1));
}

/// Bug 210.
#[test]
fn a_height_stays_retained_when_the_node_finds_its_state_damaged() {
    let mut it = Fixture::new();
    it.query(ReadAt::Retained { min: Height(1) }, rows()).unwrap();

    // The node forgets its state, and gets a later one from its peers.
    it.state.with_state(&mut State::reset);
    it.set_x("1");

    it.query(ReadAt::Exactly(Height(1)), rows()).unwrap();
}

/// Bug 4035.
#[test]
fn the_greediest_reader_loses_heights_while_old_states_take_too_much_of_the_disk() {
    let from = |address| ConnectionId { origin: Origin { address, is_named: false }, number: address };
    let query = |height| Query { subnet: SUBNET, at: ReadAt::Exactly(Height(height)), ranges: vec![x()] };
    let mut it = Fixture::with(0, None);
    for height in 1..12 {
        it.query(ReadAt::Retained { min: it.height }, x()).unwrap();
        it.run(250);
        let value = |row: u64| tess_crypto::Hash::of(&tess_protocol::encode(&(row, height))).0.repeat(3);
        it.block(|state| (0..3000).for_each(|row| state.put(format!("row{row:04}").as_bytes(), &value(row))));
        it.ask(from(height.min(2)), Request::Query(0, query(height)));
        it.results(0);
        let mut part = it.unwritten.take();
        it.state.with_state(&mut |state| {
            while let Some(next) = part.take() {
                if let tess_state::Progress::More(next) = state.checkpointed(next.write().unwrap()).unwrap() {
                    part = Some(next);
                }
            }
            state.clean().unwrap();
        });
    }
    it.set_x("1");

    let kept = Vec::from_iter((1..12).filter(|at| it.query(ReadAt::Exactly(Height(*at)), x()).is_ok()));
    assert!(kept.contains(&1) && kept.len() <= 4, "{kept:?}");
}

#[test]
fn readers_keep_at_most_sixteen_old_heights_and_none_for_over_two_minutes() {
    let mut it = Fixture::new();
    for value in 0..30 {
        it.query(ReadAt::Retained { min: Height(1) }, x()).unwrap();
        it.set_x(&value.to_string());
        it.run(250);
    }
    let mut kept_after = |seconds: usize| {
        let read_all = |_| {
            it.run(1000);
            it.set_x("busy");
            (1..=30).filter(|height| it.query(ReadAt::Exactly(Height(*height)), x()).is_ok()).count()
        };
        (0..seconds).map(read_all).min().unwrap()
    };
    assert_eq!([kept_after(1), kept_after(100), kept_after(20)], [30, 16, 0]);
}

#[test]
fn one_address_cannot_hold_all_the_heights_that_are_renewed() {
    // A gateway has one address for many readers.
    for (is_named, readers, strangers) in [(false, 1, 1), (true, 8, 1), (true, 8, 16)] {
        let mut it = Fixture::new();
        let from = |address, is_named| ConnectionId { origin: Origin { address, is_named }, number: address };
        let (honest, mut heights) = (from(99, is_named), Vec::new());
        let is_served = |it: &mut Fixture, connection, at| {
            it.ask(connection, Request::Query(0, Query { subnet: SUBNET, at, ranges: vec![x()] }));
            it.results(0).pop().unwrap().is_ok()
        };
        // The strangers come first, and renew every height there is.
        for number in 0..16 + readers {
            let (reader, at) = (if number < 16 { from(0, false) } else { honest }, it.height);
            assert!(is_served(&mut it, reader, ReadAt::Retained { min: at }));
            heights.push(at);
            it.set_x(&number.to_string());
            it.run(250);
        }

        for second in 0..30 {
            it.run(1000);
            it.set_x("busy");
            for (number, height) in (0..).zip(&heights) {
                is_served(&mut it, from(number % strangers, false), ReadAt::Exactly(*height));
            }
            for height in &heights[16..] {
                assert!(
                    is_served(&mut it, honest, ReadAt::Exactly(*height)),
                    "a read failed after {second} s"
                );
            }
        }
        it.state.with_state(&mut |state| assert!(state.versions().count() <= 18));
    }
}

#[test]
fn one_address_cannot_hold_all_renewed_heights_through_gateways_or_invented_readers() {
    let from = |address, is_named| ConnectionId { origin: Origin { address, is_named }, number: address };
    let (gateway, home) = (from(99, true), from(0, false));
    // The ways in which the stranger renews the height with this number: a connection, and the reader that is named on it.
    let strangers: [&dyn Fn(u16) -> Vec<(ConnectionId, u16)>; 8] = [
        &|_| vec![(gateway, 1)],
        &|number| vec![(from(100 + u64::from(number), true), 1)],
        &|number| vec![(gateway, 1), (home, 100 + number)],
        &|number| vec![(gateway, 1), (from(100, true), 100 + number)],
        &|_| vec![(gateway, 1), (from(100, true), 2)],
        &|number| vec![(gateway, 1), (home, 2), (home, 100 + number)],
        &|number| vec![(from(100, true), 2), (from(100, true), 100 + number)],
        &|number| vec![(from(100 + u64::from(number % 8), true), 1), (home, 2)],
    ];
    for (case, stranger) in strangers.into_iter().enumerate() {
        let (mut it, mut heights) = (Fixture::new(), Vec::new());
        let is_served = |it: &mut Fixture, (connection, reader), at| {
            it.ask(connection, Request::QueryFor(0, Query { subnet: SUBNET, at, ranges: vec![x()] }, reader));
            it.results(0).pop().unwrap().is_ok()
        };
        for number in 0..19 {
            let at = it.height;
            assert!(is_served(&mut it, (gateway, 1), ReadAt::Retained { min: at }));
            heights.push(at);
            it.set_x(&number.to_string());
            it.run(250);
        }

        for second in 0..30 {
            it.run(1000);
            it.set_x("busy");
            for (number, height) in (0..).zip(&heights) {
                stranger(number)
                    .into_iter()
                    .for_each(|way| _ = is_served(&mut it, way, ReadAt::Exactly(*height)));
            }
            for (reader, height) in (2..).zip(&heights[16..]) {
                let is_served = is_served(&mut it, (gateway, reader), ReadAt::Exactly(*height));
                assert!(is_served, "in case {case} a read failed after {second} s");
            }
        }
        it.state.with_state(&mut |state| assert!(state.versions().count() <= 18));
    }
}

#[test]
fn naming_a_direct_readers_digest_does_not_take_its_height() {
    let from = |address| ConnectionId { origin: Origin { address, is_named: false }, number: address };
    let (victim, stranger) = (from(99), from(1));
    let (mut it, mut heights) = (Fixture::new(), Vec::new());
    let query = |at| Query { subnet: SUBNET, at, ranges: vec![x()] };
    for number in 0..17 {
        heights.push(it.height);
        it.query(ReadAt::Retained { min: it.height }, x()).unwrap();
        it.set_x(&number.to_string());
        it.run(250);
    }

    for second in 0..30 {
        it.run(1000);
        it.set_x("busy");
        for (number, height) in (0..).zip(&heights[..16]) {
            for digest in [number, victim.origin.digest()] {
                it.ask(stranger, Request::QueryFor(1, query(ReadAt::Exactly(*height)), digest));
            }
        }
        it.ask(victim, Request::Query(0, query(ReadAt::Exactly(heights[16]))));
        assert!(it.results(0).pop().unwrap().is_ok(), "a read failed after {second} s");
    }
}

/// The stranger has one address, and uses it directly and through four gateways.
#[test]
fn one_address_cannot_take_a_height_from_a_reader_who_holds_two() {
    let from = |address, is_named| ConnectionId { origin: Origin { address, is_named }, number: address };
    let (victim, home) = (from(99, true), from(1, false));
    let (mut it, mut heights) = (Fixture::new(), Vec::new());
    let query = |at| Query { subnet: SUBNET, at, ranges: vec![x()] };
    for number in 0..17 {
        heights.push(it.height);
        it.query(ReadAt::Retained { min: it.height }, x()).unwrap();
        it.set_x(&number.to_string());
        it.run(250);
    }

    for _ in 0..30 {
        it.run(1000);
        it.set_x("busy");
        for (number, height) in (0..).zip(&heights[..15]) {
            let gateway = |number| (from(100 + u64::from(number), true), 1);
            let ways = match number {
                0..8 => vec![(home, 3)],
                8..11 => vec![gateway(number)],
                11..13 => vec![gateway(0), (home, 100 + number), (home, 2)],
                _ => vec![gateway(0), (home, 100 + number)],
            };
            for (connection, digest) in ways {
                it.ask(connection, Request::QueryFor(1, query(ReadAt::Exactly(*height)), digest));
            }
        }
        for height in &heights[15..] {
            it.ask(victim, Request::QueryFor(0, query(ReadAt::Exactly(*height)), 2));
            let is_served = it.results(0).pop().unwrap().is_ok();
            assert!(is_served, "a reader lost one of two heights to an address with fifteen");
        }
    }
}

/// The stranger's fifth reader of a height renews it shortly before the first four are forgotten.
#[test]
fn renewing_for_more_readers_than_are_remembered_takes_nobodys_height() {
    let from = |address| ConnectionId { origin: Origin { address, is_named: false }, number: address };
    let (victim, stranger) = (from(99), from(1));
    let (mut it, mut heights) = (Fixture::new(), Vec::new());
    let query = |at| Query { subnet: SUBNET, at, ranges: vec![x()] };
    for number in 0..17 {
        heights.push(it.height);
        it.query(ReadAt::Retained { min: it.height }, x()).unwrap();
        it.set_x(&number.to_string());
        for digest in (0..4).filter(|_| number < 16) {
            it.ask(stranger, Request::QueryFor(1, query(ReadAt::Exactly(heights[number])), digest));
        }
        it.run(250);
    }
    it.run(5000);
    for height in &heights[..16] {
        it.ask(stranger, Request::QueryFor(1, query(ReadAt::Exactly(*height)), 4));
    }

    for second in 0..9 {
        it.ask(victim, Request::Query(0, query(ReadAt::Exactly(heights[16]))));
        assert!(it.results(0).pop().unwrap().is_ok(), "a read failed after {second} s");
        it.run(1000);
    }
}

/// Rule `proofs.paging`. One stranger holds the oldest of 17 heights, and may read the others too, by ways that are drawn at random.
#[test]
fn readers_who_hold_a_fair_number_of_heights_keep_them() {
    use super::retained::{Reader, greediest};

    let (named, unnamed) =
        (|address| Origin { address, is_named: true }, |address| Origin { address, is_named: false });
    let (home, victim) = (unnamed(1), unnamed(2));
    let by = |origin, user: Origin| Reader { origin, digest: user.digest() };
    let crowd =
        |count, way: &dyn Fn(Origin) -> Reader| Vec::from_iter((0..count).map(|it| way(unnamed(50 + it))));
    // The honest readers of the newest heights, and whether the stranger is a named gateway that lies.
    let cases = [
        (vec![by(victim, victim); 4], false),
        (vec![by(named(10), victim); 4], false),
        (vec![by(unnamed(20), victim); 2], false),
        (crowd(7, &|user| by(user, user)), false),
        (crowd(8, &|user| by(named(10), user)), false),
        (vec![by(victim, victim); 2], true),
        (vec![by(named(10), victim); 2], true),
    ];
    let mut seed = 1u64;
    let mut draw = |below: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) as usize % below
    };
    for (honest, is_gateway) in cases {
        let origin = Origin { is_named: is_gateway, ..home };
        let names = [home, victim, unnamed(10), unnamed(20), unnamed(50)];
        let mut ways = Vec::from_iter(names.map(|name| by(origin, name)));
        if !is_gateway {
            ways.extend([named(10), named(11), named(12), unnamed(20), unnamed(21)].map(|it| by(it, home)));
        }
        for _ in 0..5_000 {
            let (first_honest, mut readers) = (17 - honest.len(), vec![Vec::new(); 17]);
            (first_honest..).zip(&honest).for_each(|(place, reader)| readers[place].push(*reader));
            for way in &ways {
                let (first, count) = (draw(17), draw(2) * draw(9));
                readers.iter_mut().skip(first).take(count).for_each(|it| it.push(*way));
            }
            let (rest, pieces) = (draw(ways.len() + 3), 1 + draw(16));
            for (place, readers) in readers.iter_mut().enumerate().filter(|(_, it)| it.is_empty()) {
                let other = 100 + (place % pieces) as u64;
                readers.push(match rest.checked_sub(ways.len()) {
                    None => ways[rest],
                    Some(0) if !is_gateway => by(named(other), home),
                    Some(1) if !is_gateway => by(unnamed(other), home),
                    Some(_) => by(origin, unnamed(other)),
                });
            }

            let lost = greediest(&readers).unwrap();

            assert!(lost < first_honest, "a reader lost height {lost} of {readers:?}");
        }
    }
}

#[test]
fn each_range_stops_at_its_own_limit() {
    let mut it = Fixture::new();
    let limited = |start: &[u8], entries, bytes| KeyRange {
        start: start.into(),
        limit: keys::Limit { entries, bytes, is_backwards: false },
        ..rows()
    };
    let ranges = vec![limited(b"row", 10, u32::MAX), limited(b"row2000", u32::MAX, 3000)];
    it.ask(
        A,
        Request::Query(
            0,
            Query { subnet: SUBNET, at: ReadAt::Newest { min: Height(1) }, ranges: ranges.clone() },
        ),
    );
    let proof = it.results(0).remove(0).unwrap();

    let counts = ranges.iter().map(|range| shown(&proof).range(&range.start, &range.end).entries.len());
    assert!(counts.clone().all(|count| (10..50).contains(&count)), "{:?}", Vec::from_iter(counts));
    assert!(proof.witness.len() < 10_000);
}

#[test]
fn however_many_ask_only_four_heights_a_second_are_retained_and_none_is_too_old() {
    let mut it = Fixture::new();
    for _ in 0..1000 {
        it.set_x("1");
        let (tag, at) = (it.height.0 as u32, ReadAt::Retained { min: it.height });
        it.ask(A, Request::Query(tag, Query { subnet: SUBNET, at, ranges: vec![x()] }));
        for (_, response) in it.run(20) {
            assert!(
                matches!(response, Response::Read(min, Ok(proof)) if proof.certificate.header.height.0 >= min.into())
            );
        }
    }
    it.state.with_state(&mut |state| assert!((35..=43).contains(&state.versions().count())));
}

#[test]
fn a_query_for_another_subnet_or_an_unretained_height_is_refused() {
    let mut it = Fixture::new();
    it.set_x("1");

    assert!(it.query(ReadAt::Exactly(Height(2)), x()).is_ok());
    assert_eq!(it.query(ReadAt::Exactly(Height(1)), x()), Err(Rejection::HeightNotRetained(Height(1))));
    it.ask(
        A,
        Request::Query(0, Query { subnet: SubnetId(1), at: ReadAt::Exactly(Height(2)), ranges: Vec::new() }),
    );
    assert_eq!(it.results(0), [Err(Rejection::WrongSubnet(SUBNET))]);
}

#[test]
fn a_subscriber_hears_at_once_then_of_each_change_and_every_two_seconds() {
    let mut it = Fixture::new();
    it.ask(A, subscribe(0, 0, 0));
    assert_eq!(it.xs(0), ["0"]);

    it.set_x("1");
    assert_eq!(it.xs(0), ["1"]);
    it.block(|state| state.put(b"y", b"in the same leaf"));
    it.block(|state| state.put(b"row0001", b"far away"));
    assert!(it.xs(1900).is_empty());
    assert_eq!(it.xs(100), ["1"]);
    assert_eq!(it.xs(4000), ["1", "1"]);

    it.ask(A, Request::Unsubscribe(0));
    it.set_x("2");
    assert!(it.xs(5000).is_empty());
}

#[test]
fn a_subscriber_with_an_interval_or_a_full_socket_gets_the_newest_state_and_no_backlog() {
    let mut it = Fixture::new();
    it.ask(A, subscribe(0, 0, 500));
    it.run(0);

    ["1", "2", "3"].into_iter().for_each(|value| it.set_x(value));
    assert!(it.xs(490).is_empty());
    assert_eq!(it.xs(30), ["3"]);

    it.clients.rooms.insert(A, Room::Full);
    for value in ["4", "5", "6"] {
        it.set_x(value);
        assert!(it.xs(3000).is_empty());
    }
    it.clients.rooms.clear();
    it.server.handle(it.now, ProofInput::Drained(A));
    assert_eq!(it.xs(0), ["6"]);
}

#[test]
fn a_subscription_waits_for_its_height_and_ends_when_the_replica_stops_serving() {
    let mut it = Fixture::new();
    it.ask(A, subscribe(0, 2, 0));
    it.ask(A, subscribe(1, 3, 0));
    assert!(it.xs(50).is_empty());
    it.set_x("1");
    assert_eq!(it.xs(0), ["1"]);
    assert_eq!(it.results(100), [stale(2, 3)]);

    let results = it.results(100_000);

    assert_eq!(results.iter().position(Result::is_err), Some(results.len() - 1));
    assert_eq!(results.last(), Some(&Err(Rejection::Unavailable)));
}

#[test]
fn a_connections_subscriptions_are_bounded_and_a_tag_replaces_its_own() {
    let mut it = Fixture::new();
    let most = CONNECTION_SUBSCRIPTIONS_MAX;
    (0..=most as u32).chain([7]).for_each(|tag| it.ask(A, subscribe(tag, 0, 0)));
    let results = it.results(0);
    assert_eq!((results.len(), &results[0]), (most + 1, &Err(Rejection::Overloaded)));

    it.set_x("1");

    assert_eq!(it.xs(0), vec!["1"; most]);
}

#[test]
fn a_read_is_answered_while_the_worker_has_the_state() {
    let mut it = Fixture::new();
    it.ask(A, read(0, x()));

    it.state.with_state(&mut |state| {
        state.delete_range(&[], &[0xff]);
        it.server.poll(it.now, Waker::noop(), &mut it.clients);
    });

    assert_eq!(it.xs(0), ["0"]);
}

/// Of its rows, only `x` and `y` are in memory, or ever will be for long.
fn cold_fixture() -> (Fixture, Arc<HeldPool>) {
    let pool = Arc::new(HeldPool::default());
    let mut it =
        Fixture::with(0, Some(DiskReaders { prefetch: pool.clone(), proofs: pool.clone(), encoders: None }));
    let mut unwritten =
        Some(it.unwritten.take().expect("a state without memory begins a checkpoint at once"));
    it.state.with_state(&mut |state| {
        while let Some(part) = unwritten.take() {
            if let tess_state::Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() {
                unwritten = Some(next);
            }
        }
    });
    it.set_x("warm");
    (it, pool)
}

fn read_row(row: u32) -> Request {
    Request::Read(row, Read { height_min: Height(0), ranges: vec![KeyRange::only(format!("row{row:04}"))] })
}

#[test]
fn a_read_of_a_cold_row_holds_up_no_other_and_wakes_the_server_when_it_is_proved() {
    struct Flag(AtomicBool);
    impl Wake for Flag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let ((mut it, pool), woken) = (cold_fixture(), Arc::new(Flag(AtomicBool::new(false))));
    it.ask(A, read_row(7));
    it.ask(A, read(0, x()));

    it.server.poll(it.now, &woken.clone().into(), &mut it.clients);
    assert_eq!(it.xs(0), ["warm"]);
    assert!(it.server.deadline() == Time::NEVER && !woken.0.load(Ordering::Relaxed));

    assert_eq!(pool.run_all(), 1);
    assert!(woken.0.load(Ordering::Relaxed));
    it.server.poll(it.now, Waker::noop(), &mut it.clients);
    let proof = it.results(0).pop().unwrap().unwrap();
    assert_eq!(shown(&proof).get(b"row0007"), Ok(Some(&[0; 100][..])));
}

#[test]
fn a_flood_of_cold_reads_is_bounded_at_the_pool_shared_fairly_and_answered_in_full() {
    let (mut it, pool) = cold_fixture();
    let stranger = ConnectionId { origin: Origin { address: 9, is_named: false }, number: 9 };
    (0..1_000).for_each(|row| it.ask(A, read_row(row)));
    assert!(it.run(0).is_empty());
    it.ask(stranger, read_row(2_000));
    it.run(0);

    let mut rounds = Vec::new();
    while pool.run_all() > 0 {
        it.server.poll(it.now, Waker::noop(), &mut it.clients);
        rounds.push(it.run(0));
    }

    assert!(rounds.iter().all(|round| round.len() <= 128));
    assert!(rounds[1].iter().any(|(connection, _)| *connection == stranger));
    let tag = |(_, response): (_, Response)| match response {
        Response::Read(tag, Ok(_)) => tag,
        other => panic!("{other:?}"),
    };
    let mut tags = Vec::from_iter(rounds.into_iter().flatten().map(tag));
    tags.sort_unstable();
    assert!(tags.into_iter().eq((0..1_000).chain([2_000])));
}

fn subscribe_to_row(tag: u32, row: u32) -> Request {
    let ranges = vec![KeyRange::only(format!("row{row:04}"))];
    Request::Subscribe(tag, Subscription { subnet: SUBNET, height_min: Height(0), interval_ms: 0, ranges })
}

impl Fixture {
    /// Runs the server and the pool for so many times 10 ms, and returns the proofs that were sent.
    fn run_with(&mut self, pool: &HeldPool, steps: usize) -> Vec<Proof> {
        let step = |_| {
            pool.run_all();
            self.server.poll(self.now, Waker::noop(), &mut self.clients);
            let results = self.results(10);
            assert!(results.len() <= 128);
            results
        };
        (0..steps).flat_map(step).map(Result::unwrap).collect()
    }
}

#[test]
fn a_subscription_to_a_cold_row_is_proved_on_the_pool_and_then_follows_its_changes() {
    let (mut it, pool) = cold_fixture();
    it.ask(A, subscribe_to_row(1, 7));
    assert!(it.run(500).is_empty());
    // The first proof is under way when its tag gets another row, and the second when that row changes.
    it.ask(A, subscribe_to_row(1, 2_000));
    assert!(it.run(0).is_empty());
    it.block(|state| state.put(b"row2000", b"new"));

    let proofs = it.run_with(&pool, 5);

    let values = Vec::from_iter(proofs.iter().map(|it| shown(it).get(b"row2000").unwrap().unwrap().to_vec()));
    assert_eq!(values, [&[0; 100][..], b"new"]);
}

#[test]
fn more_cold_subscriptions_than_the_pool_takes_each_get_one_first_update() {
    let (mut it, pool) = cold_fixture();
    for number in 0..300 {
        it.ask(ConnectionId::local(number), subscribe_to_row(0, 10 * number as u32));
    }

    assert_eq!(it.run_with(&pool, 10).len(), 300);
}

#[test]
fn a_connection_whose_outcome_was_pruned_while_it_did_not_read_is_closed() {
    let (mut it, key) = (Fixture::new(), keys::outcome_chunk(Height(2), 0));
    it.block(|state| state.put(&key, b"chunk"));
    let certificate = it.query(ReadAt::Newest { min: Height(2) }, x()).unwrap().certificate;
    it.clients.rooms.insert(A, Room::Full);
    it.notice(Some(certificate), vec![(A, ChunkId { height: Height(2), number: 0 })]);
    assert_eq!(it.run(100_000), []);
    it.block(|state| state.delete(&key));

    it.clients.rooms.clear();
    it.server.handle(it.now, ProofInput::Drained(A));

    let has_chunk = |proof| shown(proof).get(&key) != Ok(None);
    let responses = it.run(0);
    let is_told = matches!(&responses[..], [(A, Response::Outcomes(proof))] if has_chunk(proof));
    assert!(is_told || it.clients.closed == [A], "bug 717");
}
