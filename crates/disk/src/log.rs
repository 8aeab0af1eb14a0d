//! The write-ahead log: opaque records, in order, in files that are only ever appended to.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tess_failpoints::probe;

use crate::bad_sectors::BadSectors;
use crate::segment::{self, Encoder, Frame, VERSION};
use crate::segment_marks::{self, SegmentMarks};
use crate::{Disk, File, Unread};

/// The longest record that [`Log::append`] takes.
pub const RECORD_BYTES_MAX: usize = 4 << 20;

const SEGMENT_BYTES: u64 = 8 << 20;
pub(crate) const NAME_PREFIX: &str = "log-";
const TRANSIENT_SEGMENT_BYTES: u64 = 8 << 10;
const TRANSIENT_NAME_PREFIX: &str = "transient-";
/// Up to protocol version 15, this one file stood for the marks of all segments.
const OLD_MARK: &str = "has-voted";

pub struct Log {
    disk: Arc<dyn Disk>,
    prefix: &'static str,
    segment_bytes: u64,
    writer: u16,
    /// For each segment, the greatest height of its records.
    heights: BTreeMap<u64, u64>,
    /// Each segment stays open until it is pruned, so that it can be [written again](Self::replace_unlinked).
    files: BTreeMap<u64, Arc<dyn File>>,
    bad_sectors: BadSectors,
    /// The transient log has none.
    marks: Option<SegmentMarks>,
    /// What the next sync will write, and where.
    pending: Encoder,
    /// The segment being written; a new one has no file until its first sync.
    file: Option<Arc<dyn File>>,
    /// After a failed sync nobody knows what the file holds, and a second try can succeed falsely.
    failure: Option<(io::ErrorKind, String)>,
}

/// What a log held when it was opened. All of it is durable by now.
#[derive(Debug, Default)]
pub struct Recovered {
    /// In the order appended: all that was synced and not pruned, then perhaps the first few records
    /// that were not. They share their segment's buffer, so copy any that will be kept for long.
    pub records: Vec<Bytes>,
    /// Synced bytes no longer check, so records may be missing from anywhere. This is reported at
    /// every opening until the log is pruned past every height that it held at the last one.
    pub damaged: bool,
    /// The sectors that could not be read, unless they are [marked](Log::mark_repaired). They count as damage, but stay as they
    /// are, so a later opening may find their records.
    pub unread: Vec<Unread>,
    /// If synced segments have been removed or emptied from outside, how many of the records come before the last of those.
    /// This is reported at every opening until they are put back or [forgotten](Log::forget_missing).
    pub missing_after: Option<usize>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("cannot open the log: {0}")]
    Io(#[from] io::Error),
    #[error(
        "{name} is in log format {version}, but this release reads format {VERSION}. Nothing was changed. Run the release that wrote it"
    )]
    UnknownVersion { name: String, version: u16 },
}

