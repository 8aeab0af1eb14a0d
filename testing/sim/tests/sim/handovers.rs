//! The rules of docs/design/epochs.md. The simulator's observer also sees to it that no block after a last one is final.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use probe::Op;
use tess_client::{Client, Receipt};
use tess_consensus::{Ballot, Chain, Message, Quorum};
use tess_protocol::api::Phase;
use tess_protocol::{Block, CellId, Epoch, EpochEnd, Height, NodeIndex, NodeSet, decode, encode};
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim, Ticket, WorkerKind};

use crate::stories::{SECOND, add, add_at, assert_reached};

fn quick(subnets: u16, nodes: u8) -> Sim {
    Sim::new(Setup { subnets, nodes, real_signatures: false, ..Setup::default() })
}

fn assert_serving(
    sim: &mut Sim,
    nodes: impl IntoIterator<Item = usize> + Clone,
    epoch: Epoch,
    within: Duration,
) {
    let serves = |sim: &Sim, node| {
        sim.status(node)
            .is_some_and(|it| it.phase == Phase::Serving && it.metric("tess_epoch") == Some(epoch.0.into()))
    };
    let end = sim.now() + within;
    while !nodes.clone().into_iter().all(|node| serves(sim, node)) {
        assert!(sim.now() < end, "not all serve in epoch {epoch}\n{}", sim.describe());
        sim.run_for(SECOND / 10);
    }
}

fn longest_wait(sim: &mut Sim, cell: CellId) -> Duration {
    longest_wait_of(sim, |sim, client| sim.begin_call(client, cell, "add", &1u64))
}

/// Of calls that are sent every 20 ms, for three seconds.
fn longest_wait_of(sim: &mut Sim, send: impl Fn(&mut Sim, &Client) -> Ticket<Receipt>) -> Duration {
    let (mut open, mut longest) = (Vec::new(), Duration::ZERO);
    for step in 0..400 {
        if step < 150 {
            let client = sim.new_client();
            open.push((sim.now(), send(sim, &client)));
        }
        sim.run_for(SECOND / 50);
        longest = open.first().map_or(longest, |(sent, _)| longest.max(sim.now().since(*sent)));
        open.retain(|(_, ticket)| ticket.answer().is_none_or(Result::is_err));
    }
    longest
}

#[test]
fn a_handover_costs_calls_half_a_second_at_most() {
    for dead in [&[][..], &[1, 5, 6, 12]] {
        let mut sim = Sim::subnet_of(13);
        sim.kill(dead.iter().copied());
        let cell = sim.install_probe(0, 1);
        longest_wait(&mut sim, cell);
        let usual = longest_wait(&mut sim, cell);

        let epoch = sim.begin_handover(0, Some(dead));
        let longest = longest_wait(&mut sim, cell);

        println!("{} replaced: {usual:?}, then {longest:?}", dead.len());
        assert!(longest <= usual + SECOND / 2, "{usual:?}, then {longest:?}");
        sim.start(dead.iter().copied());
        assert_serving(&mut sim, 0..13, epoch, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 0), 450);
    }
}

/// Bug 441. The newcomers stay down, as if they were fetching a large state.
#[test]
fn replacing_four_running_members_costs_calls_between_subnets_half_a_second_at_most() {
    let added = Vec::from_iter((0..2).map(|seed| {
        let mut sim =
            Sim::new(Setup { seed, subnets: 2, nodes: 13, real_signatures: false, ..Setup::default() });
        let [here, there] = [0, 1].map(|subnet| sim.install_probe(subnet, 1));
        let script: Vec<Op> =
            vec![Op::Forward(probe::Message::new(decode(&encode(&there)).unwrap(), "add", encode(&1u64), 0))];
        let send = |sim: &mut Sim, client: &Client| sim.begin_call(client, here, "run", &script);
        longest_wait_of(&mut sim, send);
        let usual = longest_wait_of(&mut sim, send);

        let replaced = [0, 1, 2, 3].map(|seat| (seat + seed as usize) % 13);
        sim.begin_handover(0, Some(&replaced));
        let longest = longest_wait_of(&mut sim, |sim, client| {
            if !sim.is_handing_over(0) {
                sim.kill(replaced);
            }
            send(sim, client)
        });
        longest.saturating_sub(usual)
    }));

    println!("{added:?}");
    assert!(added.iter().all(|added| *added <= SECOND / 2), "{added:?}");
}

