//! Rules J3 and J12. A node that comes back to a subnet whose execution is full cannot replay its way to the present.

use std::time::Duration;

use tess_protocol::CellId;
use tess_protocol::api::Phase;
use tess_replica::PeerMessage;
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, add};

/// Each message burns about 15 million gas, and sets a timer for another.
const SPINNER: &str = r#"(module (import "tess" "set_timer" (func $timer (param i32 i32)))
    (memory (export "memory") 1) (global (export "__heap_base") i32 (i32.const 1024))
    (data (i32.const 8) "\01\00\00\00t")
    (func (export "call:go") (export "timer:t") (result i64) (local $turns i32)
        (loop
            (drop (memory.grow (i32.const -1)))
            (br_if 0 (i32.ne (i32.const 3000) (local.tee $turns (i32.add (local.get $turns) (i32.const 1))))))
        (call $timer (i32.const 0) (i32.const 17))
        (i64.const 1)))"#;

/// The last f nodes have just come back after being paused for so long.
fn after_a_pause(nodes: u8, away: Duration) -> (Sim, CellId) {
    let mut sim = Sim::new(Setup { nodes, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let spinner = sim.install(0, 2, &wat::parse_str(SPINNER).unwrap());
    (0..32).for_each(|_| sim.call::<()>(spinner, "go", &()));
    let (nodes, busy) = (usize::from(nodes), sim.metric(0, "tess_execution_microseconds_total"));
    sim.pause(nodes - nodes / 3..nodes);
    sim.run_for(away);
    let busy = Duration::from_micros(sim.metric(0, "tess_execution_microseconds_total") - busy);
    assert!(busy > away * 9 / 10, "execution was busy for only {busy:?}");
    sim.resume(nodes - nodes / 3..nodes);
    (sim, cell)
}

/// Bug 149. The crash comes at each point between two pins, and before or after the node has had time to act.
#[test]
fn a_busy_subnet_that_needs_a_node_which_was_away_answers_within_5_s() {
    for (nodes, away, back) in
        [(4, 8, 0), (4, 10, 3), (4, 12, 0), (4, 14, 3), (4, 16, 0), (4, 19, 0), (7, 12, 3)]
    {
        let (mut sim, cell) = after_a_pause(nodes, away * SECOND);
        sim.run_for(back * SECOND);

        sim.kill(0..usize::from(nodes) / 3);
        let began = sim.now();
        add(&mut sim, cell, 1);

        let waited = sim.now().since(began);
        assert!(waited < 5 * SECOND, "{waited:?}, with {nodes} nodes and {away} s away");
    }
}

#[test]
fn a_node_that_is_not_needed_serves_steadily_within_20_s() {
    for away in [3, 6, 9, 12, 18] {
        let (mut sim, _) = after_a_pause(4, away * SECOND);

        sim.run_for(20 * SECOND);

        let is_behind = |sim: &Sim| sim.status(3).unwrap().phase != Phase::Serving;
        assert!(!sim.run_until(6 * SECOND, is_behind), "{away} s away: {}", sim.describe());
    }
}

/// Rule J13. To its peers, a node whose shares are late looks like a liar that claims to trail.
#[test]
fn a_peer_that_seems_to_trail_for_ever_costs_under_a_sixth_of_the_blocks() {
    let blocks = |delay: Duration| {
        let (mut sim, _) = after_a_pause(4, 3 * SECOND);
        sim.run_for(20 * SECOND);
        sim.meddle(move |sending| {
            if let (PeerMessage::HeaderShare(_), 3) = (&sending.message, sending.from) {
                sending.held_for = delay;
            }
        });
        let before = sim.status(0).unwrap().executed;
        sim.run_for(30 * SECOND);
        sim.status(0).unwrap().executed.above(before)
    };

    let (usual, beside_it) = (blocks(Duration::ZERO), blocks(2 * SECOND));

    assert!((usual * 5 / 6..usual).contains(&beside_it), "{beside_it} of {usual}");
}
