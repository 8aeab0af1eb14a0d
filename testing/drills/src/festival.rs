//! One event, from its file to its last refund. This module has the network, and `gatehouse/box-office/drill` has the organiser,
//! the provider, the buyers and the gates.

use std::collections::BTreeMap;
use std::path::{self, Path};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tess_cluster::{Binary, Cluster, Gateway, Options};

use crate::nodes::{TIMEOUT, kill_in_turn_until};
use crate::player::Player;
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
    let (tess, out) = (path::absolute(Binary::Tess.build()?)?, path::absolute(&drill.out)?);
    let (nodes, rtt) = (drill.pick(13, 4), Duration::from_millis(drill.pick(30, 0)));
    let cluster = Cluster::create(
        out.join("nodes"),
        Options { nodes, rtt, gateways: 3, ..Options::new(tess.clone()) },
    )?;
    cluster.wait_ready(TIMEOUT, |_, _| {})?;
    let mut gateways = Gateway::start_listed(&tess, cluster.folder(), TIMEOUT)?;
    let organiser = out.join("organiser");
    admit_organiser(&tess, &cluster, &organiser)?;

    drill.progress.show("running the festival");
    let place = json!({ "tess": tess, "dir": organiser, "out": out, "nodes": cluster.folder().path() });
    let mut command = Command::new("node");
    command.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../gatehouse/box-office"));
    let mut player = Player::start(command.args([
        "--import",
        "tsx",
        "drill/main.ts",
        &place.to_string(),
        &json!(plan).to_string(),
    ]))?;
    player.wait_until_ready()?;
    let (playing, mut figures) = (thread::spawn(|| player.finish::<Results>()), drill.figures());
    let has_kills = plan.payments_between_kills.is_some();
    if has_kills {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let killed = runtime.block_on(kill_in_turn_until(&cluster, || playing.is_finished()))?;
        figures.add("nodes killed", killed as f64, "").at_least(nodes.into());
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

/// The organiser gets what any tenant does: the network file, and an admitted key.
fn admit_organiser(tess: &Path, cluster: &Cluster, organiser: &Path) -> Result<()> {
    let run = |dir: &Path, words: &[&str]| {
        let output = Command::new(tess).arg("--dir").arg(dir).args(words).output()?;
        ensure!(output.status.success(), "tess {}: {}", words[0], String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    };
    fs::create_dir_all(organiser)?;
    fs::copy(cluster.folder().network_file(), organiser.join("network.json"))?;
    let owner = run(organiser, &["whoami"])?;
    run(cluster.folder().path(), &["admit", "1", "--name=festival", "--owner", owner.trim()]).map(drop)
}
