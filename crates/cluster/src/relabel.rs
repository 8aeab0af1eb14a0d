//! Passing a data folder off as another release's, for tests of upgrades to a version that does not exist yet.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tess_disk::{Disk, Log};
use tess_node::DataFolder;
use tess_protocol::NodeId;
use tess_replica::DiskVersion;

use crate::Folder;

impl Folder {
    /// Makes a stopped node's data say that this protocol version wrote it, both by its mark and in its log.
    pub fn relabel_data(&self, node: NodeId, version: u16) -> Result<()> {
        let disk = Arc::new(DataFolder::open(&self.data(node), self.network().id, node)?);
        let stated = DiskVersion::find(&*disk)?.version().context("the node has never run")?;
        let (_, found) = Log::open(disk.clone())?;
        ensure!(!found.damaged, "the node's log is damaged, and writing it anew would hide that");
        Log::remove(&*disk)?;
        let mut log = Log::open(disk.clone())?.0.with_writer(version);
        // Their heights are not known here, so none may be pruned.
        found.records.iter().for_each(|record| log.append(u64::MAX, record));
        log.sync()?;
        disk.remove(&format!("protocol-{stated}"))?;
        disk.open(&format!("protocol-{version}"))?;
        Ok(())
    }
}
