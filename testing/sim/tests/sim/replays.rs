//! Bug 700, and rule `headers.binding`: a replay that goes wrong changes nothing that was certified.

use std::sync::Arc;

use tess_disk::{Disk, Log};
use tess_protocol::api::Phase;
use tess_protocol::{CellId, Header, Height, NodeSet, encode};
use tess_replica::{Entry, PeerMessage};
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, comes_back};

fn subnet(nodes: usize) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes: nodes as u8, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    (sim, cell)
}

/// The power goes as the reply arrives, while the disks are slow. Returns the height of its certificate.
fn save_and_cut_power(sim: &mut Sim, cell: CellId, nodes: usize) -> Height {
    sim.slow(0..nodes, WorkerKind::Log, SECOND / 10);
    let client = sim.new_client();
    let call = sim.begin_call(&client, cell, "add", &5u64);
    let saved = sim.wait(&call).certificate.header.height;
    sim.power_off(0..nodes);
    sim.heal(0..nodes);
    saved
}

fn assert_stands_still(sim: &mut Sim, nodes: usize, saved: Height) {
    let has_moved = |sim: &Sim| {
        let mut statuses = (0..nodes).filter_map(|node| sim.status(node));
        statuses
            .any(|it| it.phase == Phase::Serving || it.certificate.is_some_and(|it| it.header.height > saved))
    };
    for _ in 0..60 {
        sim.run_for(SECOND / 2);
        assert!(!has_moved(sim), "another past is certified\n{}", sim.describe());
    }
}

#[test]
fn a_subnet_that_replays_wrongly_stops_says_why_and_goes_on_under_the_right_rules() {
    for (nodes, age) in [(1, 0), (1, 70), (4, 0), (4, 70), (13, 0), (13, 70)] {
        let (mut sim, cell) = subnet(nodes);
        sim.run_for(age * SECOND);
        let saved = save_and_cut_power(&mut sim, cell, nodes);

        for _ in 0..2 {
            sim.follow_other_rules_from(Height::GENESIS, 0..nodes);
            assert_stands_still(&mut sim, nodes, saved);
            let alarms = (0..nodes).filter(|node| sim.metric(*node, "tess_replay_contradicted") == 1);
            assert_eq!(alarms.count(), nodes, "after {age} s\n{}", sim.describe());
            sim.power_off(0..nodes);
        }

        sim.start(0..nodes);
        assert_eq!(add(&mut sim, cell, 1), 6);
    }
}

/// Node 3 never signed the last headers, and node 2 has forgotten that it did. Together they would be more than f.
#[test]
fn a_wiped_node_does_not_deny_what_it_may_have_signed() {
    let (mut sim, cell) = subnet(4);
    sim.kill([3]);
    let saved = save_and_cut_power(&mut sim, cell, 4);

    sim.wipe([2]);
    sim.follow_other_rules_from(saved, 0..4);

    assert_stands_still(&mut sim, 2, saved);
}

/// Node 3 is down while a call is saved. Returns its height, and node 2's headers from there on.
fn save_without_node_3() -> (Sim, Height, Vec<Header>) {
    let (mut sim, cell) = subnet(4);
    sim.kill([3]);
    let saved = save_and_cut_power(&mut sim, cell, 4);
    let headers = sim.executed_headers(2).filter(|header| header.height >= saved).collect();
    (sim, saved, headers)
}

#[test]
fn a_node_with_a_damaged_log_does_not_deny_what_it_may_have_signed() {
    let (mut sim, saved, headers) = save_without_node_3();
    // A later write shows that the headers were synced, so that their loss is no torn write.
    let (mut log, _) = Log::open(Arc::new(sim.disk(2))).unwrap();
    let first = sim.executed_headers(2).next().unwrap();
    log.append(first.height.0, &encode(&Entry::Header(first)));
    log.sync().unwrap();
    let disk = sim.disk(2);
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("log-")) {
        let file = disk.open(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        for header in headers.iter().map(encode) {
            let found = bytes.windows(header.len()).position(|it| it == header);
            found.into_iter().for_each(|at| file.write_at(at as u64, &[!bytes[at]]).unwrap());
        }
    }
    assert!(Log::open(Arc::new(disk)).unwrap().1.damaged);

    sim.follow_other_rules_from(saved, 0..4);

    assert_stands_still(&mut sim, 2, saved);
}

