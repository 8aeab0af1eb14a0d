//! Long sales, in which nothing that a node uses may go on growing.

mod age;
mod regulars;

use anyhow::Result;

use crate::{Drill, Figures};

const DRIFT_PERCENT_MAX: f64 = 10.0;

type Scenario = fn(&Drill) -> Result<Figures>;

const SCENARIOS: [(&str, Scenario); 4] = [
    ("regulars", regulars::run),
    ("age", age::run),
    ("age-full-cache", age::run_with_a_full_cache),
    ("age-cold", age::run_on_cold_state),
];

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, play) in drill.chosen(&SCENARIOS)? {
        figures.include(name, play(&drill.act(name))?);
    }
    Ok(figures)
}
