//! Bug 1562. A wallet puts nothing back while the other cell may have committed (P19).

use std::time::Duration;

use gatehouse_house::Refusal;
use gatehouse_section::Claim;
use gatehouse_wallet::GIVING;
use tess_cell::Call;
use tess_kit::{Module, User};

use crate::village::*;

#[track_caller]
fn assert_unfinished(outcome: Outcome) {
    assert!(format!("{outcome:?}").contains("Unfinished"), "{outcome:?}");
}

#[test]
fn seats_that_may_have_been_sold_are_not_refunded() {
    let mut village = Village::open();
    village.upgrade(stalls(), &Module::build("tests/faulty"), &()).unwrap();

    assert_unfinished(village.buy(ANN, &[1]));

    assert_eq!((village.account(ANN).0, village.claim(1)), (250, Some(Claim::Sold { user: ANN })));
}

#[test]
fn a_transfer_that_may_have_been_made_is_undone_before_its_ticket_comes_back() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();
    village.upgrade(stalls(), &Module::build("tests/faulty"), &()).unwrap();

    let gift = village.send(&user(ANN), giving(ANN, 1, BOB));
    (0..20).for_each(|_| village.step());
    assert_eq!((village.outcome(&gift), village.account(ANN).1), (None, vec![]));

    village.cut_off(wallet(ANN).subnet);
    (0..20).for_each(|_| village.step());
    village.upgrade(stalls(), &Module::build("../section"), &()).unwrap();
    village.heal(wallet(ANN).subnet);
    assert_eq!(village.wait(gift), refused(Refusal::Undone));
    assert_eq!((village.account(ANN).1, village.claim(1)), (vec![1], Some(Claim::Sold { user: ANN })));
}

#[test]
fn a_ticket_that_may_have_been_received_does_not_come_back() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();
    village.create_at(wallet(ZOE), &Module::build("tests/faulty"), &()).unwrap();

    assert_unfinished(village.give(ANN, 1, ZOE));

    assert_eq!((village.account(ANN).1, village.claim(1)), (vec![], Some(Claim::Sold { user: ZOE })));
}

#[test]
fn an_unfinished_buy_ends_with_the_ticket_or_the_money_once_the_section_is_sound_again() {
    let mut village = Village::open();
    let before = village.account(ANN);
    village.upgrade(stalls(), &Module::build("tests/faulty"), &()).unwrap();
    assert_unfinished(village.buy(ANN, &[1]));

    village.upgrade(stalls(), &Module::build("../section"), &()).unwrap();
    village.advance(Duration::from_secs(1));

    let after = village.account(ANN);
    assert!(after == before || after.1 == [1], "bug 1562: the buyer has paid, and has no ticket");
}

/// The section has passed Bob's seat to Ann when her wallet asks, but her wallet has yet to hear of that gift.
#[test]
fn an_unfinished_buy_that_sold_nothing_is_refunded_and_takes_no_gift_for_its_seat() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();
    village.buy(BOB, &[2]).unwrap();
    village.upgrade(stalls(), &Module::build("tests/faulty"), &()).unwrap();
    assert_unfinished(village.buy(ANN, &[13]));
    assert_unfinished(village.buy(ANN, &[3]));
    village.advance(HOLD);
    village.upgrade(stalls(), &Module::build("../section"), &()).unwrap();
    let gift = village.send(&user(BOB), giving(BOB, 2, ANN));
    while village.claim(2) != Some(Claim::Sold { user: ANN }) {
        village.step();
    }
    village.cut_off(wallet(BOB).subnet);
    assert_eq!(village.account(ANN), (150, vec![1]));

    village.advance(HOLD);
    (0..20).for_each(|_| village.step());

    assert_eq!(village.account(ANN), (200, vec![1, 3]));
    village.heal(wallet(BOB).subnet);
    village.wait(gift).unwrap();
    assert_eq!(village.account(ANN), (200, vec![1, 2, 3]));
}

/// What is left of bug 1562.
#[test]
#[should_panic(expected = "bug 1562")]
fn an_unfinished_gift_ends_once_the_other_wallet_is_sound_again() {
    let mut village = Village::open();
    village.buy(ANN, &[1]).unwrap();
    village.create_at(wallet(ZOE), &Module::build("tests/faulty"), &()).unwrap();
    assert_unfinished(village.give(ANN, 1, ZOE));

    village.call(&User::owner(), Call::<(), ()>::new(wallet(ZOE), "clear", &())).unwrap();
    village.upgrade(wallet(ZOE), &Module::this_crate(), &()).unwrap();
    village.advance(HOLD);

    assert_eq!(village.entry(wallet(ANN), &GIVING, &ANN), None, "bug 1562: the gift is still under way");
}
