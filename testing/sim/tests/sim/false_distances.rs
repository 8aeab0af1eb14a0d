//! Nine honest nodes are connected, and no message between them is touched. One is far from the rest. With heartbeats,
//! four liars choose for each node whether its rank delay follows that one (500 ms) or the near ones (95 ms).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{
    Ballot, BeaconPeriod, Chain, Heartbeat, Message, Proposal, Quorum, Step, Vote, demoted,
};
use tess_crypto::threshold::{Combiner, Shares};
use tess_crypto::{Hash, SecretKey, Signature};
use tess_protocol::api::Status;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{
    Addresses, Batch, Block, CellId, Epoch, Height, Identity, Network, NodeIndex, Payload, Time, encode,
};
use tess_replica::PeerMessage;
use tess_sim::{Sending, Setup, Sim, Ticket, WorkerKind};

use crate::staleness::claim_to_be_slow;
use crate::stories::SECOND;

const MS: Duration = Duration::from_millis(1);
const LIARS: Range<usize> = 0..4;
const NEAR: Range<usize> = 4..12;
const FAR: usize = 12;

/// What the near nodes have sent to the liars.
#[derive(Default)]
struct Overheard {
    blocks: BTreeMap<Ballot, Block>,
    votes: BTreeMap<Ballot, BTreeMap<usize, Signature>>,
    beacon_shares: BTreeMap<BeaconPeriod, Shares>,
}

impl Overheard {
    fn note(&mut self, sending: &Sending) {
        let (from, PeerMessage::Consensus(_, message)) = (sending.from, &sending.message) else { return };
        let vote = match message {
            Message::Proposal(made) if usize::from(made.block.maker.0) == from => {
                self.blocks.insert(made.vote().ballot, made.block.clone());
                made.vote()
            }
            Message::Vote(vote) => *vote,
            Message::BeaconShare(period, share) => {
                let shares =
                    self.beacon_shares.entry(*period).or_insert_with(|| Shares::new(&period.message()));
                shares.add(from, *share);
                return;
            }
            _ => return,
        };
        self.votes.entry(vote.ballot).or_default().extend((from != FAR).then_some((from, vote.signature)));
    }

    fn made_at(&self, height: Height) -> impl Iterator<Item = (&Ballot, &Block)> {
        let first = Ballot::notarize(height, Default::default());
        self.blocks.range(first..).take_while(move |(it, _)| (it.step, it.height) == (Step::Notarize, height))
    }

    /// A block of that height with five honest votes, which the liars' four make a quorum.
    fn winner(&self, height: Height) -> Option<Block> {
        self.made_at(height).find(|(ballot, _)| self.votes[ballot].len() >= 5).map(|(_, block)| block.clone())
    }
}

struct Attack {
    sim: Sim,
    cell: CellId,
    keys: Vec<Identity>,
    heard: Rc<RefCell<Overheard>>,
    /// By how much the distant node's round trips are longer than the usual 30 ms.
    far_by: Duration,
    /// How often the liars have had each node make a rival block since the last finalization. Rule `time.round-trip` counts those.
    splits: [u32; 13],
}

impl Attack {
    fn new(seed: u64, far_by: Duration) -> Self {
        let mut sim = Sim::new(Setup { seed, real_signatures: false, ..Setup::default() });
        let heard = Rc::new(RefCell::new(Overheard::default()));
        let noted = heard.clone();
        sim.meddle(move |sending: &mut Sending| noted.borrow_mut().note(sending));
        let cell = sim.install_probe(0, 1);
        sim.run_for(SECOND);
        let keys = LIARS.map(|liar| sim.take_over(liar)).collect();
        sim.kill(LIARS);
        sim.delay([FAR], far_by);
        sim.run_for(30 * SECOND);
        Self { sim, cell, keys, heard, far_by, splits: [0; 13] }
    }

    fn status(&self) -> Status {
        self.sim.status(NEAR.end - 1).unwrap()
    }

