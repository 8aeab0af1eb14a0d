//! Rule `gas.long-rounds`. Distance must not ration gas.

use std::time::Duration;

use probe::Op;
use tess_protocol::encode;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_sim::{LinkModel, Setup, Sim, WorkerKind};

use crate::stories::{SECOND, metric};

/// The mean gas of a block, while more is wanted than usual blocks have.
fn block_gas(latency_us: u64, calls_per_s: u32) -> u64 {
    let link_model = LinkModel { latency_us: latency_us..=latency_us, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { nodes: 4, link_model, real_signatures: false, ..Setup::default() });
    let (cell, args) = (sim.install_probe(0, 1), encode(&vec![Op::Burn(4_000_000)]));
    let mut flood = |seconds: u32| {
        for node in (0..4).cycle().take((calls_per_s * seconds) as usize) {
            let client = sim.new_client();
            sim.send_to(node, sim.sign(&client, cell, "run", &args));
            sim.run_for(SECOND / calls_per_s);
        }
        (metric(&sim, 0, "tess_gas_total"), sim.status(0).unwrap().executed)
    };

    let (before, after) = (flood(6), flood(6));

    (after.0 - before.0) / after.1.above(before.1)
}

#[test]
fn a_subnet_with_long_round_trips_gets_more_gas_for_each_block() {
    let gas = block_gas(300_000, 110);
    assert!(gas > BLOCK_GAS_MAX * 3 / 2, "{gas}");
}

#[test]
fn rounds_that_only_execution_makes_long_get_no_more_gas() {
    let gas = block_gas(15_000, 400);
    assert!((BLOCK_GAS_MAX / 2..BLOCK_GAS_MAX * 11 / 10).contains(&gas), "{gas}");
}

/// Bug 1561. A shortage of CPU stretches the busy pace as far.
#[test]
fn calls_are_sealed_though_idle_blocks_come_sooner_than_busy_ones_would() {
    let [busy_pace, idle_pace] = [150, 100].map(Duration::from_millis);
    let timing = tess_replica::Timing { busy_pace, idle_pace, ..Default::default() };
    let mut sim = Sim::new(Setup { nodes: 4, timing, real_signatures: false, ..Setup::default() });
    let (cell, client) = (sim.install_probe(0, 1), sim.new_client());
    sim.run_for(Duration::from_secs(3));

    let call = sim.begin_call(&client, cell, "add", &1u64);

    assert!(sim.run_until(Duration::from_secs(1), |_| matches!(call.answer(), Some(Ok(_)))));
}

/// Rule `making.room`. A block is final only about when the next but one is due.
#[test]
fn execution_that_keeps_up_does_not_lengthen_the_rounds_of_a_distant_subnet() {
    let blocks_if_each_takes = |execution_ms| {
        let link_model = LinkModel { latency_us: 70_000..=110_000, ..LinkModel::default() };
        let mut sim = Sim::new(Setup { nodes: 7, link_model, real_signatures: false, ..Setup::default() });
        let cell = sim.install_probe(0, 1);
        sim.slow(0..7, WorkerKind::State, Duration::from_millis(execution_ms));
        let mut call_for = |seconds: usize| {
            for node in (0..7).cycle().take(20 * seconds) {
                let client = sim.new_client();
                sim.send_to(node, sim.sign(&client, cell, "add", &encode(&1u64)));
                sim.run_for(SECOND / 20);
            }
            sim.status(0).unwrap().executed
        };
        let before = call_for(5);
        call_for(10).above(before)
    };

    let (idle, busy) = (blocks_if_each_takes(0), blocks_if_each_takes(120));

    assert!(10 * busy >= 9 * idle, "{busy} blocks against {idle}");
}
