//! The largest sections and parties that `gatehouse/onsale/README.md` allows.

use std::time::Duration;

use gatehouse_house::{Ballast, Refusal, Seat, Terms};
use gatehouse_section::PAGE_SEATS;
use gatehouse_section::bounds::*;
use gatehouse_wallet::Newcomers;
use tess_cell::Call;
use tess_kit::{Module, Net};

use crate::village::*;

const SEATS: u32 = 10_000_000;

fn stadium() -> Net {
    stadium_with_holds_of(u64::MAX / 2)
}

fn stadium_with_holds_of(hold_us: u64) -> Net {
    let terms = Terms { seats: SEATS, limit: SEATS, price: 0, hold_us, ..TERMS };
    let (mut net, ballast) = (Net::with_subnets(terms.subnets), Ballast { first_kib: 0, kib: 1 });
    net.create_at(stalls(), &Module::build("../section"), &(terms, ballast)).unwrap();
    let newcomers = Newcomers { first: ANN, holders: vec![holder(ANN)] };
    net.create_at(wallet(ANN), &Module::this_crate(), &(terms, ballast, newcomers)).unwrap();
    net
}

fn run(net: &mut Net, method: &str, seats: &[Seat]) -> Outcome {
    net.call(&user(ANN), Call::new(stalls(), method, &seats))
}

/// Has a party hold, release and buy so many seats on so many pages, in a section that is as heavy as that allows.
///
/// A page is longest when no two neighbours are held together, and a seat costs most when it comes before the other
/// runs of such a page. The pages that are not the party's each have `others_a_page` seats held. They are all the caller's,
/// which makes them dearest to count.
fn serves(seats: u32, pages: u32, others_a_page: u32) {
    let mut net = stadium();
    let weight_left = HOLD_WEIGHT_MAX - party_weight(seats, pages) - pages * page_weight(PAGE_SEATS);
    let first = weight_left / page_weight(others_a_page) * PAGE_SEATS;
    let is_in_party = |seat: &Seat| seat % PAGE_SEATS < 2 * seats.div_ceil(pages) && seat.is_multiple_of(2);
    let (party, beside): (Vec<_>, Vec<_>) = (first..first + pages * PAGE_SEATS).partition(is_in_party);
    let others: Vec<_> = (0..first).filter(|seat| seat % PAGE_SEATS < others_a_page).chain(beside).collect();
    let stride = if others_a_page == 1 { 8 } else { 1 } * PAGE_SEATS;
    for near in others.chunk_by(|a, b| a / stride == b / stride) {
        let (even, odd): (Vec<_>, Vec<_>) = near.iter().partition(|seat| seat.is_multiple_of(2));
        for seats in [even, odd].into_iter().filter(|seats| !seats.is_empty()) {
            net.advance(Duration::from_millis(1));
            assert_eq!(run(&mut net, "hold", &seats), Ok(()), "from seat {}", seats[0]);
        }
    }

    let party = &party[..seats as usize];
    for method in ["hold", "release", "hold"] {
        assert_eq!(run(&mut net, method, party), Ok(()), "{method}");
    }
    let bought = &party[..party.len().min(BUY_SEATS_MAX)];
    assert_eq!(net.call(&user(ANN), buying(ANN, bought)).map(drop), Ok(()));
}

#[test]
fn the_fullest_section_serves_a_party() {
    serves(256, 1, PAGE_SEATS);
    serves(2_048, PARTY_PAGES_MAX, PAGE_SEATS);
}

#[test]
fn the_section_with_most_pages_serves_a_party() {
    serves(PARTY_PAGES_MAX, PARTY_PAGES_MAX, 1);
}

#[test]
fn the_largest_party_is_served() {
    serves(HOLD_SEATS_MAX as u32, PARTY_PAGES_MAX, PAGE_SEATS);
    serves(HOLD_SEATS_MAX as u32, 16, PAGE_SEATS);
}

#[test]
fn the_largest_party_is_served_when_its_seats_holds_have_lapsed() {
    let mut net = stadium_with_holds_of(60_000_000);
    for (page, parity) in (0..PARTY_PAGES_MAX).flat_map(|page| [(page, 0), (page, 1)]) {
        let seats =
            Vec::from_iter((page * PAGE_SEATS..(page + 1) * PAGE_SEATS).filter(|seat| seat % 2 == parity));
        net.advance(Duration::from_millis(1));
        assert_eq!(run(&mut net, "hold", &seats), Ok(()));
    }
    net.advance(Duration::from_secs(61));

    let party = (0..PARTY_PAGES_MAX * PAGE_SEATS).filter(|seat| seat % PAGE_SEATS < 256 && seat % 2 == 0);
    assert_eq!(run(&mut net, "hold", &Vec::from_iter(party.take(HOLD_SEATS_MAX))), Ok(()));
}

#[test]
fn a_buy_that_the_section_could_not_answer_is_refused_at_once() {
    let mut net = stadium();
    for seats in [4_090, 4_093] {
        let party: Vec<_> = (0..seats).collect();
        assert_eq!(net.call(&user(ANN), buying(ANN, &party)), refused(Refusal::Invalid));
    }
}
