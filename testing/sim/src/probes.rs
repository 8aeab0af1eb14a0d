//! Which of the product's probes a search has reached.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use tess_failpoints::ProbeCounts;

/// How often the seeds of a search reached each probe, including those that none reached.
pub struct Coverage(BTreeMap<String, Reached>);

#[derive(Default)]
struct Reached {
    seeds: u64,
    times: u64,
    /// The lowest seed that reached it, to replay.
    seed: Option<u64>,
}

impl Default for Coverage {
    fn default() -> Self {
        Self(declared_probes().into_iter().map(|name| (name, Reached::default())).collect())
    }
}

impl Coverage {
    pub fn add(&mut self, seed: u64, counts: &ProbeCounts) {
        for (name, times) in counts {
            let reached = self.0.entry(name.to_string()).or_default();
            (reached.seeds, reached.times) = (reached.seeds + 1, reached.times + times);
            reached.seed = Some(reached.seed.map_or(seed, |lowest| lowest.min(seed)));
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:>7} {:>10} {:>10}  probe", "seeds", "times", "first seed")?;
        for (name, Reached { seeds, times, seed }) in &self.0 {
            let seed = seed.map_or("never".into(), |seed| seed.to_string());
            writeln!(f, "{seeds:>7} {times:>10} {seed:>10}  {name}")?;
        }
        let missed = self.0.values().filter(|reached| reached.seeds == 0).count();
        write!(f, "{missed} of {} probes were never reached", self.0.len())
    }
}

/// The name of every probe in `crates/` and `testing/`. They are read from the sources, so that adding one takes one line.
pub fn declared_probes() -> Vec<String> {
    let mut names = Vec::new();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut paths = vec![root.join("crates"), root.join("testing")];
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.flatten().map(|entry| entry.path()));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(&path).unwrap_or_default();
            let name = |call: &str| Some(call.trim_start().strip_prefix('"')?.split('"').next()?.to_owned());
            names.extend(source.split(concat!("probe", "!(")).skip(1).filter_map(name));
        }
    }
    names.sort();
    names
}
