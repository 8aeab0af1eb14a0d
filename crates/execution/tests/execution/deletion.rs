//! Rules `delete.drain`, `delete.purge` and `delete.numbers`.

use std::collections::BTreeMap;
use std::time::Duration;

use probe::{Event, Op, script};
use tess_crypto::Hash;
use tess_protocol::api::Rejection;
use tess_protocol::catalog::{self, CellEntry, CellName, ModuleEntry};
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::manager::*;
use tess_protocol::*;
use tess_routing::Usage;
use tess_routing::layout;

use crate::net::*;

/// What the row that retires a number of the owner's choice takes.
const RETIRED_NUMBER_BYTES: u64 = 24;
const UNKNOWN_CELL: Verdict = Verdict::Failed(Failure::UnknownCell);

pub(crate) fn usage(net: &mut Net, subnet: u16) -> Usage {
    net.values(subnet, layout::usage(SHOP)).pop().unwrap()
}

fn delete(net: &mut Net, cell: CellId) {
    assert_eq!(net.manage(manager(cell.subnet.0, cell.tenant), DELETE, &encode(&cell.number)), replied(&()));
}

/// Every key of the state, but for the outcomes, which are pruned in their own time.
pub(crate) fn all_keys(net: &mut Net, subnet: u16) -> Vec<Vec<u8>> {
    let outcomes = [vec![4], vec![keys::PRIVATE, 2], vec![keys::PRIVATE, 34]];
    let keys = (0..=6).flat_map(|tag| net.entries(subnet, vec![tag])).map(|(key, _)| key);
    keys.filter(|key| !outcomes.iter().any(|prefix| key.starts_with(prefix))).collect()
}

fn timer(net: &Net, after: Duration) -> Op {
    Op::SetTimer { at_us: (net.now + after).0, script: script(&[Op::Add(1)]) }
}

#[test]
fn a_deleted_cell_leaves_only_its_number_and_its_names_count_and_gives_back_all_else() {
    let mut net = Net::of(1);
    let [neighbour] = net.probes([0]);
    let policy = PassPolicy { issuer: key(OWNER).public(), guest_calls_per_s: 1, guest_nonce_bytes: 64 * 50 };
    net.manage(manager(0, SHOP), SET_PASS_POLICY, &encode(&Some(policy)));
    let timers = Vec::from_iter((1..=50).map(|hours| timer(&net, Duration::from_hours(hours))));
    net.send(OWNER, neighbour, &timers);
    net.settle();
    let (mut expected, before) = (all_keys(&mut net, 0), usage(&mut net, 0));

    // The second cell's guests get in only if the first has given their room back.
    for number in [2, 3] {
        let create = Create { number, name: Some("x".into()), module: Hash::of(&PROBE), args: Vec::new() };
        assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create)), replied(&()));
        let cell = CellId { number, ..neighbour };
        let ops = |guest: u32| {
            let due = timer(&net, Duration::from_hours(60 - u64::from(guest)));
            [Op::Fill { values: 20, bytes: guest }, Op::Log("hello".into()), due]
        };
        let calls = Vec::from_iter((0..50).map(ops));
        let calls = Vec::from_iter(calls.iter().zip(0..).map(|(ops, guest)| net.send(guest, cell, ops)));
        net.settle();
        assert!(calls.iter().all(|call| net.verdict(*call) == replied(&())));

        delete(&mut net, cell);
        net.settle();
        expected.push(catalog::retired_number(cell));
    }

    expected.push(catalog::deleted_name(SHOP, &CellName::Plain("x".into()).digest()));
    // The tenant's first named cell has left this, for bridges.
    expected.push(tess_protocol::import::Lineage::key(SHOP).into());
    expected.sort();
    assert_eq!(all_keys(&mut net, 0), expected);
    let after = usage(&mut net, 0);
    assert_eq!((after.cells, after.next_timer), (before.cells, before.next_timer));
    assert_eq!(after.storage_bytes, before.storage_bytes + 2 * RETIRED_NUMBER_BYTES + 40);
}

#[test]
fn a_large_cell_vanishes_at_once_and_is_freed_over_many_blocks_within_their_gas() {
    let mut net = Net::of(1);
    let [large, small, neighbour] = net.probes([0, 0, 0]);
    net.run(neighbour, &[Op::Add(1)]);
    for _ in 0..40 {
        net.run(large, &[Op::Fill { values: 2_000, bytes: 100 }]);
    }

    delete(&mut net, large);
    assert_eq!(net.summary_of(large), None);
    delete(&mut net, small);
    net.block(0);
    assert_eq!(net.entries(0, catalog::deletions()).len(), 1, "the small cell waited for the large one");
    let mut blocks = 0;
    while net.subnets[0].summary.has_backlog {
        let call = net.send(ALICE, neighbour, &[Op::Add(1)]);
        assert!(net.block(0).gas_used < BLOCK_GAS_MAX / 8 + 500_000);
        blocks += 1;
        assert_eq!(net.verdict(call), replied(&(blocks + 1u64)));
    }

    assert!(blocks >= 3, "{blocks}");
    assert_eq!(net.entries(0, keys::cell_store(large).into()), []);
}

