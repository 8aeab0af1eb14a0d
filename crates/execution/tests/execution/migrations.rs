//! Rules `migration.copy` and `migration.turns`, beside groups, a twin, timers and other owners. The kit's tests have the rest.

use probe::Op::{Burn, SetTimer};
use probe::script;
use tess_crypto::Hash;
use tess_protocol::manager::{
    BARRIER, CANCEL_UPGRADE, CREATE, Create, DELETE, DEPLOY, Quotas, SUSPEND, Suspend, UPGRADE, Upgrade,
};
use tess_protocol::migration::Migration;
use tess_protocol::{CellId, Failure, TenantId, Verdict, encode, keys};

use crate::deletion::usage;
use crate::governors::{assert_invalid, done, hand_over};
use crate::net::{ALICE, BOB, Net, OWNER, SHOP, manager, replied};
use crate::waves::{cells_that_burn, of_width};

const ROWS: u64 = 20_000;

/// A cell with a large map, and the arguments of the upgrade that copies it.
fn orders(net: &mut Net) -> (CellId, Vec<u8>) {
    let own = manager(0, SHOP);
    let [old, new] = ["v1", "v2"].map(|release| {
        let wasm = tess_build::build_cell_once(format!("../../testing/cells/orders-{release}")).unwrap();
        net.manage(own, DEPLOY, &wasm);
        Hash::of(&wasm)
    });
    let cell = CellId { number: 100, ..own };
    net.manage(own, CREATE, &encode(&Create { number: 100, name: None, module: old, args: encode(&ROWS) }));
    net.wait(3);
    net.call(BOB, cell, "pay", &encode(&(0u64, 0u64)));
    (cell, encode(&Upgrade { number: 100, module: new, args: Vec::new() }))
}

/// Bugs 790 and 796.
#[test]
fn a_suspension_or_a_handover_ends_a_migration_and_frees_its_copy() {
    for why in ["suspended", "new owner"] {
        let mut net = Net::of(1);
        let (cell, upgrade) = orders(&mut net);
        net.settle();
        let before = (net.summary_of(cell).unwrap().module, net.entries(0, keys::cell_store(cell).into()));
        let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
        (0..2).for_each(|_| net.round());

        if why == "suspended" {
            net.manage(manager(0, TenantId::OPERATOR), SUSPEND, &encode(&Suspend { id: SHOP, grace_gas: 0 }));
        } else {
            assert_eq!(net.order(SHOP, hand_over(1, &[ALICE], Some(OWNER)), &[OWNER, ALICE]), done());
        }
        net.wait(20);

        assert_invalid(net.verdict(upgrade), why);
        assert!(
            (net.summary_of(cell).unwrap().module, net.entries(0, keys::cell_store(cell).into())) == before
        );
        assert_eq!(net.entries(0, Migration::prefix(SHOP)), []);
    }
}

/// Bug 778.
#[test]
fn a_migration_does_not_wait_behind_overdue_timers() {
    let mut net = Net::of(1);
    let ((_, upgrade), [sweeper]) = (orders(&mut net), net.probes([0]));
    let timers = vec![SetTimer { at_us: 0, script: script(&[Burn(10_000_000)]) }; 500];
    (0..5).for_each(|_| _ = net.send(ALICE, sweeper, &timers));

    let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
    (0..15).for_each(|_| net.round());

    assert_eq!(net.verdict(upgrade), replied(&()));
}

/// Bug 778.
#[test]
fn marks_do_not_pass_the_quota_and_no_copy_that_lacks_one_is_used() {
    let mut net = Net::of(1);
    let (cell, upgrade) = orders(&mut net);
    net.settle();
    let storage_bytes = usage(&mut net, 0).storage_bytes + 1_000;
    net.admit(SHOP, Quotas { storage_bytes, ..Quotas::default() });

    let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
    let calls =
        Vec::from_iter((0..200u64).map(|number| net.call(BOB, cell, "pay", &encode(&(number, 1u64)))));
    net.round();
    assert!(calls.iter().all(|call| net.verdict(*call) == replied(&1u64)));
    assert!((storage_bytes - 100..=storage_bytes).contains(&usage(&mut net, 0).storage_bytes));

    net.settle();
    assert!(matches!(net.verdict(upgrade), Verdict::Failed(Failure::OverQuota(_))));
    assert_eq!(net.entries(0, Migration::marks(cell).into()), []);
}

