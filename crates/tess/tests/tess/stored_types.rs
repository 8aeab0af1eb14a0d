//! Upgrades that change the types of what a cell has written.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use probe::{Op, script};
use serde_json::json;
use tess_cluster::Options;

use crate::desk::{Desk, signal};
use crate::net::{Net, PROBE, room};
use crate::site::{Site, options};

const ACCOUNT: &str =
    r#"{"kind":"value","name":"account","value":{"struct":[["balance","u64"],["debt","u64"]]}}"#;
const SEATS: &str = r#"{"kind":"map","name":"seats","key":"u16","value":{"enum":[["Free",{"tuple":[]}]]}}"#;
const TIMER: &str = r#"{"kind":"timer","name":"due","args":{"struct":[["n","u64"]]},"reply":{"tuple":[]},"refusal":{"enum":[]}}"#;
const UPGRADE: &str =
    r#"{"kind":"upgrade","name":"convert","args":{"struct":[]},"reply":{"tuple":[]},"refusal":{"enum":[]}}"#;

/// Writes `bank.wasm`, which has no code and these lines for its interface.
fn write(desk: &Desk, lines: &[&str]) {
    write_with_kept(desk, lines, &[]);
}

fn write_with_kept(desk: &Desk, lines: &[&str], kept: &[&str]) {
    let (interface, kept) = (lines.concat(), kept.concat());
    let text = format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 0)) (@custom "tess.interface" {interface:?}) (@custom "tess.kept" {kept:?}))"#
    );
    fs::write(desk.path("bank.wasm"), wat::parse_str(text).unwrap()).unwrap();
}

#[tokio::test]
async fn an_upgrade_that_would_misread_what_was_written_is_refused_unless_it_converts_or_is_forced() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[ACCOUNT, SEATS, TIMER]);
    desk.json("deploy bank.wasm");

    let swapped = ACCOUNT.replace("balance", "?").replace("debt", "balance").replace('?', "debt");
    let longer = ACCOUNT.replace("]]", r#"],["frozen","bool"]]"#);
    let variant_first = SEATS.replace("[[", r#"[["Held","u8"],["#);
    for (lines, reason) in [
        (
            &[&swapped, SEATS, TIMER][..],
            "was {balance: u64, debt: u64}, and is now {debt: u64, balance: u64}",
        ),
        (&[&longer, SEATS, TIMER], "frozen: bool"),
        (&[SEATS, TIMER], "the value `account` is gone"),
        (&[ACCOUNT, &SEATS.replace("u16", "u32"), TIMER], "the key of `seats` was u16"),
        (&[ACCOUNT, &variant_first, TIMER], "the map `seats` was Free"),
        (&[ACCOUNT, SEATS, &TIMER.replace("u64", "i64"), UPGRADE], "the timer `due` was {n: u64}"),
    ] {
        write(&desk, lines);
        desk.expect("deploy bank.wasm", 1, reason);
    }
    write(&desk, &[ACCOUNT, SEATS, TIMER]);
    assert_eq!(desk.json("deploy bank.wasm")["action"], "unchanged");

    let variant_last = SEATS.replace("]]}}", r#"],["Held","u8"]]}}"#);
    write(&desk, &[ACCOUNT, &variant_last, TIMER]);
    assert_eq!(desk.json("deploy bank.wasm")["action"], "upgraded");
    write(&desk, &[&swapped, &variant_last, TIMER, UPGRADE]);
    assert_eq!(desk.json("deploy bank.wasm")["action"], "upgraded");
    write(&desk, &[ACCOUNT]);
    assert_eq!(desk.json("deploy bank.wasm --force")["action"], "upgraded");
}

/// Bug 187.
#[tokio::test]
async fn an_upgrade_handler_that_was_left_in_the_source_neither_runs_again_nor_excuses_a_change() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let signed = ACCOUNT.replace("u64", "i64");
    write(&desk, &[ACCOUNT, UPGRADE]);
    desk.json("deploy bank.wasm");

    for lines in [&[ACCOUNT, SEATS, UPGRADE][..], &[&signed, UPGRADE]] {
        write(&desk, lines);
        desk.expect("deploy bank.wasm", 1, "`convert` would convert the store of bank again");
    }

    write(&desk, &[&signed, &UPGRADE.replace("convert", "make_signed")]);
    let warnings = desk.json("deploy bank.wasm")["warnings"].to_string();
    assert!(warnings.contains("must convert: the value `account` was"), "{warnings}");

    let recurring = UPGRADE.replace("convert", "on_every_upgrade");
    for lines in [&[&signed, &*recurring][..], &[&signed, SEATS, &recurring]] {
        write(&desk, lines);
        assert_eq!(desk.json("deploy bank.wasm")["action"], "upgraded");
    }
    write(&desk, &[ACCOUNT, SEATS, &recurring]);
    desk.expect("deploy bank.wasm", 1, "the value `account` was");
}

/// Bug 187.
#[tokio::test]
async fn nor_does_it_run_again_when_a_cell_goes_back_to_its_module() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    for lines in [&[ACCOUNT][..], &[ACCOUNT, UPGRADE], &[ACCOUNT]] {
        write(&desk, lines);
        desk.json("deploy bank.wasm");
    }

    write(&desk, &[ACCOUNT, UPGRADE]);

    assert_ne!(desk.run("deploy bank.wasm").0, 0, "it would convert the store a second time");
    assert_eq!(desk.json("deploy bank.wasm --force")["action"], "upgraded");
}

