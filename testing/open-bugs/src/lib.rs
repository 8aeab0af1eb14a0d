//! The cell that the open bugs' scripts deploy.
#![no_std]

use tess_cell::prelude::*;

#[stored]
pub const PAID: Value<u64> = Value::new("paid");
#[stored]
pub const WORDS: Map<String, String> = Map::new("words");
#[stored]
pub const POSTS: Outbox<u64> = Outbox::new("posts");

#[init]
pub fn init(_contact: Option<Sealed<String>>) {}

/// Returns the sum of all payments.
#[call]
pub fn pay(n: u64) -> u64 {
    let paid = PAID.get().unwrap_or(0) + n;
    PAID.set(&paid);
    paid
}

/// Returns whether the other cell replied.
#[call]
pub fn pay_at(other: CellId) -> Step<bool> {
    pay::call(other, &1).forward(paid::with())
}

#[answer]
fn paid(answer: Answer<u64, Never>) -> bool {
    matches!(answer, Answer::Reply(_))
}

/// A number that is easy to find in machine code.
#[call]
pub fn stamp() -> u64 {
    0x1122_3344_5566_7788
}

#[call]
pub fn put(key: String, value: String) {
    WORDS.insert(&key, &value);
}

#[call]
pub fn post(n: u64) {
    POSTS.push(&cell::new_id(&n), &n);
}

#[call]
pub fn posted(id: u128) {
    POSTS.take(id);
}