/// Rule `epoch.first-rounds`. Nodes that are short of CPU stretch their rounds this far.
#[test]
fn a_slow_pace_does_not_lengthen_a_handover() {
    for seed in 0..4 {
        let mut setup = Setup { seed, nodes: 13, real_signatures: false, ..Setup::default() };
        setup.timing.busy_pace = Duration::from_millis(130);
        let mut sim = Sim::new(setup);
        let cell = sim.install_probe(0, 1);
        let usual = longest_wait(&mut sim, cell);

        let replaced = [0, 1, 2, 3].map(|seat| seat + seed as usize);
        sim.begin_handover(0, Some(&replaced));
        let longest = longest_wait_of(&mut sim, |sim, client| {
            if !sim.is_handing_over(0) {
                sim.kill(replaced);
            }
            sim.begin_call(client, cell, "add", &1u64)
        });

        assert!(longest <= usual + SECOND / 4, "{usual:?}, then {longest:?}");
    }
}

#[test]
fn a_power_cut_at_any_moment_of_a_handover_loses_nothing() {
    let cases: [(&[usize], Option<&[usize]>); 3] = [(&[3], None), (&[3], Some(&[3])), (&[], Some(&[3]))];
    for (step, (dead, replaced)) in (0..40u32).flat_map(|step| cases.map(|case| (step, case))) {
        let mut sim =
            Sim::new(Setup { seed: step.into(), nodes: 4, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.kill(dead.iter().copied());
        let epoch = sim.begin_handover(0, replaced);
        let calls = Vec::from_iter((0..step).map(|_| {
            let client = sim.new_client();
            sim.run_for(Duration::from_millis(19));
            sim.begin_call(&client, cell, "add", &1u64)
        }));

        sim.power_off(0..4);
        sim.start(0..3);

        assert_serving(&mut sim, 0..3, epoch, 10 * SECOND);
        calls.iter().for_each(|call| _ = sim.wait(call));
        assert_eq!(add(&mut sim, cell, 0), u64::from(step));
    }
}

/// Bug 342. The first cut comes when the change is in the key stores, and not yet in any log.
#[test]
fn a_replay_crosses_an_epoch_that_all_nodes_entered_by_a_restart() {
    let mut sim = quick(1, 4);
    let cell = sim.install_probe(0, 1);
    sim.slow(0..4, WorkerKind::Checkpoint, 20 * SECOND);
    sim.hand_over(0, Some(&[]));
    assert!(sim.run_until(SECOND, |sim| (0..4).all(|node| sim.metric(node, "tess_epoch") == 1)));
    sim.power_off(0..4);
    sim.start(0..4);
    assert_eq!(add(&mut sim, cell, 1), 1);
    sim.hand_over(0, Some(&[]));
    assert_eq!(add(&mut sim, cell, 1), 2);

    sim.power_off(0..4);
    sim.start(0..4);

    assert_eq!(add(&mut sim, cell, 1), 3);
}

/// Bug 362. The observer counts the confirmation that no node gets, so for it the epoch has ended while rounds go on.
#[test]
fn blocks_after_the_last_are_judged_by_the_clocks_of_their_own_time() {
    let mut sim = quick(1, 4);
    let cell = sim.install_probe(0, 1);
    sim.kill([3]);
    let mut last = Height(u64::MAX);
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::Consensus(_, Message::Proposal(it)) if matches!(it.block.end, EpochEnd::Last(_)) => {
            last = it.block.height
        }
        PeerMessage::Consensus(_, Message::Vote(it))
            if it.ballot == Ballot::confirm(last, it.ballot.block) =>
        {
            sending.to = NodeSet::EMPTY
        }
        _ => {}
    });
    sim.begin_handover(0, None);
    sim.run_for(3 * SECOND);

    sim.skew(0..4, 3 * SECOND);
    sim.run_for(3 * SECOND);

    assert!(sim.is_handing_over(0));
    sim.meddle(|_| {});
    assert_eq!(add(&mut sim, cell, 1), 1);
}

