//! While f honest nodes are down, one liar votes to notarize and never to finalize. Then the f come back.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tess_consensus::{Ballot, Chain, Message, Quorum};
use tess_disk::Disk;
use tess_protocol::{Block, CellId, Epoch, Height, Identity, NodeIndex, NodeSet, Time, encode};
use tess_replica::PeerMessage;
use tess_sim::{Lie, Sending, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, metric};

const LIAR: usize = 0;
/// An honest node that stays up.
const WITNESS: usize = 1;

/// The blocks that have been made since the liar began.
type Made = Rc<RefCell<Vec<Block>>>;

struct Outage {
    sim: Sim,
    cell: CellId,
    nodes: usize,
    made: Made,
}

impl Outage {
    /// The liar first equivocates, so that every maker's opinion names it, which makes blocks larger.
    fn begin(nodes: u8) -> Self {
        Self::begin_in(Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() }), nodes)
    }

    fn begin_in(mut sim: Sim, nodes: u8) -> Self {
        let (cell, nodes) = (sim.install_probe(0, 1), usize::from(nodes));
        sim.lie([LIAR], Lie::Equivocate);
        while sim.status(WITNESS).unwrap().evidence.is_empty() {
            add(&mut sim, cell, 0);
        }
        sim.heal([LIAR]);
        assert_eq!(add(&mut sim, cell, 5), 5);
        sim.run_for(SECOND);

        let mut outage = Self { sim, cell, nodes, made: Made::default() };
        outage.sim.kill(outage.absent());
        let made = outage.made.clone();
        outage.sim.meddle(move |sending: &mut Sending| match &sending.message {
            // The liar neither casts nor counts votes to finalize. Nothing between honest nodes is touched.
            PeerMessage::Consensus(_, Message::Vote(vote)) if vote.ballot.step.is_to_finalize() => {
                let is_liars = sending.from == LIAR;
                sending.to =
                    if is_liars { NodeSet::EMPTY } else { sending.to.without(NodeIndex(LIAR as u8)) };
            }
            PeerMessage::Consensus(_, Message::Proposal(it)) => made.borrow_mut().push(it.block.clone()),
            _ => {}
        });
        let client = outage.sim.new_client();
        (0..20).for_each(|_| {
            outage.sim.begin_call(&client, cell, "add", &0u64);
            outage.sim.run_for(SECOND / 5);
        });
        outage
    }

    fn absent(&self) -> std::ops::Range<usize> {
        self.nodes - (self.nodes - 1) / 3..self.nodes
    }

    fn unfinalized(&self) -> u64 {
        let status = self.sim.status(WITNESS).unwrap();
        status.notarized.above(status.finalized)
    }

    fn block_bytes(&self) -> u64 {
        encode(self.made.borrow().last().unwrap()).len() as u64
    }

    /// The absent nodes start again and the liar stops, which leaves n - 1 honest nodes on a perfect network. Returns
    /// how long it took until a block was finalized, and until a call was answered.
    fn end(&mut self, limit: Duration) -> (Option<Duration>, Option<Duration>) {
        let (began, before) = (self.sim.now(), self.sim.status(WITNESS).unwrap().notarized);
        self.sim.kill([LIAR]);
        self.sim.start(self.absent());
        let client = self.sim.new_client();
        let ticket = self.sim.begin_call(&client, self.cell, "add", &1u64);
        let mut wait_for = |test: &dyn Fn(&Sim) -> bool| {
            while !test(&self.sim) && self.sim.now().since(began) < limit {
                self.sim.run_for(SECOND / 20);
            }
            test(&self.sim).then(|| self.sim.now().since(began))
        };
        let finalized = wait_for(&|sim| sim.status(WITNESS).unwrap().finalized > before);
        let answered = wait_for(&|_| ticket.answer().is_some_and(Result::is_ok));
        println!("finalized after {finalized:?}, answered after {answered:?}");
        (finalized, answered)
    }

    /// The liar votes to finalize at last, but signs no header, so there is still no certified state to fetch.
    fn finalize_without_certifying(&mut self) {
        self.sim.meddle(|sending: &mut Sending| {
            if let PeerMessage::HeaderShare(_) = sending.message {
                let is_liars = sending.from == LIAR;
                sending.to =
                    if is_liars { NodeSet::EMPTY } else { sending.to.without(NodeIndex(LIAR as u8)) };
            }
        });
        self.sim.run_for(30 * SECOND);
        assert!(self.unfinalized() < 5, "{}", self.sim.describe());
    }

    /// Stands in for that many more rounds of the same, to save the test some minutes: the nodes that are up are given
    /// the blocks and notarizations that they would have made.
    fn fast_forward(&mut self, rounds: u64) {
        self.sim.allow_second_final_block();
        let up = 0..self.absent().start;
        let keys: Vec<_> = up.clone().map(|node| self.sim.take_over(node)).collect();
        let tip = self.sim.status(WITNESS).unwrap().notarized;
        let mut last = self.made.borrow().iter().rfind(|block| block.height == tip).unwrap().clone();
        for _ in 0..rounds / 1000 {
            let mut blocks = Vec::new();
            for _ in 0..1000 {
                last = Block { maker: last.maker, ..last.skip_block() };
                last.opinions.iter_mut().for_each(|opinion| opinion.height = opinion.height.next());
                blocks.push(last.clone());
            }
            let ballot = Ballot::notarize(last.height, last.hash());
            let signatures = keys.iter().map(|key| (key.node.index, ballot.sign(key).signature)).collect();
            let chain = Message::Chain(Chain { blocks, quorum: Quorum { ballot, signatures } });
            let message = PeerMessage::Consensus(Epoch::FIRST, chain);
            up.clone().for_each(|to| self.sim.inject(usize::from(to == LIAR), to, &message));
        }
        self.sim.run_for(2 * SECOND);
        assert!(self.sim.status(WITNESS).unwrap().notarized > last.height, "{}", self.sim.describe());
    }
}

