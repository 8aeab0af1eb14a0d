//! What the last part of a checkpoint does once all records are durable: it writes the manifest, and removes the files that
//! nothing needs any more.

use std::io;

use tess_crypto::Hash;
use tess_disk::Disk;
use tess_failpoints::probe;

use super::checkpoint::Goal;
use super::cleaning;
use super::manifest::{Manifest, SavedVersion, SegmentEntry};
use super::record::Place;
use super::repair::Repair;
use super::segments::{self, Segments};

/// Copies of what the store knows, which stands still while a part is out.
pub(super) struct Ending {
    pub(super) goal: Goal,
    pub(super) manifest: Manifest,
    pub(super) repair: Option<Repair>,
    /// The segments that must stay, though the manifest may not need them.
    pub(super) in_use: u64,
    /// How much this checkpoint was allowed to move.
    pub(super) moved_bytes_max: usize,
}

/// What the store knows from now on.
pub(super) struct Ended {
    pub(super) manifest: Manifest,
    pub(super) repair: Option<Repair>,
    /// Whether the manifest was written. It is not for old versions, nor while it would overwrite that of a damaged checkpoint.
    pub(super) has_manifest: bool,
    /// The segments that the next checkpoint should empty.
    pub(super) victims: u64,
}

impl Ending {
    /// `roots` are those of the goal.
    pub(super) fn write(
        self,
        disk: &dyn Disk,
        roots: &[(Hash, Place)],
        segments: &mut Segments,
    ) -> io::Result<Ended> {
        let Self { goal, mut manifest, mut repair, in_use, moved_bytes_max } = self;
        let (mut replaced, mut retired_by, is_version) =
            (Vec::new(), 0, matches!(goal, Goal::Version { .. }));
        match goal {
            Goal::Version { version, note, is_alone, .. } => {
                manifest.saved = Some(SavedVersion { version, note, root: roots.first().copied() });
                manifest.partial_tries.retain(|_| !is_alone);
                replaced.extend(repair.take().into_iter().flat_map(|repair| repair.files));
                retired_by = if is_alone { version } else { 0 };
            }
            Goal::PartialTries(tries) => {
                let entries =
                    roots.iter().zip(tries).map(|((hash, place), it)| (*hash, *place, it.fetched_bytes));
                manifest.partial_tries = entries.collect();
            }
            Goal::Spill(_) => return Ok(Ended { manifest, repair, has_manifest: false, victims: 0 }),
        }
        let mut needed = manifest.needed_segments() | in_use;
        if let Some(repair) = &repair {
            let found =
                manifest.segments.iter().filter(|entry| entry.number < repair.record.first_own_segment);
            needed = found.fold(needed, |needed, entry| needed | 1 << entry.slot);
        }
        let retired = segments.retire(needed, retired_by);
        probe!("pruning: a checkpoint removes segments", !retired.is_empty() && is_version);
        probe!("pruning: a download removes segments", !retired.is_empty() && !is_version);
        replaced.extend(retired.into_iter().map(segments::file_name));
        manifest.segments = (segments.live())
            .map(|(slot, segment)| SegmentEntry {
                slot: slot as u8,
                number: segment.number,
                bytes: segment.bytes,
            })
            .collect();
        if let Some(repair) = &mut repair {
            probe!("checkpoint: partial tries are saved beside a damaged checkpoint");
            repair.advance(&manifest).write(disk)?;
        } else {
            manifest.sequence += 1;
            replaced.retain(|name| name != manifest.file_name());
            manifest.write(disk)?;
        }
        replaced.iter().try_for_each(|name| disk.remove(name))?;

        // What a download has spilled would pass for garbage.
        let root = roots.first().filter(|_| is_version && manifest.partial_tries.is_empty());
        let victims =
            root.map_or(0, |(_, place)| cleaning::choose_victims(segments, *place, moved_bytes_max));
        Ok(Ended { manifest, has_manifest: repair.is_none(), repair, victims })
    }
}
