//! Groups of cells that run side by side.
//!
//! The host runs its groups in turn on one thread, and the twin runs them in another order, on several.

use std::collections::BTreeMap;

use probe::Op::*;
use probe::{Event, script};
use tess_disk::MemoryDisk;
use tess_execution::Executor;
use tess_failpoints::{Failpoint, set_only, take_probe_counts};
use tess_protocol::api::Rejection;
use tess_protocol::limits::{BLOCK_GAS_MAX, MESSAGE_GAS_MAX};
use tess_protocol::manager::{ADMIT, Admit, DELETE, Memory, Quotas, SET_MEMORY, SET_WIDTH, Tenant, Width};
use tess_protocol::{CallId, CellId, Failure, TenantId, Verdict, decode, encode, keys};
use tess_routing::Usage;
use tess_routing::layout::{self, Rows, row_bytes};

use crate::net::*;
use crate::sandbox::differential::Rng;
use crate::stories::{seeds, story, upset_twin};

pub(crate) fn of_width(subnets: u16, cores: u8) -> Net {
    let mut net = Net::of(subnets);
    for id in net.network.clone().subnet_ids() {
        let on = |threads: usize| {
            Executor::new(net.network.clone(), id, None).with_threads(threads.try_into().unwrap())
        };
        let host = &mut net.subnets[usize::from(id.0)];
        (host.executor, host.twin.as_mut().unwrap().0) = (on(1), on(8));
        let verdict = net.manage(manager(id.0, TenantId::OPERATOR), SET_WIDTH, &encode(&Width { cores }));
        assert_eq!(verdict, replied(&()));
    }
    net
}

/// They have run, so their tenant is expected to take this gas for each message.
pub(crate) fn cells_that_burn(net: &mut Net, tenant: TenantId, count: u32, gas: u64) -> Vec<CellId> {
    let cells = Vec::from_iter((1..=count).map(|number| net.probe(0, tenant, number)));
    cells.iter().for_each(|cell| _ = net.send(ALICE, *cell, &[Burn(gas)]));
    net.settle();
    take_probe_counts();
    cells
}

pub(crate) fn set_quotas(net: &mut Net, subnet: u16, quotas: Quotas) {
    let admit =
        Admit { id: SHOP, tenant: Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas } };
    net.call(OWNER, manager(subnet, TenantId::OPERATOR), ADMIT, &encode(&admit));
    net.block(subnet);
}

pub(crate) fn usage(net: &mut Net, subnet: u16) -> Usage {
    net.subnets[usize::from(subnet)].state.read(&layout::usage(SHOP)).unwrap()
}

/// What is counted as the shop's storage, less what its cells' stores, nonces and logs really take.
fn storage_outside_cells(net: &mut Net, subnet: u16) -> u64 {
    let rows = net.entries(subnet, keys::cells_of(SHOP));
    let inside = rows.iter().filter(|(key, _)| key[7] != 0).map(|(key, value)| row_bytes(key, value));
    usage(net, subnet).storage_bytes - inside.sum::<u64>()
}

/// Since this was last asked. The host and its twin both count each.
fn wide_turns() -> u64 {
    take_probe_counts().get("groups: a tenant has a wide turn").copied().unwrap_or(0) / 2
}

fn is_answered(net: &Net, call: CallId) -> bool {
    net.outcomes(call).last().is_some_and(|outcome| outcome.verdict != Verdict::Accepted)
}

#[test]
fn only_the_operator_states_a_width_and_it_is_1_to_8() {
    let mut net = Net::of(1);
    for (tenant, cores) in [(SHOP, 2), (TenantId::OPERATOR, 0), (TenantId::OPERATOR, 9)] {
        let verdict = net.manage(manager(0, tenant), SET_WIDTH, &encode(&Width { cores }));
        assert!(matches!(verdict, Verdict::Failed(Failure::Invalid(_))), "{verdict:?}");
    }
    assert_eq!(net.subnets[0].summary.width, Width { cores: 1 });
}

#[test]
fn a_block_of_width_8_runs_over_six_times_as_many_calls_for_the_same_gas() {
    let [narrow, wide] = [1, 8].map(|cores| {
        let mut net = of_width(1, cores);
        let cells = cells_that_burn(&mut net, SHOP, 64, 1_000_000);
        (0..1_280).for_each(|client| _ = net.send(client, cells[client as usize % 64], &[Burn(1_000_000)]));
        let executed = net.block(0);
        assert!(executed.gas_used < BLOCK_GAS_MAX + 2_000_000, "{}", executed.gas_used);
        executed.messages
    });
    assert!(wide > 6 * narrow, "{wide} against {narrow}");
}

