//! The trie on disk.
//!
//! Nodes are appended to *segments*, children first, and a branch's record says where its children
//! are. A *manifest* names a root and the segments under it; writing one completes a checkpoint.
//!
//! A checkpoint's files are removed only once a later checkpoint is durable. That holds for a damaged
//! one too, since it may be the last copy of most of the state.

mod checkpoint;
mod cleaning;
mod draft;
mod encoder;
mod ending;
mod manifest;
mod packing;
mod part;
mod record;
mod recovery;
mod repair;
mod runs;
mod scrub;
mod segments;

use std::sync::Arc;

use tess_disk::{Disk, Unread};

pub use checkpoint::Progress;
pub use part::{Checkpoint, Written};
pub(crate) use record::{Place, Record};
pub use recovery::{Restored, is_own_file, segment_past_manifest};
pub use scrub::Scrub;
pub(crate) use segments::{LastRun, Segments};

use crate::VersionNumber;
use checkpoint::Job;
use manifest::Manifest;
use repair::Repair;

/// What a state with a disk knows about its checkpoints.
pub(crate) struct Store {
    disk: Arc<dyn Disk>,
    /// The newest manifest that is known to be written.
    manifest: Manifest,
    /// Versions before this may use segments that are gone, and so cannot be saved.
    pub(crate) floor: VersionNumber,
    /// The newest version when partial tries, or all versions, were last spilled. It may have saved nodes that no older version has.
    newest_at_spill: VersionNumber,
    /// The segments that the next checkpoint should empty.
    victims: u64,
    /// What the last checkpoint left unsaved.
    unsaved_bytes_before: usize,
    job: Option<Job>,
    /// A part is out with the writer. It outlasts its job if the state is reset meanwhile.
    writing: bool,
    damage_at_open: Vec<String>,
    unread_at_open: Vec<Unread>,
    repair: Option<Repair>,
}

impl Store {
    fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            manifest: Manifest::default(),
            floor: 0,
            newest_at_spill: 0,
            victims: 0,
            unsaved_bytes_before: 0,
            job: None,
            writing: false,
            damage_at_open: Vec::new(),
            unread_at_open: Vec::new(),
            repair: None,
        }
    }

    /// The size on disk of the largest partial trie, as last saved.
    pub(crate) fn largest_partial_trie_bytes(&self) -> u64 {
        self.manifest.partial_tries.iter().map(|(_, place, _)| place.subtree_bytes).max().unwrap_or(0)
    }
}
