//! Hashing what a block changed, many nodes at a time.
//!
//! SIMD can hash up to sixteen inputs at once if they have one key and one length. Buckets of the
//! same padded size qualify, and so do branches at the same position; and since positions rise
//! downwards, taking the highest first also puts children before their parents.

use std::cmp::Reverse;
use std::collections::VecDeque;

use arrayvec::ArrayVec;
use tess_crypto::Hash;

use crate::arena::{Arena, Body, Branch, NodeId, Status};
use crate::hashing::{self, BATCH, BLOCK_BYTES, BUCKET_BLOCKS_MAX};

/// How many nodes ahead of the walk their contents are asked for.
const LOOKAHEAD: usize = 12;

/// The fresh nodes. Empty between blocks.
#[derive(Default)]
pub(crate) struct Sealing {
    queue: VecDeque<NodeId>,
    branches: Vec<(NodeId, Branch)>,
    /// By size.
    buckets: [Vec<NodeId>; BUCKET_BLOCKS_MAX],
}

impl Arena {
    /// Hashes every fresh node under `root`.
    pub(crate) fn seal(&mut self, root: NodeId, Sealing { queue, branches, buckets }: &mut Sealing) {
        // Breadth first, so that the cache misses overlap.
        queue.extend((self[root].status == Status::Fresh).then_some(root));
        while let Some(id) = queue.pop_front() {
            if let Some(soon) = queue.get(LOOKAHEAD) {
                match &self[*soon].body {
                    Body::Branch(branch) => branch.children.iter().for_each(|child| self.prefetch(*child)),
                    Body::Leaf(leaf) => leaf.prefetch(),
                    _ => {}
                }
            }
            let node = &mut self[id];
            node.status = Status::Hashed;
            match &mut node.body {
                &mut Body::Branch(branch) => {
                    queue
                        .extend(branch.children.iter().filter(|child| self[**child].status == Status::Fresh));
                    branches.push((id, branch));
                }
                Body::Leaf(leaf) if leaf.run().is_some() => {
                    let alike = &mut buckets[leaf.bytes().len() / BLOCK_BYTES - 1];
                    alike.push(id);
                    // While they are still in the cache.
                    if alike.len() == BATCH {
                        self.seal_buckets(alike);
                        alike.clear();
                    }
                }
                Body::Leaf(leaf) => node.hash = leaf.seal(),
                _ => unreachable!("a fresh node is in memory"),
            }
        }
        buckets.iter().filter(|alike| !alike.is_empty()).for_each(|alike| self.seal_buckets(alike));
        branches.sort_unstable_by_key(|(_, branch)| Reverse(branch.position));
        let mut unfetched = branches.iter().flat_map(|(_, branch)| branch.children).skip(2 * BATCH);
        for alike in branches.chunk_by(|a, b| a.1.position == b.1.position) {
            for batch in alike.chunks(BATCH) {
                unfetched.by_ref().take(2 * batch.len()).for_each(|child| self.prefetch(child));
                self.seal_branches(batch);
            }
        }
        buckets.iter_mut().for_each(Vec::clear);
        branches.clear();
    }

    fn seal_buckets(&mut self, batch: &[NodeId]) {
        let inputs: ArrayVec<_, BATCH> = batch.iter().map(|id| self.leaf(*id).bytes()).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::padded_buckets(&inputs, &mut hashes);
        drop(inputs);
        batch.iter().zip(hashes).for_each(|(id, hash)| self[*id].hash = Hash(hash));
    }

    fn seal_branches(&mut self, batch: &[(NodeId, Branch)]) {
        let pairs: ArrayVec<_, BATCH> =
            batch.iter().map(|(_, branch)| branch.children.map(|id| self[id].hash.0)).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::branches(batch[0].1.position, &pairs, &mut hashes);
        batch.iter().zip(hashes).for_each(|((id, _), hash)| self[*id].hash = Hash(hash));
    }
}
