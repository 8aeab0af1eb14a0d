//! Work and storage that depend on what a tenant has stored are charged to it.

use probe::Op::*;
use tess_hostile::{Ending, Recipe, Statement};
use tess_protocol::keys::{self, LogLine};
use tess_protocol::manager::Quotas;

use crate::net::*;

/// The gas of a block with one call of the recipe's handler.
fn gas_of(recipe: Recipe) -> u64 {
    let mut net = Net::of(1);
    let cell = net.install(SHOP, &recipe.attack("recipe", 0)).0[0];
    net.call(ALICE, cell, "go", &[]);
    net.block(0).gas_used
}

#[test]
fn deleting_or_shrinking_a_value_pays_for_putting_it_back() {
    for statement in [Statement::Delete, Statement::PutEmpty] {
        let (statements, ending) = (vec![statement], Ending::Refuse);
        let recipe = Recipe { keys: 1, statements, ending, ..Recipe::default() };
        let [small, large] = [0, 60_000].map(|value_bytes| gas_of(Recipe { value_bytes, ..recipe.clone() }));
        assert!(large >= small + 180_000, "{statement:?}: {small}, {large}");
    }
}

#[test]
fn a_deep_path_costs_more_than_a_shallow_one() {
    for statement in
        [Statement::Get, Statement::Next, Statement::Last, Statement::PutShort, Statement::DeleteShort]
    {
        let recipe = Recipe { keys: 1_000, statements: vec![statement], ..Recipe::default() };
        let [shallow, deep] = [1, 1_000].map(|depth| gas_of(Recipe { depth, ..recipe.clone() }));
        assert!(deep > shallow + 50_000, "{statement:?}: {shallow}, {deep}");
    }
}

#[test]
fn logs_count_against_storage_and_never_fail_a_handler() {
    let mut net = Net::of(1);
    net.admit(SHOP, Quotas { storage_bytes: PROBE.len() as u64 + 50_000, ..Quotas::default() });
    let cells = net.probes([0; 4]);
    cells.iter().for_each(|cell| _ = net.run(*cell, &[]));

    for cell in cells.repeat(5) {
        assert_eq!(net.run(cell, &vec![Log("x".repeat(500)); 20]), replied(&()));
    }

    let lines = cells.iter().map(|cell| net.values::<LogLine>(0, keys::cell_logs(*cell)).len());
    assert!((80..100).contains(&lines.sum::<usize>()));
}

#[test]
fn a_full_log_takes_no_more_storage() {
    let mut net = Net::of(1);
    net.admit(SHOP, Quotas { storage_bytes: PROBE.len() as u64 + 50_000, ..Quotas::default() });
    let [cell] = net.probes([0]);

    (0..20).for_each(|_| _ = net.run(cell, &vec![Log("x".repeat(500)); 20]));

    assert_eq!(net.run(cell, &[Put(vec![1], vec![0; 10_000])]), replied(&()));
}