fn outage_of(rounds: u64) -> Outage {
    let mut outage = Outage::begin(13);
    outage.sim.run_for(10 * SECOND);
    println!(
        "after 14 s: {} unfinalized heights, of {} bytes each",
        outage.unfinalized(),
        outage.block_bytes()
    );
    outage.fast_forward(rounds);
    outage
}

#[test]
fn control_a_subnet_recovers_from_two_minutes_of_unfinalized_rounds() {
    let (finalized, answered) = outage_of(1_000).end(7 * SECOND);
    assert!(finalized.is_some() && answered.is_some());
}

#[test]
fn a_subnet_finalizes_again_after_three_quarters_of_an_hour_of_unfinalized_rounds() {
    let mut outage = outage_of(20_000);
    let (finalized, _) = outage.end(7 * SECOND);
    assert!(finalized.is_some(), "P7: twelve honest nodes finalize nothing\n{}", outage.sim.describe());
}

#[test]
fn it_does_so_too_if_those_rounds_were_at_last_finalized_but_not_certified() {
    let mut outage = outage_of(20_000);
    outage.finalize_without_certifying();
    let (finalized, _) = outage.end(60 * SECOND);
    assert!(finalized.is_some(), "P7: twelve honest nodes finalize nothing\n{}", outage.sim.describe());
}

#[test]
fn a_subnet_answers_soon_after_half_an_hour_of_unfinalized_rounds() {
    let (finalized, answered) = outage_of(14_000).end(60 * SECOND);
    assert!(
        answered.is_some_and(|it| it < 7 * SECOND),
        "P7: finalized after {finalized:?}, answered after {answered:?}"
    );
}

/// Rule `vote.outage`. Plays an outage until only skip blocks are voted for, and the log has settled.
fn skipping_outage(nodes: u8) -> Outage {
    let mut outage = Outage::begin(nodes);
    while outage.unfinalized() < 420 {
        outage.sim.run_for(10 * SECOND);
    }
    outage
}

/// Stands in for so many more rounds of it, as [`Outage::fast_forward`] does, and then plays a minute of them.
fn skip_forward(outage: &mut Outage, rounds: u64) {
    outage.sim.allow_second_final_block();
    let keys = [0, 1, 2].map(|node| outage.sim.take_over(node));
    let tip = outage.sim.status(WITNESS).unwrap().notarized;
    let skip_to = |from: Block, height| {
        std::iter::successors(Some(from), |it| Some(it.skip_block())).find(|it| it.height == height).unwrap()
    };
    let first = skip_to(outage.made.borrow().last().unwrap().clone(), tip);
    let last = skip_to(first.clone(), tip.plus(rounds));
    let ballot = Ballot::notarize(last.height, last.hash());
    let signatures = keys.iter().map(|key| (key.node.index, ballot.sign(key).signature)).collect();
    let chain = Chain { blocks: vec![first, last], quorum: Quorum { ballot, signatures } };
    let message = PeerMessage::Consensus(Epoch::FIRST, Message::Chain(chain));
    (0..3).for_each(|to| outage.sim.inject(usize::from(to == LIAR), to, &message));
    outage.sim.run_for(60 * SECOND);
    assert!(outage.sim.status(WITNESS).unwrap().notarized > ballot.height, "{}", outage.sim.describe());
}

