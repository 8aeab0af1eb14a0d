//! Reading rows of a version one at a time.

use crate::edit::may_be_small;
use crate::leaf::Leaf;
use crate::version::Keep;
use crate::view::{SeenId, View};
use crate::walk::Walk;
use crate::{Entry, Error, Version, VersionNumber};

/// Reads a version as a [`crate::State`] reads its working copy: a read that fails finds nothing, and fails the state.
///
/// It is for prefetching. Each row that it reads stays in memory until the block that it was read for has used it, or has passed.
pub struct Reader {
    version: Version,
    block: VersionNumber,
    last: LastRead,
    has_missed: bool,
}

/// It keeps its buffers from one read to the next.
#[derive(Default)]
struct LastRead {
    is_found: bool,
    key: Vec<u8>,
    value: Vec<u8>,
    levels: u64,
    /// By all reads so far.
    records: u64,
}

impl LastRead {
    fn set(&mut self, entry: Option<Entry>, levels: u64) {
        (self.is_found, self.levels) = (entry.is_some(), levels);
        if let Some((key, value)) = entry {
            key.clone_into(&mut self.key);
            value.clone_into(&mut self.value);
        }
    }
}

impl Reader {
    /// It reads for the block that will make the version `block`, which is one of the next 16.
    pub fn new(version: Version, block: VersionNumber) -> Self {
        Self { version, block, last: LastRead::default(), has_missed: false }
    }

    pub fn version(&self) -> &Version {
        &self.version
    }

    pub fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        let copy = |leaf: Leaf, levels| self.last.set(leaf.get(key).map(|it| (&[][..], it)), levels);
        self.has_missed = false;
        if self.version.reserve_warm_leaf(key, self.block, copy).is_none() {
            self.find(|view, last| {
                last.levels = view.skip_towards(key);
                let leaf = view.descend(View::ROOT, key)?;
                last.set(
                    view.leaf(leaf).get(key).map(|it| (&[][..], it)),
                    last.levels + view.branches_opened(),
                );
                Ok(())
            });
        }
        self.found().map(|(_, value)| value)
    }

    /// The first entry in `from..end`.
    pub fn next(&mut self, from: &[u8], end: &[u8]) -> Option<Entry<'_>> {
        self.seek(from, end, false)
    }

    /// The same, or going backwards the last.
    pub fn seek(&mut self, from: &[u8], end: &[u8], is_backwards: bool) -> Option<Entry<'_>> {
        self.find(|view, last| {
            let leaf = view.first_leaf(Some(View::ROOT), (from, end), is_backwards);
            last.levels = view.branches_opened();
            let entry =
                leaf?.and_then(|leaf| crate::walk::first_entry(view.leaf(leaf), (from, end), is_backwards));
            last.set(entry, last.levels);
            Ok(())
        });
        self.found()
    }

    /// Reads the leaf beside that of `key`, with which it would be merged if it shrank. It finds nothing.
    pub fn load_sibling(&mut self, key: &[u8]) {
        self.find(|view, _| {
            view.descend(View::ROOT, key)?;
            let may_merge =
                |id: &SeenId| view.is_leaf(*id) && view.stored(*id).is_none_or(|it| may_be_small(&it));
            let sibling = view.path().last().map(|step| step.sibling()).filter(may_merge);
            sibling.map_or(Ok(()), |id| view.open(id).map(drop))
        });
    }

    /// What the last read returned. After a [`Reader::get`] the key is empty.
    pub fn found(&self) -> Option<Entry<'_>> {
        self.last.is_found.then_some((&self.last.key, &self.last.value))
    }

    /// Whether the last read found nothing only because it would have had to wait for the disk.
    pub fn has_missed(&self) -> bool {
        self.has_missed
    }

    /// About how many levels of the trie the last read went down.
    pub fn levels(&self) -> u64 {
        self.last.levels
    }

    /// How many records this reader has taken from the disk.
    pub fn records_read(&self) -> u64 {
        self.last.records
    }

    fn find(&mut self, find: impl Fn(&mut View, &mut LastRead) -> Result<(), Error>) {
        self.last.set(None, 0);
        let last = &mut self.last;
        let counted = |view: &mut View| find(view, last).inspect(|()| last.records += view.reads());
        self.has_missed =
            matches!(self.version.read(Keep::ForBlock(self.block), counted), Some(Err(Error::NotInMemory)));
    }
}
