//! One node's state machine: its inputs, its outputs, and the order of things in between.

mod adopting;
mod recovery;
mod relay;
mod voting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tess_crypto::threshold::Share;
use tess_failpoints::Failpoint;
use tess_protocol::api::RoundStatus;
use tess_protocol::limits::BLOCK_BATCHES_MAX;
use tess_protocol::{Block, Height, Identity, Network, NodeIndex, NodeSet, Time};

use self::recovery::Recovery;
use self::relay::Relay;
use crate::beacon::{Beacons, Term};
use crate::committee::Committee;
use crate::history::History;
use crate::outbox::Outbox;
use crate::round::{Candidate, Round};
use crate::timing::RankDelay;
use crate::tree::Tree;
use crate::{Equivocation, Message, Output, Payloads, Proposal, Record, SyncToken, Timing, Validity, Vote};

/// Messages for rounds further ahead are dropped. A node that is so far behind pulls what it needs.
const ROUNDS_AHEAD_MAX: u64 = 4;
/// Rule B1. A beacon is begun this long before its first round, so that makers have notice of their turns.
const NOTICE_ROUNDS: u64 = 2;
/// Votes this far back are dropped even if nothing has been finalized since. A later round will do instead.
const ROUNDS_BEHIND_MAX: u64 = 16;

/// Feed it with [`handle`](Self::handle) and [`synced`](Self::synced), then [`poll`](Self::poll) it. Poll it also when
/// its [`Payloads`] may have changed their mind, and by its [`deadline`](Self::deadline).
pub struct Consensus {
    committee: Committee,
    beacons: Beacons,
    timing: Timing,
    rank_delay: RankDelay,

    history: History,
    tree: Tree,
    rounds: BTreeMap<Height, Round>,
    clock: RoundClock,

    own_turn_ahead: Option<Height>,
    recovery: Recovery,
    relay: Relay,
    outbox: Outbox,
    /// The time of the latest input.
    now: Time,
    deadline: Time,

    ended: VecDeque<RoundStatus>,
    liars: NodeSet,
    evidence: BTreeMap<NodeIndex, Equivocation>,
}

/// When things happened in the current round.
struct RoundClock {
    entered: Time,
    work_since: Option<Time>,
    /// How long this node had known of work when the round before ended with an idle block.
    overlooked_for: Duration,
    voted: Option<Time>,
}

impl RoundClock {
    fn starting(now: Time) -> Self {
        Self { entered: now, work_since: None, overlooked_for: Duration::ZERO, voted: None }
    }
}

impl Consensus {
    /// `base` is the newest finalized block that the state reflects, or the default block at genesis. `records` are
    /// what the log holds, in order; any may be missing.
    ///
    /// # Panics
    /// If `identity` is not of a subnet of `network`, or that subnet's beacon key is not a key.
    pub fn new(
        network: Arc<Network>,
        identity: &Identity,
        timing: Timing,
        base: Block,
        records: Vec<Record>,
        now: Time,
    ) -> Self {
        let committee = Committee::new(network, identity);
        let mut consensus = Self {
            beacons: Beacons::new(&committee.subnet().beacon),
            timing,
            rank_delay: RankDelay::new(timing.rank_delay),
            history: History::from_log(&base, &records),
            tree: Tree::new(base),
            rounds: BTreeMap::new(),
            clock: RoundClock::starting(now),
            own_turn_ahead: None,
            recovery: Recovery::starting(now),
            relay: Relay::new(&committee),
            outbox: Outbox::default(),
            now,
            deadline: now,
            ended: VecDeque::new(),
            liars: NodeSet::EMPTY,
            evidence: BTreeMap::new(),
            committee,
        };
        consensus.replay(records);
        consensus
    }

    /// `from` must have been authenticated by the link.
    pub fn handle(&mut self, now: Time, from: NodeIndex, message: Message) {
        if !self.committee.peers.contains(from) {
            return;
        }
        (self.now, self.deadline) = (now, now);
        match message {
            Message::Proposal(proposal) => self.on_proposal(from, proposal),
            Message::Vote(vote) => self.on_vote(from, vote),
            Message::BeaconShare(term, share) if self.is_open_term(term) => {
                self.on_beacon_share(from, term, share)
            }
            Message::Beacon(term, signature) if self.is_open_term(term) => {
                self.beacons.offer(term, from, signature)
            }
            Message::BeaconShare(..) | Message::Beacon(..) => {}
            Message::Chain(chain) => self.on_chain(from, chain),
            Message::Ask(ask) => self.relay.asked(from, ask),
            Message::Report(report) => self.on_report(from, report),
        }
    }

