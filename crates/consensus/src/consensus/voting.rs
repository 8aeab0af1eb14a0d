//! Every decision to sign: making a block, voting to notarize one, and voting to finalize.

use std::time::Duration;

use tess_failpoints::Failpoint;
use tess_protocol::{Block, BlockHash, NodeSet, Payload, Rank, Time};

use super::{Consensus, NOTICE_ROUNDS};
use crate::outbox::Synced;
use crate::ranking::{Ranking, opinions_follow};
use crate::round::{Candidate, Round};
use crate::tree::{Place, parent_of};
use crate::{Ballot, Message, Payloads, Proposal, Record, Step, UNFINALIZED_PAYLOADS_MAX, Validity};

/// How far a block's time may be ahead of the subnet's time, as a voter has it.
const CLOCK_SKEW_MAX: Duration = Duration::from_millis(100);
/// A block that is older than this when it arrives is stale. No block is further ahead, whoever has voted for it.
const BLOCK_TIME_ERROR_MAX: Duration = Duration::from_secs(1);

/// The least by which a block's time follows its parent's.
const TICK: Duration = Duration::from_micros(1);

/// A block that could win the current round. The better sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Contender {
    rank: Rank,
    hash: BlockHash,
    /// How many rank delays after the round opens its turn comes.
    delays: u32,
}

impl Consensus {
    /// Rules M2 and N2. Goes down the ranks whose turn has come, and votes for the first valid block. If it gets to
    /// this node's own rank, it makes one.
    pub(super) fn vote_to_notarize(&mut self, payloads: &mut impl Payloads) {
        let Some(ranking) = self.ranking_at(self.round()) else { return };
        let own_rank = self.current().promises.may_propose().then(|| ranking.rank(self.committee.me));
        let own_turn = if own_rank.is_some() { self.own_turn(&ranking) } else { Time::NEVER };

        let contenders = self.contenders();
        let best = contenders.iter().copied().find(|&Contender { hash, delays, .. }| {
            // The first maker need not wait for the round to open: it may know of work that this node does not.
            let is_due = delays == 0 || self.has_come(self.clock.opens + self.rank_delay() * delays);
            is_due
                && !self.is_disqualified(hash)
                && self.current().promises.may_back(hash)
                && self.is_valid(hash, payloads)
        });
        match best {
            Some(best) if own_rank.is_none_or(|own| best.rank <= own) => self.vote_for(best.hash, payloads),
            _ if self.has_come(own_turn) => self.propose(payloads),
            _ => {}
        }

        // Rule N5. Some honest voter has chosen this block, and the quorum may depend on this node joining it.
        for Contender { hash, .. } in contenders {
            if !self.has_voted_for(hash) && self.has_honest_voter(hash) {
                // Rule R4. This node's promise may be a lie that it told before it was repaired.
                let stuck_at = self.clock.entered.max(self.candidate(hash).seen) + self.usual_rank_delay();
                if (self.current().promises.may_back(hash) || self.has_come(stuck_at))
                    && self.is_valid(hash, payloads)
                {
                    self.vote_for(hash, payloads);
                }
            }
        }
    }

    /// Rules F1 and R2.
    pub(super) fn vote_to_finalize(&mut self) {
        let (height, block) = self.tree.tip();
        if height == self.finalized() || self.recovery.may_have_entered(height) {
            return;
        }
        let (promises, ballot) =
            (&self.rounds.entry(height).or_default().promises, Ballot::finalize(height, block));
        let is_flawed = Failpoint::NoFinalizationRule.is_set() && !promises.includes(ballot);
        if promises.may_finalize(block) || is_flawed {
            self.promise(Record::Voted(ballot.sign(&self.committee.identity)));
        }
    }

    /// Rule D1. A vote binds this node from now, but nobody hears of it until it is on disk.
    pub(super) fn promise(&mut self, record: Record) {
        let Some(vote) = record.vote() else { return };
        let promises = &mut self.rounds.entry(vote.ballot.height).or_default().promises;
        promises.add(vote.ballot);
        promises.has_proposed |= record.vouches_for().is_some_and(|block| block.maker == self.committee.me);
        self.outbox.hold(record);
    }

