//! The members get some cores, and the driver the rest.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub struct Cores {
    members: CpuSet,
    driver: CpuSet,
}

impl Cores {
    /// Confines this thread, and those that it starts later, to the driver's. The members get half unless told.
    pub fn divide(members: Option<usize>) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        let count = members.unwrap_or(all.len() / 2);
        ensure!((1..all.len()).contains(&count), "of {} cores, each side needs at least one", all.len());
        let (mut members, mut driver) = (CpuSet::new(), CpuSet::new());
        all[..count].iter().for_each(|core| members.set(*core));
        all[count..].iter().for_each(|core| driver.set(*core));
        sched_setaffinity(None, &driver)?;
        // Now, or its threads would be born wherever they are first needed.
        rayon::ThreadPoolBuilder::new().build_global()?;
        Ok(Self { members, driver })
    }

    /// The members', and the driver's.
    pub fn counts(&self) -> (u32, u32) {
        (self.members.count(), self.driver.count())
    }

    /// What `start` starts runs on the members' cores.
    pub(crate) fn for_members<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        sched_setaffinity(None, &self.members)?;
        let started = start();
        sched_setaffinity(None, &self.driver)?;
        started
    }
}
