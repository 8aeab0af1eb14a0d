//! Twigs, which are the trie's branches as they are stored and indexed.
//!
//! A *twig* is a subtree cut off at no more than 32 *entries*, each of which is a page or another twig. It lists them in order,
//! each with the position at which it parts from the one before. The lowest of those is the top branch, and so on down, so
//! no branch is stored, and their hashes are worked out when the twig is opened.
//!
//! A twig's record may be a *delta*: it names an earlier, whole record as its *base*, and has only the entries that differ.
//!
//! The record is `base, u32 kept, u32 written, entries, CRC-32`. `kept` has a bit for each entry of the base, and `written` one
//! for each of the twig's. The CRC begins from the record's address.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;

use super::place::{Address, Place, Stored, Summary};
use crate::hashing;
use crate::position::Position;
use crate::wire::Reader;

pub(super) const ENTRIES_MAX: usize = u32::BITS as usize;
const ENTRY_BYTES: usize = size_of::<Entry>();
const FRAME_BYTES: usize = size_of::<Place>() + 3 * size_of::<u32>();
/// About what a twig takes in memory beside its entries, with its key in the index.
const OVERHEAD_BYTES: usize = 112;

pub(super) fn record_bytes(written_entries: usize) -> usize {
    FRAME_BYTES + written_entries * ENTRY_BYTES
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) hash: Hash,
    pub(super) place: Place,
    /// The [number](Position::number) of the position at which it parts from the entry before. It is zero in the first.
    pub(super) parting: u16,
}

const _: () = assert!(ENTRY_BYTES == 44);

/// How a twig's entries are divided between its record and its base.
#[derive(Clone, Copy)]
struct Layout {
    /// It is [`Place::MISSING`] in a whole record.
    base: Place,
    kept: u32,
    written: u32,
}

impl Layout {
    fn whole(entries: usize) -> Self {
        Self { base: Place::MISSING, kept: 0, written: u32::MAX >> (ENTRIES_MAX - entries) }
    }

    /// A delta repeats the changes of those before it. Whole records cost least if they come once it has √(2n) of n entries.
    fn delta(entries: &[Entry], old: &Twig) -> Option<Self> {
        let is_whole = old.layout.base == Place::MISSING;
        let (base, mut in_base) =
            if is_whole { (old.place, old.layout.written) } else { (old.layout.base, old.layout.kept) };
        let from_base =
            (0..).zip(&old.entries).filter(|(at, _)| is_whole || old.layout.written >> at & 1 == 0);
        let mut candidates = from_base.map(move |(_, entry)| {
            let bit = in_base & in_base.wrapping_neg();
            in_base ^= bit;
            (bit, entry)
        });
        let mut layout = Self { base, kept: 0, written: 0 };
        for (at, entry) in entries.iter().enumerate() {
            let mut later = candidates.clone();
            match later.find(|(_, old)| old.place == entry.place && *old == entry) {
                Some((bit, _)) => (layout.kept, candidates) = (layout.kept | bit, later),
                None => layout.written |= 1 << at,
            }
            if layout.written.count_ones().pow(2) as usize > 2 * entries.len() {
                return None;
            }
        }
        (layout.kept != 0).then_some(layout)
    }
}

/// A twig's record, whose checksum is right.
pub(super) struct TwigRecord {
    layout: Layout,
    written: Vec<Entry>,
}

impl TwigRecord {
    pub(super) fn read(bytes: &[u8], place: Place) -> Option<Self> {
        let (content, stated) = bytes.split_last_chunk()?;
        let reader = &mut Reader(Some(content).filter(|it| checksum(place.address(), it) == *stated)?);
        let base = Place(reader.array().ok()?);
        let [kept, written] = [reader.array().ok()?, reader.array().ok()?].map(u32::from_le_bytes);
        let mut entries = Vec::with_capacity(written.count_ones() as usize);
        for _ in 0..written.count_ones() {
            let (hash, place) = (Hash(reader.array().ok()?), Place(reader.array().ok()?));
            let parting = Position::new(u16::from_le_bytes(reader.array().ok()?))?.number();
            entries.push(Entry { hash, place, parting });
        }
        Some(Self { layout: Layout { base, kept, written }, written: entries })
    }

    pub(super) fn base(&self) -> Option<Place> {
        Some(self.layout.base).filter(|base| base.is_twig())
    }
}

