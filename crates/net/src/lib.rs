//! TCP to and on a `host:port`, for every program of the project.
//!
//! A name may take many seconds to resolve, and may have many addresses, of which some drop packets. So no timeout covers a
//! look-up, a dial races all the addresses, and a listener takes all of those that are this machine's.
//! `journal/names-and-logs.md` has the reasons.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod dial;
mod listener;
mod resolver;

pub use dial::{DialError, connect, connect_blocking, first_to_succeed};
pub use listener::{BACKLOG_MAX, Listener};
