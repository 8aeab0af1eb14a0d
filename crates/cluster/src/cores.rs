//! Cores that are kept for some of a machine's processes, so that the others cannot slow them down.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Cores that the thread which set them aside, and all that it starts later, no longer use.
#[derive(Clone, Copy, Debug)]
pub struct Cores(CpuSet);

impl Cores {
    /// Takes the last `count` of the calling thread's.
    pub fn set_aside(count: usize) -> Result<Self> {
        let (mut rest, mut taken) = (sched_getaffinity(None)?, CpuSet::new());
        let have = rest.count() as usize;
        ensure!((1..have).contains(&count), "{count} of this machine's {have} cores cannot be set aside");
        for core in Vec::from_iter((0..CpuSet::MAX_CPU).rev().filter(|core| rest.is_set(*core)).take(count)) {
            rest.unset(core);
            taken.set(core);
        }
        sched_setaffinity(None, &rest)?;
        Ok(Self(taken))
    }

    pub fn count(self) -> usize {
        self.0.count() as usize
    }

    /// The processes that `start` starts run on these cores.
    pub(crate) fn on_them<T>(self, start: impl FnOnce() -> T) -> Result<T> {
        let own = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.0)?;
        let started = start();
        sched_setaffinity(None, &own)?;
        Ok(started)
    }
}
