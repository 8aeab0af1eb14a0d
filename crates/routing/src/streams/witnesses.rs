//! **`restore.witnessed`.** Has the other subnets tell this one that it has gone back, if its own disks cannot.
//!
//! Snapshots of all disks look just like a restart. But a peer's head counts the slices that it has taken, and the ones that it has freed.
//! So a block that changes owners, families or another shared setting sends every peer a slice, if only an empty one. A head that acknowledges
//! a slice which this chain did not send, or has freed one which it did not take, then proves a restore.
//!
//! A pause sends every peer a slice too, whose acknowledgement cannot be older than the pause. The suspicion (`restore.suspected`) lasts
//! until each peer has acknowledged it, or for 10 s, so that a restart needs no other subnet. A proof that comes later counts all the same.
//!
//! A peer that is in trouble gets its slice once it has recovered, so that none pile up. One that the governors have given up on is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::restore::Consulted;
use tess_protocol::{Fork, Height, SubnetId, Time};

use crate::bounds::SILENCE_MAX;
use crate::layout::Rows;
use crate::{BlockContext, Router, StreamHead};

/// The peer must make a block to take the slice, and this subnet another to take the acknowledgement.
const WAIT_MAX: Duration = SILENCE_MAX.saturating_mul(2);

/// What this subnet has yet to tell its peers, and to hear from them.
#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Witnesses {
    /// The peers that are owed a slice.
    untold: BTreeSet<SubnetId>,
    asked: BTreeMap<SubnetId, Question>,
    /// The running time until which the present suspicion waits for those, if a pause has raised it.
    awaited_until: Option<Time>,
    /// Whether a peer has proven a restore since the last `end_restore`.
    pub(crate) has_proof: bool,
}

/// A slice that was sent after a pause, and has not been acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Question {
    slice: u64,
    /// Of the block after the first pause that the peer has not answered for.
    since: Height,
}

impl Witnesses {
    /// Whether the present suspicion has asked the peers.
    pub(crate) fn has_asked(&self) -> bool {
        self.awaited_until.is_some()
    }

    pub(crate) fn end_wait(&mut self) {
        self.awaited_until = None;
    }

    /// `realign` has heard every peer since.
    pub(crate) fn forget_questions(&mut self) {
        *self = Self { untold: std::mem::take(&mut self.untold), ..Self::default() };
    }
}

impl Router {
    /// Whether a peer has yet to answer for the last pause, and is still waited for.
    pub fn awaits_witnesses(&self) -> bool {
        let Witnesses { asked, awaited_until, .. } = &self.counters.witnesses;
        !asked.is_empty() && awaited_until.is_some_and(|until| self.counters.running < until)
    }
}

impl BlockContext {
    /// Makes sure that no restore can lose this block unnoticed, once it has reached a peer.
    pub fn tell_witnesses(&mut self) {
        let peers = self.peers();
        self.router.counters.witnesses.untold.extend(peers);
    }

    /// To be called in the first block after a pause.
    pub(crate) fn ask_witnesses(&mut self) {
        let height = self.height();
        for peer in self.peers() {
            if !self.has_given_up_on(peer) {
                let slice = self.router.streams.get(&peer).map_or(0, |head| head.sent);
                let asked = self.router.counters.witnesses.asked.entry(peer);
                asked.or_insert(Question { slice, since: height }).slice = slice;
            }
        }
        self.router.counters.witnesses.awaited_until = Some(self.router.counters.running + WAIT_MAX);
        self.tell_witnesses();
    }

    /// To be called before the block's slices are appended.
    pub(crate) fn begin_owed_slices(&mut self) {
        for peer in std::mem::take(&mut self.router.counters.witnesses.untold) {
            if self.has_given_up_on(peer) {
                self.router.counters.witnesses.asked.remove(&peer);
            } else if self.router.is_in_trouble(peer) {
                self.router.counters.witnesses.untold.insert(peer);
            } else {
                self.streams.outboxes.entry(peer).or_default().begin_slice();
            }
        }
    }

    /// Takes `theirs`, the peer's head as of that `date`. `has_forgotten` is whether it acknowledges a slice that this chain did not send.
    pub(crate) fn hear_witness(
        &mut self,
        peer: SubnetId,
        date: Time,
        theirs: &StreamHead,
        has_forgotten: bool,
    ) {
        let received = self.router.streams.get(&peer).map_or(0, |head| head.received);
        // Anyone may have kept a head of a chain that the peer has lost, and that this subnet's last restore was lined up without.
        let is_proof =
            (has_forgotten || theirs.acknowledged > received) && date > self.router.write_off.realigned_at;
        if !is_proof && !self.router.suspects_restore && self.router.counters.witnesses.asked.is_empty()
            || self.has_given_up_on(peer)
        {
            return;
        }
        let (height, witnesses) = (self.height(), &mut self.router.counters.witnesses);
        let question = witnesses.asked.get(&peer).copied();
        if is_proof || question.is_some_and(|it| theirs.received > it.slice) {
            witnesses.asked.remove(&peer);
        }
        if is_proof && !std::mem::replace(&mut witnesses.has_proof, true) {
            self.know_restore(Fork { lowest: question.map_or(height, |it| it.since), highest: height });
        }
        theirs.delegation.into_iter().for_each(|it| self.hear_delegation(it));
    }

    fn peers(&self) -> impl Iterator<Item = SubnetId> + use<> {
        let here = self.router.here;
        (0..=u16::MAX).take(self.router.subnets).map(SubnetId).filter(move |peer| *peer != here)
    }

    fn has_given_up_on(&mut self, peer: SubnetId) -> bool {
        self.state.read(&Consulted::key(peer)) == Some(Consulted::GivenUp)
    }
}
