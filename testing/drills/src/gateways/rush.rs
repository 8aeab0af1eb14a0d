//! The line Rush: new buyers come at three times what the gateways can carry.
//!
//! Each buyer looks when it comes, and then holds a seat and looks again. The gateways share one core, so that a crowd that one
//! machine can play is too much for them. A first sale, whose crowd grows steadily, finds their best rate.

use anyhow::Result;
use gatehouse_onsale::buyers::Setup;
use gatehouse_onsale::record::{Call, Entry, Read};
use gatehouse_onsale::trace::{Action, Event, Op, Sender, World};
use gatehouse_onsale::{Record, Report, Standard};

use super::{events_of, play, set_cores_aside};
use crate::{Drill, Figures};

/// A process may open only 20,000 files. So three gateways have workers, or else sixteen without ask two upstream ones.
const SCENARIOS: [(&str, usize); 2] = [("workers", 3), ("two-tiers", 16)];
const OVERLOAD: f64 = 3.0;
/// When a buyer's events are due, from its arrival.
const VISIT_US: [u64; 3] = [0, 1_000_000, 2_000_000];
const WINDOW_S: usize = 5;
/// After the backlog could have cleared.
const RECOVERY_S: f64 = 20.0;
/// Every sale waits this long for answers after its last event.
const GRACE_S: f64 = 30.0;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let (mut all, own_cores) = (drill.figures(), set_cores_aside(drill, 1)?);
    for &(name, gateways) in drill.chosen(&SCENARIOS)?.into_iter().take(drill.pick(SCENARIOS.len(), 1)) {
        let setup = Setup { gateways: Some(gateways), own_cores, replicas_refuse: true, ..Setup::default() };
        all.include(name, rush(&drill.act(name), &setup)?);
    }
    Ok(all)
}

fn rush(drill: &Drill, setup: &Setup) -> Result<Figures> {
    let mut figures = drill.figures();
    let best = match drill.choices.rate {
        Some(rate) => rate,
        None => best_rate(&drill.act("ramp"), setup, &mut figures)?,
    };
    figures.add("the best rate", best, "events/s");

    let (seconds, buyers_per_s) = (drill.pick(30.0, 1.0), OVERLOAD * best / VISIT_US.len() as f64);
    let cleared_s = OVERLOAD * seconds;
    let arrivals = (0..(seconds * buyers_per_s) as u32).map(|buyer| f64::from(buyer) / buyers_per_s);
    // A last buyer keeps the sale open until all should have been served.
    let last = drill.pick(Some(cleared_s + RECOVERY_S - GRACE_S / 2.0), None);
    let (report, usage) =
        play(drill, visits(drill, arrivals.chain(last).collect())?, setup, &mut figures, |_, _| Ok(()))?;

    // Until the first buyers' last events are due, less than the full load is offered.
    let rates = answers_each_second(&report);
    let during = rates.iter().copied().take(seconds as usize).skip(VISIT_US.len());
    let least = window_means(&Vec::from_iter(during)).fold(f64::INFINITY, f64::min);
    figures
        .add("answered in the worst 5 s, of the best rate", 100.0 * least / best, "%")
        .in_full()
        .at_least(90.0);
    let (first_answers_us, last_answer_us) = answer_times(drill, report.world.trace.users)?;
    let was_connected =
        |entry: &Entry| times_of(entry).is_some_and(|(user, due_us, _)| first_answers_us[user] <= due_us);
    let percent = drill.percent_of_row_among(2, was_connected)?;
    figures.add("p99 of those who were connected, of the second row", percent, "%").in_full().at_most(100.0);
    figures.add("dials for each buyer", usage.dials as f64 / usage.dialers as f64, "");
    figures.add("completed handshakes for each buyer", usage.handshakes as f64 / usage.dialers as f64, "");
    figures.add("dials to replicas", usage.replica_dials as f64, "").in_full().at_most(0.0);
    figures
        .add("all were served after", last_answer_us as f64 / 1e6, "s")
        .in_full()
        .at_most(cleared_s + RECOVERY_S);
    Ok(figures)
}

