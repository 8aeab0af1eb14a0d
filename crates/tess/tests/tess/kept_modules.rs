//! A conversion runs only from the module that first released it, and a second deploy never undoes what its owner did meanwhile.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;
use tess_crypto::Hash;

use crate::desk::Desk;
use crate::net::room;
use crate::site::Leashed;
use crate::stored_types::{build, write_crate};

pub(crate) const POUNDS: &str =
    r#"#[stored] const P: Value<u64> = Value::new("price"); #[init] fn open() { P.set(&5) }"#;
const MILS: &str = "#[convert(P, after = pence)] fn mils(old: u64) -> u64 { old * 10 }";
pub(crate) const LOCK: &str = "cell/conversions.lock";

pub(crate) fn pence(rate: u64) -> String {
    format!("{POUNDS} const RATE: u64 = {rate}; #[convert(P)] fn pence(old: u64) -> u64 {{ old * RATE }}")
}

#[track_caller]
pub(crate) fn deploy(desk: &Desk, source: &str, name: &str, code: i32, words: &str) -> String {
    write_crate(desk, source);
    desk.expect(&format!("deploy cell --name {name}"), code, words)
}

pub(crate) fn price(desk: &Desk, name: &str) -> Value {
    desk.json(&format!("read {name} price"))["value"].take()
}

fn edit(desk: &Desk, file: &str, was: &str, is: &str) {
    let text = fs::read_to_string(desk.path(file)).unwrap();
    assert!(text.contains(was), "{text}");
    fs::write(desk.path(file), text.replace(was, is)).unwrap();
}

/// Makes the lock the one line that a refusal has offered for releasing a conversion again.
fn renew(desk: &Desk, refusal: &str) {
    fs::write(desk.path(LOCK), refusal.split('`').find(|it| it.ends_with(" new")).unwrap()).unwrap();
}

/// Adds the word to every line of the lock.
pub(crate) fn mark_lines(desk: &Desk, word: &str) {
    let lock = fs::read_to_string(desk.path(LOCK)).unwrap_or_default();
    fs::write(desk.path(LOCK), lock.replace('\n', &format!(" {word}\n"))).unwrap();
}

/// Bugs 660, 783 and 784.
#[tokio::test]
async fn a_cell_that_skips_a_release_gets_its_conversion_unedited_from_a_crate_a_file_or_an_order() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let names = ["by-order", "by-crate", "by-file", "with-it"];
    names.iter().for_each(|name| _ = deploy(&desk, POUNDS, name, 0, "Created"));
    build(&desk, "second", &pence(100));

    deploy(&desk, &(pence(1_000) + MILS), "by-crate", 3, "`pence` gives another result");
    mark_lines(&desk, "kept");
    deploy(&desk, &(pence(1_000) + MILS), "by-crate", 0, "Ran `pence`, `mils`.");
    for line in
        ["govern propose deploy cell --name by-order", "govern sign order.json", "govern submit order.json"]
    {
        desk.expect(line, 0, "");
    }
    desk.json("build cell -o third.wasm");
    fs::remove_dir_all(desk.path("cell")).unwrap();
    desk.expect("deploy third.wasm --name by-file --all", 0, "and 1 other.");

    assert_eq!(names.map(|name| price(&desk, name)), [5_000; 4]);
}

/// Bug 780.
#[tokio::test]
async fn a_conversion_does_not_follow_its_constant_to_another_item() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    deploy(&desk, POUNDS, "live", 0, "Created");
    build(&desk, "second", &pence(100));
    let moving = r#"#[stored] const OLD: Value<u64> = Value::new("price");
        #[upgrade(after = pence)] fn rename() { P.set(&OLD.get().unwrap()); OLD.clear() }"#;

    deploy(&desk, &(pence(100).replace("price", "cost") + moving), "live", 0, "Upgraded");

    assert_eq!(desk.json("read live cost")["value"], 500);
}

