//! Each test asserts what should hold, and is expected to fail until its bug is fixed.

use tess_kit::Module;

use crate::declarations::{storing, widening_a_bill, with_two_fees};
use crate::releases::*;

fn assert_not_taken(old: &Module, new: &str) {
    let (mut net, cell) = start(old);
    assert!(net.upgrade(cell, &release(new), &()).is_err(), "pounds are read as pence");
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_786_an_alias_cannot_come_to_stand_for_another() {
    let source =
        |unit| storing("Price", &format!("type Pounds = u64; type Pence = u64; type Price = {unit};"));
    assert_not_taken(&release(&source("Pounds")), &source("Pence"));
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_786_a_namesake_cannot_replace_a_type_that_is_deleted() {
    let source = |unit| {
        storing("Sum", &format!("mod {unit} {{ #[tess_cell::data] pub struct Sum(u64); }} use {unit}::Sum;"))
    };
    assert_not_taken(&release(&source("pounds")), &source("pence"));
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_786_an_alias_cannot_change_in_the_upgrade_from_version_13() {
    let (old, _) = older_release(&storing("Pounds", "type Pounds = u64;"), &["tess.declared"]);
    assert_not_taken(&old, &storing("Pence", "type Pence = u64;"));
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_1708_an_alias_cannot_be_imported_from_another_module() {
    let units = "mod pounds { pub type Sum = u64; } mod pence { pub type Sum = u64; }";
    let source = |unit| storing("Sum", &format!("{units} use {unit}::Sum;"));
    assert_not_taken(&release(&source("pounds")), &source("pence"));
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_1820_a_conversion_of_values_cannot_excuse_the_key_of_a_maps_alias() {
    let source = |unit| {
        format!(
            r#"type {unit} = u64; type Counts<K> = Map<K, u8>; #[stored] const A: Counts<{unit}> = Map::new("a");
            #[init] fn open() {{ A.insert(&5, &1) }}"#
        )
    };
    let converting = source("Pence") + "#[convert(A)] fn doubled(old: u8) -> u8 { old * 2 }";
    assert_not_taken(&release(&source("Pounds")), &converting);
}

#[test]
#[should_panic = "the kept type is refused"]
fn bug_1821_a_successor_that_is_not_stored_may_be_written_just_as_the_kept_type() {
    let [old, new] = widening_a_bill("type Sum = u64;", "type Sum = u64;", "call");
    let (mut net, cell) = start(&release(&old));
    assert_eq!(net.upgrade(cell, &release(&new), &()), Ok(()), "the kept type is refused");
}

#[test]
#[should_panic = "pounds are read as pence"]
fn bug_2072_a_type_that_has_only_gained_a_variant_within_is_no_successor() {
    let old = release(&with_two_fees("pounds", "pounds", "Net"));
    assert_not_taken(&old, &with_two_fees("pence", "pounds", "Net, Gross"));
}