#[test]
fn a_liar_frees_no_node_that_replays_wrongly() {
    let (mut sim, saved, headers) = save_without_node_3();
    sim.meddle(move |sending| {
        if let (2, PeerMessage::DeniedHeaders(denied, _)) = (sending.from, &mut sending.message) {
            denied.clone_from(&headers);
        }
    });

    sim.follow_other_rules_from(saved, 0..4);

    assert_stands_still(&mut sim, 2, saved);
}

/// The bound nodes have over f denials, so disowning would reverse the call. The manual's first steps keep it.
#[test]
fn the_old_build_frees_nodes_whose_headers_a_liar_denies() {
    let (mut sim, cell) = subnet(4);
    sim.kill([3]);
    let saved = save_and_cut_power(&mut sim, cell, 4);
    let headers = Vec::from_iter(sim.executed_headers(2).filter(|header| header.height >= saved));
    sim.meddle(move |sending| {
        if let (2, PeerMessage::DeniedHeaders(denied, _)) = (sending.from, &mut sending.message) {
            denied.clone_from(&headers);
        }
    });
    sim.follow_other_rules_from(saved, 0..4);
    assert_stands_still(&mut sim, 2, saved);

    sim.kill(0..4);
    sim.start(0..4);

    assert_eq!(add(&mut sim, cell, 1), 6);
}

/// The f nodes that were down deny every header in good faith, and f that signed them all deny them too.
#[test]
fn f_liars_free_no_node_though_f_more_never_signed() {
    for (nodes, faults) in [(4, 1), (7, 2), (13, 4)] {
        let (mut sim, cell) = subnet(nodes);
        let (bound, liars) = (faults + 1, faults + 1..nodes - faults);
        sim.kill(liars.end..nodes);
        let saved = save_and_cut_power(&mut sim, cell, nodes);
        let headers = Vec::from_iter(sim.executed_headers(0).filter(|header| header.height >= saved));
        sim.disown_headers(liars.clone());
        sim.meddle(move |sending| match &mut sending.message {
            PeerMessage::DeniedHeaders(denied, certificate) if liars.contains(&sending.from) => {
                (*denied, *certificate) = (headers.clone(), None)
            }
            _ => {}
        });

        sim.follow_other_rules_from(saved, 0..nodes);

        assert_stands_still(&mut sim, bound, saved);
    }
}

/// Node 0 is to go wrong once, at the height that is returned. Runs until so many heights are `left` before that.
fn before_a_flipped_bit(nodes: usize, left: u64) -> (Sim, CellId, Height) {
    let (mut sim, cell) = subnet(nodes);
    let wrong = sim.status(0).unwrap().notarized.plus(10);
    sim.miscompute_at(wrong, 1, 0);
    assert!(sim.run_until(30 * SECOND, |sim| sim.status(0).unwrap().executed.plus(left) >= wrong));
    sim.run_for(SECOND / 4);
    (sim, cell, wrong)
}

fn add_past(sim: &mut Sim, cell: CellId, height: Height) {
    for count in 1.. {
        assert_eq!(add(sim, cell, 1), count);
        if sim.status(1).unwrap().executed > height {
            return;
        }
    }
}

/// Rule `headers.compared`.
#[test]
fn one_flipped_bit_needs_no_operator_whether_or_not_f_nodes_are_down() {
    for (nodes, down, left) in [(4, 0, 1), (4, 1, 1), (4, 1, 6), (7, 2, 1), (13, 3, 1), (13, 4, 1)] {
        let (mut sim, cell, wrong) = before_a_flipped_bit(nodes, left);

        sim.kill(nodes - down..nodes);

        add_past(&mut sim, cell, wrong);
        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(sim.metric(0, "tess_states_distrusted_total"), 1, "{down} of {nodes} down");
    }
}

