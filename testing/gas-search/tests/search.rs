//! The search, in short. A busy machine makes everything slow, so no test holds a time to a limit.

use tess_failpoints::{Failpoint, set_only};
use tess_gas_search::{Search, Stage, Storage, measure};
use tess_hostile::Statement;

#[test]
fn the_search_plays_every_statement_and_then_mutants() {
    let mut search = Search::new(0, Storage::Memory, Statement::ALL);
    (0..Statement::ALL.len() + 10).for_each(|_| search.step());

    let played = |statement: &Statement| {
        let mut findings = search.findings().into_iter();
        findings.any(|it| it.recipe.statements[0] == *statement && it.stage == Stage::RunCold)
    };
    assert_eq!(Vec::from_iter(Statement::ALL.iter().filter(|it| !played(it))), [&Statement::Nop; 0]);
}

/// Searches until the slowest recipe in that stage is slow because of the missing charge. It begins with reads and
/// writes on stores of random shapes. The disk is free throughout, since its price would hide the missing one.
fn finds_what_is_unpaid_without(charge: Failpoint, stage: Stage) {
    let beginnings = [Statement::Get, Statement::Next, Statement::Put, Statement::Delete];
    let mut search = Search::new(0, Storage::Memory, beginnings.repeat(12).leak());
    for _ in 0..100 {
        set_only([charge, Failpoint::FreeDisk]);
        (0..4).for_each(|_| search.step());
        let slowest = search.findings().into_iter().find(|finding| finding.stage == stage).unwrap();

        set_only([Failpoint::FreeDisk]);
        let charged = measure(&slowest.recipe.attack("slowest", 0), Storage::Memory)[&slowest.stage];
        if slowest.cost.ns_per_gas() > 5.0 * charged.ns_per_gas() {
            return println!("{:?}: {}, and with the charge {charged}", slowest.recipe, slowest.cost);
        }
    }
    panic!("the search found nothing that needs the charge");
}

#[test]
fn control_the_search_finds_modules_that_are_loaded_for_nothing() {
    finds_what_is_unpaid_without(Failpoint::FreeLoading, Stage::Create);
}

#[test]
fn control_the_search_finds_deep_paths() {
    finds_what_is_unpaid_without(Failpoint::FreeDepth, Stage::RunCold);
}

#[test]
fn control_the_search_finds_large_values_that_are_deleted_and_put_back() {
    finds_what_is_unpaid_without(Failpoint::FreeOldValues, Stage::RunCold);
}
