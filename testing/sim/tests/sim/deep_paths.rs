//! Catching up while one cell keeps changing a key that lies very deep in the trie.

use probe::Op::Put;
use tess_protocol::api::Phase;
use tess_sim::{LinkModel, Setup, Sim};

use crate::stories::SECOND;

/// One cell stores 2,305 keys, about 330 KB, that make a path 2,304 levels deep. Once a second it rewrites one key:
/// the deepest, or else one near the top. Returns how many seconds node 12 takes to serve after a minute away.
fn catch_up(round_trip_ms: u64, is_deep: bool) -> Option<u64> {
    let latency_us = round_trip_ms * 500 - 1_000..=round_trip_ms * 500 + 1_000;
    let link_model = LinkModel { latency_us, ..LinkModel::default() };
    let mut sim = Sim::new(Setup { real_signatures: false, link_model, ..Setup::default() });
    let cell = sim.install_probe(0, 1);
    let mut puts = vec![Put(vec![0; 256], vec![0; 1_100])];
    for zeros in (0..256).rev().map(|len| vec![0; len]) {
        puts.extend((0..8).map(|bit| Put([&zeros[..], &[1 << bit]].concat(), vec![])));
        puts.push(Put(zeros, vec![]));
    }
    puts.chunks(50).for_each(|puts| sim.call::<()>(cell, "run", &puts.to_vec()));

    let (client, mut turn) = (sim.new_client(), 0u8);
    let mut second = |sim: &mut Sim| {
        turn = turn.wrapping_add(1);
        let key = if is_deep { vec![0; 256] } else { vec![255] };
        sim.begin_call(&client, cell, "run", &vec![Put(key, vec![turn; 1_100])]);
        sim.run_for(SECOND);
    };
    sim.kill([12]);
    (0..60).for_each(|_| second(&mut sim));
    sim.start([12]);
    (1..=180).find(|_| {
        second(&mut sim);
        sim.status(12).unwrap().phase == Phase::Serving
    })
}

/// gatehouse/onsale/README.md allows 10 s after a start.
#[test]
fn a_node_catches_up_however_deep_the_key_that_keeps_changing() {
    let seconds = [30, 50].map(|round_trip_ms| {
        let [control, deep] = [false, true].map(|is_deep| catch_up(round_trip_ms, is_deep));
        println!("a round trip of {round_trip_ms} ms: {deep:?} s, against {control:?}");
        deep
    });
    assert!(seconds.iter().all(|seconds| seconds.is_some_and(|seconds| seconds <= 10)), "{seconds:?}");
}
