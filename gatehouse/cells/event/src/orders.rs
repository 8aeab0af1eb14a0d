//! Orders and their charges. A place is taken only together with a charge, so nobody can hold seats without paying.

use tess_cell::prelude::*;

use crate::accounts::{ACCOUNTS, Account, HELD_SINCE};
use crate::cards::{self, CARDS};
use crate::gates::{Admission, CodeHash};
use crate::payment_ids::{self, Salt};
use crate::refunds::{self, CANCELLED, RefundState};
use crate::terms::Terms;
use crate::venue::{self, SECTIONS, Seat};
use crate::{Refusal, queue, require, require_office_or_organiser, reserve};

/// A declined order keeps its seats until the provider has answered, so a card gets only this many.
pub const DECLINES_MAX: u32 = 3;
/// It bounds what one buyer can store.
pub const ORDERS_MAX: u32 = 50;
/// What a row of [`UNCLEAR_CHARGES`] stores beside its text, at most.
const UNCLEAR_ROW_BYTES: u32 = 60;

/// By buyer, and by the order's number among that buyer's.
#[stored]
pub const ORDERS: Map<(u32, u32), Order> = Map::new("orders");

#[stored]
pub const CHARGES: Outbox<Charge> = Outbox::new("charges");

/// By id, the reference of each open charge that the provider has turned away with no verdict. The office looks for it in the ledger.
#[stored]
pub const UNCLEAR_CHARGES: Map<u128, String> = Map::new("unclear_charges");

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub time_us: u64,
    pub section: u16,
    /// Of each ticket.
    pub price: u32,
    pub payment: Payment,
    /// The key that made the tickets' codes. They open the gate only until the account next changes hands.
    pub coded_by: PublicKey,
    pub tickets: Vec<Ticket>,
}

impl Order {
    #[inline(never)]
    pub(crate) fn get(key: (u32, u32)) -> Option<Self> {
        ORDERS.get(&key)
    }

    #[inline(never)]
    pub(crate) fn save(&self, key: (u32, u32)) {
        ORDERS.insert(&key, self);
    }
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payment {
    Pending,
    Paid,
    Declined,
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub seat: Option<u32>,
    pub code_hash: [u8; 32],
    pub admission: Option<Admission>,
    pub refund: Option<RefundState>,
}

/// What the provider is sent.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charge {
    pub reference: String,
    pub amount: u64,
    pub currency: String,
    pub card: Sealed<String>,
    pub order: (u32, u32),
}

/// Takes the places and has the buyer's card charged. `number` is the account's next, and `price` is what the buyer saw for each ticket.
#[call]
pub fn order(
    number: u32,
    section_id: u16,
    price: u32,
    tickets: Vec<(Seat, CodeHash)>,
    salt: Salt,
) -> Result<(), Refusal> {
    let ((buyer, mut account), terms) = (Account::of_caller()?, Terms::get());
    terms.require_not_over()?;
    require(queue::has_turn(buyer, &terms), Refusal::NotYourTurn)?;
    require(number == account.orders, Refusal::Repeated)?;
    require(number < ORDERS_MAX, Refusal::TooManyOrders)?;
    require(account.declines < DECLINES_MAX, Refusal::TooManyDeclines)?;
    let offer = SECTIONS.get(&section_id).ok_or(Refusal::SectionChanged)?;
    require(!tickets.is_empty(), Refusal::Invalid)?;
    require(price == offer.price, Refusal::PriceChanged)?;
    account.orders += 1;
    account.tickets += tickets.len() as u32;
    require(account.tickets <= terms.tickets_per_buyer.into(), Refusal::Limit)?;
    venue::take(section_id, offer.layout, &Vec::from_iter(tickets.iter().map(|(seat, _)| *seat)))?;
    reserve::keep_for(tickets.len() as u32, refunds::bytes_for_one(&terms));
    reserve::keep_for_holder(buyer);

    let ticket = |(seat, code_hash)| Ticket { seat, code_hash, admission: None, refund: None };
    let (time_us, tickets) = (cell::time_us(), tickets.into_iter().map(ticket).collect());
    let order = Order {
        time_us,
        section: section_id,
        price,
        payment: Payment::Pending,
        coded_by: account.holder,
        tickets,
    };
    let id = payment_ids::claim_for_charge((buyer, number), &order, salt)?;
    let charge = Charge {
        reference: payment_ids::reference(&terms, (buyer, number)),
        amount: u64::from(price) * order.tickets.len() as u64,
        currency: terms.currency,
        card: CARDS.get(&buyer).ok_or(Refusal::NoCard)?,
        order: (buyer, number),
    };
    CHARGES.waiting().insert(&id, &charge);
    order.save((buyer, number));
    ACCOUNTS.insert(&buyer, &account);
    Ok(())
}

