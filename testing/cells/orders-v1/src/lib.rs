//! A cell with a map of any size, for tests of migration and export. `orders-v2` is its next release.

#![no_std]
use tess_cell::prelude::*;

const ROWS_A_MESSAGE: u64 = 2_500;

#[stored]
pub const ORDERS: Map<u64, Order> = Map::new("orders");

#[data]
pub struct Order {
    pub pence: u64,
    pub receipt: [u64; 8],
}

#[init]
fn init(rows: u64) {
    (0..rows)
        .step_by(ROWS_A_MESSAGE as usize)
        .for_each(|from| fill::at(0, &from, &rows.min(from + ROWS_A_MESSAGE)));
}

#[timer]
fn fill(from: u64, to: u64) {
    (from..to).for_each(|number| ORDERS.insert(&number, &Order { pence: 0, receipt: [number; 8] }));
}

/// Replies with all that has been paid for the order.
#[call]
pub fn pay(number: u64, pence: u64) -> u64 {
    let mut order = ORDERS.get(&number).expect("there is such an order");
    order.pence += pence;
    ORDERS.insert(&number, &order);
    order.pence
}
