//! A member of the bank's family.
#![no_std]
use tess_cell::prelude::*;

#[init]
pub fn init() {}

#[call]
pub fn who() -> CellId {
    cell::id()
}
