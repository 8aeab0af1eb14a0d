use std::collections::BTreeSet;
use std::time::Duration;

use lot::{Bid, LIFETIME_US, bid, close};
use lots::{LOTS, Refusal, open};
use tess_cell::CellId;
use tess_kit::{Module, Net, No, Quotas, User};

fn house_with_lots_on_three_subnets() -> (Net, CellId) {
    let mut net = Net::with_subnets(3);
    let house = net.create(&Module::this_crate(), &());
    net.set_family(LOTS, &Module::build("../lot"), &[0, 1, 2], &[house]).unwrap();
    (net, house)
}

#[test]
fn a_lot_is_opened_sold_and_gone() {
    let (mut net, house) = house_with_lots_on_three_subnets();
    let (ann, bob) = (User::named("ann"), User::named("bob"));

    let lot = net.call(&ann, open::call(house, &"clock".into())).unwrap().cell;
    assert_eq!(net.named(1, LOTS, "clock"), Some(lot));
    assert_eq!(net.call(&bob, bid::call(lot, &5)), Ok(()));
    assert_eq!(net.call(&ann, close::call(lot)), Ok(Some(Bid { bidder: bob.caller(), amount: 5 })));

    assert_eq!((net.named(1, LOTS, "clock"), net.cells(1)), (None, vec![house]));
    assert!(matches!(net.call(&bob, bid::call(lot, &6)), Err(No::TurnedAway(_))));
    assert_ne!(net.call(&bob, open::call(house, &"clock".into())).unwrap().cell, lot);
}

#[test]
fn of_sellers_who_race_for_a_name_one_gets_it() {
    let (mut net, house) = house_with_lots_on_three_subnets();
    let sellers = (0..20).map(|seller| User::named(&seller.to_string()));
    let racing = Vec::from_iter(sellers.map(|seller| net.send(&seller, open::call(house, &"vase".into()))));

    let outcomes = Vec::from_iter(racing.into_iter().map(|pending| net.wait(pending)));

    let taken = Err(No::Refused(Refusal::Taken(net.named(1, LOTS, "vase").unwrap())));
    assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 1);
    assert_eq!(outcomes.iter().filter(|it| **it == taken).count(), 19);
}

#[test]
fn lots_spread_over_the_subnets_and_make_room_when_they_expire() {
    let (mut net, house) = house_with_lots_on_three_subnets();
    net.set_quotas(1, Quotas { cells: 4, ..Quotas::default() });
    let open_all = |net: &mut Net| {
        Vec::from_iter(
            (0..40).map(|name| net.call(&User::named("ann"), open::call(house, &name.to_string()))),
        )
    };

    let first = open_all(&mut net);
    let subnets = BTreeSet::from_iter(first.iter().flatten().map(|lot| lot.cell.subnet));
    assert_eq!((first.iter().flatten().count(), subnets.len()), (11, 3));
    assert_eq!(first[39], Err(No::Refused(Refusal::Full)));
    assert!(net.logs(house).last().unwrap().ends_with("the tenant may have 4 cells"));

    net.advance(Duration::from_micros(LIFETIME_US));
    assert_eq!(net.cells(1), [house]);
    assert_eq!(open_all(&mut net).iter().flatten().count(), 11);
}

#[test]
fn the_owner_deletes_a_lot() {
    let (mut net, house) = house_with_lots_on_three_subnets();
    let lot = net.call(&User::named("ann"), open::call(house, &"fake".into())).unwrap().cell;

    assert_eq!(net.delete(lot), Ok(()));

    assert_eq!(net.cells(1), [house]);
}

#[test]
fn a_family_that_is_given_another_subnet_opens_new_lots_there() {
    let mut net = Net::with_subnets(2);
    let (house, ann) = (net.create(&Module::this_crate(), &()), User::named("ann"));
    let mut open_on = |subnet, name: &str| {
        net.set_family(LOTS, &Module::build("../lot"), &[subnet], &[house]).unwrap();
        net.call(&ann, open::call(house, &name.into())).map(|it| it.cell)
    };

    let [clock, vase] = [open_on(0, "clock").unwrap(), open_on(1, "vase").unwrap()];

    assert_eq!([clock.subnet, vase.subnet], [0, 1]);
    assert_eq!(open_on(1, "clock"), Err(No::Refused(Refusal::Taken(clock))));
    assert_eq!(["clock", "vase"].map(|name| net.named(1, LOTS, name)), [Some(clock), Some(vase)]);
}