    /// The only way for a vote of this node's to reach a tally or a peer.
    pub(super) fn publish(&mut self, synced: Synced) {
        let record = synced.into_record();
        let Some(vote) = record.vote().filter(|vote| vote.ballot.height >= self.lowest_open()) else {
            return;
        };
        let (me, peers, height) = (self.committee.me, self.committee.peers, vote.ballot.height);
        self.rounds.entry(height).or_default().tally.add_checked(me, vote);

        match record {
            Record::Backed(proposal, _) if proposal.block.maker == me => {
                // Rule C1. One copy of the parent's quorum from the maker does for n copies from everyone.
                if let Some(parent) = self.proof_of(parent_of(&proposal.block)) {
                    self.outbox.send(peers, Message::Chain(parent));
                }
                self.outbox.send(peers, Message::Proposal(proposal.clone()));
                self.add_candidate(proposal);
            }
            _ => self.outbox.send(peers, Message::Vote(vote)),
        }
        if vote.ballot.step == Step::Notarize {
            self.release_beacon_share(height.plus(NOTICE_ROUNDS));
            self.send_heartbeat(peers);
        }
    }

    fn propose(&mut self, payloads: &mut impl Payloads) {
        let (tip, parent) = (self.tree.tip(), self.tree.tip_block());
        let payload = match self.has_room_after(tip, payloads) && !self.are_payloads_contested() {
            true => payloads.make(self.now, &self.chain_for_payloads(tip)),
            false => Payload::default(),
        };
        let block = Block {
            height: self.round(),
            parent: tip.1,
            maker: self.committee.me,
            time: self.time(self.now).max(parent.time + TICK),
            opinions: self.opinions_after(parent),
            payload,
            version: tess_protocol::PROTOCOL_VERSION,
        };
        let proposal = Proposal::sign(block, &self.committee.identity);
        let vote = proposal.vote();
        self.close_turns(self.now);
        self.promise(Record::Backed(proposal, vote));
    }

    fn vote_for(&mut self, hash: BlockHash, payloads: &impl Payloads) {
        if self.has_voted_for(hash) {
            return;
        }
        let candidate = self.candidate(hash);
        let (proposal, sent) = (candidate.proposal.clone(), self.sent_at(candidate));
        // Rule B4. A block that leaves calls waiting still gets its vote, since voters would disagree about it.
        let ancestors = self.chain_for_payloads(parent_of(&proposal.block));
        if payloads.omits_calls(&proposal.block, &ancestors, sent - self.round_trip.mean / 2) {
            self.makers.failed(self.now, proposal.block.maker);
        }
        self.close_turns(sent);
        self.promise(Record::Backed(
            proposal,
            Ballot::notarize(self.round(), hash).sign(&self.committee.identity),
        ));
    }

    /// Rule N1, as far as a block and its parent can settle it.
    fn contenders(&self) -> Vec<Contender> {
        let round = self.current();
        let contender = |Candidate { proposal: Proposal { block, .. }, hash, .. }: &Candidate| {
            let parent = self.tree.get(parent_of(block))?;
            let ranking = Ranking::new(&round.shuffle, parent, self.committee.faults);
            let (rank, delays) = (ranking.rank(block.maker), self.delays_before(block.maker, &ranking));
            let follows = block.time > parent.time && opinions_follow(block, parent, &self.committee);
            let fits = block.payload.is_empty() || self.is_within_bound(parent_of(block));
            (follows && fits).then_some(Contender { rank, hash: *hash, delays })
        };
        let mut contenders: Vec<_> = round.candidates.iter().filter_map(contender).collect();
        contenders.sort();
        contenders
    }

    /// Rule M4. When this node may vote for a block that it has no room for. It joins f + 1 voters before the next
    /// maker's turn, lest it vote for a rival. Otherwise it waits until an empty block has had its chance to win.
    fn has_room_from(&self, hash: BlockHash, payloads: &impl Payloads) -> Time {
        let Candidate { proposal: Proposal { block, .. }, seen, .. } = self.candidate(hash);
        if block.payload.is_empty() || payloads.has_room(block.height) {
            self.now
        } else if self.has_honest_voter(hash) {
            *seen + self.usual_rank_delay() / 2
        } else {
            self.clock.opens.max(*seen) + self.round_timeout()
        }
    }