/// Bugs 784 and 1221.
#[tokio::test]
async fn neither_a_lost_lock_nor_one_of_version_13_pins_an_edited_conversion() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    ["staging", "live"].iter().for_each(|name| _ = deploy(&desk, POUNDS, name, 0, "Created"));
    build(&desk, "second", &pence(100));
    let lock = fs::read_to_string(desk.path(LOCK)).unwrap();
    let old_lock = format!("{} RATE:0123abcd", &lock.lines().nth(1).unwrap()[.."pence ".len() + 8]);

    fs::remove_file(desk.path(LOCK)).unwrap();
    deploy(&desk, &pence(1_000), "live", 1, "conversions.lock is missing");
    fs::remove_dir_all(desk.path("cell/conversions")).unwrap();
    fs::write(desk.path(LOCK), &old_lock).unwrap();
    desk.expect("deploy cell --name live", 1, "no kept module has it");
    desk.json("deploy second.wasm --name staging");
    fs::remove_file(desk.path(LOCK)).unwrap();
    desk.expect("deploy cell --name live", 1, "conversions.lock lacks `pence`");
    fs::write(desk.path(LOCK), &old_lock).unwrap();
    let said = desk.expect("deploy cell --name live", 1, "whose module was this crate's");
    assert_eq!(fs::read_to_string(desk.path(LOCK)).unwrap(), old_lock);
    fs::write(desk.path(LOCK), format!("{} kept", said.trim().lines().last().unwrap())).unwrap();
    desk.expect("deploy cell --name live", 0, "as first released");

    assert_eq!(price(&desk, "live"), 500);
}

#[tokio::test]
async fn what_tess_dev_deploys_is_a_draft() {
    let (desk, _room) = (Desk::new(), room().await);
    build(&desk, "first", POUNDS);
    write_crate(&desk, &pence(10));
    fs::rename(desk.path("cell"), desk.path("watched")).unwrap();
    let mut dev = desk.start("dev watched --nodes 1");
    assert_eq!(dev.next()["action"], "created");
    assert!(!desk.path("watched/conversions.lock").exists());
    desk.json("deploy first.wasm --name live");

    deploy(&desk, &pence(100), "live", 0, "Ran `pence`.");

    assert_eq!(price(&desk, "live"), 500);
}

/// Bug 781. The library's items are in a third crate.
#[tokio::test]
async fn a_librarys_conversion_is_required_and_does_not_run_if_it_may_have_changed_since_its_release() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let write = |source: &str, library: &str| {
        write_crate(&desk, source);
        edit(&desk, "cell/Cargo.toml", "[workspace]", &format!("{library}\n[workspace]"));
    };
    let ledger = "use tables::P; const RATE: u64 = 100; pub fn open() { P.set(&5) } pub fn get() -> u64 { P.get().unwrap() }";
    for (name, source, library) in [
        ("tables", r#"#[stored] pub const P: Value<u64> = Value::new("price");"#, ""),
        ("ledger", ledger, "tables.path = '../tables'"),
    ] {
        write(source, library);
        edit(&desk, "cell/Cargo.toml", "typed", name);
        fs::rename(desk.path("cell"), desk.path(name)).unwrap();
    }
    let deploy = |conversion: &str, code, words| {
        let shop = "#[init] fn open() { ledger::open() } #[call] fn get() -> u64 { ledger::get() }";
        write(&[shop, conversion].concat(), "ledger.path = '../ledger'");
        desk.expect("deploy cell", code, words)
    };
    deploy("", 0, "Created");

    edit(
        &desk,
        "ledger/src/lib.rs",
        "pub fn open",
        "#[upgrade] pub fn pence() { P.set(&(get() * RATE)) } pub fn open",
    );
    let said = deploy("", 1, "a library has the conversion `pence`");
    let caller = format!(
        "#[upgrade({})] fn pence() {{ ledger::pence() }}",
        &said[said.find("same_as").unwrap()..][..20]
    );
    desk.json("build ledger");
    edit(&desk, "ledger/src/lib.rs", "= 100;", "= 1_000;");
    deploy(&caller, 1, "no kept module has it");
    edit(&desk, "ledger/src/lib.rs", "= 1_000;", "= 100;");
    deploy(&caller, 0, "Ran `pence`.");

    assert_eq!(desk.json("call cell get")["value"], 500);
}

