//! A cell that uses a library's stored item, and names that library's answer handler.

#![no_std]

extern crate alloc;

use alloc::collections::BTreeSet;

use shelf::{TILL, paid};
use tess_cell::prelude::*;

#[stored]
pub const MEMBERS: Value<BTreeSet<u32>> = Value::new("members");

#[answer]
fn counted(_answer: Answer<u16, i16>) {}

#[call]
fn pay() -> Step<()> {
    TILL.set(&90);
    Call::<()>::new(cell::id(), "absent", &()).forward(paid::with(&10))
}
