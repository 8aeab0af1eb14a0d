//! Reading a record from its folder.

use std::fs::{self, File};
use std::io::Read as _;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;

use crate::record::{Asked, Call, CatchUp, Entry, Final, Read, Resend, Run, WrongRoot};

const CHUNK_BYTES: u64 = 1 << 20;

pub(crate) struct Record {
    pub(crate) run: Run,
    /// In trace order.
    pub(crate) calls: Vec<Call>,
    pub(crate) resends: Vec<Resend>,
    pub(crate) reads: Vec<Read>,
    pub(crate) asked: Vec<Asked>,
    pub(crate) catch_ups: Vec<CatchUp>,
    pub(crate) finals: Vec<Final>,
    pub(crate) wrong_roots: Vec<WrongRoot>,
}

impl Record {
    pub(crate) fn read(dir: &Path) -> Result<Self> {
        let path = dir.join("run.json");
        let run = read_run(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let record = Mutex::new(Self {
            run,
            calls: Vec::new(),
            resends: Vec::new(),
            reads: Vec::new(),
            asked: Vec::new(),
            catch_ups: Vec::new(),
            finals: Vec::new(),
            wrong_roots: Vec::new(),
        });
        let mut paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "rec"));
        paths.par_iter().try_for_each(|path| {
            read_entries(path, |entries| record.lock().unwrap_or_else(PoisonError::into_inner).add(entries))
                .with_context(|| format!("cannot read {}", path.display()))
        })?;
        let mut record = record.into_inner().unwrap_or_else(PoisonError::into_inner);
        record.calls.par_sort_unstable_by_key(|call| call.event);
        Ok(record)
    }

    /// Where the call of this event is in `calls`.
    pub(crate) fn position_of(&self, event: u64) -> Option<usize> {
        self.calls.binary_search_by_key(&event, |call| call.event).ok()
    }

    fn add(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            match entry {
                Entry::Call(call) => self.calls.push(call),
                Entry::Resend(resend) => self.resends.push(resend),
                Entry::Read(read) => self.reads.push(read),
                Entry::Certificate(asked) => self.asked.push(asked),
                Entry::CatchUp(catch_up) => self.catch_ups.push(catch_up),
                Entry::Final(last) => self.finals.push(last),
                Entry::WrongRoot(wrong) => self.wrong_roots.push(wrong),
            }
        }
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

/// Decodes a chunk at a time, so that a file's bytes and its entries are never both in memory.
fn read_entries(path: &Path, keep: impl Fn(Vec<Entry>)) -> Result<()> {
    let mut file = File::open(path)?;
    let mut bytes = Vec::new();
    while file.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
        let mut entries = Vec::new();
        let mut rest = &bytes[..];
        loop {
            match postcard::take_from_bytes(rest) {
                Ok((entry, after)) => {
                    entries.push(entry);
                    rest = after;
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(error) => bail!("an entry is malformed: {error}"),
            }
        }
        bytes.drain(..bytes.len() - rest.len());
        keep(entries);
    }
    ensure!(bytes.is_empty(), "it ends in the middle of an entry");
    Ok(())
}
