//! A step on one subnet is an ordinary on-sale: signed calls, verified replies, and a record that must pass.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gatehouse_onsale::record::{Entry, Verdict};
use gatehouse_onsale::trace::{Action, Event, Line, Op, Sender, Trace};
use gatehouse_onsale::{Progress, Record, Script, Stage, conclude, sale};

use crate::load::WORLD;
use crate::{Cores, Fate, Hold, Load, Step};

/// `dir` is deleted afterwards, unless something went wrong.
pub fn step(load: Load, cores: &Cores, dir: &Path) -> Result<Step> {
    let lines = load.holds().map(|Hold { at_us, user, section, seat }| {
        let action = Action::Call(Op::Hold { section, seats: vec![seat] });
        Ok(Line::Event(Event { at_us, user, sender: Sender::Person, action }))
    });
    let script = Script::prepare(Trace { world: WORLD, lines: Box::new(lines) }, dir)?;
    let options = Stage::cluster_options(&script)?;
    let stage = cores.for_members(|| Stage::set(&script, options, dir, Progress::Hidden))?;

    let mut cpu = Duration::ZERO;
    stage.play(&script, &sale::Options::default(), |clock| {
        let [before, after] = [load.measured_us().start, load.measured_us().end].map(|at_us| {
            thread::sleep(clock.instant(at_us).saturating_duration_since(Instant::now()));
            stage.cluster.usage().iter().map(|node| node.cpu).sum::<Duration>()
        });
        cpu = after - before;
        Ok(())
    })?;
    drop(stage);

    let report = conclude(dir)?;
    ensure!(report.passes(), "in {}:\n{report}", dir.display());
    let mut fates = Vec::new();
    for entry in Record::within(dir).readers()?.into_iter().flatten() {
        if let Entry::Call(call) = entry? {
            let answer = call.outcome.map(|outcome| (outcome.verified_us, outcome.verdict == Verdict::Done));
            fates.push(Fate { due_us: call.due_us, sent_us: call.sent_us, answer });
        }
    }
    fs::remove_dir_all(dir)?;
    Ok(Step::of(load, fates, cpu))
}