#[test]
fn one_cell_gets_no_more_than_a_blocks_gas_however_wide_its_subnet() {
    let mut net = of_width(1, 8);
    let cells = cells_that_burn(&mut net, SHOP, 16, 1_000_000);
    cells.iter().for_each(|cell| _ = net.send(BOB, *cell, &[]));
    (0..100).for_each(|client| _ = net.send(client, cells[3], &[Burn(10_000_000), Add(1)]));

    assert!(net.block(0).gas_used < BLOCK_GAS_MAX + MESSAGE_GAS_MAX);

    assert_eq!(wide_turns(), 1);
    assert!((10..=16).contains(&net.count(cells[3])), "{}", net.count(cells[3]));
}

#[test]
fn a_chain_through_several_groups_ends_in_the_block_that_began_it() {
    let mut net = of_width(1, 8);
    let cells = cells_that_burn(&mut net, SHOP, 32, 1_000_000);
    let calls = Vec::from_iter((0..32).map(|index| {
        let last = Forward(ask(cells[(index + 13) % 32], &[Reply(vec![index as u8])], 0));
        net.send(BOB, cells[index], &[Forward(ask(cells[(index + 5) % 32], &[last], 0))])
    }));

    assert_eq!(net.block(0).messages, 5 * 32);

    assert_eq!(wide_turns(), 1);
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(net.verdict(call), Verdict::Replied(vec![index as u8]));
    }
}

#[test]
fn eight_groups_fill_a_quota_of_storage_to_its_last_byte() {
    for (spare_bytes, fitting) in [(0, 63), (1, 64)] {
        let mut net = of_width(1, 8);
        let cells = cells_that_burn(&mut net, SHOP, 64, 1_000_000);
        // The groups need very unequal parts, and the first value alone is past a grant.
        let value =
            |cell: &CellId| vec![7; if cell.number == 1 { 15_000 } else { 10 * cell.number as usize }];
        let needed: u64 =
            cells.iter().map(|cell| row_bytes(&keys::cell_data(*cell, b"k"), &value(cell))).sum();
        let storage_bytes = usage(&mut net, 0).storage_bytes + needed - 1 + spare_bytes;
        set_quotas(&mut net, 0, Quotas { storage_bytes, ..Quotas::default() });

        let calls =
            Vec::from_iter(cells.iter().map(|cell| net.send(ALICE, *cell, &[Put(b"k".into(), value(cell))])));
        net.block(0);

        assert_eq!(wide_turns(), 1);
        let (stored, failed): (Vec<_>, Vec<_>) =
            calls.iter().map(|call| net.verdict(*call)).partition(|it| *it == replied(&()));
        assert_eq!(stored.len(), fitting);
        assert!(failed.iter().all(|it| matches!(it, Verdict::Failed(Failure::OverQuota(_)))), "{failed:?}");
        assert_eq!(usage(&mut net, 0).storage_bytes == storage_bytes, failed.is_empty());
        assert!(
            cells.iter().all(|cell| net.summary_of(*cell).unwrap().seq == 2),
            "an undone run has left a trace"
        );
    }
}

#[test]
fn eight_groups_fill_a_quota_of_storage_with_nonces() {
    let mut net = of_width(1, 8);
    let cells = cells_that_burn(&mut net, SHOP, 64, 1_000_000);
    let storage_bytes = usage(&mut net, 0).storage_bytes + 61 * 64;
    set_quotas(&mut net, 0, Quotas { storage_bytes, ..Quotas::default() });

    cells.iter().for_each(|cell| _ = net.send(BOB, *cell, &[]));
    let executed = net.block(0);

    assert_eq!((wide_turns(), executed.messages), (1, 61));
    assert_eq!(
        Vec::from_iter(executed.rejected.into_iter().map(|(_, why)| why)),
        vec![Rejection::TenantFull; 3]
    );
    assert_eq!(usage(&mut net, 0).storage_bytes, storage_bytes);
}

