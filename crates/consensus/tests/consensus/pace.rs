//! Good rounds: how often they come, what they cost, and what time they tell.

use std::time::Duration;

use tess_consensus::{CpuTime, Heartbeat, Message, Step, StretchView, Timing, UNFINALIZED_PAYLOADS_MAX};
use tess_protocol::Height;

use crate::net::{Lie, Net, Traffic, ms, secs};

fn heights_in(net: &mut Net, duration: Duration) -> u64 {
    let before = net.audit.height();
    net.run(duration);
    net.audit.height().above(before)
}

#[test]
fn subnets_of_every_size_keep_the_busy_pace() {
    for nodes in [1, 4, 7, 13] {
        let mut slow = Net::busy_with(nodes, Timing { busy_pace: ms(120), ..Timing::default() });
        assert!((48..=50).contains(&heights_in(&mut slow, secs(6))), "{nodes} nodes");
        assert!((112..=120).contains(&heights_in(&mut Net::busy(nodes), secs(6))), "{nodes} nodes");
    }
}

#[test]
fn an_idle_subnet_ticks_slowly_but_takes_a_call_at_once() {
    let mut net = Net::subnet_of(13);
    assert_eq!(heights_in(&mut net, secs(15)), 10);

    net.run(ms(500));
    let called = net.now;
    net.call();
    net.run(secs(1));

    assert!(net.audit.wait(100, called, net.now) < ms(70));
    assert_eq!(net.audit.demoted(), []);
}

#[test]
fn unpaced_rounds_go_as_fast_as_the_network() {
    let mut net = Net::new(4, 0, Timing { busy_pace: Duration::ZERO, ..Timing::default() });
    net.load(ms(5));
    net.run(secs(1));

    assert!(heights_in(&mut net, secs(4)) > 100);
}

#[test]
fn a_good_round_costs_two_frames_a_link_and_one_to_confirm_busy_or_idle() {
    for mut net in [Net::busy(13), Net::subnet_of(13)] {
        net.expect_progress(secs(2));
        net.traffic = Traffic::default();
        let end = net.audit.height().plus(20);
        net.run_until(secs(60), |net| net.audit.height() == end);

        assert!(net.traffic.frames - net.traffic.confirming <= 20 * 13 * 12 * 2, "{:?}", net.traffic);
        assert!(net.traffic.confirming <= 20 * 13 * 12, "{:?}", net.traffic);
    }
}

#[test]
fn a_call_that_one_node_knows_of_does_not_split_the_votes() {
    let mut net = Net::subnet_of(13);
    net.processes[1..].iter_mut().for_each(|process| process.is_uninformed = true);
    let start = net.now;

    for _ in 0..10 {
        net.call();
        net.run(secs(3));
    }

    assert!(net.audit.wait(100, start, net.now) < ms(1200));
    for ((voter, height), ballots) in &net.audit.votes {
        let backed = ballots.iter().filter(|ballot| ballot.step == Step::Notarize).count();
        assert!(backed == 1 || voter.0 == 0, "node {voter} backed {backed} blocks at height {height}");
    }
}

#[test]
fn rounds_go_on_without_finalization_but_stop_carrying_payloads() {
    let mut net = Net::busy(4);
    net.censor(|_, _, message| matches!(message, Message::Vote(vote) if vote.ballot.step == Step::Finalize));
    net.run(secs(1));
    let stuck = net.audit.height();

    net.run(secs(20));

    assert_eq!(net.audit.height(), stuck);
    assert!(net.node(0).notarized() > stuck.plus(100));
    let carrying =
        net.audit.proposed.values().filter(|block| block.height > stuck && !block.payload.is_empty());
    assert_eq!(carrying.count(), UNFINALIZED_PAYLOADS_MAX);

    net.heal();
    net.expect_progress(secs(1));
}

#[test]
fn delays_stretch_to_fit_a_slow_network_and_shrink_back() {
    let mut net = Net::busy(4);
    net.power_off([3]);
    net.processes.iter_mut().for_each(|process| process.delay = ms(1200));
    net.expect_progress(secs(120));

    net.heal();
    net.start([3]);
    net.run(secs(15));
    net.power_off([0]);
    let start = net.now;
    net.run(secs(10));

    assert!(net.audit.longest_pause(start, net.now) < ms(350));
}

