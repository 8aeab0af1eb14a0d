//! Rules `batches.checked`, `batches.held` and `signer.sync-first` under liars that juggle with batches, while honest nodes
//! take many inputs between two polls.
//!
//! The liars make blocks for every round, in turn or not. Those name batches that are new, forged, hidden, named twice, or
//! left over from other blocks. The liars serve some and not others, and hand out their votes late. Honest nodes pause for
//! moments, restart, lose power and fall behind. At the end the liars fall silent, and the subnet must answer.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use probe::Op;
use tess_consensus::{Ballot, Message, Proposal, Step};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{
    Batch, BatchId, Block, BlockHash, CellId, Epoch, Identity, NodeIndex, NodeSet, Payload, SignedCall, Time,
    encode,
};
use tess_replica::{PeerMessage, TestLimits};
use tess_sim::{Setup, Sim, Ticket, WorkerKind};

use crate::stories::{SECOND, add_at};

const MILLISECOND: Duration = Duration::from_millis(1);

/// What the liars have overheard, and have yet to act on.
#[derive(Default)]
struct Overheard {
    blocks: Vec<Block>,
    batches: Vec<BatchId>,
    /// Which honest node has asked which liars for what.
    fetches: Vec<(usize, NodeSet, Vec<BatchId>)>,
    votes: Vec<(usize, Ballot)>,
}

enum Deed {
    Send(usize, usize, Box<PeerMessage>),
    Resume(usize),
    Start(usize),
    Hear(usize),
}

struct Jugglers {
    rng: Rng,
    nodes: usize,
    keys: Vec<Identity>,
    cell: CellId,
    blocks: BTreeMap<BlockHash, Block>,
    voters: BTreeMap<Ballot, BTreeSet<usize>>,
    known: Vec<BatchId>,
    own: BTreeMap<BatchId, Arc<Batch>>,
    recent_own: Vec<BatchId>,
    agenda: BTreeMap<(Time, u64), Deed>,
    count: u64,
    /// How often in a hundred the liars serve a batch, and vote.
    serves: u8,
    votes: u8,
}

impl Jugglers {
    fn later(&mut self, at: Time, step: Deed) {
        self.count += 1;
        self.agenda.insert((at, self.count), step);
    }

    fn honest(&self) -> std::ops::Range<usize> {
        self.keys.len()..self.nodes
    }

    fn chance(&mut self, percent: u8) -> bool {
        self.rng.u8(0..100) < percent
    }

    fn send(&mut self, at: Time, liar: usize, percent: u8, message: &PeerMessage) {
        for node in self.honest() {
            if self.chance(percent) {
                self.later(at, Deed::Send(liar, node, message.clone().into()));
            }
        }
    }

    fn new_batch(&mut self, sim: &mut Sim, liar: usize) -> BatchId {
        let stranger = sim.new_client();
        let mut call = sim.sign(&stranger, self.cell, "add", &encode(&0u64));
        if self.chance(15) {
            // A forgery that would show in the count.
            let mut bytes = sim.sign(&stranger, self.cell, "add", &encode(&1_000_000u64)).bytes().to_vec();
            bytes[3] ^= 1;
            call = SignedCall::parse(bytes.into()).unwrap();
        }
        let calls = if self.chance(15) { Vec::new() } else { vec![call] };
        let batch = Batch::seal(self.rng.u64(..), &calls, &[], &[]);
        let batch = Arc::new(match self.rng.u8(0..8) {
            0 | 1 => batch,
            2 => batch.signed_with(
                Epoch::FIRST,
                NodeIndex(self.rng.u8(..self.nodes as u8 + 1)),
                &self.keys[liar].link,
            ),
            _ => batch.signed_by(&self.keys[liar]),
        });
        let id = batch.id();
        if self.chance(30) {
            self.send(sim.now(), liar, 60, &PeerMessage::Batch(batch.clone()));
        }
        for liar in 0..self.keys.len() {
            let at = sim.now() + MILLISECOND * self.rng.u32(0..80);
            self.send(at, liar, 50, &PeerMessage::Attest(vec![id]));
            self.send(at, liar, 50, &PeerMessage::Acknowledge(vec![id]));
        }
        self.own.insert(id, batch);
        self.recent_own.push(id);
        id
    }