#[test]
fn eight_groups_fill_a_quota_of_calls_in_flight_to_its_last_place() {
    let mut net = of_width(2, 8);
    let (cells, far) = (cells_that_burn(&mut net, SHOP, 64, 1_000_000), net.probe(1, SHOP, 1));
    set_quotas(&mut net, 0, Quotas { calls_in_flight: 301, ..Quotas::default() });
    net.cut_off.insert(1);

    let calls =
        Vec::from_iter(cells.iter().map(|cell| net.send(ALICE, *cell, &[Flood(ask(far, &[Add(1)], 0), 5)])));
    net.block(0);

    assert_eq!(wide_turns(), 1);
    let sent = calls.iter().map(|call| match net.verdict(*call) {
        Verdict::Replied(count) => decode::<u32>(&count).unwrap(),
        _ => 0,
    });
    assert_eq!(sent.sum::<u32>(), 301);
    net.cut_off.clear();
    net.settle();
    assert_eq!(net.count(far), 301);
}

#[test]
fn a_wide_tenant_keeps_to_its_assured_gas_while_anothers_reply_waits() {
    let mut net = of_width(1, 8);
    net.admit(RIVAL, Quotas::default());
    let (cells, own) = (cells_that_burn(&mut net, RIVAL, 64, 1_000_000), net.probe(0, SHOP, 1));
    for block in 0..3 {
        (0..640).for_each(|it| _ = net.send(1_000 * block + it, cells[it as usize % 64], &[Burn(1_000_000)]));
        let call = net.send(ALICE, own, &[]);

        let executed = net.block(0);

        assert!(is_answered(&net, call));
        assert!(executed.gas_used < Quotas::default().assured_gas + 3_000_000, "{}", executed.gas_used);
        assert!(executed.messages > 200, "{}", executed.messages);
    }
}

#[test]
fn every_cell_gets_a_turn_in_groups_that_never_have_gas_for_all() {
    let mut net = of_width(1, 2);
    let cells = cells_that_burn(&mut net, SHOP, 40, 500_000);
    (0..280).for_each(|client| _ = net.send(client, cells[client as usize % 40], &[Burn(500_000), Add(1)]));
    net.gas = 2_500_000;

    (0..20).for_each(|_| net.round());

    assert_eq!(wide_turns(), 20);
    let counts = Vec::from_iter(cells.iter().map(|cell| net.count(*cell)));
    assert!(!counts.contains(&0), "{counts:?}");
}

/// Bug 321. Each block's first wave overruns all of its gas.
#[test]
fn what_groups_leave_to_the_block_runs_though_they_overrun_every_block() {
    let mut net = of_width(1, 2);
    net.admit(RIVAL, Quotas::default());
    let (cells, rival) = (cells_that_burn(&mut net, SHOP, 5, 5_000_000), net.probe(0, RIVAL, 1));
    net.gas = 2_000_000;
    (0..24).for_each(|client| _ = net.send(client, cells[client as usize % 4], &[Burn(5_000_000)]));
    net.send(BOB, rival, &[Send(ask(cells[4], &[Add(1)], 0))]);

    (0..6).for_each(|_| net.round());

    assert_eq!((wide_turns(), net.count(cells[4])), (6, 1));
}

#[test]
fn a_wide_subnet_runs_a_message_in_a_block_with_any_gas() {
    let mut net = of_width(1, 8);
    let cells = cells_that_burn(&mut net, SHOP, 16, 1_000_000);
    cells.iter().for_each(|cell| _ = net.send(BOB, *cell, &[Burn(1_000_000)]));
    net.gas = 1;

    (0..4).for_each(|_| assert_eq!(net.block(0).messages, 1));
}

