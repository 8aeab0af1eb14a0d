//! A sale whose backlog outlasts it by minutes gets a true verdict (bug 253), and so does one whose clients hear nothing (bug 500).

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use gatehouse_checker::Promise;
use gatehouse_onsale::record::{Entry, Final, GRACE_US};
use gatehouse_onsale::trace::World;
use gatehouse_onsale::{Progress, Record, Script, Stage, conclude, sale};
use tess_client::Upstream;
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

/// Starts a proxy that passes on requests, but of the node's answers only the WebSocket's handshake. Returns its address.
fn start_proxy_that_drops_answers(node: String) -> String {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = move |mut client: TcpStream| {
        let mut node = TcpStream::connect(&node)?;
        let (mut requests, mut answers) = (client.try_clone()?, BufReader::new(node.try_clone()?));
        thread::spawn(move || io::copy(&mut requests, &mut node));
        let mut handshake = String::new();
        while !handshake.ends_with("\r\n\r\n") && answers.read_line(&mut handshake)? > 0 {}
        client.write_all(handshake.as_bytes())?;
        io::copy(&mut answers, &mut io::sink())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
    address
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

#[test]
fn calls_that_ran_unheard_are_unanswered_but_break_no_promise_and_hide_no_loss() {
    let out = tempfile::tempdir().unwrap();
    let out = out.path();
    let lines = r#"
        {"at_us": 0, "user": 1, "op": "hold", "section": 0, "seats": ["1A"]}
        {"at_us": 1, "user": 1, "op": "buy", "section": 0, "seats": ["1A"]}
        {"at_us": 2, "user": 2, "op": "topup", "amount": 5}"#;
    let script = Script::prepare(trace(World { subnets: 1, ..VILLAGE }, lines), out).unwrap();
    let stage = Stage::set(&script, Stage::cluster_options(&script).unwrap(), out, Progress::Hidden).unwrap();
    let node = stage.shop.network().subnets[0].members[0].addresses.api.clone();
    let upstream = Upstream::Gateways(vec![start_proxy_that_drops_answers(node)]);
    stage.play(&script, &sale::Options { upstream, ..sale::Options::default() }, |_| Ok(())).unwrap();

    let report = conclude(out).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!(report.unanswered(), 3);
    let checked =
        Command::new(env!("CARGO_BIN_EXE_gatehouse-onsale")).arg("check").arg(out).output().unwrap();
    assert_eq!(checked.status.code(), Some(1), "{checked:?}");
    assert!(String::from_utf8_lossy(&checked.stdout).contains("never heard: 3"), "{checked:?}");
    assert!(is_caught(out, Promise::Money, |entry| {
        if let Entry::Final(Final::User { user: 1, account, .. }) = entry {
            account.balance += 50;
        }
    }));
    // Without the log's outcomes, the record shows the violations of the starved sales.
    for promise in [Promise::Money, Promise::ExactlyOnce] {
        assert!(is_caught(out, promise, |entry| {
            if let Entry::Call(call) = entry {
                (call.outcome, call.accepted) = (None, false);
            }
        }));
    }
}

#[test]
fn a_driver_whose_network_has_failed_gives_up_and_keeps_its_record() {
    let out = tempfile::tempdir().unwrap();
    let out = out.path();
    let lines = r#"
        {"at_us": 0, "user": 1, "op": "hold", "section": 0, "seats": ["1A"]}
        {"at_us": 1, "user": 2, "op": "look", "section": 0}"#;
    let script = Script::prepare(trace(World { subnets: 1, ..VILLAGE }, lines), out).unwrap();
    let stage = Stage::set(&script, Stage::cluster_options(&script).unwrap(), out, Progress::Hidden).unwrap();
    let node = stage.shop.network().subnets[0].members[0].addresses.api.clone();
    let upstream = Upstream::Gateways(vec![start_proxy_that_drops_answers(node)]);
    let options = sale::Options { upstream, ends_within: Some(Duration::from_secs(3)), ..Default::default() };

    stage.play(&script, &options, |_| Ok(())).unwrap();

    let report = conclude(out).unwrap();
    assert_eq!(
        (report.unanswered(), report.measured.missing.len(), report.passes()),
        (2, 1, false),
        "{report}"
    );
}
