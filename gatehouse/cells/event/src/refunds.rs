//! Refunds, of one ticket or of a whole event. A ticket stops working when its refund begins, and its place is freed when that ends.

use tess_cell::prelude::*;

use crate::abandoned::ABANDONED;
use crate::accounts::{ACCOUNTS, Account};
use crate::orders::{ORDERS, Order, Payment, has_moved_money};
use crate::terms::Terms;
use crate::{
    Refusal, cards, is_organiser, payment_ids, require, require_office_or_organiser, reserve, venue,
};

/// A sweep leaves the rest to the next block once it has written this many orders and refunds, which is well within a message's gas.
const SWEEP_WRITES: usize = 500;
/// It also stops after this many bytes, so that it still fits when most of the reserve is gone.
const SWEEP_BYTES_MAX: u32 = reserve::SWEEP_BYTES / 4;
/// What a refund stores beside its entry's value. It is less than was kept for the ticket's admission, so a return leaves the reserve whole.
const ENTRY_OVERHEAD_BYTES: u32 = 49;
const VOIDED_ROW_BYTES: u32 = 40;
/// It holds a sweep's timer.
const TIMER_BYTES: u32 = 256;
/// It holds the organiser's nonce, [`CANCELLED`] and the first sweep's timer.
const CANCEL_BYTES: u32 = 2 * TIMER_BYTES;

#[stored]
pub const REFUNDS: Outbox<Refund> = Outbox::new("refunds");

/// By buyer, order and ticket, those that the organiser has refunded. They never work again, whatever the provider answers.
#[stored]
pub const VOIDED: Map<(u32, u32, u8), ()> = Map::new("voided");

/// When the event was cancelled.
#[stored]
pub const CANCELLED: Value<u64> = Value::new("cancelled");

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefundState {
    Pending,
    Refunded,
    /// The provider would not pay, so the ticket works again unless it is [`VOIDED`]. Only the organiser can try once more.
    Rejected,
}

/// What the provider is sent.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refund {
    pub reference: String,
    /// The reference of the charge.
    pub charge: String,
    pub amount: u64,
    pub currency: String,
    pub order: (u32, u32),
    pub ticket: u8,
}

impl Refund {
    #[inline(never)]
    fn new(terms: &Terms, key: (u32, u32), order: &Order, ticket: u8) -> Self {
        let (charge, amount, currency) =
            (payment_ids::reference(terms, key), order.price.into(), terms.currency.clone());
        Self { reference: format!("{charge}/{ticket}"), charge, amount, currency, order: key, ticket }
    }

    fn bytes(&self) -> u32 {
        tess_cell::encode(self).len() as u32
    }
}

/// A buyer can return unused tickets until the terms' deadline. The organiser can refund any ticket at any time.
#[call]
pub fn refund(buyer: u32, number: u32, ticket: u8) -> Result<(), Refusal> {
    let (key, terms) = ((buyer, number), Terms::get());
    let mut order = Order::get(key).ok_or(Refusal::Invalid)?;
    let returned = order.tickets.get(usize::from(ticket)).ok_or(Refusal::Invalid)?;
    make_room(&terms, key, &order, ticket);
    if is_organiser() {
        // This may be the organiser's first call.
        reserve::take_out(reserve::NONCE_BYTES);
        void(key, ticket);
    } else {
        require(Account::of_caller()?.0 == buyer, Refusal::Forbidden)?;
        require(cell::time_us() < terms.refunds_until_us, Refusal::RefundsClosed)?;
        require(returned.admission.is_none() && returned.refund.is_none(), Refusal::NotRefundable)?;
    }
    require(begin(&terms, key, &mut order, ticket), Refusal::NotRefundable)?;
    order.save(key);
    Ok(())
}

