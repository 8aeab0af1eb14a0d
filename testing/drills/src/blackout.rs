//! All 13 nodes lose power under load, and only nine come back. Calls from before the cut are sent again, and must
//! get the outcomes that they had. Then one of the nine restarts, and the subnet has to resume with its help.

use anyhow::Result;
use gatehouse_onsale::Report;
use gatehouse_onsale::trace::{Action, Event, Line, Sender, World};
use tess_cluster::Fault;

use crate::{Drill, Figures};

const RESUME_S_MAX: f64 = 5.0;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let turn_s = drill.pick(20.0, 2.0);
    let standard = drill.standard(1, 3 * turn_s as u64);
    let world = World { nodes: 13, ..standard.world() };
    let (cut_s, restart_s) = (turn_s, 2.0 * turn_s);
    let faults = [
        Drill::fault(cut_s, 0, 0..13, Fault::PowerOff),
        Drill::fault(cut_s + 1.0, 0, 0..9, Fault::Start),
        Drill::fault(restart_s, 0, [0], Fault::PowerOff),
        Drill::fault(restart_s + 1.0, 0, [0], Fault::Start),
    ];

    // Those who called in the last second had the newest outcomes, or none yet. Most have not called since.
    let cut_us = (cut_s * 1e6) as u64;
    let mut resends = Vec::new();
    for line in standard.trace_in(world)?.lines {
        if let Line::Event(Event { at_us, user, action: Action::Call(_), .. }) = line?
            && (cut_us - 1_000_000..cut_us).contains(&at_us)
        {
            let at_us = at_us + cut_us / 2 + 1_000_000;
            resends.push(Line::Event(Event { at_us, user, sender: Sender::Person, action: Action::Resend }));
        }
    }
    let mut figures = drill.figures();
    figures.add("calls sent again after the cut", resends.len() as f64, "").at_least(1.0);

    let report = drill.play(standard.trace_in(world)?.with(faults).with(resends), &mut figures)?;
    for (name, from_s) in [("nine of 13 started", cut_s + 1.0), ("one of nine started", restart_s + 1.0)] {
        let added = figures.add(format!("{name}: serving after"), serving_s(&report, from_s), "s");
        added.in_full().at_most(RESUME_S_MAX);
    }
    Ok(figures)
}

/// A node serves only once it has certified a new block, so this bounds the time to finalize one.
fn serving_s(report: &Report, started_s: f64) -> f64 {
    let started = report.catch_ups.iter().filter(|catch_up| catch_up.at_us == (started_s * 1e6) as u64);
    started
        .map(|catch_up| catch_up.seconds.unwrap_or(f64::INFINITY))
        .reduce(f64::max)
        .unwrap_or(f64::INFINITY)
}
