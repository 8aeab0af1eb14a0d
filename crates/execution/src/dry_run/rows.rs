//! The rows that a dry run reads, from a version whose reads of the disk are deferred.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tess_protocol::Height;
use tess_protocol::keys::KeyRange;
use tess_state::{Entry, PathPrefetcher, Reader, Version};

/// A larger row is looked up again by each run that needs it, and so are all once the kept ones take so much.
const KEPT_VALUE_BYTES_MAX: usize = 2 << 10;
const KEPT_BYTES_MAX: usize = 256 << 10;
/// What eight usual calls read.
const USUAL_ROWS: usize = 56;
const USUAL_BYTES: usize = 8 << 10;

enum Lookup {
    Get(Vec<u8>),
    Seek(KeyRange),
    Sibling(Vec<u8>),
}

/// A lookup that needs the disk finds nothing, and is noted until [`Rows::retry`] has got through it.
pub(super) struct Rows {
    reader: Reader,
    missed: Vec<Lookup>,
    /// A handler runs two or three times, and by then the ways to its rows have left the processor's cache. The state's owner may
    /// also have yet to take in their leaves. The table is only ever looked up, so its order cannot matter.
    kept: HashTable<KeptRow>,
    hasher: RandomState,
    kept_bytes: Vec<u8>,
    /// Whether a lookup has given a false answer since this was last cleared.
    pub(super) has_misled: bool,
    /// How many levels of the trie the last lookup went down.
    pub(super) levels: u64,
}

/// Its ranges are of [`Rows::kept_bytes`].
struct KeptRow {
    hash: u64,
    key: Range<usize>,
    value: Option<Range<usize>>,
    levels: u64,
}

enum Found {
    Kept(Option<Range<usize>>),
    WithReader,
    Missed,
}

impl Rows {
    pub(super) fn new(version: Version, block: Height) -> Self {
        Self {
            reader: Reader::new(version, block.0),
            missed: Vec::new(),
            kept: HashTable::with_capacity(USUAL_ROWS),
            hasher: RandomState::default(),
            kept_bytes: Vec::with_capacity(USUAL_BYTES),
            has_misled: false,
            levels: 0,
        }
    }

    pub(super) fn version(&self) -> &Version {
        self.reader.version()
    }

    pub(super) fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        match self.find(key) {
            Found::Kept(value) => value.map(|value| &self.kept_bytes[value]),
            Found::WithReader => self.reader.found().map(|(_, value)| value),
            Found::Missed => {
                self.has_misled = true;
                None
            }
        }
    }

    /// For a row whose value nobody needs yet.
    pub(super) fn load(&mut self, key: &[u8]) {
        self.find(key);
    }

    /// For a row that gets a value of this length, or none. A leaf that shrinks may be merged with its sibling, so that is needed too.
    pub(super) fn load_for_write(&mut self, key: &[u8], length: Option<usize>) {
        let old_length = match self.find(key) {
            Found::Kept(value) => value.map(|value| value.len()),
            Found::WithReader => self.reader.found().map(|(_, value)| value.len()),
            Found::Missed => Some(0),
        };
        if old_length > length {
            self.load_sibling(key);
        }
    }

    fn load_sibling(&mut self, key: &[u8]) {
        self.reader.load_sibling(key);
        self.missed.extend(self.reader.has_missed().then(|| Lookup::Sibling(key.into())));
    }

    fn find(&mut self, key: &[u8]) -> Found {
        let hash = self.hasher.hash_one(key);
        if let Some(row) = self.kept.find(hash, |row| self.kept_bytes[row.key.clone()] == *key) {
            self.levels = row.levels;
            return Found::Kept(row.value.clone());
        }
        self.reader.get(key);
        if !self.note(|| Lookup::Get(key.into())) {
            return Found::Missed;
        }
        let (value, kept_bytes) = (self.reader.found().map(|(_, value)| value), &mut self.kept_bytes);
        if value.is_none_or(|value| value.len() <= KEPT_VALUE_BYTES_MAX) && kept_bytes.len() < KEPT_BYTES_MAX
        {
            let mut keep = |bytes: &[u8]| {
                kept_bytes.extend_from_slice(bytes);
                kept_bytes.len() - bytes.len()..kept_bytes.len()
            };
            let row = KeptRow { hash, key: keep(key), value: value.map(keep), levels: self.levels };
            self.kept.insert_unique(hash, row, |row| row.hash);
        }
        Found::WithReader
    }

    pub(super) fn seek(&mut self, range: &KeyRange) -> Option<Entry<'_>> {
        self.reader.seek(&range.start, &range.end, range.limit.is_backwards);
        self.has_misled |= !self.note(|| Lookup::Seek(range.clone()));
        self.reader.found()
    }

    fn note(&mut self, lookup: impl FnOnce() -> Lookup) -> bool {
        self.levels = self.reader.levels();
        self.missed.extend(self.reader.has_missed().then(lookup));
        !self.reader.has_missed()
    }

    /// Makes the missed lookups again, and returns whether none is left.
    pub(super) fn retry(&mut self, prefetcher: &mut PathPrefetcher) -> bool {
        let missed = std::mem::take(&mut self.missed);
        self.version().prefetch(prefetcher, |prefetcher| {
            for lookup in &missed {
                let (Lookup::Get(key) | Lookup::Sibling(key) | Lookup::Seek(KeyRange { start: key, .. })) =
                    lookup;
                prefetcher.expect([key]);
            }
        });
        for lookup in missed {
            match lookup {
                Lookup::Get(key) => self.load(&key),
                Lookup::Sibling(key) => self.load_sibling(&key),
                Lookup::Seek(range) => _ = self.seek(&range),
            }
        }
        self.is_whole()
    }

    pub(super) fn is_whole(&self) -> bool {
        self.missed.is_empty()
    }

    pub(super) fn records_read(&self) -> u64 {
        self.reader.records_read()
    }
}
