//! A cell that skips releases takes one upgrade, and never runs other code than its author means.

use std::fs;

use crate::desk::Desk;
use crate::kept_modules::{LOCK, POUNDS, deploy, mark_lines, pence, price};
use crate::net::room;
use crate::stored_types::{build, write_crate};

/// Bug 1220.
#[tokio::test]
async fn a_correction_is_not_dropped_unseen() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    for (name, conversion) in [
        ("rows", "#[convert(P)] fn rows(old: u64) -> u64 { old * RATE }"),
        ("writes", "#[upgrade] fn writes() { P.set(&(P.get().unwrap() * RATE)) }"),
        ("timers", "#[timer] fn due(_n: u64) {} #[upgrade] fn timers() { P.set(&500); due::at(0, &RATE); }"),
    ] {
        let source = |rate| format!("{POUNDS} const RATE: u64 = {rate}; {conversion}");
        deploy(&desk, POUNDS, name, 0, "Created");
        build(&desk, "draft", &source(0));

        // Each round begins the crate anew, without the conversions of the cells before.
        let cell = format!("{name} --without-conversion rows --without-conversion writes");
        deploy(&desk, &source(100), &cell, 3, "gives another result");
        assert_eq!(price(&desk, name), 5);
        mark_lines(&desk, "new");
        deploy(&desk, &source(100), &cell, 0, "Upgraded");
        assert_eq!(price(&desk, name), 500);
        fs::remove_file(desk.path(LOCK)).unwrap();
        fs::remove_dir_all(desk.path("cell/conversions")).unwrap();
    }
}

/// Bugs 1222 and 1224.
#[tokio::test]
async fn no_cell_is_left_on_a_release_in_between() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let note = r#"#[stored] const N: Value<u8> = Value::new("note"); #[call] fn note() { N.set(&1) }"#;
    ["a", "b"].iter().for_each(|name| _ = deploy(&desk, &[POUNDS, note].concat(), name, 0, "Created"));
    desk.json("call b note");
    build(&desk, "second", &(pence(100) + note));

    deploy(&desk, &pence(100), "a --all", 3, "the value `note` is gone");

    assert_eq!(["a", "b"].map(|name| price(&desk, name)), [5, 5]);
}

/// Bug 1223.
#[tokio::test]
async fn only_the_new_modules_recurring_handler_runs() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let credit = |unit| {
        pence(100)
            + &format!("#[upgrade] fn on_every_upgrade(n: u64) {{ P.set(&(P.get().unwrap() + n * {unit})) }}")
    };
    deploy(&desk, POUNDS, "live --upgrade 7", 0, "Created");
    deploy(&desk, POUNDS, "live --upgrade 7", 0, "already");
    build(&desk, "second", &credit(100));

    deploy(&desk, &credit(1), "live --upgrade 7", 0, "Upgraded");

    assert_eq!(price(&desk, "live"), 507);
}

#[tokio::test]
async fn a_kept_conversion_leaves_no_timer_that_the_new_module_would_misread() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = |kind| {
        format!("{POUNDS} #[timer] fn due(_n: {kind}) {{}} #[upgrade] fn remind() {{ due::at(0, &1); }}")
    };
    deploy(&desk, POUNDS, "live", 0, "Created");
    build(&desk, "second", &source("u8"));
    mark_lines(&desk, "kept");

    deploy(&desk, &source("u64"), "live", 3, "the timer `due`");
}

/// The conversion is so slow that the map takes several blocks, and only its last row shows the edit.
#[tokio::test]
async fn a_large_map_is_copied_once_through_every_kept_module_and_compared_to_its_last_row() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let conversions = [
        "#[convert(M)] fn pence(old: u64) -> u64 { for n in 0..1_500_000u32 { core::hint::black_box(n); } old.min(CAP) * 100 }",
        "#[convert(M, after = pence)] fn fee(old: u64) -> u64 { old + 7 }",
    ];
    let source = |generation: usize, cap| {
        format!(
            r#"#[stored] const M: Map<u64, u64> = Map::new("m@{generation}"); pub const CAP: u64 = {cap};
            #[init] fn open() {{ (1..=20).for_each(|it| M.insert(&it, &it)) }} {}"#,
            conversions[..generation - 1].concat()
        )
    };
    let ends = || [1, 20].map(|key| desk.json(&format!("read live m {key}"))["value"].take());
    deploy(&desk, &source(1, 19), "live", 0, "Created");
    build(&desk, "second", &source(2, 19));

    deploy(&desk, &source(3, 20), "live", 3, "gives another result");
    assert_eq!(ends(), [1, 20]);
    mark_lines(&desk, "kept");
    deploy(&desk, &source(3, 20), "live", 0, "Ran `pence`, `fee`.");
    assert_eq!(ends(), [107, 1_907]);
}

