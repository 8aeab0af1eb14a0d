use sha2::{Digest, Sha256};

use crate::newtype::bytes_newtype;

bytes_newtype! {
    /// A BLAKE3 digest.
    #[derive(Default)]
    Hash, 32
}

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// For formats that others define, such as drand's. Our own use [`Hash`](struct@Hash).
pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

/// Hashes a list of byte strings so that no two lists collide.
pub(crate) fn hash_parts<'a>(purpose: &str, parts: impl IntoIterator<Item = &'a [u8]>) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    let mut absorb = |part: &[u8]| {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    };
    absorb(purpose.as_bytes());
    parts.into_iter().for_each(absorb);
    hasher
}