/// Node 0 cannot tell this from the story of `a_liar_frees_no_node_that_replays_wrongly`: see `journal/checking-a-replay.md`.
#[test]
fn a_bit_that_flips_just_as_f_nodes_stop_waits_for_one_of_them_or_the_operator() {
    for does_one_return in [true, false] {
        let (mut sim, cell, wrong) = before_a_flipped_bit(4, 1);
        // It votes for the block, and stops before it has executed that.
        sim.slow([3], WorkerKind::State, 60 * SECOND);
        assert!(sim.run_until(5 * SECOND, |sim| sim.status(3).unwrap().finalized >= wrong));
        sim.kill([3]);
        sim.heal([3]);
        sim.run_for(10 * SECOND);
        assert_stands_still(&mut sim, 3, wrong.minus(1));
        assert_eq!(sim.metric(0, "tess_replay_contradicted"), 1);

        if does_one_return {
            sim.start([3])
        } else {
            sim.disown_headers([0])
        }

        comes_back(&mut sim, 0, 10 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 1);
    }
}

/// Nine peers are a quorum, so node 0 is spare when it signs.
#[test]
fn so_does_one_that_flips_just_as_the_last_of_f_nodes_stops() {
    let (mut sim, cell, wrong) = before_a_flipped_bit(13, 6);
    sim.kill(10..13);
    sim.run_for(SECOND);
    assert!(sim.run_until(30 * SECOND, |sim| sim.status(9).unwrap().executed.next() >= wrong));
    sim.run_for(SECOND / 4);
    sim.slow([9], WorkerKind::State, 60 * SECOND);
    assert!(sim.run_until(5 * SECOND, |sim| sim.status(9).unwrap().finalized >= wrong));
    sim.kill([9]);
    sim.run_for(10 * SECOND);
    assert_stands_still(&mut sim, 9, wrong.minus(1));
    assert_eq!(sim.metric(0, "tess_replay_contradicted"), 1);

    sim.start([12]);

    comes_back(&mut sim, 0, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 1);
}

/// Four of 13 look sound until node 0 is about to go wrong. From then on they vote, but neither sign nor deny a header.
/// Also returns whether that height is certified within 15 s.
fn flip_a_bit_beside_liars_that_only_vote() -> (Sim, CellId, bool) {
    let (mut sim, cell, wrong) = before_a_flipped_bit(13, 1);
    sim.meddle(|sending| {
        if sending.from >= 9 && !matches!(sending.message, PeerMessage::Consensus(..)) {
            sending.to = NodeSet::EMPTY;
        }
    });
    let is_certified = sim.run_until(15 * SECOND, |sim| {
        sim.status(1).unwrap().certificate.is_some_and(|it| it.header.height >= wrong)
    });
    (sim, cell, is_certified)
}

#[test]
#[should_panic(expected = "bug 4860")]
fn f_liars_and_one_flipped_bit_stop_no_subnet() {
    let (sim, _, is_certified) = flip_a_bit_beside_liars_that_only_vote();

    if !is_certified {
        assert_eq!(sim.metric(0, "tess_replay_contradicted"), 1, "{}", sim.describe());
        panic!("bug 4860: node 0 stays bound\n{}", sim.describe());
    }
}

/// Bug 4860. The manual's step that loses nothing.
#[test]
fn that_subnet_goes_on_once_one_liar_is_put_right() {
    let (mut sim, cell, _) = flip_a_bit_beside_liars_that_only_vote();

    sim.kill(9..13);
    sim.meddle(|_| {});
    sim.start([9]);

    comes_back(&mut sim, 0, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 1);
}

