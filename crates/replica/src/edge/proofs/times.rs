//! Rule `time.requests`. Answers the requests for the time, once their tree's root is in a certified state.

use std::time::Duration;

use tess_protocol::Time;
use tess_protocol::api::{Rejection, Response, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::limits::READ_BYTES_MAX;
use tess_protocol::time_proof::{SaltTree, TimeProof};

use super::Clients;
use super::prover::Prover;
use crate::ConnectionId;

/// As for a call.
const WAIT_MAX: Duration = Duration::from_secs(60);

/// A tree whose root is on its way to the row at `key`.
pub(crate) struct AwaitedTree {
    pub(crate) key: Vec<u8>,
    pub(crate) tree: SaltTree,
    /// One for each salt.
    pub(crate) askers: Vec<(ConnectionId, Tag)>,
    pub(crate) since: Time,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct AwaitedTrees {
    trees: Vec<AwaitedTree>,
    has_news: bool,
}

impl AwaitedTrees {
    /// To be called for every notice, since that may bring a certificate.
    pub(super) fn notice(&mut self, trees: Vec<AwaitedTree>) {
        self.trees.extend(trees);
        self.has_news = true;
    }

    pub(super) fn deadline(&self) -> Time {
        let due = |oldest: &AwaitedTree| if self.has_news { Time(0) } else { oldest.since + WAIT_MAX };
        self.trees.first().map_or(Time::NEVER, due)
    }

    pub(super) fn answer(&mut self, now: Time, mut prover: Prover, clients: &mut dyn Clients) {
        self.has_news = false;
        self.trees.retain(|awaited| {
            let proof = awaited.prove(&mut prover);
            if proof.is_none() && now < awaited.since + WAIT_MAX {
                return true;
            }
            for (index, &(connection, tag)) in awaited.askers.iter().enumerate() {
                let own = proof.as_ref().map(|proof| awaited.tree.proof_for(index, proof));
                clients.respond(connection, Response::Time(tag, own.ok_or(Rejection::Unavailable)));
            }
            false
        });
    }
}

impl AwaitedTree {
    fn prove(&self, prover: &mut Prover) -> Option<TimeProof> {
        let certified = prover.newest.clone()?;
        certified.version.get(&self.key).ok()?.filter(|row| row[..] == self.tree.root().0)?;
        let proof = prover.prove(&certified, &[KeyRange::only(self.key.clone())], READ_BYTES_MAX).ok()?;
        Some(TimeProof { path: Vec::new(), proof })
    }
}
