//! What was sold, and the invoices that the bridge posts for it.

use auction_lot::Bid;
use tess_cell::prelude::*;

use crate::lots::Listing;
use crate::members::MEMBERS;
use crate::{Refusal, only_the_bridge};

#[stored]
pub const SOLD: Value<u64> = Value::new("sold");

#[stored]
pub const SALES: Map<u64, Sale> = Map::new("sales");

#[stored]
pub const INVOICES: Outbox<Invoice> = Outbox::new("invoices");

#[data]
pub struct Sale {
    pub lot: String,
    pub seller: String,
    pub buyer: String,
    pub pence: u64,
    pub is_invoiced: bool,
}

#[data]
pub struct Invoice {
    pub sale: u64,
    pub to: Sealed<String>,
    pub lot: String,
    pub pence: u64,
}

/// After a restore from a backup, the lot may close in another way or have another winner. So the invoice is named by what it is for.
pub(crate) fn record(lot: String, Listing { cell, seller, .. }: Listing, bid: &Bid) {
    let (sale, buyer, pence) = (SOLD.get().unwrap_or(0) + 1, bid.bidder.clone(), bid.pence);
    let to = MEMBERS.get(&buyer).expect("only members bid").email;
    SOLD.set(&sale);
    INVOICES.push(&(cell, &lot, &buyer, pence), &Invoice { sale, to, lot: lot.clone(), pence });
    SALES.insert(&sale, &Sale { lot, seller, buyer, pence, is_invoiced: false });
}

/// The webhook's last word on an invoice.
#[call]
pub fn invoiced(id: u128, status: u16) -> Result<(), Refusal> {
    only_the_bridge()?;
    if let Some(Invoice { sale, .. }) = INVOICES.take(id) {
        let recorded = SALES.get(&sale).expect("every invoice has a sale");
        SALES.insert(&sale, &Sale { is_invoiced: matches!(status, 200 | 201 | 204), ..recorded });
    }
    Ok(())
}
