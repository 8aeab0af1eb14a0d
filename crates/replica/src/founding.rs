//! Rule `start.joining`. Tells a disk that is empty because its network is new from one that has been lost.
//!
//! Like a disk's version, both are told by the names of empty files. A disk without either holds a chain already.

use std::io;

use tess_disk::Disk;

const FOUNDING: &str = "founding";
/// It outlasts restarts, since what a node fetches before it has joined may be the state of one peer that lags.
const JOINING: &str = "joining";

/// Lets the replica of this disk begin its subnet's chain, unless the disk holds one. Do this once in a node's life.
pub fn mark_founder(disk: &dyn Disk) -> io::Result<()> {
    disk.open(FOUNDING).map(drop)
}

/// Undoes [`mark_founder`].
pub fn unmark_founder(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[FOUNDING])
}

/// Whether the disk's replica has yet to join its peers, so that what it holds says nothing of how far the chain has come.
pub fn is_joining(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == JOINING))
}

/// Returns whether the replica must join a chain that its peers hold, and records that before anything else is logged.
pub(crate) fn must_join(disk: &dyn Disk, is_empty: bool) -> io::Result<bool> {
    let names = disk.list()?;
    let has = |mark| names.iter().any(|name| name == mark);
    if !is_empty {
        Ok(has(JOINING))
    } else if has(FOUNDING) {
        remove(disk, &[JOINING]).map(|()| false)
    } else {
        disk.open(JOINING).map(|_| true)
    }
}

/// To be called once the replica is repaired (rule `start.repaired`), so that its log speaks for itself.
pub(crate) fn mark_joined(disk: &dyn Disk) -> io::Result<()> {
    remove(disk, &[FOUNDING, JOINING])
}

fn remove(disk: &dyn Disk, marks: &[&str]) -> io::Result<()> {
    disk.list()?.iter().filter(|name| marks.contains(&name.as_str())).try_for_each(|name| disk.remove(name))
}
