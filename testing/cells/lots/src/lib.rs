//! Opens a cell for each lot, on whichever subnet its name picks. It stores nothing, and the owner's key stays offline.

#![no_std]
use tess_cell::prelude::*;

pub const LOTS: Family = Family::new("lot");

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    /// A lot of that name is open, in this cell.
    Taken(CellId),
    /// The house has as many lots as its quota allows.
    Full,
    NotOpened(Failure),
}

/// The caller becomes the lot's seller.
#[call]
pub fn open(name: String) -> Step<Created, Refusal> {
    LOTS.create(&name, &cell::caller()).forward(opened::with())
}

#[answer]
fn opened(answer: Answer<Created, Raw>) -> Result<Created, Refusal> {
    match answer {
        Answer::Reply(lot) if lot.is_new => Ok(lot),
        Answer::Reply(lot) => Err(Refusal::Taken(lot.cell)),
        Answer::Failed(Failure::OverQuota) => Err(Refusal::Full),
        Answer::Failed(failure) => Err(Refusal::NotOpened(failure)),
        Answer::Refused(_) => unreachable!("a lot's `init` never refuses"),
    }
}
