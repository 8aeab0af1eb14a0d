//! Sales in which every user has a connection of its own.

use std::time::Duration;

use gatehouse_onsale::buyers::{Behaviour, Buyers, Fleet, Setup};
use gatehouse_onsale::record::Entry;
use gatehouse_onsale::sale::{Options, Part};
use gatehouse_onsale::trace::{Kind, Trace, World};
use gatehouse_onsale::{Progress, Record, Report, Schedule, Script, Stage, Standard, conclude};
use tess_cluster::GatewayLie;

use crate::{VILLAGE, trace};

const PROGRAM: &str = env!("CARGO_BIN_EXE_gatehouse-onsale");

/// The record must pass the checker, with nothing unanswered.
fn play(trace: Trace, setup: &Setup, meddle: impl FnOnce(&mut Fleet)) -> (Report, Vec<Entry>) {
    let dir = tempfile::tempdir().unwrap();
    let (out, script) = (dir.path(), Script::prepare(trace, dir.path()).unwrap());
    let stage = Stage::set(&script, Stage::cluster_options(&script).unwrap(), out, Progress::Hidden).unwrap();
    let buyers =
        Buyers::start(setup, PROGRAM.as_ref(), stage.cluster.folder(), &script, Part::default(), out)
            .unwrap();
    meddle(&mut buyers.fleet());
    stage.play_with(Some(&buyers), &script, &Options::default(), |_| Ok(())).unwrap();
    drop((buyers, stage));

    let report = conclude(out).unwrap();
    assert!(report.violations.is_empty() && report.measured.crashes.is_empty(), "{report}");
    assert_eq!(report.unanswered(), 0, "{report}");
    (report, Record::within(out).readers().unwrap().into_iter().flatten().map(Result::unwrap).collect())
}

#[test]
fn buyers_keep_every_promise_through_faulty_gateways_crashed_nodes_and_bots() {
    let faults = Some(Schedule::Crash);
    let standard = Standard {
        scale: 0.001,
        subnets: 2,
        nodes: 4,
        seconds: 6,
        faults,
        bots: true,
        ..Standard::default()
    };
    let setup = Setup { gateways: Some(4), faults_us: standard.faults_us(), ..Setup::default() };
    let (report, _) = play(standard.trace().unwrap(), &setup, |_| ());

    let buyers = report.measured.buyers.unwrap();
    assert!(
        buyers.gateways == 6 && buyers.connections > 500 && buyers.handshakes > buyers.connections,
        "{buyers:?}"
    );
    assert!(buyers.dials > buyers.handshakes, "the dials to dead gateways are not counted");
    assert!(report.bot_calls_run > 0);
}

#[test]
fn in_a_warm_sale_every_user_has_connected_though_it_has_no_event() {
    let setup = Setup { warm_up: Some(Duration::from_secs(2)), ..Setup::default() };
    let lines = r#"{"at_us": 1000000, "user": 1, "op": "tickets"}"#;

    let (report, _) = play(trace(VILLAGE, lines), &setup, |_| ());

    assert_eq!(report.measured.buyers.unwrap().dialers, u64::from(VILLAGE.users));
    assert_eq!(report.ops[&Kind::Tickets].count, 1);
}

#[test]
fn a_first_event_pays_for_three_handshakes_and_both_legs() {
    let world = World { rtt_ms: 40, ..VILLAGE };
    let lines = r#"
        {"at_us": 0, "user": 1, "op": "tickets"}
        {"at_us": 1000000, "user": 1, "op": "tickets"}"#;
    let (report, entries) = play(trace(world, lines), &Setup::default(), |_| ());

    // Only lower bounds, which no machine is too slow for. The first leg travels with the third handshake (rule `socket.early-read`).
    let waits = entries.into_iter().filter_map(|entry| match entry {
        Entry::Read(read) => Some((read.due_us, read.answer?.verified_us - read.due_us)),
        _ => None,
    });
    waits.for_each(|(due_us, wait_us)| {
        assert!(wait_us >= if due_us == 0 { 4 } else { 2 } * 40_000, "{wait_us}")
    });
    assert_eq!(report.measured.buyers.unwrap().connections, 1);
}

#[test]
fn freshness_fails_against_a_gateway_that_replays_only_if_buyers_do_not_check() {
    // The section is looked at, and changed, and some seconds later a hundred new buyers look at it.
    let look = |at_us, user| format!(r#"{{"at_us": {at_us}, "user": {user}, "op": "look", "section": 0}}"#);
    let hold = r#"{"at_us": 2000000, "user": 0, "op": "hold", "section": 0, "seats": ["1A"]}"#.to_owned();
    let lines =
        (0..50).map(|user| look(0, user)).chain([hold]).chain((50..150).map(|user| look(8_000_000, user)));
    let lines = lines.collect::<Vec<_>>().join("\n");
    let fresh_percent = |checks_freshness| {
        let setup = Setup {
            behaviour: Behaviour { checks_freshness, ..Behaviour::default() },
            can_lie: true,
            ..Setup::default()
        };
        let replay = |fleet: &mut Fleet| fleet.gateways()[0].lie(Some(GatewayLie::Replay)).unwrap();
        play(trace(World { users: 150, ..VILLAGE }, &lines), &setup, replay).0.fresh_reads_percent
    };

    assert!(fresh_percent(false) < 95.0);
    assert_eq!(fresh_percent(true), 100.0);
}

#[test]
fn a_buyer_reads_a_seat_map_of_several_pages_at_one_height() {
    // Neighbouring seats have different holders, so each of the 10,400 takes its own 24 bytes or more.
    let world = World { users: 27, rows: 400, letters: 26, limit: 400, ..VILLAGE };
    let hold = |user: u8| {
        let seats = Vec::from_iter((1..=400).map(|row| format!("{row}{}", char::from(b'A' + user))));
        serde_json::json!({ "at_us": 0, "user": user, "op": "hold", "section": 0, "seats": seats })
            .to_string()
    };
    let look = r#"{"at_us": 3000000, "user": 26, "op": "look", "section": 0}"#.to_owned();
    let lines = (0..26).map(hold).chain([look]).collect::<Vec<_>>().join("\n");
    let (report, _) = play(trace(world, &lines), &Setup::default(), |_| ());

    assert_eq!(report.ops[&Kind::Hold].succeeded, 26);
}
