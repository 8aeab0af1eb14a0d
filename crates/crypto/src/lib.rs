//! Hashes, signatures and threshold keys. Nothing here knows what is being signed.
//!
//! Every function is deterministic. Where a check needs unpredictable coefficients, they come from
//! a hash of everything being checked, so replicas always reach the same verdict.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

#[cfg(target_arch = "x86_64")]
mod avx2;
mod batch;
mod ed25519;
mod equation;
mod hash;
mod kept;
#[cfg(target_arch = "x86_64")]
mod known_keys;
pub mod memo;
pub mod meter;
mod newtype;
mod stand_in;
pub mod threshold;

pub use batch::{BatchLibrary, Coordinates, SignatureBatch};
pub use ed25519::{PublicKey, SecretKey, Signature, SmallOrderKey};
pub use hash::{Hash, sha256};
