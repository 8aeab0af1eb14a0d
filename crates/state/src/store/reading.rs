//! Opening cold nodes: from the index where that is enough, and otherwise from the disk. All is checked by its hash.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;
use tess_disk::{Deferred, ReadAt, Unread, read_many};

use super::old_format;
use super::place::{Kind, Place, Stored};
use super::record::Record;
use super::segments::{Location, Segments, file_name};
use super::twig::{BranchHashes, Twig, TwigRange, TwigRecord, find};
use crate::Error;

/// What the system reads at the least.
const BLOCK_BYTES: u64 = 4 << 10;
/// So many twigs are asked of the disk together.
const BATCH_RECORDS: usize = 512;
const READ_AHEAD_BYTES_MAX: u64 = 512 << 10;

/// What one thread keeps between the nodes that it opens.
#[derive(Default)]
pub(crate) struct Reading {
    /// A running count of the records that it has taken from the disk, and of their bytes.
    pub(crate) records: u64,
    pub(super) bytes: u64,
    /// It reads twigs from the disk though the index has them, and leaves that alone.
    bypasses_index: bool,
    /// What it reads the disk through, if not directly.
    pub(crate) deferred: Option<Arc<Deferred>>,
    /// It is walking a long range of keys, and so asks for all records of a twig when it opens that.
    pub(crate) is_scanning: bool,
    hashes: Option<Box<BranchHashes>>,
    streak: Streak,
}

/// The last pages that were read, as far back as they lie end to end.
#[derive(Default)]
struct Streak {
    segment_number: u64,
    read: Range<u64>,
    requested_end: u64,
}

impl Streak {
    /// The system reads no more of a segment than it is asked for. So a walk whose pages lie end to end asks for as much ahead
    /// as it has read.
    fn read_ahead(&mut self, page: Location) {
        let Self { segment_number, read, requested_end } = self;
        if (*segment_number, read.end) != (page.number, page.offset) {
            (*segment_number, *read, *requested_end) = (page.number, page.offset..page.end(), page.end());
            return;
        }
        read.end = page.end();
        let ahead_bytes = (read.end - read.start).clamp(4 * BLOCK_BYTES, READ_AHEAD_BYTES_MAX);
        if *requested_end < read.end + ahead_bytes / 2 {
            let start = std::mem::replace(requested_end, read.end + ahead_bytes);
            page.file.prefetch(start, *requested_end - start);
        }
    }
}

impl Location<'_> {
    /// Whether one read of both takes hardly more from the disk than two would.
    fn is_just_before(&self, next: &Self) -> bool {
        self.number == next.number && (self.offset..=self.end() + BLOCK_BYTES).contains(&next.offset)
    }
}

impl Reading {
    pub(super) fn bypassing_index() -> Self {
        Self { bypasses_index: true, ..Self::default() }
    }

    fn open_range(&mut self, range: &TwigRange) -> Record {
        let (position, children) = range.open(self.hashes.get_or_insert_default());
        Record::Branch(position, children)
    }
}

impl Segments {
    /// Returns `None` if it would take the disk.
    pub(crate) fn open_in_memory(
        &self,
        stored: &Stored,
        hash: Hash,
        reading: &mut Reading,
    ) -> Option<Record> {
        match stored {
            // The twig was checked as a whole when its top was opened.
            Stored::In(range) => Some(reading.open_range(range)),
            Stored::At(place) if place.is_twig() && !reading.bypasses_index => {
                let mut record = reading.open_range(&TwigRange::whole(self.index.get(*place)?));
                (record.hash() == hash).then_some(record)
            }
            Stored::At(_) => None,
        }
    }

    pub(crate) fn open_node(
        &self,
        stored: &Stored,
        hash: Hash,
        reading: &mut Reading,
    ) -> Result<Record, Error> {
        let place = stored.place().unwrap_or_default();
        let record = self
            .open_in_memory(stored, hash, reading)
            .map_or_else(|| self.read_node(place, hash, reading), Ok)?;
        // The pages of a store that has been in use lie anywhere, and would otherwise be waited for one after another.
        if let (true, Record::Branch(_, children)) = (reading.is_scanning && place.is_twig(), &record) {
            let below = children.iter().flat_map(|(_, stored)| stored.places());
            self.request(below.filter(|it| reading.bypasses_index || !self.is_in_index(*it)));
        }
        Ok(record)
    }

