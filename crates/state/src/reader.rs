//! Reading rows of a version one at a time.

use std::cell::Cell;

use crate::version::Keep;
use crate::view::View;
use crate::walk::Walk;
use crate::{Entry, Error, Version};

/// Reads a version as a [`crate::State`] reads its working copy: a read that fails finds nothing, and fails the state.
///
/// It is for prefetching. Each row that it reads stays in memory until the working copy has used it, or a few versions have passed.
pub struct Reader {
    version: Version,
    /// The key that was last asked for, if that was by [`Reader::get`]. A write usually follows a read of its key.
    last_key: Option<Vec<u8>>,
    found: Option<(Vec<u8>, Vec<u8>)>,
    has_missed: bool,
    levels: Cell<u64>,
    records_read: Cell<u64>,
}

impl Reader {
    pub fn new(version: Version) -> Self {
        Self {
            version,
            last_key: None,
            found: None,
            has_missed: false,
            levels: Cell::new(0),
            records_read: Cell::new(0),
        }
    }

    pub fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        if self.has_missed || self.last_key.as_deref() != Some(key) {
            let skipped = Cell::new(0);
            self.find(|view| {
                skipped.set(view.skip_towards(key));
                let leaf = view.descend(View::ROOT, key)?;
                Ok(view.leaf(leaf).get(key).map(|value| (Vec::new(), value.into())))
            });
            self.levels.update(|levels| levels + skipped.get());
            key.clone_into(self.last_key.get_or_insert_default());
        }
        self.found.as_ref().map(|(_, value)| &value[..])
    }

    /// The first entry in `from..end`.
    pub fn next(&mut self, from: &[u8], end: &[u8]) -> Option<Entry<'_>> {
        self.seek(from, end, false)
    }

    /// The same, or going backwards the last.
    pub fn seek(&mut self, from: &[u8], end: &[u8], is_backwards: bool) -> Option<Entry<'_>> {
        self.last_key = None;
        self.find(|view| {
            let leaf = view.first_leaf(Some(View::ROOT), (from, end), is_backwards)?;
            let entry =
                leaf.and_then(|leaf| crate::walk::first_entry(view.leaf(leaf), (from, end), is_backwards));
            Ok(entry.map(|(key, value)| (key.into(), value.into())))
        });
        self.found()
    }

    /// What the last read returned. After a [`Reader::get`] the key is empty.
    pub fn found(&self) -> Option<Entry<'_>> {
        self.found.as_ref().map(|(key, value)| (&key[..], &value[..]))
    }

    /// Whether the last read found nothing only because it would have had to wait for the disk.
    pub fn has_missed(&self) -> bool {
        self.has_missed
    }

    /// About how many levels of the trie the last read went down.
    pub fn levels(&self) -> u64 {
        self.levels.get()
    }

    /// How many records this reader has taken from the disk.
    pub fn records_read(&self) -> u64 {
        self.records_read.get()
    }

    fn find(&mut self, find: impl Fn(&mut View) -> Result<Option<(Vec<u8>, Vec<u8>)>, Error>) {
        let counted = |view: &mut View| {
            let found = find(view);
            self.levels.set(view.branches_opened());
            found.iter().for_each(|_| self.records_read.update(|count| count + view.reads()));
            found
        };
        let found = self.version.read(Keep::UntilWritten, counted);
        self.has_missed = matches!(found, Some(Err(Error::NotInMemory)));
        self.found = found.and_then(Result::ok).flatten();
    }
}
