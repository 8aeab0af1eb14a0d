//! Passes any call on as its own, and gives back what comes of it.

#![no_std]

use gatehouse_house::{Seat, Terms};
use tess_cell::prelude::*;

// A section's items, so that it can take a section's place.
#[stored]
pub const TERMS: Value<Terms> = gatehouse_house::TERMS;
#[stored]
pub const PAGES: Map<u32, Raw> = Map::new("chart");
#[stored]
pub const GIVEN: Map<Seat, ()> = Map::new("given");
#[stored]
pub const UNUSED: Map<u32, Raw> = Map::new("unused");

#[call]
fn relay(to: CellId, method: String, args: Raw) -> Step<Raw, Raw> {
    Call::new(to, &method, &args).forward(relayed::with())
}

#[answer]
fn relayed(answer: Answer<Raw, Raw>) -> Step<Raw, Raw> {
    match answer {
        Answer::Reply(reply) => Ok(reply),
        Answer::Refused(refusal) => Err(Stop::Refuse(refusal)),
        Answer::Failed(failure) => panic!("{failure:?}"),
    }
}
