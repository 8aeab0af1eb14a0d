//! The gates. Anyone can read the store, so it has only the hash of each ticket's secret, and the buyer's QR code has the secret.

use tess_cell::crypto::sha256;
use tess_cell::prelude::*;

use crate::accounts::{HELD_SINCE, HOLDERS};
use crate::orders::{Order, Payment};
use crate::refunds::{CANCELLED, RefundState, VOIDED};
use crate::venue::Seat;
use crate::{Refusal, is_organiser, require, reserve};

const NAME_BYTES_MAX: usize = 48;

/// The name of each key that may admit.
#[stored]
pub const GATES: Map<PublicKey, String> = Map::new("gates");

/// The SHA-256 of a [`Code`]'s secret, followed by the [`HELD_SINCE`] of the key that made it.
pub type CodeHash = [u8; 32];

/// What a QR code holds.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    pub buyer: u32,
    pub number: u32,
    pub ticket: u8,
    pub secret: [u8; 16],
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    pub gate: String,
    pub time_us: u64,
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoEntry {
    NotAGate,
    Cancelled,
    /// It is forged, unpaid or for another event.
    Unknown,
    /// The ticket exists, but this is not its present code, as after the buyer has signed in on another device.
    WrongCode,
    Used(Admission),
    Refunded,
}

/// Without a name, the key is a gate no longer.
#[call]
pub fn set_gate(key: PublicKey, name: Option<String>) -> Result<(), Refusal> {
    require(is_organiser(), Refusal::Forbidden)?;
    reserve::take_out(reserve::NEW_KEY_BYTES);
    match name {
        Some(name) if (1..=NAME_BYTES_MAX).contains(&name.len()) => {
            GATES.insert(&key, &name);
            reserve::keep_for_nonce(&key);
        }
        None if GATES.get(&key).is_some() => {
            GATES.remove(&key);
            reserve::release_for_nonce(&key);
        }
        _ => return Err(Refusal::Invalid),
    }
    Ok(())
}

/// Replies with the section and the seat, once for each ticket.
#[call]
pub fn admit(code: Code) -> Step<(u16, Seat), NoEntry> {
    let key = cell::caller().client().ok_or(NoEntry::NotAGate)?;
    let gate = GATES.get(&key).ok_or(NoEntry::NotAGate)?;
    if !reserve::release_for_nonce(&key) {
        return Ok(admit_at(gate, code)?);
    }
    admit_at(gate, code).map_err(Stop::CommitThenRefuse)
}

/// It writes nothing before it refuses.
fn admit_at(gate: String, code: Code) -> Result<(u16, Seat), NoEntry> {
    require(CANCELLED.get().is_none(), NoEntry::Cancelled)?;
    let key = (code.buyer, code.number);
    let mut order = Order::get(key).filter(|order| order.payment == Payment::Paid).ok_or(NoEntry::Unknown)?;
    let ticket = order.tickets.get_mut(usize::from(code.ticket)).ok_or(NoEntry::Unknown)?;
    let is_current = HOLDERS.get(&order.coded_by) == Some(code.buyer);
    let mut hashed = code.secret.to_vec();
    hashed.extend(HELD_SINCE.get(&order.coded_by).into_iter().flat_map(u64::to_le_bytes));
    require(is_current && sha256(&hashed) == ticket.code_hash, NoEntry::WrongCode)?;
    if let Some(first) = ticket.admission.replace(Admission { gate, time_us: cell::time_us() }) {
        return Err(NoEntry::Used(first));
    }
    require(matches!(ticket.refund, None | Some(RefundState::Rejected)), NoEntry::Refunded)?;
    require(VOIDED.get(&(code.buyer, code.number, code.ticket)).is_none(), NoEntry::Refunded)?;
    let seat = ticket.seat;
    reserve::release_for(1);
    order.save(key);
    Ok((order.section, seat))
}
