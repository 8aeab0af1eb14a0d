use tess_client::{Client, Error};
use tess_crypto::{Hash, SecretKey};
use tess_protocol::api::Rejection;
use tess_protocol::{NetworkId, Nonce, SignedCall, decode, encode};

use crate::model::{ALL, CELL, Manner, Model, ms, user};

#[test]
fn a_users_calls_to_one_cell_go_to_one_replica() {
    let (mut model, alice) = (Model::new(), user(1));
    let calls: Vec<_> = (0..50).map(|_| model.call(&alice)).collect();
    model.run(ms(400));

    assert!(model.sent.iter().all(|(to, _)| to.0 == model.last_asked()));
    assert_eq!(model.ran, calls.iter().map(|call| call.answer().call).collect::<Vec<_>>());
}

#[test]
fn a_resend_goes_to_another_replica_and_gets_the_same_outcome() {
    let (mut model, alice) = (Model::new(), user(1));
    let signed = model.sign(&alice);
    let original = model.send(&alice, signed.clone());
    let at_once = model.resend(&alice, signed.clone());
    model.run(ms(400));
    let later = model.resend(&alice, signed);
    model.run(ms(100));

    assert_ne!(model.sent[0].0, model.sent[1].0);
    assert_eq!(at_once.answer().height, original.answer().height);
    assert_eq!(later.answer().height, original.answer().height);
}

/// Bug 849. The word of the next nonce is older than the outcome of the resent call.
#[test]
fn a_nonce_that_settles_before_the_next_is_known_is_not_used_again() {
    let (mut model, key) = (Model::new(), || SecretKey::from_seed([7; 32]));
    let (before, restarted) = (Client::newcomer(key()), Client::new(key()));
    let rival = model.sign(&Client::newcomer(key()));
    for _ in 0..2 {
        let call = model.sign(&before);
        model.resend(&restarted, call);
        model.run(ms(400));
    }
    assert_eq!((model.ran.len(), restarted.next_nonce(CELL)), (2, None));

    model.make(ALL, Manner::Rejects(Rejection::NonceUsed { next: Nonce(1) }));
    model.resend(&restarted, rival);
    model.run(ms(3000));

    assert_eq!(restarted.next_nonce(CELL), Some(Nonce(2)));
}

#[test]
fn a_call_that_was_given_up_does_not_strand_the_next() {
    let (mut model, alice) = (Model::new(), user(1));
    model.timeout = ms(1000);
    model.make(ALL, Manner::Swallows);
    let lost = model.call(&alice);
    model.run(ms(1001));
    assert!(matches!(lost.error(), Error::Unknown { .. }) && lost.error().rejection().is_none());

    model.make(ALL, Manner::Honest);
    let next = model.call(&alice);
    model.run(ms(400));

    assert_eq!(next.answer().seq, 2);
}

#[test]
fn a_call_that_was_under_way_when_its_client_was_saved_does_not_strand_the_next() {
    let (mut before, key) = (Model::new(), SecretKey::from_seed([7; 32]));
    let alice = Client::newcomer(key.clone());
    before.call(&alice);

    let (mut after, alice) = (Model::new(), Client::restore(key, decode(&encode(&alice.save())).unwrap()));
    let next = after.call(&alice);
    after.run(ms(400));

    assert_eq!(next.answer().seq, 2);
}

#[test]
fn five_replicas_that_agree_end_a_call_at_once_and_its_nonce_is_free_again() {
    let (mut model, alice) = (Model::new(), user(1));
    model.make(ALL, Manner::Rejects(Rejection::UnknownCell(CELL)));
    let refused = model.call(&alice);
    model.run(ms(200));
    assert_eq!(refused.error().rejection(), Some(&Rejection::UnknownCell(CELL)));
    assert_eq!(model.sent.len(), 5);

    model.make(ALL, Manner::Honest);
    let next = model.call(&alice);
    model.run(ms(400));

    assert_eq!(model.ran, [next.answer().call]);
}