    fn some_batch(&mut self, sim: &mut Sim, liar: usize) -> BatchId {
        let (choice, back) = (self.rng.u8(0..100), self.rng.usize(..));
        let recent = |ids: &[BatchId], span: usize| ids.iter().rev().nth(back % span).copied();
        let old = match choice {
            0..45 => recent(&self.recent_own, 2 * self.keys.len() + 1),
            45..50 => recent(&self.recent_own, 400),
            50..62 => recent(&self.known, 4),
            62..67 => recent(&self.known, 400),
            67..77 => Some(BatchId::default()),
            _ => None,
        };
        old.unwrap_or_else(|| self.new_batch(sim, liar))
    }

    fn make_children(&mut self, sim: &mut Sim, parent: &Block) {
        for liar in 0..self.keys.len() {
            for _ in
                0..[0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1][self.rng.usize(..12)] + u8::from(self.rng.u8(..) == 0)
            {
                let maker = NodeIndex(liar as u8);
                let is_kept = |opinion: &&tess_protocol::Opinion| {
                    opinion.maker != maker && parent.height.above(opinion.height) < 4 * self.nodes as u64
                };
                let opinions = parent.opinions.iter().filter(is_kept).copied().collect();
                let batches = (0..self.rng.u8(1..4)).map(|_| self.some_batch(sim, liar)).collect();
                let block = Block {
                    height: parent.height.next(),
                    parent: parent.hash(),
                    maker,
                    time: sim.now().max(parent.time + Block::TICK),
                    opinions,
                    payload: Payload { batches, gas: BLOCK_GAS_MAX },
                    ..Block::default()
                };
                self.blocks.insert(block.hash(), block.clone());
                let ballot = Ballot::notarize(block.height, block.hash());
                self.voters.entry(ballot).or_default();
                let proposal = PeerMessage::Consensus(
                    Epoch::FIRST,
                    Message::Proposal(Proposal::sign(block, &self.keys[liar])),
                );
                let at = sim.now() + MILLISECOND * [0, 0, 10, 20, 40, 60][self.rng.usize(..6)];
                let percent = [100, 100, 100, 60][self.rng.usize(..4)];
                self.send(at, liar, percent, &proposal);
            }
        }
    }