/// The most events that were answered in any 5 s, while the arrivals rose steadily past what one core can carry.
fn best_rate(drill: &Drill, setup: &Setup, all: &mut Figures) -> Result<f64> {
    let (seconds, last_per_s) = drill.pick((30.0, 4_000.0), (6.0, 30.0));
    let buyers = seconds * last_per_s / 2.0;
    let arrivals = (0..buyers as u32).map(|buyer| seconds * (f64::from(buyer) / buyers).sqrt());
    let mut figures = drill.figures();
    let (report, _) = play(drill, visits(drill, arrivals.collect())?, setup, &mut figures, |_, _| Ok(()))?;
    let best = window_means(&answers_each_second(&report)).fold(0.0, f64::max);
    // If the gateways kept up to the end, this is not their best.
    let offered = last_per_s * VISIT_US.len() as f64;
    figures
        .add("the best rate, of the last that was offered", 100.0 * best / offered, "%")
        .in_full()
        .at_most(80.0);
    all.include("ramp", figures);
    Ok(best)
}

/// Each buyer takes its section and seats from a hold of the standard sale.
fn visits(drill: &Drill, arrivals_s: Vec<f64>) -> Result<(World, Vec<Event>)> {
    let users = Some(100.max(arrivals_s.len() as u32));
    let standard = Standard { nodes: 4, users, cell_kib: 1, ..drill.standard(1, 10) };
    let holds = events_of(&standard)?.filter(|event| matches!(event.action, Action::Call(Op::Hold { .. })));
    let (holds, mut events) = (Vec::from_iter(holds.map(|event| event.action)), Vec::new());
    for ((user, arrival_s), hold) in (0..).zip(arrivals_s).zip(holds.iter().cycle()) {
        let look = Action::Look { section: hold.section().unwrap_or(0) };
        events.extend(VISIT_US.into_iter().zip([look.clone(), hold.clone(), look]).map(
            |(after_us, action)| Event {
                at_us: (arrival_s * 1e6) as u64 + after_us,
                user,
                sender: Sender::Person,
                action,
            },
        ));
    }
    Ok((standard.world(), events))
}

fn answers_each_second(report: &Report) -> Vec<f64> {
    let both = report.answered_calls_each_second.iter().zip(&report.answered_reads_each_second);
    both.map(|(calls, reads)| (calls + reads) as f64).collect()
}

fn window_means(rates: &[f64]) -> impl Iterator<Item = f64> {
    rates.windows(WINDOW_S).map(|window| window.iter().sum::<f64>() / WINDOW_S as f64)
}

/// When each user had its first answer, and when the last event of the crowd was answered.
fn answer_times(drill: &Drill, users: u32) -> Result<(Vec<u64>, u64)> {
    let (mut first_us, mut last_us) = (vec![u64::MAX; users as usize], 0);
    for entry in Record::within(&drill.out).readers()?.into_iter().flatten() {
        if let Some((user, _, Some(verified_us))) = times_of(&entry?) {
            first_us[user] = verified_us.min(first_us[user]);
            last_us = if user + 1 < first_us.len() { verified_us.max(last_us) } else { last_us };
        }
    }
    Ok((first_us, last_us))
}

/// An event's user, when it was due, and when it was answered.
fn times_of(entry: &Entry) -> Option<(usize, u64, Option<u64>)> {
    match entry {
        Entry::Call(Call { user, due_us, outcome, .. }) => {
            Some((*user as usize, *due_us, outcome.as_ref().map(|it| it.verified_us)))
        }
        Entry::Read(Read { user, due_us, answer, .. }) => {
            Some((*user as usize, *due_us, answer.as_ref().map(|it| it.verified_us)))
        }
        _ => None,
    }
}
