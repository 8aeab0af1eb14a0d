//! What a drill measured, and whether that is good enough.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use gatehouse_onsale::Report;
use gatehouse_onsale::report::CatchUp;
use serde::Serialize;

use crate::Form;

const EVIDENCE_SHOWN_MAX: usize = 10;

#[derive(Debug)]
pub struct Figures {
    form: Form,
    rows: Vec<Figure>,
}

#[derive(Debug, Serialize)]
struct Figure {
    name: String,
    /// Infinite, and so `null`, for something that never happened.
    value: f64,
    unit: &'static str,
    limit: Option<Limit>,
    met: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    evidence: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

/// A figure that has just been added, and may be given a limit.
pub struct Added<'a> {
    figure: &'a mut Figure,
    form: Form,
    is_judged: bool,
}

impl Figures {
    pub(crate) fn new(form: Form) -> Self {
        Self { form, rows: Vec::new() }
    }

    pub fn add(&mut self, name: impl Into<String>, value: f64, unit: &'static str) -> Added<'_> {
        let figure = Figure { name: name.into(), value, unit, limit: None, met: true, evidence: Vec::new() };
        Added { figure: self.rows.push_mut(figure), form: self.form, is_judged: true }
    }

    /// Counts things that must not happen, and shows the first few.
    pub fn none_of(&mut self, name: impl Into<String>, found: impl IntoIterator<Item = String>) {
        let mut found: Vec<_> = found.into_iter().collect();
        let added = self.add(name, found.len() as f64, "");
        found.truncate(EVIDENCE_SHOWN_MAX);
        added.figure.evidence = found;
        added.at_most(0.0);
    }

    /// Each op's p99 in its worst window, held to the first or the second `row` of the target. With sites it is that of the worst site.
    pub fn waits(&mut self, report: &Report, row: u64) {
        for (kind, op) in report.ops.iter().filter(|(_, op)| op.count > 0) {
            let at_sites = report.sites.iter().filter_map(|site| site.ops.get(kind));
            let worst =
                at_sites.fold(op.waits.worst_window_p99_ms, |worst, it| worst.max(it.worst_window_p99_ms));
            let p99_ms = worst.ms().unwrap_or(f64::INFINITY);
            let added = self.add(format!("{}: p99 in the worst window", kind.name()), p99_ms, "ms");
            added.in_full().at_most((row * report.target.line.first_row_ms(*kind)) as f64);
        }
    }

    /// How long each node took to serve current reads, held to its deadline. One that was struck again before
    /// either is left out.
    pub fn catch_ups(&mut self, report: &Report) {
        for catch_up in report.catch_ups.iter().filter(|it| it.seconds.is_some() || it.late) {
            let CatchUp { subnet, node, at_us, after, seconds, .. } = *catch_up;
            let name =
                format!("node {subnet}.{node}: serving after the {after:?} at {} s", at_us / 1_000_000);
            let added = self.add(name.to_lowercase(), seconds.unwrap_or(f64::INFINITY), "s");
            added.in_full().at_most(CatchUp::allowed_s(after));
        }
    }

    /// Takes in the figures of one part of a drill.
    pub fn include(&mut self, part: &str, figures: Self) {
        let rename = |figure: Figure| Figure { name: format!("{part}: {}", figure.name), ..figure };
        self.rows.extend(figures.rows.into_iter().map(rename));
    }

    pub fn append(&mut self, figures: Self) {
        self.rows.extend(figures.rows);
    }

    pub fn are_met(&self) -> bool {
        self.rows.iter().all(|figure| figure.met)
    }

    pub(crate) fn save(&self, path: &Path) -> Result<()> {
        let short = self.form == Form::Short;
        let json = serde_json::json!({ "met": self.are_met(), "short": short, "figures": self.rows });
        fs::write(path, format!("{json:#}\n")).with_context(|| format!("could not write {}", path.display()))
    }
}

impl Added<'_> {
    /// The limit that follows depends on speed or size, so the short form ignores it.
    #[must_use]
    pub fn in_full(self) -> Self {
        Self { is_judged: self.form == Form::Full, ..self }
    }

    pub fn at_most(self, most: f64) {
        let met = self.figure.value <= most;
        self.judge(Limit::AtMost(most), met);
    }

    pub fn at_least(self, least: f64) {
        let met = self.figure.value >= least;
        self.judge(Limit::AtLeast(least), met);
    }

    fn judge(self, limit: Limit, met: bool) {
        if self.is_judged {
            (self.figure.limit, self.figure.met) = (Some(limit), met);
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rounded = |value: f64| (value * 100.0).round() / 100.0;
        let width = self.rows.iter().map(|figure| figure.name.len()).max().unwrap_or(0);
        for Figure { name, value, unit, limit, met, evidence } in &self.rows {
            let limit = match limit {
                Some(Limit::AtMost(most)) => format!("at most {}", rounded(*most)),
                Some(Limit::AtLeast(least)) => format!("at least {}", rounded(*least)),
                None => String::new(),
            };
            let (value, verdict) = (rounded(*value), if *met { "" } else { "MISSED" });
            writeln!(f, "{}", format!("{name:width$} {value:>10} {unit:7} {limit:16} {verdict}").trim_end())?;
            evidence.iter().try_for_each(|line| writeln!(f, "    {line}"))?;
        }
        match self.rows.iter().filter(|figure| !figure.met).count() {
            0 => write!(f, "passed"),
            missed => write!(f, "missed {missed} of its limits"),
        }
    }
}
