//! What the last part of a checkpoint does once all records are durable: it writes the manifest, and removes the files that
//! nothing needs any more.

use std::io;

use tess_crypto::Hash;
use tess_disk::Disk;
use tess_failpoints::probe;

use super::checkpoint::Goal;
use super::manifest::{Manifest, SavedVersion};
use super::place::Place;
use super::repair::Repair;
use super::segments::{self, Segments};

/// Copies of what the store knows.
pub(super) struct Ending {
    pub(super) goal: Goal,
    pub(super) manifest: Manifest,
    pub(super) repair: Option<Repair>,
    /// The numbers of the segments that the cleaner had replaced when the part was begun.
    pub(super) replaced: Vec<u64>,
}

/// What the store knows from now on.
pub(super) struct Ended {
    pub(super) manifest: Manifest,
    pub(super) repair: Option<Repair>,
    /// Whether the manifest was written. It is not for old versions, nor while it would overwrite that of a damaged checkpoint.
    pub(super) has_manifest: bool,
    /// How many of the replaced segments have been removed.
    pub(super) removed: usize,
}

impl Ending {
    /// `roots` are those of the goal.
    pub(super) fn write(
        self,
        disk: &dyn Disk,
        roots: &[(Hash, Place)],
        segments: &Segments,
    ) -> io::Result<Ended> {
        let Self { goal, mut manifest, mut repair, replaced } = self;
        let mut unneeded = Vec::new();
        match goal {
            Goal::Version { version, note, is_alone, .. } => {
                manifest.saved = Some(SavedVersion { version, note, root: roots.first().copied() });
                manifest.partial_tries.retain(|_| !is_alone);
                unneeded.extend(repair.take().into_iter().flat_map(|repair| repair.files));
            }
            Goal::PartialTries(tries) => {
                let entries =
                    roots.iter().zip(tries).map(|((hash, place), it)| (*hash, *place, it.fetched_bytes));
                manifest.partial_tries = entries.collect();
            }
            Goal::Files => {}
            Goal::Spill(_) => return Ok(Ended { manifest, repair, has_manifest: false, removed: 0 }),
        }
        probe!("pruning: a checkpoint removes segments", !replaced.is_empty());
        unneeded.extend(replaced.iter().copied().map(segments::file_name));
        segments.describe(&mut manifest);
        if let Some(repair) = &mut repair {
            probe!("checkpoint: partial tries are saved beside a damaged checkpoint");
            repair.advance(&manifest).write(disk)?;
        } else {
            manifest.sequence += 1;
            unneeded.retain(|name| name != manifest.file_name());
            manifest.write(disk)?;
        }
        unneeded.iter().try_for_each(|name| disk.remove(name))?;
        Ok(Ended { manifest, has_manifest: repair.is_none(), repair, removed: replaced.len() })
    }
}
