//! A user is never told something false, whatever liars and strangers say.

use tess_client::dispatch::Sources;
use tess_client::{Client, Error};
use tess_crypto::SecretKey;
use tess_protocol::api::{Rejection, Request};
use tess_protocol::{Nonce, Subnet, Time, encode, keys};

use crate::model::{ALL, CELL, GOOD_PASS, Manner, Model, ms, user};

#[test]
fn a_client_that_is_misled_about_its_nonce_does_not_take_an_old_outcome_for_a_new_one() {
    let (mut model, key) = (Model::new(), SecretKey::from_seed([7; 32]));
    let (first_run, second_run) = (Client::newcomer(key.clone()), Client::newcomer(key));
    let (first, second) = (model.sign(&first_run), model.sign(&second_run));
    assert_eq!(
        (first.nonce(), first.method(), first.args()),
        (second.nonce(), second.method(), second.args())
    );

    let first = model.send(&first_run, first);
    model.run(ms(400));
    let second = model.send(&second_run, second);
    model.run(ms(31_000));

    assert_eq!(model.ran, [first.answer().call]);
    assert!(matches!(second.error(), Error::Unknown { .. }));
}

#[test]
fn four_replicas_cannot_make_a_gateway_reject_a_call() {
    for lie in [Rejection::BadSignature, Rejection::UnknownCell(CELL), Rejection::BadPass] {
        let mut model = Model::new();
        model.make(0..4, Manner::Rejects(lie));
        let calls: Vec<_> =
            (0..200).map(|number| model.relay(model.sign(&user(number)), GOOD_PASS)).collect();
        model.run(ms(1000));

        calls.iter().for_each(|call| _ = call.answer());
    }
}

#[test]
fn no_gateway_can_make_a_client_report_that_a_good_call_can_never_run() {
    for lie in [Rejection::BadSignature, Rejection::WrongNetwork, Rejection::ReadTooLarge] {
        let mut model = Model::with_sources(|_, seed| Sources::gateways(3, seed));
        model.timeout = ms(1000);
        model.make(0..3, Manner::Rejects(lie));
        let call = model.call(&user(1));
        model.run(ms(1001));

        assert!(matches!(call.error(), Error::Unknown { .. }), "{:?}", call.error());
    }
}

#[test]
fn a_copy_with_a_bad_pass_does_not_get_the_real_sender_rejected() {
    let mut model = Model::new();
    let call = model.sign(&user(1));
    let real = model.relay(call.clone(), GOOD_PASS);
    for _ in 0..10 {
        model.run(ms(3));
        model.relay(call.clone(), b"expired");
    }
    let alone = model.relay(model.sign(&user(2)), b"expired");
    model.run(ms(400));

    assert_eq!(real.answer().seq, 1);
    assert_eq!(alone.error().rejection(), Some(&Rejection::BadPass));
}

#[test]
fn a_subscription_marks_a_state_that_it_knows_to_be_old() {
    let mut model = Model::new();
    let (_cancel, staleness) = model.subscribe_to(&user(1), |reading| reading.is_stale);
    model.run(ms(1000));
    assert!(!staleness.lock().unwrap().contains(&true));

    model.make(ALL, Manner::StuckAt(model.chain.height()));
    model.run(ms(2500));

    assert_eq!(staleness.lock().unwrap().last(), Some(&true));
}

#[test]
fn one_replica_cannot_keep_a_client_at_the_state_that_it_saw_a_minute_ago() {
    let (mut model, alice) = (Model::new(), user(1));
    model.read(&alice);
    model.run(ms(50));
    model.make([model.last_asked()], Manner::StuckAt(model.chain.height()));
    model.run(ms(60_000));

    let (present, read) = (model.chain.height(), model.read(&alice));
    model.run(ms(200));

    assert!(read.answer().certificate.header.height >= present && !read.answer().is_stale);
}

#[test]
fn reads_and_new_subscriptions_mark_a_state_that_the_pool_knows_to_be_old() {
    let (mut model, alice) = (Model::with_sources(|_, seed| Sources::untrusted_gateways(3, seed)), user(1));
    model.read(&alice);
    model.run(ms(50));
    model.make(0..3, Manner::StuckAt(model.chain.height()));
    model.run(ms(60_000));

    for _ in 0..2 {
        let (read, (_cancel, staleness)) = (model.read(&alice), model.subscribe_to(&alice, |it| it.is_stale));
        model.run(ms(200));
        assert!(read.answer().is_stale && staleness.lock().unwrap()[0]);
    }
}

