//! Rule `gas.long-rounds`. A block's gas follows the time since its parent.

use std::time::Duration;

use probe::Op::Burn;
use tess_protocol::encode;
use tess_protocol::limits::{BLOCK_GAS_MAX, MESSAGE_GAS_MAX};

use crate::net::*;

#[test]
fn a_maker_gets_more_gas_only_for_time_that_has_passed() {
    let mut net = Net::of(1);
    let [a, b] = net.probes([0, 0]);
    net.call(BOB, a, "ping", &encode(&(b, u64::MAX)));

    for (asked, round_ms, usual_blocks) in
        [(u64::MAX, 200, 1), (u64::MAX, 400, 2), (u64::MAX, 3_600_000, 3), (BLOCK_GAS_MAX, 600, 1)]
    {
        (net.gas, net.now) = (asked, net.now + Duration::from_millis(round_ms) - BLOCK_INTERVAL);
        let made = net.make_block(0);

        let (gas, limit) = (net.execute(0, made).gas_used, usual_blocks * BLOCK_GAS_MAX);

        assert!((limit..limit + MESSAGE_GAS_MAX).contains(&gas), "{gas} after {round_ms} ms");
    }
}

#[test]
fn a_long_round_accepts_and_runs_more_calls() {
    let [usual, long] = [BLOCK_GAS_MAX, u64::MAX].map(|asked| {
        let mut net = Net::of(1);
        let cells = net.probes([0; 20]);
        let burn = [Burn(2_000_000)];
        cells.iter().for_each(|cell| _ = net.run(*cell, &burn));
        cells.iter().cycle().take(400).for_each(|cell| _ = net.send(BOB, *cell, &burn));
        (net.gas, net.now) = (asked, net.now + Duration::from_millis(600));
        net.block(0).messages
    });

    assert!(long > usual * 5 / 2, "{long} against {usual}");
}