#[test]
fn lying_makers_cannot_move_block_time_far_from_real_time() {
    for lie in [Lie::Backdate, Lie::Postdate] {
        for mut net in [Net::subnet_of(13), Net::busy(13)] {
            let honest = net.audit.chain.len();
            net.lie(0..4, lie);
            net.run(secs(30));

            assert!(net.audit.chain.len() > honest + 15);
            for (block, finalized) in &net.audit.chain[honest..] {
                assert!(
                    block.time < *finalized && finalized.since(block.time) < ms(1200),
                    "{lie:?}: {block:?}"
                );
            }
        }
    }
}

#[test]
fn clocks_that_disagree_by_seconds_only_slow_a_subnet_down() {
    let mut net = Net::busy(4);
    net.power_off([3]);
    net.processes[0].clock_ahead = secs(3);
    net.processes[1].clock_ahead = ms(1500);

    assert!(heights_in(&mut net, secs(30)) > 10);
}

#[test]
fn a_call_at_any_moment_of_an_idle_round_waits_for_the_busy_pace_at_most() {
    for moment in 0..30 {
        let mut net = Net::subnet_of(4);
        net.expect_progress(secs(2));
        net.run(ms(50) * moment);
        let called = net.now;
        net.call();
        net.run(secs(1));

        let parent = net.audit.chain.iter().rfind(|(block, _)| block.time <= called).expect("there is one");
        let paced = (parent.0.time + Timing::default().busy_pace).since(called);
        let (wait, confirming) = net.audit.longest_waits(called, net.now);
        assert!(wait < paced + ms(70) && confirming < ms(25), "{moment}");
    }
}

#[test]
fn timers_follow_a_long_round_trip() {
    let mut net = Net::busy(13);
    net.processes.iter_mut().for_each(|process| process.delay = ms(60));
    net.run(secs(3));
    let settled = net.audit.highest_vote;

    assert!(heights_in(&mut net, secs(8)) >= 48);
    let blocks = net.audit.proposed.values().filter(|block| block.height > settled);
    assert_eq!(blocks.count() as u64, net.audit.highest_vote.above(settled), "one block a round");
}

#[test]
fn a_clock_that_jumps_costs_a_bare_quorum_no_more_than_a_moment() {
    let mut net = Net::busy(13);
    net.power_off(0..4);
    let start = net.now;

    for ahead in [secs(3600), secs(0)] {
        net.processes[4].clock_ahead = ahead;
        net.run(secs(3));
    }

    assert!(net.audit.longest_pause(start, net.now) < ms(400));
    assert!(net.audit.chain.iter().all(|(block, finalized)| block.time < *finalized));
}

#[test]
fn four_liars_and_a_fast_clock_cannot_move_block_time_ahead() {
    let mut net = Net::busy(13);
    net.lie(0..4, Lie::Equivocate);
    net.processes[..5].iter_mut().for_each(|process| process.clock_ahead = secs(86_400));

    assert!(heights_in(&mut net, secs(10)) > 100);
    assert!(net.audit.chain.iter().all(|(block, finalized)| block.time < *finalized));
}

#[test]
fn slow_disks_do_not_bring_rival_blocks() {
    let mut net = Net::busy(13);
    net.processes.iter_mut().for_each(|process| process.sync_delay = ms(100));
    net.run(secs(3));
    let settled = net.audit.highest_vote;

    net.run(secs(10));

    let blocks = net.audit.proposed.values().filter(|block| block.height > settled);
    assert_eq!(blocks.count() as u64, net.audit.highest_vote.above(settled), "one block a round");
}

/// Runs the subnet while the first `crowded` nodes say that they wait for a processor twenty times as long as they run.
fn heights_while_crowded(net: &mut Net, crowded: usize, duration: Duration) -> u64 {
    let report_and_run = |_| {
        for node in 0..13 {
            let (now, waiting) = (net.now, if node < crowded { ms(100) } else { ms(1) });
            net.node(node).report_cpu_time(now, CpuTime { running: ms(5), waiting });
        }
        heights_in(net, ms(50))
    };
    (0..duration.as_millis() / 50).map(report_and_run).sum()
}

#[test]
fn the_pace_stretches_while_more_than_f_nodes_are_short_of_cpu_and_no_longer() {
    let mut net = Net::busy(13);
    assert!(heights_while_crowded(&mut net, 4, secs(3)) >= 56);

    heights_while_crowded(&mut net, 5, secs(2));
    assert!((19..=21).contains(&heights_while_crowded(&mut net, 5, secs(3))));

    heights_while_crowded(&mut net, 0, secs(10));
    assert!(heights_while_crowded(&mut net, 0, secs(3)) >= 56);
    assert_eq!(net.audit.demoted(), []);
}