/// Bug 1225.
#[tokio::test]
async fn kept_modules_that_do_not_fit_in_the_order_get_one_of_their_own() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let large = pence(100)
        + "static T: [u8; 400_000] = [7; 400_000]; #[call] fn look(n: u32) -> u8 { core::hint::black_box(&T)[n as usize] }";
    deploy(&desk, POUNDS, "live", 0, "Created");
    build(&desk, "second", &large);
    write_crate(&desk, &(large + "#[call] fn more() {}"));

    for expected in [5, 500] {
        for line in ["propose deploy cell --name live --out", "sign", "submit"] {
            desk.expect(&format!("govern {line} {expected}.json"), 0, "");
        }
        assert_eq!(price(&desk, "live"), expected);
    }
}

/// A release whose `in_pence` is so slow that 20 rows of `m` take several blocks.
fn slow_map(generation: u8, more: &str) -> String {
    format!(
        r#"#[stored] const M: Map<u64, u64> = Map::new("m@{generation}");
        #[stored] const FEES: Map<u64, u64> = Map::new("fees@{generation}");
        #[stored] const TAXES: Map<u64, u64> = Map::new("taxes@{generation}");
        #[init] fn open(rows: u64) {{ FEES.insert(&0, &1); TAXES.insert(&0, &rows); (0..rows).for_each(|it| M.insert(&it, &5)) }}
        pub fn in_pence(old: u64) -> u64 {{ for n in 0..1_500_000u32 {{ core::hint::black_box(n); }} old * 100 }} {more}"#
    )
}

fn deploy_large_and_small(desk: &Desk) {
    deploy(desk, &slow_map(1, ""), "large --init 20", 0, "Created");
    deploy(desk, &slow_map(1, ""), "small --init 1", 0, "Created");
}

/// Bug 1340.
#[tokio::test]
async fn a_kept_handler_may_use_small_maps_beside_a_large_one() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let fee = "#[upgrade] fn fee() { FEES.insert(&0, &(FEES.get(&0).unwrap() + TAXES.get(&0).unwrap())) }";
    let pence = "#[convert(M, after = fee)] fn pence(old: u64) -> u64 { in_pence(old) }
        #[convert(FEES, after = pence)] fn double(old: u64) -> u64 { old * 2 }";
    deploy_large_and_small(&desk);
    build(&desk, "second", &slow_map(1, fee));

    deploy(&desk, &slow_map(2, &[fee, pence].concat()), "large --all", 0, "Upgraded");

    let rows = ["large fees 0", "large taxes 0", "large m 19", "small fees 0"];
    assert_eq!(rows.map(|row| desk.json(&format!("read {row}"))["value"].take()), [42, 20, 500, 4]);
}

/// Bug 1341.
#[tokio::test]
async fn no_cell_changes_if_a_large_one_is_certain_to_be_refused() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let second = "#[convert(M)] fn pence(old: u64) -> u64 { in_pence(old) }
        #[upgrade(after = pence)] fn fee() { M.insert(&0, &7) }";
    let mils = "#[convert(M, after = fee)] fn mils(old: u64) -> u64 { old * 10 }";
    deploy_large_and_small(&desk);
    build(&desk, "second", &slow_map(2, second));
    mark_lines(&desk, "kept");

    deploy(&desk, &slow_map(3, &[second, mils].concat()), "large --all", 3, "has yet to give");

    assert_eq!(desk.json("read small m 0")["value"], 5);
}

/// Bug 793.
#[tokio::test]
async fn all_tries_the_last_row_of_a_large_map_and_the_handlers_beside_it() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let second = |bad_key, check| {
        let source = format!(
            "#[convert(M)] fn pence(key: u64, old: u64) -> u64 {{ assert!(key != {bad_key}, \"bad row\"); in_pence(old) }}
            #[upgrade] fn on_every_upgrade() {{ let rows = TAXES.get(&0).unwrap(); assert!({check}, \"bad handler\") }}"
        );
        slow_map(2, &source)
    };
    deploy_large_and_small(&desk);

    deploy(&desk, &second(19, "rows > 0"), "large --all", 3, "bad row");
    deploy(&desk, &second(20, "rows < 20"), "large --all", 3, "bad handler");

    assert_eq!(desk.json("read small m 0")["value"], 5);
    deploy(&desk, &second(20, "M.get(&(rows - 1)) == Some(500)"), "large --all --untried", 0, "and 1 other");
}
