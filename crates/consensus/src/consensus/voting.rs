//! Every decision to sign: making a block, backing one, and voting to finalize.

use std::time::Duration;

use tess_failpoints::Failpoint;
use tess_protocol::{Block, BlockHash, Height, NodeSet, Payload, Rank, Time};

use super::{Consensus, NOTICE_ROUNDS};
use crate::outbox::Synced;
use crate::ranking::Ranking;
use crate::round::{Candidate, Round};
use crate::tree::{Place, parent_of};
use crate::{Ballot, Message, Payloads, Proposal, Record, Step, UNFINALIZED_PAYLOADS_MAX, Validity};

/// How far a block's time may be ahead of a voter's clock.
const CLOCK_SKEW_MAX: Duration = Duration::from_millis(100);
/// A block whose time is further behind is stale.
const BLOCK_AGE_MAX: Duration = Duration::from_secs(1);

/// The least by which a block's time follows its parent's.
const TICK: Duration = Duration::from_micros(1);

/// With more unfinalized heights than this, a slow network or a wrong clock may be making every block look stale.
const LAGGING_HEIGHTS: u64 = 3;

/// Rank 0 waits for its payload at most this part of the least rank delay.
const RIPENING_SHARE: u32 = 5;

/// A block that could win the current round. The better sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Contender {
    rank: Rank,
    hash: BlockHash,
}

impl Consensus {
    /// Rule M1. When rank 0 should make its block, as this node sees it. The other ranks' turns count from then.
    pub(super) fn round_opens(&mut self, payloads: &mut impl Payloads) -> Time {
        let has_work =
            payloads.has_work(&self.tree.unfinalized(self.tree.tip())) || self.is_offered_work(payloads);
        self.clock.work_since = has_work.then(|| self.clock.work_since.unwrap_or(self.now));

        let entered = self.clock.entered;
        let parent_time = self.tree.tip_block().time.min(entered);
        let mut opens = parent_time + self.timing.idle_pace;
        if let Some(work_since) = self.clock.work_since {
            opens = opens.min(work_since.max(parent_time + self.timing.busy_pace));
        }
        // If the votes to finalize fell short, only another round can make up for it. Learned delays differ between
        // nodes, so once that has happened twice they all open the round by the same one.
        match self.notarized().above(self.finalized()) {
            0 => {}
            1 => opens = opens.min(entered + self.rank_delay.one()),
            _ => opens = opens.min(entered + self.timing.rank_delay),
        }
        opens.max(entered)
    }

    /// A maker's word that there is work starts this node's clock too. Checking the payload fetches that work, so
    /// that a better rank can take it up.
    fn is_offered_work(&mut self, payloads: &mut impl Payloads) -> bool {
        let offer = self.current().candidates.iter().find(|made| !made.proposal.block.payload.is_empty());
        let Some(hash) = offer.map(|offer| offer.hash) else { return false };
        self.check_payload(hash, payloads) != Validity::Invalid
    }

