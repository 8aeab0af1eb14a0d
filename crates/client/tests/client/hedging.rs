//! Waits here are on the model's clock, so they are the same on any machine.

use std::time::Duration;

use tess_client::dispatch::Sources;
use tess_client::{Client, Error, Reading, Receipt, Trouble};
use tess_protocol::api::{Rejection, Request};
use tess_protocol::{CellId, Height, NodeSet, Verdict};

use crate::model::{ALL, CELL, GOOD_PASS, Manner, Model, Slot, ms, user};

const FOUR: [u8; 4] = [2, 3, 7, 11];

/// A call and a read each millisecond.
struct Crowd {
    users: Vec<Client>,
    calls: Vec<Slot<Receipt>>,
    reads: Vec<Slot<Reading>>,
}

impl Crowd {
    /// After a second of calm, which is left out of the figures.
    fn warm(model: &mut Model) -> Self {
        let mut crowd = Self { users: (0..997).map(user).collect(), calls: Vec::new(), reads: Vec::new() };
        crowd.press(model, ms(1000));
        model.sent.clear();
        Self { users: crowd.users, calls: Vec::new(), reads: Vec::new() }
    }

    fn press(&mut self, model: &mut Model, duration: Duration) {
        for _ in 0..duration.as_millis() {
            // Squares are uneven: half of the users never call, and some of the others do twice in a row.
            let turn = self.calls.len();
            self.calls.push(model.call(&self.users[turn * turn % self.users.len()]));
            self.reads.push(model.read(&self.users[turn % self.users.len()]));
            model.run(ms(1));
        }
    }

    /// How many copies of each call left the client.
    fn copies(&self, model: &Model) -> f64 {
        let calls = model.sent.iter().filter(|(_, request)| matches!(request, Request::Call(_)));
        calls.count() as f64 / self.calls.len() as f64
    }
}

fn p99<T>(slots: &[Slot<T>]) -> Duration {
    assert!(slots.iter().all(|slot| matches!(slot.result(), Some(Ok(_)))));
    let mut waits: Vec<_> = slots.iter().map(Slot::wait).collect();
    waits.sort();
    waits[waits.len() * 99 / 100]
}

fn faults() -> [Manner; 8] {
    use Manner::*;
    let rejects = |rejection| Rejects(rejection);
    [
        Dead,
        Paused,
        Slow,
        Swallows,
        Corrupts,
        StuckAt(Height(2)),
        rejects(Rejection::Overloaded),
        rejects(Rejection::BadSignature),
    ]
}

/// The p99 of calls and of reads, and the copies of each call, from the moment that four replicas go wrong.
fn trial(fault: Manner, duration: Duration) -> (Duration, Duration, f64) {
    let mut model = Model::new();
    let mut crowd = Crowd::warm(&mut model);
    model.make(FOUR, fault);
    crowd.press(&mut model, duration);
    model.run(ms(8000));
    (p99(&crowd.calls), p99(&crowd.reads), crowd.copies(&model))
}

#[test]
fn a_healthy_subnet_gets_each_call_once() {
    let (_, _, copies) = trial(Manner::Honest, ms(2000));
    assert_eq!(copies, 1.0);
}

#[test]
fn four_faulty_replicas_of_any_kind_keep_waits_within_the_target() {
    for fault in faults() {
        let (calls, reads, copies) = trial(fault.clone(), ms(3000));
        assert!(calls < ms(1000) && reads < ms(500), "{fault:?}: calls {calls:?}, reads {reads:?}");
        assert!(copies < 1.3, "{fault:?}: {copies} copies of each call");
    }
}

/// Two of them get 15% of the calls, until the first of those are overdue.
#[test]
fn replicas_that_swallow_or_pause_stay_out_of_the_99th_percentile() {
    for (fault, hedged_max) in [(Manner::Swallows, 90), (Manner::Paused, 15)] {
        let mut model = Model::new();
        let mut crowd = Crowd::warm(&mut model);
        model.make([2, 7], fault.clone());
        crowd.press(&mut model, ms(10_000));
        model.run(ms(2000));

        let hedged = crowd.calls.iter().filter(|call| call.wait() > ms(400)).count();
        assert!(hedged < hedged_max, "{fault:?}: {hedged} of 10,000 calls");
    }
}