    fn until(&mut self, test: impl Fn(&Self) -> bool) {
        let limit = self.sim.now() + 30 * SECOND;
        while !test(self) {
            self.sim.run_for(MS);
            assert!(self.sim.now() < limit, "{}", self.sim.describe());
        }
    }

    fn tell(&mut self, liar: usize, node: usize, message: Message) {
        self.sim.inject(liar, node, &PeerMessage::Consensus(Epoch::FIRST, message));
    }

    /// Every liar tells these nodes that it is a round trip of `claimed` away. An estimate falls sooner than it rises.
    fn claim_distance(&mut self, to: impl Iterator<Item = usize> + Clone, claimed: Duration) {
        for _ in 0..if claimed <= 10 * MS { 2 } else { 6 } {
            let (now, stretch, ready_at) = (self.sim.now(), Default::default(), Height::GENESIS);
            let echoes = vec![now + 15 * MS - claimed; 13];
            let message = Message::Heartbeat(Heartbeat {
                sent: now,
                wall: now,
                steady_ms: u32::MAX,
                making: None,
                round_trip_ms: 0,
                echoes,
                sync_ms: 0,
                stretch,
                ready_at,
            });
            LIARS.for_each(|liar| to.clone().for_each(|node| self.tell(liar, node, message.clone())));
            self.sim.run_for(3 * MS);
        }
    }

    fn seem_far_to_all_but(&mut self, node: usize) {
        self.claim_distance(NEAR.filter(|it| *it != node), self.far_by + 200 * MS);
    }

