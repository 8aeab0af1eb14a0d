//! Opening lots, passing members' bids on to them, and closing them.

use auction_lot::{Bid, LotRefusal};
use tess_cell::prelude::*;

use crate::{Refusal, members, sales};

pub const LOTS: Family = Family::new("lot");
pub const LIFETIME_US: u64 = 7 * 24 * 3_600 * 1_000_000;
const RETRY_US: u64 = 60_000_000;

/// The open lots, by name. No query spans cells, so this is their index.
#[stored]
pub const LISTINGS: Map<String, Listing> = Map::new("listings");

#[data]
#[derive(PartialEq)]
pub struct Listing {
    pub cell: CellId,
    /// When it was opened, on the network that the house was on then.
    pub height: u64,
    pub seller: String,
}

#[call]
pub fn open(lot: String) -> Step<(), Refusal> {
    let seller = members::calling()?;
    if LISTINGS.get(&lot).is_some() {
        return Err(Refusal::Taken.into());
    }
    LOTS.create(&lot, &()).forward(opened::with(&lot, &seller))
}

#[answer]
fn opened(lot: String, seller: String, answer: Answer<Created, Raw>) -> Result<(), Refusal> {
    match answer {
        Answer::Reply(Created { cell, height, is_new: true }) => {
            let listing = Listing { cell, height, seller };
            LISTINGS.insert(&lot, &listing);
            expire::at(cell::time_us() + LIFETIME_US, &lot, &listing);
            Ok(())
        }
        Answer::Failed(failure) => Err(refusal_for(failure)),
        _ => Err(Refusal::Taken),
    }
}

#[call]
pub fn bid(lot: String, pence: u64) -> Step<(), Refusal> {
    let listing = LISTINGS.get(&lot).ok_or(Refusal::NoSuchLot)?;
    auction_lot::bid::call(listing.cell, &members::calling()?, &pence).forward(placed::with())
}

#[answer]
fn placed(answer: Answer<(), LotRefusal>) -> Result<(), Refusal> {
    reply_of(answer)
}

/// The seller takes the best bid before the week is over.
#[call]
pub fn close(lot: String) -> Step<Option<Bid>, Refusal> {
    let listing = LISTINGS.get(&lot).ok_or(Refusal::NoSuchLot)?;
    if listing.seller != members::calling()? {
        return Err(Refusal::Forbidden.into());
    }
    auction_lot::close::call(listing.cell).forward(closed::with(&lot, &listing))
}

/// By now the lot may have closed, and another may have its name.
#[timer]
fn expire(lot: String, listing: Listing) -> Step<Option<Bid>, Refusal> {
    if LISTINGS.get(&lot).as_ref() != Some(&listing) {
        return Ok(None);
    }
    expire::at(cell::time_us() + RETRY_US, &lot, &listing);
    auction_lot::close::call(listing.cell).forward(closed::with(&lot, &listing))
}

#[answer]
fn closed(
    lot: String,
    listing: Listing,
    answer: Answer<Option<Bid>, LotRefusal>,
) -> Result<Option<Bid>, Refusal> {
    let winner = reply_of(answer)?;
    LISTINGS.remove(&lot);
    Ok(winner.inspect(|bid| sales::record(lot, listing, bid)))
}

fn reply_of<T>(answer: Answer<T, LotRefusal>) -> Result<T, Refusal> {
    match answer {
        Answer::Reply(reply) => Ok(reply),
        Answer::Refused(LotRefusal::TooLow { best }) => Err(Refusal::TooLow { best }),
        Answer::Refused(LotRefusal::Forbidden) | Answer::Failed(Failure::UnknownCell) => {
            Err(Refusal::NoSuchLot)
        }
        Answer::Failed(failure) => Err(refusal_for(failure)),
    }
}

/// A refusal says that nothing was done. If that is not known this traps, and the caller is told that the call is unfinished.
fn refusal_for(failure: Failure) -> Refusal {
    assert!(failure != Failure::Unreadable, "the other cell may have committed");
    Refusal::Failed(failure)
}