/// The provider's last word on a charge. Until then the places stay taken, since the money may have moved, unless the charge is [abandoned](crate::abandoned).
#[call]
pub fn charged(id: u128, status: u16) -> Step<(), Refusal> {
    require_office_or_organiser()?;
    let Some(Charge { order: key, reference, card, .. }) = CHARGES.waiting().get(&id) else {
        return Ok(());
    };
    let is_paid = has_moved_money(status)
        .inspect_err(|_| list_as_unclear(id, &reference))
        .map_err(Stop::CommitThenRefuse)?;
    CHARGES.take(id);
    UNCLEAR_CHARGES.remove(&id);
    let mut order = Order::get(key).expect("orders are never removed");
    if is_paid {
        order.payment = Payment::Paid;
        if CANCELLED.get().is_some() {
            refunds::begin_after_cancel(&Terms::get(), key, &mut order);
        }
    } else {
        decline(key, &card, &mut order)?;
    }
    order.save(key);
    Ok(())
}

fn list_as_unclear(id: u128, reference: &String) {
    if UNCLEAR_CHARGES.get(&id).is_none() {
        reserve::take_out(UNCLEAR_ROW_BYTES + reference.len() as u32);
        UNCLEAR_CHARGES.insert(&id, reference);
    }
}

/// Frees the order's places.
pub(crate) fn decline(
    key @ (buyer, _): (u32, u32),
    card: &Sealed<String>,
    order: &mut Order,
) -> Result<(), Refusal> {
    order.payment = Payment::Declined;
    order.tickets.iter().for_each(|ticket| venue::free(order.section, ticket.seat));
    let mut account = Account::get(buyer)?;
    account.tickets -= order.tickets.len() as u32;
    cards::count_decline(key, card, &mut account);
    reserve::release_for(order.tickets.len() as u32);
    ACCOUNTS.insert(&buyer, &account);
    Ok(())
}

/// Gives an order's tickets new codes, as a device does after it has signed in. Codes for another `held_since` would never admit.
#[call]
pub fn recode(number: u32, held_since: Option<u64>, code_hashes: Vec<CodeHash>) -> Result<(), Refusal> {
    let (buyer, account) = Account::of_caller()?;
    let mut order = Order::get((buyer, number)).ok_or(Refusal::Invalid)?;
    require(held_since == HELD_SINCE.get(&account.holder), Refusal::Forbidden)?;
    require(code_hashes.len() == order.tickets.len(), Refusal::Invalid)?;
    order.tickets.iter_mut().zip(code_hashes).for_each(|(ticket, hash)| ticket.code_hash = hash);
    Order { coded_by: account.holder, ..order }.save((buyer, number));
    Ok(())
}

/// Only 402 says that no money has moved. Another error may come from a repeat of a request that went through, so it is refused,
/// and the bridge asks again.
pub(crate) fn has_moved_money(status: u16) -> Result<bool, Refusal> {
    match status {
        200 | 201 | 204 => Ok(true),
        402 => Ok(false),
        _ => Err(Refusal::NoVerdict),
    }
}
