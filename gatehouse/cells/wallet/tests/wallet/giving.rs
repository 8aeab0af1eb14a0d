use gatehouse_house::Refusal::{Invalid, NotOwner, Undone};
use gatehouse_section::Claim;
use gatehouse_wallet::topup;
use tess_kit::{Failure, No, Quotas};

use crate::village::*;

#[test]
fn a_gift_moves_the_ticket_and_the_seat_and_ignores_the_limit() {
    let mut village = Village::open();
    village.call(&user(BOB), topup::call(wallet(BOB), &BOB, &100)).unwrap();
    village.buy(BOB, &[0, 1, 2, 3, 4, 5, 6, 7]).unwrap();
    village.buy(ANN, &[9]).unwrap();

    assert_eq!(village.give(ANN, 9, BOB), Ok(()));

    assert_eq!(village.account(ANN), (250, vec![]));
    assert_eq!(village.account(BOB), (0, vec![0, 1, 2, 3, 4, 5, 6, 7, 9]));
    assert_eq!(village.claim(9), Some(Claim::Sold { user: BOB }));
}

#[test]
fn only_a_tickets_owner_can_give_it_and_only_to_a_user() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();
    village.hold(ANN, &[2]).unwrap();

    assert_eq!(village.give(EVE, 1, EVE), refused(NotOwner));
    assert_eq!(village.give(ANN, 2, BOB), refused(NotOwner));
    assert_eq!(village.give(ANN, 1, TERMS.users), refused(Invalid));
    assert_eq!(village.give(ANN, 1, ANN), Ok(()));

    assert_eq!(village.account(ANN), (250, vec![1]));
}

#[test]
fn gifts_that_race_cannot_spend_a_ticket_twice() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();

    let race = [BOB, EVE].map(|to| village.send(&user(ANN), giving(ANN, 1, to)));

    assert_eq!(race.map(|call| village.wait(call).map(drop)), [Ok(()), refused(NotOwner)]);
    assert_eq!([ANN, BOB, EVE].map(|who| village.account(who).1), [vec![], vec![1], vec![]]);
}

#[test]
fn a_gift_that_cannot_be_received_is_undone_in_both_cells() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();

    let gift = village.send(&user(ANN), giving(ANN, 1, ZOE));
    (0..2).for_each(|_| village.step());
    assert_eq!((village.account(ANN).1, village.claim(1)), (vec![], Some(Claim::Sold { user: ZOE })));

    assert_eq!(village.wait(gift), refused(Undone));
    assert_eq!((village.account(ANN).1, village.claim(1)), (vec![1], Some(Claim::Sold { user: ANN })));
}

#[test]
fn a_gift_is_not_begun_when_there_is_no_room_to_end_it() {
    let mut village = Village::open();
    village.buy(ANN, &[1, 2]).unwrap();
    village.set_quotas(TENANT, Quotas { cell_calls_in_flight: 1, ..Quotas::default() });
    village.cut_off(wallet(BOB).subnet);
    let first = village.send(&user(ANN), giving(ANN, 1, BOB));
    village.settle();

    assert_eq!(village.give(ANN, 2, BOB), Err(No::Failed(Failure::Busy)));
    assert_eq!(village.buy(ANN, &[3]), Ok(()));

    village.heal(wallet(BOB).subnet);
    assert!(village.wait(first).is_ok());
    assert_eq!([ANN, BOB].map(|who| village.account(who).1), [vec![2, 3], vec![1]]);
}
