//! The one way in which nodes and gateways share what is short.
//!
//! All work belongs to an [`Account`], and waits in a [`FairQueue`]. Accounts nest, so a piece of work is named by a
//! *path* of them, such as class, address and connection. `docs/design/replica.md` lists every queue with its paths.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![warn(missing_docs)]

mod account;
mod queue;

pub use account::{Account, ConnectionId, Origin};
pub use queue::{Cost, FairQueue};