#[test]
fn a_deleted_cell_finishes_the_calls_that_it_began_and_fails_the_rest_unrun() {
    let mut net = Net::of(2);
    let [cell, remote, caller] = net.probes([0, 1, 0]);
    net.cut_off.insert(1);
    let begun = net.send(ALICE, cell, &[Op::Forward(ask(remote, &[Op::Add(7)], 1))]);
    net.block(0);
    // This block has no gas, so the manager's inbox and the cell's both wait for the next.
    net.gas = 0;
    net.call(OWNER, manager(0, SHOP), DELETE, &encode(&cell.number));
    let queued =
        Vec::from_iter((0..40).map(|client| net.send(client, cell, &[Op::Add(1), Op::Burn(100_000)])));
    net.block(0);
    net.gas = BLOCK_GAS_MAX;
    net.block(0);

    let failed = queued.iter().filter(|call| net.verdict(**call) == UNKNOWN_CELL).count() as u64;
    assert!(failed > 30 && net.count(cell) == 40 - failed, "{failed}");
    let late = net.send(BOB, cell, &[Op::Add(1)]);
    net.run(caller, &[Op::Send(ask(cell, &[Op::Add(1)], 2))]);
    assert_eq!(net.rejection(late), Some(Rejection::UnknownCell(cell)));
    assert_eq!(net.records(caller)[0].event, Event::Failed(tess_cell::Failure::UnknownCell));
    assert_eq!((net.verdict(begun), net.summary_of(cell).is_some()), (Verdict::Accepted, true));

    net.cut_off.clear();
    net.settle();
    assert_eq!((net.verdict(begun), net.summary_of(cell)), (replied(&7u64), None));
}

#[test]
fn calls_that_wait_for_room_and_timers_that_wait_for_storage_do_not_keep_a_deleted_cell() {
    let mut net = Net::of(2);
    let [cell, remote] = net.probes([0, 1]);
    let empty = usage(&mut net, 0).storage_bytes;
    net.admit(SHOP, Quotas { cell_calls_in_flight: 1, storage_bytes: empty + 5_000, ..Quotas::default() });
    let too_much = script(&[Op::Fill { values: 1, bytes: 9_000 }]);
    net.run(cell, &[Op::SetTimer { at_us: 0, script: too_much }]);
    let calls =
        [ALICE, BOB].map(|client| net.send(client, cell, &[Op::Forward(ask(remote, &[Op::Add(1)], 1))]));
    net.block(0);
    assert_eq!(calls.map(|call| net.verdict(call)), [Verdict::Accepted, Verdict::Accepted]);

    delete(&mut net, cell);
    net.settle();

    assert_eq!(calls.map(|call| net.verdict(call)), [replied(&1u64), UNKNOWN_CELL]);
    assert_eq!(usage(&mut net, 0).storage_bytes, empty - 128 + RETIRED_NUMBER_BYTES);
    assert_eq!(net.entries(0, layout::timer_count(cell, "")), []);
}

#[test]
fn a_timer_that_falls_due_during_the_purge_is_dropped_and_its_storage_given_back_once() {
    let mut net = Net::of(1);
    let before = usage(&mut net, 0).storage_bytes;
    let [cell] = net.probes([0]);
    let timers = [1, 2, 60].map(|seconds| timer(&net, Duration::from_secs(seconds)));
    net.run(cell, &timers);
    delete(&mut net, cell);

    net.now = net.now + Duration::from_secs(5);
    net.settle();

    assert_eq!(usage(&mut net, 0).storage_bytes, before + RETIRED_NUMBER_BYTES);
    assert_eq!((net.entries(0, layout::timers(SHOP)), net.subnets[0].summary.next_timer), (vec![], None));
}

#[test]
fn an_old_call_runs_neither_again_nor_in_the_cell_that_takes_the_name() {
    let mut net = Net::of(1);
    let create = |number| Create { number, name: Some("x".into()), module: Hash::of(&PROBE), args: vec![] };
    net.manage(manager(0, SHOP), CREATE, &encode(&create(1)));
    let [old, successor] = [1, 2].map(|number| CellId { number, ..manager(0, SHOP) });
    let call = net.sign(ALICE, old, 0, &[Op::Add(1)]);
    net.submit(&call);
    net.settle();
    delete(&mut net, old);
    net.settle();

    let why = "cell 0.1.1 has been deleted, and no number is used twice";
    assert_eq!(
        net.manage(manager(0, SHOP), CREATE, &encode(&create(1))),
        Verdict::Failed(Failure::Invalid(why.into()))
    );
    assert_eq!(net.manage(manager(0, SHOP), CREATE, &encode(&create(2))), replied(&()));
    net.submit(&call);
    net.settle();

    assert_eq!((net.rejection(call.id()), net.count(successor)), (Some(Rejection::UnknownCell(old)), 0));
    assert_eq!(net.manage(manager(0, SHOP), DELETE, &encode(&1u32)), UNKNOWN_CELL);
}