    fn vote(&mut self, now: Time, ballot: Ballot) {
        for liar in 0..self.keys.len() {
            if self.chance(self.votes) {
                let vote = PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(&self.keys[liar])));
                let at = now + MILLISECOND * [0, 0, 0, 10, 30, 60, 200][self.rng.usize(..7)];
                let percent = [100, 100, 50][self.rng.usize(..3)];
                self.send(at, liar, percent, &vote);
            }
        }
    }

    fn act(&mut self, sim: &mut Sim, heard: Overheard) {
        self.known.extend(heard.batches);
        for block in heard.blocks {
            self.blocks.insert(block.hash(), block);
        }
        for (voter, ballot) in heard.votes {
            let voters = self.voters.entry(ballot).or_default();
            if !voters.insert(voter) {
                continue;
            }
            let voters = voters.len();
            if voters == 1 {
                self.vote(sim.now(), ballot);
            }
            // One child from each liar at a height, on the first block that looks like winning.
            if ballot.step == Step::Notarize
                && voters == self.keys.len() + 1
                && let Some(parent) = self.blocks.get(&ballot.block).cloned()
                && self
                    .blocks
                    .values()
                    .all(|it| it.height <= parent.height || usize::from(it.maker.0) >= self.keys.len())
            {
                self.make_children(sim, &parent);
                self.blocks.retain(|_, block| block.height.plus(8) > parent.height);
            }
        }
        for (asker, asked, ids) in heard.fetches {
            for liar in asked
                .iter()
                .map(|it| usize::from(it.0))
                .filter(|it| *it < self.keys.len())
                .collect::<Vec<_>>()
            {
                for id in &ids {
                    let answer = match self.own.get(id).cloned() {
                        Some(batch) if self.chance(self.serves) => PeerMessage::Batches(vec![batch]),
                        _ if self.chance(50) => PeerMessage::LacksBatches(vec![*id]),
                        _ => continue,
                    };
                    let at = sim.now() + MILLISECOND * [0, 0, 0, 20, 100][self.rng.usize(..5)];
                    self.later(at, Deed::Send(liar, asker, answer.into()));
                }
            }
        }
    }

    fn trouble(&mut self, sim: &mut Sim, outages: bool) {
        let (node, now) = (self.rng.usize(self.honest()), sim.now());
        let after = |rng: &mut Rng, most: u32| now + MILLISECOND * rng.u32(1..most);
        match self.rng.u32(0..20_000) {
            // All that comes meanwhile is handled before one poll.
            0..600 => {
                sim.pause([node]);
                let at = after(&mut self.rng, 90);
                self.later(at, Deed::Resume(node));
            }
            600..800 => {
                let at = after(&mut self.rng, 90);
                for node in self.honest() {
                    sim.pause([node]);
                    self.later(at, Deed::Resume(node));
                }
            }
            800..820 => {
                let lane = [WorkerKind::Log, WorkerKind::Verifier, WorkerKind::State, WorkerKind::Checkpoint]
                    [self.rng.usize(..4)];
                sim.slow([node], lane, MILLISECOND * [0, 0, 0, 20, 150][self.rng.usize(..5)]);
            }
            820..823 if outages => {
                sim.power_off([node]);
                let at = after(&mut self.rng, 500);
                self.later(at, Deed::Start(node));
            }
            823 if outages => {
                for node in self.honest() {
                    sim.power_off([node]);
                    let at = after(&mut self.rng, 500);
                    self.later(at, Deed::Start(node));
                }
            }
            824 if outages => {
                sim.deafen([node], true);
                let at = after(&mut self.rng, 25_000);
                self.later(at, Deed::Hear(node));
            }
            825 if outages => {
                sim.kill([node]);
                let at = after(&mut self.rng, 25_000);
                self.later(at, Deed::Start(node));
            }
            _ => {}
        }
    }
}

