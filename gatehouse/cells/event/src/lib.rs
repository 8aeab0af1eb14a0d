//! One event, from its queue to its last refund. `gatehouse/box-office/README.md` is the organiser's guide.
//!
//! The whole event is one cell, so a seat, its buyer's limit and its charge change in one atomic handler. The queue sets the rate of
//! orders, which keeps it below what one cell can run.
//!
//! Four kinds of key call it: the *organiser*, who owns the cell; the *office*, which is the organiser's bridge; the *holder* of
//! each buyer's account; and the *gates*.
//!
//! The module is near the limit on code, so functions that many handlers use are marked `#[inline(never)]`.

#![no_std]

pub mod abandoned;
pub mod accounts;
pub mod cards;
pub mod gates;
pub mod orders;
pub mod payment_ids;
pub mod queue;
pub mod refunds;
pub mod reserve;
pub mod terms;
pub mod venue;

use tess_cell::passkey::Denial;
use tess_cell::prelude::*;

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The caller is not who it must be.
    Forbidden,
    /// There is no such buyer, order, ticket or seat, or an argument is malformed.
    Invalid,
    Cancelled,
    /// The sale has ended.
    Closed,
    /// Another account has this card.
    CardUsed,
    /// Another account, or a gate, has this key.
    KeyUsed,
    Denied(Denial),
    TooManySignIns,
    NotYourTurn,
    /// The order does not have the account's next number, as when two tabs send one basket.
    Repeated,
    PriceChanged,
    Taken,
    Limit,
    TooManyOrders,
    TooManyDeclines,
    RefundsClosed,
    NotRefundable,
    /// The provider's answer does not say whether money has moved.
    NoVerdict,
    /// The section has been removed, or has another name or other seats now.
    SectionChanged,
    /// The account was opened, but its card has not been saved.
    NoCard,
    /// The organiser's deploy has not finished.
    Rekeying,
}

fn require<E>(condition: bool, otherwise: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn is_organiser() -> bool {
    cell::caller() == Caller::Client(cell::owner())
}

fn require_office() -> Result<(), Refusal> {
    require(cell::caller() == Caller::Client(terms::Terms::get().office), Refusal::Forbidden)
}

/// The organiser gives the verdict on a payment that the provider's ledger leaves in doubt.
fn require_office_or_organiser() -> Result<(), Refusal> {
    if is_organiser() { Ok(()) } else { require_office() }
}
