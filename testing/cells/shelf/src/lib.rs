//! A library with a stored item and an answer handler of its own.

#![no_std]

use tess_cell::prelude::*;

#[stored]
pub const TILL: Value<u64> = Value::new("till");

#[answer]
pub fn paid(sum: u64, _answer: Answer<()>) {
    TILL.set(&(TILL.get().unwrap_or(0) + sum));
}
