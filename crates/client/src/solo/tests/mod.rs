//! One buyer and three make-believe gateways, of which the first to be asked lies. Time is simulated.

mod exchanges;

use std::sync::{Arc, OnceLock};

use tess_crypto::{SecretKey, threshold};
use tess_protocol::api::{Query, ReadAt, Rejection, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{PAGE_BYTES_MIN, READ_BYTES_MAX};
use tess_protocol::*;
use tess_state::{PageLimits, State, Version};

use super::*;
use crate::solo::request::Read;
use crate::{Error, Keys, with_row};

const CELL: CellId = CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 };
const ROWS: u8 = 32;
const STEP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    /// It sends thousands of false outcomes in one message.
    Forges,
    ForgesOnce,
    /// It answers every read from height 1.
    Repeats,
    /// It sends each page just in time.
    Drips,
    SaysEarly,
    Swallows,
}

/// A subnet in whose state a call has been accepted at height 1, and answered at height 2.
struct Scene {
    verifier: Verifier,
    certificates: Vec<(Certificate, Version)>,
    client: Client,
    call: SignedCall,
}

impl Scene {
    fn new() -> Self {
        let client = Client::newcomer(SecretKey::from_seed([1; 32]));
        let (mut network, _) = Network::deal([1; 32], client.public(), 1, 4, |_| Addresses::default());
        let (group, secrets) = threshold::deal([2; 32], 1, 1);
        network.subnets[0].certifying.key = group.key;
        let (call, mut state) = (client.sign(network.id, CELL, "add", &[]).unwrap(), State::in_memory());
        state.put(&keys::cell(CELL), &[0; 40]);
        (0..ROWS).for_each(|row| state.put(&keys::cell_data(CELL, &[row]), &[0; PAGE_BYTES_MIN]));
        let certify = |(height, verdict): (u64, Verdict)| {
            let (height, time) = (Height(height), Time(0));
            let outcomes = vec![Outcome { call: call.id(), seq: 1, verdict }];
            state.put(
                &keys::outcome_chunk(height, 0),
                &encode(&OutcomeChunk { time, provenance: None, outcomes }),
            );
            let version = state.commit(height.0).unwrap();
            let root = version.root();
            let header = Header { subnet: CELL.subnet, height, time, block: BlockHash::default(), root };
            let mut shares = threshold::Shares::new(&header.message(network.id));
            shares.add(0, shares.sign(&secrets[0]));
            let signature =
                threshold::Combiner::new(&group).unwrap().combine(&mut shares, |_| false).unwrap();
            (Certificate { header, signature }, version)
        };
        let certificates = [(1, Verdict::Accepted), (2, Verdict::Replied(Vec::new()))].map(certify).to_vec();
        Self { verifier: Verifier::new(network.into()).unwrap(), certificates, client, call }
    }

    fn prove(&mut self, height: u64, ranges: &[KeyRange], bytes: usize) -> Proof {
        let bounds: Vec<_> = ranges.iter().map(KeyRange::bounds).collect();
        let is_enough =
            |range: usize, entries, shown| shown >= bytes || ranges[range].limit.is_reached(entries, shown);
        let (certificate, version) = &self.certificates[height as usize - 1];
        let witness = version
            .page(
                &bounds,
                PageLimits {
                    is_backwards: &|_| false,
                    bytes_max: READ_BYTES_MAX,
                    entry_bytes_min: PAGE_BYTES_MIN,
                    is_enough: &is_enough,
                },
            )
            .unwrap();
        Proof { certificate: *certificate, witness: witness.into() }
    }

