//! Watches all that is sent and finalized, from outside the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tess_consensus::{Ballot, Message, Record, Step, demoted};
use tess_protocol::{Block, BlockHash, Height, NodeIndex, NodeSet, Time};
use tess_signer::{Mark, VotedFor};

use super::process::{FORGED, Process, WITHHELD, calls_through};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Violation {
    Fork,
    /// Quorums have voted to finalize one block and to notarize another. Only rule `final.confirm` then stands before a fork.
    RivalOfFinalization,
    /// A finalized block does not follow the one before it, in height, hash or time.
    BrokenChain,
    BadPayloadFinalized,
    VoteNotOnDisk,
    /// A node has voted to finalize one block and has voted for another at that height.
    BrokenPromise,
}

#[derive(Default)]
pub(crate) struct Audit {
    quorum: usize,
    /// Who has signed each ballot, liars included.
    voters: BTreeMap<Ballot, NodeSet>,
    pub(crate) violations: BTreeSet<Violation>,
    /// Nodes whose votes may conflict.
    pub(crate) excused: NodeSet,
    /// Each finalized block, and when it was first finalized.
    pub(crate) chain: Vec<(Block, Time)>,
    pub(crate) highest_vote: Height,
    pub(crate) votes: BTreeMap<(NodeIndex, Height), BTreeSet<Ballot>>,
    pub(crate) proposed: BTreeMap<BlockHash, Block>,
    pub(super) calls: Vec<Time>,
    /// For each call that is in the chain, how long it took to get there.
    waits: Vec<Duration>,
    /// For the same calls, how much of that came after the first node had seen a finalization.
    confirming: Vec<Duration>,
    /// When the first vote to confirm was cast at each height.
    first_confirmed: BTreeMap<Height, Time>,
}

impl Audit {
    pub(super) fn new(quorum: usize) -> Self {
        Self { quorum, ..Self::default() }
    }

    /// Takes note of a message as it goes on the wire, after any lie.
    pub(super) fn count(&mut self, now: Time, from: NodeIndex, message: &Message) {
        let (voter, ballot) = match message {
            Message::Vote(vote) => (from, vote.ballot),
            Message::Proposal(proposal) => (proposal.block.maker, proposal.vote().ballot),
            _ => return,
        };
        if ballot.step == Step::Confirm {
            self.first_confirmed.entry(ballot.height).or_insert(now);
        }
        let voters = self.voters.entry(ballot).or_default();
        if !voters.insert(voter) || voters.len() != self.quorum {
            return;
        }
        let quorums = |step| {
            let first = Ballot { step, height: ballot.height, block: BlockHash::default() };
            let votes = self
                .voters
                .range(first..)
                .take_while(move |(it, _)| (it.step, it.height) == (step, first.height));
            votes.filter(|(_, voters)| voters.len() >= self.quorum).map(|(it, _)| it.block)
        };
        if quorums(Step::Finalize)
            .chain(quorums(Step::FinalizePastStop))
            .any(|block| quorums(Step::Notarize).any(|rival| rival != block))
        {
            self.violations.insert(Violation::RivalOfFinalization);
        }
    }

    pub(crate) fn height(&self) -> Height {
        Height(self.chain.len() as u64)
    }

    /// A percentile of the waits of the calls that arrived since `start`. Those still waiting count too.
    pub(crate) fn wait(&self, percentile: usize, start: Time, now: Time) -> Duration {
        let calls = self.calls.iter().enumerate().filter(|(_, arrived)| **arrived >= start);
        let mut waits: Vec<_> = calls
            .map(|(call, arrived)| self.waits.get(call).copied().unwrap_or(now.since(*arrived)))
            .collect();
        waits.sort();
        waits[(waits.len() - 1) * percentile / 100]
    }

