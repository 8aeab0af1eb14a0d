//! Choosing the segments with most garbage, and copying their live records to new ones.
//!
//! Records keep their addresses, so this changes no twig and no node in memory.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tess_disk::{Disk, File};

use super::directory::Directory;
use super::place::{Address, Stream};
use super::segments::{self, SYNC_BYTES, Segment, SegmentEntry, Segments};
use super::space::Space;

/// A segment that is fuller than this is not worth copying, on a disk with room, on a tight one, and on one that overflows.
const LIVE_PERCENT_MAX: u64 = 75;
const TIGHT_LIVE_PERCENT_MAX: u64 = 90;
const LAST_LIVE_PERCENT_MAX: u64 = 97;
/// A segment is merged with its neighbours if it has less than this fraction of a full one, or if there are too many.
const SMALL_DIVISOR: u64 = 8;
/// One read takes about so much.
const READ_BYTES: u64 = 1 << 20;
/// Garbage between two live records is read with them, unless there is more of it than this.
const GAP_BYTES_MAX: u64 = 32 << 10;

/// Returns runs of neighbouring segments, by their order, each of which is to become one. `live_bytes` are estimates.
pub(super) fn choose(
    segments: &Segments,
    live_bytes: &[u64],
    space: Space,
    may_clean: impl Fn(&SegmentEntry) -> bool,
) -> Vec<Range<usize>> {
    let entry = |at: usize| &segments.list[at].entry;
    let live = |at: usize| live_bytes[at].min(entry(at).bytes);
    let all = 0..segments.list.len();
    let mut by_garbage = Vec::from_iter(all.clone().filter(|at| may_clean(entry(*at))));
    by_garbage.sort_by_key(|at| live(*at) * 1024 / entry(*at).bytes.max(1));
    let all_live = all.clone().map(live).sum();
    let space = Space { live_bytes: all_live, garbage_bytes: segments.bytes() - all_live, ..space };
    let allowed_bytes = all_live + space.garbage_bytes_max();
    let percent_max = match (space.overflows(), space.is_tight()) {
        (true, _) => LAST_LIVE_PERCENT_MAX,
        (_, true) => TIGHT_LIVE_PERCENT_MAX,
        _ => LIVE_PERCENT_MAX,
    };
    let (mut bytes, mut is_victim) = (segments.bytes(), vec![false; all.len()]);
    for at in by_garbage {
        if live(at) == 0 || (bytes > allowed_bytes && live(at) * 100 <= entry(at).bytes * percent_max) {
            (bytes, is_victim[at]) = (bytes - (entry(at).bytes - live(at)), true);
        }
    }

    for at in all.clone() {
        let is_damaged = segments.list[at].directory.iter().any(|it| it.is_damaged.swap(false, Relaxed));
        is_victim[at] |= is_damaged && may_clean(entry(at));
    }

    let full_bytes = Stream::BOTH.map(|stream| segments.full_bytes(stream));
    let stream = |at: usize| Stream::of(entry(at).start) as usize;
    let small_bytes = Stream::BOTH
        .map(|it| full_bytes[it as usize] / if segments.has_too_many(it) { 1 } else { SMALL_DIVISOR });
    let is_small = |at: usize| may_clean(entry(at)) && entry(at).bytes < small_bytes[stream(at)];
    let mut runs = Vec::<Range<usize>>::new();
    for at in all.filter(|at| is_victim[*at] || is_small(*at)) {
        let fits = |run: &Range<usize>| (run.start..=at).map(live).sum::<u64>() <= full_bytes[stream(at)];
        match runs.last_mut() {
            Some(run) if run.end == at && stream(run.start) == stream(at) && fits(run) => run.end += 1,
            _ => runs.push(at..at + 1),
        }
    }
    runs.retain(|run| run.len() > 1 || is_victim[run.start]);
    // The disk gets room back before it is asked for much more.
    runs.sort_by_key(|run| {
        let bytes: u64 = run.clone().map(|at| entry(at).bytes).sum();
        run.clone().map(live).sum::<u64>() * 1024 / bytes.max(1)
    });
    runs
}

/// The making of one segment from the live records of some neighbours.
pub(super) struct Compaction {
    /// Each with its records that have yet to be copied.
    sources: Vec<(Segment, VecDeque<Range<Address>>)>,
    /// With the size that it has reached.
    output: Option<(Segment, u64)>,
}

#[derive(Default)]
pub(super) struct Copied {
    pub(super) read_bytes: u64,
    pub(super) moved_bytes: u64,
}

/// What a compaction has come to.
pub(super) struct Replacement {
    /// The numbers of its sources.
    pub(super) old: Vec<u64>,
    /// Absent if nothing was live.
    pub(super) new: Option<Segment>,
}

