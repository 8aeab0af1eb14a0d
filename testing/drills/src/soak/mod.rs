//! Long sales, in which nothing that a node uses may go on growing.

mod age;
mod regulars;

use anyhow::Result;

use crate::{Drill, Figures};

const DRIFT_PERCENT_MAX: f64 = 10.0;

type Scenario = fn(&Drill) -> Result<Figures>;

pub(crate) fn run(drill: &Drill) -> Result<Figures> {
    let mut figures = drill.figures();
    for (name, play) in drill.chosen::<Scenario>(&[("regulars", regulars::run), ("age", age::run)])? {
        figures.include(name, play(&drill.act(name))?);
    }
    Ok(figures)
}
