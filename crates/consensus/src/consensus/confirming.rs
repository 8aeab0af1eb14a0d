//! Rules `final.confirm`, `final.stop` and `final.unanimous`: what makes a block final, and why none becomes final above a stop.
//!
//! **`final.unanimous`.** If all n nodes voted for a block, the last votes to finalize it would save the
//! confirmation. So a node then holds back its vote to confirm for a sixth of the slack, and a sixth of the
//! round trip or of the pace, whichever is less. A node that is down has not voted, and so costs no wait.
//! While any node is passed over, no more than a quorum's votes are counted, since quicker rounds would keep
//! that node from catching up. A liar can cost every block this wait, and one more trip by giving its vote
//! only to some.
//!
//! **`final.stop`.** A chain's *stop* is the last block of its epoch or, in an upgrade by hand, its first
//! block that is dated `stop_at` or later. Above the stop, nodes vote to *finalize past a stop*, which
//! promises the same as a vote to finalize but makes nothing final. A node answers a quorum of those votes,
//! or any finalization above the stop, by confirming the stop's block instead. It counts those votes however
//! old the stop's round is. Once the stop is final, it casts no more votes.

use tess_failpoints::probe;
use tess_protocol::{Height, NodeSet, Time};
use tess_signer::Confirmable;

use super::Consensus;
use crate::round::Round;
use crate::tree::{Place, parent_of};
use crate::{Ballot, Chain, Message, Quorum, Step};

impl Consensus {
    /// Rule `final.stop`. This node confirms no block after the first that is dated `stop_at` or later. Once that one is final,
    /// it casts no vote at all.
    pub fn set_stop(&mut self, stop_at: Time) {
        self.stop_at = stop_at;
    }

    pub(super) fn may_vote(&self) -> bool {
        !self.is_abstaining && !self.has_reached_stop(self.tree.root())
    }

    /// Rule `final.confirm`. Every finalization is confirmed, even after a higher one, since the others may never see that one.
    pub(super) fn vote_to_confirm(&mut self) {
        let unconfirmed = self.rounds.values().filter(|round| !round.has_confirmed);
        let proofs: Vec<_> = unconfirmed.filter_map(|round| round.finalization).collect();
        for proof in proofs {
            let Ballot { height, block, .. } = proof.ballot();
            if self.may_vote()
                && self.has_no_rival((height, block))
                && let Some(proof) = self.down_to_stop(proof)
                && let Some(confirmed) = self.tree.get((proof.ballot().height, proof.ballot().block))
                && let Some(vote) = self.signer.confirm(confirmed, proof)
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

    /// Rule `final.unanimous`. How many votes on one ballot are counted. A node that is catching up votes too, but quicker
    /// finality would fill the others' execution, and it could then gain nothing on them.
    pub(super) fn votes_max(&self) -> usize {
        let all_keep_up = self.ready_at.iter().all(|ready_at| *ready_at <= self.round());
        if all_keep_up { self.committee.size } else { self.committee.quorum() }
    }

    /// Rule `final.unanimous`. Whether all nodes are likely to cast this vote, and that would make its block final at once.
    pub(super) fn expects_unanimity(&self, Ballot { step, height, block }: Ballot) -> bool {
        let size = self.committee.size;
        let have_all_voted =
            |round: &Round| round.tally.voters(Ballot::notarize(height, block)).len() == size;
        step == Step::Finalize
            && self.rounds.get(&height).is_some_and(have_all_voted)
            && self.votes_max() == size
    }

    /// Rule `final.unanimous`. The wait begins with the vote that makes a quorum, so that vote needs no poll.
    pub(super) fn begin_wait_for_unanimity(&mut self, ballot: Ballot) {
        if self.expects_unanimity(ballot)
            && let Some(round) = self.rounds.get_mut(&ballot.height)
            && round.tally.voters(ballot).len() >= self.committee.quorum()
        {
            round.quorum_since.get_or_insert(self.now);
        }
    }

    /// Rule `final.unanimous`. Whether to leave these votes of a quorum uncounted for now, since the rest may still come.
    pub(super) fn awaits_unanimity(&mut self, ballot: Ballot, voters: usize) -> bool {
        let size = self.votes_max();
        let round =
            self.rounds.get_mut(&ballot.height).filter(|_| ballot.step == Step::Finalize && voters < size);
        let Some(round) = round else { return false };
        let since = *round.quorum_since.get_or_insert(self.now);
        self.expects_unanimity(ballot) && !self.has_come(since + self.pacemaker.wait_for_unanimity())
    }

    /// Rule `final.confirm`. This quorum is about to close its round. If that is without this node's vote to confirm, returns the peers
    /// that may be one vote short, since liars can show their own to this node alone.
    pub(super) fn close_unconfirmed(&mut self, quorum: &Quorum) -> NodeSet {
        let Ballot { step, height, block } = quorum.ballot;
        let round = self.rounds.get(&height);
        if !self.is_open(height) || round.is_some_and(|round| round.has_confirmed) {
            return NodeSet::EMPTY;
        }
        probe!("consensus: a unanimous finalization saves the vote to confirm", step == Step::Finalize);
        let confirmers =
            round.map_or(NodeSet::EMPTY, |round| round.tally.voters(Ballot::confirm(height, block)));
        self.unconfirmed.insert(height, NodeSet::EMPTY);
        // A peer that misses the last vote to finalize says so by its vote to confirm.
        if step == Step::Confirm { self.committee.peers } else { confirmers.without(self.committee.me) }
    }

    /// Rule `final.confirm`. Sends `peers` the quorum that made `height` final, once each, in place of this node's vote to confirm.
    pub(super) fn relay_finality(&mut self, height: Height, peers: NodeSet) {
        if let Some(told) = self.unconfirmed.get_mut(&height)
            && let untold = peers.minus(*told)
            && let Some(quorum) = self.history.finalization(height).filter(|_| !untold.is_empty())
        {
            probe!("consensus: a unanimous finalization is relayed", quorum.ballot.step == Step::Finalize);
            *told = told.union(peers);
            self.outbox.send(untold, Message::Chain(Chain { blocks: Vec::new(), quorum: quorum.clone() }));
        }
    }

    /// Rule `final.stop`. Whether the block at `place` descends from the stop's.
    pub(super) fn is_past_stop(&self, place: Place) -> bool {
        self.tree.get(place).is_some_and(|block| self.has_reached_stop(parent_of(block)))
    }

    /// Rule `final.confirm`. A finalization of a block that has a notarized rival can only hold a vote that was forgotten, and one of
    /// a liar. The rival's chain may be final already.
    fn has_no_rival(&self, place: Place) -> bool {
        self.tree.at(place.0).all(|(other, _)| other == place)
    }

    /// Whether this is a vote to confirm the first block of its chain that has reached the stop. Such a block may lie in
    /// a gap of the tree (`vote.outage`), and is then known by this node's own vote.
    pub(super) fn confirms_stop(&self, ballot: Ballot) -> bool {
        let Ballot { step, height, block } = ballot;
        let is_first = |block| !self.has_reached_stop(parent_of(block));
        let is_stop =
            self.has_reached_stop((height, block)) && self.tree.get((height, block)).is_some_and(is_first);
        step == Step::Confirm && is_stop || self.stop_votes.voters(ballot).contains(self.committee.me)
    }

    /// Rule `final.stop`. A finalization above the stop serves only as evidence for the stop's block, whose own round may have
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
        self.tree.get(place).is_some_and(|block| block.end.is_reached() || block.time >= self.stop_at)
    }
}