#[test]
fn calls_leave_a_paused_replica_as_soon_as_its_reads_are_overdue() {
    let mut model = Model::new();
    model.block_every = ms(50);
    let mut crowd = Crowd::warm(&mut model);
    model.make(FOUR, Manner::Paused);
    crowd.press(&mut model, ms(1_000));
    model.run(ms(2000));

    let longest = crowd.calls.iter().map(Slot::wait).max().unwrap();
    assert!(longest < ms(350) && crowd.copies(&model) < 1.07, "{longest:?}, {} copies", crowd.copies(&model));
}

#[test]
fn a_burst_with_nothing_after_it_gets_past_replicas_that_swallow() {
    let mut model = Model::new();
    model.make(FOUR, Manner::Swallows);

    let calls: Vec<_> = (0..500).map(|number| model.call(&user(number))).collect();
    model.run(ms(5000));

    assert!(p99(&calls) < ms(1000), "{:?}", p99(&calls));
}

#[test]
fn a_stalled_subnet_is_not_buried_in_copies() {
    let mut model = Model::new();
    let mut crowd = Crowd::warm(&mut model);

    model.has_quorum = false;
    crowd.press(&mut model, ms(3000));
    model.has_quorum = true;
    crowd.press(&mut model, ms(1000));
    model.run(ms(1000));

    assert!(p99(&crowd.calls) < ms(3300));
    assert!(crowd.copies(&model) < 1.5, "{} copies", crowd.copies(&model));
}

#[test]
fn an_overloaded_subnet_is_asked_ever_more_rarely_and_the_error_says_so() {
    let mut model = Model::new();
    model.make(ALL, Manner::Rejects(Rejection::Overloaded));
    model.timeout = ms(10_000);

    let call = model.call(&user(1));
    model.run(ms(10_001));

    assert!(model.sent.len() + model.pings < 15, "{} copies", model.sent.len());
    assert!(matches!(
        call.error(),
        Error::Unknown { trouble: Trouble::Rejected(_, Rejection::Overloaded), .. }
    ));
}

#[test]
fn a_backlog_is_retried_at_a_limited_rate_and_is_soon_gone_once_there_is_room() {
    let mut model = Model::new();
    model.make(ALL, Manner::Rejects(Rejection::Overloaded));
    let calls: Vec<_> = (0..10_000).map(|number| model.call(&user(number))).collect();
    model.run(ms(5000));
    assert!(model.sent.len() + model.pings < 17_000, "{} copies", model.sent.len());

    model.make(ALL, Manner::Honest);
    model.run(ms(2500));

    calls.iter().for_each(|call| _ = call.answer());
}

#[test]
fn a_call_is_held_back_until_its_clients_earlier_one_gets_through() {
    let (mut model, client) = (Model::new(), user(1));
    model.make(ALL, Manner::Rejects(Rejection::Overloaded));
    model.call(&client);
    model.run(ms(100));
    let second = model.sign(&client);
    let answer = model.send(&client, second.clone());
    model.run(ms(5000));
    assert!(!model.sent.iter().any(|(_, request)| matches!(request, Request::Call(call) if *call == second)));

    model.make(ALL, Manner::Honest);
    model.run(ms(2700));

    answer.answer();
}

/// Seed 10402242. No call can overtake the first, so nothing shows that the client's usual replica is at fault.
#[test]
fn calls_that_were_held_back_follow_the_one_that_got_through() {
    let (mut model, client) = (Model::new(), user(1));
    model.make(ALL, Manner::Rejects(Rejection::Overloaded));
    let calls: Vec<_> = (0..100).map(|_| model.call(&client)).collect();
    model.run(ms(1));
    let usual = model.last_asked();
    model.run(ms(5000));

    model.make(ALL, Manner::Honest);
    model.make([usual], Manner::Swallows);
    model.run(ms(3000));

    calls.iter().for_each(|call| _ = call.answer());
}

#[test]
fn a_replica_that_mends_its_ways_gets_its_share_back() {
    let mut model = Model::new();
    let mut crowd = Crowd::warm(&mut model);
    let mut share_after = |manner, duration| {
        model.make([5], manner);
        crowd.press(&mut model, duration);
        model.sent.clear();
        crowd.press(&mut model, ms(1000));
        model.sent.iter().filter(|(to, _)| to.0 == 5).count()
    };

    assert!(share_after(Manner::Paused, ms(1000)) < 15);
    assert!(share_after(Manner::Honest, ms(2000)) > 100);
}

