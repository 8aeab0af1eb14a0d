//! The box office's waiting room at a twentieth of the launch's size. `gatehouse/box-office/drill/waiting-room` plays it.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tess_cluster::Gateway;

use crate::box_office::BoxOffice;
use crate::{Drill, Figures};

/// Turns come at a twentieth of the highest pace.
const FULL: Plan =
    Plan { pages: 100_000, players: 8, servers: 4, buyers_per_minute: 3_000, waiting_s: 20, selling_s: 30 };
/// Its pages are just enough to be a crowd.
const SHORT: Plan =
    Plan { pages: 1_000, players: 1, servers: 3, buyers_per_minute: 120, waiting_s: 2, selling_s: 20 };
/// One is killed, and three are left.
const GATEWAYS: u8 = 4;

#[derive(Serialize)]
struct Plan {
    pages: u32,
    players: u32,
    servers: u32,
    buyers_per_minute: u32,
    waiting_s: u32,
    selling_s: u32,
}

/// The player stops at the first wrong answer, so these come only from a run that had none.
#[derive(Deserialize)]
struct Results {
    joins_a_second: f64,
    /// By phase, and then by kind of process.
    cores: BTreeMap<String, BTreeMap<String, f64>>,
    open_sockets: f64,
    proof_bytes: f64,
    draw_ms: Vec<f64>,
    browsers_draw_ms: Vec<f64>,
    order_ms: Vec<f64>,
    paid_ms: Vec<f64>,
    page_errors: Vec<String>,
}

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let plan = drill.pick(FULL, SHORT);
    drill.progress.show("filling the waiting room");
    let BoxOffice { cluster, mut gateways, player } =
        BoxOffice::open(drill, GATEWAYS, "drill/waiting-room/main.ts", &plan)?;
    let (results, mut figures) = (player.finish::<Results>()?, drill.figures());

    figures.add("joins", results.joins_a_second, "/s");
    for (phase, cores) in &results.cores {
        cores.iter().for_each(|(kind, cores)| _ = figures.add(format!("{phase}: {kind}"), *cores, "cores"));
    }
    let served =
        results.cores["waiting"].iter().filter(|(kind, _)| *kind != "players").map(|(_, cores)| cores);
    figures.add("waiting: all but the players", served.sum(), "cores").in_full().at_most(2.0);
    figures.add("connections of waiting browsers", results.open_sockets, "").in_full().at_most(0.0);
    figures.add("the event's proof", results.proof_bytes, "bytes");
    figures.add("pages that verified the draw", results.draw_ms.len() as f64, "").at_least(plan.pages.into());
    let turns = plan.selling_s * plan.buyers_per_minute / 60;
    // A browser's place is not played.
    figures.add("orders paid", results.paid_ms.len() as f64, "").at_least(f64::from(turns - 3));
    for (step, mut waits, limit_ms) in [
        ("from the draw to its proof", results.draw_ms, Some(10_000.0)),
        ("from the opening to a browser's place", results.browsers_draw_ms, Some(10_000.0)),
        ("from Pay to a certified order", results.order_ms, Some(1_000.0)),
        ("from Pay to a ticket", results.paid_ms, None),
    ] {
        waits.sort_by(f64::total_cmp);
        figures.add(format!("{step}: median"), waits[waits.len() / 2], "ms");
        let p99 = figures.add(format!("{step}: p99"), waits[waits.len() * 99 / 100], "ms");
        if let Some(limit_ms) = limit_ms {
            p99.in_full().at_most(limit_ms);
        }
    }
    figures.none_of("errors in pages", results.page_errors);
    figures.none_of("other gateways that stopped", gateways[1..].iter_mut().filter_map(Gateway::exit));
    figures.none_of("unplanned exits", cluster.unexpected_exits().iter().map(ToString::to_string));
    Ok(figures)
}
