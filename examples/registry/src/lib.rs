//! Names, first come first served. However many race for one, exactly one of them gets it.

#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const OWNERS: Map<String, Caller> = Map::new("owners");

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    Taken { by: Caller },
    NotYours,
}

#[call]
pub fn claim(name: String) -> Result<(), Refusal> {
    if let Some(by) = OWNERS.get(&name) {
        return Err(Refusal::Taken { by });
    }
    OWNERS.insert(&name, &cell::caller());
    Ok(())
}

#[call]
pub fn release(name: String) -> Result<(), Refusal> {
    if OWNERS.get(&name) != Some(cell::caller()) {
        return Err(Refusal::NotYours);
    }
    OWNERS.remove(&name);
    Ok(())
}