#[test]
fn a_call_that_is_turned_away_and_runs_when_it_is_sent_again_takes_its_nonce_back() {
    let (mut model, alice) = (Model::new(), user(1));
    let signed = model.sign(&alice);
    model.make(ALL, Manner::Rejects(Rejection::Suspended));
    let refused = model.send(&alice, signed.clone());
    model.run(ms(200));
    assert_eq!(refused.error().rejection(), Some(&Rejection::Suspended));

    model.make(ALL, Manner::Honest);
    let again = model.send(&alice, signed);
    model.run(ms(400));

    assert_eq!((again.answer().seq, alice.next_nonce(CELL)), (1, Some(Nonce(1))));
}

#[test]
fn a_call_that_may_have_run_or_may_yet_is_never_reported_as_rejected() {
    use Rejection::{NonceUsed, NotOwner, TenantFull, UnknownCell};
    for rejection in [NonceUsed { next: Nonce(1) }, UnknownCell(CELL), NotOwner, TenantFull] {
        let mut model = Model::new();
        model.make(ALL, Manner::Rejects(rejection));
        let call = model.call(&user(1));
        model.run(ms(200));

        assert!(matches!(call.error(), Error::Unknown { .. }), "{:?}", call.error());
    }
}

#[test]
fn an_accepted_call_stays_pending_when_the_replicas_have_forgotten_it() {
    let mut model = Model::new();
    (model.forwards, model.timeout) = (true, ms(10_000));
    let call = model.call(&user(1));
    model.run(ms(400));

    model.make(ALL, Manner::Rejects(Rejection::NonceUsed { next: Nonce(1) }));
    model.run(ms(10_000));

    assert!(matches!(call.error(), Error::Pending { .. }), "{:?}", call.error());
}

#[test]
fn four_replicas_cannot_end_a_call_however_often_they_say_no() {
    let (mut model, alice) = (Model::new(), user(1));
    model.make(0..4, Manner::Rejects(Rejection::NonceUsed { next: Nonce(99) }));
    model.make(4..13, Manner::Dead);
    let call = model.call(&alice);
    model.run(ms(5000));

    model.make(4..13, Manner::Honest);
    model.run(ms(3000));

    assert_eq!(call.answer().seq, 1);
    assert_eq!(alice.next_nonce(CELL), Some(Nonce(1)));
}

#[test]
fn a_client_with_a_past_signs_nothing_until_it_has_learned_its_nonce() {
    let client = Client::new(SecretKey::from_seed(Hash::default().0));
    assert_eq!(client.sign(NetworkId::default(), CELL, "add", &[]), Err(Error::NonceUnknown(CELL)));
}

/// Alice signs three calls, and the first, which is for this network, is turned away.
fn with_a_gap(network: Option<NetworkId>, why: Rejection) -> (Model, Client, [SignedCall; 3]) {
    let (mut model, alice) = (Model::new(), user(1));
    let signed = network.map_or_else(|| model.sign(&alice), |id| alice.sign(id, CELL, "add", &[]).unwrap());
    model.make(ALL, Manner::Rejects(why.clone()));
    let refused = model.send(&alice, signed.clone());
    let calls = [signed, model.sign(&alice), model.sign(&alice)];
    model.run(ms(200));
    assert_eq!(refused.error().rejection(), Some(&why));
    model.make(ALL, Manner::Honest);
    (model, alice, calls)
}

#[test]
fn a_nonce_that_is_given_back_does_not_free_those_of_later_calls() {
    for is_sent_again in [false, true] {
        let (mut model, alice, [refused, later @ ..]) = match is_sent_again {
            true => with_a_gap(None, Rejection::TenantFull),
            false => with_a_gap(Some(NetworkId::default()), Rejection::WrongNetwork),
        };
        later.into_iter().for_each(|call| drop(model.send(&alice, call)));

        let filler = if is_sent_again { model.send(&alice, refused) } else { model.call(&alice) };
        let next = model.call(&alice);
        model.run(ms(2000));

        assert!(filler.result().is_some_and(Result::is_ok) && next.result().is_some_and(Result::is_ok));
        assert_eq!((model.ran.len(), model.ran.last()), (4, Some(&next.answer().call)));
    }
}

