use std::time::Duration;

use auction_house::Refusal;
use auction_house::lots::{LIFETIME_US, LISTINGS, LOTS, bid, close, open};
use auction_house::members::join;
use auction_house::sales::{INVOICES, SALES};
use tess_cell::{CellId, Sealed};
use tess_kit::{Module, Net, No, User};

/// The house is on subnet 0, and Ann's clock on subnet 1.
fn house_with_a_clock() -> (Net, CellId, [User; 2], String) {
    let (mut net, bridge) = (Net::with_subnets(2), User::named("bridge"));
    let house = net.create(&Module::this_crate(), &bridge.key());
    net.set_family(LOTS, &Module::build("../auction-lot"), &[1], &[house]).unwrap();
    let members = ["ann", "bob"].map(|name| {
        let call = join::call(house, &name.into(), &User::named(name).key(), &Sealed::from_bytes(vec![]));
        net.call(&bridge, call).map(|()| User::named(name)).unwrap()
    });
    net.call(&members[0], open::call(house, &"clock".into())).unwrap();
    (net, house, members, "clock".into())
}

#[test]
fn bids_and_closes_that_race_across_a_cut_make_one_sale() {
    let (mut net, house, [ann, bob], clock) = house_with_a_clock();
    net.cut_off(1);
    let early = net.send(&bob, bid::call(house, &clock, &500));
    net.step();
    let closes = [(); 2].map(|()| net.send(&ann, close::call(house, &clock)));
    net.step();
    let late = net.send(&bob, bid::call(house, &clock, &900));
    net.heal(1);

    assert_eq!([early, late].map(|it| net.wait(it)), [Ok(()), Err(No::Refused(Refusal::NoSuchLot))]);
    assert_eq!(closes.map(|it| net.wait(it).is_ok()), [true, false]);
    let invoices = net.entries(house, INVOICES.waiting());
    assert_eq!(Vec::from_iter(invoices.iter().map(|(_, it)| it.pence)), [500]);
    assert_eq!(net.cells(1), [house]);
}

#[test]
fn only_members_bid_only_through_the_house_and_only_the_seller_closes() {
    let (mut net, house, [_, bob], clock) = house_with_a_clock();
    let lot = net.named(1, LOTS, &clock).unwrap();
    assert_eq!(
        net.call(&User::named("eve"), bid::call(house, &clock, &1)),
        Err(No::Refused(Refusal::Forbidden))
    );
    assert!(net.call(&bob, auction_lot::bid::call(lot, &"ann".into(), &1)).is_err());
    assert_eq!(net.call(&bob, close::call(house, &clock)), Err(No::Refused(Refusal::Forbidden)));
    assert_eq!(net.call(&bob, open::call(house, &clock)), Err(No::Refused(Refusal::Taken)));
}

#[test]
fn a_lot_sells_after_its_own_week_and_not_after_its_namesakes() {
    let ((mut net, house, [ann, bob], clock), week) =
        (house_with_a_clock(), Duration::from_micros(LIFETIME_US));
    net.advance(week / 2);
    assert_eq!(net.call(&ann, close::call(house, &clock)), Ok(None));
    net.call(&ann, open::call(house, &clock)).unwrap();
    net.call(&bob, bid::call(house, &clock, &500)).unwrap();

    net.advance(week / 2);
    assert_eq!(net.entries(house, &LISTINGS).len(), 1);
    net.advance(week / 2);
    assert_eq!(net.entry(house, &SALES, &1).unwrap().buyer, "bob");
}