/// Bug 187. The newer cell has never left the module with the handler.
#[tokio::test]
async fn nor_does_it_run_in_a_newer_cell_when_all_are_to_go_back() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    for lines in [&[ACCOUNT][..], &[ACCOUNT, UPGRADE], &[ACCOUNT, SEATS]] {
        write(&desk, lines);
        desk.json("deploy bank.wasm");
    }
    desk.json("deploy bank.wasm --name newer");

    write(&desk, &[ACCOUNT, UPGRADE]);
    assert_ne!(desk.run("deploy bank.wasm --all").0, 0);

    write(&desk, &[ACCOUNT, SEATS]);
    assert_eq!(desk.json("deploy bank.wasm --name newer")["action"], "unchanged");
}

/// Bug 187. The module that goes back is built anew, and so has another hash.
#[tokio::test]
async fn nor_does_it_run_in_a_cell_that_is_past_it_but_it_does_in_one_that_is_behind() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --subnets 2 --nodes 1");
    let deploy = |lines: &[&str], cell: &str| {
        write(&desk, lines);
        desk.run(&format!("deploy bank.wasm --name {cell}"))
    };
    let assert_refused = |cell: &str| {
        let (code, said) = deploy(&[SEATS, UPGRADE, ACCOUNT], cell);
        assert!(code == 1 && said.contains("`convert` would convert the store again"), "{cell}: {said}");
    };
    for lines in [&[ACCOUNT][..], &[ACCOUNT, UPGRADE], &[ACCOUNT, SEATS]] {
        assert_eq!(deploy(lines, "first").0, 0);
    }
    assert_eq!([deploy(&[ACCOUNT], "behind").0, deploy(&[ACCOUNT, SEATS], "newer --subnet 1").0], [0, 0]);

    assert_refused("first");
    assert_refused("newer");
    assert_eq!(deploy(&[ACCOUNT, SEATS, TIMER], "first").0, 0);
    assert_refused("newer");
    assert_eq!(deploy(&[ACCOUNT, SEATS, &SEATS.replace("seats", "rows")], "newer").0, 0);
    assert_refused("newer");
    assert_eq!(deploy(&[ACCOUNT, SEATS, &SEATS.replace("seats", "rows")], "newest").0, 0);
    assert_refused("newest");

    assert_eq!(deploy(&[ACCOUNT, UPGRADE], "behind").0, 0);
}

/// Bug 187, which is open for this case. The cell is created under the release after the conversion, which no cell has had.
#[tokio::test]
#[should_panic(expected = "Upgraded bank")]
async fn nor_in_one_that_is_past_it_though_no_cell_has_gone_that_way() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[ACCOUNT]);
    desk.json("deploy bank.wasm");

    write(&desk, &[ACCOUNT, UPGRADE]);

    desk.expect("deploy bank.wasm", 1, "would convert the store again");
}

