//! Rules `fresh.asked` and `fresh.pools`. A dispatcher never reads the machine's date, so an hour's replay is to it what one with the date set back is.

use std::time::Duration;

use tess_client::dispatch::Sources;
use tess_client::{Error, Invalid, Trouble};
use tess_crypto::Hash;
use tess_protocol::api::{ReadAt, Rejection};
use tess_protocol::time_proof::{PATH_STEPS_MAX, SaltTree, Step, TimeProof};
use tess_protocol::{Height, Subnet, Time};

use crate::model::*;

const HOUR: Duration = Duration::from_secs(3600);
const REPLICAS: fn(&Subnet, u64) -> Sources = Sources::few_replicas;
const GATEWAYS: fn(&Subnet, u64) -> Sources = |_, seed| Sources::untrusted_gateways(3, seed);

/// The chain has run for an hour. These sources show its beginning, block by block, just as it went then.
fn with_an_hour_replayed(sources: fn(&Subnet, u64) -> Sources, liars: std::ops::Range<u8>) -> Model {
    let mut model = Model::without_time(sources);
    (1..600).for_each(|block| model.chain.certify(Time(0) + ms(100 * block)));
    model.chain.skipped = HOUR;
    model.chain.certify(Time(0));
    model.make(liars, Manner::Replays(600));
    model
}

/// Bug 463.
#[test]
fn sources_that_all_replay_an_hour_show_a_new_client_nothing() {
    for sources in [REPLICAS, GATEWAYS] {
        let (mut model, alice) = (with_an_hour_replayed(sources, ALL), user(1));
        let min = Height::GENESIS;
        let reads =
            [model.read(&alice), model.query(ReadAt::Retained { min }), model.query(ReadAt::AnyAge { min })];
        let (_cancel, updates) = model.subscribe(&alice);

        model.run(ms(40_000));

        for read in reads {
            assert!(matches!(read.error(), Error::ReadTimedOut { trouble: Trouble::NoTime(SUBNET), .. }));
        }
        assert_eq!(*updates.lock().unwrap(), []);
        model.make(ALL, Manner::Honest);
        model.run(ms(10_000));
        assert!(updates.lock().unwrap()[0] > Height(1000));
    }
}

/// Bugs 463 and 1164. The client has kept no height, so only the time tells it what was saved before it began.
#[test]
fn one_honest_source_among_those_that_replay_an_hour_shows_the_present() {
    for (sources, liars) in [(REPLICAS, 0..12), (GATEWAYS, 0..2)] {
        let (mut model, alice) = (with_an_hour_replayed(sources, liars), user(1));
        let (began, read) = (model.chain.height(), model.read(&alice));

        model.run(ms(20_000));

        assert!(read.answer().certificate.header.height > began && !read.answer().is_stale);
    }
}

#[test]
fn a_source_that_holds_the_time_back_cannot_pass_a_delayed_chain_off_as_the_present() {
    let (mut model, alice) = (Model::without_time(|_, seed| Sources::untrusted_gateways(1, seed)), user(1));
    model.make([0], Manner::HoldsTime(ms(8000)));
    let first = model.read(&alice);
    model.run(ms(25_000));
    assert!(first.result().is_some());

    model.make([0], Manner::Replays(80));
    let (read, (_cancel, marks)) = (model.read(&alice), model.subscribe_to(&alice, |it| it.is_stale));
    model.run(ms(10_000));

    assert!(!matches!(read.result(), Some(Ok(reading)) if !reading.is_stale));
    assert!(marks.lock().unwrap().iter().all(|is_stale| *is_stale));
}

/// Bug 27. A gateway counts a state's age from this.
#[test]
fn the_latest_time_is_close_to_the_true_one_after_an_outage_and_a_late_answer() {
    let (mut model, alice) = (Model::without_time(REPLICAS), user(1));
    model.has_quorum = false;
    let read = model.read(&alice);
    model.run(ms(15_000));
    assert_eq!(model.clock_error(), None);

    model.has_quorum = true;
    model.run(ms(1000));
    assert!(!read.answer().is_stale);
    let error = model.clock_error().unwrap();
    assert!(error > ms(0) && error < ms(300), "{error:?}");

    model.make(ALL, Manner::HoldsTime(ms(5000)));
    model.has_quorum = false;
    model.run(ms(60_000));
    model.read(&alice);
    model.run(ms(9000));
    model.has_quorum = true;
    model.run(ms(9000));
    assert_eq!(model.clock_error(), Some(error));
}

