//! The lines Europe and World of the second target: two subnets at the launch's load, with their nodes at real distances.

use anyhow::Result;
use gatehouse_onsale::{Conditions, Sites, Standard};
use tess_cluster::Fault;

use crate::drill::LAUNCH_SCALE_A_SUBNET;
use crate::{Drill, Figures};

/// Each has its sites, and whether as many of them fail as a subnet tolerates.
const SCENARIOS: [(&str, (&str, bool)); 4] = [
    ("europe", ("europe", false)),
    ("europe-faulty", ("europe", true)),
    ("world", ("world", false)),
    ("world-faulty", ("world", true)),
];

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, (sites, has_faults)) in drill.chosen(drill.pick(&SCENARIOS[..], &SCENARIOS[3..]))? {
        figures.include(name, play(&drill.act(name), sites, *has_faults)?);
    }
    Ok(figures)
}

fn play(drill: &Drill, sites: &str, has_faults: bool) -> Result<Figures> {
    let usual = drill.standard(2, drill.pick(60, 6));
    let standard = Standard { scale: drill.pick(2.0 * LAUNCH_SCALE_A_SUBNET, usual.scale), ..usual };
    // The first sites of each list are near each other, so without them a quorum must reach the furthest.
    let (failing, seconds) = (0..(standard.nodes - 1) / 3, standard.seconds as f64);
    let faults =
        [(seconds / 6.0, Fault::Kill), (seconds * 0.75, Fault::Start)].into_iter().filter(|_| has_faults);
    let faults = faults
        .flat_map(|(at_s, fault)| [0, 1].map(|subnet| Drill::fault(at_s, subnet, failing.clone(), fault)));
    let conditions = Conditions { sites: Some(Sites::named(sites)?), ..Conditions::default() };

    let mut figures = drill.figures();
    let report =
        drill.play_under(conditions, standard.trace()?.with(Vec::from_iter(faults)), &mut figures)?;
    figures.waits(&report, 1 + u64::from(has_faults));
    figures.catch_ups(&report);
    Ok(figures)
}
