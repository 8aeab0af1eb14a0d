//! Rules `headers.sign` and `flow.certificates`. A node that gets too few header shares gets certificates all the same, or
//! takes on no more.

use std::time::Duration;

use probe::Op;
use tess_protocol::api::Phase;
use tess_protocol::{CellId, NodeIndex, NodeSet};
use tess_replica::{PeerMessage, TestLimits, Timing};
use tess_sim::{Sending, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, assert_reached, comes_back};

const STARVED: usize = 1;
const LIAR: usize = 3;
const BUSY: Duration = Duration::from_millis(50);
/// What a node may execute without a certificate, in the stories that reach that limit.
const LIMIT: usize = 1 << 20;

fn subnet(setup: Setup) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { real_signatures: false, ..setup });
    let cell = sim.install_probe(0, 1);
    sim.let_client_give_up(false);
    add(&mut sim, cell, 1);
    (sim, cell)
}

fn four() -> Setup {
    Setup { nodes: 4, ..Setup::default() }
}

fn limited(nodes: u8) -> Setup {
    Setup {
        nodes,
        test_limits: TestLimits { uncertified_bytes: Some(LIMIT), ..TestLimits::default() },
        ..four()
    }
}

/// Makes a call of 4 KB in each `interval`, and shows `watch` the subnet after each.
fn load(sim: &mut Sim, cell: CellId, calls: u32, interval: Duration, mut watch: impl FnMut(&Sim)) {
    for _ in 0..calls {
        let client = sim.new_client();
        sim.begin_call(&client, cell, "run", &vec![Op::Put(vec![1], vec![7; 4_000])]);
        sim.run_for(interval);
        watch(sim);
    }
}

fn uncertified(sim: &Sim, node: usize) -> u64 {
    let status = sim.status(node).unwrap();
    status.executed.above(status.certificate.unwrap().header.height)
}

fn keep_from_starved(sending: &mut Sending) {
    sending.to = sending.to.without(NodeIndex(STARVED as u8));
}

/// Node 0's shares are over 48 heights late, and the liar sends none to the starved node.
fn starve(sending: &mut Sending) {
    match (&sending.message, sending.from) {
        (PeerMessage::HeaderShare(_), 0) => sending.held_for = 4 * SECOND,
        (PeerMessage::HeaderShare(_), LIAR) => keep_from_starved(sending),
        _ => {}
    }
}

/// Nothing that could make or bring a certificate ever reaches the starved node.
fn starve_wholly(sending: &mut Sending) {
    if matches!(
        sending.message,
        PeerMessage::HeaderShare(_) | PeerMessage::Certificate(_) | PeerMessage::Snapshots(_)
    ) {
        keep_from_starved(sending);
    }
}

/// The liar lets the one timely peer certify only every other height, and answers first with an old certificate.
#[test]
fn a_starved_node_stays_current_whatever_a_liar_answers() {
    for answer_age in [1, 10, 1000] {
        let (mut sim, cell) = subnet(four());
        let mut answers = vec![sim.status(LIAR).unwrap().certificate.unwrap()];
        sim.meddle(move |sending| {
            starve(sending);
            match (&mut sending.message, sending.from) {
                (PeerMessage::HeaderShare(share), LIAR) if share.header.height.0 % 2 == 1 => {
                    sending.to = sending.to.without(NodeIndex(2))
                }
                (PeerMessage::Certificate(certificate), LIAR) => {
                    answers.push(*certificate);
                    *certificate = answers[answers.len().saturating_sub(1 + answer_age)];
                }
                (PeerMessage::Certificate(_), 0) => sending.held_for = 4 * SECOND,
                (PeerMessage::Certificate(_), _) => sending.held_for = SECOND / 100,
                _ => {}
            }
        });

        load(&mut sim, cell, 400, BUSY, |sim| {
            assert!(uncertified(sim, STARVED) < 12, "it falls behind: {}", sim.describe());
            assert_eq!(sim.status(STARVED).unwrap().phase, Phase::Serving);
        });
    }
}

/// Rule `flow.versions`. The liar's shares make certificates only for states that have been freed.
#[test]
fn a_node_that_is_short_of_memory_is_not_put_off_with_late_certificates() {
    let (mut sim, cell) = subnet(Setup { memory_budget_bytes: 0, ..four() });
    sim.meddle(|sending| match (&sending.message, sending.from) {
        (PeerMessage::HeaderShare(share), LIAR) if share.header.height.0 % 96 != 0 => {
            sending.held_for = SECOND
        }
        (PeerMessage::HeaderShare(_), 0 | LIAR) => keep_from_starved(sending),
        _ => {}
    });

    load(&mut sim, cell, 1_800, BUSY, |_| {});

    let held = sim.metric(STARVED, "tess_batches_held_bytes");
    assert!(held < 4_000_000, "it frees no batches, and holds {held} bytes");
}

/// Rule `serve.current`. Its peers' shares do not tell it how far they are.
#[test]
fn a_node_does_not_serve_under_a_fetched_certificate_that_is_12_heights_old() {
    let (mut sim, cell) = subnet(four());
    sim.meddle(|sending| match sending.message {
        PeerMessage::HeaderShare(_) => keep_from_starved(sending),
        PeerMessage::Certificate(_) => sending.held_for = SECOND,
        _ => {}
    });
    sim.kill([STARVED]);
    sim.start([STARVED]);
    load(&mut sim, cell, 120, BUSY, |_| {});

    load(&mut sim, cell, 200, BUSY, |sim| {
        assert!((12..48).contains(&uncertified(sim, STARVED)), "{}", sim.describe());
        assert_ne!(sim.status(STARVED).unwrap().phase, Phase::Serving);
    });
}