fn ends_within_5_s(mut outage: Outage) {
    let (finalized, answered) = outage.end(60 * SECOND);
    assert!(finalized.is_some_and(|it| it < 5 * SECOND), "P7: {finalized:?}\n{}", outage.sim.describe());
    assert!(answered.is_some(), "{}", outage.sim.describe());
    // The returned nodes have executed the same chain, and it outlasts a power cut.
    outage.sim.power_off(1..outage.nodes);
    outage.sim.start(1..outage.nodes);
    assert_eq!(add(&mut outage.sim, outage.cell, 1), 7);
}

#[test]
fn two_hours_of_an_outage_add_next_to_nothing_to_the_log() {
    let mut outage = skipping_outage(4);
    let before = outage.sim.disk_bytes(WITNESS);

    for _ in 0..4 {
        skip_forward(&mut outage, 4000);
        outage.sim.power_off([WITNESS]);
        outage.sim.start([WITNESS]);
    }

    outage.sim.run_for(5 * SECOND);
    let grown = outage.sim.disk_bytes(WITNESS).saturating_sub(before);
    assert!(outage.unfinalized() > 16_500, "only {} rounds have passed", outage.unfinalized());
    assert!(grown < 16 << 10, "the log has grown by {grown} bytes");
    ends_within_5_s(outage);
}

#[test]
fn an_outage_of_skip_blocks_outlasts_power_cuts_wipes_and_old_disks() {
    for seed in 0..4 {
        let (mut outage, mut dice) = (skipping_outage(4), fastrand::Rng::with_seed(seed));
        outage.sim.save_disk([WITNESS]);
        for _ in 0..12 {
            outage.sim.run_for(Duration::from_millis(dice.u64(1..60_000)));
            // Only one node is ever forgetful, and node 3 stays down.
            match dice.u8(0..5) {
                0 => outage.sim.wipe([WITNESS]),
                1 => outage.sim.rewind([WITNESS]),
                2 => outage.sim.damage([WITNESS]),
                3 => outage.sim.power_off([2]),
                _ => outage.sim.power_off(0..3),
            }
            outage.sim.start(0..3);
        }
        let height = outage.sim.status(2).unwrap().notarized;
        outage.sim.run_for(10 * SECOND);
        assert!(outage.sim.status(2).unwrap().notarized > height, "{}", outage.sim.describe());
        ends_within_5_s(outage);
    }
}

#[test]
fn thirteen_nodes_end_an_outage_of_skip_blocks() {
    ends_within_5_s(skipping_outage(13));
}

/// The returning nodes must then get the skip blocks from their peers' history, also as it is rebuilt from the log.
#[test]
fn skip_blocks_that_were_finalized_but_not_certified_can_be_fetched() {
    let mut outage = skipping_outage(4);
    (0..2).for_each(|_| skip_forward(&mut outage, 4000));
    outage.finalize_without_certifying();
    outage.sim.power_off(1..3);
    outage.sim.start(1..3);
    outage.sim.run_for(10 * SECOND);
    ends_within_5_s(outage);
}

/// Each node is handed the two branches in its own order, and so would extend another.
#[test]
fn an_outage_with_two_long_branches_ends() {
    let mut outage = Outage::begin(4);
    outage.sim.allow_second_final_block();
    let keys = [0, 1, 2].map(|node| outage.sim.take_over(node));
    let tip = outage.sim.status(WITNESS).unwrap().notarized;
    let parent = outage.made.borrow().iter().rfind(|block| block.height == tip).unwrap().clone();
    let branches = [0, 1].map(|maker| {
        let first = Block { maker: NodeIndex(maker), ..parent.skip_block() };
        let blocks =
            Vec::from_iter(std::iter::successors(Some(first), |it| Some(it.skip_block())).take(1000));
        let ballot = Ballot::notarize(blocks[999].height, blocks[999].hash());
        let signatures = keys.iter().map(|key| (key.node.index, ballot.sign(key).signature)).collect();
        PeerMessage::Consensus(
            Epoch::FIRST,
            Message::Chain(Chain { blocks, quorum: Quorum { ballot, signatures } }),
        )
    });

    for (node, branch) in [(1, 0), (2, 1), (1, 1), (2, 0)] {
        outage.sim.inject(LIAR, node, &branches[branch]);
    }
    outage.sim.run_for(SECOND / 10);

    assert!(outage.unfinalized() > 1000, "{}", outage.sim.describe());
    ends_within_5_s(outage);
}