    /// Rules M2 and N2. Goes down the ranks whose turn has come, and backs the first valid block. If it gets to this
    /// node's own rank, it makes one.
    pub(super) fn vote_to_notarize(&mut self, opens: Time, payloads: &mut impl Payloads) {
        let shuffle = &self.current().shuffle;
        if shuffle.is_empty() {
            return;
        }
        let ranking = Ranking::new(shuffle, self.tree.tip_block());
        let own_rank = self.current().promises.may_propose().then(|| ranking.rank(self.committee.me));
        let mut own_turn = own_rank.map_or(Time::NEVER, |rank| opens + self.own_delay(rank));
        if own_rank == Some(Rank(0)) && payloads.is_ripening() {
            // What just misses this block would wait a whole round for the next.
            own_turn = own_turn + self.timing.rank_delay / RIPENING_SHARE;
        }

        let contenders = self.contenders();
        let best = contenders.iter().copied().find(|contender| {
            if !self.current().promises.may_back(contender.hash) {
                return false;
            }
            // Rank 0 need not wait for `opens`: its maker may know of work that this node does not.
            let is_due =
                contender.rank == Rank(0) || self.has_come(opens + self.rank_delay.of(contender.rank));
            is_due && !self.is_disqualified(contender.hash) && self.is_valid(contender.hash, opens, payloads)
        });
        match best {
            Some(best) if own_rank.is_none_or(|own| best.rank <= own) => self.back(best.hash),
            _ if self.has_come(own_turn) => self.propose(&ranking, payloads),
            _ => {}
        }

        // Rule N5. Some voter is bound to a block that is not the best, and the quorum may depend on it.
        // Rule R4. That voter may be this node, and its promise a lie that it told before it was repaired.
        let is_bound = self.current().promises.is_bound();
        let waiting_since = self.clock.voted.or(is_bound.then_some(opens));
        let stalemate = waiting_since.map_or(Time::NEVER, |since| since + self.patience());
        if (contenders.len() > 1 || is_bound) && self.has_come(stalemate) {
            for Contender { hash, .. } in contenders {
                if self.has_honest_backer(hash) && self.is_valid(hash, opens, payloads) {
                    self.back(hash);
                }
            }
        }
    }

    /// Rule M2. If f + 1 ranks pass in silence, an honest one knows of no work. A block is the way to tell it.
    fn own_delay(&self, rank: Rank) -> Duration {
        let past_an_honest_maker = Rank(self.committee.faults as u8 + 1);
        if !self.current().candidates.is_empty() {
            return self.rank_delay.of(rank);
        }
        // An idle block from a maker that had not heard is no reason to wait all over again.
        let left = self.rank_delay.of(past_an_honest_maker).saturating_sub(self.clock.overlooked_for);
        self.rank_delay.of(rank).min(left.max(self.rank_delay.one()))
    }

