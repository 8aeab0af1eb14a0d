//! Rules N6 and F3: what follows from a quorum, whether it was counted here, sent by a peer or read from the log.

use tess_protocol::api::RoundStatus;
use tess_protocol::{Block, NodeIndex};

use super::Consensus;
use super::schedule::RoundClock;
use crate::ranking::Ranking;
use crate::tree::{Place, parent_of};
use crate::{Ballot, Chain, Proposal, Quorum, Record, Step, Vote};

/// How many ended rounds [`Consensus::rounds`] shows.
const ROUNDS_SHOWN: usize = 16;

impl Consensus {
    pub(super) fn count_votes(&mut self) {
        let tallies = self.rounds.values().flat_map(|round| round.tally.ballots());
        let enough = tallies.filter(|(_, voters)| voters.len() >= self.committee.quorum);
        let ballots: Vec<_> = enough.map(|(ballot, _)| ballot).collect();
        for ballot in ballots {
            if let Some(chain) = self.count(ballot) {
                self.adopt_and_log(chain);
            }
        }
    }

    fn count(&mut self, ballot: Ballot) -> Option<Chain> {
        if !self.is_news(ballot) {
            return None;
        }
        let round = self.rounds.get_mut(&ballot.height)?;
        let mut blocks = Vec::new();
        if !self.tree.contains((ballot.height, ballot.block)) {
            let block = &round.candidate(ballot.block)?.proposal.block;
            self.tree.get(parent_of(block))?;
            blocks.push(block.clone());
        }
        Some(Chain { blocks, quorum: round.tally.quorum(ballot, &self.committee, &mut self.liars)? })
    }

    pub(super) fn on_chain(&mut self, from: NodeIndex, chain: Chain) {
        self.sync.proved(from, chain.quorum.ballot);
        let Some(chain) = self.unknown_part(chain) else { return };
        if chain.is_linked() && self.committee.accepts(&chain.quorum) {
            self.look_for_equivocation(&chain);
            self.adopt_and_log(chain);
        } else {
            self.liars.insert(from);
        }
    }

    /// Rule N3. A maker's vote for its block is its signature on it. So one that showed this node one block, and got
    /// another notarized, may have left the proof among the votes.
    fn look_for_equivocation(&mut self, Chain { blocks, quorum }: &Chain) {
        let proposal_of = |block: &Block| {
            let round = self.rounds.get(&block.height)?;
            let ballot = Ballot::notarize(block.height, block.hash());
            round.made_by(block.maker).next().filter(|_| !round.is_disqualified(block.maker))?;
            let in_quorum = quorum.signatures.iter().filter(|(voter, _)| *voter == block.maker);
            let in_quorum = in_quorum.map(|&(_, signature)| Vote { ballot: quorum.ballot, signature });
            let vote =
                in_quorum.chain(round.tally.cast_by(block.maker)).find(|vote| vote.ballot == ballot)?;
            let is_rival =
                round.candidate(ballot.block).is_none() && self.committee.is_signed_by(block.maker, &vote);
            is_rival.then(|| Proposal { block: block.clone(), signature: vote.signature })
        };
        for proposal in blocks.iter().filter_map(proposal_of).collect::<Vec<_>>() {
            self.add_candidate(proposal);
        }
    }

    fn is_news(&self, ballot: Ballot) -> bool {
        ballot.height > self.finalized()
            && (ballot.step == Step::Finalize || !self.tree.contains((ballot.height, ballot.block)))
    }

    /// `chain` without the blocks that are here already. Nothing if it is no news, or if a gap lies below it.
    pub(super) fn unknown_part(&self, mut chain: Chain) -> Option<Chain> {
        let ballot = chain.quorum.ballot;
        if !self.is_news(ballot) {
            return None;
        }
        let first_unknown = match self.tree.contains((ballot.height, ballot.block)) {
            true => chain.blocks.len(),
            false => chain.blocks.iter().rposition(|block| self.tree.contains(parent_of(block)))?,
        };
        chain.blocks.drain(..first_unknown);
        Some(chain)
    }

    fn adopt_and_log(&mut self, chain: Chain) {
        // This needs no sync of its own: the next vote's covers it, which is all that rule R2 relies on.
        self.outbox.log(Record::Adopted(chain.clone()));
        self.adopt(chain);
    }

    /// Takes a genuine chain that joins the tree. Its payloads need no check: honest voters have made that.
    pub(super) fn adopt(&mut self, Chain { blocks, quorum }: Chain) {
        let round = self.round();
        for block in blocks {
            if block.height == round {
                self.end_round(&block);
            }
            self.tree.insert(block);
        }
        match quorum.ballot.step {
            Step::Notarize => self.tree.attach(quorum),
            Step::Finalize => self.finalize(quorum),
        }
        self.close_old_rounds();
    }

    fn end_round(&mut self, winner: &Block) {
        let seen = self.rounds.get(&winner.height).and_then(|round| round.candidate(winner.hash()));
        let sent = seen.map_or(self.now - self.round_trip.mean, |candidate| self.sent_at(candidate));
        self.close_turns(sent);
        if let Some(parent) = self.tree.get(parent_of(winner)) {
            self.ended.push_back(self.round_status(parent, Some(winner)));
        }
        if self.ended.len() > ROUNDS_SHOWN {
            self.ended.pop_front();
        }
        self.clock = RoundClock::starting(self.now, sent);
    }

    fn finalize(&mut self, finalization: Quorum) {
        let Ballot { height, block, .. } = finalization.ballot;
        let blocks: Vec<_> = self.tree.unfinalized((height, block)).into_iter().cloned().collect();
        let Some(newest) = blocks.last() else { return };
        self.tree.reroot(newest.clone());
        blocks.iter().for_each(|block| self.outbox.finalized(block.clone()));
        self.history.extend(blocks, finalization);
    }

    /// The block at `place` with the best quorum that this node has for it.
    pub(super) fn proof_of(&self, place: Place) -> Option<Chain> {
        if place == self.tree.root() {
            return self.history.run_after(place.0.minus(1));
        }
        Some(Chain {
            blocks: vec![self.tree.get(place)?.clone()],
            quorum: self.tree.notarization(place)?.clone(),
        })
    }

    pub(super) fn round_status(&self, parent: &Block, winner: Option<&Block>) -> RoundStatus {
        let height = parent.height.next();
        let round = self.rounds.get(&height);
        let candidates = round.into_iter().flat_map(|round| &round.candidates);
        RoundStatus {
            height,
            ranking: Ranking::new(round.map_or(&[], |round| &round.shuffle), parent, self.committee.faults)
                .into_makers(),
            proposed: candidates.map(|candidate| candidate.proposal.block.maker).collect(),
            winner: winner.map(|block| block.maker),
            time: winner.map_or(self.time(self.clock.entered), |block| block.time),
        }
    }
}