impl Log {
    /// Reads the log, or starts an empty one, and cuts off any write that a power cut tore.
    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, Recovered), OpenError> {
        Self::open_named(disk, NAME_PREFIX, SEGMENT_BYTES)
    }

    /// The same for a second log with small segments, for records that are pruned soon after they are written.
    pub fn open_transient(disk: Arc<dyn Disk>) -> Result<(Self, Recovered), OpenError> {
        Self::open_named(disk, TRANSIENT_NAME_PREFIX, TRANSIENT_SEGMENT_BYTES)
    }

    fn open_named(
        disk: Arc<dyn Disk>,
        prefix: &'static str,
        segment_bytes: u64,
    ) -> Result<(Self, Recovered), OpenError> {
        let names = disk.list()?;
        let mut segments: Vec<u64> = names.iter().filter_map(|name| segment_named(prefix, name)).collect();
        segments.sort_unstable();
        let marks =
            (prefix == NAME_PREFIX).then(|| SegmentMarks::open(&*disk, &names, &segments)).transpose()?;
        let last_missing = marks.as_ref().and_then(SegmentMarks::last_missing);
        let mut log = Self {
            marks,
            bad_sectors: BadSectors::open(&*disk, &names, prefix)?,
            disk,
            prefix,
            segment_bytes,
            writer: 0,
            heights: BTreeMap::new(),
            files: BTreeMap::new(),
            pending: Encoder::at(0, 0),
            file: None,
            failure: None,
        };
        let mut recovered = Recovered { missing_after: last_missing.map(|_| 0), ..Recovered::default() };
        let mut damaged = Vec::new();
        for &segment in &segments {
            let before = recovered.records.len();
            let is_whole = log.recover(segment, Some(&segment) == segments.last(), &mut recovered)?;
            damaged.extend((!is_whole).then_some(segment));
            if recovered.records.len() > before {
                log.mark(segment)?;
            }
            if Some(segment) < last_missing {
                recovered.missing_after = Some(recovered.records.len());
            }
        }
        // No new segment takes the name of one that may be put back.
        if let Some(missing) = last_missing.filter(|missing| *missing >= log.pending.segment) {
            (log.pending, log.file) = (Encoder::at(missing.saturating_add(1), 0), None);
        }
        // What they lost may be of any height, and pruning them would erase the evidence.
        let greatest = log.heights.values().copied().max().unwrap_or(0);
        damaged.iter().for_each(|&segment| log.note_height(segment, greatest));
        recovered.damaged = !damaged.is_empty();
        probe!("log: synced records are found damaged", recovered.damaged);
        Ok((log, recovered))
    }

    /// Whether the disk holds a log, in whatever format.
    pub fn exists(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| segment_named(NAME_PREFIX, name).is_some()))
    }

    /// Names the protocol version that writes the records, in the header of each new segment.
    #[must_use]
    pub fn with_writer(self, writer: u16) -> Self {
        Self { writer, ..self }
    }

    /// The greatest [writer](Self::with_writer) that a segment names, or 0 if none does. `None` if no header can be read.
    pub fn writer(disk: &dyn Disk) -> io::Result<Option<u16>> {
        let writer = |name: &String| {
            segment_named(NAME_PREFIX, name)?;
            let mut header = [0; segment::HEADER_BYTES];
            disk.open(name).and_then(|file| file.read_at(0, &mut header)).ok()?;
            segment::version_and_writer(&header).map(|(_, writer)| writer)
        };
        Ok(disk.list()?.iter().filter_map(writer).max())
    }

    /// Whether the log should hold records.
    pub fn was_synced(&self) -> bool {
        self.marks.as_ref().is_some_and(|marks| !marks.is_empty())
    }

    /// Records durably that the [missing segments](Recovered::missing_after) have been made up for.
    pub fn forget_missing(&mut self) -> io::Result<()> {
        self.marks.iter_mut().try_for_each(|marks| marks.forget_missing(&*self.disk))
    }

    /// Removes both logs, unread. They must not be open.
    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        let names = disk.list()?;
        let named = |prefix| names.iter().filter(move |name| segment_named(prefix, name).is_some());
        let marks = named(segment_marks::NAME_PREFIX).chain(names.iter().filter(|name| *name == OLD_MARK));
        marks
            .chain(named(NAME_PREFIX))
            .chain(named(TRANSIENT_NAME_PREFIX))
            .try_for_each(|name| disk.remove(name))
    }

    /// Closes segments at this size rather than 8 MiB, so that a small simulation gets to prune.
    #[must_use]
    pub fn with_segment_bytes(self, segment_bytes: u64) -> Self {
        Self { segment_bytes, ..self }
    }

    /// Buffers a record, which matters until the log is pruned past `height`. One longer than
    /// [`RECORD_BYTES_MAX`] fails the log.
    pub fn append(&mut self, height: u64, record: &[u8]) {
        if record.len() > RECORD_BYTES_MAX {
            let reason = format!("a record of {} bytes is too long", record.len());
            self.failure.get_or_insert((io::ErrorKind::InvalidInput, reason));
        }
        if self.failure.is_none() {
            self.note_height(self.pending.segment, height);
            self.pending.record(height, record);
        }
    }

    /// Makes everything appended durable. Once this has failed, it always does.
    pub fn sync(&mut self) -> io::Result<()> {
        self.check_health()?;
        if self.pending.bytes.is_empty() {
            return Ok(());
        }
        self.pending.name_writer(self.writer);
        self.commit().inspect_err(|error| self.failure = Some((error.kind(), error.to_string())))
    }

    /// Reads back what has been synced and not pruned, a segment at a time. What cannot be read is left out, and
    /// added to `unread`.
    pub fn records(&self, unread: &mut Vec<Unread>) -> impl Iterator<Item = Bytes> {
        let written = self.heights.keys().filter(|it| **it < self.pending.segment || self.file.is_some());
        let frames = written.filter_map(|&segment| {
            let name = name_of(self.prefix, segment);
            let bytes = self.disk.open(&name).and_then(|file| self.bad_sectors.read(&name, &file, unread));
            let (bytes, _) = bytes.map_err(|error| unread.push(Unread::unopened(&name, error))).ok()?;
            Some(segment::decode(segment, &bytes))
        });
        frames.flatten().filter_map(|(_, frame)| match frame {
            Frame::Record { body, .. } => Some(body),
            _ => None,
        })
    }

    /// Records durably that what [`Recovered::unread`] held has been replaced, so that no later opening reports those sectors.
    pub fn mark_repaired(&mut self) -> io::Result<()> {
        self.bad_sectors.mark_repaired(&*self.disk)
    }

    /// Removes the closed segments whose records are all below this height.
    pub fn prune(&mut self, below: u64) -> io::Result<()> {
        self.check_health()?;
        let closed = self.heights.range(..self.pending.segment);
        let spent: Vec<u64> =
            closed.filter(|&(_, &height)| height < below).map(|(&segment, _)| segment).collect();
        for segment in spent {
            probe!("pruning: a segment of the log is removed");
            let name = name_of(self.prefix, segment);
            self.marks.iter_mut().try_for_each(|marks| marks.remove(&*self.disk, segment))?;
            remove_if_there(&*self.disk, &name)?;
            self.files.remove(&segment);
            self.heights.remove(&segment);
            self.bad_sectors.forget(&*self.disk, &name)?;
        }
        Ok(())
    }

    fn commit(&mut self) -> io::Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => self.disk.open(&name_of(self.prefix, self.pending.segment))?,
        };
        self.files.insert(self.pending.segment, file.clone());
        let full = self.pending.end() >= self.segment_bytes;
        if full {
            self.pending.close();
        }
        self.write_pending(&*file)?;
        file.sync()?;
        self.mark(self.pending.segment)?;
        // Nobody waits for the seal to be durable: it is evidence, not data.
        self.pending.seal();
        self.write_pending(&*file)?;
        self.continue_after(file, full);
        self.replace_unlinked()
    }

    fn mark(&mut self, segment: u64) -> io::Result<()> {
        self.marks.iter_mut().try_for_each(|marks| marks.add(&*self.disk, segment))
    }

    /// Writes again the segments that were removed from outside, as by a job that clears old logs. Such a job takes the oldest or
    /// the newest, so only those two are looked at after every sync.
    fn replace_unlinked(&mut self) -> io::Result<()> {
        let ends = [self.files.values().next(), self.files.values().next_back()];
        if ends.into_iter().flatten().all(|file| matches!(file.is_unlinked(), Ok(false))) {
            return Ok(());
        }
        // The newest comes first, since it has the latest votes.
        for (&segment, file) in self.files.iter_mut().rev() {
            if file.is_unlinked()? {
                let mut bytes = vec![0; file.size()? as usize];
                file.read_at(0, &mut bytes)?;
                *file = self.disk.open(&name_of(self.prefix, segment))?;
                file.write_at(0, &bytes)?;
                file.truncate(bytes.len() as u64)?;
                file.sync()?;
            }
        }
        self.file = self.files.get(&self.pending.segment).cloned();
        Ok(())
    }

    fn write_pending(&mut self, file: &dyn File) -> io::Result<()> {
        file.write_at(self.pending.offset, &self.pending.bytes)?;
        self.pending.offset = self.pending.end();
        self.pending.bytes.clear();
        Ok(())
    }

    fn continue_after(&mut self, file: Arc<dyn File>, closed: bool) {
        if closed {
            file.shelve();
            self.pending = Encoder::at(self.pending.segment + 1, 0);
        } else {
            self.file = Some(file);
        }
    }

    /// Returns whether all that the segment had synced is still there.
    fn recover(&mut self, segment: u64, is_last: bool, found: &mut Recovered) -> Result<bool, OpenError> {
        let name = name_of(self.prefix, segment);
        let file = self.disk.open(&name)?;
        self.files.insert(segment, file.clone());
        if is_last {
            file.settle()?;
        }
        let (bytes, missing) = self.bad_sectors.read(&name, &file, &mut found.unread)?;
        let is_read = self.bad_sectors.note_missing(&name, missing);
        // The end of a segment that was not all read cannot be told from a torn write. So it is left as it is, and another is begun.
        self.pending = Encoder::at(segment.saturating_add(1), 0);
        let is_last = is_last && is_read;
        if let Some(version) = segment::version(&bytes).filter(|&version| version != VERSION) {
            return Err(OpenError::UnknownVersion { name, version });
        }
        let mut frames = segment::decode(segment, &bytes);

        // A segment is synced up to its last seal, or up to its close if it has a successor. A gap
        // after that is a torn write, and what follows the gap was never promised to anyone.
        let proof = if is_last { Frame::Seal } else { Frame::Close };
        let synced = frames.iter().rposition(|(_, frame)| *frame == proof);
        let synced = synced.unwrap_or(if is_last { 0 } else { frames.len() });
        let tear = (synced..frames.len()).find(|&index| frames[index].1 == Frame::Gap);
        let end = tear.map_or(bytes.len(), |index| frames[index].0) as u64;
        frames.truncate(tear.unwrap_or(frames.len()));

        let holds = |wanted| frames.iter().any(|(_, frame)| *frame == wanted);
        let closed = holds(Frame::Close);
        let is_whole = is_read && !holds(Frame::Gap) && (closed || is_last);

        if is_last {
            probe!("log: a torn tail is cut off", tear.is_some());
            file.truncate(end)?;
            file.sync()?;
            self.pending = Encoder::at(segment, end);
            if frames.last().is_some_and(|(_, frame)| *frame != Frame::Seal) {
                probe!("log: a tail without a seal is kept");
                self.pending.seal();
                self.write_pending(&*file)?;
            }
            self.continue_after(file, closed);
        }

        self.note_height(segment, 0);
        for (_, frame) in frames {
            if let Frame::Record { height, body } = frame {
                self.note_height(segment, height);
                found.records.push(body);
            }
        }
        Ok(is_whole)
    }

    fn note_height(&mut self, segment: u64, height: u64) {
        let greatest = self.heights.entry(segment).or_default();
        *greatest = height.max(*greatest);
    }

    fn check_health(&self) -> io::Result<()> {
        match &self.failure {
            None => Ok(()),
            Some((kind, reason)) => Err(io::Error::new(*kind, format!("the log has failed: {reason}"))),
        }
    }
}

pub(crate) fn remove_if_there(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(crate) fn name_of(prefix: &str, segment: u64) -> String {
    format!("{prefix}{segment:012}")
}

pub(crate) fn segment_named(prefix: &str, name: &str) -> Option<u64> {
    let segment = name.strip_prefix(prefix)?.parse().ok()?;
    (name == name_of(prefix, segment)).then_some(segment)
}
