//! The test build of a node. It is a program of its own so that the real one holds no code that can lie.

mod frail;
mod rogue;

pub use frail::FrailDisk;
pub use rogue::Rogue;
