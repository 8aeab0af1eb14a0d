//! Rule `gas.large-modules`.

use tess_crypto::Hash;
use tess_execution::sandbox::{COMPILE_GAS_MAX, validate};
use tess_hostile::Recipe;
use tess_protocol::limits::{MODULE_BYTES_MAX, MODULE_PART_BYTES};
use tess_protocol::manager::*;
use tess_protocol::*;
use tess_routing::layout;

use crate::deletion::{all_keys, usage};
use crate::loading::restart_twin;
use crate::net::*;
use crate::restores::{backup, restore};

/// Its handler `go` replies with nothing. Each function has 60 KB and costs 5.3 million to compile.
fn module(tag: u32, functions: usize) -> Vec<u8> {
    let function = format!("(func {})", "nop ".repeat(60_000));
    with_functions(tag, &function.repeat(functions))
}

/// It is short, and quick to compile for its price, which is 36 million for each function.
fn costly_module(tag: u32, functions: usize) -> Vec<u8> {
    let function = format!("(func unreachable {})", "memory.fill ".repeat(5_000));
    with_functions(tag, &function.repeat(functions))
}

fn with_functions(tag: u32, functions: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 1024)) (global i32 (i32.const {tag}))
             (func (export "call:go") (result i64) (i64.const 1)) {functions})"#
    ))
    .unwrap()
}

fn send_parts(net: &mut Net, tenant: TenantId, wasm: &[u8]) -> CallId {
    let send = |part| {
        let call = net.call(OWNER, manager(0, tenant), UPLOAD, &encode(&part));
        assert!(net.block(0).gas_used < COMPILE_GAS_MAX / 2);
        call
    };
    ModulePart::all_of(wasm).map(send).last().unwrap()
}

fn upload(net: &mut Net, tenant: TenantId, wasm: &[u8]) -> Verdict {
    let call = send_parts(net, tenant, wasm);
    net.wait(4);
    net.verdict(call)
}

fn create(net: &mut Net, number: u32, wasm: &[u8]) -> Verdict {
    let create = Create { number, name: None, module: Hash::of(wasm), args: Vec::new() };
    net.manage(manager(0, SHOP), CREATE, &encode(&create))
}

/// The gas of a block that calls the cell.
fn call(net: &mut Net, client: u32, number: u32) -> u64 {
    let call = net.call(client, CellId { number, ..manager(0, SHOP) }, "go", &[]);
    let gas = net.block(0).gas_used;
    assert_eq!(net.verdict(call), replied(&()));
    gas
}

#[test]
fn no_block_pays_for_compiling_a_large_module_which_is_deployed_only_when_that_is_due() {
    let (mut net, wasm) = (Net::of(1), module(1, 34));
    assert!(wasm.len() > 2 * MODULE_BYTES_MAX && validate(&wasm).unwrap() > 4 * COMPILE_GAS_MAX);
    let stored = usage(&mut net, 0).storage_bytes;

    let deployment = send_parts(&mut net, SHOP, &wasm);
    assert!(matches!(create(&mut net, 9_999, &wasm), Verdict::Failed(Failure::Invalid(_))));
    assert_eq!(net.verdict(deployment), Verdict::Accepted);
    restart_twin(&mut net);
    net.now = net.subnets[0].summary.next_timer.unwrap();
    assert!(net.block(0).gas_used < COMPILE_GAS_MAX / 2);

    assert_eq!(net.verdict(deployment), replied(&Hash::of(&wasm)));
    assert_eq!(create(&mut net, 9_999, &wasm), replied(&()));
    net.install(SHOP, &Recipe { modules: 2_049, ..Recipe::default() }.attack("evicting", 0));
    restart_twin(&mut net);
    assert!(usage(&mut net, 0).storage_bytes > stored + wasm.len() as u64);
    assert!(call(&mut net, ALICE, 9_999) < 1_000_000);
}

