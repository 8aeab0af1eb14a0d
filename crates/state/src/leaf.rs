//! The bytes of a leaf in memory.
//!
//! A *bucket* holds small entries in order: `u16 length`, then `u16 key length, u16 value length,
//! key, value` for each. A *blob* holds one large entry: `u16 0, u16 key length, value hash, key,
//! value`. Its hash covers the value's hash, so that a proof can pass by without showing the value.

use std::ops::Range;

use prefetch_index::prefetch_index;
use tess_crypto::Hash;

use crate::position::shared_bytes;
use crate::{Entry, hashing};

/// The most bytes of entries in a bucket. It decides the trie's shape, and so every root.
pub(crate) const BUCKET_BYTES_MAX: usize = 1022;
pub(crate) const HEADER_BYTES: usize = 2;
pub(crate) const ENTRY_HEADER_BYTES: usize = 4;
/// Past this the processor sees for itself that a blob is being read in order.
const PREFETCHED_LINES_MAX: usize = 24;
const VALUE_HASH: Range<usize> = 4..36;
/// The table copies a leaf of up to so many bytes into memory of its own. A larger one, which no cell can write, stays where
/// it was allocated.
pub(crate) const POOLED_BYTES_MAX: usize = 128 << 10;

/// What a leaf of so many bytes takes. Beyond buckets there are four sizes for each doubling, so a value of 1 KiB and its key take 1,280.
#[inline]
pub(crate) fn allocated_bytes(length: usize) -> usize {
    if length <= HEADER_BYTES + BUCKET_BYTES_MAX {
        length
    } else {
        length.next_multiple_of(length.next_power_of_two() / 8)
    }
}

pub(crate) fn entry_bytes((key, value): Entry) -> usize {
    ENTRY_HEADER_BYTES + key.len() + value.len()
}

/// A bucket is kept padded, as it is hashed.
pub(crate) struct OwnedLeaf(Box<[u8]>);

#[derive(Clone, Copy)]
pub(crate) struct Leaf<'a>(&'a [u8]);

/// A leaf that no version has yet.
pub(crate) struct LeafMut<'a>(&'a mut [u8]);

impl OwnedLeaf {
    pub(crate) fn single(entry: Entry) -> Self {
        if entry_bytes(entry) <= BUCKET_BYTES_MAX { Self::bucket(&[entry]) } else { Self::blob(entry) }
    }

    pub(crate) fn bucket(entries: &[Entry]) -> Self {
        let length = entries.iter().copied().map(entry_bytes).sum();
        Self::fill(length, |bytes| entries.iter().for_each(|entry| encode(*entry, bytes)))
    }

    /// A bucket of runs of entries that are encoded already.
    pub(crate) fn joined(runs: &[&[u8]]) -> Self {
        let length = runs.iter().map(|run| run.len()).sum();
        Self::fill(length, |bytes| runs.iter().for_each(|run| bytes.extend_from_slice(run)))
    }

    fn fill(length: usize, write: impl FnOnce(&mut Vec<u8>)) -> Self {
        let padded = hashing::padded(HEADER_BYTES + length);
        let mut bytes = Vec::with_capacity(padded);
        bytes.extend_from_slice(&(length as u16).to_le_bytes());
        write(&mut bytes);
        bytes.resize(padded, 0);
        Self(bytes.into())
    }

    /// The value's hash is left blank until [`LeafMut::seal`].
    pub(crate) fn blob((key, value): Entry) -> Self {
        let key_length = (key.len() as u16).to_le_bytes();
        Self([&[0, 0], &key_length, &[0; 32][..], key, value].concat().into())
    }

    pub(crate) fn into_bytes(self) -> Box<[u8]> {
        self.0
    }

    #[inline]
    pub(crate) fn as_leaf(&self) -> Leaf<'_> {
        Leaf(&self.0)
    }

    pub(crate) fn seal(&mut self) -> Hash {
        LeafMut(&mut self.0).seal()
    }
}