    /// The longest wait of a call since `start` until some node saw a finalization, and the longest from there until final.
    pub(crate) fn longest_waits(&self, start: Time, now: Time) -> (Duration, Duration) {
        let calls = self.calls.iter().enumerate().filter(|(_, arrived)| **arrived >= start);
        let parts = calls.map(|(call, arrived)| match self.waits.get(call) {
            Some(wait) => (wait.saturating_sub(self.confirming[call]), self.confirming[call]),
            None => (now.since(*arrived), Duration::ZERO),
        });
        parts.fold(Default::default(), |longest, it| (longest.0.max(it.0), longest.1.max(it.1)))
    }

    pub(crate) fn longest_pause(&self, start: Time, now: Time) -> Duration {
        let finalized = self.chain.iter().map(|(_, at)| *at).filter(|at| *at >= start);
        let times: Vec<_> = [start].into_iter().chain(finalized).chain([now]).collect();
        times.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap_or_default()
    }

    /// The makers that rank last after the newest finalized block, in a subnet of 13.
    pub(crate) fn demoted(&self) -> Vec<u8> {
        self.chain.last().iter().flat_map(|(block, _)| demoted(block, 4).iter()).map(|node| node.0).collect()
    }

    pub(super) fn time_of(&self, block: BlockHash) -> Time {
        self.proposed.get(&block).map_or(Time(0), |block| block.time)
    }

    pub(super) fn sent(&mut self, process: &Process, message: &Message) {
        let vote = match message {
            Message::Vote(vote) => *vote,
            Message::Proposal(proposal) => {
                self.proposed.insert(proposal.block.hash(), proposal.block.clone());
                if proposal.block.maker != process.node {
                    return;
                }
                proposal.vote()
            }
            _ => return,
        };
        // This vote promises nothing, and a node may cast it for a block whose rival it has voted for.
        if vote.ballot.step == Step::Confirm {
            return;
        }
        self.highest_vote = self.highest_vote.max(vote.ballot.height);
        let ballots = self.votes.entry((process.node, vote.ballot.height)).or_default();
        if !ballots.insert(vote.ballot) || self.excused.contains(process.node) {
            return;
        }
        let durable = &process.disk.log[..process.disk.durable];
        if !durable.iter().rev().filter_map(Record::mark).any(|mark| remembers(mark, vote.ballot)) {
            self.violations.insert(Violation::VoteNotOnDisk);
        }
        let has_finalized = ballots.iter().any(|ballot| ballot.step.is_to_finalize());
        if has_finalized && ballots.iter().any(|ballot| ballot.block != vote.ballot.block) {
            self.violations.insert(Violation::BrokenPromise);
        }
    }

    pub(super) fn finalized(&mut self, now: Time, process: &Process, block: &Block) {
        let parent = &process.state.block;
        if (block.height, block.parent) != (parent.height.next(), parent.hash()) || block.time <= parent.time
        {
            self.violations.insert(Violation::BrokenChain);
        }
        if block.payload.batches.iter().any(|batch| [WITHHELD, FORGED].contains(batch)) {
            self.violations.insert(Violation::BadPayloadFinalized);
        } else if let Some((first, _)) = self.chain.get(block.height.0 as usize - 1) {
            if first != block {
                self.violations.insert(Violation::Fork);
            }
        } else {
            self.chain.push((block.clone(), now));
            let included = self.calls.iter().take(calls_through(&block.payload)).skip(self.waits.len());
            self.waits.extend(included.map(|arrived| now.since(*arrived)));
            let seen = self.first_confirmed.range(block.height..).map(|(_, at)| *at).min();
            self.confirming.resize(self.waits.len(), now.since(seen.unwrap_or(now)));
        }
    }
}

/// Whether the mark is the one that this vote leaves behind.
fn remembers(Mark { round, voted_for }: Mark, ballot: Ballot) -> bool {
    match ballot.step {
        Step::Notarize => {
            round == ballot.height && [VotedFor::Only(ballot.block), VotedFor::Several].contains(&voted_for)
        }
        Step::Finalize | Step::FinalizePastStop => round == ballot.height.next(),
        Step::Confirm => true,
    }
}
