//! An owner that keeps a handle on every version until it is told to drop it, so that tests can name versions by height.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use tess_crypto::Hash;
use tess_disk::Disk;
use tess_state::{Download, Error, Restored, State, Version};

pub(crate) struct Keeper {
    state: State,
    handles: BTreeMap<u64, Version>,
}

impl Keeper {
    pub(crate) fn in_memory() -> Self {
        Self { state: State::in_memory(), handles: BTreeMap::new() }
    }

    pub(crate) fn open(disk: Arc<dyn Disk>, budget: usize) -> Result<(Self, Option<Restored>), Error> {
        let (state, restored) = State::open(disk, budget)?;
        let handles = state.versions().map(|height| (height, state.version(height).unwrap())).collect();
        Ok((Self { state, handles }, restored))
    }

    pub(crate) fn commit(&mut self, height: u64) -> Result<Hash, Error> {
        self.handles.insert(height, self.state.commit(height)?);
        Ok(self.handles[&height].root())
    }

    pub(crate) fn release(&mut self, height: u64) {
        self.handles.remove(&height);
    }

    pub(crate) fn roll_back(&mut self, version: &Version) -> Result<(), Error> {
        self.state.roll_back(version)?;
        self.handles.retain(|_, handle| handle.is_current());
        Ok(())
    }

    /// Finishes a download, and drops the older versions that are not to be kept.
    pub(crate) fn adopt(&mut self, download: Download, is_kept: impl Fn(u64) -> bool) {
        let height = download.version();
        self.handles.retain(|old, _| is_kept(*old));
        download.finish(&mut self.state).unwrap();
        self.handles.insert(height, self.at(height));
    }

    #[track_caller]
    pub(crate) fn at(&self, height: u64) -> Version {
        self.state.version(height).unwrap()
    }

    pub(crate) fn all_at(&self, heights: impl IntoIterator<Item = u64>) -> Vec<Version> {
        heights.into_iter().map(|height| self.at(height)).collect()
    }

    pub(crate) fn root(&self, height: u64) -> Option<Hash> {
        self.state.version(height).ok().map(|version| version.root())
    }
}

impl Deref for Keeper {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for Keeper {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}