/// Many cells call each other, within quotas that often run out. Each message must run once and in order, and all that was
/// counted must be given back.
fn story_of_many_cells(seed: u64) {
    let rng = &mut Rng(seed.wrapping_mul(0x2545_f491_4f6c_dd1d));
    let mut net = of_width(2, rng.pick(&[2, 3, 8, 8]));
    net.admit(RIVAL, Quotas::default());
    let mut cells = Vec::from_iter((1..=16).map(|number| net.probe(0, SHOP, number * number * number)));
    cells.extend([
        net.probe(1, SHOP, 1),
        net.probe(1, SHOP, 2),
        net.probe(0, RIVAL, 1),
        net.probe(0, RIVAL, 2),
    ]);
    let (deleted, mut disk) = (net.probe(0, SHOP, 100), MemoryDisk::new());
    net.manage(manager(0, SHOP), DELETE, &encode(&deleted.number));
    if rng.below(4) == 0 {
        // The shop then pays for the disk.
        net.manage(manager(0, TenantId::OPERATOR), SET_MEMORY, &encode(&Memory { mib: Memory::MIB_MIN }));
        cells[..16].iter().for_each(|cell| _ = net.send(ALICE, *cell, &[Fill { values: 9, bytes: 60_000 }]));
    }
    net.settle();
    upset_twin(&mut net, 0, &mut disk, 0);
    let outside_cells = storage_outside_cells(&mut net, 0);

    let (mut tags, mut calls) = (0.., Vec::new());
    for _ in 0..30 {
        for _ in 0..rng.pick(&[0, 10, 60]) {
            let mut ops = Vec::new();
            for tag in tags.by_ref().take(rng.pick(&[0, 1, 1, 4])) {
                let to = if rng.below(30) == 0 { deleted } else { rng.pick(&cells) };
                let last = [
                    Trap,
                    Log("x".repeat(200)),
                    Forward(ask(rng.pick(&cells), &[], u64::MAX)),
                    Add(1),
                    Add(1),
                ];
                let then =
                    rng.pick(&[Trap, Fill { values: 1, bytes: 2_000 }, Add(1), Add(1), Add(1), Add(1)]);
                ops.extend([Note(tag), Send(ask(to, &[Note(tag), rng.pick(&last)], tag).then(&[then]))]);
            }
            if rng.below(6) == 0 {
                ops = vec![SetTimer { at_us: net.now.0 + rng.pick(&[0, 500_000]), script: script(&ops) }];
            }
            calls.push(net.send(rng.below(5) as u32, rng.pick(&cells), &ops));
        }
        if rng.below(4) == 0 {
            net.subnets[0].calls.reverse();
        }
        net.gas = rng.pick(&[0, 1_000_000, 3_000_000, BLOCK_GAS_MAX, BLOCK_GAS_MAX]);
        net.cut_off = (rng.below(3) == 0).then_some(1).into_iter().collect();
        net.round();
        if rng.below(4) == 0 {
            let quotas = Quotas {
                storage_bytes: usage(&mut net, 0).storage_bytes
                    + rng.pick(&[3_000, 40_000, 1 << 30, 1 << 30]),
                cell_calls_in_flight: rng.pick(&[6, 1_000, 1_000]),
                calls_in_flight: rng.pick(&[20, 100, 10_000]),
                ..Quotas::default()
            };
            set_quotas(&mut net, 0, quotas);
        }
        if let way @ 0..3 = rng.below(10) {
            upset_twin(&mut net, 0, &mut disk, way);
        }
    }
    (net.gas, net.cut_off) = (BLOCK_GAS_MAX, [].into());
    set_quotas(&mut net, 0, Quotas::default());
    net.settle();
    net.wait(2);
    net.settle();

    assert!(wide_turns() > 0, "seed {seed}");
    assert!(
        calls.iter().all(|call| net.outcomes(*call).is_empty() || is_answered(&net, *call)),
        "seed {seed}"
    );
    assert_eq!(storage_outside_cells(&mut net, 0), outside_cells, "seed {seed}");
    let usage = format!("{:?}", usage(&mut net, 0));
    assert!(usage.contains("waiting: 0, in_flight: InFlight([])"), "seed {seed}: {usage}");

    // A message's tag is noted twice: by its sender, and later by its callee, which knows the sender.
    let mut notes = BTreeMap::<_, Vec<_>>::new();
    for cell in cells {
        let noted = net.records(cell).into_iter().filter(|record| record.event == Event::Noted);
        noted.for_each(|record| notes.entry(record.tag).or_default().push((cell, record)));
    }
    let mut orders = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (tag, mut notes) in notes {
        assert!(notes.len() <= 2, "seed {seed}: {notes:?}");
        notes.sort_by_key(|(cell, it)| {
            (matches!(it.from, tess_cell::Caller::Cell(from) if from != at(*cell)), it.seq)
        });
        if let [(from, sent), (to, ran)] = &notes[..] {
            orders.entry((*from, *to)).or_default().insert((sent.seq, tag), ran.seq);
        }
    }
    assert!(orders.len() > 20, "seed {seed}");
    assert!(
        orders.values().all(|order| order.values().is_sorted()),
        "seed {seed}: messages are out of order"
    );
}

#[test]
fn groups_reach_the_same_roots_in_any_order_on_any_threads() {
    set_only([Failpoint::TinyGroups]);
    seeds().for_each(story_of_many_cells);
}

#[test]
fn groups_reach_the_same_roots_through_upgrades_suspensions_and_restarts() {
    set_only([Failpoint::TinyGroups]);
    seeds().for_each(|seed| story(seed, of_width(2, 8)));
    assert!(wide_turns() > 0);
}
