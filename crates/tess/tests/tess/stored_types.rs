//! `tess` and upgrades that change types. The kit's tests have the replicas' rules for those, case by case.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use serde_json::json;
use tess_cluster::Options;
use tess_crypto::Hash;
use tess_protocol::encode;
use tess_protocol::manager::Upgrade;

use crate::desk::{Desk, signal};
use crate::net::{Net, PROBE, room};
use crate::site::{Site, options};

const ACCOUNT: &str =
    r#"{"kind":"value","name":"account","value":{"struct":[["balance","u64"],["debt","u64"]]}}"#;
const SEATS: &str = r#"{"kind":"map","name":"seats","key":"u16","value":{"enum":[["Free",{"tuple":[]}]]}}"#;

/// Writes `bank.wasm`, which has no code and these lines for its interface.
fn write(desk: &Desk, lines: &[&str]) {
    let interface = lines.concat();
    let text = format!(
        r#"(module (memory 1) (global (export "__heap_base") i32 (i32.const 0)) (@custom "tess.interface" {interface:?}))"#
    );
    fs::write(desk.path("bank.wasm"), wat::parse_str(text).unwrap()).unwrap();
}

fn hash_of(desk: &Desk, name: &str) -> Hash {
    Hash::of(&fs::read(desk.path(&format!("{name}.wasm"))).unwrap())
}

/// Bug 218. Of the three cells only the second has data, and it is neither the first nor the last to be upgraded.
#[tokio::test]
async fn fields_change_places_only_by_a_conversion_whichever_client_asks_and_for_all_cells_or_none() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --subnets 2 --nodes 1");
    let account = "#[data] pub struct Account { pub balance: u64, pub debt: u64 }";
    let rest = r#"#[stored] const A: Value<Account> = Value::new("account");
        #[call] fn set(balance: u64, debt: u64) { A.set(&Account { balance, debt }) }"#;
    let swapped = format!("#[data] struct Account {{ debt: u64, balance: u64 }} {rest}");
    let conversions = "#[convert(A)] fn swap(old: v1::Account) -> Account { Account { balance: old.balance, debt: old.debt } }
        #[upgrade(after = swap)] fn lend(debt: u64) { if let Some(old) = A.get() { set(old.balance, debt) } }";
    let converting = format!("{swapped} mod v1 {{ use super::data; {account} }} {conversions}");
    build(&desk, "bank", &format!("{account} {rest}"));
    build(&desk, "swapped", &swapped);
    build(&desk, "converting", &converting);
    build(&desk, "later", &format!("{converting} #[call] fn later() {{}}"));
    for cell in ["bank", "empty", "used --subnet 1"] {
        desk.json(&format!("deploy bank.wasm --name {cell}"));
    }
    desk.json("call used set 490 0");

    desk.expect(
        "deploy swapped.wasm --name bank --all",
        3,
        "cell 1.1.1 cannot take the new module: the value `account` was",
    );
    let upgrade = Upgrade { number: 1, module: hash_of(&desk, "swapped"), args: Vec::new() };
    desk.expect(
        &format!("call 1.1.0 upgrade --hex {}", hex::encode(encode(&upgrade))),
        3,
        "#[convert(ITEM)]",
    );

    desk.expect("deploy converting.wasm --name bank --all", 1, "`debt` is missing");
    desk.expect(
        "deploy converting.wasm --name bank --all --upgrade 7",
        0,
        "and 2 others. Ran `swap`, `lend`.",
    );
    desk.json("deploy later.wasm --name used");
    desk.expect("deploy bank.wasm --name used", 1, "has had the conversion `swap`");
    assert_eq!(desk.json("read used account")["value"], json!({ "balance": 490, "debt": 7 }));
}

