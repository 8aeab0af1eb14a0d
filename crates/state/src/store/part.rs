//! The half of a checkpoint that waits for the disk, away from the state's thread.

use std::sync::Arc;
use std::{fmt, io};

use tess_disk::{Disk, File};

use super::cleaning;
use super::manifest::Manifest;
use super::repair::RepairRecord;
use super::segments::{self, Segments};

/// One part of a checkpoint. Write it, and hand the result to [`crate::State::checkpointed`].
#[must_use]
pub struct Checkpoint {
    pub(super) disk: Arc<dyn Disk>,
    /// It must be durable before a segment is begun beside a damaged checkpoint.
    pub(super) first_repair_record: Option<Box<RepairRecord>>,
    pub(super) segments: Segments,
    pub(super) appends: Vec<Append>,
    pub(super) moved_bytes_max: usize,
    pub(super) ending: Option<Box<Ending>>,
}

/// The records that a part adds to one segment.
pub(super) struct Append {
    pub(super) slot: usize,
    pub(super) offset: u64,
    pub(super) records: Vec<u8>,
}

/// What the last part does besides.
pub(super) struct Ending {
    /// Absent for old versions, and for a download's drafts while a manifest would overwrite that of a damaged checkpoint.
    pub(super) manifest: Option<Manifest>,
    /// Stands in for the manifest in the latter case.
    pub(super) repair_record: Option<RepairRecord>,
    /// The files that nothing needs once the manifest is written.
    pub(super) replaced: Vec<String>,
}

/// Proof that a [`Checkpoint`] is on disk.
#[must_use]
pub struct Written {
    /// By their slots.
    pub(super) files: Vec<(usize, Arc<dyn File>)>,
    /// From the last part: the segments that the next checkpoint should empty.
    pub(super) victims: Option<u64>,
}

impl Checkpoint {
    /// Whether this part replaces the last checkpoint's manifest, and any that was passed over.
    pub fn writes_manifest(&self) -> bool {
        self.ending.as_ref().is_some_and(|ending| ending.manifest.is_some())
    }

    /// Writes and syncs. After a failure the state can take no more checkpoints.
    pub fn write(mut self) -> io::Result<Written> {
        self.first_repair_record.iter().try_for_each(|record| record.write(&*self.disk))?;
        let mut files = Vec::new();
        for Append { slot, offset, records } in &self.appends {
            let segment = self.segments.slots[*slot].as_mut().expect("a part has its segments");
            let file = match &segment.file {
                Some(file) => file.clone(),
                None => segment.file.insert(self.disk.open(&segments::file_name(segment.number))?).clone(),
            };
            if !records.is_empty() {
                file.write_at(*offset, records)?;
                file.sync()?;
            }
            files.push((*slot, file));
        }
        let Some(ending) = self.ending else {
            return Ok(Written { files, victims: None });
        };
        ending.manifest.iter().try_for_each(|manifest| manifest.write(&*self.disk))?;
        ending.repair_record.iter().try_for_each(|record| record.write(&*self.disk))?;
        ending.replaced.iter().try_for_each(|name| self.disk.remove(name))?;
        // What a download has spilled would pass for garbage.
        let alone = ending.manifest.filter(|manifest| manifest.drafts.is_empty());
        let root = alone.and_then(|manifest| manifest.saved?.root);
        let victims = root
            .map_or(0, |(_, place)| cleaning::choose_victims(&self.segments, place, self.moved_bytes_max));
        Ok(Written { files, victims: Some(victims) })
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Checkpoint({} bytes)",
            self.appends.iter().map(|append| append.records.len()).sum::<usize>()
        )
    }
}

impl fmt::Debug for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Written")
    }
}