    /// Rule `ranks.order`. The order of the makers of `parent`'s children, which the liars know from the beacon's shares.
    fn makers_after(&self, parent: &Block) -> Vec<usize> {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, _) = Network::deal([2; 32], operator, 1, 13, |_| Addresses::default());
        let round = parent.height.next();
        let mut shares = self.heard.borrow().beacon_shares[&BeaconPeriod::of(round)].clone();
        let beacon =
            Combiner::new(&network.subnets[0].beacon).unwrap().combine(&mut shares, |_| false).unwrap();
        let mut makers = Vec::from_iter((0..13).map(NodeIndex));
        makers.sort_by_key(|node| Hash::of(&encode(&(b"tess/rank", beacon, round, node))));
        makers.sort_by_key(|node| demoted(parent, 4).contains(*node));
        makers.iter().map(|it| usize::from(it.0)).collect()
    }

    /// A maker whose turn would come within so many milliseconds, if it had the short rank delay.
    fn choose_rival(&mut self, parent: &Block, within: u32) -> usize {
        let turn = |(rank, node): &(u32, usize)| 95 + rank * (95 + 75 * self.splits[*node].saturating_sub(4));
        // Liars that never vote are silent, and rank last.
        let honest = self.makers_after(parent).into_iter().filter(|node| !LIARS.contains(node));
        let makers = Vec::from_iter((0..).zip(honest).skip(1).filter(|(_, node)| *node != FAR));
        let best = makers.iter().filter(|it| turn(it) < within).min_by_key(|(_, node)| self.splits[*node]);
        let (_, rival) = *best.unwrap_or(&makers[0]);
        self.splits[rival] += 1;
        rival
    }

    /// Gives one node a quorum with the liars' votes. The others get none until the distant node's vote arrives.
    fn end_round_at(&mut self, node: usize, block: Block) {
        let ballot = Ballot::notarize(block.height, block.hash());
        let honest = self.heard.borrow().votes[&ballot].clone().into_iter().take(5);
        let own = self.keys.iter().map(|key| (key.node.index, ballot.sign(key).signature));
        let signatures = own.chain(honest.map(|(node, it)| (NodeIndex(node as u8), it))).collect();
        // The fifth vote has yet to reach the liars.
        self.sim.run_for(15 * MS);
        self.tell(
            0,
            node,
            Message::Chain(Chain { blocks: vec![block], quorum: Quorum { ballot, signatures } }),
        );
    }

    /// Stops an idle subnet for at most `limit`. Returns the last finalized height, and when it was finalized.
    fn stop_idle_subnet(&mut self, lies: bool, limit: Duration) -> (Height, Time) {
        let last = self.status().finalized.next();
        self.until(|attack| attack.status().finalized == last);
        let (began, mut parent) = (self.sim.now(), self.heard.borrow().winner(last).unwrap());

        // One round is split by showing work to the second maker alone. The control does that too.
        let second = self.choose_rival(&parent, 0);
        let payload = Payload { batches: Vec::new(), gas: BLOCK_GAS_MAX };
        let offer = Block { maker: NodeIndex(0), time: parent.time, payload, ..parent.skip_block() };
        if lies {
            self.seem_far_to_all_but(second);
        }
        self.tell(0, second, Message::Proposal(Proposal::sign(offer, &self.keys[0])));

        // From then on the first maker waits a long rank delay to open its round, and one later maker short ones.
        loop {
            let round = parent.height.next();
            self.until(|attack| attack.status().notarized >= round);
            if self.status().finalized > last || self.sim.now().since(began) > limit {
                return (last, began);
            }
            parent = self.heard.borrow().winner(round).unwrap();
            if lies {
                let (entered, rival) = (self.sim.now(), self.choose_rival(&parent, 500));
                self.seem_far_to_all_but(FAR);
                self.sim.run_for((entered + 420 * MS).since(self.sim.now()));
                self.claim_distance([rival].into_iter(), 10 * MS);
            }
        }
    }

    /// Node `x` has restarted, so it is passed over until a block is finalized, and is never the first maker. It makes a
    /// block after f + 1 short delays, and sees that notarized before it sees a rival. So its delay never grows (`time.round-trip`).
    fn keep_stopped(&mut self, x: usize, last: Height, until: Time) {
        let mut parent = self.heard.borrow().winner(self.status().notarized).unwrap();
        self.seem_far_to_all_but(x);
        (0..3).for_each(|_| self.claim_distance([x].into_iter(), 30 * MS));
        while self.sim.now() < until && self.status().finalized == last {
            let round = parent.height.next();
            let of_x = move |attack: &Self| {
                let heard = attack.heard.borrow();
                heard.made_at(round).find(|(_, block)| usize::from(block.maker.0) == x).map(|(it, _)| *it)
            };
            self.until(|attack| of_x(attack).is_some() || attack.heard.borrow().winner(round).is_some());
            if let Some(ballot) = of_x(self) {
                self.sim.run_for(15 * MS);
                self.back_and_spoil(x, ballot, &parent);
            }
            self.until(|attack| attack.heard.borrow().winner(round).is_some());
            parent = self.heard.borrow().winner(round).unwrap();
            self.end_round_at(x, parent.clone());
            self.seem_far_to_all_but(x);
            self.claim_distance([x].into_iter(), 30 * MS);
        }
    }

    /// Has four more nodes vote for the block of `x`, and a fifth at the same moment for the first maker's.
    fn back_and_spoil(&mut self, x: usize, ballot: Ballot, parent: &Block) {
        let first = self.makers_after(parent).into_iter().find(|maker| *maker != x).unwrap();
        let spoiler = if LIARS.contains(&first) { x + 1 } else { first };
        let helpers = Vec::from_iter(NEAR.filter(|node| ![x, spoiler].contains(node)).take(4));
        for liar in LIARS {
            self.tell(liar, x, Message::Vote(ballot.sign(&self.keys[liar])));
            // False votes draw a node in (`vote.follow`), and are dropped when it checks the quorum.
            let vote = Message::Vote(Vote { ballot, signature: Signature([0; 64]) });
            helpers.iter().for_each(|node| self.tell(liar, *node, vote.clone()));
            // A vote for no block shows the rest that the liar is not silent.
            let vote = Ballot::finalize(parent.height, Default::default()).sign(&self.keys[liar]);
            (4..13).for_each(|node| self.tell(liar, node, Message::Vote(vote)));
        }
        self.sim.run_for(6 * MS);
        if LIARS.contains(&first) {
            let block = Block { maker: NodeIndex(first as u8), time: self.sim.now(), ..parent.skip_block() };
            self.tell(first, spoiler, Message::Proposal(Proposal::sign(block, &self.keys[first])));
        } else {
            self.claim_distance([first].into_iter(), 10 * MS);
            self.seem_far_to_all_but(x);
        }
    }
}