impl<'a> Leaf<'a> {
    #[inline]
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// A bucket's encoded entries; `None` for a blob.
    #[inline]
    pub(crate) fn run(self) -> Option<&'a [u8]> {
        let length = usize::from(u16::from_le_bytes([self.0[0], self.0[1]]));
        (length != 0).then(|| &self.0[HEADER_BYTES..][..length])
    }

    /// Tells without reading its bytes.
    #[inline]
    pub(crate) fn is_bucket(self) -> bool {
        self.0.len() <= HEADER_BYTES + BUCKET_BYTES_MAX
    }

    fn blob_entry(self) -> Entry<'a> {
        let key_length = usize::from(u16::from_le_bytes([self.0[2], self.0[3]]));
        self.0[VALUE_HASH.end..].split_at(key_length)
    }

    pub(crate) fn entries(self) -> impl Iterator<Item = Entry<'a>> {
        let run = self.run();
        Entries(run.unwrap_or_default()).chain(run.is_none().then(|| self.blob_entry()))
    }

    pub(crate) fn first_key(self) -> &'a [u8] {
        self.entries().next().unwrap_or_default().0
    }

    /// Asks for all of a bucket's cache lines at once. A search would miss on each in turn, since
    /// it finds an entry from the lengths in the one before.
    #[inline]
    pub(crate) fn prefetch(self) {
        for line in 0..self.0.len().div_ceil(64).min(PREFETCHED_LINES_MAX) {
            prefetch_index(self.0, line * 64);
        }
    }

    pub(crate) fn get(self, key: &[u8]) -> Option<&'a [u8]> {
        self.get_at(self.seek(key), key)
    }

    /// How many bytes of a bucket's entries come before `key`. It is zero in a blob.
    #[inline]
    pub(crate) fn seek(self, key: &[u8]) -> usize {
        self.run().map_or(0, |run| split_run(run, key).0.len())
    }

    /// The value of `key`, given [its offset](Self::seek).
    #[inline]
    pub(crate) fn get_at(self, offset: usize, key: &[u8]) -> Option<&'a [u8]> {
        let (found, value) = match self.run() {
            Some(run) => Entries(&run[offset..]).next()?,
            None => self.blob_entry(),
        };
        (found.len() == key.len() && shared_bytes(found, key) == key.len()).then_some(value)
    }

    /// Shows the parts of a bucket in which `entry` takes the place of some bytes of this one's entries, and its padded length.
    #[inline(always)]
    pub(crate) fn splice<T>(
        self,
        replaced: Range<usize>,
        (key, value): Entry,
        show: impl FnOnce([&[u8]; 6], usize) -> T,
    ) -> T {
        let run = self.run().expect("it is a bucket");
        let length = run.len() - replaced.len() + entry_bytes((key, value));
        let (header, entry_header) = ((length as u16).to_le_bytes(), entry_header((key, value)));
        let parts = [&header, &run[..replaced.start], &entry_header, key, value, &run[replaced.end..]];
        show(parts, hashing::padded(HEADER_BYTES + length))
    }

    /// Of a sealed blob.
    pub(crate) fn value_hash(self) -> Hash {
        Hash(std::array::from_fn(|index| self.0[VALUE_HASH][index]))
    }

    pub(crate) fn bytes(self) -> &'a [u8] {
        self.0
    }

    pub(crate) fn to_owned_leaf(self) -> OwnedLeaf {
        OwnedLeaf(self.0.into())
    }

    #[inline]
    pub(crate) fn memory_bytes(self) -> usize {
        allocated_bytes(self.0.len())
    }
}

impl<'a> LeafMut<'a> {
    #[inline]
    pub(crate) fn new(bytes: &'a mut [u8]) -> Self {
        Self(bytes)
    }

    /// Replaces the value of `key`, given [its offset](Leaf::seek), if it has one of the same length.
    pub(crate) fn overwrite(self, offset: usize, (key, value): Entry) -> bool {
        let Some(old) = Leaf(self.0).get_at(offset, key).filter(|old| old.len() == value.len()) else {
            return false;
        };
        let offset = old.as_ptr().addr() - self.0.as_ptr().addr();
        self.0[offset..][..value.len()].copy_from_slice(value);
        true
    }

    /// Hashes the leaf.
    pub(crate) fn seal(self) -> Hash {
        if Leaf(self.0).run().is_some() {
            return hashing::padded_bucket(self.0);
        }
        let value_hash = Hash::of(Leaf(self.0).blob_entry().1);
        self.0[VALUE_HASH].copy_from_slice(&value_hash.0);
        hashing::blob(Leaf(self.0).blob_entry().0, &value_hash)
    }
}

#[inline]
fn entry_header((key, value): Entry) -> [u8; ENTRY_HEADER_BYTES] {
    (key.len() as u32 | (value.len() as u32) << u16::BITS).to_le_bytes()
}

fn encode((key, value): Entry, bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(&entry_header((key, value)));
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(value);
}

/// Splits a run of entries into those before `key` and the rest.
pub(crate) fn split_run<'a>(run: &'a [u8], key: &[u8]) -> (&'a [u8], &'a [u8]) {
    run.split_at(Entries(run).take_while(|entry| precedes(entry.0, key)).map(entry_bytes).sum())
}

/// `a < b`, a word at a time. Keys are too short to be worth a call to `memcmp`.
#[inline]
fn precedes(a: &[u8], b: &[u8]) -> bool {
    let same = shared_bytes(a, b);
    a.get(same) < b.get(same)
}

/// The entries of a run. It ends early, with bytes left over, if the run is malformed.
pub(crate) struct Entries<'a>(pub(crate) &'a [u8]);

impl<'a> Iterator for Entries<'a> {
    type Item = Entry<'a>;

    #[inline]
    fn next(&mut self) -> Option<Entry<'a>> {
        let (&[k0, k1, v0, v1], rest) = self.0.split_first_chunk()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes([k0, k1]).into())?;
        let (value, rest) = rest.split_at_checked(u16::from_le_bytes([v0, v1]).into())?;
        self.0 = rest;
        Some((key, value))
    }
}
