//! One lot of the auction house, with all its bids. Only the house calls it. `examples/auction-house/README.md` builds the whole app.

#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const HOUSE: Value<Caller> = Value::new("house");

/// The bidder of each amount, in pence.
#[stored]
pub const BIDS: Map<u64, String> = Map::new("bids");

#[stored]
pub const BEST: Value<Bid> = Value::new("best");

#[data]
#[derive(Debug, PartialEq)]
pub struct Bid {
    pub bidder: String,
    pub pence: u64,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum LotRefusal {
    /// The caller is not the house, or the lot has closed.
    Forbidden,
    TooLow {
        best: u64,
    },
}

#[init]
fn init() {
    HOUSE.set(&cell::caller());
}

#[call]
pub fn bid(bidder: String, pence: u64) -> Result<(), LotRefusal> {
    only_the_house()?;
    let best = BEST.get().map_or(0, |best| best.pence);
    if pence <= best {
        return Err(LotRefusal::TooLow { best });
    }
    BIDS.insert(&pence, &bidder);
    BEST.set(&Bid { bidder, pence });
    Ok(())
}

/// Deletes this cell, and replies with the winning bid.
#[call]
pub fn close() -> Step<Option<Bid>, LotRefusal> {
    only_the_house()?;
    // Other calls can run before the manager has deleted the cell, and none may win or close it again.
    HOUSE.clear();
    delete_self().forward(deleted::with())
}

#[answer]
fn deleted(_answer: Answer<()>) -> Result<Option<Bid>, LotRefusal> {
    Ok(BEST.get())
}

fn only_the_house() -> Result<(), LotRefusal> {
    if HOUSE.get() == Some(cell::caller()) { Ok(()) } else { Err(LotRefusal::Forbidden) }
}