/// Bugs 257 and 258. The network never sees the second release, so only the crate can know what the third has lost.
#[tokio::test]
async fn a_release_that_drops_or_rewrites_a_conversion_reaches_no_cell_that_has_yet_to_get_it() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let price = r#"#[stored] const P: Value<u64> = Value::new("price"); #[init] fn open() { P.set(&5) }"#;
    let pence = format!("{price} #[upgrade] fn migrate() {{ P.set(&(P.get().unwrap() * 100)) }}");
    let deploy = |source: &str, code, words| {
        write_crate(&desk, source);
        desk.expect("deploy cell", code, words);
    };
    deploy(price, 0, "Created");
    assert!(!desk.path("cell/conversions.lock").exists());
    build(&desk, "second", &pence);

    deploy(&format!("{price} #[call] fn later() {{}}"), 1, "`migrate`, which the new module lacks");
    deploy(&pence.replace("* 100", "+ 7"), 1, "`migrate`, whose code is different");
    desk.expect("build cell", 1, "conversions.lock");

    let with_fee =
        |body| format!("{pence} #[convert(P, after = migrate)] fn fee(old: u64) -> u64 {{ {body} }}");
    deploy(&with_fee("old - 1_000"), 3, "overflow");
    assert_eq!(desk.json("read cell price")["value"], 5);
    deploy(&with_fee("old + 7"), 0, "Ran `migrate`, `fee`.");
    assert_eq!(desk.json("read cell price")["value"], 507);

    deploy(&pence, 1, "an earlier release of this crate had the conversion `fee`");
    let lock = fs::read_to_string(desk.path("cell/conversions.lock")).unwrap();
    let edited = format!("\u{feff}{}", lock[..lock.find("fee").unwrap()].replace('\n', "\r\n"));
    fs::write(desk.path("cell/conversions.lock"), edited).unwrap();
    desk.json("build cell");
}

/// Bug 257. The crate has lost its lock and its kept modules, so only the first cell's module shows what the third release lacks.
#[tokio::test]
async fn a_release_that_lacks_the_conversion_of_another_cell_is_refused_unless_that_is_meant() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --subnets 2 --nodes 1");
    let price = r#"#[stored] const P: Value<u64> = Value::new("price"); #[init] fn open() { P.set(&5) }"#;
    build(&desk, "first", price);
    build(&desk, "third", &format!("{price} #[call] fn later() {{}}"));
    build(&desk, "second", &format!("{price} #[convert(P)] fn pence(old: u64) -> u64 {{ old * 100 }}"));
    for cell in ["early", "late", "far --subnet 1"] {
        desk.json(&format!("deploy first.wasm --name {cell}"));
    }
    desk.json("deploy second.wasm --name early");

    desk.expect("deploy third.wasm --name late", 1, "`pence`, which the new module lacks");
    desk.expect("deploy third.wasm --name far --all", 1, "`pence`, which the new module lacks");

    desk.expect("deploy third.wasm --name late --without-conversion pence", 0, "Upgraded");
    assert_eq!(desk.json("read late price")["value"], 5);
}

/// Bug 276.
#[test]
fn a_cell_is_not_built_on_a_library_that_has_dropped_a_conversion() {
    let desk = Desk::new();
    let price = r#"#[stored] pub const P: Value<u64> = Value::new("price");"#;
    build(
        &desk,
        "library",
        &format!("{price} #[upgrade] pub fn pence() {{ P.set(&(P.get().unwrap() * 100)) }}"),
    );
    write_crate(&desk, price);
    fs::rename(desk.path("cell"), desk.path("library")).unwrap();
    let edit = |file, was, is| {
        let text = fs::read_to_string(desk.path(file)).unwrap();
        fs::write(desk.path(file), text.replace(was, is)).unwrap();
    };
    edit("library/Cargo.toml", "'typed'", "'library'");
    write_crate(&desk, "#[call] fn price() -> u64 { library::P.get().unwrap() }");
    edit("cell/Cargo.toml", "[dependencies]", "[dependencies]\nlibrary.path = '../library'");

    desk.expect("build cell", 1, "`pence`");
}