fn pause_of_idle_subnet(seed: u64, lies: bool) -> Duration {
    let mut attack = Attack::new(seed, 170 * MS);
    let (last, began) = attack.stop_idle_subnet(lies, 300 * SECOND);
    let pause = attack.sim.now().since(began);
    println!(
        "seed {seed}: {} rounds and {pause:?} without a finalization",
        attack.status().finalized.above(last)
    );
    pause
}

#[test]
fn control_four_silent_liars_do_not_stop_a_subnet_with_one_distant_node() {
    assert!((0..3).all(|seed| pause_of_idle_subnet(seed, false) < 5 * SECOND));
}

#[test]
fn four_liars_cannot_pause_an_idle_subnet() {
    let pauses = Vec::from_iter((0..3).map(|seed| pause_of_idle_subnet(seed, true)));
    assert!(pauses.iter().all(|pause| *pause < 5 * SECOND), "P7: nine honest nodes paused for {pauses:?}");
}

#[test]
fn four_liars_cannot_stop_a_subnet_for_good_once_a_node_restarts() {
    let mut attack = Attack::new(0, 170 * MS);
    let (last, began) = attack.stop_idle_subnet(true, 15 * SECOND);
    attack.sim.kill([NEAR.start]);
    attack.sim.start([NEAR.start]);
    let client = attack.sim.new_client();
    let call = attack.sim.begin_call(&client, attack.cell, "add", &1u64);

    attack.keep_stopped(NEAR.start, last, began + 600 * SECOND);

    let pause = attack.sim.now().since(began);
    println!("{pause:?} on, the call has {:?}\n{}", call.answer(), attack.sim.describe());
    assert!(pause < 5 * SECOND, "P7: nine honest nodes finalized nothing for {pause:?}");
}

/// Three minutes of 100 calls a second. A first maker with work does not wait to open its round, so the liars have a
/// later maker enter each round early.
fn longest_pause_under_load(far_by: Duration, lies: bool) -> Duration {
    let mut attack = Attack::new(0, far_by);
    let begins = attack.sim.now() + 10 * SECOND;
    let (mut calls, mut next_call) = (Vec::<Ticket<_>>::new(), attack.sim.now());
    let (mut round, mut finalized, mut finalized_at, mut pauses) =
        (Height::GENESIS, Height::GENESIS, begins, vec![]);
    while attack.sim.now() < begins + 180 * SECOND {
        attack.sim.run_for(5 * MS);
        calls.retain(|call| call.answer().is_none());
        while next_call <= attack.sim.now() {
            next_call = next_call + 10 * MS;
            if calls.len() < 1000 {
                let client = attack.sim.new_client();
                calls.push(attack.sim.begin_call(&client, attack.cell, "add", &1u64));
            }
        }
        let (status, now) = (attack.status(), attack.sim.now());
        if status.finalized > finalized {
            pauses.push(now.since(finalized_at));
            (finalized, finalized_at, attack.splits) = (status.finalized, now, [0; 13]);
        }
        round = round.max(status.notarized.next());
        let Some(winner) = attack.heard.borrow().winner(round).filter(|_| lies && now > begins) else {
            continue;
        };
        round = round.next();
        // After 16 unfinalized payloads the first maker has no room, and so waits a rank delay.
        let waits = if attack.splits.iter().sum::<u32>() > 16 { 500 } else { 0 };
        let rival = attack.choose_rival(&winner, far_by.as_millis() as u32 + waits);
        attack.end_round_at(rival, winner);
        attack.claim_distance([rival].into_iter(), 10 * MS);
        attack.seem_far_to_all_but(rival);
    }
    pauses.push(attack.sim.now().since(finalized_at));
    let longest = *pauses.iter().max().unwrap();
    pauses.retain(|pause| *pause > 5 * SECOND);
    println!("the longest pause was {longest:?}; those over 5 s: {pauses:?}");
    longest
}