/// Bug 195.
#[test]
fn calls_behind_one_that_was_turned_away_are_not_stuck_and_run_in_the_order_of_signing() {
    for why in [Rejection::Suspended, Rejection::TenantFull] {
        let (mut model, alice, [first, second, third]) = with_a_gap(None, why);
        let fourth = model.sign(&alice);

        model.send(&alice, second.clone());
        model.run(ms(2000));
        assert_eq!(model.ran, [first.id(), second.id()]);
        model.send(&alice, fourth.clone());
        model.send(&alice, third.clone());
        model.run(ms(2000));

        assert_eq!(model.ran, [first, second, third, fourth].map(|call| call.id()));
    }
}

/// Bug 195. Whichever is turned away first, and whichever call goes out next.
#[test]
fn calls_that_are_all_turned_away_are_not_stuck_and_run_in_the_order_of_signing() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        for sent_again in [None, Some(0), Some(1), Some(2)] {
            let (mut model, alice) = (Model::new(), user(1));
            let signed = [(); 3].map(|()| model.sign(&alice));
            model.make(ALL, Manner::Rejects(Rejection::Suspended));
            for place in order {
                let refused = model.send(&alice, signed[place].clone());
                model.run(ms(400));
                assert_eq!(refused.error().rejection(), Some(&Rejection::Suspended));
            }

            model.make(ALL, Manner::Honest);
            if let Some(place) = sent_again {
                let again = model.resend(&alice, signed[place].clone());
                model.run(ms(2000));
                assert!(again.result().is_some_and(Result::is_ok), "call {place} is stuck after {order:?}");
            }
            let next = model.call(&alice);
            model.run(ms(2000));

            let [first, second, third] = signed.map(|call| call.id());
            assert_eq!(model.ran, [first, second, third, next.answer().call], "{order:?}, {sent_again:?}");
        }
    }
}

#[test]
fn calls_that_are_turned_away_one_at_a_time_are_not_sent_again_with_the_next() {
    let (mut model, alice) = (Model::new(), user(1));
    model.make(ALL, Manner::Rejects(Rejection::Suspended));
    for _ in 0..3 {
        model.call(&alice);
        model.run(ms(400));
    }

    model.make(ALL, Manner::Honest);
    let next = model.call(&alice);
    model.run(ms(2000));

    assert_eq!(model.ran, [next.answer().call]);
}

#[test]
fn an_old_call_that_is_sent_again_and_turned_away_gives_no_nonce_back() {
    let (mut model, alice) = (Model::new(), user(1));
    let old = model.sign(&alice);
    model.send(&alice, old.clone());
    model.call(&alice);
    model.run(ms(400));

    model.make(ALL, Manner::Rejects(Rejection::BadPass));
    let again = model.resend(&alice, old);
    model.run(ms(200));

    assert_eq!(again.error().rejection(), Some(&Rejection::BadPass));
    assert_eq!(alice.next_nonce(CELL), Some(Nonce(2)));
}

/// Bugs 150 and 195.
#[test]
fn the_verdicts_of_calls_that_ran_with_a_later_one_are_kept_for_their_client() {
    for obstacle in [Manner::Paused, Manner::Rejects(Rejection::Suspended)] {
        let (mut model, alice) = (Model::new(), user(1));
        model.timeout = ms(2000);
        model.make(ALL, obstacle);
        let earlier = [model.sign(&alice), model.sign(&alice)];
        let endings = earlier.clone().map(|call| model.send(&alice, call));
        model.run(ms(2100));
        assert!(endings.iter().all(|it| matches!(it.error(), Error::Unknown { .. })));
        model.make(ALL, Manner::Honest);

        let later = model.call(&alice);
        model.run(ms(2000));

        later.answer();
        let late = alice.take_late_receipts();
        assert_eq!(late.len(), 2);
        assert!(
            earlier.iter().all(|it| late.iter().any(|(call, receipt)| call == it && receipt.call == it.id()))
        );
        assert!(alice.take_late_receipts().is_empty());
    }
}
