//! Charges that can get no verdict, because their card has been erased and the provider turns away a repeat without it.
//!
//! Such an order is declined. An earlier post may still move money, which is then paid back.

use tess_cell::prelude::*;

use crate::orders::{self, CHARGES, Charge, Order, Payment, UNCLEAR_CHARGES};
use crate::terms::Terms;
use crate::{Refusal, refunds, require_office};

/// By order, whether the provider's ledger has since shown its charge. Either way the order has no places.
#[stored]
pub const ABANDONED: Map<(u32, u32), bool> = Map::new("abandoned");

/// By order, the id of its abandoned charge. Those from before protocol version 15 have none.
#[stored]
pub const ABANDONED_IDS: Map<(u32, u32), u128> = Map::new("abandoned_ids");

/// The office has found the charge's card erased, and no payment in the ledger.
#[call]
pub fn abandon(id: u128) -> Result<(), Refusal> {
    require_office()?;
    let Some(Charge { order: key, card, .. }) = CHARGES.take(id) else { return Ok(()) };
    UNCLEAR_CHARGES.remove(&id);
    let mut order = Order::get(key).expect("orders are never removed");
    orders::decline(key, &card, &mut order)?;
    order.save(key);
    ABANDONED.insert(&key, &false);
    ABANDONED_IDS.insert(&key, &id);
    Ok(())
}

/// The ledger has an abandoned order's charge after all. Its places may have been sold again, so its tickets never admit.
#[call]
pub fn paid_late(buyer: u32, number: u32) -> Result<(), Refusal> {
    require_office()?;
    let key = (buyer, number);
    if ABANDONED.get(&key).ok_or(Refusal::Invalid)? {
        return Ok(());
    }
    let mut order = Order::get(key).expect("orders are never removed");
    order.payment = Payment::Paid;
    refunds::void_all(&Terms::get(), key, &mut order);
    order.save(key);
    ABANDONED.insert(&key, &true);
    Ok(())
}
