//! The rows that a dry run reads, from a version whose reads of the disk are deferred.

use std::collections::BTreeMap;

use tess_protocol::keys::KeyRange;
use tess_state::{Entry, Reader, Version};

/// A larger row is looked up again by each run that needs it.
const KEPT_VALUE_BYTES_MAX: usize = 2 << 10;

enum Lookup {
    Get(Vec<u8>),
    Seek(KeyRange),
}

/// A lookup that needs the disk finds nothing, and is noted until [`Rows::retry`] has got through it.
pub(super) struct Rows {
    reader: Reader,
    missed: Vec<Lookup>,
    /// What missed keys have turned out to hold, and how deep. The state's owner has yet to take in their leaves, so each
    /// further lookup would check those again.
    found: BTreeMap<Vec<u8>, (Option<Vec<u8>>, u64)>,
    /// Whether a lookup has given a false answer since this was last cleared.
    pub(super) has_misled: bool,
    /// How many levels of the trie the last lookup went down.
    pub(super) levels: u64,
}

impl Rows {
    pub(super) fn new(version: Version) -> Self {
        let (missed, found) = Default::default();
        Self { reader: Reader::new(version), missed, found, has_misled: false, levels: 0 }
    }

    pub(super) fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        self.has_misled |= !self.load(key);
        match self.found.get(key) {
            Some((value, _)) => value.as_deref(),
            None => self.reader.found().map(|(_, value)| value),
        }
    }

    /// For a row whose value nobody needs yet. Returns whether it is at hand.
    pub(super) fn load(&mut self, key: &[u8]) -> bool {
        if let Some((_, levels)) = self.found.get(key) {
            self.levels = *levels;
            return true;
        }
        self.reader.get(key);
        self.note(|| Lookup::Get(key.into()))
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
    pub(super) fn retry(&mut self) -> bool {
        for lookup in std::mem::take(&mut self.missed) {
            match lookup {
                Lookup::Get(key) if self.found.contains_key(&key) => {}
                Lookup::Get(key) if self.load(&key) => {
                    let value = self.reader.found().map(|(_, value)| value);
                    if value.is_none_or(|value| value.len() <= KEPT_VALUE_BYTES_MAX) {
                        self.found.insert(key, (value.map(Vec::from), self.levels));
                    }
                }
                Lookup::Get(_) => {}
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
