//! The line Links of the second target: four wiped nodes fetch the state over limited, lossy links, during a sale.

use anyhow::Result;
use gatehouse_onsale::{Conditions, Standard};
use tess_cluster::Fault;

use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures, cold_state};

/// Each has the speed of every node's link, in Mbit/s.
const SCENARIOS: [(&str, u32); 3] = [("300", 300), ("100", 100), (COLD, 300)];
const SHORT_SCENARIOS: [(&str, u32); 1] = [("20", 20)];
/// One of four nodes is wiped, in the world of the line State.
const COLD: &str = "cold";
/// It must serve within so many times what a copy of the opening state takes on an idle link.
const COPY_TIMES_MAX: f64 = 1.6;
/// About what a user's account, and a live row's key, add to the state.
const ACCOUNT_BYTES: u64 = 64;
const KEY_BYTES_A_KIB: u64 = 96;

/// How much of its link a wiped node must use until it serves.
const LINK_PERCENT_MIN: f64 = 70.0;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, mbit) in drill.chosen(drill.pick(&SCENARIOS[..], &SHORT_SCENARIOS[..]))? {
        match *name {
            COLD => figures.include(name, play_cold(&drill.act(name), *mbit)?),
            _ => figures.include(&format!("{name} Mbit/s"), play(&drill.act(name), *mbit)?),
        }
    }
    Ok(figures)
}

fn play(drill: &Drill, mbit: u32) -> Result<Figures> {
    // At 100 Mbit/s the state alone takes 25 s, and the calls that come meanwhile take a sixth of the link.
    let usual = drill.standard(1, drill.pick(15 + 6_000 / u64::from(mbit), 15));
    let standard = Standard { scale: drill.pick(LAUNCH_SCALE_A_SUBNET, usual.scale), ..usual };
    let wipe = Drill::fault(drill.pick(5.0, 1.0), 0, 0..(standard.nodes - 1) / 3, Fault::Wipe);
    let conditions = Conditions { link_mbit: Some(mbit), ..Conditions::default() };

    let mut figures = drill.figures();
    let report = drill.play_under(conditions, standard.trace()?.with([wipe]), &mut figures)?;
    figures.waits(&report, 2);
    figures.add("wiped nodes", report.catch_ups.len() as f64, "").at_least(1.0);
    for catch_up in &report.catch_ups {
        let (node, seconds) = (catch_up.node, catch_up.seconds.unwrap_or(f64::INFINITY));
        figures
            .add(format!("node {node}: serving after"), seconds, "s")
            .in_full()
            .at_most(standard.seconds as f64);
        let used =
            figures.add(format!("node {node}: use of its link"), catch_up.link_percent.unwrap_or(0.0), "%");
        used.in_full().at_least(LINK_PERCENT_MIN);
    }
    Ok(figures)
}

fn play_cold(drill: &Drill, mbit: u32) -> Result<Figures> {
    let (usual, conditions) = cold_state::world(drill, 1);
    let world = usual.world();
    let kib = u64::from(world.sections + world.wallets) * u64::from(world.cell_kib);
    let state_bytes = kib * (1_024 + KEY_BYTES_A_KIB) + u64::from(world.users) * ACCOUNT_BYTES;
    let copy_s = state_bytes as f64 * 8.0 / (f64::from(mbit) * 1e6);
    let standard =
        Standard { nodes: drill.choices.nodes.unwrap_or(4), seconds: 20 + 2 * copy_s as u64, ..usual };
    let wipe = Drill::fault(10.0, 0, [standard.nodes - 1], Fault::Wipe);

    let mut figures = drill.figures();
    let conditions = Conditions { link_mbit: Some(mbit), ..conditions };
    let report = drill.play_under(conditions, standard.trace()?.with([wipe]), &mut figures)?;
    figures.waits(&report, 2);
    figures.add("a bare copy", copy_s, "s");
    let seconds = report.catch_ups.first().and_then(|it| it.seconds).unwrap_or(f64::INFINITY);
    figures.add("serving after", seconds, "s").at_most(COPY_TIMES_MAX * copy_s);
    Ok(figures)
}
