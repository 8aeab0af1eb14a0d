//! Gets each call and message to its cell exactly once and in order, and each answer back.
//!
//! A [`Router`] lasts from block to block, and remembers only what it could read again from the state. For
//! each finalized block it opens a [`Traffic`], from which execution takes messages and to which it gives
//! what they send. Comments cite the numbered rules of `docs/routing.md`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod account;
mod arrivals;
mod author_shares;
mod backlogs;
pub mod bounds;
mod catalog;
mod cell_types;
mod certified_slice;
mod contacts;
mod deferred;
mod deletion;
mod early;
mod gas_estimates;
mod held;
mod inbox;
mod lanes;
pub mod layout;
mod message;
mod migrate;
mod nonces;
mod outcomes;
mod overtaking;
mod pacing;
mod passes;
mod quotas;
mod router;
mod stamps;
mod streams;
mod traffic;
mod typed_name;
mod visitors;
mod waiting;
mod warm;

pub use account::{Account, Usage};
pub use catalog::count_module_users;
pub use cell_types::{MethodHistory, TimerCount, count_timers};
pub use certified_slice::{BadSlice, SliceSpan, inspect, pack, trim};
pub use deferred::{Shortage, timer_bytes};
pub use deletion::{GuestNonces, Life};
pub use inbox::{CellRow, Slot};
pub use message::{Answer, Body, Message, Name, Request, WayBack};
pub use migrate::Migration;
pub use outcomes::outcomes_in;
pub use passes::Trickles;
pub use router::Router;
pub use stamps::Stamps;
pub use streams::StreamHead;
pub use traffic::{Routed, Traffic};
pub use typed_name::{AnswerType, TypedName};
pub use waiting::Need;
pub use warm::Fetch;
