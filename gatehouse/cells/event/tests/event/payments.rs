use gatehouse_event::Refusal;
use gatehouse_event::abandoned::{abandon, paid_late};
use gatehouse_event::accounts::restore;
use gatehouse_event::cards::enrol;
use gatehouse_event::gates::{NoEntry, admit, set_gate};
use gatehouse_event::orders::{CHARGES, DECLINES_MAX, charged, order};
use gatehouse_event::payment_ids::Salt;
use gatehouse_event::refunds::{REFUNDS, cancel, refund};
use gatehouse_event::venue::TAKEN;
use tess_kit::User;

use crate::festival::{
    FIELD, Festival, HOUR, STALLS, buyer, code, fingerprint, office, refused, with_a_ticket,
};

#[test]
fn an_order_takes_all_its_places_or_none_and_is_charged_once() {
    let mut festival = Festival::on_sale(2);
    assert_eq!(festival.order(0, STALLS, &[Some(3), Some(19)]), Ok(()));
    for (section, seats, why) in [
        (STALLS, &[Some(2), Some(3)][..], Refusal::Taken),
        (STALLS, &[Some(2), Some(2)], Refusal::Taken),
        (STALLS, &[Some(20)], Refusal::Invalid),
        (STALLS, &[None], Refusal::Invalid),
        (FIELD, &[Some(0)], Refusal::Invalid),
        (FIELD, &[], Refusal::Invalid),
    ] {
        assert_eq!(festival.order(1, section, seats), refused(why));
    }
    assert_eq!(festival.order(0, FIELD, &[None; 3]), refused(Refusal::Limit));
    for (number, price, why) in [(0, 1_999, Refusal::Repeated), (1, 1, Refusal::PriceChanged)] {
        let call =
            order::call(festival.cell, &number, &FIELD, &price, &vec![(None, [0; 32])], &Salt::default());
        assert_eq!(festival.net.call(&buyer(0), call), refused(why));
    }
    assert_eq!(festival.order(1, STALLS, &[Some(2)]), Ok(()));

    let (id, _) = festival.net.entries(festival.cell, CHARGES.waiting()).remove(0);
    assert_eq!(
        festival.net.call(&buyer(0), charged::call(festival.cell, &id, &200)),
        refused(Refusal::Forbidden)
    );
    assert_eq!([200, 200].map(|status| festival.answer_charges(status)), [3 * 4_550, 0]);
}

#[test]
fn a_declined_card_frees_its_seats_and_cannot_go_on_taking_them() {
    let (mut festival, seats) = (Festival::on_sale(1), [0, 1, 2, 3].map(Some));
    for _ in 0..DECLINES_MAX {
        assert_eq!(festival.order(0, STALLS, &seats), Ok(()));
        festival.answer_charges(402);
    }
    festival.enrol(&buyer(0), 0).unwrap();
    assert_eq!(festival.order(0, STALLS, &seats), refused(Refusal::TooManyDeclines));

    festival.enrol(&buyer(0), 1).unwrap();
    assert_eq!(festival.order(0, STALLS, &seats), Ok(()));
}

#[test]
fn a_ticket_is_refunded_once_at_the_price_paid_and_then_sold_again() {
    let mut festival = Festival::on_sale(2);
    let ask = |festival: &mut Festival, who| {
        festival.net.call(&buyer(who), refund::call(festival.cell, &0, &0, &1))
    };
    festival.order(0, STALLS, &[Some(4), Some(5)]).unwrap();
    assert_eq!(ask(&mut festival, 0), refused(Refusal::NotRefundable));
    festival.answer_charges(200);
    festival.amend(|_, sections| sections[0].price = 9_000).unwrap();

    assert_eq!(ask(&mut festival, 1), refused(Refusal::Forbidden));
    assert_eq!(ask(&mut festival, 0), Ok(()));
    assert_eq!(ask(&mut festival, 0), refused(Refusal::NotRefundable));
    assert_eq!(festival.order(1, STALLS, &[Some(5)]), refused(Refusal::Taken));
    assert_eq!(festival.answer_refunds(200), 4_550);
    assert_eq!(ask(&mut festival, 0), refused(Refusal::NotRefundable));
    assert_eq!(festival.order(1, STALLS, &[Some(5)]), Ok(()));
}

#[test]
fn after_the_deadline_or_a_rejection_only_the_organiser_refunds() {
    let mut festival = Festival::on_sale(1);
    let ask = |festival: &mut Festival, user, ticket| {
        festival.net.call(&user, refund::call(festival.cell, &0, &0, &ticket))
    };
    festival.order(0, FIELD, &[None; 2]).unwrap();
    festival.answer_charges(200);
    ask(&mut festival, buyer(0), 0).unwrap();
    festival.answer_refunds(402);
    assert_eq!(festival.net.entry(festival.cell, &TAKEN, &FIELD), Some(2));
    assert_eq!(ask(&mut festival, buyer(0), 0), refused(Refusal::NotRefundable));
    festival.net.advance(22 * HOUR);
    assert_eq!(ask(&mut festival, buyer(0), 1), refused(Refusal::RefundsClosed));

    assert_eq!([0, 1].map(|ticket| ask(&mut festival, User::owner(), ticket)), [Ok(()), Ok(())]);
    assert_eq!(festival.answer_refunds(200), 2 * 1_999);
}