    /// Whether the way from a cold node to `key` leads through the index to a record that `deferred` has yet to fetch. That is
    /// then noted there. Opening the twigs on the way would hash them, for a read that must be made again.
    pub(crate) fn defers(&self, stored: &Stored, key: &[u8], deferred: &Deferred) -> bool {
        let top = match stored {
            Stored::At(place) => *place,
            Stored::In(range) => find(range.entries(), key).place,
        };
        self.index
            .path(top, key)
            .last()
            .and_then(|place| self.locate(place))
            .is_some_and(|at| deferred.defers(at.file, at.offset, at.length))
    }

    fn is_in_index(&self, place: Place) -> bool {
        place.is_twig() && self.index.get(place).is_some()
    }

    /// A record is damaged only if it also fails when it is read directly.
    pub(crate) fn read_node(&self, place: Place, hash: Hash, reading: &mut Reading) -> Result<Record, Error> {
        match self.read_checked(place, hash, reading) {
            Err(Error::Damaged(_)) if reading.deferred.is_some() => {
                self.read_checked(place, hash, &mut Reading::default())
            }
            result => result,
        }
    }

    fn read_checked(&self, place: Place, hash: Hash, reading: &mut Reading) -> Result<Record, Error> {
        let record = match place.kind() {
            Kind::Leaf => Record::read_leaf(&self.read_bytes(place, reading)?),
            Kind::Buckets => Record::read_buckets(&self.read_bytes(place, reading)?),
            Kind::Old => old_format::read(&self.read_bytes(place, reading)?, place),
            Kind::Twig => {
                let twig = self.read_twig(place, reading)?;
                if !reading.bypasses_index && !self.index.is_crowded.load(Relaxed) {
                    self.index.offer(&twig);
                }
                Some(reading.open_range(&TwigRange::whole(twig)))
            }
        };
        let mut record = record.ok_or_else(|| self.damage(place, "it is garbled"))?;
        if record.hash() == hash { Ok(record) } else { Err(self.damage(place, "it does not match its hash")) }
    }

    fn read_twig(&self, place: Place, reading: &mut Reading) -> Result<Arc<Twig>, Error> {
        let record = self.read_twig_record(place, reading)?;
        self.complete_twig(place, record, reading)
    }

    /// Shows `visit` these twigs, which are in the order of their addresses. Only their checksums are checked.
    ///
    /// The bases come in a pass of their own, so that reading a whole index goes through its segments twice, in order.
    pub(super) fn read_twigs(&self, places: &[Place], mut visit: impl FnMut(Arc<Twig>)) -> Result<(), Error> {
        let mut join = |place, record, base| {
            let twig = Twig::join(place, record, base, &self.index.account);
            twig.map(&mut visit).ok_or_else(|| self.damage(place, "it is garbled"))
        };
        let mut deltas = Vec::new();
        self.read_twig_records(places, |place, record| match record.base() {
            Some(base) => {
                deltas.push((base, place, record));
                Ok(())
            }
            None => join(place, record, None),
        })?;
        deltas.sort_unstable_by_key(|(base, ..)| base.address());
        let (bases, mut deltas) = (Vec::from_iter(deltas.iter().map(|(base, ..)| *base)), deltas.into_iter());
        self.read_twig_records(&bases, |_, base| {
            deltas.next().map_or(Ok(()), |(_, place, record)| join(place, record, Some(base)))
        })
    }

    /// Reads them in order, many at a time, and those that lie near each other in one read.
    fn read_twig_records(
        &self,
        places: &[Place],
        mut visit: impl FnMut(Place, TwigRecord) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for batch in places.chunks(BATCH_RECORDS) {
            let locate =
                |place: &Place| self.locate(*place).ok_or_else(|| self.damage(*place, "its segment is gone"));
            let locations = batch.iter().map(locate).collect::<Result<Vec<_>, _>>()?;
            let extents = Vec::from_iter(locations.chunk_by(Location::is_just_before));
            let end_of = |near: &[Location]| near.iter().map(Location::end).max().unwrap_or(0);
            let mut buffers =
                Vec::from_iter(extents.iter().map(|near| vec![0; (end_of(near) - near[0].offset) as usize]));
            let reads = extents
                .iter()
                .zip(&mut buffers)
                .map(|(near, buffer)| ReadAt::new(&**near[0].file, near[0].offset, buffer));
            let (mut reads, mut places) = (Vec::from_iter(reads), batch.iter().copied());
            read_many(&mut reads);
            for (near, read) in extents.iter().zip(&reads) {
                for (at, place) in near.iter().zip(&mut places) {
                    let bytes = &read.buffer[(at.offset - read.offset) as usize..][..at.length];
                    // A bad sector may lie between two of them.
                    let record = read.result.is_ok().then(|| TwigRecord::read(bytes, place)).flatten();
                    visit(
                        place,
                        record.map_or_else(|| self.read_twig_record(place, &mut Reading::default()), Ok)?,
                    )?;
                }
            }
        }
        Ok(())
    }

