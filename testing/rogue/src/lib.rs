//! The test build of a node and of a gateway. It is a program of its own so that the real one holds no code that can lie.

mod frail;
mod gateway;
mod rogue;

pub use frail::FrailDisk;
pub use gateway::RogueGateway;
pub use rogue::Rogue;
