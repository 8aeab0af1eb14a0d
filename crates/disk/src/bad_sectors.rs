//! Rule `disk.repaired`. Reading a log's segments around bad sectors, and remembering those that are no longer needed.
//!
//! An empty file named `repaired-SEGMENT-START-END` says that the log's owner has replaced whatever those bytes held. A name
//! is durable whole or not at all, and the segment itself is never touched.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Disk, File, Unread};

const MARK_PREFIX: &str = "repaired-";
const SECTOR_BYTES: usize = 4096;
/// The rest of a segment is left unread after so many bad sectors, since each can take seconds to fail.
const BAD_SECTORS_MAX: usize = 16;

/// Ranges of bytes, by the name of their segment.
type Ranges = BTreeMap<String, Vec<Range<u64>>>;

/// The parts of one log that could not be read.
#[derive(Default)]
pub(crate) struct BadSectors {
    repaired: Ranges,
    /// Found when the log was opened.
    unrepaired: Ranges,
}

impl BadSectors {
    /// `names` are all the disk's files, and those of this log's segments begin with `prefix`.
    pub(crate) fn open(disk: &dyn Disk, names: &[String], prefix: &str) -> io::Result<Self> {
        let mut found = Self::default();
        for name in names {
            match parse_mark(name).filter(|(segment, _)| segment.starts_with(prefix)) {
                Some((segment, range)) if names.contains(&segment) => {
                    found.repaired.entry(segment).or_default().push(range)
                }
                // A new segment may get the same name.
                Some(_) => disk.remove(name)?,
                None => {}
            }
        }
        Ok(found)
    }

    /// Returns a segment with zeros in place of what cannot be read, and those of its ranges that have not been repaired.
    /// Their sectors are added to `unread`.
    pub(crate) fn read(
        &self,
        name: &str,
        file: &Arc<dyn File>,
        unread: &mut Vec<Unread>,
    ) -> io::Result<(Bytes, Vec<Range<u64>>)> {
        let size = usize::try_from(file.size()?).map_err(io::Error::other)?;
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(size)?;
        bytes.resize(size, 0);
        if file.read_at(0, &mut bytes).is_ok() {
            return Ok((bytes.into(), Vec::new()));
        }
        bytes.fill(0);
        let is_repaired =
            |offset: &u64| self.repaired.get(name).into_iter().flatten().any(|it| it.contains(offset));
        let sectors = (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES));
        let bad = sectors.filter(|(offset, _)| !is_repaired(offset)).filter_map(|(offset, sector)| {
            let error = file.read_at(offset, sector).err()?;
            sector.fill(0);
            unread.push(Unread::new(name, file.clone(), offset, sector.len(), error));
            Some(offset..offset + sector.len() as u64)
        });
        let mut missing = Vec::<Range<u64>>::new();
        for (count, sector) in (1..=BAD_SECTORS_MAX).zip(bad) {
            let start =
                missing.pop_if(|last| last.end == sector.start).map_or(sector.start, |last| last.start);
            missing.push(start..if count == BAD_SECTORS_MAX { size as u64 } else { sector.end });
        }
        Ok((bytes.into(), missing))
    }

    /// Takes what [`Self::read`] has missed of a segment at the opening. Returns whether the segment has never had a bad sector.
    pub(crate) fn note_missing(&mut self, name: &str, missing: Vec<Range<u64>>) -> bool {
        self.unrepaired.extend((!missing.is_empty()).then(|| (name.into(), missing)));
        !self.unrepaired.contains_key(name) && !self.repaired.contains_key(name)
    }

    pub(crate) fn mark_repaired(&mut self, disk: &dyn Disk) -> io::Result<()> {
        for (segment, ranges) in std::mem::take(&mut self.unrepaired) {
            let repaired = self.repaired.entry(segment.clone()).or_default();
            for range in ranges {
                disk.open(&mark_name(&segment, &range))?;
                repaired.push(range);
            }
        }
        Ok(())
    }

    /// To be called once the segment has been removed.
    pub(crate) fn forget(&mut self, disk: &dyn Disk, segment: &str) -> io::Result<()> {
        self.unrepaired.remove(segment);
        self.repaired
            .remove(segment)
            .iter()
            .flatten()
            .try_for_each(|range| disk.remove(&mark_name(segment, range)))
    }
}

fn mark_name(segment: &str, range: &Range<u64>) -> String {
    format!("{MARK_PREFIX}{segment}-{}-{}", range.start, range.end)
}

fn parse_mark(name: &str) -> Option<(String, Range<u64>)> {
    let (rest, end) = name.strip_prefix(MARK_PREFIX)?.rsplit_once('-')?;
    let (segment, start) = rest.rsplit_once('-')?;
    Some((segment.into(), start.parse().ok()?..end.parse().ok()?))
}
