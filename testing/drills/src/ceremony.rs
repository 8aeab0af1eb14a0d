//! A network's life in its operators' hands: founded by a ceremony of processes, then during one sale restarted
//! node by node with SIGTERM, and with one machine lost and replaced at a new address. Meanwhile a backup is taken.

use std::process::Command;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, Result};
use gatehouse_onsale::trace::Line;
use tess_cluster::{Binary, Fault, Folder};
use tess_protocol::{NodeId, NodeIndex, SubnetId};

use crate::{Drill, Figures};

const SUBNETS: u16 = 2;
const REPLACED: NodeId = NodeId { subnet: SubnetId(0), index: NodeIndex(2) };
const BACKED_UP: NodeId = NodeId { subnet: SubnetId(0), index: NodeIndex(0) };
/// No other node listens there, or knows of it.
const NEW_PEER_PORT: u16 = 7099;
/// How long a node that is restarted stays down.
const DOWN_S: f64 = 1.0;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let (turn_s, nodes) = (drill.pick(5.0, 2.5), drill.standard(SUBNETS, 0).nodes);
    let turn = |node: u8| turn_s * f64::from(node + 1);
    let (lost_s, replaced_s) = (turn(nodes), turn(nodes + 1));
    let standard = drill.standard(SUBNETS, replaced_s as u64 + drill.pick(15, 3));

    let mut faults: Vec<Line> = Vec::new();
    for node in 0..nodes {
        for (at_s, fault) in [(turn(node), Fault::Kill), (turn(node) + DOWN_S, Fault::Start)] {
            faults.extend((0..SUBNETS).map(|subnet| Drill::fault(at_s, subnet, [node], fault)));
        }
    }
    for (at_s, fault) in [(lost_s, Fault::Kill), (replaced_s, Fault::Wipe)] {
        faults.push(Drill::fault(at_s, REPLACED.subnet.0, [REPLACED.index.0], fault));
    }

    let (script, stage) = drill.stage(standard.trace()?.with(faults), |options| {
        (options.ceremony, options.kills_politely, options.admin) = (true, true, true);
    })?;
    let folder = stage.cluster.folder().clone();
    let network: serde_json::Value = serde_json::from_slice(&fs::read(folder.network_file())?)?;
    let mut figures = drill.figures();
    stage.play(&script, &drill.sale_options(), |clock| {
        thread::sleep(clock.instant((lost_s * 1e6) as u64).saturating_duration_since(Instant::now()));
        folder.move_peer_port(REPLACED, NEW_PEER_PORT)?;
        let words = ["backup", "backup", "--from", &folder.admin_address(BACKED_UP)?];
        time_tess(&folder, "backup under load", &words, &mut figures)
    })?;
    time_tess(&folder, "check of the backup", &["verify", "backup", "--scratch", "."], &mut figures)?;
    let mut stops = 0;
    for node in folder.network().nodes() {
        stops += fs::read_to_string(folder.log(node))?.matches("stopped cleanly").count();
    }
    let log = fs::read_to_string(folder.log(REPLACED))?;
    let starts_elsewhere = log.matches(&format!(":{NEW_PEER_PORT} ")).count();

    let everyone = f64::from(SUBNETS) * f64::from(nodes);
    let sign_offs = network["sign_offs"].as_array().map_or(0, Vec::len);
    figures.add("nodes that signed the network file", sign_offs as f64, "").at_least(everyone);
    figures.add("clean stops on SIGTERM", stops as f64, "").in_full().at_least(everyone + 1.0);
    figures.add("starts at a new address", starts_elsewhere as f64, "").at_least(1.0);
    let report = drill.conclude(stage, &mut figures)?;
    figures.add("calls answered", report.answered_calls_per_s, "a second");
    figures.add("fresh reads", report.fresh_reads_percent, "%").in_full().at_least(99.0);
    for (after, fault, limit_s) in [("a restart", Fault::Start, 10.0), ("the replacement", Fault::Wipe, 30.0)]
    {
        let catch_ups = report.catch_ups.iter().filter(|catch_up| catch_up.after == fault);
        let slowest_s = catch_ups.map(|it| it.seconds.unwrap_or(f64::INFINITY)).reduce(f64::max);
        let slowest_s = slowest_s.unwrap_or(f64::INFINITY);
        figures.add(format!("slowest catch-up after {after}"), slowest_s, "s").in_full().at_most(limit_s);
    }
    figures.waits(&report, 2);
    Ok(figures)
}

fn time_tess(folder: &Folder, what: &str, words: &[&str], figures: &mut Figures) -> Result<()> {
    let (mut tess, began) = (Command::new(Binary::Tess.build()?.canonicalize()?), Instant::now());
    let output = tess.current_dir(folder.path()).args(words).args(["--dir", ".", "--json"]).output()?;
    let said: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let bytes = said["bytes"].as_f64().with_context(|| format!("the {what} failed: {said}"))?;
    figures.add(format!("{what}: size"), bytes / 1e6, "MB");
    figures.add(format!("{what}: time"), began.elapsed().as_secs_f64(), "s");
    Ok(())
}
