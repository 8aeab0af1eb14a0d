//! A cancellation ends with every ticket refunded and no card stored, whatever its orders are like.

use gatehouse_event::Refusal;
use gatehouse_event::cards::CARDS;
use gatehouse_event::gates::{admit, set_gate};
use gatehouse_event::refunds::{REFUNDS, SWEPT_TO, cancel, refunded};
use gatehouse_event::terms::amend;
use gatehouse_event::venue::Layout;
use tess_kit::User;

use crate::festival::{FIELD, Festival, HOUR, buyer, code, office, refused};

fn cancel_and_wait(festival: &mut Festival) {
    festival.net.call(&User::owner(), cancel::call(festival.cell)).unwrap();
    festival.net.advance(HOUR);
    assert_eq!(festival.net.get(festival.cell, &SWEPT_TO), None);
}

/// Bug 4062. There are more buyers than one step takes.
#[test]
fn no_card_is_left_and_none_is_taken_afterwards() {
    let mut festival = Festival::on_sale(1_200);
    festival.order(1, FIELD, &[None]).unwrap();
    let paid = festival.answer_charges(200);

    cancel_and_wait(&mut festival);

    assert_eq!(festival.set_details(&buyer(0), 0, 1), refused(Refusal::Cancelled));
    assert_eq!(festival.net.entries(festival.cell, &CARDS).len(), 0);
    assert_eq!(festival.answer_refunds(200), paid);
}

/// Bug 4058.
#[test]
fn a_second_cancellation_gets_past_large_orders_that_have_nothing_due() {
    const BUYERS: u32 = 510;
    let (mut festival, gate, owner) = (Festival::on_sale(BUYERS), User::named("north"), User::owner());
    let cell = festival.cell;
    festival.terms.tickets_per_buyer = 20;
    festival.sections[usize::from(FIELD)].layout = Layout::Standing { capacity: 20 * BUYERS };
    festival.net.call(&owner, amend::call(cell, &festival.terms, &festival.sections)).unwrap();
    festival.net.call(&owner, set_gate::call(cell, &gate.key(), &Some("n".repeat(48)))).unwrap();
    (0..BUYERS).for_each(|who| festival.order(who, FIELD, &[None; 20]).unwrap());
    festival.answer_charges(200);
    for (who, ticket) in (0..BUYERS).flat_map(|who| (0..20).map(move |ticket| (who, ticket))) {
        festival.net.call(&gate, admit::call(cell, &code(who, ticket))).unwrap();
    }
    cancel_and_wait(&mut festival);
    for (id, refund) in festival.net.entries(cell, REFUNDS.waiting()) {
        let status = if refund.order.0 == BUYERS - 1 { 402 } else { 200 };
        festival.net.call(&office(), refunded::call(cell, &id, &status)).unwrap();
    }

    cancel_and_wait(&mut festival);

    assert_eq!(festival.answer_refunds(200), 20 * 1_999);
}
