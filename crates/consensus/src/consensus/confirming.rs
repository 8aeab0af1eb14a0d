//! Rules F2 and F3: the step that makes a block final, and why none becomes final above an upgrade's stop.

use tess_protocol::Time;
use tess_signer::Confirmable;

use super::Consensus;
use crate::tree::{Place, parent_of};
use crate::{Ballot, Chain, Message, Quorum, Step};

impl Consensus {
    /// Rule F3. This node confirms no block after the first that is dated `stop_at` or later. Once that one is final,
    /// it casts no vote at all.
    pub fn set_stop(&mut self, stop_at: Time) {
        self.stop_at = stop_at;
    }

    pub(super) fn may_vote(&self) -> bool {
        !self.is_abstaining && !self.has_reached_stop(self.tree.root())
    }

    /// Rule F2. Every finalization is confirmed, even after a higher one, since the others may never see that one.
    pub(super) fn vote_to_confirm(&mut self) {
        let unconfirmed = self.rounds.values().filter(|round| !round.has_confirmed);
        let proofs: Vec<_> = unconfirmed.filter_map(|round| round.finalization).collect();
        for proof in proofs {
            let Ballot { height, block, .. } = proof.ballot();
            if self.may_vote()
                && self.has_no_rival((height, block))
                && let Some(vote) = self.down_to_stop(proof).and_then(|proof| self.signer.confirm(proof))
            {
                let ballot = vote.vote().ballot;
                self.rounds.entry(height).or_default().has_confirmed = true;
                self.outbox.send(self.committee.peers, Message::Vote(vote.vote()));
                if self.confirms_stop(ballot) {
                    self.stop_votes.add_checked(vote);
                }
                if self.is_open(ballot.height) {
                    self.rounds.entry(ballot.height).or_default().tally.add_checked(vote);
                }
                self.count_votes();
            }
        }
    }

    /// Rule F2. The round is about to close without this node's vote to confirm. If liars have shown their own to this
    /// node alone, the others are one short.
    pub(super) fn relay_if_unconfirmed(&mut self, confirmation: &Quorum) {
        let height = confirmation.ballot.height;
        if self.is_open(height) && self.rounds.get(&height).is_none_or(|round| !round.has_confirmed) {
            let chain = Chain { blocks: Vec::new(), quorum: confirmation.clone() };
            self.outbox.send(self.committee.peers, Message::Chain(chain));
        }
    }

    /// Rule F2. A finalization of a block that has a notarized rival can only hold a vote that was forgotten, and one of
    /// a liar. The rival's chain may be final already.
    fn has_no_rival(&self, place: Place) -> bool {
        self.tree.at(place.0).all(|(other, _)| other == place)
    }

    /// Whether this is a vote to confirm the first block of its chain that has reached the stop. Such a block may lie in
    /// a gap of the tree (N8), and is then known by this node's own vote.
    pub(super) fn confirms_stop(&self, ballot: Ballot) -> bool {
        let Ballot { step, height, block } = ballot;
        let is_first = |block| !self.has_reached_stop(parent_of(block));
        let is_stop =
            self.has_reached_stop((height, block)) && self.tree.get((height, block)).is_some_and(is_first);
        step == Step::Confirm && is_stop || self.stop_votes.voters(ballot).contains(self.committee.me)
    }

    /// Rule F3. A finalization above the stop serves only as evidence for the stop's block, whose own round may have
    /// been split. Returns `None` if the block is no longer in the tree.
    fn down_to_stop(&mut self, mut proof: Confirmable) -> Option<Confirmable> {
        let Ballot { height, block, .. } = proof.ballot();
        if self.has_reached_stop((height, block)) {
            self.tree.refill(&(self.finalized()..=height));
        }
        loop {
            let Ballot { height, block, .. } = proof.ballot();
            let block = self.tree.get((height, block)).filter(|_| height > self.finalized())?;
            if !self.has_reached_stop(parent_of(block)) {
                return Some(proof);
            }
            proof = proof.of_parent(block)?;
        }
    }

    fn has_reached_stop(&self, place: Place) -> bool {
        self.tree.get(place).is_some_and(|block| block.time >= self.stop_at)
    }
}