#[test]
fn a_migration_loses_no_write_on_a_wide_subnet() {
    let (mut net, mut paid) = (of_width(1, 8), vec![0u64; ROWS as usize]);
    let (cell, upgrade) = orders(&mut net);
    let others = cells_that_burn(&mut net, SHOP, 40, 1_000_000);

    let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
    for block in 0..12u64 {
        others.iter().for_each(|other| _ = net.send(ALICE, *other, &[Burn(1_000_000)]));
        let calls = Vec::from_iter((0..20).map(|index| {
            let number = (block * 15 + index) * 7_919 % ROWS;
            paid[number as usize] += 1;
            (net.call(BOB, cell, "pay", &encode(&(number, 1u64))), paid[number as usize])
        }));
        net.block(0);
        assert!(calls.iter().all(|(call, pence)| net.verdict(*call) == replied(pence)), "block {block}");
    }

    assert_eq!((net.verdict(upgrade), net.entries(0, Migration::prefix(SHOP))), (replied(&()), Vec::new()));
    let expected = (0..ROWS).map(|number| (paid[number as usize], (number % 365) as u16, [number; 8]));
    assert!(net.values::<(u64, u16, [u64; 8])>(0, keys::cell_store(cell).into()).into_iter().eq(expected));
}

/// Bug 1003.
#[test]
fn a_barrier_waits_for_all_the_owners_earlier_upgrades_and_holds_up_no_cancellation() {
    for cancelled in [&[][..], &[100u32], &[101], &[100, 101]] {
        let (mut net, own) = (Net::of(1), manager(0, SHOP));
        let (cell, upgrade) = orders(&mut net);
        let (module, upgrade) =
            (net.summary_of(cell).unwrap().module, tess_protocol::decode::<Upgrade>(&upgrade).unwrap());
        net.manage(own, CREATE, &encode(&Create { number: 101, name: None, module, args: encode(&ROWS) }));
        net.wait(3);
        let upgrades = [100, 101]
            .map(|number| net.call(OWNER, own, UPGRADE, &encode(&Upgrade { number, ..upgrade.clone() })));
        let barrier = net.call(OWNER, own, BARRIER, &[]);
        assert_eq!(net.manage(own, BARRIER, &encode(&true)), replied(&()));
        assert_eq!(net.verdict(barrier), Verdict::Accepted);

        for number in cancelled {
            assert_eq!(net.manage(own, CANCEL_UPGRADE, &encode(number)), replied(&true));
        }
        while upgrades.iter().any(|it| net.verdict(*it) == Verdict::Accepted) {
            assert_eq!(net.verdict(barrier), Verdict::Accepted);
            net.round();
        }

        assert_eq!(net.verdict(barrier), replied(&()));
        assert_eq!(net.entries(0, tess_routing::layout::barriers(SHOP)), []);
    }
}

/// Bug 1962. Only the migration's row hides the copy from the answer handlers that may yet run.
#[test]
fn a_deleted_cell_that_awaits_an_answer_loses_its_spare_copy_before_the_migration_ends() {
    let mut net = Net::of(1);
    net.subnets[0].twin = None;
    let (cell, upgrade) = orders(&mut net);
    net.settle();
    let before = net.entries(0, keys::cell_store(cell).into());
    // Its module makes no calls. A cell's row has 48 bytes before its list of those in flight.
    let state = &mut net.subnets[0].state;
    let row = state.get(&keys::cell(cell)).unwrap();
    let row = [&row[..48], &encode(&vec![(0u16, 1u32)]), &row[52..]].concat();
    state.put(&keys::cell(cell), &row);
    let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
    (0..2).for_each(|_| net.round());

    assert_eq!(net.manage(manager(0, SHOP), DELETE, &encode(&cell.number)), replied(&()));
    net.wait(20);

    assert_eq!(net.verdict(upgrade), Verdict::Failed(Failure::UnknownCell));
    assert_eq!(net.entries(0, Migration::prefix(SHOP)), []);
    assert!(net.entries(0, keys::cell_store(cell).into()) == before);
}
