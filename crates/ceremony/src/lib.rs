//! Makes a network's threshold keys over the network, so that nobody ever holds one whole.
//!
//! Each operator makes a node's [`Keys`] on its own machine, and all agree on a [`Roster`] of the public halves.
//! Then each runs [`generate`] and [`sign_off`] over a [`Mesh`]. Every member of a subnet deals a polynomial of
//! its own to the others, and the subnet's key is the sum. The result is a [`SignedGenesis`]: a network file that bears
//! every participant's signature.
//!
//! Later a subnet's next members meet for each [`ReshareOrder`], to make new shares of the same key.
//!
//! A ceremony needs everyone. If anyone is absent or cheats, it ends in a [`Stop`] that names them.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod added_subnet;
mod dealing;
mod mesh;
mod message;
mod report;
mod resharing;
mod roster;
mod rounds;
mod signed_genesis;
mod steps;

pub use added_subnet::{generate_subnet, sign_off_subnet};
pub use mesh::Mesh;
pub use message::{Message, Post};
pub use report::Report;
pub use resharing::ReshareOrder;
pub use roster::{Entry, Keys, Roster};
pub use rounds::{Patience, Rounds, Stop};
pub use signed_genesis::SignedGenesis;
pub use steps::{generate, sign_off};
