//! Reading formats 1 to 3, which had a record for each node. Nothing writes them any more.
//!
//! A twig's entry can name such a node, so an old store is used as it is, and [converted](super::conversion) bit by bit.
//!
//! A record is named by 6 bits of *slot*, which stands for a segment, 21 of length and 37 of offset. A leaf's is as in a page. A
//! branch's has its children and a CRC, and may go on with *links*: each is the parent of what comes before it.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use super::manifest::{Manifest, SavedVersion};
use super::place::{Place, Stored};
use super::record::Record;
use crate::position::Position;
use crate::wire::{Reader, tag};
use crate::{VersionNumber, hashing};

const OFFSET_BITS: u32 = 37;
const LENGTH_BITS: u32 = 21;
/// A link's tag has this bit. Its lowest is the side of the child before it, and the next says that the other is a leaf.
const LINK: u8 = 0x10;

pub(super) fn slot(record: u64) -> u8 {
    (record >> (OFFSET_BITS + LENGTH_BITS)) as u8
}

pub(super) fn offset(record: u64) -> u64 {
    record % (1 << OFFSET_BITS)
}

pub(super) fn length(record: u64) -> usize {
    (record >> OFFSET_BITS) as usize % (1 << LENGTH_BITS)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct OldSegment {
    pub(super) slot: u8,
    pub(super) number: u64,
    pub(super) bytes: u64,
}

#[derive(BorshDeserialize)]
struct OldPlace {
    record: u64,
    /// The slots that hold any of the subtree, as bits.
    slots: u64,
    subtree_bytes: u64,
}

#[derive(BorshDeserialize)]
pub(super) struct OldManifest {
    sequence: u64,
    next_segment_number: u64,
    segments: Vec<OldSegment>,
    saved: Option<OldVersion>,
    /// A download begins again.
    _partial_tries: Vec<(Hash, OldPlace, u64)>,
}

#[derive(BorshDeserialize)]
struct OldVersion {
    version: VersionNumber,
    note: Vec<u8>,
    root: Option<(Hash, OldPlace)>,
}

impl From<OldManifest> for Manifest {
    fn from(old: OldManifest) -> Self {
        let old_root = old.saved.as_ref().and_then(|saved| saved.root.as_ref());
        let root = old_root.map(|(hash, OldPlace { record, slots, subtree_bytes })| {
            (
                *hash,
                Place::old(*record, *slots == 1 << slot(*record) && *subtree_bytes == length(*record) as u64),
            )
        });
        Self {
            sequence: old.sequence,
            next_segment_number: old.next_segment_number,
            old_segments: old.segments,
            old_live_bytes: old_root.map_or(0, |(_, place)| place.subtree_bytes),
            saved: old.saved.map(|OldVersion { version, note, .. }| SavedVersion { version, note, root }),
            ..Self::default()
        }
    }
}

/// The caller must still check the node's hash.
pub(super) fn read(bytes: &[u8], place: Place) -> Option<Record> {
    if bytes.first() == Some(&tag::BRANCH) {
        Some(read_branch(bytes, place)?.0)
    } else {
        Record::read_leaf(bytes)
    }
}

/// It also returns what the branch's subtree takes.
pub(super) fn read_branch(bytes: &[u8], place: Place) -> Option<(Record, u64)> {
    let (reader, mut size) = (&mut Reader(bytes.strip_prefix(&[tag::BRANCH])?), bytes.len() as u64);
    let mut position = read_position(reader)?;
    let mut children = [read_child(reader, &mut size)?, read_child(reader, &mut size)?];
    read_checksum(bytes, reader)?;
    while let (link, Ok([tag])) = (reader.0, reader.array()) {
        let shorter = place.old_record() - ((link.len() as u64) << OFFSET_BITS);
        let child = (hashing::branch(position, children.map(|it| it.0)), Place::old(shorter, false));
        position = read_position(reader)?;
        let (hash, record) = (Hash(reader.array().ok()?), u64::from_le_bytes(reader.array().ok()?));
        size = size.saturating_add(read_size::<4>(reader, record, tag & 2 != 0)?);
        read_checksum(link, reader).filter(|()| tag & !3 == LINK)?;
        let other = (hash, Place::old(record, tag & 2 != 0));
        children = if tag & 1 == 0 { [child, other] } else { [other, child] };
    }
    Some((Record::Branch(position, children.map(|(hash, place)| (hash, Stored::At(place)))), size))
}

/// Checks what has been read of `bytes` against the checksum that comes next.
fn read_checksum(bytes: &[u8], reader: &mut Reader) -> Option<()> {
    let checksum = crc32fast::hash(&bytes[..bytes.len() - reader.0.len()]);
    (reader.array().ok()? == checksum.to_le_bytes()).then_some(())
}

fn read_position(reader: &mut Reader) -> Option<Position> {
    Position::new(u16::from_le_bytes(reader.array().ok()?))
}

/// Adds what its subtree takes to `size`.
fn read_child(reader: &mut Reader, size: &mut u64) -> Option<(Hash, Place)> {
    let (hash, record) = (Hash(reader.array().ok()?), u64::from_le_bytes(reader.array().ok()?));
    let is_leaf = reader.array().ok()? == [1];
    *size = size.saturating_add(read_size::<8>(reader, record, is_leaf)?);
    Some((hash, Place::old(record, is_leaf)))
}

/// A child that is a branch is followed by its slots, and the size of its subtree in `N` bytes.
fn read_size<const N: usize>(reader: &mut Reader, record: u64, is_leaf: bool) -> Option<u64> {
    if is_leaf {
        return Some(length(record) as u64);
    }
    reader.array::<8>().ok()?;
    Some(reader.array::<N>().ok()?.iter().rev().fold(0, |size, byte| size << 8 | u64::from(*byte)))
}
