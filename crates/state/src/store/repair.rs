//! Writing beside a checkpoint that could not be opened.
//!
//! Its files may be the last copy of most of the state, so they stay as they are until a version has been saved. A
//! manifest would overwrite one of them. Meanwhile a *repair record* therefore stands in for the manifest, so that a
//! download outlives a restart. It also says which segments were begun after the damage was found, so that those of an
//! unfinished checkpoint can be told from the damaged one's, and removed.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_disk::Disk;

use super::manifest::{self, Manifest};
use super::old_format::OldManifest;
use crate::Error;

/// Records take turns between two files, as manifests do.
pub(super) const FILE_NAMES: [&str; 2] = ["state-repair-0", "state-repair-1"];

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RepairRecord {
    pub(super) sequence: u64,
    /// The sequence of the sound manifest that was opened in place of the damaged one. The record is void if another opens.
    pub(super) base: Option<u64>,
    /// The segments with lower numbers were there when the damage was found.
    pub(super) first_own_segment: u64,
    pub(super) manifest: Manifest,
}

impl RepairRecord {
    pub(super) fn file_name(&self) -> &'static str {
        FILE_NAMES[(self.sequence % 2) as usize]
    }

    pub(super) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        manifest::write_checked(disk, self.file_name(), self)
    }

    /// The newest record that is whole, and is of this `base`.
    pub(super) fn find(disk: &dyn Disk, names: &[String], base: Option<u64>) -> Result<Option<Self>, Error> {
        let mut records = Vec::new();
        for name in names.iter().filter(|name| FILE_NAMES.contains(&name.as_str())) {
            // A record names only what can be fetched again, so one that cannot be read is not tried again.
            let from_old = |(sequence, base, first_own_segment, old): (_, _, _, OldManifest)| {
                Ok(Self { sequence, base, first_own_segment, manifest: old.into() })
            };
            match manifest::read_checked(disk, name, &mut Vec::new(), from_old) {
                Ok(record) => records.push(record),
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(records.into_iter().filter(|record| record.base == base).max_by_key(|record| record.sequence))
    }
}

/// Lasts from an opening that finds damage until the next version is saved.
#[derive(Clone)]
pub(super) struct Repair {
    /// The last that was written, or is being written.
    pub(super) record: RepairRecord,
    pub(super) is_recorded: bool,
    /// The records, and then the files of the damaged checkpoint. The next saved version removes them in this order, so
    /// no record is left by the time that anything depends on that version.
    pub(super) files: Vec<String>,
}

impl Repair {
    /// The record to write next.
    pub(super) fn advance(&mut self, manifest: &Manifest) -> RepairRecord {
        self.record.sequence += 1;
        (self.record.manifest, self.is_recorded) = (manifest.clone(), true);
        let name = self.record.file_name().to_string();
        if !self.files.contains(&name) {
            self.files.insert(0, name);
        }
        self.record.clone()
    }
}
