//! Tenants, modules and the lives of cells.

use probe::Op::{self, *};
use probe::script;
use tess_crypto::Hash;
use tess_execution::Summary;
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, CellSummary, LogLine};
use tess_protocol::manager::*;
use tess_protocol::{CellId, Failure, TenantId, Verdict, encode};
use tess_routing::layout;

use crate::net::*;

fn create(net: &mut Net, number: u32, name: Option<&str>, init: &[Op]) -> Verdict {
    let create = Create { number, name: name.map(Into::into), module: Hash::of(&PROBE), args: script(init) };
    net.manage(manager(0, SHOP), CREATE, &encode(&create))
}

/// The probe again, with an empty custom section that gives it another hash.
fn upgrade(net: &mut Net, cell: CellId, ops: &[Op]) -> (Hash, Verdict) {
    let wasm = [&PROBE[..], &[0, 1, 0]].concat();
    net.manage(manager(0, SHOP), DEPLOY, &wasm);
    let upgrade = Upgrade { number: cell.number, module: Hash::of(&wasm), args: script(ops) };
    (upgrade.module, net.manage(manager(0, SHOP), UPGRADE, &encode(&upgrade)))
}

#[track_caller]
fn assert_invalid(verdict: Verdict, words: &str) {
    assert!(matches!(&verdict, Verdict::Failed(Failure::Invalid(why)) if why.contains(words)), "{verdict:?}");
}

#[test]
fn an_empty_state_knows_only_the_operator() {
    let mut net = Net::of(1);

    let summary = net.subnets[0].executor.summary(&mut tess_state::State::in_memory());

    assert_eq!(
        summary,
        Summary { tenants: vec![(TenantId::OPERATOR, key(OWNER).public())], ..Summary::default() }
    );
}

#[test]
fn a_module_can_be_used_in_the_block_that_deploys_it() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let wasm = [&PROBE[..], &[0, 1, 0]].concat();
    let create = encode(&Create { number: 2, name: None, module: Hash::of(&wasm), args: Vec::new() });
    net.call(OWNER, manager(0, SHOP), DEPLOY, &wasm);
    let creation = net.call(OWNER, manager(0, SHOP), CREATE, &create);
    let addition = net.send(ALICE, cell, &[Add(1)]);

    net.block(0);

    assert_eq!((net.verdict(addition), net.verdict(creation)), (replied(&1u64), replied(&())));
}

#[test]
fn only_the_owner_manages_and_only_the_operator_admits() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let tenant = Tenant { name: "mine".into(), owner: key(BOB).public(), quotas: Quotas::default() };
    let admit = encode(&Admit { id: RIVAL, tenant });
    let operator = manager(0, TenantId::OPERATOR);

    let stranger = net.call(BOB, operator, ADMIT, &admit);
    assert_invalid(net.manage(manager(0, SHOP), ADMIT, &admit), "only the operator");
    net.run(cell, &[Send(probe::Message::new(at(operator), ADMIT, admit.clone(), 0))]);
    assert_eq!(net.rejection(stranger), Some(Rejection::NotOwner));
    assert_eq!(net.subnets[0].summary.tenants.len(), 2);

    net.manage(operator, ADMIT, &admit);
    assert_eq!(net.subnets[0].summary.tenants[2], (RIVAL, key(BOB).public()));
}

#[test]
fn a_cell_starts_with_what_its_init_did_and_at_seq_zero() {
    let mut net = Net::of(1);
    let [neighbour] = net.probes([0]);
    let cell = CellId { number: 5, ..neighbour };

    assert_eq!(create(&mut net, 5, Some("till"), &[Add(3)]), replied(&3u64));
    assert_eq!(net.summary_of(cell), Some(CellSummary { seq: 0, module: Hash::of(&PROBE) }));
    assert_eq!(net.values::<u32>(0, keys::cell_name(SHOP, "till")), [5]);
    create(&mut net, 6, None, &[Send(ask(cell, &[Add(1)], 0))]);
    assert_eq!(net.count(cell), 4);
}

