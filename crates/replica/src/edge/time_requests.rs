//! **`time.requests`.** Gathers clients' salts into trees, so that any number of them cost the chain one call.
//!
//! Up to 1,024 salts of requests for the time wait. When there are more, the account that has most loses one.
//! At most every 100 ms the node hashes them into a tree, and puts a time call (`calls.time`) with its root
//! in its next batch, without admission. It answers them all from the first certified state that has that
//! root.

use tess_crypto::Hash;
use tess_fair::{Cost, FairQueue};
use tess_protocol::api::{Rejection, Response, Tag};
use tess_protocol::time_proof::{SaltTree, TREE_INTERVAL, TREE_SALTS_MAX, TimeCall};
use tess_protocol::{NodeIndex, Time, keys};

use crate::ConnectionId;
use crate::edge::proofs::AwaitedTree;
use crate::outbox::Outbox;

/// The salts that wait for the next tree, and the trees that the proofs have yet to hear of.
pub(crate) struct TimeRequests {
    me: NodeIndex,
    /// When it is full, the address that has most loses one.
    salts: FairQueue<((ConnectionId, Tag), Hash)>,
    next_tree_at: Time,
    /// A row is used again after 25.6 s at the earliest, which leaves time to prove it.
    slot: u8,
    trees: Vec<AwaitedTree>,
}

impl TimeRequests {
    pub(crate) fn new(me: NodeIndex) -> Self {
        Self { me, salts: FairQueue::new(TREE_SALTS_MAX), next_tree_at: Time(0), slot: 0, trees: Vec::new() }
    }

    pub(crate) fn push(&mut self, connection: ConnectionId, tag: Tag, salt: Hash, out: &mut Outbox) {
        let cost = Cost { work: 1, bytes: 1 };
        for ((connection, tag), _) in self.salts.push(&connection.path(), ((connection, tag), salt), cost) {
            out.respond(connection, Response::Time(tag, Err(Rejection::Overloaded)));
        }
    }

    /// The call for the next tree, if one is due.
    pub(crate) fn poll(&mut self, now: Time) -> Option<TimeCall> {
        if now < self.deadline() {
            return None;
        }
        let (askers, salts) = std::iter::from_fn(|| self.salts.pop()).unzip();
        let tree = SaltTree::new(salts)?;
        (self.next_tree_at, self.slot) = (now + TREE_INTERVAL, self.slot.wrapping_add(1));
        let call = TimeCall { slot: self.slot, root: tree.root() };
        self.trees.push(AwaitedTree { key: keys::time_row(self.me, self.slot), tree, askers, since: now });
        Some(call)
    }

    pub(crate) fn take_trees(&mut self) -> Vec<AwaitedTree> {
        std::mem::take(&mut self.trees)
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.salts.is_empty() { Time::NEVER } else { self.next_tree_at }
    }
}
