//! The file that makes a checkpoint count: `u32 format, Borsh body, hash of both`.
//!
//! Manifests take turns between two files, so a torn write leaves the one before.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_disk::{Disk, Unread};

use super::old_format::{OldManifest, OldSegment};
use super::place::Place;
use super::segments::{self, SegmentEntry};
use crate::{Error, VersionNumber};

/// Those before it are [read, and converted](super::old_format).
const FORMAT: u32 = 4;
pub(super) const FILE_NAMES: [&str; 2] = ["state-manifest-0", "state-manifest-1"];

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub(super) sequence: u64,
    pub(super) next_segment_number: u64,
    /// To each stream, ever.
    pub(super) appended_bytes: [u64; 2],
    pub(super) segments: Vec<SegmentEntry>,
    /// Those of the old format, and what the last checkpoint in that format had in them.
    pub(super) old_segments: Vec<OldSegment>,
    pub(super) old_live_bytes: u64,
    pub(super) saved: Option<SavedVersion>,
    /// The incomplete tries of a download, each with the bytes fetched for it.
    pub(super) partial_tries: Vec<(Hash, Place, u64)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedVersion {
    pub(super) version: VersionNumber,
    pub(super) note: Vec<u8>,
    pub(super) root: Option<(Hash, Place)>,
}

impl Manifest {
    pub(super) fn file_name(&self) -> &'static str {
        FILE_NAMES[(self.sequence % 2) as usize]
    }

    pub(super) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        write_checked(disk, self.file_name(), self)
    }

    /// A file that cannot be read is damaged, and is added to `unread`.
    pub(super) fn read(disk: &dyn Disk, name: &str, unread: &mut Vec<Unread>) -> Result<Self, Error> {
        read_checked::<Self, OldManifest>(disk, name, unread, |old| Ok(old.into()))
    }

    pub(super) fn saved_root(&self) -> Option<Place> {
        Some(self.saved.as_ref()?.root?.1)
    }

    pub(super) fn roots(&self) -> impl Iterator<Item = Place> {
        self.partial_tries.iter().map(|(_, place, _)| *place).chain(self.saved_root())
    }

    /// About what the records under its roots take. Partial tries share most of theirs.
    pub(super) fn estimated_bytes(&self) -> u64 {
        self.roots().map(Place::subtree_bytes).max().unwrap_or(0)
    }

    /// The number and the size of each segment.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        let old = self.old_segments.iter().map(|entry| (entry.number, entry.bytes));
        old.chain(self.segments.iter().map(|entry| (entry.number, entry.bytes)))
    }

    pub(super) fn segment_files(&self) -> impl Iterator<Item = String> {
        self.sizes().map(|(number, _)| segments::file_name(number))
    }
}

pub(super) fn write_checked(disk: &dyn Disk, name: &str, body: &impl BorshSerialize) -> io::Result<()> {
    let mut bytes = borsh::to_vec(&(FORMAT, body))?;
    bytes.extend(Hash::of(&bytes).0);
    let file = disk.open(name)?;
    // Writing to part of a sector makes the system read it first, which would fail on a bad one.
    file.truncate(0)?;
    file.write_at(0, &bytes)?;
    file.sync()
}

/// A body of an older format is read as an `Old`, and given to `from_old`.
pub(super) fn read_checked<T: BorshDeserialize, Old: BorshDeserialize>(
    disk: &dyn Disk,
    name: &str,
    unread: &mut Vec<Unread>,
    from_old: impl FnOnce(Old) -> Result<T, Error>,
) -> Result<T, Error> {
    let file = disk.open(name)?;
    // The manifest before this one is about to go.
    file.settle()?;
    let mut bytes = vec![0; file.size()? as usize];
    if let Err(error) = file.read_at(0, &mut bytes) {
        unread.push(Unread::new(name, file, 0, bytes.len(), &error));
        return Err(Error::Damaged(format!("{name} cannot be read: {error}")));
    }
    let garbled = || Error::Damaged(format!("{name} is torn or garbled"));
    let (content, hash) = bytes.split_last_chunk().ok_or_else(garbled)?;
    match content.split_first_chunk().filter(|_| Hash::of(content).0 == *hash) {
        Some((format, body)) => match u32::from_le_bytes(*format) {
            FORMAT => borsh::from_slice(body).map_err(|_| Error::Undecodable(name.into())),
            1..FORMAT => from_old(borsh::from_slice(body).map_err(|_| Error::Undecodable(name.into()))?),
            found => Err(Error::UnknownFormat { found, known: FORMAT }),
        },
        None => Err(garbled()),
    }
}