/// Stands in for the votes of the first three nodes.
fn notarized_by(keys: &[Identity], blocks: Vec<Block>) -> PeerMessage {
    let last = blocks.last().unwrap();
    let ballot = Ballot::notarize(last.height, last.hash());
    let signatures = keys.iter().map(|key| (key.node.index, ballot.sign(key).signature)).collect();
    PeerMessage::Consensus(
        Epoch::FIRST,
        Message::Chain(Chain { blocks, quorum: Quorum { ballot, signatures } }),
    )
}

/// The transient log names the block that its skip blocks descend from, and so can stand in for the lost record.
#[test]
fn a_node_that_loses_the_record_of_the_last_made_block_ends_the_outage_too() {
    let mut outage = skipping_outage(4);
    outage.sim.kill([WITNESS]);
    let disk = outage.sim.disk(WITNESS);
    let name = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).max().unwrap();
    let file = disk.open(&name).unwrap();
    file.write_at(file.size().unwrap() - 100, &[0xa5; 8]).unwrap();
    file.sync().unwrap();

    outage.sim.start([WITNESS]);
    outage.sim.run_for(10 * SECOND);

    ends_within_5_s(outage);
}

/// The liar never votes to finalize. In each round it backs another branch at each node, and of the quorums that it can
/// complete, it shows each node a different one. It claims to be ahead, so that it is asked, and answers nothing.
#[test]
fn a_liar_cannot_keep_two_branches_of_an_outage_alive() {
    for seed in 0..64 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
        let (made, votes) =
            (Made::default(), Rc::new(RefCell::new(BTreeMap::<Ballot, BTreeMap<_, _>>::new())));
        let (noted, heard) = (made.clone(), votes.clone());
        sim.meddle(move |sending| match &sending.message {
            PeerMessage::Consensus(_, Message::Proposal(it)) => noted.borrow_mut().push(it.block.clone()),
            PeerMessage::Consensus(_, Message::Vote(it)) => {
                heard.borrow_mut().entry(it.ballot).or_default().insert(sending.from, it.signature);
            }
            _ => {}
        });
        sim.run_for(4 * SECOND);
        sim.allow_second_final_block();
        let keys = [0, 1, 2].map(|node| sim.take_over(node));
        sim.kill([LIAR]);
        let parent = made.borrow().last().unwrap().clone();
        let branches = [0, 1].map(|maker| {
            let first = Block { maker: NodeIndex(maker), ..parent.skip_block() };
            let length = 1000 + seed as usize;
            Vec::from_iter(std::iter::successors(Some(first), |it| Some(it.skip_block())).take(length))
        });
        for node in 1..4 {
            sim.inject(LIAR, node, &notarized_by(&keys, branches[node % 2].clone()));
        }
        let mut next = Vec::from_iter(branches.iter().map(|it| it.last().unwrap().skip_block()));
        let (began, mut is_backed) = (sim.now(), false);

        while sim.status(WITNESS).unwrap().finalized <= parent.height {
            let ballots = Vec::from_iter(next.iter().map(|it| Ballot::notarize(it.height, it.hash())));
            for node in (1..4).filter(|_| !is_backed) {
                let far = Ballot::notarize(Height(1 << 40), Default::default());
                for ballot in [far, ballots[(node + dice.usize(..2)) % ballots.len()]] {
                    sim.inject(
                        LIAR,
                        node,
                        &PeerMessage::Consensus(Epoch::FIRST, Message::Vote(ballot.sign(&keys[LIAR]))),
                    );
                }
            }
            sim.run_for(SECOND / 200);
            assert!(sim.now().since(began) < 5 * SECOND, "P7, with seed {seed}\n{}", sim.describe());

            let quorum_for = |(block, ballot): (&Block, &Ballot)| {
                let mut signatures = votes.borrow().get(ballot).filter(|it| it.len() >= 2)?.clone();
                signatures.insert(LIAR, ballot.sign(&keys[LIAR]).signature);
                let signatures = signatures.into_iter().take(3).map(|(node, it)| (NodeIndex(node as u8), it));
                let quorum = Quorum { ballot: *ballot, signatures: signatures.collect() };
                Some(Chain { blocks: vec![block.clone()], quorum })
            };
            let chains = Vec::from_iter(next.iter().zip(&ballots).filter_map(quorum_for));
            let has_ended = (1..4).any(|node| sim.status(node).unwrap().notarized >= ballots[0].height);
            is_backed = chains.len() < 2 && !has_ended;
            if !is_backed && !chains.is_empty() {
                for node in 1..4 {
                    let chain = Message::Chain(chains[node % chains.len()].clone());
                    sim.inject(LIAR, node, &PeerMessage::Consensus(Epoch::FIRST, chain));
                }
                next = chains.iter().map(|it| it.blocks[0].skip_block()).collect();
            }
        }
        println!(
            "seed {seed}: {:?}, {} rounds",
            sim.now().since(began),
            next[0].height.above(parent.height) - 1001 - seed
        );
    }
}

