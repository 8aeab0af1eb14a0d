//! Rules C1 to C3. Nothing is relayed while rounds go well. A node that misses something asks for it.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{Height, NodeIndex, NodeSet, Time};

use super::Consensus;
use crate::committee::Committee;
use crate::tree::parent_of;
use crate::{Ask, Ballot, Chain, Message, Position, Report, Step};

/// A peer is answered at most this often, and must also wait a microsecond for each byte of chain it was sent.
const ANSWER_INTERVAL: Duration = Duration::from_millis(20);

/// A forgery costs far more to refute than to send, so its sender's next chains and blocks are ignored for this long.
const FORGER_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Relay {
    peers: BTreeMap<NodeIndex, Peer>,
    /// Since when some peer has seemed to have what this node lacks, and at what heights this node then was.
    lacking: Option<(Time, (Height, Height))>,
    asked_last: NodeIndex,
    asked_all_at: Option<Time>,
}

#[derive(Default)]
struct Peer {
    /// Only a claim. A false one wastes a question.
    position: Position,
    /// Whether it has spoken since it was last asked, so that the dead are asked once.
    is_alive: bool,
    question: Option<Ask>,
    answer_from: Time,
    heeded_from: Time,
}

impl Relay {
    pub(super) fn new(committee: &Committee) -> Self {
        let peers = committee.peers.iter().map(|peer| (peer, Peer::default())).collect();
        Self { peers, lacking: None, asked_last: committee.me, asked_all_at: None }
    }

    pub(super) fn heard(&mut self, from: NodeIndex, position: Position) {
        self.alive(from).position = position;
    }

    /// Only a peer's latest question is kept.
    pub(super) fn asked(&mut self, from: NodeIndex, ask: Ask) {
        let peer = self.alive(from);
        let wants_chain = ask.wants_chain || peer.question.is_some_and(|earlier| earlier.wants_chain);
        (peer.position, peer.question) = (ask.position, Some(Ask { wants_chain, ..ask }));
    }

    pub(super) fn voted(&mut self, from: NodeIndex, ballot: Ballot) {
        let implied = if ballot.step == Step::Notarize { ballot.height.minus(1) } else { ballot.height };
        let position = &mut self.alive(from).position;
        position.notarized = position.notarized.max(implied);
    }

    pub(super) fn proved(&mut self, from: NodeIndex, ballot: Ballot) {
        let position = &mut self.alive(from).position;
        position.notarized = position.notarized.max(ballot.height);
        if ballot.step == Step::Finalize {
            position.finalized = position.finalized.max(ballot.height);
        }
    }

    pub(super) fn forged(&mut self, from: NodeIndex, now: Time) {
        self.peer(from).heeded_from = now + FORGER_INTERVAL;
    }

    pub(super) fn is_heeded(&mut self, from: NodeIndex, now: Time) -> bool {
        self.peer(from).heeded_from <= now
    }

    pub(super) fn peers_beyond(&self, height: Height) -> NodeSet {
        self.peers_that(|peer| peer.position.notarized > height)
    }

    fn peers_that(&self, test: impl Fn(&Peer) -> bool) -> NodeSet {
        self.peers.iter().filter(|(_, peer)| test(peer)).map(|(index, _)| *index).collect()
    }

    fn alive(&mut self, index: NodeIndex) -> &mut Peer {
        let peer = self.peer(index);
        peer.is_alive = true;
        peer
    }

    fn peer(&mut self, index: NodeIndex) -> &mut Peer {
        self.peers.entry(index).or_default()
    }
}

impl Consensus {
    pub(super) fn ask_peers(&mut self, opens: Time) {
        self.ask_one_if_lacking();

        // Rule C3. The answers repeat every vote of the round, so no loss can hold it up for good.
        let overdue = match (self.relay.asked_all_at, self.recovery.is_done()) {
            (None, _) => self.now,
            (Some(asked), false) => asked + self.rank_delay.overdue(),
            (Some(asked), true) => asked.max(opens) + self.rank_delay.overdue(),
        };
        if self.has_come(overdue) {
            self.ask(self.committee.peers, false);
            self.relay.asked_all_at = Some(self.now);
            self.has_come(self.now + self.rank_delay.overdue());
        }
    }

    /// Rule C2.
    fn ask_one_if_lacking(&mut self) {
        let (sources, heights) = (self.sources(), (self.finalized(), self.notarized()));
        let mut in_turn = sources.iter().filter(|peer| *peer > self.relay.asked_last).chain(sources.iter());
        let Some(source) = in_turn.next() else {
            self.relay.lacking = None;
            return;
        };
        // Progress starts the wait again, unless this node is so far behind that waiting cannot help.
        let is_far_behind = self.relay.peers_beyond(self.round().next()).len() > self.committee.faults;
        let lacking = self.relay.lacking.filter(|(_, then)| *then == heights || is_far_behind);
        let (mut since, _) = lacking.unwrap_or((self.now, heights));
        if self.has_come(since + self.rank_delay.in_flight()) {
            self.ask(NodeSet::only(source), true);
            self.relay.peer(source).is_alive = false;
            (self.relay.asked_last, since) = (source, self.now);
            self.has_come(since + self.rank_delay.in_flight());
        }
        self.relay.lacking = Some((since, heights));
    }

