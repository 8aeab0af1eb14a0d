//! Seeded runs in which messages wait in lanes (rule `slices.window`), in inboxes (`inbox.turns`) and in held queues (`quota.held`), while
//! quotas change, tenants are suspended, one is admitted late, and subnets come and go.

use std::collections::BTreeSet;

use probe::Event;
use probe::Op::{Burn, Note, Reply, Send};
use tess_protocol::keys::PRIVATE;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::{ADMIT, Admit, Quotas, RESUME, SUSPEND, Suspend, Tenant};
use tess_protocol::{CellId, TenantId, encode};
use tess_routing::layout::inbox;

use crate::net::*;
use crate::sandbox::differential::Rng;

const LATE: TenantId = TenantId(3);
/// Routing's tables of inboxes, held messages and lanes.
const QUEUES: [u8; 3] = [5, 9, 10];
const OTHER_TENANTS_QUEUE: u8 = 3;

/// Call `n` is recorded as `3n` by its sender, as `3n + 1` by its callee, and its answer as `3n + 2`.
const SENT: u64 = 0;
const RAN: u64 = 1;
const ANSWERED: u64 = 2;

fn terms(id: TenantId, quotas: Quotas) -> Vec<u8> {
    encode(&Admit { id, tenant: Tenant { name: "t".into(), owner: key(OWNER).public(), quotas } })
}

/// Returns the tables that were used.
fn story(seed: u64) -> BTreeSet<u8> {
    let (rng, mut net) = (&mut Rng((seed + 1).wrapping_mul(0x2545_f491_4f6c_dd1d)), Net::of(3));
    net.admit(RIVAL, Quotas::default());
    let places = [(0, SHOP), (1, SHOP), (2, SHOP), (0, RIVAL), (1, RIVAL)];
    let mut cells = Vec::from(places.map(|(subnet, tenant)| net.probe(subnet, tenant, 1)));
    let callees = [&cells[..], &[CellId { number: 1, ..manager(1, LATE) }]].concat();
    let (mut calls, mut used) = (Vec::new(), BTreeSet::new());
    for step in 0..150 {
        if step == 75 {
            net.gas = BLOCK_GAS_MAX;
            net.admit(LATE, Quotas::default());
            cells.push(net.probe(1, LATE, 1));
        }
        for client in 0..rng.below(3) {
            let (from, to, mut ops) = (rng.pick(&cells), rng.pick(&callees), Vec::new());
            let (count, bytes) = rng.pick(&[(1, 0), (1, 15_000), (4, 3_000), (50, 0)]);
            for _ in 0..count {
                let tag = 3 * calls.len() as u64;
                let work = [Note(tag + RAN), Burn(rng.pick(&[0, 0, 300_000])), Reply(vec![0; bytes])];
                ops.extend([Note(tag + SENT), Send(ask(to, &work, tag + ANSWERED))]);
                calls.push(to);
            }
            net.send(3 * step + client as u32, from, &ops);
        }
        let (subnet, id) = rng.pick(&places);
        let operator = manager(subnet, TenantId::OPERATOR);
        let quotas = Quotas {
            storage_bytes: rng.pick(&[0, 1 << 20, u64::MAX, u64::MAX]),
            calls_in_flight: rng.pick(&[100, 48_000, 48_000]),
            assured_gas: rng.pick(&[0, 1_000_000, u64::MAX]),
            ..Quotas::default()
        };
        let suspend = encode(&Suspend { id, grace_gas: rng.pick(&[0, 500_000]) });
        match rng.below(10) {
            0..2 => _ = net.call(OWNER, operator, ADMIT, &terms(id, quotas)),
            2 => _ = net.call(OWNER, operator, SUSPEND, &suspend),
            3..7 => _ = net.call(OWNER, operator, RESUME, &encode(&id)),
            _ => {}
        }
        net.gas = rng.pick(&[0, 1, 2_000_000, BLOCK_GAS_MAX]);
        net.cut_off = BTreeSet::from_iter(rng.pick(&[None, None, Some(0), Some(1)]));
        net.block(subnet);
        // An inbox counts only if another tenant's message waits in it.
        let is_used = |table: &u8| {
            let rows = net.entries(subnet, vec![PRIVATE, *table]);
            rows.iter()
                .any(|(key, _)| *table != QUEUES[0] || key[inbox(cells[0]).len()] == OTHER_TENANTS_QUEUE)
        };
        used.extend(QUEUES.into_iter().filter(is_used));
    }

    (net.gas, net.cut_off) = (BLOCK_GAS_MAX, [].into());
    for (subnet, id) in places {
        net.manage(manager(subnet, TenantId::OPERATOR), RESUME, &encode(&id));
        net.manage(manager(subnet, TenantId::OPERATOR), ADMIT, &terms(id, Quotas::default()));
    }
    net.settle();
    check(&mut net, &cells, &calls, seed);
    used
}

fn check(net: &mut Net, cells: &[CellId], callees: &[CellId], seed: u64) {
    let records = Vec::from_iter(cells.iter().map(|cell| net.records(*cell)));
    let calls = |kind: u64, with_failures: bool| {
        let all =
            records.iter().flatten().filter(|it| with_failures || !matches!(it.event, Event::Failed(_)));
        let mut calls = Vec::from_iter(all.filter(|it| it.tag % 3 == kind).map(|it| it.tag / 3));
        calls.sort_unstable();
        calls
    };
    let ran = calls(RAN, true);
    assert!(ran.len() > 100 && ran.is_sorted_by(|a, b| a < b), "seed {seed}: no call runs twice");
    assert!(calls(SENT, true) == calls(ANSWERED, true), "seed {seed}: each call has one answer");
    assert!(ran == calls(ANSWERED, false), "seed {seed}: a call has run unless it failed");

    for (from, of_sender) in cells.iter().zip(&records) {
        for (to, of_receiver) in cells.iter().zip(&records) {
            let is_from = |record: &probe::Record, cell| record.from == tess_cell::Caller::Cell(at(cell));
            let sent = of_sender.iter().filter(|it| match (it.tag % 3, it.tag / 3) {
                (SENT, call) => callees[call as usize] == *to && ran.binary_search(&call).is_ok(),
                (RAN, _) => is_from(it, *to),
                _ => false,
            });
            let arrived =
                of_receiver.iter().filter(|it| is_from(it, *from) && !matches!(it.event, Event::Failed(_)));
            let is_in_order = sent.map(|it| it.tag + 1).eq(arrived.map(|it| it.tag));
            assert!(is_in_order, "seed {seed}: calls and answers from {from} to {to} keep their order");
        }
    }
    for (subnet, table) in (0..3).flat_map(|subnet| QUEUES.map(|table| (subnet, table))) {
        assert_eq!(net.entries(subnet, vec![PRIVATE, table]), [], "seed {seed}: nothing is left over");
    }
}

#[test]
fn no_queue_loses_repeats_or_reorders_anything() {
    let seeds = std::env::var("TESS_SEEDS").unwrap_or("0..5".into());
    let (from, to) = seeds.split_once("..").unwrap();

    let used = BTreeSet::from_iter((from.parse().unwrap()..to.parse().unwrap()).flat_map(story));

    assert_eq!(used, QUEUES.into());
}
