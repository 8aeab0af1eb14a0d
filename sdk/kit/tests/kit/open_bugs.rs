//! Each test asserts what should hold, and is expected to fail until its bug is fixed.

use tess_cell::Family;
use tess_kit::Module;

use crate::declarations::{storing, widening_a_bill, with_two_fees};
use crate::kept_modules::{LIBRARY, LIBRARYS_USER, PRICE, after_edits, calling_the_library, forget_releases};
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
#[should_panic = "the member has misread its arguments"]
fn bug_779_an_untyped_creator_cannot_swap_the_arguments_of_init() {
    let lot = r#"#[stored] const P: Value<u64> = Value::new("price"); #[init] fn open(price: u64, _days: u64) { P.set(&price) }"#;
    let creator = |args| {
        release(&format!(
            r#"#[answer] fn made(_answer: Answer<Created, Raw>) {{}}
            #[call] fn make(price: u64, days: u64) -> Step<()> {{ Family::new("lot").create("a", &({args})).forward(made::with()) }}"#
        ))
    };
    let (mut net, house) = start(&creator("price, days"));
    net.set_family(Family::new("lot"), &release(lot), &[0], &[house]).unwrap();

    _ = net.upgrade(house, &creator("days, price"), &());
    call(&mut net, house, "make", (5000u64, 3u64));

    for member in net.cells(1).into_iter().filter(|cell| *cell != house) {
        assert_eq!(net.get(member, &PRICE), Some(5000), "the member has misread its arguments");
    }
}

const DROPPED: [(&str, &str); 1] = [("#[convert(P)]", "")];

#[test]
#[should_panic = "a released conversion is dropped"]
fn bug_257_a_crate_that_has_lost_its_lock_and_kept_modules_cannot_drop_a_conversion() {
    let outcome = after_edits(&DROPPED, |folder| {
        forget_releases(folder);
        tess_release::Release::of_crate(folder, tess_build::build_cell_with_sources(folder).unwrap())
    });
    assert!(outcome.is_err(), "a released conversion is dropped");
}

#[test]
#[should_panic = "a released conversion is dropped"]
fn bug_257_a_build_without_tess_cannot_drop_a_conversion() {
    let outcome = after_edits(&DROPPED, |folder| tess_build::build_cell(folder));
    assert!(outcome.is_err(), "a released conversion is dropped");
}

#[test]
#[should_panic = "another conversion has run for the library's"]
fn bug_276_a_false_same_as_cannot_stand_for_a_librarys_conversion() {
    let (mut net, cell) = start(&with_library(&LIBRARY.replace("#[convert(P)]", ""), LIBRARYS_USER));

    _ = net.upgrade(cell, &with_library(LIBRARY, &calling_the_library("old * 10")), &());

    assert_ne!(net.get(cell, &PRICE), Some(50), "another conversion has run for the library's");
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
