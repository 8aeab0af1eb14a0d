//! A mailing list whose addresses no node can read. `docs/build/login.md` runs it.

#![no_std]
use tess_cell::prelude::*;

#[stored]
pub const READERS: Map<Caller, Sealed<String>> = Map::new("readers");
/// The bridge opens each address as it posts the entry to the provider of mail.
#[stored]
pub const WELCOMES: Outbox<Welcome> = Outbox::new("welcomes");

#[data]
pub struct Welcome {
    pub to: Sealed<String>,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum Refusal {
    TooLong,
}

#[call]
pub fn subscribe(address: Sealed<String>) -> Result<(), Refusal> {
    if address.bytes().len() > 512 {
        return Err(Refusal::TooLong);
    }
    READERS.insert(&cell::caller(), &address);
    WELCOMES.push(&cell::new_id(&address), &Welcome { to: address });
    Ok(())
}

/// The bridge's key is the first argument of `tess deploy --init`.
#[stored]
pub const BRIDGE: Value<PublicKey> = Value::new("bridge");

#[init]
pub fn init(bridge: PublicKey) {
    BRIDGE.set(&bridge);
}

#[call]
pub fn welcomed(id: u128) {
    assert!(BRIDGE.get().map(Caller::Client) == Some(cell::caller()), "only the bridge may say so");
    WELCOMES.take(id);
}