#[test]
fn control_nor_do_silent_liars_stop_it_under_load() {
    assert!(longest_pause_under_load(170 * MS, false) < 5 * SECOND);
}

#[test]
fn four_liars_cannot_pause_a_subnet_under_load() {
    let pause = longest_pause_under_load(170 * MS, true);
    assert!(pause < 5 * SECOND, "P7: nine honest nodes paused for {pause:?}");
}

/// The liars seem near to all, so that the usual rank delay is too short for the distant node.
#[test]
fn liars_cannot_stop_a_subnet_whose_distant_node_is_a_second_away() {
    let mut attack = Attack::new(0, SECOND);
    let (mut finalized, mut finalized_at, mut longest) = (Height::GENESIS, attack.sim.now(), Duration::ZERO);
    for _ in 0..1200 {
        attack.claim_distance(4..13, 10 * MS);
        attack.sim.run_for(94 * MS);
        longest = longest.max(attack.sim.now().since(finalized_at));
        if attack.status().finalized > finalized {
            (finalized, finalized_at) = (attack.status().finalized, attack.sim.now());
        }
    }
    assert!(longest < 20 * SECOND, "nine honest nodes paused for {longest:?}");
}

/// Every round needs the distant node's vote, which comes long after the quickest quorum's round timeout.
#[test]
fn liars_cannot_stop_a_subnet_whose_distant_node_is_five_seconds_away() {
    let mut attack = Attack::new(0, 5 * SECOND);
    let (mut finalized, mut finalized_at) = (Height::GENESIS, attack.sim.now());
    for _ in 0..4000 {
        attack.claim_distance(4..13, 10 * MS);
        attack.sim.run_for(94 * MS);
        let pause = attack.sim.now().since(finalized_at);
        assert!(pause < 60 * SECOND, "nine honest nodes paused for {pause:?}");
        if attack.status().finalized > finalized {
            (finalized, finalized_at) = (attack.status().finalized, attack.sim.now());
        }
    }
}

#[test]
fn liars_cannot_stop_a_subnet_with_a_distant_node_by_ending_each_round_early_at_another() {
    let pause = longest_pause_under_load(2 * SECOND, true);
    assert!(pause < 20 * SECOND, "nine honest nodes paused for {pause:?}");
}

/// Five near nodes and the liars seem a quick quorum, so no round of a distant maker is finalized. The liars never vote,
/// and are never silent. The limit is that of a slow subnet.
#[test]
fn liars_cannot_stop_a_subnet_in_which_only_five_honest_nodes_are_near() {
    for (near_by, far_by) in [(0, 700), (0, 2000), (300, 2000)] {
        let mut attack = Attack::new(1, far_by * MS);
        attack.sim.delay(4..9, near_by * MS);
        attack.sim.delay(9..13, far_by * MS);
        for liar in LIARS {
            let vote = Ballot::notarize(Height(1 << 40), Default::default()).sign(&attack.keys[liar]);
            (4..13).for_each(|node| attack.tell(liar, node, Message::Vote(vote)));
        }
        let (mut finalized, mut finalized_at, mut longest) =
            (Height::GENESIS, attack.sim.now(), Duration::ZERO);
        for _ in 0..1000 {
            attack.claim_distance(4..13, 10 * MS);
            attack.sim.run_for(294 * MS);
            longest = longest.max(attack.sim.now().since(finalized_at));
            if attack.status().finalized > finalized {
                (finalized, finalized_at) = (attack.status().finalized, attack.sim.now());
            }
        }
        println!("{near_by} and {far_by} ms: {longest:?}");
        assert!(longest < 5 * SECOND + 20 * far_by * MS, "nine honest nodes paused for {longest:?}");
    }
}

