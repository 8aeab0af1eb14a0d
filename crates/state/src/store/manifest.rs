//! The file that makes a checkpoint count: `u32 format, Borsh body, hash of both`.
//!
//! Manifests take turns between two files, so a torn write leaves the one before.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_disk::{Disk, Unread};

use super::record::Place;
use super::segments;
use crate::{Error, VersionNumber};

/// Older formats differ only in their segments: 2 has no packed buckets, and 1 no links either.
const FORMAT: u32 = 3;
pub(super) const FILE_NAMES: [&str; 2] = ["state-manifest-0", "state-manifest-1"];

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub(super) sequence: u64,
    pub(super) next_segment_number: u64,
    pub(super) segments: Vec<SegmentEntry>,
    pub(super) saved: Option<SavedVersion>,
    /// The incomplete tries of a download, each with the bytes fetched for it.
    pub(super) partial_tries: Vec<(Hash, Place, u64)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentEntry {
    pub(super) slot: u8,
    pub(super) number: u64,
    pub(super) bytes: u64,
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

    /// The segments that hold any record under its roots.
    pub(super) fn needed_segments(&self) -> u64 {
        let roots = self.saved.iter().filter_map(|saved| Some(saved.root?.1));
        let roots = roots.chain(self.partial_tries.iter().map(|(_, place, _)| *place));
        roots.fold(0, |needed, place| needed | place.segments())
    }

    pub(super) fn segment_files(&self) -> impl Iterator<Item = String> {
        self.segments.iter().map(|entry| segments::file_name(entry.number))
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

/// A file that cannot be read is damaged, and is added to `unread`.
pub(super) fn read_checked<T: BorshDeserialize>(
    disk: &dyn Disk,
    name: &str,
    unread: &mut Vec<Unread>,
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
            1..=FORMAT => borsh::from_slice(body).map_err(|_| Error::Undecodable(name.into())),
            found => Err(Error::UnknownFormat { found, known: FORMAT }),
        },
        None => Err(garbled()),
    }
}
