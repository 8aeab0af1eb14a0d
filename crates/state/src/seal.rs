//! Hashing what a block changed, many nodes at a time.
//!
//! SIMD can hash up to sixteen inputs at once if they have one key and one length. Buckets of the
//! same padded size qualify, and so do branches at the same position; and since positions rise
//! downwards, taking the highest first also puts children before their parents.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use tess_crypto::Hash;

use crate::arena::{Arena, Status};
use crate::hashing::{self, BATCH, BLOCK_BYTES, BUCKET_BLOCKS_MAX};
use crate::leaf::Leaf;
use crate::slots::{Body, Branch, NodeId};

/// How many nodes ahead a leaf's bytes are asked for. The nodes themselves are asked for twice as far ahead.
const LOOKAHEAD: usize = 12;

/// The fresh nodes. Empty between blocks.
#[derive(Default)]
pub(crate) struct Sealing {
    branches: Vec<(NodeId, Branch)>,
    /// By size.
    buckets: [Vec<NodeId>; BUCKET_BLOCKS_MAX],
}

impl Arena {
    /// Hashes every fresh node.
    pub(crate) fn seal(&mut self, Sealing { branches, buckets }: &mut Sealing) {
        for index in 0..self.fresh.len() {
            self.fresh.get(index + 2 * LOOKAHEAD).into_iter().for_each(|later| self.prefetch(*later));
            let soon = self.fresh.get(index + LOOKAHEAD);
            soon.and_then(|soon| self.warm_leaf(*soon)).into_iter().for_each(Leaf::prefetch);
            let id = self.fresh[index];
            let node = &mut self[id];
            if node.status != Status::Fresh || node.holders == 0 {
                continue;
            }
            node.status = Status::Hashed;
            match self.body(id) {
                Body::Branch(branch) => branches.push((id, branch)),
                Body::Leaf(leaf) if leaf.run().is_some() => {
                    let alike = &mut buckets[leaf.bytes().len() / BLOCK_BYTES - 1];
                    alike.push(id);
                    // While they are still in the cache.
                    if alike.len() == BATCH {
                        self.seal_buckets(alike);
                        alike.clear();
                    }
                }
                _ => {
                    let hash = self.slots.leaf_mut(id).expect("a fresh node is in memory").seal();
                    self.slots.set_hash(id, hash);
                }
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
        self.fresh.clear();
    }

    fn seal_buckets(&mut self, batch: &[NodeId]) {
        let inputs: ArrayVec<_, BATCH> = batch.iter().map(|id| self.leaf(*id).bytes()).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::padded_buckets(&inputs, &mut hashes);
        drop(inputs);
        batch.iter().zip(hashes).for_each(|(id, hash)| self.slots.set_hash(*id, Hash(hash)));
    }

    fn seal_branches(&mut self, batch: &[(NodeId, Branch)]) {
        let pairs: ArrayVec<_, BATCH> =
            batch.iter().map(|(_, branch)| branch.children.map(|id| self.hash(id).0)).collect();
        let mut hashes = [[0; 32]; BATCH];
        hashing::branches(batch[0].1.position, &pairs, &mut hashes);
        batch.iter().zip(hashes).for_each(|((id, _), hash)| self.slots.set_hash(*id, Hash(hash)));
    }
}