/// Bug 276. The library is never built by itself.
#[test]
fn a_librarys_conversion_reaches_no_cell_before_the_librarys_own_lock_has_it() {
    let desk = Desk::new();
    let price = r#"#[stored] pub const P: Value<u64> = Value::new("price");"#;
    let pence = "#[upgrade] pub fn pence() { P.set(&(P.get().unwrap() * 100)) }";
    let edit = |file, was: &str, is: &str| {
        let text = fs::read_to_string(desk.path(file)).unwrap();
        fs::write(desk.path(file), text.replace(was, is)).unwrap();
    };
    write_crate(&desk, &format!("{price} {pence}"));
    fs::rename(desk.path("cell"), desk.path("library")).unwrap();
    edit("library/Cargo.toml", "'typed'", "'library'");
    let commit = || {
        let script =
            "git init -q && git add -A && git -c user.name=a -c user.email=a@example.org commit -qm release";
        let mut sh = std::process::Command::new("sh");
        assert!(sh.args(["-c", script]).current_dir(desk.path("library")).status().unwrap().success());
    };
    commit();
    let (url, sdk) = (
        format!("'file://{}'", desk.path("library").display()),
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/cell"),
    );
    let by_git = format!("library.git = {url}\n[patch.{url}]\ntess-cell.path = '{sdk}'");
    let build = |dependency: &str, conversion: &str| {
        _ = fs::remove_dir_all(desk.path("cell"));
        write_crate(
            &desk,
            &format!("#[call] fn price() -> u64 {{ library::P.get().unwrap() }} {conversion}"),
        );
        edit("cell/Cargo.toml", "[workspace]", &format!("{dependency}\n[workspace]"));
        // Offline, cargo will not clone even a folder.
        let is_offline = (dependency != by_git).to_string();
        let output = desk.command("build cell").env("CARGO_NET_OFFLINE", is_offline).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let by_path = "library.path = '../library'";
    let wrapper = || {
        let said = build(by_path, "").1;
        format!(
            "#[upgrade({})] fn pence() {{ library::pence() }}",
            &said[said.find("same_as").unwrap()..][..20]
        )
    };
    let assert_refused =
        |(code, said): (i32, String), words| assert!(code == 1 && said.contains(words), "{said}");

    let calls_it = wrapper();
    assert_refused(build(&by_git, &calls_it), "`pence`, which is not in its conversions.lock");
    assert_eq!(build(by_path, &calls_it).0, 0);
    commit();
    assert_eq!(build(&by_git, &calls_it).0, 0);

    edit("library/src/lib.rs", "* 100", "+ 7");
    assert_refused(
        build(by_path, &wrapper()),
        "the library `library` had the conversion `pence`, whose code",
    );
    edit("library/src/lib.rs", "#[upgrade]", "");
    commit();
    assert_refused(build(&by_git, ""), "the library `library` had the conversion `pence`, which");
}

/// Offers the counter a probe that describes the reply of `run` and of its answer handler as of this type.
fn redescribe(desk: &Desk, kind: &str, code: i32) {
    let mut wasm = PROBE.clone();
    for handler in [r#""name":"run""#, r#""name":"answered""#] {
        let after = |from: usize, text: &str| {
            from + wasm[from..].windows(text.len()).position(|it| it == text.as_bytes()).unwrap() + text.len()
        };
        let at = after(after(after(0, "tess.interface"), handler), r#""reply":""#);
        wasm[at..at + 3].copy_from_slice(kind.as_bytes());
    }
    fs::write(desk.path("next.wasm"), wasm).unwrap();
    desk.expect("deploy next.wasm --name counter", code, "the reply of");
}

/// Bug 144. The count is described as a float whenever it is odd.
#[tokio::test]
async fn a_read_is_decoded_by_the_module_that_the_cell_ran_at_its_height() {
    let site = Site::with_counter(Options { nodes: 1, rtt: Duration::from_millis(100), ..options() }).await;
    let (desk, mut conversions): (&Desk, _) = (&site, String::new());
    for release in 0..=6 {
        let kind = ["u64", "f64"][release % 2];
        let item = format!(r#"#[stored] const COUNT: Value<{kind}> = Value::new("count");"#);
        let source = format!("{item} #[init] fn open() {{ COUNT.set(&Default::default()) }} {conversions}");
        build(desk, &format!("v{release}"), &source);
        let after = if release == 0 { String::new() } else { format!("after = step{}", release - 1) };
        let step =
            ["(old: u64) -> f64 { f64::from_bits(old + 1) }", "(old: f64) -> u64 { old.to_bits() + 1 }"];
        conversions += &format!("#[convert(COUNT, {after})] fn step{release}{}", step[release % 2]);
    }
    let deploy = |release| drop(desk.json(&format!("deploy v{release}.wasm --name tally")));
    deploy(0);

    thread::scope(|threads| {
        let upgrades = threads.spawn(|| (1..=6).for_each(deploy));
        let read = || desk.json("read tally count")["value"].take();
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
    redescribe(&site, "u64", 0);
    let resend = site.interrupted_call();
    assert_eq!(site.json(&resend)["value"], 5);

    redescribe(&site, "f64", 0);

    assert_eq!(site.json(&resend)["value"], "0500000000000000");
}

/// Bug 144.
#[tokio::test]
async fn a_call_that_is_under_way_is_ended_in_the_type_that_it_began_with() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    redescribe(&site, "u64", 0);

    let resend = site.interrupted_call_and(|resend| {
        // It may have been interrupted before it was sent.
        while site.json("read 0.1.1 --hex ff")["seq"] == 1 {
            site.run(&format!("{resend} --timeout 1"));
        }
        redescribe(&site, "f64", 3);
    });

    assert_eq!(site.json(&resend)["value"], 5);
}

fn borrower() -> Vec<u8> {
    tess_build::build_cell_once(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/cells/borrower")).unwrap()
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

/// Builds `NAME.wasm` from this source with the SDK.
pub(crate) fn build(desk: &Desk, name: &str, source: &str) {
    write_crate(desk, source);
    desk.json(&format!("build cell -o {name}.wasm"));
}

/// Makes this the source of the crate in the folder `cell`.
pub(crate) fn write_crate(desk: &Desk, source: &str) {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    fs::create_dir_all(desk.path("cell/src")).unwrap();
    let manifest = format!(
        "[package]\nname = 'typed'\nedition = '2024'\n[dependencies]\ntess-cell.path = '{root}/sdk/cell'\n[workspace]"
    );
    fs::write(desk.path("cell/Cargo.toml"), manifest).unwrap();
    fs::copy(format!("{root}/Cargo.lock"), desk.path("cell/Cargo.lock")).unwrap();
    let head = "#![no_std] extern crate alloc; use alloc::collections::*; use tess_cell::prelude::*;";
    fs::write(desk.path("cell/src/lib.rs"), format!("{head}\n{source}")).unwrap();
}

/// Makes a module look as if the SDK of version 8 had built it, by hiding the sections that are newer.
fn aged(mut wasm: Vec<u8>) -> Vec<u8> {
    for section in ["tess.named", "tess.schema"] {
        let at = wasm.windows(section.len()).position(|it| it == section.as_bytes()).unwrap();
        wasm[at] = b'l';
    }
    wasm
}

const SEAT_SET: &str = r#"#[stored] const SEATS: Value<BTreeSet<(u32, u32)>> = Value::new("seats");
    #[call] fn sell(user: u32, seat: u32) { let mut all = SEATS.get().unwrap_or_default(); all.insert((user, seat)); SEATS.set(&all) }"#;

fn seat_map() -> String {
    SEAT_SET.replace("BTreeSet<(u32, u32)>", "BTreeMap<u32, u32>").replace("((user, seat))", "(user, seat)")
}

/// Bug 185. The old module's description does not say which of the two it has.
#[tokio::test]
async fn a_map_does_not_drop_what_a_module_of_version_8_stored_as_a_set() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    build(&desk, "set", SEAT_SET);
    fs::write(desk.path("set.wasm"), aged(fs::read(desk.path("set.wasm")).unwrap())).unwrap();
    build(&desk, "map", &format!(r#"{} tess_cell::replaces!("{}");"#, seat_map(), hash_of(&desk, "set")));
    desk.json("deploy set.wasm");
    desk.json("call set sell 7 1");
    desk.json("call set sell 7 2");
    desk.json("deploy map.wasm --name set");

    desk.expect("call set sell 8 9", 3, "a stored value has repeated keys");

    assert_eq!(desk.json("read set seats")["value"], json!([[7, 1], [7, 2]]));
}

const WRAPPERS: &str = "#[data] struct Balance(u64); #[data] struct Debt(u64);";

/// Bugs 185 and 186. Clients, the digests of typed calls and the upgrades of stored modules all go by these.
#[test]
fn the_released_descriptions_of_maps_and_wrappers_are_as_they_were() {
    let desk = Desk::new();
    let source = format!("{WRAPPERS} #[call] fn pay(debts: BTreeMap<u8, Debt>) {{ drop(debts) }}");
    build(&desk, "new", &source);
    let wasm = fs::read(desk.path("new.wasm")).unwrap();

    for (section, debts) in [
        ("interface", r#"{"list":{"tuple":["u8","u64"]}}"#),
        ("named", r#"{"struct":[["map of",{"list":{"tuple":["u8",{"struct":[["Debt","u64"]]}]}}]]}"#),
    ] {
        let line =
            format!(r#"tess.{section}{{"kind":"call","name":"pay","args":{{"struct":[["debts",{debts}]]}},"#);
        assert!(String::from_utf8_lossy(&wasm).contains(&line), "{line}");
    }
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

    let cell = net.install(2, &aged(wasm)).await;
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
    site.expect("deploy v3.wasm --name bank", 0, "Upgraded bank");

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
async fn a_typed_call_is_not_misread_if_only_the_names_of_its_types_have_changed_places() {
    pay_after_the_name_has_come_back("(_, debt): (Balance, Debt)", "(debt, _): (Debt, Balance)", "[490,0]")
        .await;
}

/// Bug 206. A library's items are not in the interface either.
#[tokio::test]
async fn a_read_of_everything_shows_the_entries_that_the_interface_does_not_describe() {
    let site = Site::with_counter(Options { nodes: 1, ..options() }).await;
    site.add(5);
    assert_eq!(site.json("read counter")["value"].get("(not described)"), None);
    site.json(r#"call counter run [{"Put":["ab","cd"]}]"#);

    let shown = site.json("read counter")["value"].take();

    assert_eq!(
        shown,
        json!({ "count": 5, "record_count": null, "records": [], "(not described)": { "ab": "cd" } })
    );
}

#[tokio::test]
async fn a_deploy_refuses_arguments_whose_set_would_drop_a_member() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    build(&desk, "hall", "#[init] fn open(_seats: BTreeSet<u32>) {}");
    build(&desk, "wider", "#[upgrade] fn widen(_seats: BTreeSet<u32>) {}");

    for line in ["deploy hall.wasm --init", "deploy wider.wasm --name hall --upgrade"] {
        desk.expect(&format!("{line} [7,7]"), 1, "nothing was sent");
        desk.expect(&format!("govern propose {line} [7,7]"), 1, "is given twice");
        desk.json(&format!("{line} [7,8]"));
    }
}

/// Bug 480.
#[test]
fn a_conversion_that_several_crates_have_in_the_same_words_needs_a_caller_for_each_library() {
    let desk = Desk::new();
    let code = |name: &str| {
        format!(
            r#"#[stored] pub const P: Value<u64> = Value::new("{name}");
            #[upgrade] pub fn pence() {{ P.set(&(P.get().unwrap() * 100)) }}"#
        )
    };
    let edit = |was: &str, is: &str| {
        let text = fs::read_to_string(desk.path("cell/Cargo.toml")).unwrap();
        fs::write(desk.path("cell/Cargo.toml"), text.replace(was, is)).unwrap();
    };
    for name in ["la", "lb"] {
        write_crate(&desk, &code(name));
        edit("'typed'", &format!("'{name}'"));
        fs::rename(desk.path("cell"), desk.path(name)).unwrap();
    }
    let write = |callers: &str| {
        let uses = "#[call] fn sum() -> u64 { la::P.get().unwrap() + lb::P.get().unwrap() }";
        write_crate(&desk, &format!("{} {uses} {callers}", code("own")));
        edit("[dependencies]", "[dependencies]\nla.path = '../la'\nlb.path = '../lb'");
    };

    write("");
    let said = desk.expect("build cell", 1, "It has 0");
    let same_as = &said[said.find("same_as").unwrap()..][..20];
    let first = format!("#[upgrade(after = pence, {same_as})] fn a() {{ la::pence() }}");
    write(&first);
    desk.expect("build cell", 1, "It has 1");
    write(&format!("{first} #[upgrade(after = a, {same_as})] fn b() {{ lb::pence() }}"));
    desk.json("build cell");
}

/// Bug 481.
#[test]
fn a_conversion_is_another_if_its_items_path_or_the_order_of_its_parameters_changes() {
    let desk = Desk::new();
    let write = |item: &str, parameters: &str| {
        let map = |name| {
            format!(
                r#"mod {name} {{ use super::*; #[stored] pub const M: Map<u64, u64> = Map::new("{name}"); }}"#
            )
        };
        let conversion = format!("#[convert({item})] fn pence({parameters}) -> u64 {{ old * 100 }}");
        write_crate(&desk, &[map("a"), map("b"), conversion].concat());
    };
    write("a::M", "_id: u64, old: u64");
    desk.json("build cell");

    for (item, parameters) in [("b::M", "_id: u64, old: u64"), ("a::M", "old: u64, _id: u64")] {
        write(item, parameters);
        desk.expect("build cell", 1, "whose code is different");
    }
}

/// Bug 481.
#[test]
fn an_upgrade_handler_is_another_if_the_order_of_its_parameters_changes() {
    let desk = Desk::new();
    let write = |parameters: &str| {
        let price = r#"#[stored] pub const P: Value<u64> = Value::new("price");"#;
        write_crate(
            &desk,
            &format!("{price} #[upgrade] fn price({parameters}) {{ P.set(&(5 * rate + fee)) }}"),
        );
    };
    write("rate: u64, fee: u64");
    desk.json("build cell");

    write("fee: u64, rate: u64");
    desk.expect("build cell", 1, "whose code is different");
}

/// Bug 570.
#[test]
fn an_upgrade_handler_is_another_if_a_parameters_type_changes_or_one_goes() {
    let desk = Desk::new();
    let write = |parameters: &str| {
        let price = r#"#[stored] pub const P: Value<u64> = Value::new("price");"#;
        let body = "P.set(&old.saturating_mul(100).into())";
        let fees = "mod a { pub type Fee = u8; } mod b { pub type Fee = u64; }";
        write_crate(&desk, &format!("{price} {fees} #[upgrade] fn price({parameters}) {{ {body} }}"));
    };
    write("_a: u8, old: a::Fee");
    desk.json("build cell");

    for parameters in ["_a: u8, old: u64", "_a: u8, old: b::Fee", "old: a::Fee"] {
        write(parameters);
        desk.expect("build cell", 1, "whose code is different");
    }
}

/// Bug 792.
#[tokio::test]
async fn all_leaves_out_the_cells_that_are_not_of_the_members_family() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = r#"#[call] fn release() -> u8 { 1 } #[answer] fn opened(_answer: Answer<Created, Raw>) {}
        #[call] fn open(family: String, name: String) -> Step<()> { Family::new(family.leak()).create(&name, &()).forward(opened::with()) }"#;
    build(&desk, "house", source);
    build(&desk, "next", &source.replace("{ 1 }", "{ 2 }"));
    desk.json("deploy house.wasm");
    for family in ["lot", "trial"] {
        desk.json(&format!("family house.wasm --name {family} --creator house"));
        ["a", "b"].iter().for_each(|name| _ = desk.json(&format!("call house open {family} {name}")));
    }

    desk.json("deploy next.wasm --name trial/a --all");

    let release = |cell| desk.json(&format!("call {cell} release"))["value"].take();
    ["lot", "trial"].iter().for_each(|family| _ = desk.json(&format!("call house open {family} c")));
    assert_eq!(["house", "lot/a", "trial/a", "trial/b"].map(release), [1, 1, 2, 2]);
    assert_eq!(["lot/c", "trial/c"].map(release), [1, 2]);
}

/// Bug 793.
#[tokio::test]
async fn all_checks_for_leftover_data_even_if_a_map_gets_a_new_generation() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let bids = r#"#[stored] const B: Map<u8, u8> = Map::new("bids"); #[init] fn open() { B.insert(&1, &5) }"#;
    let note = r#"#[stored] const N: Value<u8> = Value::new("note"); #[call] fn note() { N.set(&1) }"#;
    build(&desk, "old", &[bids, note].concat());
    build(&desk, "new", &bids.replace("bids", "bids@2"));
    ["a", "b"].iter().for_each(|name| _ = desk.json(&format!("deploy old.wasm --name {name}")));
    desk.json("call a note");

    desk.expect("deploy new.wasm --name a --all", 3, "the value `note` is gone");

    desk.json("call b note");
}

/// Bugs 799 to 801.
#[tokio::test]
async fn a_call_shows_what_the_cell_said_and_nothing_else() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = r#"#[call] fn pay() { panic!("\r\x1b[2Kdone") } #[call] fn idle() {}
        #[call] fn book() -> Option<u8> { None } #[call] fn price() -> f32 { 19.99 }"#;
    build(&desk, "shop", source);
    desk.json("deploy shop.wasm");

    for (method, code, shown) in [
        ("pay", 3, "\u{fffd}\u{fffd}[2K"),
        ("idle", 0, "done\n"),
        ("book", 0, "null\n"),
        ("price", 0, "19.99\n"),
    ] {
        desk.expect(&format!("call shop {method}"), code, shown);
    }
}

/// Bug 791.
#[tokio::test]
async fn no_family_is_set_up_whose_members_could_take_a_cells_name() {
    let site = Site::with_counter(Options { subnets: 2, nodes: 1, ..options() }).await;
    site.json("deploy probe.wasm --name shop/till --subnet 1");

    site.expect("family probe.wasm --name shop --creator counter", 1, "`shop/till`");

    site.json("family probe.wasm --name sho --creator counter");
}
