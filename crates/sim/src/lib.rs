//! Real replicas and the real client's dispatcher, on a seeded clock, network and disk. One seed gives one history.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod faults;
mod node;
mod observer;
mod stage;
mod world;

pub use stage::Ticket;
pub use tess_liar::Lie;
pub use world::{Setup, Sim, Weather};
