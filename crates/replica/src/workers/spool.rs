//! **`snapshot.consensus-ahead`.** The batches of finalized blocks that a node has fetched, and will execute only much later.
//!
//! After half a second of a download that f + 1 peers offer, the node logs the snapshot's block, and
//! consensus goes on from there. The node answers no client. With an old state it votes as far as the signer
//! and `making.room` allow. With none, or a damaged one, it only follows until it has the state that it
//! lacked.
//!
//! It keeps later blocks' batches in nameless files, so that its sources need not. It stops doing so while
//! 1 GiB has come without a true piece or an executed block. The batches that it votes for stay in memory.
//! Once those pass a quarter of its budget, or 256 MiB if that is more, it votes only for empty blocks.
//!
//! Each of the two also keeps to half of what is free on the disk (`flow.disk`). The oldest files go when they would
//! pass that, or when the log or the state is about to need their room. The node then needs a later snapshot, which the newest
//! batches lead on from.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use tess_disk::{Disk, File};
use tess_failpoints::probe;
use tess_protocol::{Batch, Height, decode, encode};

use crate::blocks::flow_control::catch_up_bytes_max;

/// A file has this name only until it is open, so nothing of it outlives the process.
const NAME: &str = "spool";
/// A file's space is freed once none of its blocks is needed.
const FILE_BYTES: u64 = 64 << 20;
/// On a small disk a file ends at this fraction of the spool's room, so that little is lost with the oldest.
const FILES_MIN: u64 = 4;

/// Holds batches on disk, by the height of their block. They are on the peers' disks too, so nothing is synced, and a
/// failure only loses them. A batch's id is the hash of its bytes, so damaged ones are not those that the block names.
pub(crate) struct Spool {
    disk: Arc<dyn Disk>,
    /// Oldest first. The last is appended to.
    files: VecDeque<SpoolFile>,
}

struct SpoolFile {
    file: Arc<dyn File>,
    bytes: u64,
    /// Each record's offset and length.
    places: BTreeMap<Height, (u64, usize)>,
}

impl Spool {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, files: VecDeque::new() }
    }

    pub(super) fn write(&mut self, height: Height, batches: &Vec<Arc<Batch>>) {
        if let Err(error) = self.append(height, &encode(batches)) {
            tracing::warn!(%height, "could not keep a block's batches on disk: {error}");
        }
    }

    fn append(&mut self, height: Height, record: &[u8]) -> io::Result<()> {
        let bytes = record.len() as u64;
        let Some(room_bytes) = self.shrink(bytes, bytes) else { return Ok(()) };
        let file_bytes = FILE_BYTES.min(room_bytes / FILES_MIN);
        if self.files.back().is_none_or(|last| last.bytes > file_bytes) {
            let file = self.disk.open(NAME)?;
            self.disk.remove(NAME)?;
            self.files.push_back(SpoolFile { file, bytes: 0, places: BTreeMap::new() });
        }
        let last = self.files.back_mut().expect("there is one by now");
        let offset = last.bytes;
        // A write that fails may still have taken room.
        last.bytes += bytes;
        last.file.write_at(offset, record)?;
        last.places.insert(height, (offset, record.len()));
        Ok(())
    }

    /// To be called before anything else writes up to so many bytes to the disk.
    pub(super) fn make_room_for(&mut self, bytes: usize) {
        if self.bytes() > 0 {
            self.shrink(bytes as u64, 0);
        }
    }

    /// Gives up the oldest files, until the spool will be within its room after a write of which `own_bytes` are its own. Returns
    /// that room, unless even an empty spool would pass it.
    fn shrink(&mut self, written_bytes: u64, own_bytes: u64) -> Option<u64> {
        let mut free_bytes = self.disk.free_bytes().ok().flatten();
        loop {
            let room_bytes = catch_up_bytes_max(free_bytes.map(|free| free.saturating_sub(written_bytes)));
            if self.bytes() + own_bytes <= room_bytes {
                return Some(room_bytes);
            }
            let oldest = self.files.pop_front()?;
            probe!("catch-up: spooled batches are given up for room");
            free_bytes = free_bytes.map(|free| free + oldest.bytes);
        }
    }

    fn bytes(&self) -> u64 {
        self.files.iter().map(|it| it.bytes).sum()
    }

    /// Returns nothing if they have been given up, or cannot be read.
    pub(super) fn read(&self, height: Height) -> Vec<Arc<Batch>> {
        let read = |it: &SpoolFile| {
            let &(offset, bytes) = it.places.get(&height)?;
            let mut record = vec![0; bytes];
            it.file.read_at(offset, &mut record).ok()?;
            decode(&record).ok()
        };
        self.files.iter().rev().find_map(read).unwrap_or_default()
    }

    pub(super) fn forget_below(&mut self, height: Height) {
        self.files.iter_mut().for_each(|it| it.places = it.places.split_off(&height));
        let last = self.files.pop_back();
        self.files.retain(|it| !it.places.is_empty());
        // The last is emptied and kept, since a new file costs two syncs of the folder.
        if let Some(mut last) = last {
            if last.places.is_empty() && last.file.truncate(0).is_ok() {
                last.bytes = 0;
            }
            self.files.push_back(last);
        }
    }
}

#[cfg(test)]
mod tests {
    use tess_disk::MemoryDisk;

    use super::*;

    /// Records of 1,000 bytes up to height 200, on a disk of 90.
    fn overflowed() -> (MemoryDisk, Spool) {
        let disk = MemoryDisk::new();
        disk.set_capacity(Some(90_000));
        let mut spool = Spool::new(Arc::new(disk.clone()));
        (1..=200).for_each(|height| spool.append(Height(height), &[0; 1_000]).unwrap());
        (disk, spool)
    }

    /// Bug 4580.
    #[test]
    fn the_newest_blocks_are_kept_in_a_third_of_the_room() {
        let (disk, spool) = overflowed();

        let kept = Vec::from_iter(spool.files.iter().flat_map(|it| it.places.keys().map(|height| height.0)));
        assert!((20..=30).contains(&kept.len()), "{kept:?}");
        assert_eq!(kept, Vec::from_iter(201 - kept.len() as u64..=200));
        assert_eq!(disk.free_bytes().unwrap(), Some(90_000 - 1_000 * kept.len() as u64));
    }

    #[test]
    fn another_write_can_have_the_whole_disk() {
        let (disk, mut spool) = overflowed();

        spool.make_room_for(90_000);

        assert_eq!(disk.free_bytes().unwrap(), Some(90_000));
    }

    #[test]
    fn no_room_is_kept_once_all_has_been_executed() {
        let (disk, mut spool) = overflowed();

        spool.forget_below(Height(201));

        assert_eq!(disk.free_bytes().unwrap(), Some(90_000));
    }
}