#[test]
fn an_answer_about_the_time_overrules_a_block_time_that_was_ahead() {
    let (mut model, alice) = (Model::new(), user(1));
    model.chain.certify(Time(0) + ms(5000));
    model.read(&alice);
    model.has_quorum = false;
    model.run(ms(5000));
    model.has_quorum = true;
    model.run(ms(200));

    let marks = [(); 2].map(|()| {
        let read = model.read(&alice);
        model.run(ms(400));
        read.answer().is_stale
    });

    assert_eq!(marks, [true, false]);
}

#[test]
fn a_gateway_cannot_strand_a_clients_calls_by_naming_a_false_nonce() {
    let (mut model, alice) = (Model::with_sources(|_, seed| Sources::untrusted_gateways(2, seed)), user(1));
    model.make(0..2, Manner::Rejects(Rejection::NonceUsed { next: Nonce(1000) }));
    let first = model.call(&alice);
    while model.sent.iter().filter(|(_, request)| matches!(request, Request::Call(_))).count() < 2 {
        model.run(ms(1));
    }
    model.run(ms(20));

    model.make(0..2, Manner::Honest);
    model.run(ms(200));
    assert!(matches!(first.error(), Error::Unknown { .. }));
    let second = model.call(&alice);
    model.run(ms(1000));

    assert_eq!(second.answer().seq, 2);
}

#[test]
fn a_client_behind_gateways_goes_on_from_the_nonce_that_is_certified() {
    let (mut model, alice) = (Model::with_sources(|_, seed| Sources::untrusted_gateways(2, seed)), user(1));
    model.chain.state.put(&keys::nonce(CELL, &alice.public()), &encode(&Nonce(7)));
    model.run(ms(100));
    model.make(0..2, Manner::Rejects(Rejection::NonceUsed { next: Nonce(1000) }));
    model.call(&alice);
    model.run(ms(20));

    model.make(0..2, Manner::Honest);
    model.run(ms(200));

    assert_eq!(alice.next_nonce(CELL), Some(Nonce(7)));
}

#[test]
fn bad_gateways_cannot_end_a_call_or_a_read_while_a_good_one_is_listed() {
    let lists: [fn(&Subnet, u64) -> Sources; 3] = [
        |_, seed| Sources::untrusted_gateways(2, seed),
        |_, seed| Sources::untrusted_gateways(3, seed),
        |_, seed| Sources::untrusted_gateways(6, seed),
    ];
    for (count, sources) in [2, 3, 6].into_iter().zip(lists) {
        for lie in [Rejection::NonceUsed { next: Nonce(1) }, Rejection::Suspended, Rejection::ReadTooLarge] {
            for good in 0..count {
                let (mut model, alice) = (Model::with_sources(sources), user(1));
                model.make((0..count).filter(|gateway| *gateway != good), Manner::Rejects(lie.clone()));
                let (call, read) = (model.call(&alice), model.read(&alice));
                model.run(ms(5000));

                assert_eq!(call.answer().seq, 1);
                read.answer();
            }
        }
    }
}

#[test]
fn a_client_learns_its_nonce_although_a_gateway_that_is_down_cannot_confirm_the_rejection() {
    let (mut model, alice) = (Model::with_sources(|_, seed| Sources::untrusted_gateways(3, seed)), user(1));
    model.chain.state.put(&keys::nonce(CELL, &alice.public()), &encode(&Nonce(7)));
    model.make([2], Manner::Dead);
    model.run(ms(100));
    model.make(0..2, Manner::Rejects(Rejection::NonceUsed { next: Nonce(7) }));
    model.call(&alice);
    model.run(ms(1000));

    model.make(0..2, Manner::Honest);
    model.run(ms(3000));

    assert_eq!(alice.next_nonce(CELL), Some(Nonce(7)));
}

/// Bug 463.
#[test]
fn no_number_of_leavers_makes_a_pool_take_the_state_of_minutes_ago_for_the_present() {
    let (mut model, alice) = (Model::new(), user(1));
    model.read(&alice);
    model.has_quorum = false;
    model.run(ms(120_000));

    for _ in 0..2 {
        let read = model.read(&alice);
        model.run(ms(500));
        assert!(read.answer().is_stale);
    }
}

/// Bug 1610.
#[test]
fn a_pool_whose_estimate_is_minutes_ahead_believes_a_chain_that_proves_its_time() {
    let (mut model, alice) = (Model::new(), user(1));
    let is_stale_after = |model: &mut Model, pause| {
        model.has_quorum = false;
        model.run(ms(pause));
        model.has_quorum = true;
        model.run(ms(1000));
        let read = model.read(&alice);
        model.run(ms(1000));
        read.answer().is_stale
    };
    model.chain.skipped = ms(90_000);
    assert!(!is_stale_after(&mut model, 0));

    model.chain.skipped = ms(0);

    let marks = [90_000, 0, 60_000, 0].map(|pause| is_stale_after(&mut model, pause));
    assert_eq!(marks, [true, false, false, false]);
}