    /// Returns the responses, and how long they take.
    fn answer(&mut self, request: api::Request, lie: Option<Lie>) -> (Duration, Vec<Response>) {
        let outcome = [KeyRange::only(keys::outcome_chunk(Height(2), 0))];
        let responses = match (request, lie) {
            (api::Request::Query(tag, Query { subnet, .. }), _) if subnet != CELL.subnet => {
                vec![Response::Read(tag, Err(Rejection::WrongSubnet(CELL.subnet)))]
            }
            (_, Some(Lie::Swallows)) => Vec::new(),
            (api::Request::Call(call), Some(Lie::SaysEarly)) => {
                vec![Response::NotAccepted(call.id(), Rejection::NonceEarly { next: Nonce(0) })]
            }
            (api::Request::Call(_), Some(Lie::Forges | Lie::ForgesOnce)) => {
                let proof = self.prove(2, &outcome, usize::MAX);
                let forge = |height| {
                    let mut forged = proof.clone();
                    forged.certificate.header.height = Height(height);
                    Response::Outcomes(forged)
                };
                (1000..if lie == Some(Lie::Forges) { 20_000 } else { 1001 }).map(forge).collect()
            }
            (api::Request::Call(_), _) => vec![Response::Outcomes(self.prove(2, &outcome, usize::MAX))],
            (api::Request::Query(tag, Query { at, ranges, .. }), _) => {
                let (height, drips) =
                    (if lie == Some(Lie::Repeats) { 1 } else { 2 }, lie == Some(Lie::Drips));
                let page = self.prove(height, &ranges, if drips { PAGE_BYTES_MIN } else { usize::MAX });
                let steps = if drips && matches!(at, ReadAt::Exactly(_)) { 90 } else { 1 };
                return (STEP * steps, vec![Response::Read(tag, Ok(page))]);
            }
            (other, _) => panic!("{other:?}"),
        };
        (STEP, responses)
    }

    /// How long the buyer takes to get a good answer. Just after it has asked, its user hears of height 2.
    fn wait(&mut self, lie: Lie, kind: Kind, result: &OnceLock<Result<(), Error>>) -> Duration {
        // No proof is ever too old, so that only the lie under test can make the buyer move.
        let (began, behaviour) = (Instant::now(), Behaviour { checks_freshness: false, redials: false });
        let verifier = Verifier::new(self.verifier.network().clone()).unwrap();
        let mut buyer = Policy::new(self.client.clone(), 3, Time(0), Duration::from_millis(30), began);
        let mut cx = Context { now: began, verifier: &verifier, behaviour, actions: &mut Vec::new() };
        let (mut liar, mut on_the_way) = (None, Vec::new());
        buyer.submit(&mut cx, CELL, kind, false);
        while result.get().is_none() && cx.now - began < Duration::from_secs(60) {
            for action in std::mem::take(cx.actions) {
                match action {
                    Action::Connect(source, _) => buyer.opened(&mut cx, source),
                    Action::Send(source, request) => {
                        let is_liar = *liar.get_or_insert(source) == source;
                        let (delay, responses) = self.answer(request, is_liar.then_some(lie));
                        on_the_way.push((cx.now + delay, source, responses));
                        self.client.see(CELL.subnet, Height(2));
                    }
                    Action::Close(source) => on_the_way.retain(|(_, from, _)| *from != source),
                }
            }
            cx.now += STEP;
            let now = cx.now;
            for (_, source, responses) in on_the_way.extract_if(.., |(due, ..)| *due <= now) {
                responses.into_iter().for_each(|response| buyer.receive(&mut cx, source, response));
            }
            buyer.tick(&mut cx);
            buyer.close_idle(&mut cx);
        }
        assert_eq!(result.get(), Some(&Ok(())));
        cx.now - began
    }
}

fn call_past(lie: Lie) -> Duration {
    let (mut scene, result) = (Scene::new(), Arc::new(OnceLock::new()));
    let slot = result.clone();
    let done = Box::new(move |receipt: Result<_, _>| _ = slot.set(receipt.map(drop)));
    scene.wait(lie, Kind::Call { call: scene.call.clone(), is_accepted: false, done }, &result)
}

