//! Rule `flow.log`. A node whose log falls behind takes on no more, and says so.

use std::time::Duration;

use probe::Op;
use tess_protocol::CellId;
use tess_protocol::api::Phase;
use tess_replica::TestLimits;
use tess_sim::{Setup, Sim, WorkerKind};

use crate::stories::{SECOND, add, assert_reached, comes_back};

const HUNG: usize = 3;
const LIMIT: u64 = 6 << 20;

fn subnet() -> (Sim, CellId) {
    let test_limits = TestLimits { unwritten_bytes: Some(LIMIT as usize), ..TestLimits::default() };
    let mut sim = Sim::new(Setup { nodes: 4, test_limits, real_signatures: false, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    add(&mut sim, cell, 1);
    (sim, cell)
}

/// Sends the other nodes 2 MB of calls a second.
fn load(sim: &mut Sim, cell: CellId, seconds: usize) {
    for node in (0..HUNG).cycle().take(125 * seconds) {
        let client = sim.new_client();
        let args = tess_protocol::encode(&vec![Op::Put(vec![1], vec![7; 16_000])]);
        sim.send_to(node, sim.sign(&client, cell, "run", &args));
        sim.run_for(Duration::from_millis(8));
    }
}

/// Bug 161.
#[test]
fn a_node_whose_disk_hangs_takes_on_no_more_and_comes_back_with_its_disk() {
    let (mut sim, cell) = subnet();
    sim.slow([HUNG], WorkerKind::Log, 40 * SECOND);

    load(&mut sim, cell, 35);

    assert!(sim.metric(0, "tess_finalized_bytes_total") > 8 * LIMIT, "the load has not got in");
    let (executed, unwritten) =
        (sim.metric(HUNG, "tess_finalized_bytes_total"), sim.metric(HUNG, "tess_log_unwritten_bytes"));
    assert!(
        executed.max(unwritten) < LIMIT * 3 / 2,
        "it has executed {executed} bytes, and holds {unwritten}"
    );
    assert_ne!(sim.status(HUNG).unwrap().phase, Phase::Serving);

    sim.heal([HUNG]);
    load(&mut sim, cell, 10);
    comes_back(&mut sim, HUNG, SECOND);
}

#[test]
fn a_node_whose_disk_hangs_does_not_say_that_it_is_serving_in_a_quiet_subnet() {
    let (mut sim, _) = subnet();
    sim.slow([HUNG], WorkerKind::Log, 40 * SECOND);

    sim.run_for(25 * SECOND);

    assert_ne!(sim.status(HUNG).unwrap().phase, Phase::Serving);
    sim.heal([HUNG]);
    sim.run_for(17 * SECOND);
    comes_back(&mut sim, HUNG, SECOND);
}

#[test]
fn a_node_that_is_at_that_limit_makes_up_the_quorum_once_its_disk_has_caught_up() {
    let (mut sim, cell) = subnet();
    sim.slow([HUNG], WorkerKind::Log, 6 * SECOND);
    load(&mut sim, cell, 17);
    assert_reached(&["log: a node stops listening until its log is written"]);

    sim.heal([HUNG]);
    sim.kill([0]);
    let began = sim.now();
    add(&mut sim, cell, 1);

    assert!(sim.now().since(began) < 5 * SECOND, "{:?}", sim.now().since(began));
}
