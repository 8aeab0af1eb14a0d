//! Totals of the work that all nodes have done. One seed gives the same counts on any machine.

use std::ops::{Index, IndexMut};

use tess_crypto::meter::Operation;
use tess_state::TrieWork;

use crate::Sim;

/// One kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// Between nodes, once for each recipient.
    Messages,
    /// All that one poll sends to one node is one write.
    Writes,
    /// Of the messages between nodes.
    Bytes,
    Polls,
    Syncs,
    /// Ed25519.
    SignaturesMade,
    SignaturesChecked,
    /// BLS signatures made, checked or combined.
    ThresholdOperations,
    TrieNodesHashed,
    /// Descents of the trie, which writes and proofs make too.
    RowsRead,
}

impl Count {
    pub const ALL: [Self; 10] = [
        Self::Messages,
        Self::Writes,
        Self::Bytes,
        Self::Polls,
        Self::Syncs,
        Self::SignaturesMade,
        Self::SignaturesChecked,
        Self::ThresholdOperations,
        Self::TrieNodesHashed,
        Self::RowsRead,
    ];
}

/// A total for each [`Count`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts([u64; Count::ALL.len()]);

impl Counts {
    pub(crate) fn add_signatures(&mut self, operation: Operation, times: u64) {
        self[match operation {
            Operation::Ed25519Sign => Count::SignaturesMade,
            Operation::Ed25519Verify | Operation::Ed25519VerifyInBatch => Count::SignaturesChecked,
            _ => Count::ThresholdOperations,
        }] += times;
    }

    /// Adds what this thread has done in tries since the last call.
    pub(crate) fn add_trie_work(&mut self) {
        self[Count::TrieNodesHashed] += TrieWork::NodeHashed.take();
        self[Count::RowsRead] += TrieWork::Lookup.take();
    }
}

impl Index<Count> for Counts {
    type Output = u64;

    fn index(&self, count: Count) -> &u64 {
        &self.0[count as usize]
    }
}

impl IndexMut<Count> for Counts {
    fn index_mut(&mut self, count: Count) -> &mut u64 {
        &mut self.0[count as usize]
    }
}

impl Sim {
    /// Since the simulation began. Syncs are those of the disks that the nodes have now.
    pub fn counts(&self) -> Counts {
        let mut counts = self.counts;
        counts[Count::Syncs] = self.nodes.iter().map(|node| node.disk.syncs()).sum();
        counts
    }
}
