//! Figures from the reports of many runs, side by side in an SVG file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use maud::{Markup, html};
use serde::Deserialize;

use super::chart::{colour, even_ticks};
use crate::record::Measured;
use crate::trace::Kind;

const PANEL_WIDTH: f64 = 330.0;
const LEFT: f64 = 50.0;
const RIGHT: f64 = PANEL_WIDTH - 20.0;
const TOP: f64 = 40.0;
const BOTTOM: f64 = 250.0;
const LEGEND: f64 = BOTTOM + 62.0;
const LEGEND_LINE: f64 = 18.0;
const PANELS: usize = 3;
const TIMED_OPS: [&str; PANELS] = ["look", "hold", "buy"];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Plot {
    /// What a call costs, against the number of subnets.
    Growth,
    /// The slowest waits, against the rate at which calls were offered.
    Load,
}

#[derive(Deserialize)]
struct Saved {
    world: Shape,
    seconds: f64,
    answered_calls_per_s: f64,
    ops: BTreeMap<String, SavedOp>,
    #[serde(flatten)]
    measured: Measured,
}

#[derive(Deserialize)]
struct Shape {
    subnets: u16,
    nodes: u8,
}

#[derive(Deserialize)]
struct SavedOp {
    count: f64,
    worst_window_p99_ms: Option<f64>,
}

/// By a run's place along the bottom, its figure in each panel.
type Line = BTreeMap<u32, [f64; PANELS]>;

impl Plot {
    fn across(self) -> &'static str {
        match self {
            Self::Growth => "subnets",
            Self::Load => "thousands of calls offered a second",
        }
    }

    fn titles(self) -> [String; PANELS] {
        match self {
            Self::Growth => ["CPU, µs", "messages sent to nodes", "bytes sent to nodes"]
                .map(|cost| format!("{cost}, a call a replica")),
            Self::Load => TIMED_OPS.map(|op| format!("{op}: p99 of the worst 10 s, ms")),
        }
    }

    fn point(self, run: &Path) -> Result<(u32, [f64; PANELS])> {
        let Saved { world, seconds, answered_calls_per_s, ops, measured } =
            serde_json::from_slice(&fs::read(run.join("report.json"))?)?;
        ensure!(answered_calls_per_s > 0.0, "no call was answered");
        match self {
            Self::Growth => {
                let shares = answered_calls_per_s * seconds * f64::from(world.nodes);
                let totals =
                    [measured.replica_cpu_s * 1e6, measured.sent.messages as f64, measured.sent.bytes as f64];
                Ok((world.subnets.into(), totals.map(|total| total / shares)))
            }
            Self::Load => {
                let waits = TIMED_OPS.map(|op| ops.get(op)?.worst_window_p99_ms);
                ensure!(waits.iter().all(Option::is_some), "some wait had no end");
                let calls = Kind::ALL.into_iter().filter(|kind| !kind.is_read());
                let offered: f64 = calls.filter_map(|kind| ops.get(kind.name())).map(|op| op.count).sum();
                Ok(((offered / seconds / 1e3).round() as u32, waits.map(Option::unwrap_or_default)))
            }
        }
    }
}

/// Runs whose folders share a parent make one line, which takes that parent's name.
pub fn draw(plot: Plot, runs: &[PathBuf], out: &Path) -> Result<()> {
    let mut lines = BTreeMap::<String, Line>::new();
    for run in runs {
        let (place, figures) =
            plot.point(run).with_context(|| format!("cannot use the report in {}", run.display()))?;
        let name = run.parent().and_then(Path::file_name).unwrap_or_default().to_string_lossy();
        lines.entry(name.replace('-', " ")).or_default().insert(place, figures);
    }
    let (width, height) = (PANEL_WIDTH * PANELS as f64, LEGEND + LEGEND_LINE * lines.len() as f64);
    let svg = html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={"0 0 " (width) " " (height)} font-family="sans-serif" font-size="12" {
            rect width=(width) height=(height) fill="white" {}
            @for index in 0..PANELS {
                g transform={"translate(" (PANEL_WIDTH * index as f64) ")"} { (panel(plot, index, &lines)) }
            }
            @for (index, name) in lines.keys().enumerate() {
                text x=(LEFT) y=(LEGEND + LEGEND_LINE * index as f64) fill=(colour(index)) { "● " (name) }
            }
        }
    };
    fs::write(out, svg.into_string() + "\n").with_context(|| format!("could not write {}", out.display()))
}

fn panel(plot: Plot, which: usize, lines: &BTreeMap<String, Line>) -> Markup {
    let points = || lines.values().flatten();
    let across = even_ticks(0.0, points().map(|(place, _)| f64::from(*place)).fold(0.0, f64::max));
    let up = even_ticks(0.0, points().map(|(_, figures)| figures[which]).fold(0.0, f64::max));
    let x = |place: f64| (LEFT + (RIGHT - LEFT) * place / across[across.len() - 1]).round();
    let y = |figure: f64| (BOTTOM - (BOTTOM - TOP) * figure / up[up.len() - 1]).round();
    html! {
        text x=(LEFT) y=(TOP - 18.0) font-weight="bold" { (plot.titles()[which]) }
        text x=((LEFT + RIGHT) / 2.0) y=(BOTTOM + 36.0) text-anchor="middle" { (plot.across()) }
        @for tick in &up {
            line x1=(LEFT) x2=(RIGHT) y1=(y(*tick)) y2=(y(*tick)) stroke="#ddd" {}
            text x=(LEFT - 8.0) y=(y(*tick) + 4.0) text-anchor="end" { (tick) }
        }
        @for tick in &across {
            text x=(x(*tick)) y=(BOTTOM + 18.0) text-anchor="middle" { (tick) }
        }
        @for (index, line) in lines.values().enumerate() {
            @let places = || line.iter().map(|(place, figures)| (x(f64::from(*place)), y(figures[which])));
            @let path: Vec<_> = places().map(|(x, y)| format!("{x},{y}")).collect();
            polyline points=(path.join(" ")) fill="none" stroke=(colour(index)) stroke-width="2" {}
            @for (x, y) in places() { circle cx=(x) cy=(y) r="3" fill=(colour(index)) {} }
        }
    }
}
