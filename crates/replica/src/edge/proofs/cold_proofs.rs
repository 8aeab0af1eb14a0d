//! **`proofs.cold`.** A proof that needs the disk is made by a [`Loader`], so that it holds up neither the clients'
//! sockets nor other proofs.
//!
//! Proofs are made from certified versions of the state while later blocks run, and neither waits for the
//! other. A read or a subscription that meets a node which is not in memory is proved on another thread
//! (`state.loads`). At most 128 are under way, and the rest wait in their accounts' turns (`proofs.fair`).
//! Outcomes are proved in place, since they have just been written.

use std::borrow::Cow;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use tess_protocol::Proof;
use tess_protocol::api::Tag;
use tess_state::Error;

use super::prover::Prover;
use super::subscriptions::{LoadId, Look};
use crate::ConnectionId;
use crate::workers::loader::{Attempt, Loader};
use crate::workers::{CertifiedVersion, lock};

/// Enough to keep the loader busy between two polls. It has no accounts, so whatever is beyond this waits in the fair queue.
const UNDER_WAY_MAX: usize = 128;

/// The proofs that are with the loader.
pub(super) struct ColdProofs {
    /// Without one, every proof is made in place.
    loader: Option<Loader>,
    /// It is woken when a proof is made.
    waker: Waker,
    under_way: usize,
    finished: Arc<Mutex<Vec<Finished>>>,
    /// The connections that have a read which found no room.
    pub(super) stalled: Vec<ConnectionId>,
}

pub(super) struct Finished {
    pub(super) connection: ConnectionId,
    pub(super) proved: Proved,
    pub(super) cost_bytes: usize,
}

pub(super) enum Proved {
    Read(Tag, Result<Proof, Error>),
    Subscription(LoadId, Result<Look, Error>),
}

impl ColdProofs {
    pub(super) fn new(loader: Option<Loader>) -> Self {
        Self {
            loader,
            waker: Waker::noop().clone(),
            under_way: 0,
            finished: Arc::default(),
            stalled: Vec::new(),
        }
    }

    /// The handle to try a proof with first. If that ends in [`Error::NotInMemory`], the proof is for [`Self::start`].
    pub(super) fn in_place<'a>(&self, at: &'a CertifiedVersion) -> Cow<'a, CertifiedVersion> {
        match self.loader {
            Some(_) => Cow::Owned(CertifiedVersion { version: at.version.without_waiting(), ..*at }),
            None => Cow::Borrowed(at),
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.under_way < UNDER_WAY_MAX
    }

    /// `prove` is run again for as long as it lacks bytes from the disk.
    pub(super) fn start(
        &mut self,
        connection: ConnectionId,
        at: CertifiedVersion,
        prove: impl Fn(&CertifiedVersion, &mut Prover) -> Proved + Send + 'static,
    ) {
        self.under_way += 1;
        let (finished, waker) = (self.finished.clone(), self.waker.clone());
        let attempt: Attempt = Box::new(move |reads| {
            let mut prover = Prover::default();
            let proved =
                prove(&CertifiedVersion { version: at.version.deferring(reads.clone()), ..at }, &mut prover);
            if let Proved::Read(_, Err(Error::NotInMemory))
            | Proved::Subscription(_, Err(Error::NotInMemory)) = proved
            {
                return false;
            }
            let mut finished = lock(&finished);
            finished.push(Finished { connection, proved, cost_bytes: prover.cost_bytes });
            let is_first = finished.len() == 1;
            drop(finished);
            if is_first {
                waker.wake_by_ref();
            }
            true
        });
        self.loader.as_ref().expect("without a loader, every proof may wait").start([attempt]);
    }

    pub(super) fn take_finished(&mut self, waker: &Waker) -> Vec<Finished> {
        self.waker.clone_from(waker);
        let finished = std::mem::take(&mut *lock(&self.finished));
        self.under_way -= finished.len();
        finished
    }

    /// All of them go on together, once half of the room is free, so that the fair queue chooses between them.
    pub(super) fn take_stalled(&mut self) -> Vec<ConnectionId> {
        if self.under_way <= UNDER_WAY_MAX / 2 { std::mem::take(&mut self.stalled) } else { Vec::new() }
    }
}
