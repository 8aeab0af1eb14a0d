//! **`epoch.left-behind`.** Says whether the log that a new release has discarded may have been the last copy of saved calls.
//!
//! A node that has not reached the last block of its version switches all the same, and cannot ask its peers of the new version
//! whether their chain has its log's blocks. So its shell keeps the old files. They are needless if the checkpoint was of that last
//! block, or once the node has a later state that records no restore since the checkpoint. Like a disk's version, both are told by
//! the names of empty files.

use std::io;

use tess_disk::Disk;
use tess_protocol::Block;

use crate::recovery::founding::remove;

/// The next snapshot will tell.
pub const LEFT_BEHIND: &str = "left-behind";
/// The shell removes this, after the old files.
pub const LOST_NOTHING: &str = "lost-nothing";

/// To be called before the log that leads on from the `checkpointed` block is discarded.
pub(crate) fn mark(disk: &dyn Disk, checkpointed: &Block) -> io::Result<()> {
    disk.open(if checkpointed.end.is_reached() { LOST_NOTHING } else { LEFT_BEHIND }).map(drop)
}

/// To be called with the first snapshot that is adopted after [`LEFT_BEHIND`] was written.
pub(crate) fn settle(disk: &dyn Disk, is_restored_since_checkpoint: bool) -> io::Result<()> {
    if !is_restored_since_checkpoint {
        disk.open(LOST_NOTHING)?;
    }
    remove(disk, &[LEFT_BEHIND])
}
