//! Calls after the replicas have forgotten something: nonces in a restore, or an `Accepted` once it has expired.

use tess_client::{Acceptance, Client, Error};
use tess_crypto::SecretKey;
use tess_protocol::api::Rejection;
use tess_protocol::{Height, Nonce, Time, decode, encode};

use crate::model::{ALL, CELL, Manner, Model, ms, user};

fn key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

fn restarted(client: &Client) -> Client {
    Client::restore(key(), decode(&encode(&client.save())).unwrap())
}

/// Bug 838.
#[test]
fn a_call_runs_though_a_restore_has_lost_the_six_hundred_before_it() {
    let (mut model, alice) = (Model::new(), Client::newcomer(key()));
    (0..602).for_each(|_| _ = model.call(&alice));
    model.run(ms(1000));
    model.lose_nonces_from(&alice, Nonce(2));

    let call = model.call(&restarted(&alice));
    model.run(ms(15_000));

    assert_eq!(model.ran[600..], [call.answer().call]);
}

#[test]
fn a_call_that_was_accepted_on_the_lost_chain_keeps_its_nonce() {
    let (mut model, alice) = (Model::new(), user(1));
    (model.forwards, model.timeout) = (true, ms(1000));
    let accepted = model.sign(&alice);
    model.send(&alice, accepted.clone());
    model.run(ms(5000));
    model.lose_nonces_from(&alice, Nonce(0));

    (model.forwards, model.timeout) = (false, ms(30_000));
    let next = model.call(&alice);
    model.run(ms(30_000));

    assert_eq!(model.ran, [accepted.id(), next.answer().call]);
}

#[test]
fn a_nonce_is_not_filled_if_its_call_may_be_going_by_another_way() {
    let (mut model, alice) = (Model::new(), user(1));
    alice.sign_without_keeping(model.chain.verifier.network().id, CELL, "add", &[]).unwrap();

    model.call(&alice);
    model.run(ms(15_000));

    assert_eq!(model.ran, []);
}

/// Bug 825.
#[test]
fn an_accepted_call_stays_pending_through_resends_and_restarts() {
    let (mut model, alice) = (Model::new(), Client::newcomer(key()));
    (model.forwards, model.timeout) = (true, ms(1000));
    let call = model.sign(&alice);
    model.send(&alice, call.clone());
    model.run(ms(1100));

    for manner in [Manner::Rejects(Rejection::NonceUsed { next: Nonce(1) }), Manner::Paused] {
        model.make(ALL, manner);
        for client in [&alice, &restarted(&alice)] {
            let again = model.resend(client, call.clone());
            model.run(ms(1100));
            assert!(matches!(again.error(), Error::Pending { .. }), "{:?}", again.error());
        }
    }
}

/// Bug 1721. The program stores its calls in its own way, and its new client knows of nothing but this one.
#[test]
fn an_accepted_call_alone_shows_that_the_nonces_below_it_are_to_be_filled() {
    for anew in [Client::new, Client::newcomer] {
        let (mut model, alice) = (Model::new(), Client::newcomer(key()));
        (0..3).for_each(|_| _ = model.sign(&alice));
        let (accepted, alice) = (model.sign(&alice), anew(key()));
        alice.note_accepted(&accepted, Acceptance { height: Height(1), time: Time(0), provenance: None });
        assert!(alice.next_nonce(CELL).is_none_or(|next| next > accepted.nonce()));

        let again = model.resend(&alice, accepted.clone());
        model.run(ms(15_000));

        assert_eq!(again.answer().call, accepted.id());
    }
}
