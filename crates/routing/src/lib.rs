//! Gets each call and message to its cell exactly once and in order, and each answer back.
//!
//! A [`Router`] lasts from block to block, and remembers only what it could read again from the state. For
//! each finalized block it opens a [`BlockContext`], from which execution takes messages and to which it gives
//! what they send. See `docs/design/routing.md` and `docs/design/quotas.md`.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod accept;
pub mod bounds;
mod context;
mod groups;
mod message;
mod migrate;
mod prefetch;
mod queues;
mod quotas;
mod restores;
mod router;
mod rows;
mod streams;
mod typed_name;

pub use accept::calls::TenantCalls;
pub use accept::outcomes::visit_outcomes;
pub use accept::passes::Trickles;
pub use context::{BlockContext, BlockOutput};
pub use groups::Claims;
pub use message::{Answer, Body, Message, Name, RELAY, Request, ReturnStack};
pub use migrate::Migration;
pub use queues::deferred::{Shortage, timer_bytes};
pub use queues::waiting::{Need, Remedy};
pub use quotas::account::{Account, Usage};
pub use quotas::warm::Fetch;
pub use router::Router;
pub use rows::catalog::{count_module_users, has_new_owners, note_counted_cell, note_migration_owners};
pub use rows::cell_types::{MethodHistory, TimerCount, count_timers};
pub use rows::cells::{CellHandle, CellRow};
pub use rows::deletion::{GuestNonces, Life, Stage};
pub use rows::{idle, layout};
pub use streams::certified_slice::{BadSlice, SliceSpan, claimed_span, inspect, pack, trim};
pub use streams::liveness::Outage;
pub use streams::origins::Origin;
pub use streams::outbox::{StreamHead, messages_in};
pub use streams::realign::{RealignQuestion, certified_witness};
pub use streams::stamps::{Stamp, Stamps};
pub use typed_name::{AnswerType, TypedName};