/// Each release adds up to two conversions, and changes the constant that all earlier ones use.
#[tokio::test]
async fn equal_cells_have_equal_stores_after_any_series_of_releases_edits_and_killed_deploys() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let mut seed = Hash::of(b"releases");
    let mut below = |bound: u8| {
        seed = Hash::of(&seed.0);
        u64::from(seed.0[0] % bound)
    };
    let (names, mut conversions, mut generation, mut expected) = (["a", "b", "c", "d"], Vec::new(), 1, 5);

    for release in 0..8 {
        let rate = 2 + release;
        for place in 0..below(3) * release.min(1) {
            let number = conversions.len();
            let after = number.checked_sub(1).map_or(String::new(), |last| format!("after = c{last}"));
            // In one upgrade, no handler may use a map before its copy has been converted.
            conversions.push(match below(2) + place {
                0 => format!("#[convert(M, {after})] fn c{number}(old: u64) -> u64 {{ scale(old) }}"),
                _ => format!(
                    "#[upgrade({after})] fn c{number}() {{ M.insert(&0, &scale(M.get(&0).unwrap())) }}"
                ),
            });
            (generation, expected) = (generation + below(2), expected * rate + 1);
        }
        let source = format!(
            r#"#[stored] const M: Map<u8, u64> = Map::new("m@{generation}"); #[init] fn open() {{ M.insert(&0, &5) }}
            pub fn scale(old: u64) -> u64 {{ old * {rate} + 1 }} {}"#,
            conversions.concat()
        );
        write_crate(&desk, &source);
        mark_lines(&desk, "kept");

        // The first cell takes every release, and the last only the first and the last.
        for (index, name) in names.into_iter().enumerate() {
            let from_file = below(2) == 0 && desk.json("build cell -o next.wasm").is_object();
            let line = format!("deploy {} --name {name}", if from_file { "next.wasm" } else { "cell" });
            if index == 0 || release % 7 == 0 || index < 3 && below(3) == 0 {
                let killed = Leashed::spawn(&mut desk.command(&line));
                thread::sleep(Duration::from_millis(10 * below(60)));
                drop(killed);
                desk.json(&line);
                assert_eq!(
                    desk.json(&format!("read {name} m 0"))["value"],
                    expected,
                    "{name} in release {release}"
                );
            }
        }
    }
    assert!(conversions.len() > 4 && generation > 2);
}

/// Until the last row, which is never reached, the copy takes a block for every three rows.
fn ledger(generation: u8, rate: u64, more: &str) -> String {
    let slowly = "for n in 0..1_500_000u32 { core::hint::black_box(n); }";
    let conversions = format!(
        "const RATE: u64 = {rate}; #[convert(M)] fn pence(old: u64) -> u64 {{ {slowly} old * RATE }}
        #[upgrade(after = pence)] fn fee(pence: u64) {{ M.insert(&u32::MAX, &pence) }} {more}"
    );
    format!(
        r#"#[stored] const M: Map<u32, u64> = Map::new("m@{generation}");
        #[init] fn open(thousands: u32) {{ M.insert(&0, &5); (0..thousands).for_each(|it| fill::at(0, &it)) }}
        #[timer] fn fill(thousand: u32) {{ (0..1_000).for_each(|it| M.insert(&(1_000 * thousand + it), &5)) }} {}"#,
        if generation > 1 { &conversions } else { "" }
    )
}

/// Returns once the deploy has said that it is waiting for a copy.
fn start_copying(desk: &Desk, line: &str) -> Leashed {
    let mut deploy =
        Leashed(desk.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(deploy.0.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("rows converted")));
    deploy
}

/// Cancels the upgrade of `large`, and returns the exit code and the last words of the deploy that was waiting for it.
fn cancel(desk: &Desk, mut deploy: Leashed) -> (i32, String) {
    let mut said = String::new();
    desk.json("cancel-upgrade large");
    deploy.0.stderr.take().unwrap().take(2_000).read_to_string(&mut said).unwrap();
    assert!(said.contains("error: "), "{said}");
    (deploy.0.wait().unwrap().code().unwrap(), said)
}

/// Bugs 776, 782 and 787.
#[tokio::test]
async fn a_stopped_deploy_is_recorded_and_a_second_neither_drops_its_arguments_nor_overrules_a_cancellation()
{
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    ["large --init 100", "small --init 0"]
        .iter()
        .for_each(|name| _ = deploy(&desk, &ledger(1, 0, ""), name, 0, "Created"));
    write_crate(&desk, &ledger(2, 0, ""));
    drop(start_copying(&desk, "deploy cell --name large --upgrade 5000"));
    assert!(desk.path(LOCK).exists());

    desk.expect("deploy cell --name large --upgrade 50", 1, "with other arguments");
    let (code, said) = cancel(&desk, start_copying(&desk, "deploy cell --name large --upgrade 5000"));
    assert!(code == 1 && said.contains("was cancelled"), "{said}");
    assert_eq!(desk.json("read large m 0")["value"], 5);

    // The cancelled module must not run in the place of its correction.
    deploy(&desk, &ledger(2, 100, ""), "small --upgrade 50", 1, "which no cell here runs");
    edit(&desk, LOCK, " sent", "");
    renew(
        &desk,
        &desk.expect("deploy cell --name small --upgrade 50", 1, "an upgrade to that was cancelled"),
    );
    desk.expect("deploy cell --name small --upgrade 50", 0, "Ran `pence`, `fee`.");
    desk.expect("deploy cell --name small --upgrade 50", 0, "already");
    desk.expect("deploy cell --name small --upgrade 60", 1, "no handler left");
    assert_eq!(desk.json("read small m 0")["value"], 500);
}