impl Compaction {
    pub(super) fn new(sources: impl Iterator<Item = (Segment, Vec<Range<Address>>)>) -> Self {
        Self { sources: sources.map(|(segment, records)| (segment, records.into())).collect(), output: None }
    }

    /// Copies a few more megabytes, and syncs them. After a failure it must be given up.
    pub(super) fn copy_more(
        &mut self,
        disk: &dyn Disk,
        segments: &Segments,
        copied: &mut Copied,
    ) -> io::Result<Option<Replacement>> {
        if self.output.is_none() && !self.is_copied() {
            self.begin(disk, segments)?;
        }
        let (mut bytes, mut read_bytes) = (Vec::new(), 0);
        for (source, records) in &mut self.sources {
            while !records.is_empty() && read_bytes < 2 * SYNC_BYTES as u64 && bytes.len() < SYNC_BYTES {
                read_bytes += read_near_records(source, records, &mut bytes)?;
            }
        }
        copied.read_bytes += read_bytes;
        let is_copied = self.is_copied();
        if let Some((Segment { file, directory: Some(directory), .. }, size)) = &mut self.output {
            copied.moved_bytes += bytes.len() as u64;
            bytes.extend(if is_copied { directory.encode() } else { Vec::new() });
            file.write_at(*size, &bytes)?;
            file.sync()?;
            *size += bytes.len() as u64;
        }
        let old = self.sources.iter().map(|(source, _)| source.entry.number);
        Ok(is_copied.then(|| Replacement { old: old.collect(), new: self.output.take().map(|it| it.0) }))
    }

    /// What it will write, unless it has begun or has nothing to copy.
    pub(super) fn bytes_to_begin(&self) -> Option<u64> {
        let records = self.sources.iter().flat_map(|(_, records)| records);
        (self.output.is_none() && !self.is_copied()).then(|| records.map(|it| it.end - it.start).sum())
    }

    fn is_copied(&self) -> bool {
        self.sources.iter().all(|(_, records)| records.is_empty())
    }

    fn begin(&mut self, disk: &dyn Disk, segments: &Segments) -> io::Result<()> {
        let mut runs = Vec::<Range<Address>>::new();
        for record in self.sources.iter().flat_map(|(_, records)| records) {
            match runs.last_mut() {
                Some(run) if run.end == record.start => run.end = record.end,
                _ => runs.push(record.clone()),
            }
        }
        let directory = Arc::new(Directory::new(&runs));
        let (copy, (number, file)) = (directory.encode(), segments.create_file(disk)?);
        let entry = SegmentEntry {
            number,
            start: runs[0].start,
            end: runs[runs.len() - 1].end,
            bytes: directory.copies()[1] + copy.len() as u64,
            runs: directory.runs(),
        };
        self.output =
            Some((Segment { entry, file: file.clone(), directory: Some(directory) }, copy.len() as u64));
        file.write_at(0, &copy)
    }

    /// If this fails too, the next start removes the file.
    pub(super) fn give_up(self, disk: &dyn Disk) {
        self.output.inspect(|(output, _)| _ = disk.remove(&segments::file_name(output.entry.number)));
    }
}

/// Appends the first records to `out`, as far as one read takes in, and returns the size of that.
fn read_near_records(
    source: &Segment,
    records: &mut VecDeque<Range<Address>>,
    out: &mut Vec<u8>,
) -> io::Result<u64> {
    let mut near = Vec::<Range<u64>>::new();
    while let Some(record) = records.front() {
        let length = record.end - record.start;
        let offset = source.find(record.start, length).ok_or_else(|| {
            io::Error::other(format!("{} lacks a live record", segments::file_name(source.entry.number)))
        })?;
        if near
            .last()
            .is_some_and(|last| offset > last.end + GAP_BYTES_MAX || offset > near[0].start + READ_BYTES)
        {
            break;
        }
        near.push(offset..offset + length);
        records.pop_front();
    }
    let whole = near[0].start..near[near.len() - 1].end;
    let within =
        |record: &Range<u64>| (record.start - whole.start) as usize..(record.end - whole.start) as usize;
    match read(&*source.file, &whole) {
        Ok(bytes) => near.iter().for_each(|record| out.extend_from_slice(&bytes[within(record)])),
        // A bad sector may have only garbage.
        Err(_) => {
            near.iter().try_for_each(|record| read(&*source.file, record).map(|bytes| out.extend(bytes)))?
        }
    }
    Ok(whole.end - whole.start)
}

fn read(file: &dyn File, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_at(range.start, &mut bytes).map(|()| bytes)
}
