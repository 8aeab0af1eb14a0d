//! Reading a record from its folder.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::record::{Asked, CatchUp, Entry, Run, WrongRoot};
use crate::spill::decode;

const CHUNK_BYTES: usize = 1 << 20;

/// What is kept in memory: the run, and what the driver saw of the nodes, which is two entries a second for each.
pub(crate) struct Record {
    pub(crate) run: Run,
    pub(crate) asked: Vec<Asked>,
    pub(crate) catch_ups: Vec<CatchUp>,
    pub(crate) wrong_roots: Vec<WrongRoot>,
}

impl Record {
    /// Hands each file's events and final reads to `take`, in parallel. That must read them to their end.
    pub(crate) fn read(
        dir: &Path,
        take: impl Fn(&Run, &mut dyn Iterator<Item = Result<Entry>>) -> Result<()> + Sync,
    ) -> Result<Self> {
        let path = dir.join("run.json");
        let run = read_run(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let record = Mutex::new(Self {
            run: run.clone(),
            asked: Vec::new(),
            catch_ups: Vec::new(),
            wrong_roots: Vec::new(),
        });
        let mut paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "rec"));
        let unless_kept = |entry| {
            match entry {
                Ok(Entry::Certificate(asked)) => record.lock().asked.push(asked),
                Ok(Entry::CatchUp(catch_up)) => record.lock().catch_ups.push(catch_up),
                Ok(Entry::WrongRoot(wrong)) => record.lock().wrong_roots.push(wrong),
                other => return Some(other),
            }
            None
        };
        let read = |path| take(&run, &mut decode(File::open(path)?, CHUNK_BYTES).filter_map(unless_kept));
        paths
            .par_iter()
            .try_for_each(|path| read(path).with_context(|| format!("cannot read {}", path.display())))?;
        Ok(record.into_inner())
    }
}

fn read_run(path: &Path) -> Result<Run> {
    let run: Run = serde_json::from_slice(&fs::read(path)?)?;
    let world = &run.world;
    ensure!(run.version == 1, "it is of version {}, and only version 1 is known", run.version);
    ensure!(world.subnets > 0 && world.nodes > 0 && world.wallets > 0, "its world is empty");
    ensure!(
        run.section_seq.len() == world.sections as usize && run.wallet_seq.len() == world.wallets as usize,
        "it does not give one seq for each cell"
    );
    for fault in &run.faults {
        let exists = fault.subnet < world.subnets && fault.nodes.iter().all(|node| *node < world.nodes);
        ensure!(exists && fault.began_us <= fault.applied_us, "this fault is impossible: {fault:?}");
    }
    Ok(run)
}
