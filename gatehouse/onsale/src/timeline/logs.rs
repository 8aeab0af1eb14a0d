//! Reads the lines that nodes log under the target `timeline`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::record::Run;

/// What a node does with a block, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Accepted,
    Voted,
    Notarized,
    Finalized,
    Handed,
    Executed,
    Shared,
    Certified,
}

/// One node's. Times are in ms since the sale began, and sums cover the sale.
#[derive(Default)]
pub(super) struct Log {
    pub(super) subnet: u16,
    pub(super) index: u8,
    pub(super) machine: String,
    /// When it first got there, by height.
    pub(super) reached: BTreeMap<(u64, Stage), f64>,
    /// When it made a block of its own, by height.
    pub(super) made: BTreeMap<u64, f64>,
    /// The maker of each final block.
    pub(super) makers: BTreeMap<u64, u8>,
    pub(super) messages: f64,
    pub(super) seconds: f64,
    /// Microseconds running, of those in the kernel, and queued for a processor, by the threads' name.
    pub(super) threads: BTreeMap<String, [f64; 3]>,
    /// The machine's ticks: busy, idle, waiting for the disk, and stolen.
    pub(super) ticks: [f64; 4],
}

struct Line<'a> {
    ms: f64,
    event: &'a str,
    fields: &'a str,
}

pub(super) fn read(folder: &Path, run: &Run) -> Result<Vec<Log>> {
    let files = fs::read_dir(folder).with_context(|| format!("could not list {}", folder.display()))?;
    let paths = files.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    let logs = paths.par_iter().map(|path| Ok(Log::parse(&String::from_utf8_lossy(&fs::read(path)?), run)));
    Ok(logs.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

impl Log {
    /// `None` if no node says that it is its own.
    fn parse(text: &str, run: &Run) -> Option<Self> {
        let lines = || text.lines().filter_map(|line| Line::parse(line, run));
        let introduction = lines().find(|line| line.event == "machine")?;
        let (subnet, index) = introduction.field("node")?.split_once('.')?;
        let mut log = Self {
            subnet: subnet.parse().ok()?,
            index: index.parse().ok()?,
            machine: introduction.field("machine")?.into(),
            ..Self::default()
        };
        for line in lines() {
            log.note_stage(&line);
            if (0.0..run.end_us as f64 / 1e3).contains(&line.ms) {
                log.add_up(&line);
            }
        }
        Some(log)
    }

    fn note_stage(&mut self, line: &Line) -> Option<()> {
        let stage = match line.event {
            "voting" => Stage::Accepted,
            "voted" if line.field("step") == Some("Notarize") => Stage::Voted,
            "notarized" => Stage::Notarized,
            "finalized" => Stage::Finalized,
            "handed" => Stage::Handed,
            "executed" => Stage::Executed,
            "shared" => Stage::Shared,
            "certified" => Stage::Certified,
            _ => return None,
        };
        let height = line.field("height")?.parse().ok()?;
        self.reached.entry((height, stage)).or_insert(line.ms);
        let maker = line.field("maker")?.parse().ok()?;
        if stage == Stage::Finalized {
            self.makers.insert(height, maker);
        } else if maker == self.index {
            self.made.entry(height).or_insert(line.ms);
        }
        Some(())
    }

    fn add_up(&mut self, line: &Line) {
        let add = |sums: &mut [f64], names: &[&str]| {
            sums.iter_mut().zip(names).for_each(|(sum, name)| *sum += line.number(name));
        };
        match line.event {
            "executed" => self.messages += line.number("executed.messages"),
            "machine" => {
                self.seconds += 1.0;
                add(&mut self.ticks, &["busy", "idle", "disk", "stolen"]);
            }
            "threads" => {
                let name = line.field("name").unwrap_or_default().into();
                add(self.threads.entry(name).or_default(), &["running", "kernel", "queued"]);
            }
            _ => {}
        }
    }
}

impl<'a> Line<'a> {
    fn parse(line: &'a str, run: &Run) -> Option<Self> {
        let (head, rest) = line.split_once(" timeline: ")?;
        let at = humantime::parse_rfc3339(head.split(' ').next()?).ok()?.duration_since(UNIX_EPOCH).ok()?;
        let (event, fields) = rest.split_once(' ')?;
        Some(Self { ms: (at.as_micros() as f64 - run.start_unix_us as f64) / 1e3, event, fields })
    }

    fn field(&self, name: &str) -> Option<&'a str> {
        self.fields.split(' ').find_map(|field| field.strip_prefix(name)?.strip_prefix('='))
    }

    fn number(&self, name: &str) -> f64 {
        self.field(name).and_then(|it| it.parse().ok()).unwrap_or(0.0)
    }
}
