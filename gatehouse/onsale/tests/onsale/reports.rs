//! Reports on records made up by hand, whose figures can be worked out on paper.

use gatehouse_onsale::record::{Answer, At, Call, Entry, Measured, Outcome, Read, Run, Step, Verdict, View};
use gatehouse_onsale::report::{Wait, Waits};
use gatehouse_onsale::sale::Part;
use gatehouse_onsale::trace::{Cell, Op, Sender};
use gatehouse_onsale::{Conditions, Record, Report, Sites};
use serde_json::{Value, json};

use crate::VILLAGE;

/// The JSON of a 60 s run.
fn report(entries: impl IntoIterator<Item = Entry>) -> Value {
    report_under(Conditions::default(), entries)
}

/// Its users were played by two drivers.
fn report_under(conditions: Conditions, entries: impl IntoIterator<Item = Entry>) -> Value {
    let driver_names = vec!["d1".into(), "d2".into()];
    let out = tempfile::tempdir().unwrap();
    let record = Record::within(out.path());
    let mut tapes = ["even", "odd"].map(|name| record.writer(name).unwrap());
    entries.into_iter().enumerate().for_each(|(index, entry)| tapes[index % 2].push(&entry).unwrap());
    tapes.into_iter().for_each(|tape| tape.finish().unwrap());
    let run = Run {
        version: Record::VERSION,
        world: VILLAGE,
        conditions,
        live_rows: 0,
        start_unix_us: 0,
        end_us: 60_000_000,
        events: 0,
        section_seq: Vec::new(),
        wallet_seq: Vec::new(),
        faults: Vec::new(),
        measured: Measured { replica_cpu_s: 3.0, yardstick_us: 50.0, driver_names, ..Measured::default() },
    };
    record.finish(&run).unwrap();
    Report::of(&record, Vec::new()).unwrap().write(out.path()).unwrap();
    serde_json::from_slice(&std::fs::read(out.path().join("report.json")).unwrap()).unwrap()
}

/// It runs at the height of its due second.
fn hold(sender: Sender, due_ms: u64, wait_ms: Option<u64>) -> Entry {
    let (due_us, height) = (due_ms * 1_000, due_ms / 1_000);
    let outcome = wait_ms.map(|wait_ms| Outcome {
        verified_us: due_us + wait_ms * 1_000,
        subnet: 0,
        certified_height: height,
        verdict: Verdict::Taken,
        steps: vec![Step { cell: Cell::Section(0), seq: 1, height, time: 0 }],
    });
    let op = Op::Hold { section: 0, seats: vec![0] };
    Call {
        event: 0,
        user: 0,
        key: 0,
        sender,
        op,
        nonce: 0,
        due_us,
        sent_us: due_us,
        accepted: false,
        outcome,
    }
    .into()
}

fn look(due_ms: u64, height: u64) -> Entry {
    let (due_us, at) = (due_ms * 1_000, At { subnet: 0, height, time: 0, seq: 0 });
    let answer = Some(Answer { verified_us: due_us, at, view: View::Seats { digest: 0 } });
    let sender = Sender::Person;
    Read { event: 0, user: 0, sender, section: Some(0), due_us, sent_us: due_us, seen_height: 0, answer }
        .into()
}

#[test]
fn a_stall_that_the_overall_p99_hides_shows_in_the_worst_window_wherever_it_falls() {
    let wait_ms = |due_ms| if (19_920..20_080).contains(&due_ms) { 900 } else { 100 };
    let report = report((0..60_000).map(|due_ms| hold(Sender::Person, due_ms, Some(wait_ms(due_ms)))));

    let hold = &report["ops"]["hold"];
    assert_eq!([&hold["p99_ms"], &hold["worst_window_p99_ms"]], [100.0, 900.0]);
    assert_eq!([&report["target"]["first_row_met"], &report["target"]["second_row_met"]], [false, true]);
    let in_time = 60_000.0 - 100.0;
    assert_eq!(report["answered_calls_per_s"], in_time / 60.0);
    assert_eq!(report["yardsticks_per_call"], 3e6 / in_time / f64::from(VILLAGE.nodes) / 50.0);
}

/// Bug 3002. Ten calls are due in each second, and eight are answered.
#[test]
fn an_overloaded_sale_reports_the_rate_that_it_answered_and_not_the_one_offered() {
    let calls = (0..600).map(|number| hold(Sender::Person, 100 * number, Some(25 * number)));
    let Entry::Read(mut late_look) = look(59_000, 59) else { unreachable!() };
    late_look.answer.as_mut().unwrap().verified_us = 60_000_000;
    let report = report(calls.chain([look(59_000, 59), late_look.into()]));

    assert_eq!([&report["ops"]["hold"]["count"], &report["ops"]["hold"]["unanswered"]], [600, 0]);
    assert_eq!(report["answered_calls_each_second"], json!(vec![8; 60]));
    assert_eq!([&report["answered_calls_per_s"], &report["answered_calls_per_s_per_core"]], [8.0, 160.0]);
    assert_eq!(report["answered_reads_per_s"], 1.0 / 60.0);
}