/// The liars claim to be as slow as a node that is five seconds away. Returns a liar that has just become the first maker,
/// and a parent for its block that is over four seconds old.
fn first_turn_beside_a_slow_node() -> (Attack, usize, Block) {
    let mut attack = Attack::new(0, 5 * SECOND);
    for liar in LIARS {
        let vote = Ballot::notarize(Height(1 << 40), Default::default()).sign(&attack.keys[liar]);
        (4..13).for_each(|node| attack.tell(liar, node, Message::Vote(vote)));
    }
    let (began, mut round) = (attack.sim.now(), Height::GENESIS);
    let (maker, parent) = loop {
        claim_to_be_slow(&mut attack.sim, 4..13);
        attack.sim.run_for(10 * MS);
        let status = attack.status().rounds.pop().unwrap();
        let is_new = std::mem::replace(&mut round, status.height) != status.height;
        let first = status.ranking.first().map(|it| usize::from(it.0)).filter(|it| LIARS.contains(it));
        let parent = attack.heard.borrow().winner(round.minus(1));
        let parent = parent.filter(|it| attack.sim.now().since(it.time) > 4 * SECOND);
        if let Some(found) =
            first.zip(parent).filter(|_| is_new && attack.sim.now().since(began) > 20 * SECOND)
        {
            break found;
        }
        assert!(attack.sim.now().since(began) < 600 * SECOND, "no liar has come first");
    };
    (attack, maker, parent)
}

/// To each near node this looks like a subnet in which the liars are near, and only the distant nodes can make blocks.
#[test]
fn liars_cannot_backdate_a_block_beside_a_node_that_is_five_seconds_away() {
    let (mut attack, maker, parent) = first_turn_beside_a_slow_node();
    let (key, client, sent) = (attack.keys[maker].clone(), attack.sim.new_client(), attack.sim.now());
    let call = attack.sim.sign(&client, attack.cell, "add", &encode(&1u64));
    let batch = Batch::seal(0, std::slice::from_ref(&call), &[], &[]).signed_with(
        Epoch::FIRST,
        key.node.index,
        &key.link,
    );
    let payload = Payload { batches: vec![batch.id()], gas: BLOCK_GAS_MAX };
    let block = Block { maker: key.node.index, time: sent - 4 * SECOND, payload, ..parent.skip_block() };
    let (ballot, batch) = (Ballot::notarize(block.height, block.hash()), PeerMessage::Batch(batch.into()));

    for node in 4..13 {
        attack.sim.inject(maker, node, &batch);
        attack.tell(maker, node, Message::Proposal(Proposal::sign(block.clone(), &key)));
        LIARS.for_each(|liar| attack.tell(liar, node, Message::Vote(ballot.sign(&attack.keys[liar]))));
    }

    let ticket = attack.sim.send(&client, call);
    attack.sim.run_until(120 * SECOND, |_| ticket.answer().is_some());
    let early_by = sent.since(attack.sim.wait(&ticket).time);
    assert!(early_by <= 2 * SECOND, "P14: a call ran {early_by:?} before it was signed");
}

/// Bug 23. Nothing in such a block shows when it was made.
#[test]
fn liars_cannot_backdate_a_block_that_has_no_calls() {
    let (mut attack, maker, parent) = first_turn_beside_a_slow_node();
    let (key, made) = (attack.keys[maker].clone(), attack.sim.now());
    let payload = Payload { batches: Vec::new(), gas: BLOCK_GAS_MAX };
    let block = Block { maker: key.node.index, time: made - 4 * SECOND, payload, ..parent.skip_block() };
    let ballot = Ballot::notarize(block.height, block.hash());

    for node in 4..13 {
        attack.tell(maker, node, Message::Proposal(Proposal::sign(block.clone(), &key)));
        LIARS.for_each(|liar| attack.tell(liar, node, Message::Vote(ballot.sign(&attack.keys[liar]))));
    }

    let header = |sim: &Sim| sim.executed_headers(NEAR.start).find(|it| it.height == block.height);
    assert!(attack.sim.run_until(120 * SECOND, |sim| header(sim).is_some()));
    let early_by = made.since(header(&attack.sim).unwrap().time);
    assert!(early_by <= 2 * SECOND, "P14: a final block was dated {early_by:?} before it was made");
}

