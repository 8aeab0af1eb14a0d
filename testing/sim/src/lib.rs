//! Real replicas and the real client's dispatcher, on a seeded clock, network and disk. One seed gives one history.
//!
//! A story drives a [`Sim`] by hand. A [`trial`] draws its setup, faults and workload from a seed, and a [`search`]
//! runs many. A broken promise is a panic whose message starts with the promise's name.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod adversary;
mod audit;
mod bandwidth;
mod contest;
mod costs;
mod counts;
mod dating;
mod dead_branch;
mod evolution;
mod faults;
mod handovers;
mod key_store;
mod logged;
mod meddling;
mod nemesis;
mod node;
mod observer;
mod operator;
mod ordeal;
mod probes;
mod scenarios;
mod search;
mod setup;
mod single_tries;
mod stage;
mod strategies;
mod threads;
mod trial;
mod uneven;
mod workload;
mod world;

pub use adversary::{Unscripted, search_unscripted};
pub use contest::{Contest, Waits};
pub use counts::{Count, Counts};
pub use evolution::{Evolution, Score};
pub use handovers::SafeCopies;
pub use meddling::Sending;
pub use ordeal::search_ordeals;
pub use probes::{Coverage, declared_probes};
pub use search::{Finding, search};
pub use setup::{LinkModel, Setup};
pub use single_tries::{Ending, Try};
pub use stage::Ticket;
pub use strategies::describe;
pub use tess_failpoints::{Failpoint, take_probe_counts};
pub use tess_liar::{Lie, Snapshots, Strategy, Streams};
pub use tess_replica::WorkerKind;
pub use trial::{
    Control, Passed, draws_handovers, has_gone_snapshots_first, has_only_dead_branches, plain_trial, trial,
};
pub use uneven::search_uneven;
pub use world::Sim;