#[test]
fn a_restore_in_the_midst_of_compiling_ends_alike_and_a_deletion_leaves_nothing() {
    let (mut net, wasm) = (Net::of(1), module(2, 14));
    let before = usage(&mut net, 0).storage_bytes;
    let deployment = send_parts(&mut net, SHOP, &wasm);
    net.block(0);
    let rows = backup(&mut net, 0);

    restore(&mut net, 0, &rows);
    net.wait(3);

    assert_eq!(net.verdict(deployment), replied(&Hash::of(&wasm)));
    assert_eq!(net.manage(manager(0, SHOP), DELETE_MODULE, &Hash::of(&wasm).0), replied(&()));
    let is_about_it = |key: &Vec<u8>| key.windows(32).any(|it| it == Hash::of(&wasm).0);
    assert!(
        !all_keys(&mut net, 0).iter().any(is_about_it) && net.entries(0, layout::uploads(SHOP)).is_empty()
    );
    assert_eq!(usage(&mut net, 0).storage_bytes, before);
}

#[test]
fn a_short_module_that_is_costly_waits_too_and_a_tenant_has_a_share_of_those() {
    let mut net = Net::of(1);
    net.admit(RIVAL, Quotas::default());
    let deploy = |net: &mut Net, tenant, tag| {
        let call = net.call(OWNER, manager(0, tenant), DEPLOY, &costly_module(tag, 10));
        net.block(0);
        assert_eq!(net.verdict(call), Verdict::Accepted);
        net.wait(4);
        net.verdict(call)
    };

    let taken = (0..).take_while(|tag| matches!(deploy(&mut net, SHOP, *tag), Verdict::Replied(_))).count();

    assert_eq!(taken as u64, 4_000_000_000 / validate(&costly_module(0, 10)).unwrap());
    assert!(matches!(deploy(&mut net, SHOP, 99), Verdict::Failed(Failure::OverQuota(_))));
    assert!(matches!(deploy(&mut net, RIVAL, 98), Verdict::Replied(_)));
    net.manage(manager(0, SHOP), DELETE_MODULE, &Hash::of(&costly_module(0, 10)).0);
    assert!(matches!(deploy(&mut net, SHOP, 99), Verdict::Replied(_)));
}

/// The most machine code that was found for a price: a byte for each 8 units.
fn machine_code_bytes_max(net: &mut Net) -> u64 {
    let rows = net.entries(0, layout::resident_modules());
    let price = |row: &[u8]| decode::<(Hash, TenantId, u64, u64)>(row).unwrap().2;
    rows.iter().map(|(_, row)| price(row)).sum::<u64>() / 8
}

/// A module that is not large becomes resident with its first cell.
fn deploy_costly(net: &mut Net, tenant: TenantId, tags: std::ops::Range<u32>, functions: usize) {
    for tag in tags {
        let call = net.call(OWNER, manager(0, tenant), DEPLOY, &costly_module(tag, functions));
        net.block(0);
        if functions > 1 {
            net.wait(4);
        } else {
            assert!(matches!(create(net, tag, &costly_module(tag, 1)), Verdict::Replied(_)));
        }
        assert!(matches!(net.verdict(call), Verdict::Replied(_)));
    }
}

/// Bug 4601.
#[test]
fn the_machine_code_of_resident_modules_fits_in_the_gib_that_a_node_has_beside_its_budget() {
    let mut net = Net::of(1);

    deploy_costly(&mut net, SHOP, 1..250, 1);
    assert!((780_000_000..=800_000_000).contains(&machine_code_bytes_max(&mut net)));

    deploy_costly(&mut net, SHOP, 250..255, 10);
    assert!((780_000_000..=800_000_000).contains(&machine_code_bytes_max(&mut net)));
    assert!(
        call(&mut net, ALICE, 1) > validate(&costly_module(1, 1)).unwrap(),
        "it runs, and is paid for again"
    );
}

/// Returns the most machine code that there can be once large modules have nearly all of their room.
fn fill_room_for_large_modules(net: &mut Net) -> u64 {
    for tenant in 11..14 {
        net.admit(TenantId(tenant), Quotas::default());
        let first = u32::from(tenant) * 1_000;
        deploy_costly(net, TenantId(tenant), first..first + 9, 10);
    }
    machine_code_bytes_max(net)
}

#[test]
fn large_modules_leave_the_others_half_of_their_room() {
    let mut net = Net::of(1);
    let large = fill_room_for_large_modules(&mut net);

    deploy_costly(&mut net, SHOP, 1..100, 1);

    assert!((380_000_000..=400_000_000).contains(&(machine_code_bytes_max(&mut net) - large)));
}

