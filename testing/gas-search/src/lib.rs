//! Searches for the modules and handlers that take most time for their gas.
//!
//! A candidate is a [`tess_hostile::Recipe`]. [`measure`] plays it on one executor, from its deployment to its first
//! calls after a restart, and [`Search`] mutates the candidates that were slowest.

mod measure;
mod mutate;
mod search;
mod subnet;

pub use measure::{Cost, Costs, Stage, measure};
pub use search::{Finding, Search};
pub use subnet::Storage;