#[test]
fn a_lone_client_gets_past_a_replica_that_swallows_its_call() {
    let mut model = Model::new();
    let call = model.call(&user(1));
    model.run(ms(1));

    model.make([model.last_asked()], Manner::Swallows);
    model.run(ms(1000));

    assert!(call.answer().seq == 1 && call.wait() < ms(800));
}

#[test]
fn the_last_verdict_comes_from_another_replica_when_the_first_fails() {
    for fault in [Manner::Dead, Manner::Paused, Manner::Corrupts] {
        let (mut model, alice) = (Model::new(), user(1));
        model.forwards = true;
        let signed = model.sign(&alice);
        let call = model.send(&alice, signed.clone());
        model.run(ms(400));
        assert!(call.result().is_none(), "`Accepted` is not the end");

        model.make([model.last_asked()], fault);
        model.finish(signed.id());
        model.run(ms(2000));

        assert_eq!(call.answer().verdict, Verdict::Replied(Vec::new()));
    }
}

#[test]
fn a_client_of_few_replicas_uses_five_and_gets_past_four_of_them_that_fail() {
    for fault in faults() {
        let mut model = Model::with_sources(Sources::few_replicas);
        let mut crowd = Crowd::warm(&mut model);
        crowd.press(&mut model, ms(100));
        assert!(model.sent.iter().all(|(to, _)| to.0 < 5));

        model.make(0..4, fault.clone());
        crowd.press(&mut model, ms(2000));
        model.run(ms(4000));

        let (calls, reads) = (p99(&crowd.calls), p99(&crowd.reads));
        assert!(calls < ms(1000) && reads < ms(500), "{fault:?}: calls {calls:?}, reads {reads:?}");
    }
}

#[test]
fn a_gateways_reads_of_one_burst_go_to_one_replica_and_get_past_four_that_fail() {
    let burst = |model: &mut Model| {
        let reads =
            [(); 10].map(|()| model.query(tess_protocol::api::ReadAt::Newest { min: Default::default() }));
        model.run(ms(8));
        reads
    };
    for fault in faults() {
        let mut model = Model::with_sources(Sources::few_replicas);
        (0..200).for_each(|_| drop(burst(&mut model)));
        let used = Vec::from_iter((0..100).map(|_| {
            model.sent.clear();
            burst(&mut model);
            model.sent.iter().map(|(to, _)| *to).collect::<NodeSet>()
        }));
        assert!(used.iter().filter(|used| used.len() == 1).count() > 90, "{used:?}");
        assert!(used.into_iter().fold(NodeSet::EMPTY, NodeSet::union).len() >= 5);

        model.make(0..4, fault.clone());
        let reads = Vec::from_iter((0..250).flat_map(|_| burst(&mut model)));
        model.run(ms(4000));

        assert!(p99(&reads) < ms(500), "{fault:?}: {:?}", p99(&reads));
    }
}

#[test]
fn a_pool_keeps_to_its_nearest_replicas_and_takes_them_in_turn() {
    let mut model = Model::with_sources(|subnet, seed| Sources::replicas_by_traffic(subnet, seed, 1));
    model.make((0..1).chain(3..13), Manner::Slow);
    let mut read_for = |duration: Duration| {
        model.sent.clear();
        for number in 0..duration.as_millis() as u32 / 10 {
            model.read(&user(number));
            model.run(ms(10));
        }
        [1, 2].map(|near| model.sent.iter().filter(|(to, _)| to.0 == near).count())
    };

    read_for(ms(4000));

    // A few reads are samples of the further replicas.
    let [first, second] = read_for(ms(20_000));
    assert!(first.min(second) > 300 && first + second > 1970, "{first} and {second} of 2,000");
    assert!(model.pings <= 10 * 13, "{} pings", model.pings);
}

