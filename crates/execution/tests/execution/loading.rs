//! What compiling and instantiating modules costs their tenant, and that no cache changes it.

use tess_crypto::Hash;
use tess_execution::Executor;
use tess_execution::sandbox::{COMPILE_GAS_MAX, validate};
use tess_failpoints::Failpoint;
use tess_hostile::{Attack, Recipe};
use tess_protocol::manager::{DEPLOY, LIMIT_MODULES, LimitModules};
use tess_protocol::{CellId, Failure, TenantId, Verdict, encode};
use tess_routing::layout;

use crate::net::*;

fn modules(modules: u32, pages: u32) -> Attack {
    Recipe { modules, pages, ..Recipe::default() }.attack("modules", 0)
}

/// The gas of one block that calls each of the cells.
fn call_each(net: &mut Net, cells: &[CellId]) -> u64 {
    cells.iter().for_each(|cell| _ = net.call(ALICE, *cell, "go", &[]));
    net.block(0).gas_used
}

pub(crate) fn restart_twin(net: &mut Net) {
    let executor = Executor::new(net.network.clone(), tess_protocol::SubnetId(0), None);
    net.subnets[0].twin.as_mut().unwrap().0 = executor;
}

#[test]
fn a_module_is_paid_for_when_it_is_compiled_and_an_instance_once_in_each_block() {
    let mut net = Net::of(1);
    let attack = modules(1, 32);
    let compile_gas = validate(&attack.modules[0]).unwrap();

    let (cells, gas) = net.install(SHOP, &attack);
    let [once, twice] = [1, 2].map(|calls| call_each(&mut net, &cells.repeat(calls)));

    assert!(gas > compile_gas && once < compile_gas, "{gas}, {once}");
    assert!(once > 900_000 && twice - once < 20_000, "{once}, {twice}");
}

/// The twin has no instance when each block begins, and the other executor has as many as fit.
#[test]
fn more_instances_than_fit_in_memory_cost_the_same_on_a_warm_replica_and_a_cold_one() {
    let mut net = Net::of(1);
    let (cells, _) = net.install(SHOP, &modules(120, 32));

    for cells in [&cells[..], &cells[60..], &cells[..70]] {
        restart_twin(&mut net);
        assert!(call_each(&mut net, cells) > 900_000 * cells.len() as u64);
    }
}

#[test]
fn the_module_that_was_used_longest_ago_is_evicted_and_paid_for_again() {
    let mut net = Net::of(1);
    let attack = modules(2_049, 1);
    let compile_gas = validate(&attack.modules[0]).unwrap();
    let (cells, _) = net.install(SHOP, &attack);
    assert_eq!(net.entries(0, layout::resident_modules()).len(), 2_048);

    restart_twin(&mut net);
    assert!(call_each(&mut net, &cells[1..2]) < compile_gas);
    assert!(call_each(&mut net, &cells[0..1]) > compile_gas);
    assert!(call_each(&mut net, &cells[1..2]) < compile_gas);
    assert!(call_each(&mut net, &cells[2..3]) > compile_gas);
}

#[test]
fn a_tenant_has_a_quota_of_modules() {
    let mut net = Net::of(1);
    let limit = encode(&LimitModules { id: SHOP, modules: 2 });
    assert!(matches!(net.manage(manager(0, SHOP), LIMIT_MODULES, &limit), Verdict::Failed(_)));
    net.manage(manager(0, TenantId::OPERATOR), LIMIT_MODULES, &limit);
    let Attack { modules, .. } = modules(2, 1);

    let verdicts = [0, 0, 1].map(|index| net.manage(manager(0, SHOP), DEPLOY, &modules[index]));

    let (deployed, too_many) = (replied(&Hash::of(&modules[0])), "the tenant may have 2 modules".into());
    assert_eq!(verdicts, [deployed.clone(), deployed, Verdict::Failed(Failure::OverQuota(too_many))]);
}

#[test]
fn the_parsers_words_are_not_certified() {
    let mut net = Net::of(1);
    let ill_typed = wat::parse_str("(module (memory 1) (func i32.const 1))").unwrap();

    let verdicts = [&PROBE[..40], &ill_typed].map(|wasm| net.manage(manager(0, SHOP), DEPLOY, wasm));

    let text = "the module is not valid: it is malformed, or uses a feature that cells may not";
    assert_eq!(verdicts, [(); 2].map(|()| Verdict::Failed(Failure::Invalid(text.into()))));
}

#[test]
fn every_attack_can_be_deployed() {
    for attack in tess_hostile::attacks().into_iter().chain([tess_hostile::thousand_modules()]) {
        assert!(validate(&attack.modules[0]).is_ok_and(|gas| gas <= COMPILE_GAS_MAX), "{}", attack.name);
    }
}

/// Bug 228. A new version finds none of its code in the cache, as this executor does. All that is compiled here holds up the block.
#[test]
fn the_first_block_of_a_new_version_waits_for_no_unused_module() {
    let (mut net, cache) = (Net::of(1), tempfile::tempdir().unwrap());
    // Executors of one process share their code, so no other may have these modules.
    net.subnets[0].twin = None;
    let (cells, _) = net.install(SHOP, &modules(3, 23));
    tess_failpoints::set_only([Failpoint::NoCompilerThreads]);
    net.subnets[0].executor =
        Executor::new(net.network.clone(), Default::default(), Some(cache.path().into()));

    net.block(0);

    let compiled = std::fs::read_dir(cache.path()).unwrap().count();
    assert_eq!(compiled, 0, "a block waited for modules that it does not use");
    let call = net.call(ALICE, cells[1], "go", &[]);
    net.block(0);
    assert!(matches!(net.verdict(call), Verdict::Replied(_)));
    assert_eq!(std::fs::read_dir(cache.path()).unwrap().count(), 1);
}

/// What is left of bug 228. No block's gas bounds the wait for modules that are resident and yet must be compiled again.
#[test]
#[should_panic(expected = "bug 228")]
fn a_tenant_that_calls_all_its_modules_after_an_upgrade_pays_for_the_wait() {
    let (mut net, cache) = (Net::of(1), tempfile::tempdir().unwrap());
    net.subnets[0].twin = None;
    let attack = modules(8, 24);
    let (cells, _) = net.install(SHOP, &attack);
    let usual_gas = call_each(&mut net, &cells);
    tess_failpoints::set_only([Failpoint::NoCompilerThreads]);
    net.subnets[0].executor =
        Executor::new(net.network.clone(), Default::default(), Some(cache.path().into()));

    let gas = call_each(&mut net, &cells);

    let compiled = std::fs::read_dir(cache.path()).unwrap().count() as u64;
    let owed = compiled * validate(&attack.modules[0]).unwrap();
    assert!(gas >= usual_gas + owed, "bug 228: one block compiled {compiled} modules for nothing");
}