fn read_past(lie: Lie, keys: &[Keys]) -> Duration {
    let result = Arc::new(OnceLock::new());
    let (slot, ranges) = (result.clone(), with_row(CELL, keys));
    let done = Box::new(move |reading: Result<_, _>| _ = slot.set(reading.map(drop)));
    let mut scene = Scene::new();
    let read = Read { ranges, stage: Stage::Whole, made: Instant::now(), slow_tries: 0, done };
    scene.wait(lie, Kind::Read(Box::new(read)), &result)
}

#[test]
fn a_buyer_gets_past_a_gateway_that_forges_outcomes_calls_nonces_early_or_repeats_an_old_state() {
    let waits = [call_past(Lie::Forges), call_past(Lie::SaysEarly), read_past(Lie::Repeats, &[])];
    assert!(waits.iter().all(|wait| *wait < Duration::from_secs(1)), "{waits:?}");
}

#[test]
fn a_buyer_gets_past_a_gateway_that_drips_its_pages() {
    let wait = read_past(Lie::Drips, &[Keys::Prefix(&[])]);
    assert!(wait < Duration::from_secs(6), "{wait:?}");
}

/// Bug 146. The first page is of height 1, and the user hears of height 2 before the second.
#[test]
fn a_buyer_reads_again_if_it_has_seen_a_newer_height_between_two_pages() {
    let (mut scene, height) = (Scene::new(), Arc::new(OnceLock::new()));
    let (now, slot, ranges) = (Instant::now(), height.clone(), with_row(CELL, &[Keys::Prefix(&[])]));
    let done: crate::dispatch::Done<crate::CellReading> =
        Box::new(move |reading| _ = slot.set(reading.unwrap().certificate.header.height));
    let verifier = Verifier::new(scene.verifier.network().clone()).unwrap();
    let behaviour = Behaviour { checks_freshness: false, redials: false };
    let mut cx = Context { now, verifier: &verifier, behaviour, actions: &mut Vec::new() };
    let mut buyer = Policy::new(scene.client.clone(), 3, Time(0), Duration::from_millis(30), now);
    let read = Read { ranges, stage: Stage::Whole, made: now, slow_tries: 0, done };

    buyer.submit(&mut cx, CELL, Kind::Read(Box::new(read)), false);
    while !cx.actions.is_empty() {
        match cx.actions.remove(0) {
            Action::Connect(source, _) => buyer.opened(&mut cx, source),
            Action::Send(source, api::Request::Query(tag, Query { at, ranges, .. })) => {
                let height = match at {
                    ReadAt::Newest { min } | ReadAt::Retained { min } | ReadAt::AnyAge { min } => {
                        min.0.max(1)
                    }
                    ReadAt::Exactly(height) => {
                        scene.client.see(CELL.subnet, Height(2));
                        height.0
                    }
                };
                let page = scene.prove(height, &ranges, usize::MAX);
                buyer.receive(&mut cx, source, Response::Read(tag, Ok(page)));
            }
            _ => {}
        }
    }

    assert_eq!(height.get(), Some(&Height(2)));
}

#[test]
fn a_first_read_goes_with_its_dial_and_is_repeated_unchanged_though_a_newer_height_is_seen() {
    let (scene, now) = (Scene::new(), Instant::now());
    let mut cx =
        Context { now, verifier: &scene.verifier, behaviour: Behaviour::default(), actions: &mut Vec::new() };
    let mut buyer = Policy::new(scene.client.clone(), 3, Time(0), Duration::from_millis(30), now);

    buyer.read(&mut cx, CELL, &[], Box::new(drop));
    let Some(Action::Connect(source, Some(early))) = cx.actions.pop() else { panic!("no early read") };
    scene.client.see(CELL.subnet, Height(2));
    buyer.opened(&mut cx, source);

    assert!(
        matches!(&cx.actions[..], [Action::Send(to, repeat)] if *to == source && encode(repeat) == early)
    );
}

