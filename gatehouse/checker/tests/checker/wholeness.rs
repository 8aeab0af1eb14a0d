//! P21, and the list of promises itself.

use std::fs;

use gatehouse_checker::record::*;
use gatehouse_checker::{Promise, check};

use crate::papers::Papers;
use crate::shop::*;

fn a_look_and_a_hold() -> Papers {
    let mut shop = Shop::new(SMALL);
    shop.read(ANN, Some(STALLS));
    shop.call(ANN, hold(&[14]));
    shop.good_record()
}

#[test]
fn an_event_is_left_out() {
    let mut papers = a_look_and_a_hold();
    papers.entries.remove(0);
    papers.breaks(Promise::WholeRecord);

    // Nor can a copy of another make up the number.
    papers.entries.push(papers.entries[0].clone());
    papers.breaks(Promise::WholeRecord);
}

#[test]
fn a_final_read_is_left_out() {
    let mut papers = a_look_and_a_hold();
    papers.entries.retain(|entry| !matches!(entry, Entry::Final(Final::Section { section: STALLS, .. })));
    papers.breaks(Promise::WholeRecord);
}

#[test]
fn an_entry_names_what_does_not_exist() {
    let mut papers = a_look_and_a_hold();
    papers.read(0).section = Some(SMALL.sections);
    papers.breaks(Promise::WholeRecord);
}

#[test]
fn a_record_that_is_cut_short_is_unreadable() {
    let dir = a_look_and_a_hold().save();
    let file = dir.path().join("0.rec");
    let bytes = fs::read(&file).unwrap();
    fs::write(&file, &bytes[..bytes.len() - 1]).unwrap();
    assert!(format!("{:#}", check(dir.path()).unwrap_err()).contains("ends in the middle of an entry"));
}

#[test]
fn every_promise_names_doctored_tests_that_exist() {
    let tests = [
        include_str!("crowd.rs"),
        include_str!("gatehouse.rs"),
        include_str!("platform.rs"),
        include_str!("wholeness.rs"),
    ];
    // The rest are the gauntlet's to check.
    let (ours, _) = include_str!("../../../../testing/README.md").split_once("\n## Any tenant").unwrap();
    let promises: Vec<&str> = ours.split("\n**P").skip(1).collect();
    assert_eq!(promises.len(), Promise::WholeRecord as usize);
    for promise in promises {
        let (_, rest) = promise.split_once("*Doctored:*").unwrap();
        let list = rest.split("\n\n").next().unwrap().split("\n- ").next().unwrap();
        for name in list.split('`').skip(1).step_by(2) {
            assert!(
                tests.iter().any(|file| file.contains(&format!("fn {name}()"))),
                "no test is called {name}"
            );
        }
    }
}