#[test]
fn cancelling_a_sold_out_event_pays_everything_back_with_the_charges_under_way() {
    let mut festival = Festival::on_sale(52);
    festival.amend(|terms, _| terms.tickets_per_buyer = 20).unwrap();
    (0..50).for_each(|who| festival.order(who, FIELD, &[None; 20]).unwrap());
    assert_eq!(festival.order(50, FIELD, &[None]), refused(Refusal::Taken));
    let mut taken = festival.answer_charges(200);
    festival.net.call(&buyer(7), refund::call(festival.cell, &7, &0, &3)).unwrap();
    festival.order(50, STALLS, &[Some(0)]).unwrap();

    assert_eq!(festival.net.call(&buyer(0), cancel::call(festival.cell)), refused(Refusal::Forbidden));
    for _ in 0..2 {
        festival.net.call(&User::owner(), cancel::call(festival.cell)).unwrap();
    }
    festival.net.advance(HOUR);
    taken += festival.answer_charges(200);

    assert_eq!(festival.order(51, STALLS, &[Some(1)]), refused(Refusal::Cancelled));
    assert_eq!([taken, festival.answer_refunds(200)], [1_000 * 1_999 + 4_550; 2]);
}

#[test]
fn an_answer_that_is_no_verdict_frees_no_seat() {
    let mut festival = Festival::on_sale(2);
    festival.order(0, STALLS, &[Some(0)]).unwrap();
    let (id, _) = festival.net.entries(festival.cell, CHARGES.waiting()).remove(0);
    for status in [202, 400, 410, 422] {
        assert_eq!(
            festival.net.call(&office(), charged::call(festival.cell, &id, &status)),
            refused(Refusal::NoVerdict)
        );
    }
    assert_eq!(festival.order(1, STALLS, &[Some(0)]), refused(Refusal::Taken));
    assert_eq!(festival.answer_charges(200), 4_550);
}

/// Bug 893.
#[test]
fn declines_of_one_card_do_not_bar_an_earlier_one() {
    let mut festival = with_a_ticket().0;
    festival.enrol(&buyer(0), 1).unwrap();
    for _ in 0..3 {
        festival.order(0, FIELD, &[None]).unwrap();
        festival.answer_charges(402);
    }

    festival.enrol(&buyer(0), 0).unwrap();

    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()));
    festival.enrol(&buyer(0), 1).unwrap();
    assert_eq!(festival.order(0, FIELD, &[None]), refused(Refusal::TooManyDeclines));
}

/// Bug 893.
#[test]
fn a_late_decline_counts_against_the_card_that_was_charged() {
    let mut festival = Festival::on_sale(1);
    (0..DECLINES_MAX).for_each(|_| festival.order(0, FIELD, &[None]).unwrap());
    festival.enrol(&buyer(0), 1).unwrap();

    festival.answer_charges(402);

    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()));
    festival.enrol(&buyer(0), 0).unwrap();
    assert_eq!(festival.order(0, FIELD, &[None]), refused(Refusal::TooManyDeclines));
}

/// Bug 885.
#[test]
fn an_abandoned_charge_frees_its_seat_once_and_a_late_payment_goes_back() {
    let (mut festival, gate) = (Festival::on_sale(3), User::named("north"));
    let cell = festival.cell;
    festival.net.call(&User::owner(), set_gate::call(cell, &gate.key(), &Some("north".into()))).unwrap();
    festival.order(0, STALLS, &[Some(3)]).unwrap();
    let (id, _) = festival.net.entries(cell, CHARGES.waiting()).remove(0);
    assert_eq!(festival.net.call(&buyer(1), abandon::call(cell, &id)), refused(Refusal::Forbidden));
    assert_eq!(festival.net.call(&office(), paid_late::call(cell, &0, &0)), refused(Refusal::Invalid));

    (0..2).for_each(|_| festival.net.call(&office(), abandon::call(cell, &id)).unwrap());
    assert_eq!(festival.order(1, STALLS, &[Some(3)]), Ok(()));
    assert_eq!(festival.net.call(&buyer(0), paid_late::call(cell, &0, &0)), refused(Refusal::Forbidden));
    for owed in [4_550, 0] {
        festival.net.call(&office(), paid_late::call(cell, &0, &0)).unwrap();
        assert_eq!(festival.answer_refunds(402), owed);
    }

    assert_eq!(festival.net.call(&gate, admit::call(cell, &code(0, 0))), refused(NoEntry::Refunded));
    festival.net.call(&User::owner(), refund::call(cell, &0, &0, &0)).unwrap();
    assert_eq!(festival.answer_refunds(200), 4_550);
    assert_eq!(festival.order(2, STALLS, &[Some(3)]), refused(Refusal::Taken));
}

