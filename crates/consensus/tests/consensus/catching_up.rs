//! Outages, and nodes that fall behind.

use tess_consensus::{Message, Timing};

use crate::net::{Lie, Net, Traffic, ms, secs};

fn is_level(net: &mut Net, node: usize) -> bool {
    net.node(node).is_caught_up() && net.node(node).finalized().plus(1) >= net.audit.height()
}

#[test]
fn five_down_stop_a_subnet_and_a_ninth_brings_it_back() {
    for outage in [secs(2), secs(60)] {
        let mut net = Net::busy(13);
        net.power_off(0..5);
        net.run(ms(200));
        let stuck = net.audit.height();
        net.run(outage);
        assert_eq!(net.audit.height(), stuck);

        net.start([0]);

        net.expect_progress(secs(3));
    }
}

#[test]
fn a_long_partition_heals_within_seconds_though_every_block_is_stale() {
    let mut net = Net::subnet_of(13);
    net.power_off(0..4);
    net.censor(|_, _, _| true);
    net.run(secs(120));

    net.heal();

    net.expect_progress(secs(4));
}

#[test]
fn a_node_hundreds_of_heights_behind_catches_up_in_a_few_round_trips() {
    let mut net = Net::busy(4);
    net.power_off([0]);
    net.run(secs(60));

    net.start([0]);

    assert!(net.run_until(ms(300), |net| is_level(net, 0)));
}

#[test]
fn peers_that_serve_bad_chains_only_slow_that_down() {
    let mut net = Net::busy(13);
    net.partition([0]);
    net.run(secs(10));

    net.heal();
    net.lie(1..5, Lie::Corrupt);

    assert!(net.run_until(secs(1), |net| is_level(net, 0)));
    assert!(net.node(0).liars().iter().all(|liar| (1..5).contains(&liar.0)));
}

#[test]
fn a_node_beyond_all_history_waits_quietly_for_a_snapshot() {
    let mut net = Net::busy_with(4, Timing { busy_pace: ms(120), ..Timing::default() });
    net.power_off([0]);
    net.run(secs(10));
    let horizon = net.audit.height().minus(10);
    (1..4).for_each(|node| net.node(node).forget_below(horizon));
    net.start([0]);

    net.run(secs(1));
    let log = net.processes[0].disk.log.len();
    net.traffic = Traffic::default();
    net.run(secs(6));
    assert!(!net.node(0).is_caught_up());
    assert_eq!(net.processes[0].disk.log.len(), log);
    let Traffic { frames, confirming, .. } = net.traffic;
    assert!(frames - confirming < 1100, "50 rounds of three nodes take 900: {:?}", net.traffic);
    assert!(confirming <= 51 * 9, "{:?}", net.traffic);

    let snapshot = net.processes[1].disk.checkpoint.clone();
    net.processes[0].jump(net.now, snapshot, &net.identities);

    assert!(net.run_until(ms(300), |net| is_level(net, 0)));
}

#[test]
fn a_node_that_hears_no_proposals_follows_by_asking() {
    let mut net = Net::busy(4);
    net.censor(|_, to, message| to == 0 && matches!(message, Message::Proposal(_)));
    net.run(secs(5));

    assert!(net.node(0).finalized().plus(2) >= net.audit.height());
}