    /// Rank 0 knows a round ahead, unless the bench changes. Another rank is next once all before it are late.
    pub(super) fn foresee_own_turn(&mut self) -> Option<Height> {
        let own_rank = |height| {
            let shuffle = &self.rounds.get(&height).filter(|round| !round.shuffle.is_empty())?.shuffle;
            Some(Ranking::at(height, shuffle, self.tree.tip_block()).rank(self.committee.me))
        };
        let round = self.round();
        if own_rank(round.next()) == Some(Rank(0)) {
            return Some(round.next());
        }
        let Some(rank_before) = own_rank(round)?.0.checked_sub(1) else { return Some(round) };
        let is_late = self.clock.entered + self.timing.busy_pace + self.rank_delay.of(Rank(rank_before));
        (self.current().candidates.is_empty() && self.has_come(is_late)).then_some(round)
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
        }
    }

    fn propose(&mut self, ranking: &Ranking, payloads: &mut impl Payloads) {
        let (tip, maker) = (self.tree.tip(), self.committee.me);
        let payload = match self.has_room_after(tip) {
            true => payloads.make(self.now, &self.tree.unfinalized(tip)),
            false => Payload::default(),
        };
        let block = Block {
            height: self.round(),
            parent: tip.1,
            maker,
            time: self.now.max(self.tree.tip_block().time + TICK),
            standings: ranking.standings_after(maker),
            payload,
            version: tess_protocol::PROTOCOL_VERSION,
        };
        let proposal = Proposal::sign(block, &self.committee.identity);
        let vote = proposal.vote();
        self.clock.voted = Some(self.now);
        self.promise(Record::Backed(proposal, vote));
    }

    fn back(&mut self, hash: BlockHash) {
        let ballot = Ballot::notarize(self.round(), hash);
        if !self.current().promises.includes(ballot) {
            let record =
                Record::Backed(self.candidate(hash).proposal.clone(), ballot.sign(&self.committee.identity));
            self.clock.voted = Some(self.now);
            self.promise(record);
        }
    }

    /// Rule N1, as far as a block and its parent can settle it.
    fn contenders(&self) -> Vec<Contender> {
        let round = self.current();
        let contender = |Candidate { proposal: Proposal { block, .. }, hash, .. }: &Candidate| {
            let parent = self.tree.get(parent_of(block))?;
            let ranking = Ranking::new(&round.shuffle, parent);
            let follows = block.time > parent.time && block.standings == ranking.standings_after(block.maker);
            follows.then(|| Contender { rank: ranking.rank(block.maker), hash: *hash })
        };
        let mut contenders: Vec<_> = round.candidates.iter().filter_map(contender).collect();
        contenders.sort();
        contenders
    }

    /// The rest of rule N1, which a block may fail now and pass later.
    fn is_valid(&mut self, hash: BlockHash, opens: Time, payloads: &mut impl Payloads) -> bool {
        let block = &self.candidate(hash).proposal.block;
        let fits = block.payload.is_empty() || self.has_room_after(parent_of(block));
        if !(fits && self.has_come(self.timely_from(hash, opens))) {
            return false;
        }
        // What was held at the last check may have been pushed out since, by its own sender's flood. A vote for it
        // could then finalize a block that nobody can execute.
        let height = self.round();
        let round = self.rounds.entry(height).or_default();
        if !round.promises.includes(Ballot::notarize(height, hash))
            && let Some(candidate) = round.candidate_mut(hash)
            && candidate.payload == Validity::Valid
            && !candidate.proposal.block.payload.is_empty()
        {
            candidate.payload = Validity::Pending;
        }
        self.check_payload(hash, payloads) == Validity::Valid
    }

    fn check_payload(&mut self, hash: BlockHash, payloads: &mut impl Payloads) -> Validity {
        let holders = self.backers(hash).without(self.committee.me);
        let round = self.rounds.get_mut(&self.round());
        let Some(candidate) = round.and_then(|round| round.candidate_mut(hash)) else {
            return Validity::Invalid;
        };
        if candidate.payload == Validity::Pending {
            candidate.payload = payloads.check(self.now, &candidate.proposal.block.payload, holders);
        }
        candidate.payload
    }

    /// Rule N4. An early block waits for its time. A stale one waits until honest makers have had their chance to
    /// beat it, and no longer: after an outage every block is stale, and no maker may make another.
    fn timely_from(&self, hash: BlockHash, opens: Time) -> Time {
        let Candidate { proposal: Proposal { block, .. }, seen, .. } = self.candidate(hash);
        let is_finalizing = self.notarized().above(self.finalized()) <= LAGGING_HEIGHTS;
        let is_stale = self.now.since(block.time) > BLOCK_AGE_MAX && is_finalizing;
        // Wrong clocks may have left the chain hours ahead. A block that takes it no further need not wait for them.
        let is_earliest =
            self.tree.get(parent_of(block)).is_some_and(|parent| block.time == parent.time + TICK);
        if self.has_honest_backer(hash) {
            self.now
        } else if is_stale && !self.backers(hash).contains(self.committee.me) {
            opens.max(*seen) + self.patience()
        } else if is_earliest {
            self.now
        } else {
            block.time - CLOCK_SKEW_MAX
        }
    }

    /// Rule M3.
    fn has_room_after(&self, parent: Place) -> bool {
        let unfinalized = self.tree.unfinalized(parent);
        unfinalized.iter().filter(|block| !block.payload.is_empty()).count() < UNFINALIZED_PAYLOADS_MAX
    }

    fn is_disqualified(&self, hash: BlockHash) -> bool {
        self.current().is_disqualified(self.candidate(hash).proposal.block.maker)
    }

    fn has_honest_backer(&self, hash: BlockHash) -> bool {
        self.backers(hash).len() > self.committee.faults
    }

    fn backers(&self, hash: BlockHash) -> NodeSet {
        self.current().tally.voters(Ballot::notarize(self.round(), hash))
    }

    fn patience(&self) -> Duration {
        self.rank_delay.patience(self.committee.faults)
    }

    fn candidate(&self, hash: BlockHash) -> &Candidate {
        self.current().candidate(hash).expect("contenders are drawn from the candidates")
    }

    pub(super) fn current(&self) -> &Round {
        self.rounds.get(&self.round()).expect("every poll draws the current round's beacon first")
    }
}
