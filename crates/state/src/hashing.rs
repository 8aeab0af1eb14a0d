//! The hash of each kind of node: keyed BLAKE3, with the kind and a branch's position in the key.
//!
//! That leaves a branch's input at exactly one block, and so one compression.

use arrayvec::ArrayVec;
use blake3::IncrementCounter;
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use tess_crypto::Hash;

use crate::leaf::{BUCKET_BYTES_MAX, HEADER_BYTES};
use crate::meter::TrieWork;
use crate::position::Position;
use crate::wire::tag;

pub(crate) const BLOCK_BYTES: usize = 64;
pub(crate) const BUCKET_BLOCKS_MAX: usize = (HEADER_BYTES + BUCKET_BYTES_MAX) / BLOCK_BYTES;
/// The most inputs that SIMD hashes at once.
pub(crate) const BATCH: usize = 16;
const DOMAIN: &[u8] = b"tessellate trie 1";

// The flags of the BLAKE3 specification, section 2.2.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

fn key(tag: u8, position: u16) -> [u8; 32] {
    let mut key = [0; 32];
    key[..DOMAIN.len()].copy_from_slice(DOMAIN);
    key[29] = tag;
    key[30..].copy_from_slice(&position.to_le_bytes());
    key
}

fn keyed(tag: u8, position: u16, input: &[u8]) -> Hash {
    TrieWork::NodeHashed.count(1);
    Hash(blake3::keyed_hash(&key(tag, position), input).into())
}

/// Buckets are hashed as whole blocks, so that those of like size can be hashed side by side.
pub(crate) fn padded(length: usize) -> usize {
    length.next_multiple_of(BLOCK_BYTES)
}

pub(crate) fn empty() -> Hash {
    keyed(tag::EMPTY, 0, &[])
}

/// It calls the one compression directly, which spares the bookkeeping for longer inputs.
pub(crate) fn branch(position: Position, children: [Hash; 2]) -> Hash {
    TrieWork::NodeHashed.count(1);
    let key = key(tag::BRANCH, position.number());
    let mut state = words_from_le_bytes_32(&key);
    let block = children.map(|hash| hash.0).as_flattened().try_into().expect("two hashes are a block");
    let flags = KEYED_HASH | CHUNK_START | CHUNK_END | ROOT;
    Platform::detect().compress_in_place(&mut state, &block, BLOCK_BYTES as u8, 0, flags);
    let hash = le_bytes_from_words_32(&state);
    debug_assert_eq!(blake3::keyed_hash(&key, &block), hash);
    Hash(hash)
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
    TrieWork::NodeHashed.count(1);
    let mut hasher = blake3::Hasher::new_keyed(&key(tag::BLOB, 0));
    Hash(hasher.update(&value_hash.0).update(blob_key).finalize().into())
}

/// [`branch`] of each pair.
pub(crate) fn branches(position: Position, pairs: &[[[u8; 32]; 2]], hashes: &mut [[u8; 32]]) {
    let inputs = pairs.iter().map(|pair| pair.as_flattened());
    keyed_many::<BLOCK_BYTES>(&key(tag::BRANCH, position.number()), inputs, hashes);
}

/// [`padded_bucket`] of each input. There is at least one, and all have one length.
pub(crate) fn padded_buckets(inputs: &[&[u8]], hashes: &mut [[u8; 32]]) {
    let (key, each) = (key(tag::BUCKET, 0), inputs.iter().copied());
    macro_rules! by_length {
        ($($blocks:literal)*) => {
            match inputs[0].len() / BLOCK_BYTES {
                $($blocks => keyed_many::<{ $blocks * BLOCK_BYTES }>(&key, each, hashes),)*
                _ => unreachable!("a bucket is at most one BLAKE3 chunk"),
            }
        };
    }
    by_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
}

/// `blake3::keyed_hash` of many inputs of `N` bytes, through the routine that the library uses for
/// the chunks of one long input. That is public but undocumented; every test that checks a witness
/// compares it with the documented one.
fn keyed_many<'a, const N: usize>(
    key: &[u8; 32],
    inputs: impl Iterator<Item = &'a [u8]>,
    hashes: &mut [[u8; 32]],
) {
    let inputs: ArrayVec<&[u8; N], BATCH> =
        inputs.map(|input| input.try_into().expect("inputs have one length")).collect();
    TrieWork::NodeHashed.count(inputs.len());
    let (key, out) = (words_from_le_bytes_32(key), hashes[..inputs.len()].as_flattened_mut());
    let (first, last) = (CHUNK_START, CHUNK_END | ROOT);
    Platform::detect().hash_many(&inputs, &key, 0, IncrementCounter::No, KEYED_HASH, first, last, out);
}
