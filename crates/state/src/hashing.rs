//! The hash of each kind of node: keyed BLAKE3, with the kind and a branch's position in the key.
//!
//! That leaves a branch's input at exactly one block, and so one compression.

use tess_crypto::Hash;

use crate::leaf::{BUCKET_BYTES_MAX, HEADER_BYTES};
use crate::position::Position;
use crate::wire::tag;

const BLOCK_BYTES: usize = 64;
const DOMAIN: &[u8] = b"tessellate trie 1";

fn key(tag: u8, position: u16) -> [u8; 32] {
    let mut key = [0; 32];
    key[..DOMAIN.len()].copy_from_slice(DOMAIN);
    key[29] = tag;
    key[30..].copy_from_slice(&position.to_le_bytes());
    key
}

fn keyed(tag: u8, position: u16, input: &[u8]) -> Hash {
    Hash(blake3::keyed_hash(&key(tag, position), input).into())
}

/// Buckets are hashed as whole blocks, so that those of like size can be hashed side by side.
pub(crate) fn padded(length: usize) -> usize {
    length.next_multiple_of(BLOCK_BYTES)
}

pub(crate) fn empty() -> Hash {
    keyed(tag::EMPTY, 0, &[])
}

pub(crate) fn branch(position: Position, children: [Hash; 2]) -> Hash {
    keyed(tag::BRANCH, position.number(), children.map(|hash| hash.0).as_flattened())
}

pub(crate) fn bucket(run: &[u8]) -> Hash {
    let mut bytes = [0; HEADER_BYTES + BUCKET_BYTES_MAX];
    bytes[..HEADER_BYTES].copy_from_slice(&(run.len() as u16).to_le_bytes());
    bytes[HEADER_BYTES..][..run.len()].copy_from_slice(run);
    padded_bucket(&bytes[..padded(HEADER_BYTES + run.len())])
}

pub(crate) fn padded_bucket(bytes: &[u8]) -> Hash {
    keyed(tag::BUCKET, 0, bytes)
}

pub(crate) fn blob(blob_key: &[u8], value_hash: &Hash) -> Hash {
    let mut hasher = blake3::Hasher::new_keyed(&key(tag::BLOB, 0));
    Hash(hasher.update(&value_hash.0).update(blob_key).finalize().into())
}
