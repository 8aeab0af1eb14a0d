//! What goes inside the shell: the real replica, on a frail disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use tess_disk::Disk;
use tess_node::{Build, Opened, Sabotage};
use tess_protocol::Time;
use tess_replica::Config;

use crate::FrailDisk;

#[derive(Default)]
pub struct Rogue {
    fail_syncs: Arc<AtomicBool>,
}

impl Build for Rogue {
    fn open(&self, config: Config, disk: Arc<dyn Disk>, now: Time) -> Result<Opened> {
        let disk = Arc::new(FrailDisk::new(disk, self.fail_syncs.clone()));
        let (replica, workers) = tess_replica::open(config, disk, now)?;
        Ok((Box::new(replica), workers))
    }

    fn sabotage(&self, sabotage: Sabotage) -> Result<()> {
        self.fail_syncs.store(sabotage.fail_syncs, Ordering::Relaxed);
        ensure!(sabotage.lie.is_none(), "this build has no liars");
        Ok(())
    }
}
