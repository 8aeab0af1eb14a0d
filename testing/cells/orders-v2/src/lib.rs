//! The release after `orders-v1`. Each order gains its due date.

#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const ORDERS: Map<u64, Order> = Map::new("orders@2");

#[data]
pub struct Order {
    pub pence: u64,
    pub due_day: u16,
    pub receipt: [u64; 8],
}

mod v1 {
    #[tess_cell::data]
    pub(crate) struct Order {
        pub(crate) pence: u64,
        pub(crate) receipt: [u64; 8],
    }
}

#[convert(ORDERS)]
fn add_due_day(number: u64, old: v1::Order) -> Order {
    Order { pence: old.pence, due_day: (number % 365) as u16, receipt: old.receipt }
}

#[call]
pub fn pay(number: u64, pence: u64) -> u64 {
    let order = ORDERS.get(&number).expect("there is such an order");
    ORDERS.insert(&number, &Order { pence: order.pence + pence, ..order });
    order.pence + pence
}
