//! Upgrades that change the types of what a cell has written.

use std::fs;

use crate::desk::Desk;
use crate::net::room;

const ACCOUNT: &str =
    r#"{"kind":"value","name":"account","value":{"struct":[["balance","u64"],["debt","u64"]]}}"#;
const SEATS: &str = r#"{"kind":"map","name":"seats","key":"u16","value":{"enum":[["Free",{"tuple":[]}]]}}"#;
const TIMER: &str = r#"{"kind":"timer","name":"due","args":{"struct":[["n","u64"]]},"reply":{"tuple":[]},"refusal":{"enum":[]}}"#;
const UPGRADE: &str =
    r#"{"kind":"upgrade","name":"convert","args":{"struct":[]},"reply":{"tuple":[]},"refusal":{"enum":[]}}"#;

/// Writes `bank.wasm`, which has no code and these lines for its interface.
fn write(desk: &Desk, lines: &[&str]) {
    let interface = lines.concat();
    let text = format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 0)) (@custom "tess.interface" {interface:?}))"#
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
