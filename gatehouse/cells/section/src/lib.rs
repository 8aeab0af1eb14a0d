//! A section: a grid of seats, which clients hold and release, and which only wallets can sell or transfer.

#![no_std]

pub mod bounds;
mod chart;
mod page;

use chart::Chart;
use gatehouse_house::live::ClientCall;
use gatehouse_house::{
    Ballast, Holder, Refusal, Seat, Stamp, StateKind, TERMS, Terms, require, require_owner,
};
pub use page::{Claim, PAGE_SEATS, Page, RUN_SEATS_MAX};
use tess_cell::prelude::*;

const STATE: StateKind = StateKind { is_live: cfg!(feature = "live") };

/// A look reads these. The name sorts first, next to the row that holds the cell's `seq`.
#[stored]
pub const PAGES: Map<u32, Raw> = Map::new("chart");

/// The seats that a gift has ever begun to pass on. Some wallet has had each one's ticket.
#[stored]
pub const GIVEN: Map<u32, ()> = Map::new("given");

#[data]
pub struct Sale {
    pub stamp: Stamp,
    /// All that were asked for, or none.
    pub seats: Vec<Seat>,
}

#[init]
fn open(terms: Terms, ballast: Ballast) {
    TERMS.set(&terms);
    STATE.store(ballast);
}

/// For more ballast than one message has gas for.
#[call]
fn load(ballast: Ballast) -> Result<(), Refusal> {
    require_owner().map(|()| STATE.store(ballast))
}

/// For `onsale --aged`.
#[cfg(feature = "live")]
#[call]
fn age(draws: gatehouse_house::live::Draws) -> Result<(), Refusal> {
    require_owner().map(|()| draws.flip_rows())
}

#[call]
pub fn hold(mut seats: Vec<Seat>) -> Step<(), Refusal> {
    STATE.begin(ClientCall::Hold { seats: &seats });
    STATE.finish(|| {
        let (holder, terms) = (Holder::calling()?, Terms::get());
        terms.require_party(&seats)?;
        let mut chart = Chart::of(&terms);
        // A seat that the caller holds already keeps its first expiry.
        if chart.held_among(&seats, holder).ok_or(Refusal::Taken)? > 0 {
            seats.retain(|seat| chart.claim(*seat).is_none());
        }

        let until_us = cell::time_us().saturating_add(terms.hold_us);
        require(chart.held_by(holder) + seats.len() as u32 <= terms.limit, Refusal::Limit)?;
        chart.set(&seats, Some(Claim::Held { holder, until_us }));
        chart.save();
        Ok(())
    })
}

#[call]
pub fn release(mut seats: Vec<Seat>) -> Step<(), Refusal> {
    STATE.begin(ClientCall::Release { seats: &seats });
    STATE.finish(|| {
        let (holder, terms) = (Holder::calling()?, Terms::get());
        terms.require_party(&seats)?;
        let mut chart = Chart::of(&terms);
        if chart.held_among(&seats, holder) != Some(seats.len() as u32) {
            seats.retain(|seat| chart.claim(*seat).is_some_and(|claim| claim.is_held_by(holder)));
        }
        chart.set(&seats, None);
        chart.save();
        Ok(())
    })
}

/// The wallet vouches that `holder` is `user`, and has checked the party.
#[call]
pub fn sell(user: u32, holder: Holder, mut seats: Vec<Seat>) -> Result<Sale, Refusal> {
    let terms = Terms::get();
    terms.require_wallet_of(user)?;
    let mut chart = Chart::of(&terms);
    if chart.held_among(&seats, holder).is_none() {
        seats.clear();
    }
    chart.set(&seats, Some(Claim::Sold { user }));
    chart.save();
    Ok(Sale { stamp: Stamp::now(), seats })
}

/// Passes a seat between `giver` and `to`. It goes from `to` only when the giver's wallet is undoing a gift.
#[call]
pub fn transfer(seat: Seat, giver: u32, to: u32, undo: bool) -> Result<Stamp, Refusal> {
    let terms = Terms::get();
    terms.require_wallet_of(giver)?;
    let (from, to) = if undo { (to, giver) } else { (giver, to) };
    let mut chart = Chart::of(&terms);
    require(chart.claim(seat) == Some(Claim::Sold { user: from }), Refusal::NotOwner)?;
    chart.set(&[seat], Some(Claim::Sold { user: to }));
    GIVEN.insert(&seat, &());
    chart.save();
    Ok(Stamp::now())
}

/// The seats that `user` has bought and never given, for a wallet that could not read a sale's answer.
#[call]
pub fn bought_by(user: u32) -> Result<Vec<Seat>, Refusal> {
    Terms::get().require_wallet_of(user)?;
    Ok(chart::sold_to(user).filter(|seat| GIVEN.get(seat).is_none()).collect())
}
