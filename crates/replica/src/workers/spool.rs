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

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tess_disk::{Disk, File};
use tess_protocol::{Batch, Height, decode, encode};

/// A file has this name only until it is open, so nothing of it outlives the process.
const NAME: &str = "spool";
/// A file's space is freed once none of its blocks is needed.
const FILE_BYTES: u64 = 64 << 20;

/// Holds batches on disk, by the height of their block. They are on the peers' disks too, so nothing is synced, and a
/// failure only loses them. A batch's id is the hash of its bytes, so damaged ones are not those that the block names.
pub(super) struct Spool {
    disk: Arc<dyn Disk>,
    places: BTreeMap<Height, Place>,
    /// The file that is appended to.
    last: Option<Arc<dyn File>>,
}

struct Place {
    file: Arc<dyn File>,
    offset: u64,
    bytes: usize,
}

impl Spool {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, places: BTreeMap::new(), last: None }
    }

    pub(super) fn write(&mut self, height: Height, batches: &Vec<Arc<Batch>>) {
        match self.append(&encode(batches)) {
            Ok(place) => _ = self.places.insert(height, place),
            Err(error) => tracing::warn!(%height, "could not keep a block's batches on disk: {error}"),
        }
    }

    fn append(&mut self, record: &[u8]) -> io::Result<Place> {
        let file = match self.last.take() {
            Some(file) if file.size()? < FILE_BYTES => file,
            _ => self.disk.open(NAME).and_then(|file| self.disk.remove(NAME).map(|()| file))?,
        };
        let offset = file.size()?;
        file.write_at(offset, record)?;
        self.last = Some(file.clone());
        Ok(Place { file, offset, bytes: record.len() })
    }

    /// Returns nothing if they cannot be read.
    pub(super) fn read(&self, height: Height) -> Vec<Arc<Batch>> {
        let read = |place: &Place| {
            let mut record = vec![0; place.bytes];
            place.file.read_at(place.offset, &mut record).ok()?;
            decode(&record).ok()
        };
        self.places.get(&height).and_then(read).unwrap_or_default()
    }

    pub(super) fn forget_below(&mut self, height: Height) {
        self.places = self.places.split_off(&height);
    }
}
