//! What a hostile tenant deploys and calls, for tests only.
//!
//! An [`Attack`] is plain data, so the same one can be played on a bare executor or on a running network. A
//! [`Recipe`] describes a family of attacks by a few numbers, which `cargo xtask gas-search` mutates.

mod catalogue;
mod recipe;
mod statement;

pub use catalogue::{attacks, thousand_modules};
pub use recipe::{Ending, Recipe};
pub use statement::Statement;

/// One way for a tenant to load a subnet.
#[derive(Clone, Debug)]
pub struct Attack {
    pub name: &'static str,
    /// Each is deployed, and cell `i + 1` is created from `modules[i]`, with no arguments.
    pub modules: Vec<Vec<u8>>,
    /// Made once, in order, after the cells have been created.
    pub setup: Vec<Call>,
    /// Made in turn, over and over.
    pub calls: Vec<Call>,
    /// A rate at which those calls are an attack.
    pub calls_per_s: u32,
}

/// A call to one of an attack's cells.
#[derive(Clone, Debug)]
pub struct Call {
    pub cell: u32,
    pub method: &'static str,
    pub args: Vec<u8>,
}
