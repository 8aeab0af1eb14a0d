//! A sale whose backlog outlasts it by minutes gets a true verdict (bug 253).

use std::fs;
use std::path::Path;

use gatehouse_checker::Promise;
use gatehouse_onsale::record::{Entry, Final, GRACE_US};
use gatehouse_onsale::trace::World;
use gatehouse_onsale::{Progress, Record, Script, Stage, conclude, sale};
use tess_protocol::manager::Quotas;

use crate::{VILLAGE, trace};

const BUYS: u32 = 130;

/// All buys are due at once, but cross to the other subnet one at a time, and each way takes at least 300 ms.
fn play_a_backlog(out: &Path) {
    let world = World { rtt_ms: 600, users: BUYS, wallets: 1, rows: BUYS, ..VILLAGE };
    let buy = |user| {
        format!(r#"{{"at_us": 0, "user": {user}, "op": "buy", "section": 1, "seats": ["{}A"]}}"#, user + 1)
    };
    let lines: Vec<_> = (0..BUYS).map(buy).collect();
    let script = Script::prepare(trace(world, &lines.join("\n")), out).unwrap();
    let stage = Stage::set(&script, Stage::cluster_options(&script).unwrap(), out, Progress::Hidden).unwrap();
    stage.shop.change_quotas(Quotas { cell_calls_in_flight: 1, ..stage.shop.quotas() }).unwrap();
    stage.play(&script, &sale::Options::default(), |_| Ok(())).unwrap();
}

fn entries(out: &Path) -> Vec<Entry> {
    Record::within(out).readers().unwrap().into_iter().flatten().map(Result::unwrap).collect()
}

/// Whether the checker names the promise, in a copy of the record that `spoil` has changed.
fn is_caught(out: &Path, promise: Promise, spoil: impl Fn(&mut Entry)) -> bool {
    let copy = tempfile::tempdir().unwrap();
    fs::copy(Record::within(out).dir().join("run.json"), copy.path().join("run.json")).unwrap();
    let mut tape = Record::within(copy.path()).writer("all").unwrap();
    for mut entry in entries(out) {
        spoil(&mut entry);
        tape.push(&entry).unwrap();
    }
    tape.finish().unwrap();
    gatehouse_checker::check(copy.path()).unwrap().iter().any(|found| found.promise == promise.to_string())
}

#[test]
fn a_backlog_that_outlasts_the_sale_breaks_no_promise_and_hides_no_loss() {
    let out = tempfile::tempdir().unwrap();
    let out = out.path();
    play_a_backlog(out);

    let report = conclude(out).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    let answers: Vec<_> = (entries(out).into_iter())
        .filter_map(|entry| match entry {
            Entry::Call(call) => Some((call.outcome.unwrap().verified_us, call.user)),
            _ => None,
        })
        .collect();
    let &(last_us, last) = answers.iter().max().unwrap();
    assert!(last_us > 78_000_000, "the backlog lasted only {last_us} us");
    assert_eq!(report.unanswered(), answers.iter().filter(|(at_us, _)| *at_us > GRACE_US).count() as u64);

    assert!(is_caught(out, Promise::OneHolder, |entry| match entry {
        Entry::Final(Final::User { user, account, .. }) if *user == last => account.tickets.clear(),
        _ => {}
    }));
    assert!(is_caught(out, Promise::Money, |entry| match entry {
        Entry::Final(Final::User { user, account, .. }) if *user == last => account.balance += 50,
        _ => {}
    }));
    assert!(is_caught(out, Promise::Saved, |entry| {
        if let Entry::Final(Final::Section { at, .. }) = entry {
            at.seq -= 1;
        }
    }));
    assert!(is_caught(out, Promise::ExactlyOnce, |entry| match entry {
        Entry::Call(call) if call.user == last => call.outcome = None,
        _ => {}
    }));
}