#[test]
fn an_answer_that_comes_too_late_or_never_is_an_endless_wait() {
    let report =
        report([Some(30_000), Some(31_001), None].map(|wait_ms| hold(Sender::Person, 59_000, wait_ms)));

    let hold = &report["ops"]["hold"];
    assert_eq!([&hold["count"], &hold["refused"], &hold["unanswered"]], [3, 1, 2]);
    assert_eq!([&hold["p50_ms"], &hold["worst_window_p99_ms"], &hold["max_ms"]], [&json!(null); 3]);
}

#[test]
fn bots_and_forgers_are_in_no_count() {
    let report = report([hold(Sender::Bot, 0, Some(1)), hold(Sender::Forger, 0, None)]);

    assert_eq!(report["ops"]["hold"]["count"], 0);
    assert_eq!(report["answered_calls_per_s"], 0.0);
}

#[test]
fn a_read_is_stale_if_it_misses_what_was_verified_a_second_before_it_was_due() {
    let verified_at_5100_ms = hold(Sender::Person, 5_000, Some(100));
    let report =
        report([verified_at_5100_ms, look(6_050, 4), look(6_150, 4), look(6_150, 5), look(50_000, 5)]);

    assert_eq!(report["fresh_reads_percent"], 75.0);
}

#[test]
fn a_slow_drivers_users_show_apart_from_the_others() {
    let report = report([(0, 100), (1, 900)].map(|(driver, wait_ms)| {
        let user = (0..).find(|user| Part::of(*user, 2).index == driver).unwrap();
        let Entry::Call(call) = hold(Sender::Person, 0, Some(wait_ms)) else { unreachable!() };
        Call { user, ..call }.into()
    }));

    let worst = |ops: &Value| ops["hold"]["worst_window_p99_ms"].clone();
    assert_eq!(
        [&report["drivers"]["d1"], &report["drivers"]["d2"], &report["ops"]].map(worst),
        [100.0, 900.0, 900.0]
    );
}

#[test]
fn one_site_that_misses_its_line_of_the_target_fails_the_run_however_few_its_users() {
    for (name, wait_ms, rows_met) in [
        ("europe", 500, [true, true]),
        ("europe", 501, [false, true]),
        ("world", 1_250, [true, true]),
        ("world", 1_251, [false, true]),
        ("world", 2_501, [false, false]),
    ] {
        let sites = Sites::named(name).unwrap();
        let user = (1..).find(|user| sites.of_user(*user) != sites.of_user(0)).unwrap();
        let (site, Entry::Call(slow)) = (sites.of_user(user), hold(Sender::Person, 0, Some(wait_ms))) else {
            unreachable!()
        };
        let holds =
            (0..1_000)
                .map(|due_ms| hold(Sender::Person, due_ms, Some(100)))
                .chain([Call { user, ..slow }.into()]);
        let report = report_under(Conditions { sites: Some(sites), ..Conditions::default() }, holds);

        assert_eq!(report["ops"]["hold"]["worst_window_p99_ms"], 100.0);
        assert_eq!(report["sites"][site]["ops"]["hold"]["worst_window_p99_ms"], wait_ms as f64);
        assert_eq!(report["target"]["line"], name);
        assert_eq!([&report["target"]["first_row_met"], &report["target"]["second_row_met"]], rows_met);
    }
}

#[test]
fn percentiles_equal_those_found_by_sorting_every_wait() {
    for seed in 0..100 {
        let (mut rng, mut waits) = (fastrand::Rng::with_seed(seed), Waits::default());
        let (count, seconds, longest_us) = (1 << rng.u32(..12), rng.u64(1..40), 1 << rng.u32(..24));
        let events: Vec<_> = (0..count).map(|_| (rng.u64(..seconds), rng.u64(..longest_us))).collect();
        events.iter().for_each(|(second, us)| waits.add(second * 1_000_000, Some(second * 1_000_000 + us)));

        let percentile = |percent: usize, during: std::ops::Range<u64>| {
            let mut waits: Vec<_> =
                events.iter().filter(|it| during.contains(&it.0)).map(|it| it.1).collect();
            waits.sort_unstable();
            Some(Wait::from_us(waits[(waits.len() * percent).div_ceil(100).checked_sub(1)?]))
        };
        let last_start = events.iter().map(|it| it.0).max().unwrap().saturating_sub(9);
        let worst = (0..=last_start).filter_map(|start| percentile(99, start..start + 10)).max();
        let spread = waits.spread();
        assert_eq!(
            [spread.p50_ms, spread.p99_ms, spread.max_ms].map(Some),
            [50, 99, 100].map(|percent| percentile(percent, 0..seconds))
        );
        assert_eq!(Some(spread.worst_window_p99_ms), worst, "seed {seed}");
    }
}