#[test]
fn a_buyer_whose_own_timers_are_late_races_only_after_4_s() {
    let second_dials = [0, 100].map(|late_ms| {
        let (scene, now) = (Scene::new(), Instant::now());
        let (verifier, behaviour) = (&scene.verifier, Behaviour::default());
        let mut cx = Context { now, verifier, behaviour, actions: &mut Vec::new() };
        let mut buyer = Policy::new(scene.client.clone(), 3, Time(0), Duration::from_millis(30), now);
        buyer.read(&mut cx, CELL, &[], Box::new(drop));
        while cx.actions.len() < 2 {
            buyer.close_idle(&mut cx);
            cx.now = buyer.requests[0].overdue_at + Duration::from_millis(late_ms);
            buyer.tick(&mut cx);
        }
        (cx.now - now).as_millis()
    });

    assert_eq!(second_dials, [200, 4_100]);
}

/// A buyer whose gateways answer at once or never. The replicas never do.
struct Visit {
    scene: Scene,
    buyer: Policy,
    now: Instant,
    /// By gateway.
    lies: Vec<Option<Lie>>,
    /// A connection that a cut has caught stays dead, as it does for long under TCP's back-off.
    is_cut: bool,
    /// The gateway to which the cut is confined, if any. A dial to it is tried again after 1, 3 and 7 s, as by TCP.
    cut_from: Option<u16>,
    /// By gateway, and then when each dial under way will open.
    handshakes: Vec<Duration>,
    opening: Vec<(Instant, Source)>,
    /// How long each gateway takes to respond, and the responses that are on their way.
    lags: Vec<Duration>,
    lagging: Vec<(Instant, Source, Response)>,
    alive: Vec<Source>,
    dials: usize,
    /// Those to the first gateway.
    first_dials: usize,
}

impl Visit {
    fn new(seed: u64, gateways: usize) -> Self {
        fastrand::seed(seed);
        let (scene, now) = (Scene::new(), Instant::now());
        let buyer = Policy::new(scene.client.clone(), gateways, Time(0), Duration::from_millis(30), now);
        let (lies, handshakes) = (vec![None; gateways], vec![Duration::ZERO; gateways]);
        let lags = handshakes.clone();
        let (is_cut, cut_from, opening, lagging, alive, dials, first_dials) = Default::default();
        Self {
            scene,
            buyer,
            now,
            lies,
            is_cut,
            cut_from,
            handshakes,
            opening,
            lags,
            lagging,
            alive,
            dials,
            first_dials,
        }
    }

    /// Makes that many more calls, and returns whether all have been answered within `time`.
    fn call(&mut self, count: usize, time: Duration) -> bool {
        let verifier = Verifier::new(self.scene.verifier.network().clone()).unwrap();
        let (until, behaviour) = (self.now + time, Behaviour { checks_freshness: false, redials: false });
        let mut cx = Context { now: self.now, verifier: &verifier, behaviour, actions: &mut Vec::new() };
        for _ in 0..count {
            let kind = Kind::Call { call: self.scene.call.clone(), is_accepted: false, done: Box::new(drop) };
            self.buyer.submit(&mut cx, CELL, kind, false);
        }
        while (!self.buyer.requests.is_empty() || !cx.actions.is_empty()) && cx.now < until {
            cx.now += STEP;
            if let Some(place) = self.opening.iter().position(|(due, _)| *due <= cx.now) {
                let (_, source) = self.opening.remove(place);
                if !self.is_cut {
                    self.opening.retain(|(_, other)| *other != source);
                    self.open(source, &mut cx);
                }
            }
            let now = cx.now;
            for (_, source, response) in self.lagging.extract_if(.., |(due, ..)| *due <= now) {
                self.buyer.receive(&mut cx, source, response);
            }
            self.buyer.tick(&mut cx);
            self.buyer.close_idle(&mut cx);
            while !cx.actions.is_empty() {
                self.perform(cx.actions.remove(0), &mut cx);
                self.buyer.close_idle(&mut cx);
            }
        }
        self.now = cx.now;
        self.buyer.requests.is_empty()
    }

