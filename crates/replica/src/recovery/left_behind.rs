//! **`epoch.left-behind`.** Says whether the log that a new release has discarded may have been the last copy of saved calls.
//!
//! A node that has not reached the last block of its version switches all the same, and cannot ask its peers of the new version
//! whether their chain has its log's blocks. So its shell keeps the old files, and the replica notes the log's newest final block.
//! The files are needless once the node has a state whose chain has that block. The older release notes it too, from version 20 on,
//! since a log may change its form. If that block is not known, they stay.
//!
//! Until it has a state that is as high, the node agrees to no skip, and a copy of its folder cannot be marked as restored. Either
//! would begin a chain without those blocks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tess_disk::{Disk, Log};
use tess_protocol::{
    Ancestry, Block, EpochEnd, Incarnation, PROTOCOL_VERSION, Presence, Time, decode, encode,
};

use crate::job::Entry;
use crate::recovery::founding::{is_from_backup, remove};
use crate::recovery::stranded::newest_final;
use crate::recovery::upgrade::handed_to;

/// It holds the newest final block of the discarded log, or nothing if that is not known.
pub const LEFT_BEHIND: &str = "left-behind";
/// The shell removes this, after the old files.
pub const LOST_NOTHING: &str = "lost-nothing";

const WARN_EVERY: Duration = Duration::from_secs(10);

/// What a replica has discarded, and has yet to find on its peers' chain.
pub(crate) struct LeftBehind {
    newest: Option<Block>,
    warn_at: Option<Time>,
}

impl LeftBehind {
    /// To be called before the log that leads on from the `checkpointed` block is discarded. The subnet has so many `nodes`.
    pub(crate) fn mark(disk: &Arc<dyn Disk>, checkpointed: &Block, nodes: usize) -> io::Result<()> {
        let is_last = matches!(checkpointed.end, EpochEnd::Last(next) if next.version == PROTOCOL_VERSION);
        let newest = if is_last {
            Some(checkpointed.clone())
        } else {
            read_block(&**disk, &handed_to(PROTOCOL_VERSION)).or_else(|| newest_logged(disk, nodes))
        };
        remove(&**disk, &[LEFT_BEHIND, LOST_NOTHING])?;
        if newest.as_ref().is_some_and(|it| it.height <= checkpointed.height) {
            disk.open(LOST_NOTHING)?;
        } else if !is_from_backup(&disk.list()?) {
            // A restored disk holds only a copy, so nothing need wait for it.
            write_block(&**disk, LEFT_BEHIND, newest.as_ref())?;
        }
        Ok(())
    }

    pub(crate) fn find(disk: &dyn Disk) -> io::Result<Option<Self>> {
        if !disk.list()?.iter().any(|name| name == LEFT_BEHIND) {
            return Ok(None);
        }
        Ok(Some(Self { newest: read_block(disk, LEFT_BEHIND), warn_at: None }))
    }

    /// Whether the chain of the state at this `block` is shown to have all that was discarded. `None` if only a later one can tell.
    pub(crate) fn is_within(&self, block: &Block, ancestry: Option<&Ancestry>) -> Option<bool> {
        let Some(newest) = &self.newest else { return (block.version == PROTOCOL_VERSION).then_some(false) };
        let has_newest = |ancestry: &Ancestry| {
            !ancestry.lacks(newest)
                && Incarnation::of(newest)
                    .is_none_or(|it| ancestry.presence(newest.maker, it) == Presence::Present)
        };
        (block.height >= newest.height).then(|| ancestry.is_some_and(has_newest))
    }

    /// To be called while the replica would otherwise be stranded.
    pub(crate) fn warn(&mut self, now: Time) {
        if now >= *self.warn_at.get_or_insert(now + WARN_EVERY) {
            self.warn_at = None;
            tracing::error!(
                "this node has missed an upgrade, and no peer has a state as new as its old log. If the peers were restored, its \
                 folder `set-aside-N` may hold the only copy of saved calls, and they wait until you have chosen. \
                 See \"A node has set its files aside\" in docs/operate/repairs.md"
            );
        }
    }
}

/// To be called once a disk that is left behind has been handed to that `version`. The subnet has so many `nodes`.
pub fn note_newest_block(disk: Arc<dyn Disk>, version: u16, nodes: usize) -> io::Result<()> {
    write_block(&*disk, &handed_to(version), newest_logged(&disk, nodes).as_ref())
}

fn write_block(disk: &dyn Disk, name: &str, block: Option<&Block>) -> io::Result<()> {
    let file = disk.open(name)?;
    file.truncate(0)?;
    file.write_at(0, &block.map(encode).unwrap_or_default())?;
    file.sync()
}

/// A block that cannot be read is one that is not known, which keeps the old files.
fn read_block(disk: &dyn Disk, name: &str) -> Option<Block> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; usize::try_from(file.size().ok()?).ok()?];
    file.read_at(0, &mut bytes).ok()?;
    decode(&bytes).ok()
}

/// The default block if the log has none. `None` if it is damaged, or of a form that this release cannot read.
fn newest_logged(disk: &Arc<dyn Disk>, nodes: usize) -> Option<Block> {
    let (_, log) = Log::open(disk.clone()).ok()?;
    if log.damaged || log.missing_after.is_some() || !log.unread.is_empty() {
        return None;
    }
    let mut records = Vec::new();
    for bytes in &log.records {
        if let Entry::Consensus(_, record) = decode(bytes).ok()? {
            records.push(*record);
        }
    }
    Some(newest_final(&records, nodes).and_then(|mut it| it.blocks.pop()).unwrap_or_default())
}

/// To be called with the answer of [`LeftBehind::is_within`].
pub(crate) fn settle(disk: &dyn Disk, has_lost_nothing: bool) -> io::Result<()> {
    if has_lost_nothing {
        disk.open(LOST_NOTHING)?;
    }
    remove(disk, &[LEFT_BEHIND])
}

#[cfg(test)]
mod tests {
    use tess_crypto::Hash;
    use tess_disk::MemoryDisk;
    use tess_protocol::{Epoch, Height, NextEpoch};

    use super::*;

    /// Bug 4647. The log is of a form that cannot be read, so only the checkpoint can show that it has no later block.
    #[test]
    fn only_the_last_block_before_this_version_shows_that_nothing_follows() {
        for (version, mark) in [(PROTOCOL_VERSION, LOST_NOTHING), (PROTOCOL_VERSION - 1, LEFT_BEHIND)] {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
            let (mut log, _) = Log::open(disk.clone()).unwrap();
            log.append(10, &[0xff; 8]);
            log.sync().unwrap();
            let end = EpochEnd::Last(NextEpoch { epoch: Epoch(1), version, config: Hash::of(b"") });

            LeftBehind::mark(&disk, &Block { height: Height(9), end, ..Block::default() }, 4).unwrap();

            let mut marks = disk.list().unwrap();
            marks.retain(|name| [LEFT_BEHIND, LOST_NOTHING].contains(&name.as_str()));
            assert_eq!(marks, [mark]);
        }
    }
}