fn checksum(address: Address, content: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial((address ^ address >> u32::BITS) as u32);
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

/// A twig in memory. It never changes.
pub(crate) struct Twig {
    pub(super) place: Place,
    pub(super) entries: Box<[Entry]>,
    layout: Layout,
    /// The memory of all twigs of its store.
    account: Arc<AtomicUsize>,
}

impl Twig {
    fn new(place: Place, entries: Box<[Entry]>, layout: Layout, account: &Arc<AtomicUsize>) -> Arc<Self> {
        let twig = Self { place, entries, layout, account: account.clone() };
        account.fetch_add(twig.memory_bytes(), Relaxed);
        Arc::new(twig)
    }

    /// Appends the record of a twig that will lie at `address`. It is a delta if the twig differs little from `old`.
    pub(super) fn write(
        address: Address,
        entries: &[Entry],
        old: Option<&Self>,
        account: &Arc<AtomicUsize>,
        out: &mut Vec<u8>,
    ) -> Arc<Self> {
        let layout = old.and_then(|old| Layout::delta(entries, old)).unwrap_or(Layout::whole(entries.len()));
        let start = out.len();
        out.extend_from_slice(&layout.base.0);
        [layout.kept, layout.written].iter().for_each(|mask| out.extend_from_slice(&mask.to_le_bytes()));
        for (_, entry) in (0..).zip(entries).filter(|(at, _)| layout.written >> at & 1 == 1) {
            out.extend_from_slice(&entry.hash.0);
            out.extend_from_slice(&entry.place.0);
            out.extend_from_slice(&entry.parting.to_le_bytes());
        }
        out.extend(checksum(address, &out[start..]));
        let below = Summary::of(entries.iter().map(|entry| entry.place));
        let bytes = below.bytes.saturating_add(record_bytes(entries.len()) as u64);
        let summary = Summary { level: below.level + 1, bytes, ..below };
        Self::new(Place::twig(address, layout.written.count_ones(), summary), entries.into(), layout, account)
    }

    /// Returns `None` if the two records do not fit together.
    pub(super) fn join(
        place: Place,
        TwigRecord { layout, written }: TwigRecord,
        base: Option<TwigRecord>,
        account: &Arc<AtomicUsize>,
    ) -> Option<Arc<Self>> {
        let count = written.len() + layout.kept.count_ones() as usize;
        let from_base = (0..).zip(base.into_iter().flat_map(|base| base.written));
        let mut kept = from_base.filter(|(at, _)| layout.kept >> at & 1 == 1).map(|(_, entry)| entry);
        let (mut written, mut entries) = (written.into_iter(), Vec::with_capacity(count));
        for at in 0..Some(count).filter(|count| (2..=ENTRIES_MAX).contains(count))? {
            entries.push(if layout.written >> at & 1 == 1 { written.next()? } else { kept.next()? });
        }
        Some(Self::new(place, entries.into(), layout, account))
    }

    pub(super) fn base(&self) -> Option<Place> {
        Some(self.layout.base).filter(|base| base.is_twig())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.entries.len() * ENTRY_BYTES
    }
}

/// Of the entries under one branch, the only one that could hold `key`.
pub(super) fn find<'a>(entries: &'a [Entry], key: &[u8]) -> &'a Entry {
    // The branches below one that `key` has not taken are passed over.
    let (mut found, mut passed) = (&entries[0], u16::MAX);
    for entry in &entries[1..] {
        if entry.parting < passed {
            match Position::from_stored(entry.parting).side(key) {
                0 => passed = entry.parting,
                _ => (found, passed) = (entry, u16::MAX),
            }
        }
    }
    found
}

impl Drop for Twig {
    fn drop(&mut self) {
        self.account.fetch_sub(self.memory_bytes(), Relaxed);
    }
}

/// The entries under one branch of a twig. There are at least two.
///
/// It keeps the twig in memory, and so stays valid after a checkpoint has replaced that: the records of unchanged entries keep
/// their places.
#[derive(Clone)]
pub(crate) struct TwigRange {
    pub(crate) twig: Arc<Twig>,
    pub(crate) bounds: [u8; 2],
}

impl PartialEq for TwigRange {
    fn eq(&self, other: &Self) -> bool {
        (self.twig.place, self.bounds) == (other.twig.place, other.bounds)
    }
}

/// The hashes of a twig's branches, by the entry that comes first on their right. One descent opens several.
#[derive(Default)]
pub(super) struct BranchHashes {
    of: Place,
    known: u32,
    hashes: [Hash; ENTRIES_MAX],
}

impl TwigRange {
    pub(super) fn whole(twig: Arc<Twig>) -> Self {
        Self { bounds: [0, twig.entries.len() as u8], twig }
    }

    pub(super) fn entries(&self) -> &[Entry] {
        &self.twig.entries[self.bounds[0].into()..self.bounds[1].into()]
    }

    /// Its top branch.
    pub(super) fn open(&self, hashes: &mut BranchHashes) -> (Position, [(Hash, Stored); 2]) {
        if hashes.of != self.twig.place {
            (hashes.of, hashes.known) = (self.twig.place, 0);
        }
        let (entries, [start, end]) = (&self.twig.entries, self.bounds);
        let middle = top(entries, self.bounds);
        let side = |bounds @ [start, end]: [u8; 2]| match &entries[start.into()..end.into()] {
            [only] => (only.hash, Stored::At(only.place)),
            _ => (hashes.of_range(entries, bounds), Stored::In(Self { twig: self.twig.clone(), bounds })),
        };
        (
            Position::from_stored(entries[usize::from(middle)].parting),
            [[start, middle], [middle, end]].map(side),
        )
    }
}

/// The first entry on the right of the top branch.
fn top(entries: &[Entry], [start, end]: [u8; 2]) -> u8 {
    (start + 1..end).min_by_key(|at| entries[usize::from(*at)].parting).unwrap_or(start)
}

impl BranchHashes {
    /// It recurses at most as deep as a twig has entries.
    fn of_range(&mut self, entries: &[Entry], bounds @ [start, end]: [u8; 2]) -> Hash {
        let middle = top(entries, bounds);
        let at = usize::from(middle);
        if middle == start {
            return entries[at].hash;
        }
        if self.known >> at & 1 == 0 {
            let sides = [[start, middle], [middle, end]].map(|side| self.of_range(entries, side));
            self.hashes[at] = hashing::branch(Position::from_stored(entries[at].parting), sides);
            self.known |= 1 << at;
        }
        self.hashes[at]
    }
}
