//! Takes money before it calls another cell, and puts it back whatever the answer is.

#![no_std]

use tess_cell::prelude::*;

#[stored]
const BALANCE: Value<u64> = Value::new("balance");

/// Replies with the new balance.
#[call]
fn deposit(amount: u64) -> u64 {
    let balance = BALANCE.get().unwrap_or(0) + amount;
    BALANCE.set(&balance);
    balance
}

/// Takes 10, and asks for so many offers.
#[call]
fn ask(count: u32) -> Step<u64> {
    BALANCE.set(&(BALANCE.get().unwrap_or(0) - 10));
    Call::new(cell::id(), "offers", &count).forward(refund::with())
}

/// An empty offer is one byte on the wire, and 129 in memory.
#[answer]
fn refund(_offers: Answer<Vec<Option<[[u8; 32]; 4]>>>) -> Step<u64> {
    Ok(deposit(10))
}

/// The callee. All of its offers are empty.
#[call]
fn offers(count: u32) -> Vec<u8> {
    vec![0; count as usize]
}
