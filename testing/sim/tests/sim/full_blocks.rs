//! The load of `drill weak-makers`, which is meant to fill blocks.

use std::time::Duration;

use probe::Op;
use tess_liar::Strategy;
use tess_protocol::encode;
use tess_protocol::limits::{ARGS_BYTES_MAX, BLOCK_BYTES_MAX};
use tess_replica::Timing;
use tess_sim::{Setup, Sim};

use crate::stories::{SECOND, metric};

/// Bug 69.
#[test]
fn the_load_of_the_drill_fills_blocks_to_90_percent() {
    let timing = Timing { busy_pace: Duration::from_millis(150), ..Timing::default() };
    let mut setup = Setup { nodes: 13, timing, real_signatures: false, ..Setup::default() };
    setup.link_model.link_mbit_s = 200;
    let mut sim = Sim::new(setup);
    let cell = sim.install_probe(0, 1);
    let args = encode(&vec![Op::Reply(vec![0; ARGS_BYTES_MAX - 64]), Op::Add(1)]);
    sim.collude(&Vec::from_iter(4..13), Strategy::BRIM);
    // Returns the bytes and the heights that have been finalized so far.
    let mut flood = |seconds: usize| {
        for node in (0..13).cycle().take(1_200 * seconds) {
            let client = sim.new_client();
            sim.send_to(node, sim.sign(&client, cell, "run", &args));
            sim.run_for(SECOND / 1_200);
        }
        (metric(&sim, 0, "tess_finalized_bytes_total"), sim.status(0).unwrap().finalized)
    };

    let (before, after) = (flood(2), flood(3));

    let percent = 100 * (after.0 - before.0) / after.1.above(before.1) / BLOCK_BYTES_MAX as u64;
    assert!(percent > 50, "the load has not got in: {percent}%");
    assert!(percent >= 90, "blocks are not full: {percent}%");
}
