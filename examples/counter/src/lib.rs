#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const COUNT: Value<u64> = Value::new("count");

#[call]
pub fn add(n: u64) -> u64 {
    let count = COUNT.get().unwrap_or(0) + n;
    COUNT.set(&count);
    count
}
