//! Each test states what should hold, and is expected to fail while its bug is open.

use std::time::Duration;

use gatehouse_event::accounts::{add_passkey, sign_in};
use gatehouse_event::gates::{admit, set_gate};
use gatehouse_event::refunds::{cancel, refund};
use tess_cell::passkey::{Action, Approval};
use tess_kit::{Authenticator, Quotas, User};

use crate::festival::{FIELD, Festival, HOUR, buyer, code, office};

/// Buyer 0 has paid for a ticket. Returns a gate too.
fn with_a_ticket() -> (Festival, User) {
    let (mut festival, gate) = (Festival::on_sale(1), User::named("north"));
    festival.order(0, FIELD, &[None]).unwrap();
    festival.answer_charges(200);
    let call = set_gate::call(festival.cell, &gate.key(), &Some("north".into()));
    festival.net.call(&User::owner(), call).unwrap();
    (festival, gate)
}

#[test]
#[should_panic(expected = "bug 888")]
fn a_ticket_that_the_organiser_refunded_stays_out_though_the_provider_refuses() {
    let (mut festival, gate) = with_a_ticket();
    festival.net.call(&User::owner(), refund::call(festival.cell, &0, &0, &0)).unwrap();
    festival.answer_refunds(402);

    assert!(festival.net.call(&gate, admit::call(festival.cell, &code(0, 0))).is_err(), "bug 888");
}

#[test]
#[should_panic(expected = "bug 890")]
fn a_full_store_stops_neither_the_gates_nor_a_cancellation() {
    let (Festival { mut net, cell, .. }, gate) = with_a_ticket();
    let storage_bytes = net.usage(cell.subnet, cell.tenant).levels.storage_bytes;
    net.set_quotas(cell.tenant, Quotas { storage_bytes, ..Quotas::default() });

    let admitted = net.send(&gate, admit::call(cell, &code(0, 0)));
    net.advance(Duration::from_secs(10));
    let (admitted, cancelled) = (net.outcome(&admitted), net.call(&User::owner(), cancel::call(cell)));

    assert_eq!((admitted, cancelled), (Some(Ok((FIELD, None))), Ok(())), "bug 890");
}

#[test]
#[should_panic(expected = "bug 892")]
fn a_slower_queue_takes_no_turn_back() {
    let mut festival = Festival::announced(0, 5);
    festival.net.advance(HOUR + Duration::from_secs(30));
    festival.enrol(&buyer(5), 5).unwrap();
    festival.order(5, FIELD, &[None]).unwrap();

    festival.amend(|terms, _| terms.buyers_per_minute = 1).unwrap();

    assert_eq!(festival.order(5, FIELD, &[None]), Ok(()), "bug 892");
}

#[test]
#[should_panic(expected = "bug 893")]
fn declines_of_one_card_do_not_bar_an_earlier_one() {
    let mut festival = with_a_ticket().0;
    festival.enrol(&buyer(0), 1).unwrap();
    for _ in 0..3 {
        festival.order(0, FIELD, &[None]).unwrap();
        festival.answer_charges(402);
    }

    festival.enrol(&buyer(0), 0).unwrap();

    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()), "bug 893");
}

#[test]
#[should_panic(expected = "bug 897")]
fn a_passkey_whose_client_escapes_slashes_signs_in() {
    let (Festival { mut net, cell, terms, .. }, phone) = (Festival::on_sale(1), Authenticator::default());
    net.call(&buyer(0), add_passkey::call(cell, &phone.passkey(), &None)).unwrap();
    let session = User::named("session").key();
    let usual = phone.approve(&terms.site, cell.tenant, &Action::SignIn(session), net.time_us() + 1_000);
    let client_data = String::from_utf8_lossy(&usual.client_data).replace('/', "\\/").into();
    let approval = phone.sign(Approval { client_data, ..usual });

    assert_eq!(net.call(&office(), sign_in::call(cell, &0, &session, &approval)), Ok(()), "bug 897");
}