#[test]
fn one_node_that_replays_wrongly_stops_nobody_and_comes_back() {
    let (mut sim, cell) = subnet(4);
    add(&mut sim, cell, 5);

    sim.follow_other_rules_from(Height::GENESIS, [0]);
    sim.run_for(10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 6);

    sim.kill([0, 3]);
    sim.start([0]);
    comes_back(&mut sim, 0, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 7);
}

/// Node 0 hears of no other root, so it signs many wrong headers. Its peers have long had certificates for those heights.
#[test]
fn a_node_that_signed_wrong_headers_is_freed_though_the_quorum_needs_it() {
    let (mut sim, cell) = subnet(4);
    sim.meddle(|sending| {
        if matches!(
            sending.message,
            PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) | PeerMessage::Snapshots(_)
        ) {
            sending.to = sending.to.minus(NodeSet::only(Default::default()));
        }
    });
    sim.follow_other_rules([0]);
    (0..100).for_each(|_| _ = add(&mut sim, cell, 1));
    sim.kill([3]);
    sim.run_for(600 * SECOND);

    sim.power_off(0..3);
    sim.meddle(|_| {});
    sim.start(0..3);

    comes_back(&mut sim, 0, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 101);
}

#[test]
fn an_operator_can_accept_the_new_past_but_only_by_naming_a_signed_height() {
    let (mut sim, cell) = subnet(4);
    add(&mut sim, cell, 5);
    sim.run_for(SECOND);
    let last_signed = sim.status(0).unwrap().executed;
    let disown = |sim: &mut Sim, height: u64| {
        sim.kill(0..4);
        (0..4).for_each(|node| _ = sim.disk(node).open(&format!("disown-headers-through-{height}")).unwrap());
        sim.follow_other_rules_from(Height::GENESIS, 0..4);
    };

    disown(&mut sim, u64::MAX);
    assert_stands_still(&mut sim, 4, last_signed);

    disown(&mut sim, last_signed.0);
    assert_eq!(add(&mut sim, cell, 1), 6);

    let saved = save_and_cut_power(&mut sim, cell, 4);
    sim.start(0..4);
    assert_stands_still(&mut sim, 4, saved);
}

/// Bug 1323. The certificate of the latest checkpoint contradicts every replay from an older one, and no file disowns it.
#[test]
fn nodes_that_disown_their_headers_fetch_a_peers_later_checkpoint() {
    for holders in [1, 2, 4] {
        let (mut sim, cell) = subnet(4);
        let checkpoints = |sim: &Sim| [0, 1, 2, 3].map(|node| sim.metric(node, "tess_checkpoint_height"));
        let mut count = 0;
        while checkpoints(&sim).iter().filter(|height| **height > 0).count() < holders {
            count = add(&mut sim, cell, 1);
            sim.run_for(SECOND / 3);
        }
        let heights = checkpoints(&sim);
        assert_ne!(heights, [heights[0]; 4]);
        let last_signed = [0, 1, 2, 3].map(|node| sim.status(node).unwrap().executed);
        sim.kill(0..4);
        for (node, height) in last_signed.into_iter().enumerate() {
            sim.disk(node).open(&format!("disown-headers-through-{height}")).unwrap();
        }

        // A replay is then quicker than a download.
        sim.delay(0..4, SECOND / 20);
        sim.follow_other_rules_from(Height::GENESIS, 0..4);

        assert_eq!(add(&mut sim, cell, 1), count + 1, "with checkpoints at {heights:?}");
    }
}

/// Bug 2280. After the power cut no node has a certificate past the wrong headers, and only node 1 can deny them.
#[test]
fn a_node_that_was_freed_of_wrong_headers_is_still_free_after_a_restart() {
    let (mut sim, cell) = subnet(4);
    sim.follow_other_rules([0]);
    add(&mut sim, cell, 5);
    sim.run_for(SECOND / 2);
    sim.kill([0, 3]);
    sim.start([0]);
    assert_eq!(add(&mut sim, cell, 1), 6);

    sim.power_off(0..3);
    sim.wipe([2]);
    sim.start(0..3);

    comes_back(&mut sim, 0, 10 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 7);
}