    fn open(&mut self, source: Source, cx: &mut Context) {
        self.alive.push(source);
        self.buyer.opened(cx, source);
    }

    fn perform(&mut self, action: Action, cx: &mut Context) {
        match action {
            Action::Connect(source @ Source::Gateway(index), _) => {
                self.dials += 1;
                self.first_dials += usize::from(index == 0);
                match self.handshakes[usize::from(index)] {
                    _ if self.is_cut && self.cut_from.is_none() => {}
                    _ if self.is_cut && self.cut_from == Some(index) => {
                        self.opening.extend([1, 3, 7].map(|s| (cx.now + Duration::from_secs(s), source)))
                    }
                    Duration::ZERO => self.open(source, cx),
                    time => self.opening.push((cx.now + time, source)),
                }
            }
            Action::Send(source @ Source::Gateway(index), request) if self.alive.contains(&source) => {
                let (_, responses) = self.scene.answer(request, self.lies[usize::from(index)]);
                for response in responses {
                    match self.lags[usize::from(index)] {
                        Duration::ZERO => self.buyer.receive(cx, source, response),
                        lag => self.lagging.push((cx.now + lag, source, response)),
                    }
                }
            }
            Action::Close(source) => {
                self.alive.retain(|other| *other != source);
                self.lagging.retain(|(_, other, _)| *other != source);
                self.opening.retain(|(_, other)| *other != source);
            }
            _ => {}
        }
    }
}

#[test]
fn a_buyer_whose_gateways_are_all_slow_dials_no_more_after_its_race() {
    for (seed, lag) in (0..).zip([600, 1_000, 2_000, 3_000].repeat(5).into_iter().map(Duration::from_millis))
    {
        let mut visit = Visit::new(seed, 40);
        visit.handshakes.fill(lag);
        visit.lags.fill(lag);

        assert!((0..20).all(|_| visit.call(1, 3 * lag)));

        assert_eq!(visit.dials, 3, "seed {seed}");
    }
}

#[test]
fn a_buyer_gets_past_gateways_that_open_slowly_to_make_it_wait_and_then_swallow_its_call() {
    for seed in 0..40 {
        let mut visit = Visit::new(seed, 6);
        visit.lies[1..].fill(Some(Lie::Swallows));
        visit.handshakes[1..].fill(Duration::from_millis(2_500));

        assert!(visit.call(1, Duration::from_secs(30)), "seed {seed}");
    }
}

/// Bug 60.
#[test]
fn a_buyer_is_answered_within_5_s_of_the_end_of_a_silent_partition() {
    for (seed, cut_s) in (0..).zip([5, 8, 13, 21, 22, 30, 45, 60, 130].repeat(8)) {
        let mut visit = Visit::new(seed, [3, 4, 6, 18][seed as usize % 4]);
        assert!(seed % 8 < 4 || visit.call(1, STEP));
        (visit.is_cut, visit.alive) = (true, Vec::new());
        assert!(!visit.call(2, Duration::from_secs(cut_s)));
        visit.is_cut = false;

        assert!(visit.call(0, Duration::from_secs(5)), "seed {seed}, after a cut of {cut_s} s");
    }
}

#[test]
fn a_buyer_is_answered_within_5_s_once_its_only_good_gateway_is_back() {
    for (seed, cut_s) in (0..).zip([9, 13, 21, 22, 30, 45, 130].repeat(8)) {
        let mut visit = Visit::new(seed, 3 + seed as usize % 2);
        visit.lies[1..].fill(Some(Lie::Swallows));
        assert!(visit.call(1, Duration::from_secs(10)));
        (visit.is_cut, visit.cut_from) = (true, Some(0));
        visit.alive.retain(|source| *source != Source::Gateway(0));
        assert!(!visit.call(1, Duration::from_secs(cut_s)));
        visit.is_cut = false;

        assert!(visit.call(0, Duration::from_secs(5)), "seed {seed}, after a cut of {cut_s} s");
    }
}

