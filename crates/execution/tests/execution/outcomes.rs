//! What clients are told, and for how long.

use std::time::Duration;

use probe::Op::{Add, Forward, Get, Put, Refuse, Reply, Trap};
use tess_protocol::limits::{
    BLOCK_GAS_MAX, BLOCK_REPLY_BYTES_MAX, OUTCOME_CHUNK_BYTES, OUTCOME_LIFETIME, REPLY_BYTES_PER_S,
};
use tess_protocol::manager::Quotas;
use tess_protocol::{Verdict, keys};

use crate::net::*;

#[test]
fn a_call_is_accepted_first_only_if_its_verdict_comes_later() {
    let mut net = Net::of(2);
    let [wallet, near, far] = net.probes([0, 0, 1]);

    let local = net.send(ALICE, wallet, &[Forward(ask(near, &[Add(1)], 0))]);
    net.settle();
    let remote = net.send(ALICE, wallet, &[Forward(ask(far, &[Add(1)], 0))]);
    net.settle();

    let told =
        |call| net.outcomes(call).iter().map(|told| (told.seq, told.verdict.clone())).collect::<Vec<_>>();
    assert_eq!(told(local), [(2, replied(&1u64))]);
    assert_eq!(told(remote), [(3, Verdict::Accepted), (4, replied(&1u64))]);
}

#[test]
fn seq_counts_every_message_whatever_its_ending() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    let calls = [
        net.send(ALICE, cell, &[Trap]),
        net.send(ALICE, cell, &[Refuse(vec![])]),
        net.call(ALICE, cell, "no such method", &[]),
        net.send(ALICE, cell, &[probe::Op::Note(0)]),
    ];
    net.block(0);

    assert_eq!(calls.map(|call| net.outcomes(call)[0].seq), [1, 2, 3, 4]);
    assert_eq!((net.records(cell)[0].seq, net.summary_of(cell).unwrap().seq), (4, 4));
}

#[test]
fn outcomes_lie_in_small_chunks_in_the_order_of_their_calls() {
    let mut net = Net::of(1);
    let cells = net.probes([0, 0, 0]);

    let calls: Vec<_> = (0..90).map(|n| net.send(n, cells[n as usize % 3], &[Reply(vec![0; 50])])).collect();
    let executed = net.block(0);

    assert_eq!(executed.outcomes.iter().map(|(call, ..)| *call).collect::<Vec<_>>(), calls);
    assert!(
        net.entries(0, keys::outcomes()).iter().all(|(_, chunk)| chunk.len() < OUTCOME_CHUNK_BYTES + 100)
    );
    let height = executed.summary.block.height;
    let listed: Vec<_> =
        executed.outcomes.iter().map(|&(call, chunk, last)| (call, height, chunk, last)).collect();
    assert!(outcomes_in(&mut net.subnets[0].state).ends_with(&listed));
}

/// Bug 170. A chunk that could not be decoded shows that it is not read.
#[test]
fn the_places_of_large_outcomes_are_known_without_reading_their_replies() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let (mut listed, mut large) = (outcomes_in(&mut net.subnets[0].state), Vec::new());
    for bytes in [16_000, 0, 16_000, 1_000, 0, 0, 16_000] {
        (0..5).for_each(|client| _ = net.send(client, cell, &[probe::Op::Reply(vec![7; bytes])]));
        let executed = net.block(0);
        let height = executed.summary.block.height;
        listed.extend(executed.outcomes.iter().map(|&(call, chunk, last)| (call, height, chunk, last)));
        large.extend((bytes > 0).then_some(height));
    }
    let (_, twin) = net.subnets[0].twin.as_mut().unwrap();
    large.iter().for_each(|height| twin.put(&keys::outcome_chunk(*height, 0), &[0xff]));

    assert_eq!(outcomes_in(twin), listed);

    net.subnets[0].twin = None;
    net.wait(OUTCOME_LIFETIME.as_secs() + 10);
    assert_eq!(outcomes_in(&mut net.subnets[0].state), []);
}

#[test]
fn an_outcome_lasts_its_lifetime_however_long_the_subnet_stands_still() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let call = net.send(ALICE, cell, &[]);
    let height = net.block(0).summary.block.height;
    let is_kept = |net: &mut Net| outcomes_in(&mut net.subnets[0].state).iter().any(|o| o.0 == call);

    net.now = net.now + Duration::from_secs(3_600);
    net.wait(OUTCOME_LIFETIME.as_secs() - 2);
    assert!(is_kept(&mut net) && net.subnets[0].summary.outcomes_from <= height);
    net.wait(2);

    assert_eq!(net.entries(0, keys::outcomes()), []);
    assert_eq!(net.subnets[0].summary.outcomes_from, height.next());
    let ledger = net.subnets[0].state.get(&keys::ledger()).unwrap();
    assert_eq!(keys::parse_outcomes_from(ledger), Some(height.next()));
}

/// Rule `outcomes.bytes`. The blocks come at 4 ms, at 20 ms and at 100 ms.
#[test]
fn replies_are_bounded_by_running_time_however_quick_the_blocks_are() {
    for step in [4, 20, 100].map(Duration::from_millis) {
        let mut net = Net::of(1);
        net.admit(SHOP, Quotas { storage_bytes: 1 << 20, assured_gas: BLOCK_GAS_MAX, ..Quotas::default() });
        net.admit(RIVAL, Quotas::default());
        let (cell, rival) = (net.probe(0, SHOP, 1), net.probe(0, RIVAL, 1));
        net.run(cell, &[Put(vec![1], vec![0; 16_000])]);
        let calls = Vec::from_iter((0..400).map(|client| net.send(client, cell, &[Get(vec![1])])));
        let room = (step.as_secs_f64() * REPLY_BYTES_PER_S as f64).min(BLOCK_REPLY_BYTES_MAX as f64) as usize;

        for _ in 0..2 {
            let small = net.send(BOB, rival, &[]);
            net.now = net.now - BLOCK_INTERVAL + step;
            let replies =
                net.block(0).outcomes.iter().filter(|(call, _, is_last)| *is_last && *call != small).count();
            assert!((room / 2..room + 2 * 16_000).contains(&(replies * 16_000)), "{replies} at {step:?}");
            assert!(matches!(net.verdict(small), Verdict::Replied(_)));
        }

        net.settle();
        assert!(calls.iter().all(|call| matches!(net.verdict(*call), Verdict::Replied(_))));
    }
}

fn outcomes_in(
    state: &mut tess_state::State,
) -> Vec<(tess_protocol::CallId, tess_protocol::Height, u32, bool)> {
    let mut found = Vec::new();
    tess_routing::visit_outcomes(state, |call, height, chunk, last| found.push((call, height, chunk, last)));
    found
}