#[test]
fn a_failed_init_leaves_no_cell() {
    let mut net = Net::of(1);
    let [neighbour] = net.probes([0]);
    let cells = net.entries(0, vec![keys::cell(neighbour)[0]]).len();
    let doings = [Add(1), Log("hello".into()), Send(ask(neighbour, &[Add(1)], 0))];

    for ending in [Trap, CommitThenRefuse(vec![]), Forward(ask(neighbour, &[], 0))] {
        let verdict = create(&mut net, 5, Some("till"), &[&doings[..], &[ending]].concat());
        assert!(!matches!(verdict, Verdict::Replied(_)));
    }

    assert_eq!(net.entries(0, vec![keys::cell(neighbour)[0]]).len(), cells);
    assert_eq!(create(&mut net, 5, Some("till"), &[]), replied(&()));
}

#[test]
fn a_manager_says_what_is_wrong() {
    let mut net = Net::of(1);
    create(&mut net, 1, Some("till"), &[]);

    assert_invalid(create(&mut net, 1, None, &[]), "already");
    assert_invalid(create(&mut net, 0, None, &[]), "already");
    assert_invalid(create(&mut net, 2, Some("till"), &[]), "that name");
    assert_invalid(create(&mut net, 2, Some(&"x".repeat(400)), &[]), "a name has");
    assert_invalid(create(&mut net, 2, None, &[Reply(vec![0; 300_000])]), "the arguments");
    assert_invalid(net.manage(manager(0, SHOP), CREATE, b"junk"), "not the arguments");
    assert_invalid(net.manage(manager(0, SHOP), DEPLOY, b"junk"), "not valid");
    assert_invalid(upgrade(&mut net, manager(0, SHOP), &[]).1, "cannot be upgraded");
    // The sandbox has the probe loaded, but the operator never deployed it.
    let create = Create { number: 1, name: None, module: Hash::of(&PROBE), args: vec![] };
    assert_invalid(net.manage(manager(0, TenantId::OPERATOR), CREATE, &encode(&create)), "not deployed");
}

#[test]
fn cells_and_modules_count_against_quotas() {
    let mut net = Net::of(1);
    net.admit(SHOP, Quotas { cells: 2, storage_bytes: PROBE.len() as u64 + 10_000, ..Quotas::default() });
    net.probes([0, 0]);

    assert!(matches!(create(&mut net, 3, None, &[]), Verdict::Failed(Failure::OverQuota(_))));
    let another = [&PROBE[..], &[0, 1, 0]].concat();
    assert!(matches!(net.manage(manager(0, SHOP), DEPLOY, &another), Verdict::Failed(Failure::OverQuota(_))));
}

#[test]
fn state_timers_and_calls_in_flight_survive_an_upgrade() {
    let mut net = Net::of(2);
    let [cell, far] = net.probes([0, 1]);
    let timer = SetTimer { at_us: net.now.0 + 5_000_000, script: script(&[Add(10)]) };
    let call = net.send(ALICE, cell, &[Add(1), timer, Forward(ask(far, &[], 0).then(&[Add(100)]))]);

    let (module, verdict) = upgrade(&mut net, cell, &[Add(1_000)]);
    net.wait(6);

    assert_eq!((verdict, net.verdict(call)), (replied(&1_001u64), replied(&1_101u64)));
    assert_eq!((net.count(cell), net.summary_of(cell)), (1_111, Some(CellSummary { seq: 4, module })));
}

/// A client that reads a cell page by page knows by its summary whether the store has changed.
#[test]
fn an_upgrade_to_the_same_module_changes_the_cells_summary() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    upgrade(&mut net, cell, &[Add(1)]);
    let before = net.summary_of(cell);

    upgrade(&mut net, cell, &[Add(1), Trap]);
    assert_eq!((net.count(cell), net.summary_of(cell)), (1, before));
    upgrade(&mut net, cell, &[Add(1)]);
    assert_ne!(net.summary_of(cell), before);
}

