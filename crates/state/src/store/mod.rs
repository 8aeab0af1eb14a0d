//! The trie on disk.
//!
//! Leaves are stored in [pages](record), and the branches above them in [twigs](twig), which are [kept in memory](index). Both are
//! appended to [segments], and are named by addresses that stay the same when the [cleaner] moves them. A *manifest* names a
//! root and the segments; writing one completes a checkpoint.
//!
//! A checkpoint's files are removed only once a later checkpoint is durable. That holds for a damaged
//! one too, since it may be the last copy of most of the state.

mod checkpoint;
mod cleaner;
mod compaction;
mod conversion;
mod directory;
mod encoder;
mod ending;
mod in_order;
mod index;
mod manifest;
mod old_format;
mod packing;
mod pages;
mod part;
mod place;
mod reading;
mod record;
mod recovery;
mod repair;
mod scrub;
mod segments;
mod space;
mod survey;
mod twig;

use std::sync::Arc;

use tess_disk::{Disk, Unread};

pub use checkpoint::Progress;
pub use cleaner::{Cleaned, Cleaning};
pub(crate) use encoder::Saved;
pub use part::{Checkpoint, Written};
pub(crate) use place::{Place, Stored};
pub(crate) use reading::Reading;
pub(crate) use record::{PageNode, Record};
pub use recovery::{Restored, cut_segments_to_manifest, is_own_file, segment_past_manifest};
pub use scrub::Scrub;
pub(crate) use segments::Segments;
pub(crate) use twig::{Twig, TwigRange};

use crate::VersionNumber;
use checkpoint::Job;
use cleaner::Cleaner;
use conversion::Conversion;
use manifest::Manifest;
use repair::Repair;

/// What a state with a disk knows about its checkpoints.
pub(crate) struct Store {
    disk: Arc<dyn Disk>,
    /// The newest manifest that is known to be written.
    manifest: Manifest,
    /// Versions before this can be read, but not saved or built on.
    pub(crate) floor: VersionNumber,
    /// The newest version when partial tries, or all versions, were last spilled. It may have saved nodes that no older version has.
    newest_at_spill: VersionNumber,
    /// The version whose twigs the index has, and its root, if that was spilled and is later than the last checkpoint.
    indexed_spill: Option<(VersionNumber, Place)>,
    /// The versions from this one on have no records but those under the manifest, and those that were written after it.
    pub(crate) covered_from: Option<VersionNumber>,
    /// Whether the last checkpoint is of this state, and not of one that has been forgotten because it may be damaged.
    follows_manifest: bool,
    /// Of the disk, at the last write or step of cleaning.
    free_bytes: Option<u64>,
    /// Since the last checkpoint began.
    logged_bytes: u64,
    cleaner: Cleaner,
    conversion: Conversion,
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
            indexed_spill: None,
            covered_from: None,
            follows_manifest: true,
            free_bytes: None,
            logged_bytes: 0,
            cleaner: Cleaner::default(),
            conversion: Conversion::default(),
            unsaved_bytes_before: 0,
            job: None,
            writing: false,
            damage_at_open: Vec::new(),
            unread_at_open: Vec::new(),
            repair: None,
        }
    }

    /// The size on disk of the largest partial trie, as last saved. One that has nodes of the old format may have them all.
    pub(crate) fn largest_partial_trie_bytes(&self) -> u64 {
        let Manifest { partial_tries, old_live_bytes, .. } = &self.manifest;
        let bytes = |place: Place| place.subtree_bytes() + u64::from(place.has_old()) * old_live_bytes;
        partial_tries.iter().map(|(_, place, _)| bytes(*place)).max().unwrap_or(0)
    }
}