/// The net's twin starts afresh before each block, and so loads each resident module from the state.
#[test]
fn a_module_is_deleted_only_once_unused_and_another_tenants_copy_runs_on() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let (rivals, cell) = (net.probe(0, RIVAL, 1), net.probe(0, SHOP, 1));
    let delete_module =
        |net: &mut Net, tenant| net.manage(manager(0, tenant), DELETE_MODULE, &Hash::of(&PROBE).0);
    assert!(
        matches!(delete_module(&mut net, SHOP), Verdict::Failed(Failure::Invalid(why)) if why.contains("in use"))
    );

    delete(&mut net, cell);
    assert_eq!(delete_module(&mut net, SHOP), replied(&()));

    assert_eq!(net.run(rivals, &[Op::Add(1)]), replied(&1u64));
    let left = usage(&mut net, 0);
    assert_eq!((left.modules, left.storage_bytes), (0, 64 + RETIRED_NUMBER_BYTES), "the owner's nonce stays");
    delete(&mut net, rivals);
    assert_eq!(delete_module(&mut net, RIVAL), replied(&()));
    assert_eq!(net.entries(0, layout::resident_modules()), []);
}

#[test]
fn the_catalog_follows_an_upgrade() {
    let mut net = Net::of(1);
    net.probes([0, 0]);
    // The same code, with a custom section after it.
    let wasm = [&PROBE[..], &[0, 2, 1, b'x']].concat();
    let (old, module) = (Hash::of(&PROBE), Hash::of(&wasm));
    net.manage(manager(0, SHOP), DEPLOY, &wasm);

    net.manage(manager(0, SHOP), UPGRADE, &encode(&Upgrade { number: 2, module, args: Vec::new() }));

    let entries =
        [old, module].map(|module| CellEntry { module, name: CellName::None, nth: 0, first_home: None });
    assert_eq!(net.values::<CellEntry>(0, CellEntry::prefix(SHOP)), entries);
    let users = BTreeMap::from_iter(
        [old, module]
            .map(|module| (module, net.values::<ModuleEntry>(0, ModuleEntry::key(SHOP, &module))[0].users)),
    );
    assert_eq!(users, BTreeMap::from([(old, 1), (module, 1)]));
}

/// Bug 794.
#[test]
fn deleting_a_cell_whose_answers_have_spent_the_overdraft_frees_its_storage() {
    let mut net = Net::of(1);
    net.admit(SHOP, Quotas { storage_bytes: 1 << 20, ..Quotas::default() });
    let ([archive], before) = (net.probes([0]), usage(&mut net, 0).storage_bytes);
    let fetch = ask(archive, &[], 0).then(&[Op::Fill { values: 1, bytes: 16_000 }]);
    net.run(archive, &[Op::Flood(fetch, 1_000)]);
    assert!(net.records(archive).len() < 200);

    delete(&mut net, archive);
    net.wait(20);

    assert!(net.summary_of(archive).is_none() && usage(&mut net, 0).storage_bytes <= before);
    assert_eq!(net.entries(0, layout::draining(SHOP)), []);
}

/// Bug 798. Each of the rival's deleted cells must look through all the timers that lie between its two.
#[test]
fn one_tenants_deletions_do_not_hold_up_anothers() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let ([ledger], before) = (net.probes([0]), usage(&mut net, 0).storage_bytes);
    (0..5).for_each(|_| _ = net.run(ledger, &[Op::Fill { values: 3_000, bytes: 8 }]));
    let cells = Vec::from_iter((1..=100).map(|number| net.probe(0, RIVAL, number)));
    let in_days =
        |days: u64| Op::SetTimer { at_us: (net.now + Duration::from_hours(24 * days)).0, script: Vec::new() };
    let (between, around) = (vec![in_days(7); 1_000], [in_days(1), in_days(30)]);
    (0..10).for_each(|_| _ = net.run(cells[0], &between));
    cells.iter().for_each(|cell| _ = net.run(*cell, &around));

    cells[1..].iter().for_each(|cell| _ = net.call(OWNER, manager(0, RIVAL), DELETE, &encode(&cell.number)));
    delete(&mut net, ledger);
    (0..5).for_each(|_| net.round());

    assert!(usage(&mut net, 0).storage_bytes <= before && net.subnets[0].summary.has_backlog);
}
