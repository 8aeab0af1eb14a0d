//! What the state worker shares with the threads that read its versions. None of them waits for a block.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tess_protocol::Certificate;
use tess_state::VersionTable;

use super::CertifiedVersion;
use super::loader::Loader;

#[derive(Clone)]
pub(crate) struct SharedState {
    pub(crate) versions: VersionTable,
    /// The worker's newest. Being held here, it outlasts the worker's own handle until the next is in its place.
    certified: Arc<Mutex<Option<CertifiedVersion>>>,
    /// Where clients' reads of cold rows are proved.
    pub(crate) proof_loader: Option<Loader>,
    pub(crate) records_read: Arc<Mutex<RecordsRead>>,
}

/// How many of the trie's nodes had been read from the disk when the state worker last ran.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecordsRead {
    pub(crate) by_all: u64,
    /// Blocks waited for these.
    pub(crate) by_worker: u64,
}

impl SharedState {
    pub(super) fn new(versions: VersionTable, proof_loader: Option<Loader>) -> Self {
        Self { versions, certified: Arc::default(), proof_loader, records_read: Arc::default() }
    }

    pub(super) fn set_certified(&self, certified: Option<CertifiedVersion>) {
        *lock(&self.certified) = certified;
    }

    /// The newer of `known` and the worker's own certificate, of those whose state is held. Either may hear of one first.
    pub(crate) fn newest_certified(&self, known: Option<Certificate>) -> Option<CertifiedVersion> {
        let known = known.and_then(|certificate| CertifiedVersion::find(&self.versions, certificate));
        let own = lock(&self.certified).clone().filter(|certified| certified.version.is_current());
        known.into_iter().chain(own).max_by_key(CertifiedVersion::height)
    }
}

/// A panic on any thread ends the process, so a poisoned lock has nothing to add.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
