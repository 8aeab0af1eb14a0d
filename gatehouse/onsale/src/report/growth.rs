//! What a call costs against the number of subnets, from the reports of many runs, as an SVG file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use maud::{Markup, html};
use serde::Deserialize;

use super::chart::{colour, even_ticks};
use crate::record::Measured;
use crate::trace::World;

const PANEL_WIDTH: f64 = 330.0;
const LEFT: f64 = 50.0;
const RIGHT: f64 = PANEL_WIDTH - 20.0;
const TOP: f64 = 40.0;
const BOTTOM: f64 = 250.0;
const LEGEND: f64 = BOTTOM + 62.0;
const LEGEND_LINE: f64 = 18.0;
const TITLES: [&str; 3] = ["CPU, µs", "messages sent to nodes", "bytes sent to nodes"];

#[derive(Deserialize)]
struct Saved {
    world: World,
    seconds: f64,
    answered_calls_per_s: f64,
    #[serde(flatten)]
    measured: Measured,
}

/// By the number of subnets, the figure under each title.
type Line = BTreeMap<u16, [f64; 3]>;

/// Runs whose folders share a parent make one line, which takes that parent's name.
pub fn plot_growth(runs: &[PathBuf], out: &Path) -> Result<()> {
    let mut lines = BTreeMap::<String, Line>::new();
    for run in runs {
        let (subnets, costs) =
            read(run).with_context(|| format!("cannot use the report in {}", run.display()))?;
        let name = run.parent().and_then(Path::file_name).unwrap_or_default().to_string_lossy();
        lines.entry(name.replace('-', " ")).or_default().insert(subnets, costs);
    }
    let (width, height) = (PANEL_WIDTH * TITLES.len() as f64, LEGEND + LEGEND_LINE * lines.len() as f64);
    let svg = html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={"0 0 " (width) " " (height)} font-family="sans-serif" font-size="12" {
            rect width=(width) height=(height) fill="white" {}
            @for index in 0..TITLES.len() {
                g transform={"translate(" (PANEL_WIDTH * index as f64) ")"} { (panel(index, &lines)) }
            }
            @for (index, name) in lines.keys().enumerate() {
                text x=(LEFT) y=(LEGEND + LEGEND_LINE * index as f64) fill=(colour(index)) { "● " (name) }
            }
        }
    };
    fs::write(out, svg.into_string() + "\n").with_context(|| format!("could not write {}", out.display()))
}

fn read(run: &Path) -> Result<(u16, [f64; 3])> {
    let Saved { world, seconds, answered_calls_per_s, measured } =
        serde_json::from_slice(&fs::read(run.join("report.json"))?)?;
    let shares = answered_calls_per_s * seconds * f64::from(world.nodes);
    ensure!(shares > 0.0, "no call was answered");
    let totals = [measured.replica_cpu_s * 1e6, measured.sent.messages as f64, measured.sent.bytes as f64];
    Ok((world.subnets, totals.map(|total| total / shares)))
}

fn panel(which: usize, lines: &BTreeMap<String, Line>) -> Markup {
    let points = || lines.values().flatten();
    let across = even_ticks(0.0, points().map(|(subnets, _)| f64::from(*subnets)).fold(0.0, f64::max));
    let up = even_ticks(0.0, points().map(|(_, costs)| costs[which]).fold(0.0, f64::max));
    let x = |subnets: f64| (LEFT + (RIGHT - LEFT) * subnets / across[across.len() - 1]).round();
    let y = |cost: f64| (BOTTOM - (BOTTOM - TOP) * cost / up[up.len() - 1]).round();
    html! {
        text x=(LEFT) y=(TOP - 18.0) font-weight="bold" { (TITLES[which]) ", a call a replica" }
        text x=((LEFT + RIGHT) / 2.0) y=(BOTTOM + 36.0) text-anchor="middle" { "subnets" }
        @for tick in &up {
            line x1=(LEFT) x2=(RIGHT) y1=(y(*tick)) y2=(y(*tick)) stroke="#ddd" {}
            text x=(LEFT - 8.0) y=(y(*tick) + 4.0) text-anchor="end" { (tick) }
        }
        @for tick in &across {
            text x=(x(*tick)) y=(BOTTOM + 18.0) text-anchor="middle" { (tick) }
        }
        @for (index, line) in lines.values().enumerate() {
            @let places = || line.iter().map(|(subnets, costs)| (x(f64::from(*subnets)), y(costs[which])));
            @let path: Vec<_> = places().map(|(x, y)| format!("{x},{y}")).collect();
            polyline points=(path.join(" ")) fill="none" stroke=(colour(index)) stroke-width="2" {}
            @for (x, y) in places() { circle cx=(x) cy=(y) r="3" fill=(colour(index)) {} }
        }
    }
}