/// Rule `time.lag`. The liar is heard and ends no round, so the slow node goes on measuring its disk.
#[test]
fn a_slow_disk_does_not_fill_its_log_while_no_round_ends() {
    let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
    sim.run_for(3 * SECOND);
    sim.kill([3]);
    sim.meddle(|sending| match &sending.message {
        PeerMessage::Consensus(
            _,
            Message::Heartbeat(_) | Message::SyncRequest(_) | Message::SyncResponse(_),
        ) => {}
        _ if sending.from == LIAR => sending.to = NodeSet::EMPTY,
        _ => {}
    });
    sim.slow([WITNESS], WorkerKind::Log, SECOND / 5);
    sim.run_for(300 * SECOND);
    let before = sim.disk_bytes(WITNESS);

    sim.run_for(1200 * SECOND);

    let grown = sim.disk_bytes(WITNESS).saturating_sub(before);
    assert!(grown < 16 << 10, "the log has grown by {grown} bytes in twenty minutes");
    sim.meddle(|_| {});
    sim.power_off(0..3);
    sim.start(0..3);
    let height = sim.status(WITNESS).unwrap().notarized;
    assert!(sim.run_until(10 * SECOND, |sim| sim.status(WITNESS).unwrap().finalized > height));
}

#[test]
fn a_subnet_answers_within_5_s_after_seven_hours_of_an_outage() {
    let mut outage = skipping_outage(4);
    (0..8).for_each(|_| skip_forward(&mut outage, 8000));

    let (finalized, answered) = outage.end(60 * SECOND);

    let answered = answered.expect("it answers in the end");
    assert!(answered < 5 * SECOND, "P7: the first call waited {answered:?}; finalized after {finalized:?}");
}

#[test]
fn a_subnet_answers_within_5_s_after_eighteen_hours_of_an_outage() {
    let mut outage = skipping_outage(4);
    (0..20).for_each(|_| skip_forward(&mut outage, 8000));

    let (finalized, answered) = outage.end(5 * SECOND);

    assert!(answered.is_some(), "P7: the first call waited over 5 s; finalized after {finalized:?}");
}

/// What is left of bug 24. A returning node must still check a hash for each height.
#[test]
#[should_panic(expected = "P7: the first call waited")]
fn a_subnet_answers_within_5_s_after_eight_days_of_an_outage() {
    let mut outage = skipping_outage(4);
    (0..54).for_each(|_| skip_forward(&mut outage, 32_000));

    let (finalized, answered) = outage.end(5 * SECOND);

    assert!(answered.is_some(), "P7: the first call waited over 5 s; finalized after {finalized:?}");
}

