//! Random schedules of every fault at once, and the controls which show that they would catch a broken rule.

use std::collections::BTreeSet;
use std::thread;

use tess_consensus::{Ballot, Message, Timing};
use tess_crypto::Hash;
use tess_failpoints::Failpoint;
use tess_protocol::{NodeIndex, encode};

use crate::net::{Disk, Lie, Net, Violation, ms, secs};

/// `CONSENSUS_SEEDS` asks for more.
const SEEDS: u64 = 400;

/// Up to f nodes lie, have twins or lose their disks. Any node may lose power, and the network does as it likes.
fn storm(seed: u64, flaw: Option<Failpoint>) -> (Net, Vec<usize>) {
    let nodes = [4, 4, 4, 7, 7, 13][seed as usize % 6];
    let busy_pace = ms([0, 120, 120, 30, 120][seed as usize % 5]);
    tess_failpoints::set_only(flaw);
    let mut net = Net::new(nodes as u8, seed, Timing { busy_pace, ..Timing::default() });
    net.tolerates_violations = flaw.is_some();
    let mut order: Vec<_> = (0..nodes).collect();
    net.rng.shuffle(&mut order);
    let (faulty, honest) = order.split_at(nodes / 3);

    let interval = ms(net.rng.choice([30, 30, 2000]).unwrap());
    net.load(interval);
    for node in 0..nodes {
        net.processes[node].clock_ahead = ms(net.rng.u64(..150));
    }
    for &node in faulty {
        net.audit.excused.insert(NodeIndex(node as u8));
        match net.rng.u8(..3) {
            0 => net.twin(node),
            1 => net.lie([node], Lie::Equivocate),
            _ => {}
        }
    }

    let mut saved = vec![Disk::default(); nodes];
    for _ in 0..40 {
        let everyone = 0..net.processes.len();
        let some: Vec<_> = everyone.clone().filter(|_| net.rng.u8(..5) < 2).collect();
        let (anyone, culprit) = (net.rng.usize(..nodes), *net.rng.choice(faulty).unwrap());
        match net.rng.u8(..19) {
            0 => net.power_off(some),
            1..=3 => net.start(everyone),
            4 => net.partition(some),
            5 | 6 => {
                let cut = net.rng.u64(..) & net.rng.u64(..);
                net.censor(move |from, to, _| cut >> ((from * 7 + to) % 64) & 1 == 1);
            }
            7 | 8 => net.censor(|_, _, _| false),
            9 => net.loss_percent = net.rng.choice([0, 5, 30]).unwrap(),
            10 => net.jitter = ms(net.rng.choice([2, 200, 600]).unwrap()),
            11 => net.processes[anyone].delay = ms(net.rng.u64(..400)),
            12 => {
                let lie = net.rng.choice(Lie::ALL).unwrap();
                net.lie([culprit], lie);
            }
            13 => saved[culprit] = net.processes[culprit].disk.clone(),
            14 => net.restart_on(culprit, saved[culprit].clone()),
            15..=17 => keep_in_the_dark(&mut net),
            _ => {
                net.power_off([anyone]);
                net.start([anyone]);
            }
        }
        let pause = ms(net.rng.u64(..700));
        net.run(pause);
    }
    (net, honest.to_vec())
}

/// Leaves nodes with different views of each round: some miss each block, and some all news of its votes.
fn keep_in_the_dark(net: &mut Net) {
    let salt = net.rng.u64(..);
    let misses =
        move |to: usize, ballot: Ballot, what: u8| Hash::of(&encode(&(salt, to, ballot, what))).0[0] < 100;
    net.censor(move |_, to, message| match message {
        Message::Proposal(proposal) => misses(to, proposal.vote().ballot, 0),
        Message::Vote(vote) => misses(to, vote.ballot, 1),
        Message::Chain(chain) => misses(to, chain.quorum.ballot, 1),
        _ => false,
    });
}

/// After the storm only the honest nodes are left, which are exactly a quorum.
fn storm_then_calm(seed: u64) -> Net {
    let (mut net, honest) = storm(seed, None);
    net.heal();
    net.power_off((0..net.processes.len()).filter(|process| !honest.contains(process)));
    net.start(honest.clone());

    let before = net.audit.height();
    assert!(net.run_until(secs(5), |net| net.audit.height() > before), "seed {seed}: no finalization");
    net.expect_progress(secs(5));
    let height = net.audit.height();
    let all_have_it = |net: &mut Net| honest.iter().all(|node| net.node(*node).finalized() >= height);
    assert!(net.run_until(secs(2), all_have_it), "seed {seed}: a node was left behind");
    net
}

#[test]
fn every_storm_leaves_one_chain_that_goes_on() {
    let seeds = std::env::var("CONSENSUS_SEEDS").map_or(SEEDS, |seeds| seeds.parse().expect("a number"));
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let passes = |seed: &u64| std::panic::catch_unwind(|| storm_then_calm(*seed)).is_ok();
    let failed: BTreeSet<u64> = thread::scope(|scope| {
        let share = |first| (first..seeds).step_by(threads).filter(|seed| !passes(seed)).collect::<Vec<_>>();
        let shares: Vec<_> = (0..threads as u64).map(|first| scope.spawn(move || share(first))).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_maker_with_a_long_delay_is_not_overtaken_round_after_round() {
    storm_then_calm(9366);
}

#[test]
fn one_seed_gives_one_history() {
    assert_eq!(storm_then_calm(5).audit.chain, storm_then_calm(5).audit.chain);
}

#[test]
fn each_broken_rule_is_caught() {
    for (flaw, violation) in [
        (Failpoint::LoweredQuorum, Violation::Fork),
        (Failpoint::NoFinalizationRule, Violation::RivalOfFinalization),
        (Failpoint::NoSyncBeforeVoting, Violation::VoteNotOnDisk),
    ] {
        let caught = (0..SEEDS).find(|seed| storm(*seed, Some(flaw)).0.audit.violations.contains(&violation));
        println!("{flaw:?} gives {violation:?} at seed {caught:?}");
        assert!(caught.is_some());
    }
}
