//! The lock by which the state worker shares the state with whoever makes proofs.
//!
//! The worker has priority: it waits for at most the one proof that is being made. The prover never blocks. It is
//! woken when the state is free, and is given one turn between two blocks if a worker that is behind leaves it none.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use tess_protocol::{Certificate, Height};
use tess_state::State;

use super::StateWorker;
use crate::{Done, Job, Worker};

/// What may be proved in one turn, before the prover's thread sees to its sockets.
const TURN_BYTES: usize = 256 << 10;

/// What may be proved between two blocks that follow each other at once. It takes a few milliseconds.
const OVERDUE_TURN_BYTES: usize = 4 << 20;

/// The worker goes on if the prover does not come for an overdue turn within this time.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(5);

/// A handle on the state worker, which is itself that lane's [`Worker`].
#[derive(Clone)]
pub(crate) struct SharedState(Arc<Shared>);

struct Shared {
    worker: Mutex<StateWorker>,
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
    worker: MutexGuard<'a, StateWorker>,
    /// Ends the turn early, unless the turn is overdue.
    worker_waits: Option<&'a AtomicBool>,
}

impl SharedState {
    pub(crate) fn new(worker: StateWorker) -> Self {
        let (worker_waits, prover, turn_taken) = Default::default();
        Self(Arc::new(Shared { worker: Mutex::new(worker), worker_waits, prover, turn_taken }))
    }

    /// Returns `None` while the worker needs the state, and wakes `waker` when it has finished a job.
    pub(crate) fn try_turn(&self, waker: &Waker) -> Option<StateTurn<'_>> {
        let Shared { worker, worker_waits, prover, turn_taken } = &*self.0;
        // The worker takes this lock after it has released the state, so it cannot miss the waker.
        let mut prover = lock(prover);
        let worker = (!worker_waits.load(Ordering::Relaxed)).then(|| worker.try_lock().ok()).flatten();
        let Some(worker) = worker else {
            prover.waker = Some(waker.clone());
            return None;
        };
        let is_awaited = std::mem::take(&mut *prover).is_awaited;
        if is_awaited {
            turn_taken.notify_one();
        }
        Some(StateTurn { worker, worker_waits: (!is_awaited).then_some(worker_waits) })
    }

    fn offer_overdue_turn(&self) {
        let mut prover = lock(&self.0.prover);
        if std::mem::take(&mut prover.is_overdue) {
            prover.is_awaited = true;
            let waited = self.0.turn_taken.wait_timeout_while(prover, HANDOVER_TIMEOUT, |it| it.is_awaited);
            waited.unwrap_or_else(PoisonError::into_inner).0.is_awaited = false;
        }
    }

    fn with_worker<T>(&self, is_block: bool, work: impl FnOnce(&mut StateWorker) -> T) -> T {
        self.0.worker_waits.store(true, Ordering::Relaxed);
        let mut worker = lock(&self.0.worker);
        self.0.worker_waits.store(false, Ordering::Relaxed);
        let result = work(&mut worker);
        drop(worker);

        let mut prover = lock(&self.0.prover);
        prover.is_overdue |= is_block && prover.waker.is_some();
        // The waker stays until the prover has had a turn, since the worker may take the state again first.
        let waker = prover.waker.clone();
        drop(prover);
        waker.into_iter().for_each(Waker::wake);
        result
    }
}

impl Worker for SharedState {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let (mut done, mut jobs) = (Vec::new(), jobs.into_iter().peekable());
        // The state is released after each block, and not after the small jobs around it.
        while jobs.peek().is_some() {
            let mut group: Vec<_> =
                std::iter::from_fn(|| jobs.next_if(|job| job.executes().is_none())).collect();
            let block = jobs.next();
            let is_block = block.is_some();
            if is_block {
                self.offer_overdue_turn();
            }
            group.extend(block);
            done.extend(self.with_worker(is_block, |worker| worker.run(group)));
        }
        done
    }

    fn with_state(&mut self, visit: &mut dyn FnMut(&mut State)) {
        self.with_worker(false, |worker| visit(&mut worker.state));
    }
}

impl StateTurn<'_> {
    pub(crate) fn state(&mut self) -> &mut State {
        &mut self.worker.state
    }

    /// Whether the turn must end, now that proofs of `bytes` have been made in it.
    pub(crate) fn is_over(&self, bytes: usize) -> bool {
        match self.worker_waits {
            Some(worker_waits) => bytes >= TURN_BYTES || worker_waits.load(Ordering::Relaxed),
            None => bytes >= OVERDUE_TURN_BYTES,
        }
    }

    pub(crate) fn holds(&self, certificate: &Certificate) -> bool {
        self.worker.state.root(certificate.header.height.0) == Some(certificate.header.root)
    }

    /// The newer of `known` and the worker's own certificate, of those whose state is held. Either may hear of one first.
    pub(crate) fn newest_certificate(&self, known: Option<Certificate>) -> Option<Certificate> {
        let held = known.into_iter().chain(self.worker.certificate).filter(|it| self.holds(it));
        held.max_by_key(|certificate| certificate.header.height)
    }

    /// Keeps the worker from freeing this version.
    pub(crate) fn retain(&mut self, height: Height) {
        self.worker.retained.insert(height);
    }

    pub(crate) fn release(&mut self, height: Height) {
        self.worker.retained.remove(&height);
    }
}

/// A panic on either thread ends the process, so a poisoned lock has nothing to add.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