#[test]
fn a_buyer_lets_its_good_gateway_take_6_s_to_open_beside_one_that_swallows_and_one_that_never_opens() {
    for seed in 0..40 {
        let mut visit = Visit::new(seed, 3);
        visit.lies[0] = Some(Lie::Swallows);
        visit.handshakes = [0, 1000, 6].map(Duration::from_secs).to_vec();

        assert!(visit.call(1, Duration::from_secs(15)), "seed {seed}");
    }
}

#[test]
fn a_buyer_waits_for_a_slow_gateway_beside_two_that_open_at_once_and_lie() {
    for seed in 0..20 {
        let mut visit = Visit::new(seed, 3);
        visit.lies[1..].fill(Some(Lie::ForgesOnce));
        visit.handshakes[0] = Duration::from_secs(6);

        assert!(visit.call(1, Duration::from_secs(15)), "seed {seed}");
    }
}

/// The limit is the wait of rule `end.timeout`.
#[test]
fn a_buyer_waits_for_a_slow_gateway_beside_five_that_swallow() {
    for seed in 0..40 {
        let mut visit = Visit::new(seed, 6);
        visit.lies[1..].fill(Some(Lie::Swallows));
        visit.handshakes[0] = Duration::from_secs(6);

        assert!(visit.call(1, Duration::from_secs(40)), "seed {seed}");
    }
}

#[test]
fn a_gateway_that_takes_under_2_s_to_open_is_not_closed_before_then() {
    for seed in 0..200 {
        let mut visit = Visit::new(seed, 12);
        visit.lies[1..].fill(Some(Lie::Swallows));
        visit.handshakes[0] = Duration::from_millis(1900);
        let races = visit.buyer.links.sources.gateways()[0] == Source::Gateway(0);

        assert!(visit.call(1, Duration::from_secs(60)), "seed {seed}");

        // Rule `dials.two`. Only a gateway that is dialled first can lose the race, and be dialled again.
        assert!(visit.first_dials <= 1 + usize::from(races), "seed {seed}");
    }
}

/// Bug 93.
#[test]
fn a_buyer_reaches_the_good_gateway_of_18_in_30_s_though_the_others_reject_its_call() {
    for seed in 0..40 {
        let mut visit = Visit::new(seed, 18);
        visit.lies[1..].fill(Some(Lie::SaysEarly));

        assert!(visit.call(1, Duration::from_secs(30)), "seed {seed}");
    }
}

#[test]
fn a_buyer_whose_18_gateways_all_reject_its_call_dials_each_of_them_about_once() {
    let mut visit = Visit::new(0, 18);
    visit.lies.fill(Some(Lie::SaysEarly));

    assert!(!visit.call(1, Duration::from_secs(120)));

    assert!(visit.dials <= 22, "{} dials", visit.dials);
}

/// Bug 93. The good gateway is another for each call, so the buyer soon has no dial left under rule `dials.budget`.
#[test]
fn a_buyer_always_reaches_the_good_gateway_of_three_within_10_s() {
    for seed in 0..20 {
        let mut visit = Visit::new(seed, 3);
        for call in 0..8 {
            visit.lies.fill_with(|| Some(if fastrand::bool() { Lie::Swallows } else { Lie::SaysEarly }));
            visit.lies[fastrand::usize(..3)] = None;

            assert!(visit.call(1, Duration::from_secs(10)), "seed {seed}, call {call}");
        }
    }
}

#[test]
fn a_buyer_whose_gateways_are_alive_but_have_no_answer_dials_each_of_them_once() {
    let mut visit = Visit::new(0, 3);
    visit.lies.fill(Some(Lie::Swallows));

    assert!(!visit.call(1, Duration::from_secs(120)));

    assert_eq!(visit.dials, 3);
}