/// An idle subnet's payloads come over 2 s apart here, as they do when liars make empty blocks. But it is not stalled.
#[test]
fn a_node_that_no_certificate_reaches_takes_on_no_more() {
    let timing = Timing { idle_pace: SECOND * 5 / 2, ..Timing::default() };
    for (calls, interval) in [(2_400, BUSY), (400, 6 * SECOND)] {
        let (mut sim, cell) = subnet(Setup { timing, ..limited(4) });
        let before = sim.metric(STARVED, "tess_finalized_bytes_total");
        sim.meddle(starve_wholly);

        load(&mut sim, cell, calls, interval, |_| {});

        let executed = sim.metric(STARVED, "tess_finalized_bytes_total") - before;
        assert!(executed < LIMIT as u64, "it executed {executed} bytes");
        let held = sim.metric(STARVED, "tess_batches_held_bytes");
        assert!(held < 4_000_000, "it holds {held} bytes");
        sim.meddle(|_| {});
        comes_back(&mut sim, STARVED, 5 * SECOND);
    }
}

/// What is left of bug 134. Each uncertified height keeps a version of the state.
#[test]
#[should_panic(expected = "bug 134")]
fn nodes_that_all_get_no_certificate_keep_no_more_heights_as_time_goes_by() {
    let (mut sim, cell) = subnet(limited(4));
    sim.meddle(|sending| {
        if matches!(sending.message, PeerMessage::HeaderShare(_)) {
            sending.to = NodeSet::EMPTY;
        }
    });
    load(&mut sim, cell, 600, BUSY, |_| {});

    let [earlier, later] = [(); 2].map(|()| {
        sim.run_for(600 * SECOND);
        uncertified(&sim, 0)
    });

    assert!(later <= earlier, "bug 134: {earlier} heights, and then {later}");
}

/// The liar does not vote, so every block needs the starved node, which must keep the batches that it votes for.
#[test]
fn a_node_that_no_certificate_reaches_votes_for_no_more_work() {
    let (mut sim, cell) = subnet(limited(4));
    let before = sim.metric(0, "tess_finalized_bytes_total");
    sim.meddle(|sending| match sending.message {
        PeerMessage::Consensus(..) if sending.from == LIAR => sending.to = NodeSet::EMPTY,
        _ => starve_wholly(sending),
    });

    load(&mut sim, cell, 1_200, BUSY, |_| {});

    let voted = sim.metric(0, "tess_finalized_bytes_total") - before;
    assert!(voted < 2 * LIMIT as u64, "it voted for {voted} bytes");
    sim.meddle(|_| {});
    comes_back(&mut sim, STARVED, 5 * SECOND);
    assert_eq!(add(&mut sim, cell, 1), 2);
}

/// Its execution waits, so the answers are no longer too late.
#[test]
fn a_node_whose_certificates_are_always_late_still_writes_checkpoints() {
    let (mut sim, cell) = subnet(limited(4));
    sim.meddle(|sending| match sending.message {
        PeerMessage::Certificate(_) => sending.held_for = 4 * SECOND,
        _ => starve_wholly(sending),
    });
    let began = sim.status(STARVED).unwrap().executed;

    load(&mut sim, cell, 1_400, BUSY, |sim| assert!(uncertified(sim, STARVED) < 256));

    assert!(sim.metric(STARVED, "tess_checkpoint_height") > began.0, "{}", sim.describe());
}

/// No peer has a certificate or a snapshot to give, and only the newest block can get one.
#[test]
fn nodes_that_must_replay_more_than_the_limit_still_come_back() {
    for (nodes, restarted) in [(1, 1), (2, 2), (4, 3), (7, 5)] {
        let (mut sim, cell) = subnet(limited(nodes));
        sim.slow(0..nodes.into(), WorkerKind::Checkpoint, 6_000 * SECOND);
        load(&mut sim, cell, 600, BUSY, |_| {});

        sim.power_off(0..nodes.into());
        sim.heal(0..nodes.into());
        sim.start(0..restarted);

        comes_back(&mut sim, 0, 5 * SECOND);
        assert_eq!(add(&mut sim, cell, 1), 2);
        assert_reached(&["flow: execution waits for a certificate"]);
    }
}

#[test]
fn a_node_that_has_stopped_executing_can_still_make_up_the_quorum() {
    for is_power_cut in [false, true] {
        let (mut sim, cell) = subnet(limited(4));
        sim.slow(0..4, WorkerKind::Checkpoint, 6_000 * SECOND);
        sim.meddle(starve_wholly);
        load(&mut sim, cell, 300, BUSY, |_| {});
        assert_reached(&["flow: execution waits for a certificate"]);

        sim.kill([LIAR]);
        sim.power_off([0, 2].into_iter().filter(|_| is_power_cut));
        sim.heal(0..4);
        sim.meddle(|_| {});
        sim.start([0, 2]);

        let began = sim.now();
        assert_eq!(add(&mut sim, cell, 1), 2);
        assert!(sim.now().since(began) < 5 * SECOND, "{:?}", sim.now().since(began));
    }
}

/// Rule `signer.stop`. Its peers execute nothing after the stop, so they sign nothing later either.
#[test]
fn a_starved_node_reaches_an_upgrades_stop() {
    for starve in [starve, starve_wholly] {
        let (mut sim, cell) = subnet(limited(4));
        sim.stop_for_upgrade(0..4, Some(sim.now() + 20 * SECOND));
        sim.meddle(starve);
        load(&mut sim, cell, 500, BUSY, |_| {});

        sim.meddle(self::starve);

        let has_stopped = |sim: &Sim| (0..4).all(|node| sim.metric(node, "tess_stopped_for_upgrade") == 1);
        assert!(sim.run_until(5 * SECOND, has_stopped), "{}", sim.describe());
    }
}
