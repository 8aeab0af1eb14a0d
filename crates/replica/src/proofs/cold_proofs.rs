//! Rule `proofs.cold`. A proof that needs the disk is made on a pool of threads, so that it holds up neither the clients'
//! sockets nor other proofs.

use std::sync::{Arc, Mutex};
use std::task::Waker;

use tess_protocol::Proof;
use tess_protocol::api::Tag;
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::READ_BYTES_MAX;
use tess_state::Version;

use super::prover::prove_with;
use crate::workers::{CertifiedVersion, lock};
use crate::{ConnectionId, ThreadPool};

/// Enough to keep the pool busy between two polls. The pool has no accounts, so whatever is beyond this waits in the fair queue.
const UNDER_WAY_MAX: usize = 128;

/// The reads that are with the pool.
pub(super) struct ColdProofs {
    pool: Arc<dyn ThreadPool>,
    under_way: usize,
    finished: Arc<Mutex<Vec<Finished>>>,
    /// The connections whose next read has found no room.
    stalled: Vec<ConnectionId>,
}

pub(super) struct Finished {
    pub(super) connection: ConnectionId,
    pub(super) tag: Tag,
    /// Absent if the state is damaged.
    pub(super) proof: Option<Proof>,
}

impl ColdProofs {
    pub(super) fn new(pool: Arc<dyn ThreadPool>) -> Self {
        Self { pool, under_way: 0, finished: Arc::default(), stalled: Vec::new() }
    }

    /// Whether another read can be started. If not, [`Self::take_stalled`] will name the connection when one can.
    pub(super) fn reserve(&mut self, connection: ConnectionId) -> bool {
        let has_room = self.under_way < UNDER_WAY_MAX;
        self.stalled.extend((!has_room).then_some(connection));
        has_room
    }

    /// Wakes `waker` when the proof is made.
    pub(super) fn start(
        &mut self,
        (connection, tag): (ConnectionId, Tag),
        at: CertifiedVersion,
        ranges: Vec<KeyRange>,
        waker: Waker,
    ) {
        self.under_way += 1;
        let finished = self.finished.clone();
        self.pool.spawn(Box::new(move || {
            let proof = prove_with(Version::page, &at, &ranges, READ_BYTES_MAX).ok();
            let mut finished = lock(&finished);
            finished.push(Finished { connection, tag, proof });
            let is_first = finished.len() == 1;
            drop(finished);
            if is_first {
                waker.wake();
            }
        }));
    }

    pub(super) fn take_finished(&mut self) -> Vec<Finished> {
        let finished = std::mem::take(&mut *lock(&self.finished));
        self.under_way -= finished.len();
        finished
    }

    /// All of them go on together, once half of the room is free, so that the fair queue chooses between them.
    pub(super) fn take_stalled(&mut self) -> Vec<ConnectionId> {
        if self.under_way <= UNDER_WAY_MAX / 2 { std::mem::take(&mut self.stalled) } else { Vec::new() }
    }
}
