//! One event, from its file to its last refund. This module has the network, and `gatehouse/box-office/drill` has the organiser,
//! the provider, the buyers and the gates.

use std::collections::BTreeMap;
use std::thread;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tess_cluster::Gateway;

use crate::box_office::BoxOffice;
use crate::nodes::kill_in_turn_until;
use crate::{Drill, Figures};

const SCENARIOS: [(&str, Plan); 3] = [
    ("kills", Plan { buyers: 1_000, buyers_per_minute: 3_000, payments_between_kills: Some(150) }),
    ("small", Plan { buyers: 300, buyers_per_minute: 60_000, payments_between_kills: None }),
    ("large", Plan { buyers: 3_000, buyers_per_minute: 60_000, payments_between_kills: None }),
];
const SHORT: [(&str, Plan); 1] =
    [("kills", Plan { buyers: 20, buyers_per_minute: 120, payments_between_kills: Some(15) })];

#[derive(Serialize)]
struct Plan {
    buyers: u32,
    buyers_per_minute: u32,
    /// Of the bridge. Without it, nothing is killed.
    payments_between_kills: Option<u32>,
}

/// The player stops at the first wrong answer, so these come only from a run that had none.
#[derive(Deserialize)]
struct Results {
    tickets: u32,
    bridge_kills: u32,
    page_errors: Vec<String>,
    seconds: Vec<(String, f64)>,
    waits_ms: BTreeMap<String, Vec<f64>>,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, plan) in drill.chosen(drill.pick(&SCENARIOS[..], &SHORT))? {
        figures.include(name, play(&drill.act(name), plan)?);
    }
    Ok(figures)
}

fn play(drill: &Drill, plan: &Plan) -> Result<Figures> {
    drill.progress.show("running the festival");
    let BoxOffice { cluster, mut gateways, player } = BoxOffice::open(drill, 3, "drill/main.ts", plan)?;
    let nodes = cluster.network().nodes().count();
    let (playing, mut figures) = (thread::spawn(|| player.finish::<Results>()), drill.figures());
    let has_kills = plan.payments_between_kills.is_some();
    if has_kills {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let killed = runtime.block_on(kill_in_turn_until(&cluster, || playing.is_finished()))?;
        figures.add("nodes killed", killed as f64, "").at_least(nodes as f64);
    }
    let results = playing.join().expect("reading a line does not panic")?;

    if has_kills {
        figures.add("bridges killed", results.bridge_kills.into(), "").at_least(2.0);
    }
    figures.add("tickets sold and refunded", results.tickets.into(), "").at_least(plan.buyers.into());
    for (step, seconds) in results.seconds {
        figures.add(step, seconds, "s");
    }
    for (step, mut waits) in results.waits_ms {
        waits.sort_by(f64::total_cmp);
        figures.add(format!("{step}: median"), waits[waits.len() / 2], "ms");
        figures.add(format!("{step}: p99"), waits[waits.len() * 99 / 100], "ms");
    }
    figures.none_of("errors in pages", results.page_errors);
    figures.none_of("gateways that stopped", gateways.iter_mut().filter_map(Gateway::exit));
    figures.none_of("unplanned exits", cluster.unexpected_exits().iter().map(ToString::to_string));
    Ok(figures)
}
