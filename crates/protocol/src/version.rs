//! The one number that says whether two releases can work together.

/// The version of all that nodes must agree on: their messages, their logs, how they vote and what a block does to
/// the state. Links, blocks, votes and data folders carry it, and a node refuses any other. The client API has a
/// version of its own, in its paths.
///
/// Tests replay a recording of this version, and fail if it no longer holds. `cargo xtask raise-version` then raises
/// this number and records again.
pub const PROTOCOL_VERSION: u16 = 20;