/// Bug 3051. These are a new gateway's reads, on a subnet that takes longer over a call than any of them waits.
#[test]
fn the_time_is_learned_though_every_read_gives_up_before_its_answer() {
    for sources in [REPLICAS, GATEWAYS] {
        let mut model = Model::without_time(sources);
        model.make(ALL, Manner::HoldsTime(ms(8000)));
        model.timeout = ms(2000);
        for _ in 0..10 {
            model.read(&user(1));
            model.run(ms(1000));
        }

        assert!(model.clock_error().is_some());
    }
}

#[test]
fn a_trusted_time_costs_nothing_and_an_asked_one_a_request_a_minute() {
    for (mut model, requests) in [(Model::with_sources(REPLICAS), 0), (Model::without_time(REPLICAS), 2)] {
        model.block_every = ms(300);
        for _ in 0..100 {
            let read = model.read(&user(1));
            model.run(ms(1000));
            assert!(!read.answer().is_stale);
        }
        assert_eq!(model.time_requests(), requests);
    }
}

#[test]
fn a_call_does_not_wait_for_the_time() {
    let mut model = Model::without_time(REPLICAS);
    let call = model.call(&user(1));
    model.run(ms(400));

    assert_eq!((call.answer().seq, model.time_requests()), (1, 0));
}

#[test]
fn a_stalled_subnet_is_asked_for_the_time_no_more_often_however_many_reads_wait() {
    let requests = [1, 500].map(|readers| {
        let mut model = Model::without_time(GATEWAYS);
        model.make(0..3, Manner::Rejects(Rejection::Unavailable));
        (0..readers).for_each(|reader| drop(model.read(&user(reader))));
        model.run(ms(60_000));
        model.time_requests()
    });

    assert!(requests[0] == requests[1] && requests[0] < 40, "{requests:?}");
}

#[test]
fn a_trusted_time_that_is_an_hour_ahead_is_corrected_by_the_subnet_alone() {
    let (mut model, alice) = (Model::without_time(REPLICAS), user(1));
    model.trust_time(Time(0) + HOUR);

    let marks = [Manner::Replays(0), Manner::Replays(0), Manner::Honest, Manner::Honest].map(|manner| {
        model.make(ALL, manner);
        let read = model.read(&alice);
        model.run(ms(10_000));
        read.answer().is_stale
    });

    assert_eq!(marks, [true, true, true, false]);
}

#[test]
fn an_answer_proves_the_time_only_to_those_whose_salts_are_in_its_trees() {
    let salt = |number: usize| Hash::of(&number.to_le_bytes());
    for count in [1, 2, 3, 7, 1024] {
        let (mut chain, at_gateway) = (Chain::new(), SaltTree::new((0..count).map(salt).collect()).unwrap());
        let at_node = SaltTree::new(vec![salt(5000), salt(5001), at_gateway.root()]).unwrap();
        let for_gateway = at_node.proof_for(2, &chain.prove_time(at_node.root(), Time(1)));
        let check = |answer: &TimeProof, number| chain.verifier.time(SUBNET, answer, salt(number));

        for index in 0..count {
            let mut answer = at_gateway.proof_for(index, &for_gateway);
            assert_eq!((check(&answer, index), check(&answer, index + 1)), (Ok(()), Err(Invalid::Answer)));
            answer.proof.certificate.header.root = salt(0);
            assert_eq!(check(&answer, index), Err(Invalid::Root));
            answer.path = vec![Step { is_before: false, sibling: salt(0) }; PATH_STEPS_MAX + 1];
            assert_eq!(check(&answer, index), Err(Invalid::Padded));
        }
    }
}