/// Returns how many calls were saved, and the height that was reached.
fn play(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let nodes: usize = [4, 4, 4, 7][rng.usize(..4)];
    // From seed 1,000 on there may be streams and draws, and one liar's place may go to a node that loses its state.
    let is_wide = seed >= 1000;
    let nodes = if is_wide && seed.is_multiple_of(3) { 7 } else { nodes };
    let has_casualty = is_wide && seed.is_multiple_of(3);
    let subnets = if is_wide && seed % 3 == 1 { 2 } else { 1 };
    let liars = (nodes - 1) / 3 - usize::from(has_casualty);
    let test_limits =
        TestLimits { log_segment_bytes: rng.bool().then_some(2 << 10), ..TestLimits::default() };
    let mut sim = Sim::new(Setup {
        seed,
        subnets,
        nodes: nodes as u8,
        real_signatures: false,
        test_limits,
        ..Setup::default()
    });
    let cell = sim.install_probe(0, 1);
    let far_cell = if subnets > 1 { sim.install_probe(1, 1) } else { cell };
    let keys = (0..liars).map(|liar| sim.take_over(liar)).collect();
    let (serves, votes, outages) = ([100, 90, 60][rng.usize(..3)], [100, 90, 60][rng.usize(..3)], rng.bool());
    let seconds = if outages { 50 } else { 15 };
    let (blocks, voters, known, own, recent_own, agenda) = Default::default();
    let mut jugglers = Jugglers {
        rng,
        nodes,
        keys,
        cell,
        blocks,
        voters,
        known,
        own,
        recent_own,
        agenda,
        count: 0,
        serves,
        votes,
    };

    // The liars' own replicas go on with beacons, heartbeats and headers, but neither make nor vote nor serve.
    let heard = Rc::new(RefCell::new(Overheard::default()));
    let overheard = heard.clone();
    sim.meddle(move |sending| {
        let (mut heard, from) = (overheard.borrow_mut(), sending.from);
        match &sending.message {
            PeerMessage::Consensus(_, Message::Vote(_) | Message::Proposal(_))
            | PeerMessage::Batches(_)
            | PeerMessage::LacksBatches(_)
                if from < liars =>
            {
                sending.to = NodeSet::EMPTY
            }
            _ if from < liars || from >= nodes => {}
            PeerMessage::Consensus(_, Message::Vote(vote)) => heard.votes.push((from, vote.ballot)),
            PeerMessage::Consensus(_, Message::Proposal(made)) if usize::from(made.block.maker.0) == from => {
                heard.blocks.push(made.block.clone());
                heard.votes.push((from, made.vote().ballot));
            }
            PeerMessage::Batch(batch) => heard.batches.push(batch.id()),
            PeerMessage::FetchBatches(ids) => heard.fetches.push((from, sending.to, ids.clone())),
            _ => {}
        }
    });

    let (end, mut calls) = (sim.now() + seconds * SECOND, Vec::<Ticket<_>>::new());
    while sim.now() < end {
        sim.run_for(2 * MILLISECOND);
        jugglers.act(&mut sim, heard.take());
        jugglers.trouble(&mut sim, outages);
        if jugglers.chance(2) {
            let client = sim.new_client();
            calls.push(match is_wide && jugglers.chance(50) {
                true => sim.begin_call(&client, far_cell, "run", &add_at(cell)),
                false => sim.begin_call(&client, cell, "add", &1u64),
            });
            if is_wide && jugglers.chance(20) {
                let client = sim.new_client();
                sim.begin_call(&client, cell, "run", &vec![Op::Random(7)]);
            }
        }
        if has_casualty && jugglers.rng.u32(0..2_000) == 0 {
            match jugglers.rng.u8(0..4) {
                0 => sim.wipe([nodes - 1]),
                1 => sim.damage([nodes - 1]),
                2 => sim.miscompute([nodes - 1]),
                _ => sim.follow_other_rules([nodes - 1]),
            }
        }
        while let Some(step) = jugglers.agenda.first_entry().filter(|step| step.key().0 <= sim.now()) {
            match step.remove() {
                Deed::Send(from, to, message) => sim.inject(from, to, &message),
                Deed::Resume(node) => sim.resume([node]),
                Deed::Start(node) => sim.start([node]),
                Deed::Hear(node) => sim.deafen([node], false),
            }
        }
    }

    let saved = calls.iter().filter(|call| matches!(call.answer(), Some(Ok(_)))).count() as u64;
    sim.meddle(|_| {});
    sim.kill(0..liars);
    if jugglers.chance(30) {
        sim.power_off(liars..nodes);
    }
    if has_casualty {
        // Its wrong rules end with a restart. One more node goes, so that it is needed.
        sim.kill([liars, nodes - 1]);
    }
    let liars = liars + usize::from(has_casualty);
    sim.resume(liars..nodes);
    sim.deafen(liars..nodes, false);
    sim.heal(liars..nodes);
    sim.start(liars..nodes);
    let client = sim.new_client();
    let last = sim.begin_call(&client, cell, "add", &0u64);
    sim.run_until(40 * SECOND, |_| last.answer().is_some());
    assert!(matches!(last.answer(), Some(Ok(_))), "progress: the subnet has stopped\n{}", sim.describe());
    let count: u64 = sim.read(cell, b"count").unwrap_or(0);
    assert!(
        (saved..=calls.len() as u64).contains(&count),
        "{saved} calls were saved, and the count is {count}"
    );
    assert!(
        (liars..nodes - usize::from(has_casualty))
            .all(|node| sim.metric(node, "tess_wrong_roots_total") == 0)
    );
}

fn play_all(seeds: impl IntoIterator<Item = u64>) {
    let failed = seeds.into_iter().filter(|seed| std::panic::catch_unwind(|| play(*seed)).is_err());
    let failed = Vec::from_iter(failed);
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

/// `JUGGLING_SEEDS=from..to` chooses other seeds.
#[test]
fn liars_that_juggle_with_batches_cannot_stop_a_subnet() {
    let seeds = std::env::var("JUGGLING_SEEDS").unwrap_or("0..20".into());
    let (from, to) = seeds.split_once("..").unwrap();
    play_all(from.parse().unwrap()..to.parse().unwrap());
}

/// In these a node once voted for a block whose batch it had just dropped.
#[test]
fn liars_that_juggle_cannot_stop_a_subnet_in_the_seeds_that_once_failed() {
    play_all([29, 91, 96]);
}