/// Bug 184.
#[test]
fn an_upgrade_that_names_the_old_module_converts_once_and_from_that_module_alone() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let modules = [PROBE.clone(), [&PROBE[..], &[0, 1, 0]].concat(), [&PROBE[..], &[0, 2, 1, b'x']].concat()];
    let [first, second, third] = modules.map(|wasm| {
        net.manage(manager(0, SHOP), DEPLOY, &wasm);
        Hash::of(&wasm)
    });
    let mut upgrade = |from, module| {
        let upgrade = Upgrade { number: cell.number, module, args: script(&[Add(1)]) };
        net.manage(
            manager(0, SHOP),
            UPGRADE_FROM,
            &encode(&UpgradeFrom { from, reserved: [0; 2], upgrade, kept: Default::default() }),
        )
    };

    assert_eq!(upgrade(first, second), replied(&1u64));
    assert_invalid(upgrade(first, second), "already");
    assert_invalid(upgrade(second, second), "already");
    assert_invalid(upgrade(first, third), &format!("not {first}"));

    assert_eq!((net.count(cell), net.summary_of(cell).unwrap().module), (1, second));
}

/// Bug 144.
#[test]
fn the_record_of_a_methods_first_types_is_paid_for_until_it_has_them_again() {
    let mut net = Net::of(1);
    let ([cell], mut renamed) = (net.probes([0]), PROBE.clone());
    renamed[PROBE.windows(8).position(|it| it == b"call:add").unwrap()] = b'x';
    net.manage(manager(0, SHOP), DEPLOY, &renamed);
    let mut stored_after = |wasm: &[u8], ops: &[Op]| {
        let upgrade = Upgrade { number: cell.number, module: Hash::of(wasm), args: script(ops) };
        net.manage(manager(0, SHOP), UPGRADE, &encode(&upgrade));
        net.values::<tess_routing::Usage>(0, layout::usage(SHOP))[0].storage_bytes
    };
    let (before, row) =
        (stored_after(&PROBE, &[]), layout::row_bytes(&layout::former_method(cell, "add"), &[0; 8]));

    assert_eq!(stored_after(&renamed, &[Trap]), before);
    assert_eq!(stored_after(&renamed, &[]), before + row);
    assert_eq!(stored_after(&PROBE, &[]), before);
}

#[test]
fn checking_an_upgrade_gives_its_reply_and_changes_nothing() {
    let mut net = Net::of(1);
    let ([cell, other], wasm) = (net.probes([0, 0]), [&PROBE[..], &[0, 1, 0]].concat());
    net.manage(manager(0, SHOP), DEPLOY, &wasm);
    let timer = SetTimer { at_us: 0, script: script(&[Add(1)]) };
    let args = script(&[timer, Send(ask(other, &[Add(1)], 0)), Log("converted".into()), Add(7)]);
    let upgrade = Upgrade { number: cell.number, module: Hash::of(&wasm), args };

    let check =
        encode(&UpgradeFrom { from: Hash::of(&PROBE), reserved: [0; 2], upgrade, kept: Default::default() });
    assert_eq!(net.manage(manager(0, SHOP), CHECK_UPGRADE, &check), replied(&7u64));

    net.wait(2);
    assert_eq!(net.summary_of(cell), Some(CellSummary { seq: 0, module: Hash::of(&PROBE) }));
    assert_eq!((net.count(cell), net.count(other), net.entries(0, keys::cell_logs(cell))), (0, 0, vec![]));
}

#[test]
fn a_failed_upgrade_leaves_the_old_code_running() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    assert!(matches!(upgrade(&mut net, cell, &[Add(7), Trap]).1, Verdict::Failed(Failure::Trapped(_))));

    assert_eq!(net.summary_of(cell).unwrap().module, Hash::of(&PROBE));
    assert_eq!(net.run(cell, &[Add(1)]), replied(&1u64));
}

#[test]
fn a_cell_keeps_its_newest_log_lines_even_those_of_a_trap() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);

    net.run(cell, &Vec::from_iter((0..100).map(|n| Log(n.to_string()))));
    net.run(cell, &[Log("last words".into()), Trap]);

    let lines: Vec<LogLine> = net.values(0, keys::cell_logs(cell));
    assert_eq!((lines.len(), lines[0].text.as_str()), (64, "37"));
    assert_eq!((lines[63].seq, lines[63].text.as_str()), (2, "last words"));
}
