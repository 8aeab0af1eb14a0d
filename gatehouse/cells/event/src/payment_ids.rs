//! The ids of charges and refunds, from which the bridge makes their idempotency keys, and their references at the provider.
//!
//! A subnet that is restored from a backup may run a call again after its money has moved, at another time and for another
//! buyer's number. So a charge's id depends only on its order's signer and arguments, and a refund's only on what it pays back.
//! A restore also gives an order's numbers to another, so its reference comes from its charge's id.

use tess_cell::crypto::sha256;
use tess_cell::prelude::*;

use crate::orders::Order;
use crate::terms::Terms;
use crate::{Refusal, require};

/// No id from `Outbox::push`, which made those from before protocol version 15, has this bit.
const DERIVED: u128 = 1 << 127;
const HASH_BITS: u32 = 95;

/// By order, the id of its charge, if its reference is made of that.
#[stored]
pub const REFERENCE_IDS: Map<(u32, u32), u128> = Map::new("reference_ids");

/// By order, the id of its charge, if protocol version 15's cell placed it. Earlier orders are in neither map.
#[stored]
pub const CHARGE_IDS: Map<(u32, u32), u128> = Map::new("charge_ids");

/// Of charges. The provider would answer a second charge with one of these ids as it did the first, and take nothing.
#[stored]
pub const USED_IDS: Map<u128, ()> = Map::new("used_ids");

/// By buyer, order and ticket, how many refunds the provider has rejected. A row fits in the room that such a refund leaves.
#[stored]
pub const REJECTED: Map<(u32, u32, u8), u32> = Map::new("rejected");

/// What tells an order from an equal one that a restore has lost. The buyer's device makes a new one for each.
#[data]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Salt {
    /// Unix time. It leads the id, since the bridge posts low ids first.
    pub time_s: u32,
    pub random: [u8; 16],
}

pub(crate) fn claim_for_charge(key: (u32, u32), order: &Order, salt: Salt) -> Result<u128, Refusal> {
    let call = (order.coded_by, key.1, order.section, order.price, order.tickets.len() as u32, salt.random);
    let id = derive(salt.time_s, &tess_cell::encode(&call));
    require(USED_IDS.get(&id).is_none(), Refusal::Repeated)?;
    USED_IDS.insert(&id, &());
    REFERENCE_IDS.insert(&key, &id);
    Ok(id)
}

/// What the provider knows the order's charge by. An order from before protocol version 16 was charged under its numbers.
#[inline(never)]
pub(crate) fn reference(terms: &Terms, key @ (buyer, number): (u32, u32)) -> String {
    match REFERENCE_IDS.get(&key) {
        Some(id) => format!("{}/{:016x}{:016x}", terms.id, (id >> 64) as u64, id as u64),
        None => format!("{}/{buyer}/{number}", terms.id),
    }
}

/// A refund that follows a rejection gets a new id, or the provider would only repeat itself.
pub(crate) fn of_refund(key @ (buyer, number): (u32, u32), order: &Order, ticket: u8) -> u128 {
    // The call of an order without an id cannot run again, so its numbers and its time are fixed.
    let unsalted = u128::from(order.time_us) << 64 | u128::from(buyer) << 32 | u128::from(number);
    let rejections = REJECTED.get(&(buyer, number, ticket)).unwrap_or(0);
    let charge = REFERENCE_IDS.get(&key).or_else(|| CHARGE_IDS.get(&key)).unwrap_or(unsalted);
    derive(0, &tess_cell::encode(&(charge, ticket, rejections)))
}

pub(crate) fn count_rejection((buyer, number): (u32, u32), ticket: u8) {
    let key = (buyer, number, ticket);
    REJECTED.insert(&key, &(REJECTED.get(&key).unwrap_or(0) + 1));
}

fn derive(rank: u32, content: &[u8]) -> u128 {
    let hash = u128::from_le_bytes(*sha256(content).first_chunk().expect("it has 32 bytes"));
    DERIVED | u128::from(rank) << HASH_BITS | hash >> (u128::BITS - HASH_BITS)
}
