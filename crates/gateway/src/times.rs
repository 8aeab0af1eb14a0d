//! Clients' requests for the time. Their salts go upstream as the root of one tree, so a crowd costs the replicas what one client does.

use std::time::Instant;

use tess_crypto::Hash;
use tess_fair::{Cost, FairQueue};
use tess_protocol::api::{Rejection, Tag};
use tess_protocol::time_proof::{SaltTree, TREE_INTERVAL, TREE_SALTS_MAX, TimeProof};
use tess_server::SessionId;

use crate::clients::Clients;

type Asker = (SessionId, Tag);

/// One subnet's salts that wait for the next tree. They take no permits, so they cannot crowd out calls or reads.
pub(crate) struct Salts {
    /// When it is full, the address that has most loses one.
    waiting: FairQueue<(Asker, Hash)>,
    next_tree_at: Instant,
}

/// A tree, and who sent each of its salts.
pub(crate) struct Gathered {
    pub(crate) tree: SaltTree,
    askers: Vec<Asker>,
}

impl Salts {
    pub(crate) fn new(now: Instant) -> Self {
        Self { waiting: FairQueue::new(TREE_SALTS_MAX), next_tree_at: now }
    }

    /// Returns those who have lost their places.
    pub(crate) fn push(&mut self, asker: Asker, salt: Hash) -> impl Iterator<Item = Asker> + use<> {
        let dropped = self.waiting.push(&asker.0.path(), (asker, salt), Cost { work: 1, bytes: 1 });
        dropped.into_iter().map(|(asker, _)| asker)
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_tree_at)
    }

    pub(crate) fn take_if_due(&mut self, now: Instant) -> Option<Gathered> {
        self.deadline().filter(|due| *due <= now)?;
        self.next_tree_at = now + TREE_INTERVAL;
        let (askers, salts) = std::iter::from_fn(|| self.waiting.pop()).unzip();
        Some(Gathered { tree: SaltTree::new(salts)?, askers })
    }
}

impl Gathered {
    pub(crate) fn answer(self, of_root: Result<TimeProof, Rejection>, clients: &mut Clients) {
        for (index, (session, tag)) in self.askers.into_iter().enumerate() {
            let own = of_root.as_ref().map(|proof| self.tree.proof_for(index, proof));
            clients.tell_time(session, tag, own.map_err(Rejection::clone));
        }
    }
}
