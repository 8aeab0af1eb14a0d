//! The ids of charges and refunds, from which the bridge makes their idempotency keys.
//!
//! A subnet that is restored from a backup may run a call again at a later time, after its money has moved. So these ids depend
//! on what is paid for, and not on the time of the call, as those of `Outbox::push` do. It also gives an order's number to
//! another order, so the number alone would not do.

use tess_cell::crypto::sha256;

use crate::orders::Order;

/// No id from `Outbox::push` has this bit.
const DERIVED: u128 = 1 << 127;
const HASH_BITS: u32 = 88;

pub(crate) fn of_charge(key: (u32, u32), order: &Order) -> u128 {
    derive(key, &tess_cell::encode(&(order.section, order.price, order.coded_by, &order.tickets)))
}

/// For a ticket's first refund. One that follows a rejection needs a new id, or the provider would only repeat itself.
pub(crate) fn of_refund(key: (u32, u32), order: &Order, ticket: u8) -> u128 {
    derive(key, &tess_cell::encode(&(order.time_us, ticket)))
}

/// The bridge posts low ids first, so in a backlog first orders go before second ones.
fn derive((buyer, number): (u32, u32), content: &[u8]) -> u128 {
    let hash = u128::from_le_bytes(*sha256(content).first_chunk().expect("it has 32 bytes"));
    DERIVED
        | (u128::from(number) << u32::BITS | u128::from(buyer)) << HASH_BITS
        | hash >> (u128::BITS - HASH_BITS)
}