    /// The rest of rule N1, which a block may fail now and pass later. A block that this node has voted for turns early
    /// again if the clocks are set back, and the node then looks further down the ranks, as everyone else does.
    fn is_valid(&mut self, hash: BlockHash, payloads: &mut impl Payloads) -> bool {
        self.has_come(self.timely_from(hash))
            && (self.has_voted_for(hash)
                || self.has_come(self.has_room_from(hash, payloads))
                    && self.check_payload(hash, payloads) == Validity::Valid)
    }

    /// A good answer is never remembered. What was held at the last check may have been pushed out since, by its own
    /// sender's flood, and a vote for it could then finalize a block that nobody can execute.
    pub(super) fn check_payload(&mut self, hash: BlockHash, payloads: &mut impl Payloads) -> Validity {
        let (now, voters) = (self.now, self.voters(hash).without(self.committee.me));
        let round = self.rounds.get_mut(&self.round());
        match round.and_then(|round| round.candidate_mut(hash)).filter(|candidate| !candidate.is_invalid) {
            Some(candidate) if candidate.proposal.block.payload.is_empty() => Validity::Valid,
            Some(candidate) => {
                let validity = payloads.check(now, &candidate.proposal.block, voters);
                candidate.is_invalid = validity == Validity::Invalid;
                validity
            }
            None => Validity::Invalid,
        }
    }

    /// Rule N4. An early block waits for its time. A stale one waits until honest makers have had their chance to
    /// beat it, and no longer: after an outage every block is stale, and no maker may make another.
    fn timely_from(&self, hash: BlockHash) -> Time {
        let Candidate { proposal: Proposal { block, .. }, seen, .. } = self.candidate(hash);
        let is_stale = self.time(*seen).since(block.time) > BLOCK_TIME_ERROR_MAX.max(self.rank_delay());
        // A majority of wrong clocks may have left the chain hours ahead. A block that takes it no further need not wait.
        let is_earliest =
            self.tree.get(parent_of(block)).is_some_and(|parent| block.time == parent.time + TICK);
        match self.has_honest_voter(hash) {
            false if is_stale && !self.has_voted_for(hash) => {
                self.clock.opens.max(*seen) + self.round_timeout()
            }
            _ if is_earliest => self.now,
            false => self.clocks.when(block.time - CLOCK_SKEW_MAX),
            true => self.clocks.when(block.time - BLOCK_TIME_ERROR_MAX),
        }
    }

    /// Rules M3 and M4. Whether a child of `parent` may carry a payload.
    pub(super) fn has_room_after(&self, parent: Place, payloads: &impl Payloads) -> bool {
        payloads.has_room(parent.0.next()) && self.is_within_bound(parent)
    }

    /// Rule M3. Whether more rounds are unfinalized than f liars and a slow vote can explain, and some had rival blocks.
    /// Honest nodes may be refusing each other's payloads then, and they cannot refuse an empty block.
    fn are_payloads_contested(&self) -> bool {
        self.notarized().above(self.finalized()) > self.committee.faults as u64 + 2
            && self.rounds.range(..self.round()).any(|(_, round)| round.candidates.len() > 1)
    }

    /// Rule M3.
    fn is_within_bound(&self, parent: Place) -> bool {
        let payloads = || self.tree.unfinalized(parent).into_iter().filter(|block| !block.payload.is_empty());
        parent.0.above(self.finalized()) < UNFINALIZED_PAYLOADS_MAX as u64
            || payloads().count() < UNFINALIZED_PAYLOADS_MAX
    }

    fn is_disqualified(&self, hash: BlockHash) -> bool {
        self.current().is_disqualified(self.candidate(hash).proposal.block.maker)
    }

    fn has_voted_for(&self, hash: BlockHash) -> bool {
        self.current().promises.includes(Ballot::notarize(self.round(), hash))
    }

    fn has_honest_voter(&self, hash: BlockHash) -> bool {
        self.voters(hash).len() > self.committee.faults
    }

    fn voters(&self, hash: BlockHash) -> NodeSet {
        self.current().tally.voters(Ballot::notarize(self.round(), hash))
    }

    fn candidate(&self, hash: BlockHash) -> &Candidate {
        self.current().candidate(hash).expect("contenders are drawn from the candidates")
    }

    pub(super) fn current(&self) -> &Round {
        self.rounds.get(&self.round()).expect("every poll draws the current round's beacon first")
    }
}
