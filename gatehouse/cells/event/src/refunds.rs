//! Refunds, of one ticket or of a whole event. A ticket stops working when its refund begins, and its place is freed when that ends.

use tess_cell::Pace;
use tess_cell::prelude::*;

use crate::abandoned::ABANDONED;
use crate::accounts::{ACCOUNTS, Account};
use crate::cards::CARDS;
use crate::orders::{ORDERS, Order, Payment, has_moved_money};
use crate::terms::Terms;
use crate::{
    Refusal, cards, is_organiser, payment_ids, require, require_office_or_organiser, reserve, venue,
};

/// One step of a sweep looks at no more orders, tickets and cards. [`Pace`] takes fewer if that is too much for a message's gas.
const SWEEP_ROWS_MAX: u32 = 1_000;
/// It also stops after this many bytes, so that it still fits when most of the reserve is gone.
const SWEEP_BYTES_MAX: u32 = reserve::SWEEP_BYTES / 4;
/// What a refund stores beside its entry's value.
const ENTRY_OVERHEAD_BYTES: u32 = 49;
const VOIDED_ROW_BYTES: u32 = 40;
/// The most that a [`Refund`] has beside two copies of the event's id.
const ENTRY_BYTES: u32 = 103;
/// What the timer [`sweep`] stores until it runs.
const STEP_TIMER_BYTES: u32 = 73;
/// It holds the organiser's nonce, [`CANCELLED`], [`SWEPT_TO`] and the timer [`pace_sweep`].
const CANCEL_BYTES: u32 = 512;

#[stored]
pub const REFUNDS: Outbox<Refund> = Outbox::new("refunds");

/// By buyer, order and ticket, those that the organiser has refunded. They never work again, whatever the provider answers.
#[stored]
pub const VOIDED: Map<(u32, u32, u8), ()> = Map::new("voided");

/// When the event was cancelled.
#[stored]
pub const CANCELLED: Value<u64> = Value::new("cancelled");

/// It is there while a cancellation has more to do.
#[stored]
pub const SWEPT_TO: Value<Sweep> = Value::new("swept_to");

/// Where a cancellation goes on. It takes the orders first, and then the cards of those who have none.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweep {
    pub has_done_orders: bool,
    pub buyer: u32,
    pub number: u32,
}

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

/// Ends the sale, closes the gates, refunds every ticket and removes every card. Calling it again retries the refunds that were rejected.
#[call]
pub fn cancel() -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    reserve::release_for_sweep(CANCEL_BYTES);
    CANCELLED.set(&CANCELLED.get().unwrap_or(cell::time_us()));
    if SWEPT_TO.get().is_none() {
        pace_sweep::at(cell::time_us(), &Pace::up_to(SWEEP_ROWS_MAX));
    }
    SWEPT_TO.set(&Sweep { has_done_orders: false, buyer: 0, number: 0 });
    Ok(())
}

#[timer]
fn pace_sweep(pace: Pace) {
    pace.go_on(SWEPT_TO.get(), sweep::at, pace_sweep::at);
    if SWEPT_TO.get().is_some() {
        reserve::release_for_sweep(STEP_TIMER_BYTES);
    }
}

/// It passes over orders that are still being charged, which `charged` refunds.
///
/// An answered refund returns its room to the reserve, but for a byte. The buyer's card, which nothing can charge any more, makes up
/// for that. So an event of any size is refunded over its quota.
#[timer]
fn sweep(rows: u32) {
    let Some(mut at) = SWEPT_TO.get() else { return };
    let (terms, mut rows, mut bytes, mut freed_bytes) = (Terms::get(), rows, 0, STEP_TIMER_BYTES);
    SWEPT_TO.set(&loop {
        if rows == 0 || bytes >= SWEEP_BYTES_MAX {
            break at;
        }
        rows -= 1;
        if at.has_done_orders {
            let Some((buyer, _)) = CARDS.range(at.buyer..).next() else {
                SWEPT_TO.clear();
                return reserve::exchange(bytes, freed_bytes);
            };
            at.buyer = buyer;
        } else if let Some((key, mut order)) = ORDERS.range((at.buyer, at.number)..).next() {
            let bytes_before = bytes;
            for ticket in 0..order.tickets.len() as u8 {
                if begin(&terms, key, &mut order, ticket) {
                    bytes += stored_bytes(&terms, key, &order, ticket);
                }
                rows = rows.saturating_sub(1);
            }
            if bytes > bytes_before {
                order.save(key);
            }
            (at.buyer, at.number) = (key.0, key.1 + 1);
        } else {
            at = Sweep { has_done_orders: true, buyer: 0, number: 0 };
            continue;
        }
        freed_bytes += cards::remove(at.buyer);
    });
    // A timer's storage is checked when it ends. If the reserve is short, it is deferred until answered refunds have refilled that.
    reserve::exchange(bytes, freed_bytes);
}

#[inline(never)]
fn stored_bytes(terms: &Terms, key: (u32, u32), order: &Order, ticket: u8) -> u32 {
    Refund::new(terms, key, order, ticket).bytes() + ENTRY_OVERHEAD_BYTES
}

/// What one ticket's refund may store while it is open.
pub(crate) fn bytes_for_one(terms: &Terms) -> u32 {
    ENTRY_BYTES + 2 * terms.id.len() as u32 + ENTRY_OVERHEAD_BYTES + VOIDED_ROW_BYTES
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