/// Bug 360.
#[test]
fn a_bare_quorum_hands_over_though_one_of_it_first_computes_a_wrong_root() {
    for step in 0..16 {
        let mut sim = quick(1, 4);
        let cell = sim.install_probe(0, 1);
        sim.kill([3]);
        let epoch = sim.begin_handover(0, Some(&[]));
        sim.run_for(step * Duration::from_millis(20));

        sim.miscompute([0]);

        assert_serving(&mut sim, 0..3, epoch, 20 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 1);
    }
}

/// Bug 3661. No block follows an epoch's last, so a repair that waits for further heights would wait for ever.
#[test]
fn a_bare_quorum_hands_over_though_one_of_it_computes_a_wrong_root_again() {
    for (step, restarts) in (0..8).flat_map(|step| [(step, false), (step, true)]) {
        let mut sim = quick(1, 4);
        let cell = sim.install_probe(0, 1);
        sim.kill([3]);
        let epoch = sim.begin_handover(0, Some(&[]));
        sim.run_for(step * Duration::from_millis(40));

        sim.miscompute_often([0], 2);
        if restarts {
            sim.run_for(Duration::from_millis(100));
            sim.miscompute([0]);
        }

        assert_serving(&mut sim, 0..3, epoch, 20 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 1);
    }
}

#[test]
fn a_leaver_that_alone_has_the_last_certificate_hands_it_on_after_a_restart() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    let mut last = Height(u64::MAX);
    sim.meddle(move |sending| match &sending.message {
        PeerMessage::Consensus(_, Message::Proposal(it)) if matches!(it.block.end, EpochEnd::Last(_)) => {
            last = it.block.height
        }
        PeerMessage::HeaderShare(share) if share.header.height == last => {
            sending.to = NodeSet::only(NodeIndex(3)).without(NodeIndex(sending.from as u8))
        }
        PeerMessage::EpochChange(_) | PeerMessage::Certificate(_) => sending.to = NodeSet::EMPTY,
        _ => {}
    });
    let epoch = sim.hand_over(0, Some(&[3]));
    assert!((0..3).all(|node| sim.metric(node, "tess_epoch") == 0));

    sim.meddle(|_| {});

    assert_serving(&mut sim, 0..4, epoch, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 1);
    assert_eq!((sim.status(4).unwrap().phase, sim.metric(4, "tess_has_seat")), (Phase::Behind, 0));
}

#[test]
fn a_last_block_is_finalized_through_its_descendants_even_after_an_outage() {
    for rounds in [3, 400] {
        let mut sim = quick(1, 4);
        let cell = sim.install_probe(0, 1);
        let last = Rc::new(Cell::new(Height(u64::MAX)));
        let seen = last.clone();
        sim.meddle(move |sending| match &sending.message {
            PeerMessage::Consensus(_, Message::Proposal(it)) if matches!(it.block.end, EpochEnd::Last(_)) => {
                seen.set(it.block.height)
            }
            PeerMessage::Consensus(Epoch::FIRST, Message::Vote(vote))
                if vote.ballot.step.is_to_finalize()
                    && (seen.get()..seen.get().plus(rounds)).contains(&vote.ballot.height) =>
            {
                sending.to = NodeSet::EMPTY
            }
            _ => {}
        });
        let epoch = sim.begin_handover(0, Some(&[]));
        assert!(sim.run_until(600 * SECOND, |sim| !sim.is_handing_over(0)));

        assert_eq!(add(&mut sim, cell, 1), 1);
        assert!(sim.status(0).unwrap().finalized < last.get().plus(20));
        sim.power_off(0..4);
        sim.start(0..4);
        assert_serving(&mut sim, 0..4, epoch, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 2);
    }
}