/// Rule `time.lead`. Every block takes long to come. Meanwhile a liar shows each node a new batch of its own four times a second.
#[test]
fn a_subnet_whose_blocks_all_come_late_answers_calls_beside_a_liar_that_hides_its_batches() {
    for (delay_ms, sync_ms) in [(900, 0), (1200, 0), (2000, 0), (4000, 0), (0, 2000), (700, 1000)] {
        let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        let key = sim.take_over(0);
        sim.kill([0]);
        sim.delay(1..4, delay_ms * MS);
        sim.slow(1..4, WorkerKind::Log, sync_ms * MS);
        sim.run_for(90 * SECOND);

        let mut waits = Vec::new();
        for _ in 0..4 {
            let (client, sent) = (sim.new_client(), sim.now());
            let ticket = sim.begin_call(&client, cell, "add", &1u64);
            while ticket.answer().is_none() {
                for node in 1..4 {
                    let stranger = sim.new_client();
                    let call = sim.sign(&stranger, cell, "add", &encode(&0u64));
                    let batch = Batch::seal(0, &[call], &[], &[]).signed_with(
                        Epoch::FIRST,
                        key.node.index,
                        &key.link,
                    );
                    sim.inject(0, node, &PeerMessage::Batch(batch.into()));
                }
                sim.run_for(250 * MS);
            }
            assert!(sent.since(sim.wait(&ticket).time) <= 2 * SECOND);
            waits.push(sim.now().since(sent));
        }
        println!("messages of {delay_ms} ms and syncs of {sync_ms} ms: calls wait {waits:?}");
        assert!(waits.iter().all(|wait| *wait < 5 * SECOND + 20 * (delay_ms + sync_ms) * MS));
    }
}

/// Sends ten calls a second for 90 s, and returns the longest that one has waited.
fn longest_wait_under_load(sim: &mut Sim, cell: CellId) -> Duration {
    let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
    for _ in 0..900 {
        let client = sim.new_client();
        waiting.push((sim.now(), sim.begin_call(&client, cell, "add", &1u64)));
        sim.run_for(100 * MS);
        waiting.retain(|(_, ticket)| !matches!(ticket.answer(), Some(Ok(_))));
        longest = waiting.iter().map(|(sent, _)| sim.now().since(*sent)).fold(longest, Duration::max);
    }
    longest
}

/// Nodes seal many batches while one round waits for the disks, and acknowledge only a few with each vote.
#[test]
fn slow_disks_do_not_make_batches_queue() {
    let mut sim = Sim::new(Setup { nodes: 7, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.kill(0..2);
    sim.slow(2..7, WorkerKind::Log, 1500 * MS);

    let longest = longest_wait_under_load(&mut sim, cell);

    println!("{longest:?}");
    assert!(longest < 20 * SECOND, "a call waited {longest:?}");
}

/// Rule `time.lead`. All of a round trip may be spent on the way out. A few of its blocks lose to rivals, whatever their dates.
#[test]
fn the_blocks_of_a_maker_that_is_slow_only_to_send_are_not_refused() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    sim.delay(0..2, 1900 * MS);
    sim.run_for(30 * SECOND);
    let heard = Rc::new(RefCell::new(Overheard::default()));
    let noted = heard.clone();
    sim.meddle(move |sending: &mut Sending| noted.borrow_mut().note(sending));

    longest_wait_under_load(&mut sim, cell);

    sim.run_for(20 * SECOND);
    let heard = heard.borrow();
    let made = heard.blocks.iter().filter(|(_, it)| it.maker.0 == 1 && !it.payload.batches.is_empty());
    let votes = Vec::from_iter(made.map(|(ballot, _)| heard.votes[ballot].len()));
    let accepted = votes.iter().filter(|count| **count > 1).count();
    assert!(2 * accepted > votes.len(), "its blocks got {votes:?} votes");
}
