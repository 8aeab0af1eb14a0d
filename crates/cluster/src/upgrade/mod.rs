//! Brings a local network that an older release left, however it was stopped, to this protocol version.
//!
//! Nodes take over only a folder that reached a `stop_at`, and an older `tess up` cannot set one. But a local folder holds every
//! node's log and keys. So the blocks after the newest checkpoint are executed here, and the result is certified here.
//!
//! ```text
//! upgrade.draft/0.3/          the new data folders, while they are written. A crash leaves the old ones in use
//! upgrade.ready/0.3/          the same once all are durable. After a crash, the next start moves the rest into place
//! nodes/0.3/data.before-10/   the old data folder, which is never deleted
//! ```

mod old_log;
mod replay;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tess_disk::Disk;
use tess_node::DataFolder;
use tess_protocol::{NodeId, PROTOCOL_VERSION};
use tess_replica::DiskVersion;

use crate::Folder;

const DRAFT: &str = "upgrade.draft";
const READY: &str = "upgrade.ready";

#[derive(Clone, Copy, Debug)]
pub struct Upgraded {
    pub from: u16,
    /// How many calls were in the old logs alone.
    pub calls: usize,
}

impl Folder {
    /// Returns `None` if the nodes can start on their folders as they are. After an error, those are unchanged.
    pub fn upgrade(&self) -> Result<Option<Upgraded>> {
        let turn = File::open(self.path())?;
        turn.lock()?;
        self.discard_if_unmoved()?;
        self.move_into_place()?;
        let Some(from) = self.unstopped_older_version()? else { return Ok(None) };
        let draft = self.path().join(DRAFT);
        let _ = fs::remove_dir_all(&draft);
        let calls = self.network().subnet_ids().map(|subnet| replay::subnet(self, subnet, from, &draft));
        let calls = calls.sum::<Result<_>>().inspect_err(|_| _ = fs::remove_dir_all(&draft)).with_context(|| {
            format!(
                "cannot upgrade {} from protocol version {from}, and nothing in it has changed. Run the older `tess up` \
                 for a minute without calls, so that its checkpoints hold everything, and then try again. If that fails \
                 too, see \"Upgrading\" in docs/operations.md",
                self.path().display()
            )
        })?;
        rename_durably(&draft, &self.path().join(READY))?;
        self.move_into_place()?;
        Ok(Some(Upgraded { from, calls }))
    }

    /// The version of the nodes' folders, if they all have one older version and were not told to stop for an upgrade.
    fn unstopped_older_version(&self) -> Result<Option<u16>> {
        let mut marks = Vec::new();
        for node in self.network().nodes() {
            // A node says best what is wrong with a folder that is missing, in use or another's.
            let Ok((disk, _)) = DataFolder::borrow(&self.data(node), self.network().id) else { continue };
            marks.push(DiskVersion::find(&disk)?);
        }
        marks.retain(|mark| mark.version().is_some());
        let Some(version) = marks.first().and_then(DiskVersion::version) else { return Ok(None) };
        let is_due = version < PROTOCOL_VERSION.into()
            && marks.iter().all(|mark| mark.version() == Some(version) && !mark.has_stop());
        Ok(is_due.then_some(version as u16))
    }

    /// Until one new folder is in place, the older release can still run, so the new ones may lack its last calls.
    fn discard_if_unmoved(&self) -> Result<()> {
        let (ready, draft) = (self.path().join(READY), self.path().join(DRAFT));
        let is_unmoved = |node: NodeId| ready.join(node.to_string()).exists() && self.data(node).exists();
        if self.network().nodes().all(is_unmoved) {
            rename_durably(&ready, &draft)?;
            fs::remove_dir_all(draft)?;
        }
        Ok(())
    }

    fn move_into_place(&self) -> Result<()> {
        let ready = self.path().join(READY);
        if !ready.exists() {
            return Ok(());
        }
        for node in self.network().nodes() {
            let (new, data) = (ready.join(node.to_string()), self.data(node));
            if new.exists() {
                if data.exists() {
                    move_aside(&data)?;
                }
                rename_durably(&new, &data)?;
            }
        }
        Ok(fs::remove_dir(ready)?)
    }
}

/// One node's data folder, locked.
struct NodeDisk {
    node: NodeId,
    path: PathBuf,
    disk: Arc<DataFolder>,
}

impl NodeDisk {
    fn open(folder: &Folder, node: NodeId, path: PathBuf) -> Result<Self> {
        Ok(Self { node, disk: DataFolder::open(&path, folder.network().id, node)?.into(), path })
    }

    fn copy_to(&self, other: &Self, prefix: &str) -> Result<()> {
        for name in self.disk.list()?.iter().filter(|name| name.starts_with(prefix)) {
            fs::copy(self.path.join(name), other.path.join(name))?;
            other.disk.open(name)?.sync()?;
        }
        Ok(())
    }
}

/// What an earlier attempt at this upgrade has put aside is kept too, under a number.
fn move_aside(data: &Path) -> Result<()> {
    let aside = data.with_extension(format!("before-{PROTOCOL_VERSION}"));
    if aside.exists() {
        let mut names =
            (1..).map(|number| data.with_extension(format!("before-{PROTOCOL_VERSION}.{number}")));
        rename_durably(&aside, &names.find(|name| !name.exists()).context("no name is free")?)?;
    }
    rename_durably(data, &aside)
}

fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).with_context(|| format!("cannot move {} to {}", from.display(), to.display()))?;
    Ok(File::open(to.with_file_name("."))?.sync_all()?)
}
