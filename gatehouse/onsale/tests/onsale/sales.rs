//! Whole sales on real nodes. No wait is judged here.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use gatehouse_onsale::record::{Entry, Verdict};
use gatehouse_onsale::shop::Request;
use gatehouse_onsale::trace::{Kind, Op, Trace, World};
use gatehouse_onsale::{Progress, Record, Report, Schedule, Script, Shop, Stage, Standard, conclude, sale};
use tess_client::{Client, ConnectionPool};
use tess_cluster::Fault;
use tess_crypto::SecretKey;
use tess_protocol::manager::Quotas;

use crate::{VILLAGE, trace};

fn play(trace: Trace) -> (Report, Vec<Entry>) {
    play_after(|_| (), trace)
}

/// The record must pass the checker, with nothing unanswered.
fn play_after(prepare: impl FnOnce(&Shop), trace: Trace) -> (Report, Vec<Entry>) {
    let out = tempfile::tempdir().unwrap();
    let script = Script::prepare(trace, out.path()).unwrap();
    let stage =
        Stage::set(&script, Stage::cluster_options(&script).unwrap(), out.path(), Progress::Hidden).unwrap();
    prepare(&stage.shop);
    stage.play(&script, &sale::Options::default(), |_| Ok(())).unwrap();
    drop(stage);

    let report = conclude(out.path()).unwrap();
    assert!(report.violations.is_empty() && report.measured.crashes.is_empty(), "{report}");
    assert_eq!(report.unanswered(), 0, "{report}");
    let tapes = Record::within(out.path()).readers().unwrap();
    (report, tapes.into_iter().flatten().map(Result::unwrap).collect())
}

/// Those of calls and resends, in trace order.
fn verdicts(entries: Vec<Entry>) -> Vec<Option<Verdict>> {
    let calls = entries.into_iter().filter_map(|entry| match entry {
        Entry::Call(call) => Some((call.event, call.outcome)),
        Entry::Resend(resend) => Some((resend.event, resend.outcome)),
        _ => None,
    });
    let mut calls: Vec<_> = calls.collect();
    calls.sort_by_key(|(event, _)| *event);
    calls.into_iter().map(|(_, outcome)| Some(outcome?.verdict)).collect()
}

#[test]
fn a_short_standard_sale_keeps_every_promise_through_crashes_and_bots() {
    let faults = Some(Schedule::Crash);
    let standard = Standard {
        scale: 0.002,
        subnets: 2,
        nodes: 4,
        seconds: 6,
        faults,
        bots: true,
        ..Standard::default()
    };
    let (report, _) = play(standard.trace().unwrap());

    assert!(report.ops[&Kind::Buy].succeeded > 0 && report.ops[&Kind::Buy].refused > 0, "{report}");
    assert!(report.bot_calls_run > 0);
    assert_eq!(report.catch_ups.iter().filter(|catch_up| catch_up.seconds.is_some()).count(), 2, "{report}");
}

#[test]
fn a_node_that_lacks_some_of_the_layout_is_waited_for() {
    let out = tempfile::tempdir().unwrap();
    let script = Script::prepare(trace(World { subnets: 1, nodes: 4, ..VILLAGE }, ""), out.path()).unwrap();
    let stage =
        Stage::set(&script, Stage::cluster_options(&script).unwrap(), out.path(), Progress::Hidden).unwrap();
    let node = stage.cluster.running()[3];
    let strike = |fault| stage.cluster.apply(node.subnet, [node.index].into_iter().collect(), fault).unwrap();
    let late =
        |seconds| stage.shop.wait_until_current(Duration::from_secs(seconds), Progress::Hidden).unwrap();
    strike(Fault::Kill);
    stage.cluster.settle();
    stage.shop.change_quotas(stage.shop.quotas()).unwrap();
    assert!(late(1).contains(&node));

    strike(Fault::Start);

    assert_eq!(late(120), []);
}

