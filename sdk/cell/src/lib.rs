//! What a tenant imports to write a cell. `docs/build/cells.md` is the guide.
//!
//! A cell is a set of handlers and an ordered key-value store. A handler is atomic, and memory is reset
//! after each, so all that a cell remembers is in its store. There is no await: the answer to a call goes
//! to a named handler, along with whatever context the sender saved.
//!
//! ```
//! use tess_cell::prelude::*;
//!
//! #[stored]
//! const FUNDS: Map<PublicKey, u64> = Map::new("funds");
//!
//! #[data]
//! enum Refusal { Funds, SoldOut }
//!
//! /// In the shop. An `Err` undoes the handler.
//! #[call]
//! fn sell(buyer: PublicKey) -> Result<u32, Refusal> {
//!     Err(Refusal::SoldOut)
//! }
//!
//! /// In the bank. Takes the money, then leaves it to `sold` to answer the buyer.
//! #[call]
//! fn buy(shop: CellId, price: u64) -> Step<u32, Refusal> {
//!     let buyer = cell::caller().client().expect("only clients buy");
//!     let left = FUNDS.get(&buyer).and_then(|funds| funds.checked_sub(price)).ok_or(Refusal::Funds)?;
//!     FUNDS.insert(&buyer, &left);
//!     sell::call(shop, &buyer).forward(sold::with(&buyer, &price))
//! }
//!
//! #[answer]
//! fn sold(buyer: PublicKey, price: u64, answer: Answer<u32, Refusal>) -> Step<u32, Refusal> {
//!     match answer {
//!         Answer::Reply(ticket) => Ok(ticket),
//!         // A refund could make the ticket free, so the buyer is told that the call is unfinished.
//!         Answer::Failed(Failure::Unreadable) => panic!("the ticket may have been sold"),
//!         Answer::Refused(_) | Answer::Failed(_) => {
//!             FUNDS.insert(&buyer, &(FUNDS.get(&buyer).unwrap_or(0) + price));
//!             Err(Stop::CommitThenRefuse(Refusal::SoldOut))
//!         }
//!     }
//! }
//! # fn main() {}
//! ```

#![no_std]

pub extern crate alloc;
// So that the macros' paths hold in here too.
extern crate self as tess_cell;

mod calls;
pub mod cell;
pub mod crypto;
mod data;
mod declared;
mod describe;
mod ending;
mod entry;
mod family;
#[cfg(any(target_arch = "wasm32", test))]
mod heap;
mod ids;
mod index;
mod key;
mod outbox;
mod pace;
pub mod passkey;
mod sealed;
pub mod store;
mod stored;

#[cfg_attr(target_arch = "wasm32", path = "host/wasm.rs")]
#[cfg_attr(not(target_arch = "wasm32"), path = "host/native.rs")]
mod host;

pub use borsh;
pub use calls::{Answer, Busy, Call, Failure, Then, random};
pub use data::{Data, Raw, decode, encode};
pub use describe::{Describe, Type};
pub use ending::{Ends, Forward, Never, Step, Stop};
pub use family::{Created, Family, delete_self};
pub use ids::{Caller, CellId, PublicKey};
pub use index::{Index, IndexStage, IndexState};
pub use key::{Key, StartsWith};
pub use outbox::{EntryName, Outbox};
pub use pace::Pace;
pub use sealed::Sealed;
pub use stored::{Entries, Map, Value};
pub use tess_macros::{answer, call, convert, data, init, moved, query, replaces, stored, timer, upgrade};

/// All that most cells need, including what `no_std` takes away.
pub mod prelude {
    pub use alloc::string::{String, ToString};
    pub use alloc::vec::Vec;
    pub use alloc::{format, vec};

    pub use tess_macros::{answer, call, convert, data, init, query, stored, timer, upgrade};

    pub use crate::{
        Answer, Busy, Call, Caller, CellId, Created, Failure, Family, Map, Never, Outbox, PublicKey, Raw,
        Sealed, Step, Stop, Value, cell, delete_self, store,
    };
}

/// What the macros expand to.
#[doc(hidden)]
pub mod expansion {
    pub use crate::declared::{Alias, Declaration, Word};
    pub use crate::describe::{Awaited, Item, Section, Stored};
    pub use crate::entry::{run, run_answer, run_conversion, run_convert, run_query};
    #[cfg(target_arch = "wasm32")]
    pub use crate::host::WriteHook;
}