/// What is left of bug 4601.
#[test]
#[should_panic(expected = "bug 4601")]
fn the_machine_code_of_large_modules_fits_in_that_gib_too() {
    assert!(fill_room_for_large_modules(&mut Net::of(1)) < 1 << 30, "bug 4601");
}

#[test]
#[should_panic(expected = "bug 4480")]
fn three_tenants_leave_room_for_anothers_large_module() {
    let (mut net, mut tags) = (Net::of(1), 0..);
    let mut deploy = |tenant| {
        net.admit(tenant, Quotas::default());
        let is_taken = |tag: &u32| {
            let call = net.call(OWNER, manager(0, tenant), DEPLOY, &costly_module(*tag, 10));
            net.wait(5);
            matches!(net.verdict(call), Verdict::Replied(_))
        };
        tags.by_ref().take_while(is_taken).count()
    };

    assert!([11, 12, 13].map(|it| deploy(TenantId(it))).iter().all(|taken| *taken > 0));

    assert!(deploy(TenantId(14)) > 0, "bug 4480");
}

#[test]
fn bad_parts_are_refused_and_abandoned_ones_are_bounded() {
    let (mut net, wasm) = (Net::of(1), module(3, 14));
    let [first, last]: [ModulePart; 2] = Vec::from_iter(ModulePart::all_of(&wasm)).try_into().unwrap();
    let says = |verdict: Verdict, words| assert!(format!("{verdict:?}").contains(words), "{verdict:?}");
    let send = |net: &mut Net, part: &ModulePart| net.manage(manager(0, SHOP), UPLOAD, &encode(part));

    says(send(&mut net, &last), "earlier part");
    says(send(&mut net, &ModulePart { count: 7, ..first.clone() }), "at most 6 parts");
    says(send(&mut net, &ModulePart { bytes: vec![0], ..first.clone() }), "at most 6 parts");
    send(&mut net, &ModulePart { bytes: vec![0; MODULE_PART_BYTES], ..first.clone() });
    says(send(&mut net, &last), "do not make the module");
    says(upload(&mut net, SHOP, &wasm[..wasm.len() - 1]), "not valid");
    for tag in 0..9u8 {
        send(&mut net, &ModulePart { module: Hash::of(&[tag]), ..first.clone() });
    }
    assert_eq!(net.entries(0, layout::uploaded_part(SHOP, &first.module, 0)[..4].into()).len(), 4);

    net.admit(SHOP, Quotas { storage_bytes: 800_000, ..Quotas::default() });
    says(upload(&mut net, SHOP, &wasm), "OverQuota");
    net.admit(SHOP, Quotas::default());
    // Two commands send it at once, and a third sends it too late.
    let calls = [(); 2].map(|()| send_parts(&mut net, SHOP, &wasm));
    net.wait(3);
    assert_eq!(
        [net.verdict(calls[0]), net.verdict(calls[1]), send(&mut net, &first)],
        [(); 3].map(|()| replied(&first.module))
    );
}

/// Bug 4037. Alice sends three at once, so that none is stored yet when the next is checked.
#[test]
fn one_of_several_owners_takes_at_most_half_of_the_free_storage_with_uploads() {
    let (mut net, storage_bytes) = (Net::of(1), 4_000_000);
    net.admit(SHOP, Quotas { storage_bytes, ..Quotas::default() });
    net.order(SHOP, crate::governors::hand_over(2, &[ALICE, BOB], None), &[OWNER, ALICE, BOB]);
    let before = usage(&mut net, 0).storage_bytes;

    for (tag, functions) in (0..).zip([12, 12, 12, 12, 6, 6, 3, 3, 1]) {
        for part in ModulePart::all_of(&module(tag, functions)) {
            net.call(ALICE, manager(0, SHOP), UPLOAD, &encode(&part));
            net.block(0);
        }
        if tag % 3 == 2 {
            net.wait(8);
        }
    }

    let taken = usage(&mut net, 0).storage_bytes - before;
    assert!((1_000_000..(storage_bytes - before) / 2 + 10_000).contains(&taken), "{taken}");
}