/// The pool begins with a far replica, and then a read that is lost puts the near one under suspicion.
#[test]
fn neither_a_pools_first_reads_nor_those_after_a_hiccup_wait_for_far_replicas() {
    let mut model = Model::with_sources(|subnet, _| Sources::replicas_by_traffic(subnet, 0, 1));
    model.make((0..7).chain(8..13), Manner::Slow);
    let read_for = |model: &mut Model, millis| {
        let reads = Vec::from_iter((0..millis).map(|number| (model.read(&user(number)), model.run(ms(1))).0));
        model.run(ms(1_000));
        reads.iter().filter(|read| read.wait() > ms(200)).count()
    };

    let late_at_first = read_for(&mut model, 200);
    model.make([7], Manner::Paused);
    let lost = Vec::from_iter((0..20).map(|number| model.read(&user(number))));
    model.run(ms(400));
    model.make([7], Manner::Honest);
    let late_afterwards = read_for(&mut model, 1_000);

    assert!(
        late_at_first < 5 && late_afterwards < 50,
        "{late_at_first} of 200, and {late_afterwards} of 1,000"
    );
    assert!(lost.iter().all(|read| read.result().is_some()));
}

#[test]
fn a_gateway_sends_only_samples_to_replicas_that_are_far_away() {
    let mut model = Model::with_sources(Sources::few_replicas);
    model.make((0..7).chain(8..13), Manner::Slow);

    let reads = Vec::from_iter((0..4_000).map(|number| (model.read(&user(number)), model.run(ms(1))).0));
    model.run(ms(1_000));

    let late = reads.iter().filter(|read| read.wait() > ms(200)).count();
    assert!((10..120).contains(&late), "{late} of 4,000");
}

#[test]
fn calls_get_past_the_only_near_replica_when_it_fails() {
    let pools: [fn(&_, _) -> _; 2] =
        [|subnet, seed| Sources::replicas_by_traffic(subnet, seed, 1), Sources::few_replicas];
    for (fault, sources) in faults().into_iter().flat_map(|fault| pools.map(|pool| (fault.clone(), pool))) {
        let mut model = Model::with_sources(sources);
        model.make(1..13, Manner::Slow);
        let mut calls = Vec::new();
        for number in 0..2000 {
            if number == 1000 {
                model.make([0], fault.clone());
            }
            calls.push(model.call(&user(number)));
            model.run(ms(2));
        }
        model.run(ms(4000));

        let last_asked: NodeSet = model.sent.iter().rev().take(100).map(|(to, _)| *to).collect();
        assert!(fault != Manner::Dead || last_asked.len() >= 5, "{last_asked:?}");
        // A call to a further replica takes 670 ms in any case.
        assert!(p99(&calls) < ms(1700), "{fault:?}: {:?}", p99(&calls));
    }
}

#[test]
fn a_subnet_with_slow_blocks_gets_its_requests_at_as_few_replicas_as_they_need() {
    for (block_every, replicas_used) in [(ms(50), 13), (ms(150), 1)] {
        let mut model = Model::with_sources(|subnet, seed| Sources::replicas_by_traffic(subnet, seed, 13));
        model.block_every = block_every;
        let mut read_for = |duration: Duration| {
            model.sent.clear();
            for number in 0..duration.as_millis() as u32 / 5 {
                model.read(&user(number));
                model.run(ms(5));
            }
            model.sent.iter().map(|(to, _)| *to).collect::<NodeSet>().len()
        };

        read_for(ms(3000));

        assert_eq!(read_for(ms(1000)), replicas_used);
    }
}

#[test]
fn sparse_traffic_goes_to_one_replica_and_gets_past_its_failure() {
    for fault in faults() {
        let mut model = Model::with_sources(|subnet, seed| Sources::replicas_by_traffic(subnet, seed, 1));
        let mut calls = Vec::new();
        for number in 0..1500 {
            if number == 600 {
                assert!(model.sent.iter().all(|(to, _)| to.0 == 0));
                model.make(0..4, fault.clone());
            }
            calls.push(model.call(&user(number)));
            model.run(ms(3));
        }
        model.run(ms(4000));

        assert!(p99(&calls) < ms(1000), "{fault:?}: {:?}", p99(&calls));
    }
}

/// Bug 123. The copies that an outage has lost must not count as if an honest replica had them.
#[test]
fn after_an_outage_a_call_gets_past_four_silent_replicas_within_3_s() {
    for (number, outage_ms) in (0..).zip((500..20_000).step_by(250)) {
        let mut model = Model::with_sources(Sources::few_replicas);
        model.make(ALL, Manner::Rejects(Rejection::Unavailable));
        let signed = model.sign(&user(number));
        let call = model.relay(signed, GOOD_PASS);
        model.run(ms(outage_ms / 2));
        model.make(0..4, Manner::Paused);
        model.run(ms(outage_ms / 2));

        model.make(4..13, Manner::Honest);
        model.run(ms(3000));

        assert!(matches!(call.result(), Some(Ok(_))), "after an outage of {outage_ms} ms");
        assert!(
            model.sent.len() + model.pings < 30 + outage_ms as usize / 1000,
            "{} copies",
            model.sent.len()
        );
    }
}

