//! Rule A1. Who checks a batch's signatures.
//!
//! A batch is valid if this node has checked it, or if f + 1 nodes say that they have, for one of those is honest.
//! The rest of this file only saves work: a node that waits too long for attestations checks the batch itself.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tess_peers::{PeerHealth, Peers};
use tess_protocol::{Batch, BatchId, Block, NodeIndex, NodeSet, Time};

use super::pool::{Pool, Source};

/// How much longer attestations may take for each call in the block.
const CHECK_TIME: Duration = Duration::from_micros(10);

/// What this node knows of a batch's signatures. The answer depends only on the batch's bytes, so all nodes reach the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Validity {
    /// No block that this node has voted for or finalized names it. Such a batch costs no checking.
    Unknown,
    /// Others are checking it.
    Awaited,
    /// This node is checking it, because it is on duty or because the `late` checkers have not attested.
    Checking {
        late: NodeSet,
    },
    Valid,
    Invalid,
}

/// A batch that others should attest to by a certain time.
pub(super) struct Awaited {
    batch: BatchId,
    checkers: NodeSet,
    pub(super) due: Time,
}

impl Pool {
    /// Starts finding out which of `block`'s batches are valid, for a block that this node has voted for or finalized.
    pub fn validate(&mut self, now: Time, block: &Block, peers: &Peers) {
        let calls: usize =
            block.payload.batches.iter().filter_map(|id| self.get(*id)).map(|it| it.calls().len()).sum();
        let due = now + peers.round_trip().timeout() + CHECK_TIME * calls as u32;
        let suspects = peers.health.suspects(now);
        for id in &block.payload.batches {
            let Some(held) = self.held.get(id).filter(|held| held.validity == Validity::Unknown) else {
                continue;
            };
            let checkers = match held.source {
                Some(Source::Author(author)) if held.batch.has_only_calls() => {
                    self.checkers(block, suspects.union(NodeSet::only(author)))
                }
                _ => NodeSet::only(self.me),
            };
            if checkers.contains(self.me) {
                self.check_here(*id, NodeSet::EMPTY);
            } else {
                self.held.entry(*id).and_modify(|held| held.validity = Validity::Awaited);
                self.awaited.push(Awaited { batch: *id, checkers, due });
            }
        }
    }

    /// The f nodes that check a batch beside its author. The same few check all of a block's, since many signatures at
    /// once cost less each.
    fn checkers(&self, block: &Block, excused: NodeSet) -> NodeSet {
        let nodes = self.everyone.len();
        let first = (block.height.0 % nodes as u64) as usize * self.faults % nodes;
        let in_line = self.everyone.iter().cycle().skip(first).take(nodes);
        in_line.filter(|node| !excused.contains(*node)).take(self.faults).collect()
    }

    /// Has this node check the batch, unless it has begun to or knows the answer. Returns what it knows so far.
    pub(super) fn check_here(&mut self, id: BatchId, late: NodeSet) -> Validity {
        let Some(held) = self.held.get_mut(&id) else { return Validity::Unknown };
        if matches!(held.validity, Validity::Unknown | Validity::Awaited) {
            held.validity = Validity::Checking { late };
            self.to_check.push(held.batch.clone());
        }
        held.validity
    }

    /// `from` says that it has checked these batches itself, and found them valid.
    pub fn attested(&mut self, from: NodeIndex, batches: &[BatchId]) {
        for id in batches {
            // Checking stream slices also tells where they take each stream, which an attestation does not.
            let Some(held) = self.held.get_mut(id).filter(|held| held.batch.has_only_calls()) else {
                continue;
            };
            held.attesters.insert(from);
            if held.attesters.len() > self.faults && held.validity != Validity::Invalid {
                held.validity = Validity::Valid;
            }
        }
    }

    /// The batches that this node should check now.
    pub fn take_unchecked(&mut self, now: Time) -> Vec<Arc<Batch>> {
        for awaited in mem::take(&mut self.awaited) {
            match self.held.get(&awaited.batch).filter(|held| held.validity == Validity::Awaited) {
                Some(held) if awaited.due <= now => {
                    self.check_here(awaited.batch, awaited.checkers.minus(held.attesters));
                }
                Some(_) => self.awaited.push(awaited),
                None => {}
            }
        }
        mem::take(&mut self.to_check)
    }

    /// Takes the result of this node's own check. Returns whether peers may be waiting for an attestation.
    ///
    /// Late checkers have failed only if the batch is valid, since nobody attests to an invalid one.
    pub fn checked(&mut self, now: Time, id: BatchId, is_valid: bool, health: &mut PeerHealth) -> bool {
        let Some(held) = self.held.get_mut(&id) else { return false };
        let before =
            mem::replace(&mut held.validity, if is_valid { Validity::Valid } else { Validity::Invalid });
        match (is_valid, before, held.source) {
            (true, Validity::Checking { late }, _) => {
                late.iter().for_each(|checker| health.failed(now, checker))
            }
            (false, _, Some(Source::Author(author))) => self.forgers.failed(now, author),
            _ => {}
        }
        is_valid && held.source.is_some() && held.batch.has_only_calls()
    }
}
