//! Hashes, signatures and threshold keys. Nothing here knows what is being signed.

mod hash;

pub use hash::Hash;
