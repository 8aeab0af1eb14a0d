//! Which segments a log should have. Without this, a log that has lost its newest files would pass for an older one.
//!
//! A segment's mark is an empty file, whose name no job that clears logs will match. It is created after the segment's first sync
//! and before that is reported, and is removed before the segment. So no crash leaves a mark without its segment.

use std::collections::BTreeSet;
use std::io;

use crate::Disk;
use crate::log::{self, name_of, remove_if_there, segment_named};

pub(crate) const NAME_PREFIX: &str = "has-voted-";

pub(crate) struct SegmentMarks {
    marked: BTreeSet<u64>,
    /// Those of them whose files were gone or empty at the opening.
    missing: BTreeSet<u64>,
}

impl SegmentMarks {
    pub(crate) fn open(disk: &dyn Disk, names: &[String], segments: &[u64]) -> io::Result<Self> {
        let marked = BTreeSet::from_iter(names.iter().filter_map(|name| segment_named(NAME_PREFIX, name)));
        let mut missing = BTreeSet::new();
        for &segment in &marked {
            if !segments.contains(&segment) || disk.open(&name_of(log::NAME_PREFIX, segment))?.size()? == 0 {
                missing.insert(segment);
            }
        }
        Ok(Self { marked, missing })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.marked.is_empty()
    }

    pub(crate) fn last_missing(&self) -> Option<u64> {
        self.missing.last().copied()
    }

    pub(crate) fn add(&mut self, disk: &dyn Disk, segment: u64) -> io::Result<()> {
        if !self.marked.contains(&segment) {
            disk.open(&name_of(NAME_PREFIX, segment))?;
            self.marked.insert(segment);
        }
        Ok(())
    }

    /// A missing segment keeps its mark, since its records may have been of any height.
    pub(crate) fn remove(&mut self, disk: &dyn Disk, segment: u64) -> io::Result<()> {
        if !self.missing.contains(&segment) {
            remove_if_there(disk, &name_of(NAME_PREFIX, segment))?;
            self.marked.remove(&segment);
        }
        Ok(())
    }

    pub(crate) fn forget_missing(&mut self, disk: &dyn Disk) -> io::Result<()> {
        while let Some(segment) = self.missing.pop_first() {
            self.remove(disk, segment)?;
        }
        Ok(())
    }
}
