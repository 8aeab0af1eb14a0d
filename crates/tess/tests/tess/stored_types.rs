//! Upgrades that change the types of what a cell has written.

use std::time::Duration;
use std::{fs, thread};

use probe::{Op, script};
use tess_cluster::Options;

use crate::desk::Desk;
use crate::net::{PROBE, room};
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
    tess_build::build_cell(concat!(env!("CARGO_MANIFEST_DIR"), "/../execution/tests/cells/borrower")).unwrap()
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

    assert_eq!(
        desk.json(&format!("read till --hex {}", hex::encode("till")))["value"],
        serde_json::json!({})
    );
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
