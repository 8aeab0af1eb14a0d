//! Takes the place of a section or a wallet. Each method commits and then fails in a later step, so its caller gets `Unreadable`.

#![no_std]

use gatehouse_house::{Holder, Refusal, Seat, Stamp, Terms};
use gatehouse_section::{Claim, Page, Sale};
use tess_cell::prelude::*;

#[stored]
pub const TERMS: Value<Terms> = gatehouse_house::TERMS;
#[stored]
pub const PAGES: Map<u32, Raw> = Map::new("chart");
#[stored]
pub const GIVEN: Map<Seat, ()> = Map::new("given");
#[stored]
pub const UNUSED: Map<u32, Raw> = Map::new("unused");

/// A sale of this seat fails in the same way, but changes nothing.
const UNSOLD_SEAT: Seat = 13;

#[data]
struct Ticket {
    section: u32,
    seat: Seat,
}

#[call]
fn sell(user: u32, holder: Holder, seats: Vec<Seat>) -> Step<Sale, Refusal> {
    _ = holder;
    seats.into_iter().filter(|seat| *seat != UNSOLD_SEAT).for_each(|seat| assign(seat, user));
    tess_cell::random().forward(fail_to_sell::with())
}

#[call]
fn transfer(seat: Seat, giver: u32, to: u32, undo: bool) -> Step<Stamp, Refusal> {
    assign(seat, if undo { giver } else { to });
    tess_cell::random().forward(fail_to_stamp::with())
}

#[call]
fn receive(giver: u32, to: u32, ticket: Ticket) -> Step<Stamp, Refusal> {
    _ = giver;
    assign(ticket.seat, to);
    tess_cell::random().forward(fail_to_stamp::with())
}

/// A wallet can then take its place.
#[call]
fn clear() {
    PAGES.remove(&0);
}

#[answer]
fn fail_to_sell(_answer: Answer<[u8; 32]>) -> Step<Sale, Refusal> {
    panic!("a faulty step")
}

#[answer]
fn fail_to_stamp(_answer: Answer<[u8; 32]>) -> Step<Stamp, Refusal> {
    panic!("a faulty step")
}

fn assign(seat: Seat, user: u32) {
    let mut page = PAGES.get(&0).map(|bytes| Page::parse(bytes.0).unwrap()).unwrap_or_default();
    page.set(seat..seat + 1, Some(Claim::Sold { user }));
    PAGES.insert(&0, &Raw(page.as_bytes().into()));
}