    /// The peers that are ahead, or have voted for a block that this node lacks or cannot place.
    fn sources(&self) -> NodeSet {
        let (finalized, notarized, round) = (self.finalized(), self.notarized(), self.current());
        let ahead =
            |Peer { position, .. }: &Peer| position.notarized > notarized || position.finalized > finalized;
        let is_placed = |ballot: Ballot| {
            round
                .candidate(ballot.block)
                .is_some_and(|made| self.tree.contains(parent_of(&made.proposal.block)))
        };
        let strangers = round.tally.ballots().filter(|(ballot, _)| !is_placed(*ballot));
        let sources = strangers.map(|(_, voters)| voters).fold(self.relay.peers_that(ahead), NodeSet::union);
        let useless = self.relay.peers_that(|peer| !peer.is_alive || peer.position.forgotten > finalized);
        sources.minus(useless).without(self.committee.me)
    }

    fn ask(&mut self, peers: NodeSet, wants_chain: bool) {
        let ask = Ask { position: self.position(), wants_chain, started: self.recovery.listening_since() };
        self.outbox.send(peers, Message::Ask(ask));
    }

    fn position(&self) -> Position {
        let (finalized, (notarized, tip)) = (self.finalized(), self.tree.tip());
        let forgotten = self.history.oldest().map_or(finalized, |oldest| oldest.minus(1));
        Position { forgotten, finalized, notarized, tip }
    }

    pub(super) fn answer_peers(&mut self) {
        for asker in self.relay.peers_that(|peer| peer.question.is_some()).iter() {
            let answer_from = self.relay.peer(asker).answer_from;
            if self.has_come(answer_from)
                && let Some(ask) = self.relay.peer(asker).question.take()
            {
                self.answer(asker, ask);
            }
        }
    }

    fn answer(&mut self, asker: NodeIndex, ask: Ask) {
        let (mut reached, mut pause) = (ask.position.notarized, ANSWER_INTERVAL);
        let mut messages = Vec::new();
        for chain in if ask.wants_chain { self.chains_for(ask.position) } else { Vec::new() } {
            let bytes = borsh::object_length(&chain).unwrap_or(usize::MAX);
            pause += Duration::from_micros(bytes.min(FRAME_BYTES_MAX) as u64);
            // It takes some 40,000 heights without a finalization to outgrow a frame. The asker then needs a snapshot.
            if bytes < FRAME_BYTES_MAX - 1024 {
                reached = reached.max(chain.quorum.ballot.height);
                messages.push(Message::Chain(chain));
            }
        }
        if reached.0.abs_diff(self.notarized().0) <= 1 {
            messages.extend(self.round_so_far());
        }
        messages.push(Message::Report(self.report(asker, ask)));
        messages.into_iter().for_each(|message| self.outbox.send(NodeSet::only(asker), message));
        self.relay.peer(asker).answer_from = self.now + pause;
    }

    /// The next run of finalized blocks and, if that is the last, the way to each notarized tip.
    fn chains_for(&self, asker: Position) -> Vec<Chain> {
        let mut chains = Vec::from_iter(self.history.run_after(asker.finalized));
        let finalized = chains.first().map_or(asker.finalized, |run| run.quorum.ballot.height);
        if finalized < self.finalized() {
            return chains;
        }
        for tip in self.tree.tips() {
            let unfinalized = self.tree.unfinalized(tip);
            let known = unfinalized.iter().position(|block| block.parent == asker.tip).unwrap_or(0);
            if let Some(notarization) = self.tree.notarization(tip).filter(|_| tip.1 != asker.tip) {
                let blocks = unfinalized.into_iter().skip(known).cloned().collect();
                chains.push(Chain { blocks, quorum: notarization.clone() });
            }
        }
        chains
    }

    /// All that this node has said in the current round, the blocks it backs, and any proof of equivocation.
    fn round_so_far(&self) -> Vec<Message> {
        let (me, height, round) = (self.committee.me, self.round(), self.current());
        let mut messages = Vec::from_iter(self.beacons.so_far());
        for candidate in &round.candidates {
            let is_backed = round.promises.includes(Ballot::notarize(height, candidate.hash));
            if is_backed || round.is_disqualified(candidate.proposal.block.maker) {
                messages.push(Message::Proposal(candidate.proposal.clone()));
            }
        }
        let recent = self.rounds.range(self.notarized()..=height.next());
        messages.extend(recent.flat_map(|(_, round)| round.tally.cast_by(me)).map(Message::Vote));
        messages
    }

    fn report(&self, asker: NodeIndex, ask: Ask) -> Report {
        let mut report = Report {
            position: self.position(),
            started: ask.started,
            your_proposals: Vec::new(),
            your_votes: Vec::new(),
        };
        if ask.started.is_some() {
            for (_, round) in self.rounds.range(self.notarized()..) {
                report
                    .your_proposals
                    .extend(round.made_by(asker).map(|candidate| candidate.proposal.clone()));
                report.your_votes.extend(round.tally.cast_by(asker));
            }
        }
        report
    }
}
