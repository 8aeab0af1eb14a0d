//! The gauntlet: odd on-sales under hard faults. `testing/drills/gauntlet.md` says what fails a trial.
//!
//! A trial is played and judged like a drill. Its trace is written as text, from the documents alone.

mod beside;
mod lodger;
mod script;
mod squeeze;
mod traffic;
mod trials;
mod verdict;

use std::fs;

use anyhow::Result;
use gatehouse_onsale::trace::Trace;
pub use trials::Trial;

use crate::{Drill, Figures, logs};

impl Trial {
    /// `load` multiplies the crowd. A miss is not an error: it is in the figures, which are also saved as `figures.json`.
    pub fn run(self, drill: &Drill, seed: u64, load: u32) -> Result<Figures> {
        let ((lines, beside), path) = (self.script(seed, load).finish(), drill.out.join("trial.jsonl"));
        fs::create_dir_all(&drill.out)?;
        fs::write(&path, lines)?;
        let (script, stage) = drill.stage(Trace::read(&path)?, |_| {})?;
        beside.play(drill, &script, &stage)?;

        let mut figures = drill.figures();
        let report = drill.conclude(stage, &mut figures)?;
        verdict::judge(drill, &report, &mut figures)?;
        if matches!(self, Self::CutDownloads) {
            figures.add("downloads cut short", logs::cut_downloads(&drill.out)? as f64, "").at_least(1.0);
        }
        if !beside.orders.is_empty() {
            figures.include("lodger", lodger::judge(drill)?);
        }
        figures.save(&drill.out.join("figures.json"))?;
        Ok(figures)
    }
}