/// Bug 144. The handler need not have removed the old bytes.
#[tokio::test]
async fn a_stored_item_may_not_get_its_name_back_with_another_type() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    for lines in [&[ACCOUNT, SEATS][..], &[UPGRADE]] {
        write(&desk, lines);
        desk.json("deploy bank.wasm");
    }

    write(&desk, &[&ACCOUNT.replace("u64", "i64")]);

    desk.expect("deploy bank.wasm", 1, "the value `account` was");
    write(&desk, &[ACCOUNT]);
    desk.json("deploy bank.wasm");
    write(&desk, &[ACCOUNT, &SEATS.replace("u16", "u32"), &UPGRADE.replace("convert", "other")]);
    let warnings = desk.json("deploy bank.wasm")["warnings"].to_string();
    assert!(warnings.contains("must convert or remove: the key of `seats` was"), "{warnings}");
}

/// Bug 187.
#[tokio::test]
async fn a_handler_for_every_upgrade_excuses_no_change_even_where_it_is_new() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[ACCOUNT, UPGRADE]);
    desk.json("deploy bank.wasm");

    write(&desk, &[&ACCOUNT.replace("u64", "i64"), &UPGRADE.replace("convert", "on_every_upgrade")]);

    desk.expect("deploy bank.wasm", 1, "the value `account` was");
}

