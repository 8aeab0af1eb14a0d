//! Hashing what a block changed, many nodes at a time.
//!
//! SIMD can hash up to sixteen inputs at once if they have one key and one length. Buckets of the
//! same padded size qualify, and so do branches at the same position; and since positions rise
//! downwards, taking the highest first also puts children before their parents.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use tess_crypto::Hash;

use crate::arena::Arena;
use crate::hashing::{self, BATCH, BLOCK_BYTES, BUCKET_BLOCKS_MAX};
use crate::slots::{Body, Branch, NodeId};

/// The nodes that have been found fresh, and are yet to be hashed. Empty between blocks.
#[derive(Default)]
pub(crate) struct Sealing {
    branches: Vec<(NodeId, Branch)>,
    /// By size.
    buckets: [Vec<NodeId>; BUCKET_BLOCKS_MAX],
}

impl Arena {
    /// Counts each node of the frontier as held, goes on below those that are fresh, and hashes the fresh leaves. It stops when the
    /// frontier is empty or has grown to `frontier_max`, and returns the size of the fresh nodes that it has passed.
    pub(crate) fn seal_frontier(&mut self, sealing: &mut Sealing, frontier_max: usize) -> usize {
        let mut bytes = 0;
        while self.frontier.len() < frontier_max
            && let Some(id) = self.frontier.pop_front()
        {
            if self.slots.stamp(id).is_none() {
                self.hold(id);
                continue;
            }
            self.slots.set_stamp(id, None);
            bytes += self.open_accounts(id);
            match self.body(id) {
                Body::Branch(branch) => {
                    sealing.branches.push((id, branch));
                    self.extend_frontier(branch);
                }
                Body::Leaf(leaf) if leaf.is_bucket() => {
                    leaf.prefetch();
                    let alike = &mut sealing.buckets[leaf.bytes().len() / BLOCK_BYTES - 1];
                    // Those before it have reached the cache by now, and have not left it yet.
                    if alike.len() == BATCH {
                        self.seal_buckets(alike);
                    }
                    alike.push(id);
                }
                _ => {
                    let hash = self.slots.leaf_mut(id).expect("a fresh node is in memory").seal();
                    self.slots.set_hash(id, hash);
                }
            }
        }
        sealing
            .buckets
            .iter_mut()
            .filter(|alike| !alike.is_empty())
            .for_each(|alike| self.seal_buckets(alike));
        bytes
    }

    /// Hashes the branches that [`Self::seal_frontier`] has passed. All that is under them has been sealed.
    pub(crate) fn finish_sealing(&mut self, Sealing { branches, .. }: &mut Sealing) {
        branches.sort_unstable_by_key(|(_, branch)| Reverse(branch.position));
        let mut unfetched = branches.iter().flat_map(|(_, branch)| branch.children).skip(2 * BATCH);
        for alike in branches.chunk_by(|a, b| a.1.position == b.1.position) {
            for batch in alike.chunks(BATCH) {
                unfetched.by_ref().take(2 * batch.len()).for_each(|child| self.prefetch(child));
                self.seal_branches(batch);
            }
        }
        branches.clear();
    }

    fn seal_buckets(&mut self, batch: &mut Vec<NodeId>) {
        let inputs: ArrayVec<_, BATCH> = batch.iter().map(|id| self.leaf(*id).bytes()).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::padded_buckets(&inputs, &mut hashes);
        drop(inputs);
        batch.drain(..).zip(hashes).for_each(|(id, hash)| self.slots.set_hash(id, Hash(hash)));
    }

    fn seal_branches(&mut self, batch: &[(NodeId, Branch)]) {
        let pairs: ArrayVec<_, BATCH> =
            batch.iter().map(|(_, branch)| branch.children.map(|id| self.hash(id).0)).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::branches(batch[0].1.position, &pairs, &mut hashes);
        batch.iter().zip(hashes).for_each(|((id, _), hash)| self.slots.set_hash(*id, Hash(hash)));
    }
}
