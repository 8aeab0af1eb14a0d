//! The house rules: what Gatehouse's sections and wallets agree on. `gatehouse/onsale/README.md` says what they do.

#![no_std]

mod ballast;
pub mod live;
mod state;

pub use ballast::Ballast;
pub use state::StateKind;
use tess_cell::prelude::*;

/// (row - 1) * letters + letter, with A as 0.
pub type Seat = u32;

/// A client, by the first half of its key. Matching a given one would take 2^128 tries.
#[data]
#[derive(Clone, Copy, Debug, Eq)]
pub struct Holder(pub [u8; 16]);

/// In a cell, arrays are compared a byte at a time.
impl PartialEq for Holder {
    fn eq(&self, other: &Self) -> bool {
        u128::from_le_bytes(self.0) == u128::from_le_bytes(other.0)
    }
}

impl Holder {
    pub fn of(key: &PublicKey) -> Self {
        Self(*key.first_chunk().expect("a key has 32 bytes"))
    }

    /// The client that signed the running message.
    pub fn calling() -> Result<Self, Refusal> {
        cell::caller().client().map(|key| Self::of(&key)).ok_or(Refusal::Forbidden)
    }
}

/// The same in every cell, and fixed for the sale.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub subnets: u16,
    pub users: u32,
    pub wallets: u32,
    pub sections: u32,
    /// In each section.
    pub seats: u32,
    pub price: u64,
    /// What each user starts with.
    pub balance: u64,
    pub limit: u32,
    pub hold_us: u64,
}

#[stored]
pub const TERMS: Value<Terms> = Value::new("terms");

impl Terms {
    pub fn get() -> Self {
        TERMS.get().expect("init sets the terms")
    }

    /// Sections take the odd cell numbers and wallets the even, so any cell can place and recognise another.
    pub fn section(&self, tenant: u16, section: u32) -> CellId {
        CellId { subnet: (section % u32::from(self.subnets)) as u16, tenant, number: 2 * section + 1 }
    }

    pub fn wallet(&self, tenant: u16, wallet: u32) -> CellId {
        CellId { subnet: (wallet % u32::from(self.subnets)) as u16, tenant, number: 2 * wallet + 2 }
    }

    pub fn wallet_of(&self, tenant: u16, user: u32) -> CellId {
        self.wallet(tenant, user % self.wallets)
    }

    /// Only a user's own wallet may speak for that user.
    pub fn require_wallet_of(&self, user: u32) -> Result<(), Refusal> {
        let wallet = self.wallet_of(cell::id().tenant, user);
        require(cell::caller() == Caller::Cell(wallet), Refusal::Forbidden)
    }

    /// A party is some seats that exist, in rising order, so that none can be named twice.
    pub fn require_party(&self, seats: &[Seat]) -> Result<(), Refusal> {
        let exist = seats.last().is_some_and(|last| *last < self.seats);
        require(exist && seats.is_sorted_by(|a, b| a < b), Refusal::Invalid)
    }
}

pub fn require(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}

pub fn require_owner() -> Result<(), Refusal> {
    require(cell::caller() == Caller::Client(cell::owner()), Refusal::Forbidden)
}

/// Where one step of a buy or a give stands in its cell's history. The certified outcome stamps the last
/// step, and carries the stamps of those before it.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub seq: u64,
    pub height: u64,
    pub time_us: u64,
}

impl Stamp {
    pub fn now() -> Self {
        Self { seq: cell::seq(), height: cell::height(), time_us: cell::time_us() }
    }
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Taken,
    Limit,
    Funds,
    NotOwner,
    /// A buy found a seat taken, and its money is back.
    Refunded([Stamp; 2]),
    /// The caller is not who it must be.
    Forbidden,
    /// No such seat, section or user, seats out of order, or more than a buy can carry.
    Invalid,
    /// Another cell could not take its step. The earlier ones have been undone.
    Undone,
}