/// Upgrades the counter to a probe that describes its count, and the reply of `run` and its answer handler, as of this type. The upgrade adds 1.
fn redescribe(desk: &Desk, kind: &str) {
    let mut wasm = PROBE.clone();
    for (item, role) in [
        (r#""name":"count""#, r#""value":""#),
        (r#""name":"run""#, r#""reply":""#),
        (r#""name":"answered""#, r#""reply":""#),
    ] {
        let after = |from: usize, text: &str| {
            from + wasm[from..].windows(text.len()).position(|it| it == text.as_bytes()).unwrap() + text.len()
        };
        let at = after(after(after(0, "tess.interface"), item), role);
        wasm[at..at + 3].copy_from_slice(kind.as_bytes());
    }
    fs::write(desk.path("next.wasm"), wasm).unwrap();
    desk.json(&format!(
        r#"deploy next.wasm --name counter --force --upgrade "{}""#,
        hex::encode(script(&[Op::Add(1)]))
    ));
}

/// Bug 144. The count is described as a float whenever it is odd.
#[tokio::test]
async fn a_read_is_decoded_by_the_module_that_the_cell_ran_at_its_height() {
    let site = Site::with_counter(Options { nodes: 1, rtt: Duration::from_millis(100), ..options() }).await;
    site.add(0);
    let desk: &Desk = &site;

    thread::scope(|threads| {
        let upgrades =
            threads.spawn(|| ["f64", "u64"].repeat(3).iter().for_each(|kind| redescribe(desk, kind)));
        let read = || desk.json("read counter count")["value"].take();
        while !upgrades.is_finished() {
            let reads = [0, 100, 200, 300].map(|ms| {
                thread::sleep(Duration::from_millis(ms / 2));
                threads.spawn(read)
            });
            for value in reads.map(|read| read.join().unwrap()) {
                let count = value.as_u64().unwrap_or_else(|| value.as_f64().unwrap().to_bits());
                assert_eq!(value.is_f64(), count % 2 == 1, "{count} is shown as {value}");
            }
        }
    });
}

/// Bug 144.
#[tokio::test]
async fn a_reply_is_not_decoded_by_a_module_that_may_not_have_given_it() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    redescribe(&site, "u64");
    let resend = site.interrupted_call();
    assert_eq!(site.json(&resend)["value"], 5);

    redescribe(&site, "f64");

    assert_eq!(site.json(&resend)["value"], "0500000000000000");
}

/// Bug 144.
#[tokio::test]
async fn nor_is_it_if_the_cell_was_upgraded_and_put_back_while_the_call_was_under_way() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    redescribe(&site, "u64");
    let resend = site.interrupted_call_and(|| redescribe(&site, "f64"));
    site.json(&resend);

    redescribe(&site, "u64");

    assert_eq!(site.json(&resend)["value"], "0500000000000000");
}

fn borrower() -> Vec<u8> {
    tess_build::build_cell(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/borrower")).unwrap()
}

/// Bug 156. Each older module is the same but for a few bytes of its description.
#[tokio::test]
async fn an_upgrade_is_refused_if_it_changes_a_librarys_item_or_makes_a_set_of_a_list() {
    let (desk, _room, wasm) = (Desk::new(), room().await, borrower());
    let _up = desk.start("up --nodes 1");
    fs::write(desk.path("new.wasm"), &wasm).unwrap();

    let set = r#"{"struct":[["sorted",{"list":"u32"}]]}"#;
    let list = format!("{:1$}", r#"{"list":"u32"}"#, set.len());
    for (name, now, before) in
        [("till", r#""till","value":"u64""#, r#""till","value":"i64""#), ("members", set, &list)]
    {
        let mut old = wasm.clone();
        if let Some(at) = old.windows(now.len()).position(|it| it == now.as_bytes()) {
            old[at..at + now.len()].copy_from_slice(before.as_bytes());
        }
        fs::write(desk.path("old.wasm"), old).unwrap();
        desk.json(&format!("deploy old.wasm --name {name}"));

        desk.expect(&format!("deploy new.wasm --name {name}"), 1, &format!("the value `{name}` was"));
    }
}

/// Bug 159.
#[tokio::test]
async fn a_step_that_names_a_librarys_handler_commits_nothing() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    fs::write(desk.path("till.wasm"), borrower()).unwrap();
    desk.json("deploy till.wasm");

    desk.expect("call till pay", 3, "the handler `paid` is in a library");

    assert_eq!(desk.json(&format!("read till --hex {}", hex::encode("till")))["value"], json!({}));
}

/// Bug 144.
#[tokio::test]
async fn an_upgrade_that_would_misread_calls_under_way_is_refused_unless_they_get_new_names() {
    const PAY: &str = r#"{"kind":"call","name":"pay","args":{"struct":[["to","u64"],["sum","u64"]]},"reply":"u64","refusal":{"enum":[]}}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[PAY]);
    desk.json("deploy bank.wasm");

    let swapped = PAY.replace(r#"["to","u64"],["sum","u64"]"#, r#"["sum","u64"],["to","u64"]"#);
    write(&desk, &[&swapped]);
    desk.expect("deploy bank.wasm", 1, "the argument list of `pay` was {to: u64, sum: u64}");
    write(&desk, &[&PAY.replace(r#""reply":"u64""#, r#""reply":"i64""#)]);
    desk.expect("deploy bank.wasm", 1, "the reply of `pay` was u64");

    write(&desk, &[&swapped.replace("pay", "pay2")]);
    assert_eq!(desk.json("deploy bank.wasm")["action"], "upgraded");
}

/// The first fix for bug 156 let these through.
#[tokio::test]
async fn another_crates_item_of_the_same_name_hides_no_change() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let (signed, wider) = (ACCOUNT.replace("u64", "i64"), SEATS.replace("u16", "u32"));
    for (name, own, old, new_own, new) in [
        ("own", &[ACCOUNT][..], &[ACCOUNT, ACCOUNT][..], &[&*signed][..], [ACCOUNT, &signed]),
        ("copied", &[ACCOUNT], &[ACCOUNT], &[&signed], [ACCOUNT, &signed]),
        ("both-versions", &[], &[ACCOUNT], &[], [ACCOUNT, &signed]),
        ("beside-another", &[SEATS], &[SEATS, ACCOUNT], &[&*wider], [&wider, &signed]),
        ("library", &[], &[ACCOUNT, ACCOUNT], &[], [ACCOUNT, &signed]),
    ] {
        write_with_kept(&desk, own, old);
        desk.json(&format!("deploy bank.wasm --name {name}"));
        write_with_kept(&desk, new_own, &new);
        desk.expect(&format!("deploy bank.wasm --name {name}"), 1, "the value `account` was");
    }
}

/// Bug 144. A call that has forwarded is ended by the answer handler, whatever has become of its method.
#[tokio::test]
async fn nor_may_an_answer_handler_give_another_type_than_its_callers_wait_for() {
    const PAID: &str = r#"{"kind":"answer","name":"paid","args":{"struct":[]},"reply":"u64","refusal":"u8"}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[PAID]);
    desk.json("deploy bank.wasm");

    for (part, was, is) in [("reply", "u64", "i64"), ("refusal", "u8", "i8")] {
        write(&desk, &[&PAID.replace(was, is)]);
        desk.expect("deploy bank.wasm", 1, &format!("the {part} of `paid` was {was}"));
    }
}

/// Bug 144. The callee may be about to answer in the old type.
#[tokio::test]
async fn nor_may_it_take_another_type_than_it_is_about_to_be_given() {
    let (desk, _room, mut wasm) = (Desk::new(), room().await, borrower());
    let _up = desk.start("up --nodes 1");
    fs::write(desk.path("till.wasm"), &wasm).unwrap();
    desk.json("deploy till.wasm");

    let (old, new) = (br#"["Reply","u16"]"#, br#"["Reply","i16"]"#);
    let at = wasm.windows(old.len()).position(|it| it == old).expect("the answer is not described");
    wasm[at..at + old.len()].copy_from_slice(new);
    fs::write(desk.path("till.wasm"), wasm).unwrap();

    desk.expect("deploy till.wasm", 1, "the answer of `counted` was");
}

/// Builds `NAME.wasm` from this source with the SDK.
fn build(desk: &Desk, name: &str, source: &str) {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    fs::create_dir_all(desk.path("cell/src")).unwrap();
    let manifest = format!(
        "[package]\nname = 'typed'\nedition = '2024'\n[dependencies]\ntess-cell.path = '{root}/sdk/cell'\n[workspace]"
    );
    fs::write(desk.path("cell/Cargo.toml"), manifest).unwrap();
    fs::copy(format!("{root}/Cargo.lock"), desk.path("cell/Cargo.lock")).unwrap();
    let head = "#![no_std] extern crate alloc; use alloc::collections::*; use tess_cell::prelude::*;";
    fs::write(desk.path("cell/src/lib.rs"), format!("{head}\n{source}")).unwrap();
    desk.json(&format!("build cell -o {name}.wasm"));
}

/// Makes `NAME.wasm` look as if the SDK of version 8 had built it, by hiding the section that is newer.
fn age(desk: &Desk, name: &str) {
    let path = desk.path(&format!("{name}.wasm"));
    let mut wasm = fs::read(&path).unwrap();
    if let Some(at) = wasm.windows(10).position(|it| it == b"tess.named") {
        wasm[at] = b'l';
    }
    fs::write(path, wasm).unwrap();
}

const SEAT_SET: &str = r#"#[stored] const SEATS: Value<BTreeSet<(u32, u32)>> = Value::new("seats");
    #[call] fn sell(user: u32, seat: u32) { let mut all = SEATS.get().unwrap_or_default(); all.insert((user, seat)); SEATS.set(&all) }"#;

fn seat_map() -> String {
    SEAT_SET.replace("BTreeSet<(u32, u32)>", "BTreeMap<u32, u32>").replace("((user, seat))", "(user, seat)")
}

/// Bug 185.
#[tokio::test]
async fn a_set_of_pairs_may_not_become_a_map() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    build(&desk, "set", SEAT_SET);
    build(&desk, "map", &seat_map());
    desk.json("deploy set.wasm");

    desk.expect("deploy map.wasm --name set", 1, "the value `seats` was {set of:");
}

/// Bug 185. The old module's description does not say which of the two it has.
#[tokio::test]
async fn nor_does_a_map_drop_what_a_module_of_version_8_stored_as_a_set() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    build(&desk, "set", SEAT_SET);
    age(&desk, "set");
    build(&desk, "map", &seat_map());
    desk.json("deploy set.wasm");
    desk.json("call set sell 7 1");
    desk.json("call set sell 7 2");
    desk.json("deploy map.wasm --name set");

    desk.expect("call set sell 8 9", 3, "a stored value has repeated keys");

    assert_eq!(desk.json("read set seats")["value"], json!([[7, 1], [7, 2]]));
}

const WRAPPERS: &str = "#[data] struct Balance(u64); #[data] struct Debt(u64);";

/// Bug 186.
#[tokio::test]
async fn two_types_that_are_encoded_alike_may_not_change_places() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let old = format!(
        r#"{WRAPPERS} #[data] struct From {{ id: u8 }} #[data] struct To {{ id: u8 }}
        #[stored] const ACCOUNT: Value<(Balance, Debt)> = Value::new("account");
        #[stored] const MOVES: Map<u8, (From, To)> = Map::new("moves");
        #[timer] fn due(_sum: Balance) {{}} #[call] fn pay(_paid: Debt) {{}}"#
    );
    build(&desk, "bank", &old);
    desk.json("deploy bank.wasm");

    for (was, is, reason) in [
        ("(Balance, Debt)", "(Debt, Balance)", "the value `account` was ({Balance: u64}, {Debt: u64})"),
        ("(From, To)", "(To, From)", "the map `moves` was"),
        ("_sum: Balance", "_sum: Debt", "the timer `due` was"),
        ("_paid: Debt", "_paid: Balance", "the argument list of `pay` was"),
    ] {
        build(&desk, "bank", &old.replace(was, is));
        desk.expect("deploy bank.wasm", 1, reason);
    }
}

/// Bugs 185 and 186. Clients and the digests of typed calls go by the first description, and upgrades from version 8 by both.
#[tokio::test]
async fn the_released_descriptions_of_maps_and_wrappers_are_as_they_were() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = format!("{WRAPPERS} #[call] fn pay(debts: BTreeMap<u8, Debt>) {{ drop(debts) }}");
    build(&desk, "new", &source);
    let wasm = fs::read(desk.path("new.wasm")).unwrap();

    let list = r#"{"list":{"tuple":["u8","u64"]}}"#;
    for (section, debts) in
        [("interface", list.into()), ("kept", format!(r#"{{"struct":[["sorted",{list}]]}}"#))]
    {
        let line =
            format!(r#"tess.{section}{{"kind":"call","name":"pay","args":{{"struct":[["debts",{debts}]]}},"#);
        assert!(String::from_utf8_lossy(&wasm).contains(&line), "{line}");
    }
    fs::write(desk.path("old.wasm"), wasm).unwrap();
    age(&desk, "old");
    desk.json("deploy old.wasm");
    assert_eq!(desk.json("deploy new.wasm --name old")["action"], "upgraded");
    desk.expect("deploy old.wasm", 1, "an older SDK");
}

/// Bugs 185 and 186. The old module does not say whether it has a map or a set.
#[tokio::test]
async fn a_cell_does_not_go_to_a_module_of_version_8_unless_that_is_forced() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let seats = |kind| format!(r#"{WRAPPERS} #[stored] const SEATS: Value<{kind}> = Value::new("seats");"#);
    build(&desk, "bank", &seats("BTreeSet<(u32, u32)>"));
    desk.json("deploy bank.wasm");

    build(&desk, "bank", &seats("BTreeMap<u32, u32>"));
    age(&desk, "bank");

    desk.expect("deploy bank.wasm", 1, "an older SDK");
    assert_eq!(desk.json("deploy bank.wasm --force")["action"], "upgraded");
}

/// Bug 186, which is open for this case.
#[tokio::test]
#[should_panic(expected = "Upgraded bank")]
async fn nor_may_they_in_the_first_upgrade_from_a_module_of_version_8() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let old =
        format!(r#"{WRAPPERS} #[stored] const ACCOUNT: Value<(Balance, Debt)> = Value::new("account");"#);
    build(&desk, "bank", &old);
    age(&desk, "bank");
    desk.json("deploy bank.wasm");

    build(&desk, "bank", &old.replace("(Balance, Debt)", "(Debt, Balance)"));

    desk.expect("deploy bank.wasm", 1, "the value `account` was");
}

/// Bug 189.
#[tokio::test]
async fn two_stored_items_of_one_name_are_refused_or_else_shown_as_bytes() {
    let (desk, net) = (Desk::new(), Net::of_any_size(Options { nodes: 1, ..options() }).await);
    let float = br#"{"kind":"value","name":"count","value":"f64"}"#;
    let section = [&[0, 15 + float.len() as u8, 14][..], b"tess.interface", float].concat();
    let wasm = [&PROBE[..], &section].concat();
    fs::write(desk.path("bank.wasm"), &wasm).unwrap();
    desk.expect("build bank.wasm -o out.wasm", 1, "two #[stored] items are named `count`");

    let cell = net.install(2, &wasm).await;
    let tess = |line: String| {
        desk.json(&format!("--dir {} {line}", net.cluster.folder().path().display()))["value"].take()
    };
    tess(format!("call {cell} add 5"));

    assert_eq!(tess(format!("read {cell} count")), "0500000000000000");
    assert_eq!(tess(format!("read {cell}"))["count"], "0500000000000000");
}

/// Bug 189.
#[tokio::test]
async fn a_value_and_a_map_of_one_name_are_both_shown() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[ACCOUNT, &SEATS.replace("seats", "account")]);
    desk.json("deploy bank.wasm");

    assert_eq!(desk.json("read bank")["value"], json!({ "account": null, "account/": [] }));
}

/// Bug 188, in a module of an older SDK.
#[tokio::test]
async fn no_call_is_sent_whose_raw_bytes_would_take_the_next_argument() {
    const PAIR: &str = r#"{"kind":"call","name":"pair","args":{"struct":[["a","raw"],["b","raw"]]},"reply":"u8","refusal":"u8"}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[PAIR]);
    desk.json("deploy bank.wasm");

    desk.expect("call bank pair aabb ccddee", 1, "would take the bytes that follow it");
}

/// A `tess call` of `pay(OLD)` is held up while the method is renamed, and then gets its name back as `pay(NEW)`. It pays a balance of 490.
async fn pay_after_the_name_has_come_back(old: &str, new: &str, args: &str) {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    let source = |method: &str, parameters: &str| {
        format!(
            r#"{WRAPPERS} #[stored] const DEBT: Value<u64> = Value::new("debt");
            #[call] fn {method}({parameters}) {{ DEBT.set(&debt.0) }}"#
        )
    };
    for (name, method, parameters) in [("v1", "pay", old), ("v2", "pay2", new), ("v3", "pay", new)] {
        build(&site, name, &source(method, parameters));
    }
    site.json("deploy v1.wasm --name bank");

    site.json("suspend 1");
    let client = fs::read_dir(site.path(".tess/client")).unwrap().flatten().find(|it| it.path().is_dir());
    let calls = client.unwrap().path().join("calls");
    let mut call = site.command(&format!("call bank pay {args}")).stderr(Stdio::piped()).spawn().unwrap();
    while fs::read_dir(&calls).map_or(0, Iterator::count) == 0 {
        assert!(call.try_wait().unwrap().is_none(), "it ended before its call was kept");
        thread::sleep(Duration::from_millis(20));
    }
    signal(&call, "INT");
    let said = String::from_utf8(call.wait_with_output().unwrap().stderr).unwrap();
    site.json("resume 1");
    site.json("deploy v2.wasm --name bank");
    let (code, refusal) = site.run("deploy v3.wasm --name bank");
    assert!(code == 1 && refusal.contains("the argument list of `pay` was"), "{refusal}");
    site.json("deploy v3.wasm --name bank --force");

    let (code, said) = site.run(&said[said.find("resend ").unwrap()..][.."resend ".len() + 16]);

    assert_ne!(site.json("read bank debt")["value"], 490, "the balance was stored as a debt");
    assert_eq!(code, 3, "{said}");
}

/// Bug 144.
#[tokio::test]
async fn a_typed_call_is_not_misread_by_a_method_that_gets_its_name_back() {
    pay_after_the_name_has_come_back(
        "_balance: Balance, debt: Debt",
        "debt: Debt, _balance: Balance",
        "490 0",
    )
    .await;
}

/// Bug 144.
#[tokio::test]
async fn nor_is_it_if_only_the_names_of_its_types_have_changed_places() {
    pay_after_the_name_has_come_back("(_, debt): (Balance, Debt)", "(debt, _): (Debt, Balance)", "[490,0]")
        .await;
}

/// Bug 144. Calls from other cells and from older clients name no type.
#[tokio::test]
async fn a_method_may_not_get_its_name_back_with_other_types() {
    const PAY: &str = r#"{"kind":"call","name":"pay","args":{"struct":[["to","u64"],["sum","u64"]]},"reply":"u64","refusal":"u8"}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let swapped = PAY.replace(r#"["to","u64"],["sum","u64"]"#, r#"["sum","u64"],["to","u64"]"#);
    for line in [PAY, &swapped.replace("pay", "pay2")] {
        write(&desk, &[line]);
        desk.json("deploy bank.wasm");
    }

    write(&desk, &[&swapped]);

    desk.expect("deploy bank.wasm", 1, "the argument list of `pay` was");
    write(&desk, &[PAY]);
    desk.json("deploy bank.wasm");
}

/// Bug 144. Only one of the two cells has ever had the method.
#[tokio::test]
async fn nor_may_it_in_another_cell_that_is_upgraded_with_the_named_one() {
    const PAY: &str = r#"{"kind":"call","name":"pay","args":"u64","reply":"u64","refusal":"u8"}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[PAY]);
    desk.json("deploy bank.wasm --name older");
    write(&desk, &[&PAY.replace("pay", "pay2")]);
    for name in ["older", "newer"] {
        desk.json(&format!("deploy bank.wasm --name {name}"));
    }

    write(&desk, &[&PAY.replace("u64", "i64")]);

    desk.expect("deploy bank.wasm --name newer --all", 1, "the argument list of `pay` was");
    assert_eq!(desk.json("deploy bank.wasm --name newer")["action"], "upgraded");
}

/// Has a cell of a tenant whose storage is full leave a module with `pay`, with these options, and then brings `pay` back with other types.
async fn come_back_after_an_upgrade_without_room(options: &str) {
    const PAY: &str = r#"{"kind":"call","name":"pay","args":"u64","reply":"u64","refusal":"u8"}"#;
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    write(&desk, &[PAY]);
    desk.json("deploy bank.wasm");
    write(&desk, &[&PAY.replace("pay", "pay2")]);
    desk.json("deploy bank.wasm --name other");
    desk.json("admit 1 --storage-mib 0");
    desk.run(&format!("deploy bank.wasm {options}"));
    desk.json("admit 1 --storage-mib 9");
    desk.json("deploy bank.wasm");

    write(&desk, &[&PAY.replace("u64", "i64")]);

    desk.expect("deploy bank.wasm", 1, "the argument list of `pay` was");
}

/// Bug 144.
#[tokio::test]
async fn nor_may_it_after_an_upgrade_that_had_no_room_to_note_the_old_module() {
    come_back_after_an_upgrade_without_room("").await;
}

/// Bug 144, which is open for this case. Version 8 noted no module that a cell left, and nor does this forced upgrade.
#[tokio::test]
#[should_panic(expected = "Upgraded bank")]
async fn nor_may_it_if_nothing_says_that_the_cell_has_had_it() {
    come_back_after_an_upgrade_without_room("--force").await;
}

/// Bug 189.
#[tokio::test]
async fn a_stored_item_may_not_get_a_namesake_of_another_type_in_a_library() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let signed = ACCOUNT.replace("u64", "i64");

    write_with_kept(&desk, &[ACCOUNT], &[ACCOUNT, &signed]);

    desk.expect("deploy bank.wasm", 1, "each have a #[stored] item named `account`");
    desk.json("deploy bank.wasm --force");
    write_with_kept(&desk, &[ACCOUNT, SEATS], &[ACCOUNT, &signed, SEATS]);
    assert_eq!(desk.json("deploy bank.wasm")["action"], "upgraded");
    let (rows, wider) =
        (SEATS.replace("seats", "rows"), SEATS.replace("seats", "rows").replace("u16", "u32"));
    write_with_kept(&desk, &[ACCOUNT, SEATS, &rows], &[ACCOUNT, &signed, SEATS, &rows, &wider]);
    desk.expect("deploy bank.wasm", 1, "each have a #[stored] item named `rows`");
}

/// Bug 206. A library's items are not in the interface either.
#[tokio::test]
async fn a_read_of_everything_shows_the_entries_that_the_interface_does_not_describe() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    site.add(5);
    assert_eq!(site.json("read counter")["value"].get("(not described)"), None);
    write(&site, &[SEATS]);
    site.json("deploy bank.wasm --name counter --force");

    let shown = site.json("read counter")["value"].take();

    assert_eq!(
        shown,
        json!({ "seats": [], "(not described)": { hex::encode("count"): "0500000000000000" } })
    );
}
