//! The owner's side of the state: the working copy, and the making of versions from it.

mod checkpoints;
mod rows;

use std::sync::Arc;

use tess_disk::Disk;

use crate::forest::Forest;
use crate::shared::Shared;
use crate::{Error, Restored, SnapshotRequest, SnapshotResponse, Version, VersionNumber, VersionTable};

/// An ordered map with a Merkle root. One thread writes it, and any thread can read its [`Version`]s.
///
/// Reads and writes do not return errors. If one fails, a read finds nothing and a write is lost,
/// and from then on everything that would vouch for the state returns that failure.
pub struct State {
    shared: Arc<Shared>,
    /// Present during [`State::exclusively`].
    taken: Option<Box<Forest>>,
    /// The version that the working copy began as. It is the only one that the state keeps for itself.
    newest: Option<Version>,
    /// The value that was last put with [`State::put_with`], or copied from under the lock.
    buffer: Vec<u8>,
}

impl State {
    /// An empty state with no disk.
    pub fn in_memory() -> Self {
        Self::new(Forest::default())
    }

    /// Opens the newest sound checkpoint on `disk`, or else an empty state. It reads only the root, and a sample of
    /// the branches if there is much garbage: the rest comes in, and is checked, as it is needed.
    ///
    /// The files whose names begin `state-` are the state's own.
    pub fn open(disk: Arc<dyn Disk>, memory_budget_bytes: usize) -> Result<(Self, Option<Restored>), Error> {
        Forest::open(disk, memory_budget_bytes).map(|(forest, restored)| (Self::new(forest), restored))
    }

    fn new(forest: Forest) -> Self {
        let mut state = Self { shared: Shared::new(forest), taken: None, newest: None, buffer: Vec::new() };
        state.change_versions(|_| {});
        state
    }

    /// Runs many reads and writes without locking for each. Every [`Version`] waits meanwhile, so `work` must not read one.
    pub fn exclusively<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        assert!(self.taken.is_none(), "exclusive work does not nest");
        self.taken = Some(self.shared.lock_as_owner().take());
        let result = work(self);
        self.taken.take().into_iter().for_each(|forest| self.shared.give_back(forest));
        result
    }

    /// Hashes the working copy and publishes it as the version of `height`, which must be above all that are held.
    pub fn commit(&mut self, height: VersionNumber) -> Result<Version, Error> {
        self.change_versions(|forest| forest.commit(height))?;
        self.newest.clone().ok_or(Error::NotHeld(height))
    }

    /// Makes a version the working copy. All later ones are no longer held, whoever has their handles.
    pub fn roll_back(&mut self, version: &Version) -> Result<(), Error> {
        self.change_versions(|forest| forest.roll_back(version))
    }

    /// Forgets everything in memory, and with it any failure. The last checkpoint stays on disk until the next
    /// replaces it, and nothing that is saved from now on refers to it, unless it is [salvaged](State::salvage).
    pub fn reset(&mut self) {
        self.change_versions(Forest::reset);
    }

    /// Another handle on the version of `height`, if that is still held.
    pub fn version(&self, height: VersionNumber) -> Result<Version, Error> {
        self.inspect(|forest| forest.handle(height))
    }

    /// The heights of the versions that are held, oldest first.
    pub fn versions(&self) -> impl DoubleEndedIterator<Item = VersionNumber> + use<> {
        self.inspect(|forest| Vec::from_iter(forest.frozen.keys().copied())).into_iter()
    }

    /// Lets other threads find versions by their heights.
    pub fn version_table(&self) -> VersionTable {
        VersionTable(self.shared.clone())
    }

    /// Answers a peer from the version that it names, or else from what was [salvaged](State::salvage).
    pub fn serve(&mut self, request: &SnapshotRequest) -> SnapshotResponse {
        match self.version(request.version) {
            Ok(version) if version.root() == request.id().0 => version.piece(request),
            _ => self.with(|forest| forest.serve(forest.salvaged, request)),
        }
    }

    /// The first failure of a read or write, if there has been one.
    pub fn health(&self) -> Result<(), Error> {
        self.inspect(|forest| forest.health())
    }

    /// Whether nodes that cannot be evicted, old versions' among them, take up most of the memory budget.
    pub fn is_short_of_memory(&self) -> bool {
        self.inspect(|forest| forest.is_short_of_memory())
    }

    /// A running count of the nodes read back from the disk. It differs between replicas, so it must not be charged for in gas.
    pub fn records_read(&self) -> u64 {
        self.inspect(|forest| forest.records_read())
    }

    /// What the nodes in memory take up. This is what the memory budget limits.
    pub fn resident_bytes(&self) -> usize {
        self.inspect(|forest| forest.resident_bytes())
    }

    /// Runs work that may change which version is the newest, and keeps a handle on that.
    pub(crate) fn change_versions<T>(&mut self, work: impl FnOnce(&mut Forest) -> T) -> T {
        let shared = self.shared.clone();
        let (result, newest) = self.with(|forest| (work(forest), forest.publish_newest(shared)));
        self.newest = newest;
        result
    }

    #[inline]
    pub(crate) fn with<T>(&mut self, work: impl FnOnce(&mut Forest) -> T) -> T {
        let mut locked;
        work(match &mut self.taken {
            Some(forest) => forest,
            None => {
                locked = self.shared.lock_as_owner();
                &mut locked
            }
        })
    }

    #[inline]
    fn inspect<T>(&self, look: impl FnOnce(&Forest) -> T) -> T {
        match &self.taken {
            Some(forest) => look(forest),
            None => look(&self.shared.lock_as_owner()),
        }
    }
}

impl Drop for State {
    /// After a panic in exclusive work, readers find their versions gone, and do not wait for ever.
    fn drop(&mut self) {
        if self.taken.is_some() {
            self.shared.give_back(Box::default());
        }
    }
}