#[test]
fn the_pace_stretches_only_until_blocks_are_half_full() {
    let mut net = Net::busy(13);
    (0..13).for_each(|node| net.node(node).report_time_to_fill_block(ms(200)));

    heights_while_crowded(&mut net, 13, secs(2));

    assert!((29..=31).contains(&heights_while_crowded(&mut net, 13, secs(3))));
}

#[test]
fn a_fixed_pace_does_not_stretch() {
    let mut net = Net::busy_with(13, Timing { stretch_max: Duration::ZERO, ..Timing::default() });

    assert!(heights_while_crowded(&mut net, 13, secs(3)) >= 56);
}

/// One honest node is short of CPU, so the liars decide for each node whether it hears f + 1 wishes. They never vote.
#[test]
fn liars_cannot_make_a_maker_late_by_telling_only_some_nodes_to_stretch() {
    let choices: [fn(&mut Net, usize) -> bool; 4] = [
        |net, node| net.node(node).own_turn_ahead().is_some(),
        |_, node| node < 4,
        |_, node| node < 5,
        |net, node| net.node(node).notarized().0.is_multiple_of(2),
    ];
    for (number, is_told) in choices.into_iter().enumerate() {
        let mut net = Net::busy(13);
        net.power_off(9..13);
        net.run(secs(2));
        let (start, settled) = (net.now, net.audit.highest_vote);

        for _ in 0..1000 {
            let now = net.now;
            net.node(0).report_cpu_time(now, CpuTime { running: ms(1), waiting: ms(20) });
            for node in 0..9 {
                let millis = if is_told(&mut net, node) { u8::MAX } else { 0 };
                let stretch = StretchView { wish_ms: millis, supported_ms: millis };
                let heartbeat = Heartbeat {
                    sent: now,
                    wall: now,
                    steady_ms: u32::MAX,
                    making: None,
                    round_trip_ms: 0,
                    echoes: Vec::new(),
                    sync_ms: 0,
                    stretch,
                    ready_at: Height::GENESIS,
                };
                (9..13).for_each(|liar| net.inject(liar, node, Message::Heartbeat(heartbeat.clone())));
            }
            net.run(ms(10));
        }

        let blocks = net.audit.proposed.values().filter(|block| block.height > settled);
        assert_eq!(
            blocks.count() as u64,
            net.audit.highest_vote.above(settled),
            "choice {number}: one block a round"
        );
        assert!(net.audit.longest_pause(start, net.now) < ms(200), "choice {number}");
        assert_eq!(net.audit.demoted(), [], "choice {number}");
    }
}

#[test]
fn liars_alone_can_neither_cause_a_stretch_nor_prevent_one() {
    for (crowded, millis, pace) in [(0, u8::MAX, ms(50)), (5, 0, ms(150))] {
        let mut net = Net::busy(13);
        net.censor(|from, _, message| from >= 9 && matches!(message, Message::Heartbeat(_)));
        net.run(secs(1));
        let stretch = StretchView { wish_ms: millis, supported_ms: millis };
        let heartbeat = Heartbeat {
            sent: net.now,
            wall: net.now,
            steady_ms: u32::MAX,
            making: None,
            round_trip_ms: 0,
            echoes: Vec::new(),
            sync_ms: 0,
            stretch,
            ready_at: Height::GENESIS,
        };
        for (liar, node) in (9..13).flat_map(|liar| (0..13).map(move |node| (liar, node))) {
            net.inject(liar, node, Message::Heartbeat(heartbeat.clone()));
        }

        heights_while_crowded(&mut net, crowded, secs(5));

        (0..9).for_each(|node| assert_eq!(net.node(node).pace(), pace));
    }
}

/// The second maker's turn comes before the first one's block, and a bare quorum cannot finalize without its vote.
/// The delay must grow past 800 ms at every node, which takes f rounds and then five, of under 2 s each.
#[test]
fn a_bare_quorum_soon_learns_that_blocks_take_longer_than_the_longest_usual_rank_delay() {
    let mut net = Net::busy(13);
    net.power_off(9..13);
    net.processes.iter_mut().for_each(|process| process.delay = ms(800));
    let start = net.now;

    net.run(secs(120));

    let pause = net.audit.longest_pause(start, net.now);
    assert!(pause < secs(20), "{pause:?}");
}