#[test]
fn all_thirteen_are_replaced_while_another_subnet_is_cut_off() {
    let mut sim = quick(2, 13);
    let (here, there) = (sim.install_probe(0, 1), sim.install_probe(1, 1));
    sim.call::<u64>(here, "run", &add_at(there));
    sim.isolate(13..26);
    sim.let_client_give_up(false);
    let client = sim.new_client();
    let waiting =
        [(here, there), (there, here)].map(|(from, to)| sim.begin_call(&client, from, "run", &add_at(to)));

    sim.kill(0..4);
    for seats in Vec::from_iter(0..13).chunks(4) {
        let epoch = sim.hand_over(0, Some(seats));
        sim.start(seats.iter().copied());
        assert_serving(&mut sim, 0..13, epoch, 10 * SECOND);
    }
    sim.heal(13..26);

    waiting.iter().for_each(|call| _ = sim.wait(call));
    assert_eq!([here, there].map(|cell| add(&mut sim, cell, 0)), [1, 2]);
    assert!((0..13).all(|node| sim.shares_of(node) == [Epoch(4)]));
}

#[test]
fn a_node_that_was_down_for_three_epochs_completes_a_bare_quorum() {
    let mut sim = Sim::subnet_of(4);
    let cell = sim.install_probe(0, 1);
    sim.kill([0]);
    for _ in 0..3 {
        sim.hand_over(0, Some(&[]));
        add(&mut sim, cell, 1);
    }
    assert_eq!(sim.shares_of(0).len(), 4);

    sim.kill([1]);
    sim.start([0]);

    assert_eq!(add(&mut sim, cell, 1), 4);
    assert_eq!(sim.shares_of(0), [Epoch(3)]);
    assert_reached(&["epochs: a node enters an epoch across a gap in its log"]);
}

#[test]
fn retired_keys_cannot_lead_a_node_whose_data_is_rewound_into_their_epoch() {
    let mut sim = Sim::subnet_of(4);
    sim.save_disk([0]);
    let cell = sim.install_probe(0, 1);
    let retired = [1, 2, 3].map(|node| {
        let key = sim.take_over(node);
        let epoch = sim.hand_over(0, Some(&[node]));
        sim.start([node]);
        assert_serving(&mut sim, 0..4, epoch, 10 * SECOND);
        tess_protocol::Identity { epoch: Epoch::FIRST, ..key }
    });
    let blocks = Vec::from_iter(
        std::iter::successors(Some(Block::default()), |it| Some(it.skip_block())).skip(1).take(1000),
    );
    let ballot = Ballot::confirm(Height(1000), blocks[999].hash());
    let quorum = Quorum {
        ballot,
        signatures: retired.map(|key| (key.node.index, ballot.sign(&key).signature)).into(),
    };
    let chain = Message::Chain(Chain { blocks, quorum });
    sim.partition([0]);
    sim.rewind([0]);

    (0..=3).for_each(|epoch| sim.inject(1, 0, &PeerMessage::Consensus(Epoch(epoch), chain.clone())));
    sim.run_for(SECOND);

    assert!(sim.status(0).unwrap().finalized < Height(1000));
    sim.heal([0]);
    assert_serving(&mut sim, 0..4, Epoch(3), 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 1);
}

/// Bug 461. On a real network the second subnet may know only the addresses of members that have left.
#[test]
fn a_subnet_that_was_down_for_anothers_handover_is_told_of_it_without_asking() {
    let mut sim = quick(2, 4);
    sim.install_probe(0, 1);
    sim.kill(4..8);
    let epoch = sim.hand_over(0, Some(&[]));
    assert_serving(&mut sim, 0..4, epoch, 10 * SECOND);
    sim.power_off(0..4);
    sim.start(0..4);
    sim.run_for(10 * SECOND);

    sim.start(4..8);

    assert!(sim.run_until(10 * SECOND, |sim| (4..8).all(|node| sim.known_epoch(node, 0) == epoch)));
}

