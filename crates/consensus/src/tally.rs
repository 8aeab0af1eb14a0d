//! Counts one round's votes. A signature is checked only if it is about to go into a quorum.

use std::collections::BTreeMap;

use tess_crypto::Signature;
use tess_protocol::{NodeIndex, NodeSet};

use crate::committee::Committee;
use crate::{Ballot, Quorum, Vote};

#[derive(Default)]
pub(crate) struct Tally {
    ballots: BTreeMap<Ballot, Votes>,
}

#[derive(Default)]
struct Votes {
    signatures: Vec<(NodeIndex, Signature)>,
    voters: NodeSet,
    checked: NodeSet,
}

impl Tally {
    /// Takes a vote on the word of its voter's link. An honest node backs at most one block of each maker and
    /// finalizes one, so twice the subnet's size is room enough. Past that, the vote with least company makes room:
    /// a liar may be repaired, and the round may need what it says next.
    pub(crate) fn add(&mut self, voter: NodeIndex, vote: Vote, committee: &Committee) {
        if self.voters(vote.ballot).contains(voter) {
            return;
        }
        if self.cast_by(voter).count() >= 2 * committee.size {
            self.drop_loneliest(voter);
        }
        let votes = self.ballots.entry(vote.ballot).or_default();
        votes.voters.insert(voter);
        votes.signatures.push((voter, vote.signature));
    }

    fn drop_loneliest(&mut self, voter: NodeIndex) {
        let cast = self.ballots.values_mut().filter(|votes| votes.voters.contains(voter));
        if let Some(votes) = cast.min_by_key(|votes| votes.voters.len()) {
            votes.remove(voter);
        }
        self.ballots.retain(|_, votes| !votes.voters.is_empty());
    }

    /// Takes a vote whose signature is known to be good.
    pub(crate) fn add_checked(&mut self, voter: NodeIndex, vote: Vote) {
        let votes = self.ballots.entry(vote.ballot).or_default();
        votes.remove(voter);
        votes.signatures.insert(0, (voter, vote.signature));
        votes.voters.insert(voter);
        votes.checked.insert(voter);
    }

    pub(crate) fn voters(&self, ballot: Ballot) -> NodeSet {
        self.ballots.get(&ballot).map_or(NodeSet::EMPTY, |votes| votes.voters)
    }

    pub(crate) fn ballots(&self) -> impl Iterator<Item = (Ballot, NodeSet)> {
        self.ballots.iter().map(|(ballot, votes)| (*ballot, votes.voters))
    }

    pub(crate) fn cast_by(&self, voter: NodeIndex) -> impl Iterator<Item = Vote> {
        self.ballots.iter().filter_map(move |(&ballot, votes)| {
            let &(_, signature) = votes.signatures.iter().find(|(signer, _)| *signer == voter)?;
            Some(Vote { ballot, signature })
        })
    }

    /// The quorum for `ballot`, if there is one. Forged votes are dropped, and their senders added to `liars`.
    pub(crate) fn quorum(
        &mut self,
        ballot: Ballot,
        committee: &Committee,
        liars: &mut NodeSet,
    ) -> Option<Quorum> {
        let votes = self.ballots.get_mut(&ballot)?;
        loop {
            let mut signatures = votes.signatures.get(..committee.quorum)?.to_vec();
            let unchecked: Vec<_> =
                signatures.iter().copied().filter(|&(voter, _)| votes.checked.insert(voter)).collect();
            let forgers = committee.forgers(ballot, &unchecked);
            if forgers.is_empty() {
                signatures.sort();
                return Some(Quorum { ballot, signatures });
            }
            for forger in forgers {
                votes.remove(forger);
                liars.insert(forger);
            }
        }
    }
}

impl Votes {
    fn remove(&mut self, voter: NodeIndex) {
        self.signatures.retain(|(signer, _)| *signer != voter);
        self.voters = self.voters.without(voter);
        self.checked = self.checked.without(voter);
    }
}
