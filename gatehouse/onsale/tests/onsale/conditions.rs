//! The conditions of the second target, through the command line and on real nodes. No wait has an upper limit here.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use gatehouse_onsale::record::{Entry, Final};
use gatehouse_onsale::trace::World;
use gatehouse_onsale::{Record, conclude};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::VILLAGE;

pub(crate) const SMALL: &str = "--scale 0.002 --subnets 1 --nodes 4 --seconds 4";

/// On the disk of the build, since the usual temporary folder may be in memory.
pub(crate) fn folder() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn run(dir: &Path, words: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gatehouse-onsale"));
    command.current_dir(dir).args(words.split(' ')).args(["--out", "."]).output().unwrap()
}

/// The report of a sale that must pass the checker, with nothing unanswered.
pub(crate) fn sell(dir: &Path, options: &str) -> Value {
    let Output { status, stdout, stderr } = run(dir, &format!("onsale {options}"));
    let said = String::from_utf8([stderr, stdout].concat()).unwrap();
    assert!(status.success() && said.contains("; 0 unanswered"), "{said}");
    serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).unwrap()
}

#[track_caller]
pub(crate) fn assert_refused(dir: &Path, words: &str, reason: &str) {
    let Output { status, stderr, .. } = run(dir, words);
    let said = String::from_utf8(stderr).unwrap();
    assert!(status.code() == Some(2) && said.contains(reason), "{said}");
}

pub(crate) fn write_trace(dir: &Path, world: World, lines: &str) {
    fs::write(dir.join("trace.jsonl"), format!("{}\n{lines}", json!({ "world": world }))).unwrap();
}

#[test]
fn a_cold_sale_on_live_rows_reads_its_disks_and_names_its_conditions() {
    let options = "--live --cold --memory-mib 1 --cell-kib 300 --users 500 --faults crash --bots";
    let report = sell(folder().path(), &format!("{SMALL} {options}"));

    let named = ["live", "cold", "memory_mib", "cell_kib", "users"].map(|name| report["world"][name].clone());
    assert_eq!(json!(named), json!([true, true, 1, 300, 500]));
    let number = |name: &str| report[name].as_f64().unwrap();
    assert_eq!(
        [number("cache_budget_mib"), number("node_rest_mib")],
        [1.0, number("node_peak_rss_mib") - 1.0]
    );
    assert!(number("disk_read_bytes") > 1e6, "{} bytes were read", number("disk_read_bytes"));
    assert!(report["ops"]["hold"]["refused"].as_u64() > Some(0));
}

/// The checker compares every row that a call drew with what it must hold.
#[test]
fn ageing_leaves_the_live_rows_as_they_were() {
    let report = sell(folder().path(), &format!("{SMALL} --live --aged --cell-kib 20 --users 500"));

    assert_eq!(report["world"]["aged"], true);
    assert!(report["ops"]["hold"]["succeeded"].as_u64() > Some(0));
}

/// The promises that are broken once each entry of the record has been through `doctor`, which may drop it.
fn broken_after(dir: &Path, doctor: impl Fn(Entry) -> Option<Entry>) -> Vec<String> {
    let (record, copy_dir) = (Record::within(dir), folder());
    let copy = Record::within(copy_dir.path());
    let mut tape = copy.writer("all").unwrap();
    let entries = record.readers().unwrap().into_iter().flatten().map(Result::unwrap);
    entries.filter_map(doctor).for_each(|entry| tape.push(&entry).unwrap());
    tape.finish().unwrap();
    copy.finish(&record.run().unwrap()).unwrap();
    let violations = conclude(copy_dir.path()).unwrap().violations;
    violations.iter().map(|violation| violation.promise[..3].to_owned()).collect()
}

#[test]
fn a_lost_or_repeated_rewrite_of_a_live_row_is_caught() {
    let dir = folder();
    // Both draw the same row, and both are refused.
    let give = r#"{"at_us": 0, "user": 0, "op": "give", "section": 1, "seat": "1C", "to": 3}"#;
    write_trace(dir.path(), World { cell_kib: 2, ..VILLAGE }, &format!("{give}\n{give}"));
    sell(dir.path(), "--trace trace.jsonl --live");

    let mut entries = Record::within(dir.path()).readers().unwrap().into_iter().flatten();
    let key =
        entries.find_map(|entry| if let Entry::Call(call) = entry.unwrap() { Some(call.key) } else { None });
    // The digest of one word is that word absorbed into its length.
    let absorb = |state: u64, word: u64| {
        gatehouse_house::live::digest(&state.wrapping_add(word).wrapping_sub(8).to_le_bytes())
    };
    let hash = [4, 1, 2, 3].into_iter().fold(key.unwrap(), absorb);
    let (name, bytes) = (absorb(2 << 32, hash % 12), [64, 256, 128, 192, 160, 224][(hash % 6) as usize]);
    let digest_after = |rewrites: usize| {
        let history = (0..rewrites).fold(name, |history, _| absorb(history, hash));
        std::iter::successors(Some(history), |word| Some(absorb(*word, name)))
            .take(bytes / 8)
            .fold(bytes as u64, absorb)
    };
    let showing = |digest: Option<u64>| {
        broken_after(dir.path(), |mut entry| {
            if let Entry::Final(Final::Rows { rows, .. }) = &mut entry {
                rows[0].1 = digest;
            }
            Some(entry)
        })
    };

    assert_eq!(showing(Some(digest_after(2))), [""; 0]);
    for wrong in [Some(digest_after(0)), Some(digest_after(1)), Some(digest_after(3)), None] {
        assert_eq!(showing(wrong), ["P20"]);
    }
    let unread = |entry| Some(entry).filter(|entry| !matches!(entry, Entry::Final(Final::Rows { .. })));
    assert_eq!(broken_after(dir.path(), unread), ["P21"]);
}

#[test]
fn conditions_that_cannot_hold_are_refused() {
    let dir = folder();
    assert_refused(dir.path(), "onsale --live --cell-kib 0", "`--live` needs a `cell_kib` from 1");
    assert_refused(dir.path(), "onsale --trace trace.jsonl --users 500", "cannot be used with");
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    assert_refused(in_memory.path(), &format!("onsale {SMALL} --cold"), "is on a file system in memory");
}
