//! One node on disk.
//!
//! A leaf is written as in a witness, or [packed](packing) if that is shorter, and its hash is its checksum. A branch also has the places
//! of its children, which no hash covers, so it ends with a CRC.
//!
//! A branch that is written straight after one of its children is a *link*: it leaves that child out, and its record takes in
//! the child's. A reader works the child's hash and place out from there. So a changed path takes half the bytes, and each record
//! can still be read and checked by itself.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use super::packing;
use crate::hashing;
use crate::leaf::{Leaf, OwnedLeaf};
use crate::position::Position;
use crate::wire::{self, Reader, Tip, tag};

/// How many segments there can be at once. Sets of them are the low bits of a `u64`.
pub(crate) const SLOTS: usize = 63;
/// In a set of segments: part of the subtree has not been downloaded yet.
const INCOMPLETE: u64 = 1 << SLOTS;

/// Every record begins below this offset of its segment.
pub(super) const OFFSET_END: u64 = 1 << 37;
const LENGTH_END: usize = 1 << 21;

/// The tag, the position, two children that are branches, and the checksum.
pub(super) const BRANCH_BYTES_MAX: usize = 3 + 2 * 57 + 4;

/// A link's tag has this bit. Its lowest is the side of the child that it leaves out, and the next says that the other is a leaf.
const LINK: u8 = 0x10;
/// No link is added to a record this long. A read hashes all of it, and damage anywhere in it loses all that is under its top.
const LINKED_BYTES_MAX: usize = 512;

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

    /// The place of a link of `length` bytes that follows this record.
    fn linked(self, length: usize, other_child: Self) -> Option<Self> {
        let place = Self::new(self.slot(), self.offset(), self.length() + length, &[self, other_child])?;
        Some(Self { subtree_bytes: place.subtree_bytes - self.length() as u64, ..place })
    }

    /// Enough of a place to read its record, from [`Self::record`].
    pub(crate) fn of_record(at: u64, is_leaf: bool) -> Self {
        if is_leaf { Self::of_leaf(at) } else { Self { at, ..Self::default() } }
    }

    pub(crate) fn to_words(self) -> [u64; 3] {
        [self.at, self.segments, self.subtree_bytes]
    }

    pub(crate) fn from_words([at, segments, subtree_bytes]: [u64; 3]) -> Self {
        Self { at, segments, subtree_bytes }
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

    pub(super) fn end(self) -> u64 {
        self.offset() + self.length() as u64
    }

    /// About how many of the record's bytes are not those of a child's.
    pub(super) fn own_bytes(self) -> usize {
        if self.is_leaf() || self.length() <= BRANCH_BYTES_MAX { self.length() } else { BRANCH_BYTES_MAX / 2 }
    }

    fn ends_at(self, (slot, offset): (usize, u64)) -> bool {
        self.slot() == slot && self.end() == offset
    }

    /// Whether nothing lies between this node's bytes and its parent's own.
    pub(super) fn is_just_before(self, parent: Self) -> bool {
        let start = (parent.slot(), parent.offset());
        self.ends_at(start) || (self.slot(), self.offset()) == start
    }
}

pub(crate) enum Record {
    Branch(Position, [(Hash, Place); 2]),
    Leaf(OwnedLeaf),
}

impl Record {
    /// Appends a branch that will lie at this offset of this slot's segment, and returns its place if that can be named.
    pub(crate) fn write_branch(
        at @ (slot, offset): (usize, u64),
        position: Position,
        children: &[(Hash, Place); 2],
        out: &mut Vec<u8>,
    ) -> Option<Place> {
        let start = out.len();
        for side in 0..2 {
            let ((_, child), (hash, other)) = (&children[side], &children[1 - side]);
            if child.ends_at(at)
                && !child.is_leaf()
                && (1..LINKED_BYTES_MAX).contains(&child.length())
                && let Ok(subtree_bytes) = u32::try_from(other.subtree_bytes)
            {
                out.push(LINK | u8::from(other.is_leaf()) << 1 | side as u8);
                out.extend_from_slice(&position.number().to_le_bytes());
                out.extend_from_slice(&hash.0);
                out.extend_from_slice(&other.at.to_le_bytes());
                if !other.is_leaf() {
                    out.extend_from_slice(&other.segments.to_le_bytes());
                    out.extend_from_slice(&subtree_bytes.to_le_bytes());
                }
                write_checksum(start, out);
                return child.linked(out.len() - start, *other);
            }
        }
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
        write_checksum(start, out);
        Place::new(slot, offset, out.len() - start, &[children[0].1, children[1].1])
    }

    /// The same for a leaf.
    pub(crate) fn write_leaf(
        (slot, offset): (usize, u64),
        leaf: Leaf,
        may_pack: bool,
        out: &mut Vec<u8>,
    ) -> Option<Place> {
        let start = out.len();
        if let Some(run) = leaf.run().filter(|_| may_pack) {
            packing::pack(run, out);
            if out.len() - start <= run.len() {
                return Place::new(slot, offset, out.len() - start, &[]);
            }
            out.truncate(start);
        }
        Tip::whole(leaf).write(out);
        Place::new(slot, offset, out.len() - start, &[])
    }

    pub(crate) fn hash(&mut self) -> Hash {
        match self {
            Self::Branch(position, children) => hashing::branch(*position, children.map(|child| child.0)),
            Self::Leaf(leaf) => leaf.seal(),
        }
    }

    /// The caller must still check the node's hash.
    pub(crate) fn read(bytes: &[u8], place: Place) -> Option<Self> {
        let reader = &mut Reader(bytes);
        let [tag] = reader.array().ok()?;
        if tag == packing::TAG {
            return packing::unpack(reader.0).map(Self::Leaf);
        }
        if tag != tag::BRANCH {
            return reader.tip(tag).ok()?.to_leaf().map(Self::Leaf);
        }
        let (mut position, mut children) =
            (read_position(reader)?, [read_child(reader)?, read_child(reader)?]);
        let length = read_checksum(bytes, reader)?;
        let mut top = Place::new(place.slot(), place.offset(), length, &[children[0].1, children[1].1])?;
        while let (link, Ok([tag])) = (reader.0, reader.array()) {
            let child = (hashing::branch(position, [children[0].0, children[1].0]), top);
            position = read_position(reader)?;
            let hash = Hash(reader.array().ok()?);
            let mut other = Place::of_leaf(u64::from_le_bytes(reader.array().ok()?));
            if tag & 2 == 0 {
                other.segments = u64::from_le_bytes(reader.array().ok()?);
                other.subtree_bytes = u32::from_le_bytes(reader.array().ok()?).into();
            }
            top = top.linked(read_checksum(link, reader).filter(|_| tag & !3 == LINK)?, other)?;
            children = if tag & 1 == 0 { [child, (hash, other)] } else { [(hash, other), child] };
        }
        Some(Self::Branch(position, children))
    }
}

fn write_checksum(start: usize, out: &mut Vec<u8>) {
    let checksum = crc32fast::hash(&out[start..]);
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// Checks what has been read of `bytes` against the checksum that comes next, and returns the length of both.
fn read_checksum(bytes: &[u8], reader: &mut Reader) -> Option<usize> {
    let checksum = crc32fast::hash(&bytes[..bytes.len() - reader.0.len()]);
    (reader.array().ok()? == checksum.to_le_bytes()).then_some(bytes.len() - reader.0.len())
}

fn read_position(reader: &mut Reader) -> Option<Position> {
    Position::new(u16::from_le_bytes(reader.array().ok()?))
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