    fn complete_twig(
        &self,
        place: Place,
        record: TwigRecord,
        reading: &mut Reading,
    ) -> Result<Arc<Twig>, Error> {
        let base = record.base().map(|base| self.read_twig_record(base, reading)).transpose()?;
        Twig::join(place, record, base, &self.index.account)
            .ok_or_else(|| self.damage(place, "it is garbled"))
    }

    fn read_twig_record(&self, place: Place, reading: &mut Reading) -> Result<TwigRecord, Error> {
        TwigRecord::read(&self.read_bytes(place, reading)?, place)
            .ok_or_else(|| self.damage(place, "it is garbled"))
    }

    /// What the subtree of a branch in the old format takes.
    pub(super) fn read_old_subtree_bytes(&self, place: Place) -> Result<u64, Error> {
        let branch = old_format::read_branch(&self.read_bytes(place, &mut Reading::default())?, place);
        branch.map(|(_, bytes)| bytes).ok_or_else(|| self.damage(place, "it is garbled"))
    }

    fn read_bytes(&self, place: Place, reading: &mut Reading) -> Result<Vec<u8>, Error> {
        let location = self.locate(place).ok_or_else(|| self.damage(place, "its segment is gone"))?;
        let mut bytes = vec![0; location.length];
        let read = match reading.deferred.as_ref().filter(|it| !it.has_stopped()) {
            Some(deferred) => deferred.read_at(location.file, location.offset, &mut bytes),
            None => {
                if place.is_leaf() || place.kind() == Kind::Buckets {
                    reading.streak.read_ahead(location);
                }
                location.file.read_at(location.offset, &mut bytes)
            }
        };
        if reading.deferred.is_some() && read.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
        {
            return Err(Error::NotInMemory);
        }
        (reading.records, reading.bytes) = (reading.records + 1, reading.bytes + bytes.len() as u64);
        read.map(|()| bytes).map_err(|error| self.damage(place, error))
    }

    /// Has the disk begin to fetch these records, and does not wait for it.
    pub(super) fn request(&self, places: impl Iterator<Item = Place>) {
        let mut locations = Vec::from_iter(places.filter_map(|place| self.locate(place)));
        locations.sort_unstable_by_key(|it| (it.number, it.offset));
        for near in locations.chunk_by(Location::is_just_before) {
            let end = near.iter().map(Location::end).max().unwrap_or(0);
            near[0].file.prefetch(near[0].offset, end - near[0].offset);
        }
    }

    /// The same for those of the records that the index lacks.
    pub(crate) fn request_absent(&self, places: &[Place]) {
        self.request(places.iter().copied().filter(|it| !self.is_in_index(*it)));
    }

    /// For a record that has failed its check: its bytes or its base's, unless another read shows them to be garbled.
    pub(super) fn unread(&self, place: Place, hash: Hash) -> Option<Unread> {
        let reading = &mut Reading::bypassing_index();
        let base = place.is_twig().then(|| self.read_twig_record(place, reading).ok()?.base()).flatten();
        let Location { number, file, offset, length } = self.locate(base.unwrap_or(place))?;
        let why = match file.read_at(offset, &mut vec![0; length]) {
            Err(error) => error.to_string(),
            Ok(()) => self.read_node(place, hash, reading).ok().map(|_| "the first read failed".into())?,
        };
        Some(Unread::new(&file_name(number), file.clone(), offset, length, why))
    }

    fn damage(&self, place: Place, reason: impl std::fmt::Display) -> Error {
        Error::Damaged(match self.locate(place) {
            Some(at) => format!("the node at byte {} of {}: {reason}", at.offset, file_name(at.number)),
            None => format!("the node at address {}: {reason}", place.address()),
        })
    }
}