#[test]
fn a_killed_node_is_started_only_once_its_impostor_has_left_its_port() {
    let out = tempfile::tempdir().unwrap();
    let lines = r#"
        {"at_us": 0, "fault": "kill", "subnet": 0, "nodes": [0]}
        {"at_us": 2000000, "user": 1, "op": "topup", "amount": 7}"#;
    let script =
        Script::prepare(trace(World { subnets: 1, nodes: 4, ..VILLAGE }, lines), out.path()).unwrap();
    let stage =
        Stage::set(&script, Stage::cluster_options(&script).unwrap(), out.path(), Progress::Hidden).unwrap();
    let address = &stage.cluster.network().subnets[0].members[0].addresses.api;
    let impostor = |clock: sale::Clock| {
        let (leaving, mut port) = (clock.instant(script.end_us) + Duration::from_secs(4), None);
        while Instant::now() < leaving {
            port = port.or_else(|| TcpListener::bind(address).ok());
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    };

    stage
        .play(&script, &sale::Options { repairs_after_beside: true, ..Default::default() }, impostor)
        .unwrap();

    let exits = Vec::from_iter(stage.cluster.unexpected_exits().iter().map(ToString::to_string));
    assert!(exits.is_empty(), "{}", exits.concat());
    assert_eq!(stage.cluster.running().len(), 4);
}

#[test]
fn an_odd_world_sells_as_well_as_the_usual_one() {
    // Seats on several pages, holds that lapse, little money, and cells that take several messages to lay out.
    let world = World { users: 1_300, wallets: 1, sections: 3, rows: 90, letters: 26, limit: 3, ..VILLAGE };
    let world = World { balance: 70, hold_ms: 700, cell_kib: 300, ..world };
    let (report, _) =
        play(Standard { scale: 0.01, seconds: 4, ..Standard::default() }.trace_in(world).unwrap());

    assert!(report.ops[&Kind::Buy].succeeded > 0 && report.ops[&Kind::Buy].refused > 0, "{report}");
}

#[test]
fn a_forged_call_neither_runs_nor_takes_its_nonce_and_a_bots_call_is_found() {
    let lines = r#"
        {"at_us": 0, "user": 1, "op": "topup", "amount": 500, "forged": true}
        {"at_us": 0, "user": 1, "op": "topup", "amount": 7, "forged": true}
        {"at_us": 0, "user": 2, "op": "topup", "amount": 18446744073709551615, "bot": true}
        {"at_us": 0, "user": 2, "op": "look", "section": 1, "bot": true}
        {"at_us": 500000, "user": 1, "op": "topup", "amount": 7}
        {"at_us": 600000, "user": 1, "op": "topup", "amount": 9, "forged": true}
        {"at_us": 900000, "user": 1, "op": "resend"}"#;
    let (_, entries) = play(trace(VILLAGE, lines));

    assert!(entries.iter().any(|entry| matches!(entry, Entry::Read(read) if read.answer.is_some())));
    let balance = |added: u64| Some(Verdict::Balance(1_000 + u128::from(added)));
    assert_eq!(verdicts(entries), [None, None, balance(u64::MAX), balance(7), None, balance(7)]);
}

/// One buy fills the room towards a subnet that is down until that time. A second needs that room, and a third does not.
fn buys_beside_a_subnet_stopped_until(at_us: u64) -> Vec<Option<Verdict>> {
    let lines = format!(
        r#"
        {{"at_us": 0, "fault": "kill", "subnet": 1, "nodes": [0]}}
        {{"at_us": 2000000, "user": 0, "op": "buy", "section": 1, "seats": ["1A"]}}
        {{"at_us": 2000000, "user": 0, "op": "buy", "section": 1, "seats": ["1B"]}}
        {{"at_us": 2000000, "user": 0, "op": "buy", "section": 0, "seats": ["1C"]}}
        {{"at_us": {at_us}, "fault": "start", "subnet": 1, "nodes": [0]}}"#
    );
    let room_for_one =
        |shop: &Shop| shop.change_quotas(Quotas { cell_calls_in_flight: 1, ..shop.quotas() }).unwrap();
    verdicts(play_after(room_for_one, trace(VILLAGE, &lines)).1)
}

#[test]
fn buys_for_a_stopped_subnet_wait_while_there_is_room_and_are_then_busy() {
    let verdicts = buys_beside_a_subnet_stopped_until(11_000_000);

    assert_eq!(verdicts, [Verdict::Done, Verdict::Busy, Verdict::Done].map(Some));
}

/// The second buy is busy only if the subnet takes 3 s to start, which depends on the machine.
#[test]
fn all_buys_for_a_stopped_subnet_are_answered_if_it_is_soon_back() {
    let verdicts = buys_beside_a_subnet_stopped_until(4_000_000);

    use Verdict::{Busy, Done};
    assert!(matches!(verdicts[..], [Some(Done), Some(Done | Busy), Some(Done)]), "{verdicts:?}");
}

#[test]
fn a_replica_that_computes_another_root_is_in_the_record() {
    let lines = r#"
        {"at_us": 0, "fault": "kill", "subnet": 0, "nodes": [2]}
        {"at_us": 0, "fault": "miscompute", "subnet": 0, "nodes": [2]}
        {"at_us": 0, "fault": "start", "subnet": 0, "nodes": [2]}
        {"at_us": 2000000, "user": 0, "op": "topup", "amount": 1}
        {"at_us": 8000000, "user": 0, "op": "topup", "amount": 1}"#;
    let (_, entries) = play(trace(World { subnets: 1, nodes: 4, ..VILLAGE }, lines));

    let wrong = entries.into_iter().filter_map(|entry| match entry {
        Entry::WrongRoot(wrong) => Some((wrong.node, wrong.damaged)),
        _ => None,
    });
    assert_eq!(wrong.collect::<Vec<_>>(), [(2, true)]);
}

#[test]
fn a_key_that_is_no_users_cannot_hold_a_seat_in_a_shop_that_has_been_laid_out() {
    let stranger_holds = |shop: &Shop| {
        let stranger = Client::newcomer(SecretKey::from_seed([7; 32]));
        let Request { cell, method, args } = shop.request(0, &Op::Hold { section: 0, seats: vec![0] });
        let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
            ConnectionPool::sharing(shop.verifier.clone(), Default::default())
                .call(&stranger, cell, method, &args)
                .await
        });
        assert!(format!("{answer:?}").contains("PassRequired"), "{answer:?}");
    };
    let lines = r#"{"at_us": 0, "user": 1, "op": "buy", "section": 0, "seats": ["1A"]}"#;

    assert_eq!(verdicts(play_after(stranger_holds, trace(VILLAGE, lines)).1), [Some(Verdict::Done)]);
}

#[test]
fn a_call_can_be_resent_twice() {
    let lines = r#"
        {"at_us": 0, "user": 1, "op": "topup", "amount": 7}
        {"at_us": 0, "user": 1, "op": "resend"}
        {"at_us": 500000, "user": 1, "op": "resend"}"#;

    assert_eq!(verdicts(play(trace(VILLAGE, lines)).1), vec![Some(Verdict::Balance(1_007)); 3]);
}
