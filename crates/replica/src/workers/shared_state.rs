//! Rule K5. How the state worker and whoever makes proofs take turns.
//!
//! A read of a version is right at any time, but waits while a block runs, and the prover's thread has sockets to serve.
//! Turns keep either thread from waiting long for the other.
//!
//! The worker has priority: it waits for at most the one proof that is being made. The prover never blocks. It is
//! woken when the state is free, and is given one turn between two blocks if a worker that is behind leaves it none.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use tess_protocol::Certificate;
use tess_state::VersionTable;

use super::CertifiedVersion;

/// What may be proved in one turn, before the prover's thread sees to its sockets.
const TURN_BYTES: usize = 256 << 10;

/// What may be proved between two blocks that follow each other at once. It takes a few milliseconds.
const OVERDUE_TURN_BYTES: usize = 4 << 20;

/// The worker goes on if the prover does not come for an overdue turn within this time.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(5);

/// What the state worker shares with the prover.
#[derive(Clone)]
pub(crate) struct SharedState(Arc<Shared>);

struct Shared {
    versions: VersionTable,
    /// Locked for the length of a turn. It has the worker's newest certificate.
    turn: Mutex<Option<Certificate>>,
    worker_waits: AtomicBool,
    prover: Mutex<Prover>,
    turn_taken: Condvar,
}

/// What the worker knows of the prover.
#[derive(Default)]
struct Prover {
    waker: Option<Waker>,
    /// Whether it has waited through the end of a block, and has had no turn since.
    is_overdue: bool,
    /// Whether the worker is waiting for it to take an overdue turn.
    is_awaited: bool,
}

/// The prover's turn with the state.
pub(crate) struct StateTurn<'a> {
    state: &'a SharedState,
    certificate: MutexGuard<'a, Option<Certificate>>,
    /// Ends the turn early, unless the turn is overdue.
    worker_waits: Option<&'a AtomicBool>,
}

impl SharedState {
    pub(super) fn new(versions: VersionTable) -> Self {
        let (turn, worker_waits, prover, turn_taken) = Default::default();
        Self(Arc::new(Shared { versions, turn, worker_waits, prover, turn_taken }))
    }

    /// The version that a certificate is of, if it is held.
    pub(super) fn find(&self, certificate: Certificate) -> Option<CertifiedVersion> {
        let version = self.0.versions.get(certificate.header.height.0).ok()?;
        (version.root() == certificate.header.root).then_some(CertifiedVersion { certificate, version })
    }

    /// Returns `None` while the worker needs the state, and wakes `waker` when it has finished a job.
    pub(crate) fn try_turn(&self, waker: &Waker) -> Option<StateTurn<'_>> {
        let Shared { turn, worker_waits, prover, turn_taken, .. } = &*self.0;
        // The worker takes this lock after it has released the state, so it cannot miss the waker.
        let mut prover = lock(prover);
        let turn = (!worker_waits.load(Ordering::Relaxed)).then(|| turn.try_lock().ok()).flatten();
        let Some(certificate) = turn else {
            prover.waker = Some(waker.clone());
            return None;
        };
        let is_awaited = std::mem::take(&mut *prover).is_awaited;
        if is_awaited {
            turn_taken.notify_one();
        }
        Some(StateTurn { state: self, certificate, worker_waits: (!is_awaited).then_some(worker_waits) })
    }

    fn offer_overdue_turn(&self) {
        let mut prover = lock(&self.0.prover);
        if std::mem::take(&mut prover.is_overdue) {
            prover.is_awaited = true;
            let waited = self.0.turn_taken.wait_timeout_while(prover, HANDOVER_TIMEOUT, |it| it.is_awaited);
            waited.unwrap_or_else(PoisonError::into_inner).0.is_awaited = false;
        }
    }

    /// `work` returns the worker's newest certificate.
    pub(super) fn worker_turn(&self, is_block: bool, work: impl FnOnce() -> Option<Certificate>) {
        if is_block {
            self.offer_overdue_turn();
        }
        self.0.worker_waits.store(true, Ordering::Relaxed);
        let mut turn = lock(&self.0.turn);
        self.0.worker_waits.store(false, Ordering::Relaxed);
        *turn = work();
        drop(turn);

        let mut prover = lock(&self.0.prover);
        prover.is_overdue |= is_block && prover.waker.is_some();
        // The waker stays until the prover has had a turn, since the worker may take the state again first.
        let waker = prover.waker.clone();
        drop(prover);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl StateTurn<'_> {
    /// Whether the turn must end, now that proofs of `bytes` have been made in it.
    pub(crate) fn is_over(&self, bytes: usize) -> bool {
        match self.worker_waits {
            Some(worker_waits) => bytes >= TURN_BYTES || worker_waits.load(Ordering::Relaxed),
            None => bytes >= OVERDUE_TURN_BYTES,
        }
    }

    /// The newer of `known` and the worker's own certificate, of those whose state is held. Either may hear of one first.
    pub(crate) fn newest_certified(&self, known: Option<Certificate>) -> Option<CertifiedVersion> {
        let held = known.into_iter().chain(*self.certificate).filter_map(|it| self.state.find(it));
        held.max_by_key(CertifiedVersion::height)
    }
}

/// A panic on either thread ends the process, so a poisoned lock has nothing to add.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
