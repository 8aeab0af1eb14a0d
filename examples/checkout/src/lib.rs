//! Orders that are paid at an outside provider. `docs/build/bridge.md` runs it with `tess bridge` and curl.

#![no_std]
use tess_cell::prelude::*;

/// The only key that may place orders, or say what the provider answered.
#[stored]
pub const BRIDGE: Value<PublicKey> = Value::new("bridge");
#[stored]
pub const PLACED: Value<u64> = Value::new("placed");
#[stored]
pub const ORDERS: Map<u64, Order> = Map::new("orders");
/// By customer and basket, its order and that one's amount.
#[stored]
pub const BASKETS: Map<(String, String), (u64, u64)> = Map::new("baskets");
#[stored]
pub const CHARGES: Outbox<Charge> = Outbox::new("charges");

#[data]
#[derive(Debug, PartialEq)]
pub struct Charge {
    pub order: u64,
    pub customer: String,
    pub pence: u64,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Order {
    Unpaid,
    Paid { receipt: String },
    Declined { reason: String },
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    NotTheBridge,
    /// The basket has an order of another amount.
    BasketUsed,
}

#[init]
pub fn init(bridge: PublicKey) {
    BRIDGE.set(&bridge);
}

/// Replies with the order's number. A basket has one order and one charge, whichever bridge repeats this, and even after a restore.
#[call]
pub fn check_out(customer: String, basket: String, pence: u64) -> Result<u64, Refusal> {
    only_the_bridge()?;
    let name = (customer.clone(), basket);
    if let Some((order, first_pence)) = BASKETS.get(&name) {
        return if pence == first_pence { Ok(order) } else { Err(Refusal::BasketUsed) };
    }
    let order = new_order();
    BASKETS.insert(&name, &(order, pence));
    CHARGES.push(&name, &Charge { order, customer, pence });
    Ok(order)
}

/// For a server that has no name for its order. Each call is a new payment, so only the bridge's store keeps a repeat from paying again.
#[call]
pub fn place(customer: String, pence: u64) -> Result<u64, Refusal> {
    only_the_bridge()?;
    let order = new_order();
    CHARGES.push(&cell::new_id(&(&customer, pence)), &Charge { order, customer, pence });
    Ok(order)
}

fn new_order() -> u64 {
    let order = PLACED.get().unwrap_or(0) + 1;
    PLACED.set(&order);
    ORDERS.insert(&order, &Order::Unpaid);
    order
}

/// The provider's last word on a charge.
#[call]
pub fn charged(id: u128, status: u16, body: String) -> Result<(), Refusal> {
    only_the_bridge()?;
    if let Some(Charge { order, .. }) = CHARGES.take(id) {
        let ended = match status {
            200 | 201 | 204 => Order::Paid { receipt: body },
            400.. => Order::Declined { reason: body },
            // This undoes the `take`, so the charge is posted again.
            _ => panic!("the status {status} does not say whether the customer was charged"),
        };
        ORDERS.insert(&order, &ended);
    }
    Ok(())
}

fn only_the_bridge() -> Result<(), Refusal> {
    if BRIDGE.get().map(Caller::Client) == Some(cell::caller()) { Ok(()) } else { Err(Refusal::NotTheBridge) }
}
