//! Counts one round's votes. A signature is checked only if it is about to go into a quorum.

use std::collections::BTreeMap;

use tess_crypto::Signature;
use tess_protocol::{NodeIndex, NodeSet};
use tess_signer::{CheckedVote, Committee, Proof};

use crate::{Ballot, Quorum, Vote};

#[derive(Default)]
pub(crate) struct Tally {
    ballots: BTreeMap<Ballot, Votes>,
}

#[derive(Default)]
struct Votes {
    checked: Vec<CheckedVote>,
    unchecked: Vec<(NodeIndex, Signature)>,
    voters: NodeSet,
}

impl Tally {
    /// Takes a vote on the word of its voter's link. An honest node votes for about one block of each maker and
    /// to finalize one, so twice the subnet's size is room enough. Past that, the vote with least company makes room:
    /// a liar may be repaired, and the round may need what it says next.
    pub(crate) fn add(&mut self, voter: NodeIndex, vote: Vote, committee: &Committee) {
        if self.voters(vote.ballot).contains(voter) {
            return;
        }
        if self.ballots.values().filter(|votes| votes.voters.contains(voter)).count() >= 2 * committee.size {
            self.drop_loneliest(voter);
        }
        let votes = self.ballots.entry(vote.ballot).or_default();
        votes.voters.insert(voter);
        votes.unchecked.push((voter, vote.signature));
    }

    fn drop_loneliest(&mut self, voter: NodeIndex) {
        let cast = self.ballots.values_mut().filter(|votes| votes.voters.contains(voter));
        if let Some(votes) = cast.min_by_key(|votes| votes.voters.len()) {
            votes.remove(voter);
        }
        self.ballots.retain(|_, votes| !votes.voters.is_empty());
    }

    pub(crate) fn add_checked(&mut self, vote: CheckedVote) {
        let votes = self.ballots.entry(vote.vote().ballot).or_default();
        votes.remove(vote.voter());
        votes.voters.insert(vote.voter());
        votes.checked.push(vote);
    }

    pub(crate) fn voters(&self, ballot: Ballot) -> NodeSet {
        self.ballots.get(&ballot).map_or(NodeSet::EMPTY, |votes| votes.voters)
    }

    pub(crate) fn ballots(&self) -> impl Iterator<Item = (Ballot, NodeSet)> {
        self.ballots.iter().map(|(ballot, votes)| (*ballot, votes.voters))
    }

    /// The votes of `voter`, checked or not.
    pub(crate) fn cast_by(&self, voter: NodeIndex) -> impl Iterator<Item = Vote> {
        self.ballots.iter().filter_map(move |(&ballot, votes)| {
            let checked = votes.checked.iter().map(|it| (it.voter(), it.vote().signature));
            let (_, signature) = checked.chain(votes.unchecked.iter().copied()).find(|it| it.0 == voter)?;
            Some(Vote { ballot, signature })
        })
    }

    /// The best quorum for `ballot` of `votes_max` votes or fewer, if there is one. Forged votes are dropped, and their senders added to `liars`.
    pub(crate) fn quorum(
        &mut self,
        ballot: Ballot,
        votes_max: usize,
        committee: &Committee,
        liars: &mut NodeSet,
    ) -> Option<(Quorum, Proof)> {
        let votes = self.ballots.get_mut(&ballot)?;
        while let missing @ 1.. = committee
            .useful_votes(ballot.step, votes.voters.len().min(votes_max))
            .saturating_sub(votes.checked.len())
        {
            votes.unchecked.get(..missing)?;
            let signatures: Vec<_> = votes.unchecked.drain(..missing).collect();
            let good = committee.check_votes(ballot, &signatures);
            let senders: NodeSet = signatures.iter().map(|(voter, _)| *voter).collect();
            let forgers = senders.minus(good.iter().map(CheckedVote::voter).collect());
            (votes.voters, *liars) = (votes.voters.minus(forgers), liars.union(forgers));
            votes.checked.extend(good);
        }
        committee.combine(&votes.checked[..votes.checked.len().min(votes_max)])
    }
}

impl Votes {
    fn remove(&mut self, voter: NodeIndex) {
        self.checked.retain(|vote| vote.voter() != voter);
        self.unchecked.retain(|(signer, _)| *signer != voter);
        self.voters = self.voters.without(voter);
    }
}