/// One history from a backup: `others` join before Ann, who orders so many hours later. Returns her number too.
fn with_anns_order(others: u32, random: u8) -> (Festival, u32) {
    let mut festival = Festival::on_sale(others);
    let number = festival.enrol(&User::named("ann"), 99).unwrap();
    festival.net.advance(others * HOUR);
    order_as_ann(&mut festival, random).unwrap();
    (festival, number)
}

fn order_as_ann(festival: &mut Festival, random: u8) -> tess_kit::Outcome<(), Refusal> {
    let salt = Salt { time_s: 0, random: [random; 16] };
    let call = order::call(festival.cell, &0, &FIELD, &1_999, &vec![(None, [0; 32])], &salt);
    festival.net.call(&User::named("ann"), call)
}

/// Of Ann's charge, and of two refunds that are rejected.
fn anns_payment_ids(others: u32, random: u8) -> Vec<u128> {
    let (mut festival, number) = with_anns_order(others, random);
    let cell = festival.cell;
    let mut ids = vec![festival.net.entries(cell, CHARGES.waiting())[0].0];
    festival.answer_charges(200);
    for _ in 0..2 {
        festival.net.call(&User::owner(), refund::call(cell, &number, &0, &0)).unwrap();
        ids.push(festival.net.entries(cell, REFUNDS.waiting())[0].0);
        festival.answer_refunds(402);
    }
    ids
}

/// Bug 2005.
#[test]
fn a_payment_that_runs_again_after_a_restore_keeps_its_id() {
    assert_eq!(anns_payment_ids(1, 7), anns_payment_ids(2, 7));
}

/// Bug 2100.
#[test]
fn a_new_order_and_a_retried_refund_get_new_ids() {
    let ids = [anns_payment_ids(1, 7), anns_payment_ids(1, 8)].concat();

    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 6);
}

#[test]
fn a_key_cannot_use_its_payment_again_for_another_account() {
    let (mut festival, number) = with_anns_order(1, 7);
    festival.answer_charges(200);
    let call = restore::call(festival.cell, &number, &User::named("new phone").key());
    festival.net.call(&User::owner(), call).unwrap();
    festival.enrol(&User::named("ann"), 98).unwrap();
    festival.net.advance(HOUR);

    assert_eq!(order_as_ann(&mut festival, 7), refused(Refusal::Repeated));
    assert_eq!(order_as_ann(&mut festival, 8), Ok(()));
}

/// Bug 2210. The provider has the charge under the reference of its first post.
#[test]
fn the_refund_of_an_order_that_ran_again_for_another_buyer_number_names_its_charge() {
    let (mut lost, (mut festival, number)) = (with_anns_order(1, 7).0, with_anns_order(2, 7));
    let charge = lost.net.entries(lost.cell, CHARGES.waiting()).remove(0).1;
    assert_eq!(lost.answer_charges(200), festival.answer_charges(200));

    festival.net.call(&User::owner(), refund::call(festival.cell, &number, &0, &0)).unwrap();

    assert_eq!(festival.net.entries(festival.cell, REFUNDS.waiting())[0].1.charge, charge.reference);
}

/// Bug 2101.
#[test]
fn an_order_with_a_lost_ones_numbers_has_another_reference() {
    let [lost, new] = [7, 8].map(|random| {
        let Festival { mut net, cell, .. } = with_anns_order(1, random).0;
        net.entries(cell, CHARGES.waiting()).remove(0).1
    });

    assert_eq!(lost.order, new.order);
    assert_ne!(lost.reference, new.reference);
}

/// Bug 2007. The last three declines come after the card has been given again.
#[test]
fn declines_of_an_erased_card_do_not_bar_it() {
    let mut festival = Festival::on_sale(1);
    for is_late in [false, true] {
        (0..DECLINES_MAX).for_each(|_| festival.order(0, FIELD, &[None]).unwrap());
        if !is_late {
            festival.answer_charges(402);
        }
        festival.sealing_key += 1;
        assert_eq!([1, 0].map(|card| festival.enrol(&buyer(0), card)), [Ok(0), Ok(0)]);
        festival.answer_charges(402);
    }

    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()));
}

/// Bug 2007.
#[test]
fn a_change_of_card_that_stops_halfway_leaves_the_declines_with_the_old_one() {
    let mut festival = Festival::on_sale(1);
    festival
        .net
        .call(&office(), enrol::call(festival.cell, &buyer(0).key(), &fingerprint(1), &None))
        .unwrap();
    (0..DECLINES_MAX).for_each(|_| festival.order(0, FIELD, &[None]).unwrap());
    festival.answer_charges(402);

    festival.enrol(&buyer(0), 1).unwrap();

    assert_eq!(festival.order(0, FIELD, &[None]), Ok(()));
}
