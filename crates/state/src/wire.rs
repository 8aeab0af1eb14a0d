//! A pruned trie as bytes: its nodes in order, each branch before its left and right sides.
//! Witnesses and snapshot pieces both have this form.

use smallvec::SmallVec;
use tess_crypto::Hash;

use crate::leaf::{BUCKET_BYTES_MAX, Entries, Leaf, OwnedLeaf};
use crate::position::Position;
use crate::{Entry, KEY_BYTES_MAX, VALUE_BYTES_MAX, hashing};

pub(crate) mod tag {
    pub(crate) const EMPTY: u8 = 0;
    pub(crate) const BRANCH: u8 = 1;
    pub(crate) const BUCKET: u8 = 2;
    pub(crate) const BLOB: u8 = 3;
    pub(crate) const BLOB_KEY: u8 = 4;
    pub(crate) const PRUNED: u8 = 5;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed witness: {0}")]
pub struct Malformed(pub(crate) &'static str);

/// Where a pruned trie ends.
#[derive(Clone, Copy)]
pub(crate) enum Tip<'a> {
    Bucket(&'a [u8]),
    Blob(Entry<'a>),
    /// A blob's key and the hash of its value.
    BlobKey(&'a [u8], Hash),
    Pruned(Hash),
}

impl<'a> Tip<'a> {
    pub(crate) fn whole(leaf: Leaf<'a>) -> Self {
        match leaf.run() {
            Some(run) => Self::Bucket(run),
            None => Self::Blob(leaf.entries().next().unwrap_or_default()),
        }
    }

    /// The leaf, if all of it is here.
    pub(crate) fn to_leaf(self) -> Option<OwnedLeaf> {
        match self {
            Self::Bucket(run) => Some(OwnedLeaf::joined(&[run])),
            Self::Blob(entry) => Some(OwnedLeaf::blob(entry)),
            Self::BlobKey(..) | Self::Pruned(_) => None,
        }
    }

    pub(crate) fn hash(self) -> Hash {
        match self {
            Self::Bucket(run) => hashing::bucket(run),
            Self::Blob((key, value)) => hashing::blob(key, &Hash::of(value)),
            Self::BlobKey(key, value_hash) => hashing::blob(key, &value_hash),
            Self::Pruned(hash) => hash,
        }
    }

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let mut tagged = |tag: u8, bytes: &[u8]| {
            out.push(tag);
            out.extend_from_slice(&(bytes.len() as u16).to_le_bytes());
            out.extend_from_slice(bytes);
        };
        match self {
            Self::Bucket(run) => tagged(tag::BUCKET, run),
            Self::Blob((key, value)) => {
                tagged(tag::BLOB, key);
                out.extend_from_slice(&(value.len() as u32).to_le_bytes());
                out.extend_from_slice(value);
            }
            Self::BlobKey(key, value_hash) => {
                tagged(tag::BLOB_KEY, key);
                out.extend_from_slice(&value_hash.0);
            }
            Self::Pruned(hash) => {
                out.push(tag::PRUNED);
                out.extend_from_slice(&hash.0);
            }
        }
    }
}

pub(crate) fn write_branch(position: Position, out: &mut Vec<u8>) {
    out.push(tag::BRANCH);
    out.extend_from_slice(&position.number().to_le_bytes());
}

/// What to make of a pruned trie, from its tips upwards.
pub(crate) trait Fold<'a> {
    type Output;

    fn tip(&mut self, tip: Tip<'a>) -> Self::Output;

    fn branch(&mut self, position: Position, sides: [Self::Output; 2]) -> Self::Output;
}

/// Reads one pruned trie that fills `bytes`. Positions must rise downwards, which bounds the depth.
pub(crate) fn fold<'a, F: Fold<'a>>(bytes: &'a [u8], with: &mut F) -> Result<F::Output, Malformed> {
    let mut reader = Reader(bytes);
    let mut open = SmallVec::<[(Position, Option<F::Output>); 48]>::new();
    loop {
        let [tag] = reader.array()?;
        if tag == tag::BRANCH {
            let position = Position::new(u16::from_le_bytes(reader.array()?))
                .filter(|position| open.last().is_none_or(|(above, _)| above < position))
                .ok_or(Malformed("a branch is at an impossible position"))?;
            open.push((position, None));
            continue;
        }
        let mut done = with.tip(reader.tip(tag)?);
        loop {
            match open.pop() {
                Some((position, Some(left))) => done = with.branch(position, [left, done]),
                Some((position, None)) => break open.push((position, Some(done))),
                None if reader.0.is_empty() => return Ok(done),
                None => return Err(Malformed("bytes follow the tree")),
            }
        }
    }
}

pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    const SHORT: Malformed = Malformed("it ends early");

    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Self::SHORT)?;
        self.0 = rest;
        Ok(*array)
    }

    fn bytes(&mut self, length: usize, length_max: usize) -> Result<&'a [u8], Malformed> {
        if length > length_max {
            return Err(Malformed("a length is over its limit"));
        }
        self.0.split_off(..length).ok_or(Self::SHORT)
    }

    fn short_bytes(&mut self, length_max: usize) -> Result<&'a [u8], Malformed> {
        let length = u16::from_le_bytes(self.array()?);
        self.bytes(length.into(), length_max)
    }

    pub(crate) fn tip(&mut self, tag: u8) -> Result<Tip<'a>, Malformed> {
        Ok(match tag {
            tag::BUCKET => {
                let run = self.short_bytes(BUCKET_BYTES_MAX)?;
                let mut entries = Entries(run);
                if entries.by_ref().count() == 0 || !entries.0.is_empty() {
                    return Err(Malformed("a bucket is not a run of entries"));
                }
                Tip::Bucket(run)
            }
            tag::BLOB => {
                let key = self.short_bytes(KEY_BYTES_MAX)?;
                let length = u32::from_le_bytes(self.array()?);
                Tip::Blob((key, self.bytes(length as usize, VALUE_BYTES_MAX)?))
            }
            tag::BLOB_KEY => Tip::BlobKey(self.short_bytes(KEY_BYTES_MAX)?, Hash(self.array()?)),
            tag::PRUNED => Tip::Pruned(Hash(self.array()?)),
            _ => return Err(Malformed("a node has an unknown tag")),
        })
    }
}
