//! Rule `start.joining`. Tells a disk that is empty because its network is new from one that has been lost.
//!
//! Like a disk's version, both are told by the names of empty files, and so is a restore. A disk without any holds a chain already.

use std::io;

use tess_disk::Disk;

const FOUNDING: &str = "founding";
/// It outlasts restarts, since what a node fetches before it has joined may be the state of one peer that lags.
const JOINING: &str = "joining";
/// It outlasts restarts too.
pub(crate) const RESTORED: &str = "restored";

/// Why a replica cannot tell from its own disk how far the chain has come, and so reports to no peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// Rule `start.joining`.
    Empty,
    /// Rule `start.restored`.
    Restored,
}

impl Joining {
    /// As the disk was last marked.
    pub fn find(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let names = disk.list()?;
        let marks = [(JOINING, Self::Empty), (RESTORED, Self::Restored)];
        Ok(marks.into_iter().find(|(mark, _)| names.iter().any(|name| name == mark)).map(|(_, why)| why))
    }

    pub(crate) fn advice(self) -> &'static str {
        match self {
            Self::Empty => {
                "the data folder was empty, and this node is not founding its network, so it waits for over f peers that hold the \
                 chain. If none does, see NodeWaitingToJoin in docs/alerts.md"
            }
            Self::Restored => {
                "the data folder was restored from a backup, and a peer may hold later calls. So this node waits until it has \
                 caught up with every member, or with over f that were not restored. See \"Backups\" in docs/operations.md"
            }
        }
    }
}

/// Lets the replica of this disk begin its subnet's chain, unless the disk holds one. Do this once in a node's life.
pub fn mark_founder(disk: &dyn Disk) -> io::Result<()> {
    disk.open(FOUNDING).map(drop)
}

/// Undoes [`mark_founder`].
pub fn unmark_founder(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[FOUNDING])
}

/// Returns whether the replica must join a chain that its peers hold, and records that before anything else is logged.
pub(crate) fn must_join(disk: &dyn Disk, is_empty: bool) -> io::Result<Option<Joining>> {
    let names = disk.list()?;
    let has = |mark| names.iter().any(|name| name == mark);
    if !is_empty {
        Joining::find(disk)
    } else if has(FOUNDING) && !has(RESTORED) {
        remove(disk, &[JOINING]).map(|()| None)
    } else {
        disk.open(JOINING).map(|_| Some(Joining::Empty))
    }
}

/// To be called once the replica is repaired (rule `start.repaired`), so that its log speaks for itself.
pub(crate) fn mark_joined(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[FOUNDING, RESTORED, JOINING])
}

fn remove(disk: &dyn Disk, marks: &[&str]) -> io::Result<()> {
    disk.list()?.iter().filter(|name| marks.contains(&name.as_str())).try_for_each(|name| disk.remove(name))
}