/// Bugs 782 and 785.
#[tokio::test]
async fn a_release_that_is_made_during_a_long_deploy_keeps_that_ones_conversion_and_stays_in_the_lock() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    ["large --init 100", "small --init 0"]
        .iter()
        .for_each(|name| _ = deploy(&desk, &ledger(1, 0, ""), name, 0, "Created"));
    write_crate(&desk, &ledger(2, 100, ""));
    let long = start_copying(&desk, "deploy cell --name large --upgrade 1");

    let mils = "#[convert(M, after = fee)] fn mils(old: u64) -> u64 { old * 10 }";
    mark_lines(&desk, "kept");
    deploy(&desk, &ledger(2, 1_000, mils), "small --upgrade 1", 0, "Upgraded");
    assert_eq!(cancel(&desk, long).0, 3);

    assert_eq!(desk.json("read small m 0")["value"], 5_000);
    deploy(&desk, &ledger(2, 100, ""), "large --upgrade 1", 1, "had the conversion `mils`");
}

/// Bug 1641.
#[tokio::test]
async fn an_upgrades_arguments_are_sealed_and_the_command_can_be_run_again() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = POUNDS.to_owned()
        + r#"#[stored] const C: Value<Sealed<u8>> = Value::new("age"); #[upgrade] fn age(it: Sealed<u8>) { C.set(&it) }"#;
    let words = |mark, age| format!(r#"live --upgrade {mark}{{"person":"ann","value":{age}}}"#);
    deploy(&desk, POUNDS, "live", 0, "Created");

    deploy(&desk, &source, &words("\u{feff}", 30), 0, "Upgraded");

    assert_eq!(desk.json("read live age")["value"], serde_json::json!({ "person": "ann", "value": 30 }));
    deploy(&desk, &source, &words("", 30), 0, "already");
    deploy(&desk, &source, &words("", 31), 1, "no handler left");
}

/// Bug 1643.
#[test]
fn a_library_cannot_drop_a_conversion_that_a_refused_build_has_asked_for() {
    let desk = Desk::new();
    let pence = "#[convert(P)] pub fn pence(old: u64) -> u64 { old * 10 }";
    write_crate(&desk, &format!(r#"#[stored] pub const P: Value<u64> = Value::new("price"); {pence}"#));
    edit(&desk, "cell/Cargo.toml", "typed", "prices");
    edit(&desk, "cell/Cargo.toml", "[workspace]", "");
    fs::rename(desk.path("cell"), desk.path("prices")).unwrap();
    write_crate(&desk, "#[init] fn open() { prices::P.set(&5) }");
    edit(&desk, "cell/Cargo.toml", "[dependencies]", "[dependencies]\nprices.path = '../prices'");
    desk.expect("build cell", 1, "a library has the conversion `pence`");

    edit(&desk, "prices/src/lib.rs", "* 10", "* 100");
    desk.expect("build cell", 1, "a library has the conversion `pence`");

    edit(&desk, "prices/src/lib.rs", "#[convert(P)]", "");
    desk.expect("build cell", 1, "had the conversion `pence`");
}

/// Bug 1707. Whatever lets the command know its words again would let anyone test a guess at them.
#[tokio::test]
async fn a_creation_keeps_nothing_by_which_to_know_an_erased_persons_arguments() {
    let (desk, _room) = (Desk::new(), room().await);
    let _up = desk.start("up --nodes 1");
    let source = "#[init] fn open(_it: Sealed<u8>) {} #[upgrade] fn age(_it: Sealed<u8>) {}";
    let words = |age| {
        format!(r#"live --init {{"person":"ann","value":1}} --upgrade {{"person":"ann","value":{age}}}"#)
    };
    deploy(&desk, source, &words(30), 0, "Created");
    deploy(&desk, source, &words(30), 0, "already");
    deploy(&desk, source, &words(31), 1, "no handler left");

    desk.expect("sealing destroy ann --confirm", 0, "");

    deploy(&desk, source, &words(30), 1, "");
}