/// Bug 442. This is what a switch of release looks like.
#[test]
fn a_call_that_every_replica_has_refused_and_dropped_goes_out_soon_after_they_are_back() {
    for (number, outage_ms) in (0..).zip((500..2_000).step_by(100)) {
        let mut model = Model::new();
        model.make(ALL, Manner::Rejects(Rejection::Unavailable));
        let call = model.call(&user(number));
        model.run(ms(300));
        model.make(ALL, Manner::Dead);
        model.run(ms(outage_ms));

        model.make(ALL, Manner::Honest);
        model.run(ms(800));

        assert!(matches!(call.result(), Some(Ok(_))), "after an outage of {outage_ms} ms");
    }
}

#[test]
fn after_an_outage_a_last_verdict_gets_past_four_silent_replicas_within_5_s() {
    for (number, outage_ms) in (0..).zip((500..20_000).step_by(250)) {
        let (mut model, client) = (Model::with_sources(Sources::few_replicas), user(number));
        model.forwards = true;
        let signed = model.sign(&client);
        let call = model.send(&client, signed.clone());
        model.run(ms(400));
        model.make(ALL, Manner::Dead);
        model.run(ms(100));
        model.make(ALL, Manner::Rejects(Rejection::Unavailable));
        model.run(ms(outage_ms));

        model.make(0..4, Manner::Paused);
        model.make(4..13, Manner::Honest);
        model.finish(signed.id());
        model.run(ms(5000));

        assert!(matches!(call.result(), Some(Ok(_))), "after an outage of {outage_ms} ms");
    }
}

/// Bug 93. The first liar to be asked may also pass the call on, and show only its `Accepted`.
#[test]
fn a_call_reaches_the_good_gateway_of_13_before_its_timeout() {
    for (lie, is_accepted) in
        [(Manner::Paused, false), (Manner::Rejects(Rejection::Unavailable), false), (Manner::Paused, true)]
    {
        for good in ALL {
            let mut model = Model::with_sources(|_, seed| Sources::untrusted_gateways(13, seed));
            (model.timeout, model.forwards) = (ms(10_000), is_accepted);
            let client = user(1);
            let signed = model.sign(&client);
            let call = model.send(&client, signed.clone());
            if is_accepted {
                model.run(ms(300));
                model.finish(signed.id());
            }
            model.make(ALL.filter(|gateway| *gateway != good), lie.clone());

            model.run(ms(10_001));

            assert!(matches!(call.result(), Some(Ok(_))), "{lie:?}, {is_accepted}, gateway {good}");
        }
    }
}

/// Bug 153.
#[test]
fn a_slow_call_moves_no_gateway_for_half_its_time_and_never_the_one_that_accepted_it() {
    let mut model = Model::with_sources(|_, seed| Sources::untrusted_gateways(13, seed));
    model.forwards = true;
    let _call = model.call(&user(1));
    model.run(ms(1));
    let accepter = tess_protocol::NodeIndex(model.last_asked());

    model.run(model.timeout / 2 - ms(100));
    assert_eq!(model.places_to_vacate(), NodeSet::EMPTY);
    model.run(ms(200));

    let places = model.places_to_vacate();
    assert_eq!((places.len(), places.contains(accepter)), (12, false));
}

/// Bug 153.
#[test]
fn a_large_call_is_searched_for_with_as_many_copies_as_a_slow_link_can_take() {
    let mut model = Model::with_sources(|_, seed| Sources::untrusted_gateways(13, seed));
    model.forwards = true;
    let client = user(1);
    let (network, manager) = (model.chain.verifier.network().id, CellId { number: 0, ..CELL });
    let call = client.sign(network, manager, "deploy", &[0; 100 << 10]).unwrap();
    let _call = model.send(&client, call);
    model.run(model.timeout / 2 + ms(100));
    let before = model.sent.len();

    model.search_for_a_good_gateway();
    model.run(ms(1));

    assert_eq!(model.sent.len() - before, 2);
}
