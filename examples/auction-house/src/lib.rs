//! An auction house: members, a cell for each lot, and an invoice for each sale. `examples/auction-house/README.md` builds it from start to finish.

#![no_std]

pub mod lots;
pub mod members;
pub mod sales;

use tess_cell::passkey::Denial;
use tess_cell::prelude::*;

/// The key of the house's own server.
#[stored]
pub const BRIDGE: Value<PublicKey> = Value::new("bridge");

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    Forbidden,
    /// The name or the key is in use.
    Taken,
    NoSuchLot,
    TooLow {
        best: u64,
    },
    Denied(Denial),
    /// Another cell failed. `tess trace` says where and why.
    Failed(Failure),
}

#[init]
fn init(bridge: PublicKey) {
    BRIDGE.set(&bridge);
}

fn only_the_bridge() -> Result<(), Refusal> {
    if BRIDGE.get().map(Caller::Client) == Some(cell::caller()) { Ok(()) } else { Err(Refusal::Forbidden) }
}