/// Bug 381. A lone failing node is left so far behind that it fetches states of the later epochs.
#[test]
fn a_node_whose_key_folder_fails_at_a_handover_enters_the_epoch_once_it_works() {
    for (failing, epochs, seconds) in [(0..1, 1, 2), (0..1, 2, 60), (0..2, 1, 10), (0..4, 1, 10)] {
        let mut sim = quick(1, 4);
        let cell = sim.install_probe(0, 1);
        add(&mut sim, cell, 1);
        sim.fill_key_folder(failing.clone(), true);
        let mut epoch = Epoch::FIRST;
        for _ in 0..epochs {
            epoch = sim.begin_handover(0, None);
            sim.run_for(seconds * SECOND);
        }
        for node in failing.clone() {
            let status = sim.status(node).expect("the node has stopped");
            assert_eq!(status.metric("tess_epoch"), Some(Epoch::FIRST.0.into()));
        }

        sim.fill_key_folder(failing, false);

        assert_serving(&mut sim, 0..4, epoch, 5 * SECOND);
        sim.kill([3]);
        assert_eq!(add(&mut sim, cell, 1), 2);
    }
}

/// Bug 756. Over f members have lost their new shares when a governor activates the roster, and one of them gets them back later.
#[test]
fn an_activation_waits_for_the_members_shares_while_the_subnet_serves_and_can_be_called_off() {
    for (seed, (nodes, is_called_off)) in (0..).zip([(4, false), (4, true), (7, false), (7, true)]) {
        let mut sim = Sim::new(Setup { seed, nodes, real_signatures: false, ..Setup::default() });
        let (cell, unready) = (sim.install_probe(0, 1), 0..usize::from(nodes - 1) / 3 + 1);
        let without = sim.safe_copies();
        sim.begin_handover(0, Some(&[]));
        let with = sim.safe_copies();
        sim.kill(unready.clone());
        sim.put_back(unready.clone(), &without);
        sim.start(unready);

        sim.run_for(80 * SECOND);

        assert_eq!((add(&mut sim, cell, 1), sim.known_epoch(0, 0)), (1, Epoch::FIRST));
        if is_called_off {
            sim.call_off_handover(0);
        }
        sim.kill([0]);
        sim.put_back([0], &with);
        sim.start([0]);
        sim.run_for(20 * SECOND);
        assert_eq!((add(&mut sim, cell, 1), sim.known_epoch(0, 0)), (2, Epoch((!is_called_off).into())));
    }
}

/// Bug 4802. The shares come back only after the cancellation, and the nodes replay slowly from a checkpoint before it.
#[test]
fn an_activation_that_was_called_off_does_not_begin_while_the_nodes_replay() {
    for (seed, waited) in (0..).zip([70, 80, 90]) {
        let mut sim = Sim::new(Setup { seed, nodes: 4, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        let without = sim.safe_copies();
        sim.begin_handover(0, Some(&[]));
        let with = sim.safe_copies();
        sim.kill(0..2);
        sim.put_back(0..2, &without);
        sim.start(0..2);
        sim.run_for(waited * SECOND);
        (1..=20).for_each(|count| assert_eq!(add(&mut sim, cell, 1), count));
        sim.call_off_handover(0);

        sim.kill(0..4);
        sim.put_back(0..2, &with);
        sim.slow(0..4, WorkerKind::State, SECOND / 2);
        sim.start(0..4);
        sim.run_for(10 * SECOND);
        sim.heal(0..4);
        sim.run_for(20 * SECOND);

        assert_eq!((add(&mut sim, cell, 1), sim.known_epoch(0, 0)), (21, Epoch::FIRST), "seed {seed}");
    }
}