/// The provider's last word on a refund.
#[call]
pub fn refunded(id: u128, status: u16) -> Result<(), Refusal> {
    require_office_or_organiser()?;
    let Some(entry) = REFUNDS.take(id) else { return Ok(()) };
    let Refund { order: key @ (buyer, _), ticket, .. } = entry;
    let mut order = Order::get(key).expect("orders are never removed");
    let ticket = &mut order.tickets[usize::from(ticket)];
    let is_paid = has_moved_money(status)?;
    ticket.refund = Some(if is_paid { RefundState::Refunded } else { RefundState::Rejected });
    if !is_paid {
        payment_ids::count_rejection(key, entry.ticket);
    }
    // Someone who has been admitted still fills the place, and an abandoned order has freed its own already.
    let is_freed = is_paid && ticket.admission.is_none() && ABANDONED.get(&key).is_none();
    if is_freed {
        venue::free(order.section, ticket.seat);
        let account = Account::get(buyer)?;
        ACCOUNTS.insert(&buyer, &Account { tickets: account.tickets - 1, ..account });
    }
    // The ticket's state keeps one byte of the overhead, and a rejection's row may need the rest.
    reserve::put_back(entry.bytes() + if is_paid { ENTRY_OVERHEAD_BYTES - 1 } else { 0 }, is_freed.into());
    order.save(key);
    Ok(())
}

/// Ends the sale, closes the gates and refunds every ticket. Calling it again retries the refunds that were rejected.
#[call]
pub fn cancel() -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    reserve::release_for_sweep(CANCEL_BYTES);
    CANCELLED.set(&CANCELLED.get().unwrap_or(cell::time_us()));
    sweep::at(cell::time_us(), &(0, 0));
    Ok(())
}

/// It passes over orders that are still being charged, which `charged` refunds.
///
/// An answered refund returns its room to the reserve, but for a byte and its share of this timer. The buyer's card, which nothing can charge
/// any more, makes up for those. So an event of any size is refunded over its quota.
#[timer]
fn sweep(from: (u32, u32)) {
    let (terms, mut writes, mut bytes, mut freed_bytes) = (Terms::get(), 0, TIMER_BYTES, 0);
    for (key, mut order) in ORDERS.range(from..) {
        if writes >= SWEEP_WRITES || bytes >= SWEEP_BYTES_MAX {
            sweep::at(cell::time_us(), &key);
            break;
        }
        for ticket in 0..order.tickets.len() as u8 {
            if begin(&terms, key, &mut order, ticket) {
                bytes += stored_bytes(&terms, key, &order, ticket);
                writes += 1;
            }
        }
        order.save(key);
        freed_bytes += cards::remove(key.0);
        writes += 1;
    }
    // A timer's storage is checked when it ends. If the reserve is short, it is deferred until answered refunds have refilled that.
    reserve::release_for_sweep(bytes.saturating_sub(freed_bytes));
}

#[inline(never)]
fn stored_bytes(terms: &Terms, key: (u32, u32), order: &Order, ticket: u8) -> u32 {
    Refund::new(terms, key, order, ticket).bytes() + ENTRY_OVERHEAD_BYTES
}

fn make_room(terms: &Terms, key: (u32, u32), order: &Order, ticket: u8) {
    reserve::take_out(stored_bytes(terms, key, order, ticket));
}

fn void((buyer, number): (u32, u32), ticket: u8) {
    reserve::take_out(VOIDED_ROW_BYTES);
    VOIDED.insert(&(buyer, number, ticket), &());
}

/// Refunds every ticket, as the organiser would.
pub(crate) fn void_all(terms: &Terms, key: (u32, u32), order: &mut Order) {
    for ticket in 0..order.tickets.len() as u8 {
        make_room(terms, key, order, ticket);
        void(key, ticket);
        begin(terms, key, order, ticket);
    }
}

/// Refunds an order that was still being charged when the event was cancelled.
pub(crate) fn begin_after_cancel(terms: &Terms, key: (u32, u32), order: &mut Order) {
    for ticket in 0..order.tickets.len() as u8 {
        reserve::release_for_sweep(stored_bytes(terms, key, order, ticket));
        begin(terms, key, order, ticket);
    }
}

/// Returns whether there was anything to pay back.
#[inline(never)]
fn begin(terms: &Terms, key: (u32, u32), order: &mut Order, ticket: u8) -> bool {
    let state = &mut order.tickets[usize::from(ticket)].refund;
    let is_due = order.payment == Payment::Paid && matches!(state, None | Some(RefundState::Rejected));
    if is_due {
        *state = Some(RefundState::Pending);
        let id = payment_ids::of_refund(key, order, ticket);
        REFUNDS.waiting().insert(&id, &Refund::new(terms, key, order, ticket));
    }
    is_due
}
