//! The readers' side of the state: counted handles on what has been committed.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};

use tess_crypto::Hash;

use crate::forest::Forest;
use crate::shared::Shared;
use crate::trie::Root;
use crate::{Error, Foresight, SnapshotRequest, SnapshotResponse, VersionNumber};

/// The state as one block left it. Any thread may read it, and it is held until its last clone is dropped.
///
/// A read gives the contents under [`Version::root`] or an error, and nothing else. It is [`Error::NotHeld`] once the owner has
/// rolled back past this version or reset the state, until the same root is committed at the same height again. A read that
/// finds the disk damaged fails the whole state, as one of the working copy does. Reads wait while a block runs.
#[derive(Clone)]
pub struct Version(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    height: VersionNumber,
    root: Hash,
}

/// Finds a state's versions by their heights, from any thread. It keeps none of them held.
#[derive(Clone)]
pub struct VersionTable(pub(crate) Arc<Shared>);

/// The handle that was last published for each height. Every frozen version has one.
#[derive(Default)]
pub(crate) struct Handles(BTreeMap<VersionNumber, Weak<Handle>>);

impl Version {
    pub fn height(&self) -> VersionNumber {
        self.0.height
    }

    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// Whether no roll-back or reset has taken it away.
    pub fn is_held(&self) -> bool {
        self.read(|_, root| root.is_ok())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.read(|forest, root| {
            let value = forest.get(root?, key).map(Vec::from);
            forest.health().map(|()| value)
        })
    }

    /// Proves the whole contents of each `start..end`, taking the ranges in the order given.
    ///
    /// It stops with the leaf that takes it past `bytes_max`, but not before the first range is
    /// proven up to and including its first entry.
    pub fn witness(&self, ranges: &[(&[u8], &[u8])], bytes_max: usize) -> Result<Vec<u8>, Error> {
        self.page(ranges, bytes_max, 0, &|_, _, _| false)
    }

    /// A [`Self::witness`] that also does not stop before it shows `entry_bytes_min` of the ranges' keys and values.
    /// Deep paths can take it past `bytes_max`, by at most two for each range.
    ///
    /// It goes on to the next range once `is_enough` holds of a range's number, and of the entries and bytes shown of it.
    pub fn page(
        &self,
        ranges: &[(&[u8], &[u8])],
        bytes_max: usize,
        entry_bytes_min: usize,
        is_enough: &dyn Fn(usize, usize, usize) -> bool,
    ) -> Result<Vec<u8>, Error> {
        self.read(|forest, root| {
            let root = root?;
            forest.attempt(|trie, _| trie.witness(root, ranges, bytes_max, entry_bytes_min, is_enough))
        })
    }

    /// The hash of the smallest subtree that must hold all of the range, and its depth.
    /// If the hash is the same in two versions, so is the range.
    pub fn covering_hash(&self, range: (&[u8], &[u8])) -> Result<(Hash, usize), Error> {
        self.read(|forest, root| forest.covering_hash(root?, range))
    }

    /// Answers as many of the request's wants as fit in about [`crate::SNAPSHOT_RESPONSE_BYTES`].
    pub fn piece(&self, request: &SnapshotRequest) -> SnapshotResponse {
        self.read(|forest, root| forest.serve(root.ok().flatten(), request))
    }

    /// Fetches the ways to the keys that `list` names into the processor's cache. `list` must not use the state.
    pub fn prefetch(&self, list: impl FnOnce(&mut Foresight)) {
        self.read(|forest, root| forest.foresee(root.ok().flatten(), list));
    }

    fn read<T>(&self, work: impl FnOnce(&mut Forest, Result<Root, Error>) -> T) -> T {
        let forest = &mut *self.0.shared.lock();
        let (root, levels_descended) = (forest.frozen_root(self), forest.trie.levels_descended);
        let result = work(forest, root);
        // Gas is charged by this count, so readers must leave no trace in it.
        forest.trie.levels_descended = levels_descended;
        result
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Version").field(&self.height()).field(&self.root()).finish()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.note_unheld();
    }
}

impl VersionTable {
    /// Another handle on the version of `height`, if that is still held.
    pub fn get(&self, height: VersionNumber) -> Result<Version, Error> {
        self.0.lock().handle(height)
    }
}

impl Forest {
    pub(crate) fn handle(&self, height: VersionNumber) -> Result<Version, Error> {
        let handle = self.handles.0.get(&height).and_then(Weak::upgrade);
        let version = Version(handle.ok_or(Error::NotHeld(height))?);
        self.frozen_root(&version).map(|_| version)
    }

    /// A handle on the newest version, which is its first unless one with that height and root is still about.
    pub(crate) fn publish_newest(&mut self, shared: Arc<Shared>) -> Option<Version> {
        let (&height, &root) = self.frozen.last_key_value()?;
        Some(self.handle(height).unwrap_or_else(|_| {
            let handle = Arc::new(Handle { shared, height, root: self.trie.hash(root) });
            self.handles.0.insert(height, Arc::downgrade(&handle));
            Version(handle)
        }))
    }

    /// Frees whatever only the versions without handles use.
    pub(crate) fn free_unheld(&mut self) {
        for (height, _) in self.handles.0.extract_if(.., |_, handle| handle.strong_count() == 0) {
            self.trie.release(self.frozen.remove(&height).flatten());
        }
        self.close_retired_segments();
    }
}