    /// That [`Output::Sync`], and every [`Output::Log`] before it, is durable.
    pub fn synced(&mut self, token: SyncToken) {
        self.deadline = self.now;
        while let Some(synced) = self.outbox.release(token) {
            self.publish(synced);
        }
    }

    pub fn poll(&mut self, now: Time, payloads: &mut impl Payloads) -> Vec<Output> {
        (self.now, self.deadline) = (now, Time::NEVER);
        self.count_votes();
        self.recover();
        self.outlive_the_past();
        self.draw_beacon();
        let opens = self.round_opens(payloads);
        if self.recovery.is_done() {
            self.vote_to_finalize();
            self.vote_to_notarize(opens, payloads);
        }
        self.own_turn_ahead = self.foresee_own_turn();
        self.answer_peers();
        self.ask_peers(opens);

        if Failpoint::NoSyncBeforeVoting.is_set()
            && let Some(token) = self.outbox.sync_wanted()
        {
            self.synced(token);
        }
        self.outbox.take()
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// A certified snapshot has replaced the state, which now reflects `base`. Ignored unless that is ahead.
    pub fn jump(&mut self, now: Time, base: Block) {
        if base.height <= self.finalized() {
            return;
        }
        (self.now, self.deadline) = (now, now);
        if base.height > self.notarized() {
            self.clock = RoundClock::starting(now);
        }
        self.history = History::default();
        self.tree.reroot(base);
        self.close_old_rounds();
    }

    /// Lagging peers will no longer be served the finalized blocks below `height`.
    pub fn forget_below(&mut self, height: Height) {
        self.history.forget_below(height);
    }

    pub fn notarized(&self) -> Height {
        self.tree.tip().0
    }

    pub fn finalized(&self) -> Height {
        self.tree.root().0
    }

    /// Whether this node has recovered from its start, and no honest peer is known to be rounds ahead.
    pub fn is_caught_up(&self) -> bool {
        let ahead = self.relay.peers_beyond(self.notarized().plus(ROUNDS_AHEAD_MAX));
        self.recovery.is_done() && ahead.len() <= self.committee.faults
    }

    /// The latest rounds, oldest first, ending with the current one.
    pub fn rounds(&self) -> Vec<RoundStatus> {
        self.ended.iter().cloned().chain([self.round_status(self.tree.tip_block(), None)]).collect()
    }

    /// Like [`rounds`](Self::rounds), without the current one, and without a copy.
    pub fn ended_rounds(&self) -> &VecDeque<RoundStatus> {
        &self.ended
    }

    /// One proof against each of those [`liars`](Self::liars) that have equivocated.
    pub fn evidence(&self) -> impl Iterator<Item = &Equivocation> {
        self.evidence.values()
    }

    /// The nodes that have been caught equivocating or forging. They are still heard, as they may be repaired.
    pub fn liars(&self) -> NodeSet {
        self.liars.union(self.beacons.forgers())
    }

    /// When the next block of rank 0 will probably be made, if there is work by then. It may be in the past.
    pub fn next_proposal_due(&self) -> Option<Time> {
        let made = self.rounds.get(&self.round()).into_iter().flat_map(|round| &round.candidates);
        // A block that is dated ahead counts from when it came, or the next would never seem to draw near.
        let latest = made.map(|candidate| candidate.proposal.block.time.min(candidate.seen)).max();
        let latest = latest.unwrap_or_default().max(self.tree.tip_block().time.min(self.clock.entered));
        self.recovery.is_done().then(|| latest + self.timing.busy_pace)
    }

    /// This round or the next, if this node expects to make its block.
    pub fn own_turn_ahead(&self) -> Option<Height> {
        self.own_turn_ahead
    }

    /// The notarized chain above the finalized height, oldest first.
    pub fn unfinalized(&self) -> Vec<&Block> {
        self.tree.unfinalized(self.tree.tip())
    }

    /// The height that this node is trying to notarize.
    fn round(&self) -> Height {
        self.notarized().next()
    }

    fn lowest_open(&self) -> Height {
        self.finalized().next().max(self.round().minus(ROUNDS_BEHIND_MAX))
    }

    fn is_open(&self, height: Height) -> bool {
        (self.lowest_open()..=self.round().plus(ROUNDS_AHEAD_MAX)).contains(&height)
    }

    fn is_open_term(&self, term: Term) -> bool {
        let furthest = self.round().plus(ROUNDS_AHEAD_MAX + NOTICE_ROUNDS);
        (Term::of(self.round())..=Term::of(furthest)).contains(&term)
    }

    fn close_old_rounds(&mut self) {
        self.rounds = self.rounds.split_off(&self.lowest_open());
        self.beacons.forget_below(Term::of(self.notarized()));
    }

    /// Whether `time` has come. If not, the node will be polled when it does.
    fn has_come(&mut self, time: Time) -> bool {
        if time > self.now {
            self.deadline = self.deadline.min(time);
        }
        time <= self.now
    }

    fn on_vote(&mut self, from: NodeIndex, vote: Vote) {
        self.relay.voted(from, vote.ballot);
        if self.is_open(vote.ballot.height) {
            self.rounds.entry(vote.ballot.height).or_default().tally.add(from, vote, &self.committee);
        }
    }

    fn on_proposal(&mut self, from: NodeIndex, proposal: Proposal) {
        let (block, vote) = (&proposal.block, proposal.vote());
        self.relay.voted(from, vote.ballot);
        let is_bounded = block.version == tess_protocol::PROTOCOL_VERSION
            && block.payload.batches.len() <= BLOCK_BATCHES_MAX
            && block.standings.benched.len() < self.committee.size;
        let is_news = self.rounds.get(&block.height).is_none_or(|round| {
            round.candidate(vote.ballot.block).is_none() && !round.is_disqualified(block.maker)
        });
        if !(self.is_open(block.height) && is_bounded && is_news && self.relay.is_heeded(from, self.now)) {
            return;
        }
        if !self.committee.is_signed_by(block.maker, &vote) {
            self.liars.insert(from);
            self.relay.forged(from, self.now);
        } else if block.maker == self.committee.me {
            self.remember_proposal(proposal);
        } else {
            self.add_candidate(proposal);
        }
    }

    /// Takes a proposal whose signature is good.
    fn add_candidate(&mut self, proposal: Proposal) {
        let (maker, vote) = (proposal.block.maker, proposal.vote());
        let round = self.rounds.entry(vote.ballot.height).or_default();
        if round.candidate(vote.ballot.block).is_some() {
            return;
        }
        let rival = round.made_by(maker).next().map(|rival| rival.proposal.clone());
        let proof = rival.map(|rival| Equivocation([rival, proposal.clone()]));
        round.tally.add_checked(maker, vote);
        let payload = if proposal.block.payload.is_empty() { Validity::Valid } else { Validity::Pending };
        round.candidates.push(Candidate { proposal, hash: vote.ballot.block, seen: self.now, payload });

        // Rule N3. Peers that hold only one of the two would go on waiting for it, so tell them now.
        if let Some(proof) = proof {
            for proposal in proof.0.clone() {
                self.outbox.send(self.committee.peers, Message::Proposal(proposal));
            }
            if self.convict(proof.clone()) {
                self.outbox.log(Record::Equivocation(Box::new(proof)));
            }
        }
    }

    /// Returns whether this is the first proof against its maker.
    fn convict(&mut self, proof: Equivocation) -> bool {
        self.liars.insert(proof.maker());
        let is_first = !self.evidence.contains_key(&proof.maker());
        self.evidence.entry(proof.maker()).or_insert(proof);
        is_first
    }

    /// A share for a term that has begun is from a node that has only just joined it, and needs its beacon.
    fn on_beacon_share(&mut self, from: NodeIndex, term: Term, share: Share) {
        match self.beacons.signature(term).filter(|_| term == Term::of(self.notarized())) {
            Some(signature) => self.outbox.send(NodeSet::only(from), Message::Beacon(term, signature)),
            None => self.beacons.add_share(term, from, share),
        }
    }

    /// Rule B1. Shares normally arrive with the votes of an earlier round.
    fn draw_beacon(&mut self) {
        let height = self.round();
        if !self.try_shuffle(height) {
            self.release_beacon_share(height);
            self.try_shuffle(height);
        }
        self.try_shuffle(height.next());
    }

    /// Returns whether the round has its order. The current one is not entered until it has.
    fn try_shuffle(&mut self, height: Height) -> bool {
        let is_current = height == self.round();
        let round = self.rounds.entry(height).or_default();
        if round.shuffle.is_empty()
            && let Some(shuffle) = self.beacons.shuffle(height, self.committee.subnet().everyone())
        {
            round.shuffle = shuffle;
            if is_current {
                self.clock.entered = self.now;
            }
        }
        !round.shuffle.is_empty()
    }

    fn release_beacon_share(&mut self, height: Height) {
        let term = Term::of(height);
        if let Some(share) = self.beacons.release(term, self.committee.me, &self.committee.identity.beacon) {
            self.outbox.send(self.committee.peers, Message::BeaconShare(term, share));
        }
    }
}
