//! One member of a family. It deletes itself when its seller closes it, or after a week.

#![no_std]
use tess_cell::prelude::*;

pub const LIFETIME_US: u64 = 7 * 24 * 3_600 * 1_000_000;

/// Absent once the lot is closed.
#[stored]
pub const SELLER: Value<Caller> = Value::new("seller");

#[stored]
pub const BEST: Value<Bid> = Value::new("best");

#[data]
#[derive(Debug, PartialEq)]
pub struct Bid {
    pub bidder: Caller,
    pub amount: u64,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    Closed,
    TooLow { best: u64 },
    NotTheSeller,
}

#[init]
fn init(seller: Caller) {
    SELLER.set(&seller);
    expire::at(cell::time_us() + LIFETIME_US);
}

#[call]
pub fn bid(amount: u64) -> Result<(), Refusal> {
    SELLER.get().ok_or(Refusal::Closed)?;
    if let Some(Bid { amount: best, .. }) = BEST.get().filter(|best| best.amount >= amount) {
        return Err(Refusal::TooLow { best });
    }
    BEST.set(&Bid { bidder: cell::caller(), amount });
    Ok(())
}

/// Replies with the winning bid, once the lot's name is free again.
#[call]
pub fn close() -> Step<Option<Bid>, Refusal> {
    if SELLER.get().ok_or(Refusal::Closed)? != cell::caller() {
        return Err(Refusal::NotTheSeller.into());
    }
    // Bids can still run before the manager has deleted the cell, and must not win.
    SELLER.clear();
    delete_self().forward(closed::with())
}

#[answer]
fn closed(_deleted: Answer<()>) -> Result<Option<Bid>, Refusal> {
    Ok(BEST.get())
}

#[timer]
fn expire() -> Step<Option<Bid>, Refusal> {
    SELLER.clear();
    delete_self().forward(closed::with())
}
