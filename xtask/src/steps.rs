//! Runs named steps side by side, keeps their output apart, and times them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};

use crate::cargo;

/// With fewer cores, tests of real nodes would starve each other, so steps take turns.
const SIDE_BY_SIDE_CORES_MIN: usize = 24;
const REPEATED_BYTES_MAX: usize = 8_000;

/// Commands that run in order until one fails.
pub(crate) struct Step {
    pub(crate) name: &'static str,
    pub(crate) commands: Vec<Command>,
}

struct Finished {
    name: &'static str,
    took: Duration,
    passed: bool,
}

/// Remembers how each step went.
pub(crate) struct StepRunner {
    /// This run's own, so that a test which fails once in many runs can still be found.
    folder: PathBuf,
    started: Instant,
    finished: Mutex<Vec<Finished>>,
}

pub(crate) fn run_side_by_side() -> bool {
    thread::available_parallelism().is_ok_and(|cores| cores.get() >= SIDE_BY_SIDE_CORES_MIN)
}

impl StepRunner {
    /// Makes a folder within `runs`, named after the time.
    pub(crate) fn new(runs: &Path) -> Result<Self> {
        let folder = runs.join(SystemTime::UNIX_EPOCH.elapsed()?.as_secs().to_string());
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, started: Instant::now(), finished: Mutex::default() })
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Runs every one of the steps, whichever fail.
    pub(crate) fn run(&self, steps: Vec<Step>) {
        thread::scope(|scope| {
            for step in steps {
                if run_side_by_side() {
                    scope.spawn(|| self.time(step, |step| run_logged(step, &self.folder)));
                } else {
                    self.time(step, |step| step.commands.iter_mut().try_for_each(cargo::run));
                }
            }
        });
    }

    pub(crate) fn has_passed(&self, name: &str) -> bool {
        self.finished.lock().expect("no step panics").iter().any(|step| step.name == name && step.passed)
    }

    /// Prints each step's time, and fails if any step did. A failed step's last lines come again first, since they name its failed
    /// tests, and a CI service may keep only the end of the output.
    pub(crate) fn conclude(self) -> Result<()> {
        let finished = self.finished.into_inner().expect("no step panics");
        for step in finished.iter().filter(|step| !step.passed && run_side_by_side()) {
            let log = fs::read(log_file(&self.folder, step.name))?;
            let end = String::from_utf8_lossy(&log[log.len().saturating_sub(REPEATED_BYTES_MAX)..]);
            eprintln!("\n==== the end of {}\n{end}", step.name);
        }
        for Finished { name, took, passed } in &finished {
            eprintln!("{name:>12} {:5} s  {}", took.as_secs(), if *passed { "passed" } else { "FAILED" });
        }
        eprintln!("{:>12} {:5} s", "in all", self.started.elapsed().as_secs());
        eprintln!("The results are kept in {}.", self.folder.display());
        let failed: Vec<_> = finished.iter().filter(|step| !step.passed).map(|step| step.name).collect();
        ensure!(failed.is_empty(), "these steps failed: {}", failed.join(", "));
        Ok(())
    }

    fn time(&self, mut step: Step, run: impl FnOnce(&mut Step) -> Result<()>) {
        let started = Instant::now();
        let passed = run(&mut step).inspect_err(|error| eprintln!("error: {error:#}")).is_ok();
        let finished = Finished { name: step.name, took: started.elapsed(), passed };
        self.finished.lock().expect("no step panics").push(finished);
    }
}

fn log_file(folder: &Path, step: &str) -> PathBuf {
    folder.join(step).with_extension("log")
}

/// The step's output goes to a file while it runs, and is shown in one piece when it ends.
fn run_logged(step: &mut Step, folder: &Path) -> Result<()> {
    let path = log_file(folder, step.name);
    eprintln!("{}: writing to {}", step.name, path.display());
    let log = File::create(&path)?;
    let result = step.commands.iter_mut().try_for_each(|command| {
        cargo::run(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log.try_clone()?))
    });

    let mut stderr = io::stderr().lock();
    writeln!(stderr, "\n==== {}", step.name)?;
    io::copy(&mut File::open(path)?, &mut stderr)?;
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_failed_step_fails_the_run_and_stops_no_other_step() {
        let step =
            |name, programs: &[&str]| Step { name, commands: programs.iter().map(Command::new).collect() };
        let runs = tempfile::tempdir().unwrap();
        let runner = StepRunner::new(runs.path()).unwrap();
        runner.run(vec![step("bad", &["false", "true"]), step("good", &["true", "true"])]);

        assert!(runner.has_passed("good") && !runner.has_passed("bad"));
        assert_eq!(runner.conclude().unwrap_err().to_string(), "these steps failed: bad");
    }
}