/// Rules `headers.skips` and `catch-up.log`. Power fails again and again while the skip blocks are being fetched, executed
/// and certified, and one node loses its disk. The observer compares every header with those of the nodes that went other
/// ways.
#[test]
fn the_end_of_an_outage_outlasts_power_cuts_at_any_moment() {
    // In the last, a node must fill a gap of 10,000 skip blocks that its peers hold.
    for seed in [0, 1, 2, 3, 27] {
        let (mut outage, mut dice) = (skipping_outage(4), fastrand::Rng::with_seed(seed));
        (0..dice.u8(1..4)).for_each(|_| skip_forward(&mut outage, dice.u64(300..8000)));
        let Outage { mut sim, cell, .. } = outage;
        sim.meddle(|_| {});
        sim.slow(dice.usize(0..4)..4, WorkerKind::Checkpoint, SECOND * dice.u32(0..5));
        sim.slow([dice.usize(0..4)], WorkerKind::State, SECOND / 100 * dice.u32(0..5));
        for _ in 0..8 {
            sim.start(0..4);
            sim.run_for(Duration::from_millis(dice.u64(1..2500)));
            match dice.u8(0..4) {
                0 => sim.wipe([3]),
                1 => sim.power_off([dice.usize(0..4)]),
                2 => sim.power_off(2..4),
                _ => sim.power_off(0..4),
            }
        }
        sim.power_off(0..4);
        sim.heal(0..4);
        sim.start(1..4);

        let (began, client) = (sim.now(), sim.new_client());
        let ticket = sim.begin_call(&client, cell, "add", &1u64);
        let is_answered = sim.run_until(5 * SECOND, |_| ticket.answer().is_some());
        println!("seed {seed}: {:?}", sim.now().since(began));
        assert!(is_answered, "P7, with seed {seed}\n{}", sim.describe());
        assert_eq!(add(&mut sim, cell, 1), 7);
    }
}

/// Rule `headers.skips`. The state after a series of skip blocks is the same however many of them a node has executed.
#[test]
fn nodes_that_pass_over_different_skip_blocks_come_to_the_same_state() {
    let mut outage = skipping_outage(4);
    skip_forward(&mut outage, 2000);
    outage.finalize_without_certifying();
    outage.sim.run_for(40 * SECOND);

    let (_, answered) = outage.end(5 * SECOND);

    let heights = |node| BTreeSet::from_iter(outage.sim.executed_headers(node).map(|it| it.height));
    assert!(answered.is_some(), "{}", outage.sim.describe());
    let left_out = outage.sim.status(3).unwrap().executed.0 - heights(3).len() as u64;
    assert!(left_out > 1900, "node 3 has left out {left_out} blocks");
    assert!(!heights(WITNESS).is_subset(&heights(3)), "the story needs nodes that go different ways");
}

/// Rules `headers.skips` and `signer.stop`. Skip blocks are a microsecond apart, so a first run tells what time falls among them.
#[test]
fn an_upgrades_stop_among_skip_blocks_is_not_passed_over() {
    let outage_with_stop = |stop: Time| {
        let mut sim = Sim::new(Setup { nodes: 4, real_signatures: false, ..Setup::default() });
        sim.stop_for_upgrade(0..4, Some(stop));
        let mut outage = Outage::begin_in(sim, 4);
        while outage.unfinalized() < 420 {
            outage.sim.run_for(10 * SECOND);
        }
        let last_made = outage.made.borrow().last().unwrap().clone();
        (outage, last_made)
    };
    let (_, last_made) = outage_with_stop(Time(u64::MAX / 2));
    for (skipped, restarts) in [(1, false), (1500, false), (1500, true)] {
        let (mut outage, made) = outage_with_stop(last_made.time + Block::TICK * skipped);
        assert_eq!(made, last_made, "the story needs both runs to be alike");
        skip_forward(&mut outage, 3000);
        let Outage { mut sim, cell, .. } = outage;
        sim.kill([LIAR]);
        sim.start([3]);
        for tenths in (1..10).filter(|_| restarts) {
            sim.run_for(SECOND / 10 * tenths);
            sim.power_off(1..4);
            sim.start(1..4);
        }

        let has_stopped = |sim: &Sim, node| metric(sim, node, "tess_stopped_for_upgrade") == 1;
        let have_stopped = |sim: &Sim| (1..4).all(|node| has_stopped(sim, node));
        assert!(sim.run_until(10 * SECOND, have_stopped), "{}", sim.describe());
        let stop = made.height.plus(skipped.into());
        assert!((1..4).all(|node| sim.status(node).unwrap().executed == stop), "{}", sim.describe());
        sim.stop_for_upgrade(1..4, None);
        assert_eq!(add(&mut sim, cell, 1), 6);
    }
}
