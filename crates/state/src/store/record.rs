//! One node on disk.
//!
//! A leaf is written as in a witness, and its hash is its checksum. A branch also has the places
//! of its children, which no hash covers, so it ends with a CRC.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::hashing;
use crate::leaf::OwnedLeaf;
use crate::position::Position;
use crate::wire::{self, Reader, tag};

/// How many segments there can be at once. Sets of them are the low bits of a `u64`.
pub(crate) const SLOTS: usize = 63;
/// In a set of segments: part of the subtree has not been downloaded yet.
const INCOMPLETE: u64 = 1 << SLOTS;

/// Every record begins below this offset of its segment.
pub(super) const OFFSET_END: u64 = 1 << 37;
const LENGTH_END: usize = 1 << 21;

/// The tag, the position, two children that are branches, and the checksum.
pub(super) const BRANCH_BYTES_MAX: usize = 3 + 2 * 57 + 4;

/// Where a node's record is, and a summary of the subtree under it.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    /// 6 bits of slot, 21 of length, 37 of offset.
    at: u64,
    /// The segments that hold any of the subtree, so that cleaning can pass the rest by.
    segments: u64,
    pub(crate) subtree_bytes: u64,
}

impl Place {
    pub(crate) const MISSING: Self = Self { at: 0, segments: INCOMPLETE, subtree_bytes: 0 };

    /// Returns `None` if the offset or the length does not fit.
    pub(crate) fn new(slot: usize, offset: u64, length: usize, children: &[Self]) -> Option<Self> {
        if offset >= OFFSET_END || length >= LENGTH_END {
            return None;
        }
        let own = Self::of_leaf((slot as u64) << 58 | (length as u64) << 37 | offset);
        Some(children.iter().fold(own, |place, child| Self {
            at: place.at,
            segments: place.segments | child.segments,
            subtree_bytes: place.subtree_bytes + child.subtree_bytes,
        }))
    }

    /// Enough of a place to read its record, from [`Self::record`].
    pub(crate) fn of_record(at: u64, is_leaf: bool) -> Self {
        if is_leaf { Self::of_leaf(at) } else { Self { at, ..Self::default() } }
    }

    pub(crate) fn record(self) -> u64 {
        self.at
    }

    fn of_leaf(at: u64) -> Self {
        let place = Self { at, ..Self::default() };
        Self { at, segments: 1 << place.slot(), subtree_bytes: place.length() as u64 }
    }

    pub(crate) fn is_leaf(self) -> bool {
        self == Self::of_leaf(self.at)
    }

    pub(crate) fn is_incomplete(self) -> bool {
        self.segments & INCOMPLETE != 0
    }

    pub(crate) fn segments(self) -> u64 {
        self.segments & !INCOMPLETE
    }

    pub(crate) fn slot(self) -> usize {
        (self.at >> 58) as usize
    }

    pub(crate) fn length(self) -> usize {
        (self.at >> 37) as usize % LENGTH_END
    }

    pub(crate) fn offset(self) -> u64 {
        self.at % OFFSET_END
    }

    pub(super) fn is_just_before(self, next: Self) -> bool {
        self.slot() == next.slot() && self.offset() + self.length() as u64 == next.offset()
    }
}

pub(crate) enum Record {
    Branch(Position, [(Hash, Place); 2]),
    Leaf(OwnedLeaf),
}

impl Record {
    pub(crate) fn write_branch(position: Position, children: [(Hash, Place); 2], out: &mut Vec<u8>) {
        let start = out.len();
        wire::write_branch(position, out);
        for (hash, place) in children {
            out.extend_from_slice(&hash.0);
            out.extend_from_slice(&place.at.to_le_bytes());
            out.push(place.is_leaf().into());
            if !place.is_leaf() {
                out.extend_from_slice(&place.segments.to_le_bytes());
                out.extend_from_slice(&place.subtree_bytes.to_le_bytes());
            }
        }
        let checksum = crc32fast::hash(&out[start..]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }

    pub(crate) fn hash(&mut self) -> Hash {
        match self {
            Self::Branch(position, children) => hashing::branch(*position, children.map(|child| child.0)),
            Self::Leaf(leaf) => leaf.seal(),
        }
    }

    /// The caller must still check the node's hash.
    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let [tag] = reader.array().ok()?;
        if tag != tag::BRANCH {
            return reader.tip(tag).ok()?.to_leaf().map(Self::Leaf);
        }
        let (body, checksum) = bytes.split_last_chunk()?;
        if crc32fast::hash(body).to_le_bytes() != *checksum {
            return None;
        }
        let position = Position::new(u16::from_le_bytes(reader.array().ok()?))?;
        Some(Self::Branch(position, [read_child(&mut reader)?, read_child(&mut reader)?]))
    }
}

fn read_child(reader: &mut Reader) -> Option<(Hash, Place)> {
    let hash = Hash(reader.array().ok()?);
    let at = u64::from_le_bytes(reader.array().ok()?);
    if reader.array().ok()? == [1] {
        return Some((hash, Place::of_leaf(at)));
    }
    let mut number = || reader.array().ok().map(u64::from_le_bytes);
    Some((hash, Place { at, segments: number()?, subtree_bytes: number()? }))
}
