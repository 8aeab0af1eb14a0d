//! Converting a store of [the old format](super::old_format) while it is in use.
//!
//! The cleaner's thread reads the next old leaves into memory. The next commit then replaces each with a copy, as if it had been
//! written with the value that it has. So they are hashed, certified and saved like any other change, a kill loses at most what
//! the last checkpoint lacks, and the old segments go when a survey finds that nothing names them.

use std::sync::Arc;

use tess_disk::Disk;

use super::manifest::Manifest;
use super::place::{Kind, Place, Stored};
use super::segments::Segments;
use super::space::GARBAGE_DIVISOR_MAX;
use super::twig::Twig;
use crate::eviction::RESERVED_VERSIONS;
use crate::version::Keep;
use crate::view::View;
use crate::walk::Walk;
use crate::{Error, State, Version, VersionNumber};

/// A step takes about so much of leaves, which adds about 3 ms to a block.
const STEP_BYTES: usize = 1 << 20;
/// The [spare room](super::space) must be so much of what is left to convert, and so many bytes more. Each step takes less than it
/// lowers that by, so a conversion that has begun goes on.
const ROOM_PERCENT: u64 = 125;
const ROOM_BYTES_SPARE: u64 = 64 << 20;
/// What is left is counted from at most so many old branches at each depth of twigs.
const SAMPLES: usize = 4_096;
/// After a failure it waits for so many versions, or until blocks have themselves converted this fraction of the old data.
const PAUSE_VERSIONS: VersionNumber = 1_000;
const PAUSE_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct Conversion {
    /// The first key of each leaf that the next commit is to copy.
    keys: Vec<Vec<u8>>,
    /// The last such key. It is absent before a pass over the keys has begun.
    last_key: Option<Vec<u8>>,
    /// No step is taken before this version, or before so much has been converted.
    paused_until: (VersionNumber, u64),
    /// After a pass, none is taken until a version this late has been saved.
    passed_at: VersionNumber,
    /// At most about so much is left to convert. It is absent until that has been counted, which is done again before each refusal.
    left_bytes: Option<u64>,
}

pub(super) struct ConversionStep {
    version: Option<Version>,
    height: VersionNumber,
    last_key: Option<Vec<u8>>,
    /// That of the last checkpoint.
    root: Place,
    left_bytes: Option<u64>,
    /// What the cleaner could free.
    reclaimable_bytes: u64,
    /// What was free when that was counted. A write since then has taken room that it does not count.
    free_bytes: u64,
    keys: Vec<Vec<u8>>,
}

impl ConversionStep {
    pub(super) fn run(mut self, disk: &dyn Disk, segments: &Segments) -> Result<Self, Error> {
        if let Some(free) = disk.free_bytes()?.map(|free| free.max(self.free_bytes)) {
            let needed_for = |left: u64| {
                (left * ROOM_PERCENT / 100 + ROOM_BYTES_SPARE).saturating_sub(self.reclaimable_bytes)
            };
            let known = self.left_bytes.filter(|left| needed_for(*left) <= free);
            let left = known.map_or_else(|| count_old_bytes(segments, self.root), Ok)?;
            if needed_for(left) > free {
                return Err(Error::NoRoomToConvert { needed: needed_for(left), free });
            }
            self.left_bytes = Some(left);
        }
        let find = |view: &mut View| view.find_old_leaves(self.last_key.as_deref());
        let keep = Keep::ForBlock(self.height + u64::from(RESERVED_VERSIONS));
        self.keys = self.version.take().and_then(|it| it.read(keep, find)).unwrap_or(Ok(Vec::new()))?;
        Ok(self)
    }
}

/// About what the records of the old format under `root` take.
fn count_old_bytes(segments: &Segments, root: Place) -> Result<u64, Error> {
    let (mut level, mut bytes) = (vec![root], 0);
    while !level.is_empty() {
        let (mut twigs, mut branches) = (Vec::new(), Vec::new());
        for place in level.drain(..) {
            match place.kind() {
                Kind::Twig => twigs.push(place),
                _ if place.is_leaf() => bytes += place.length() as u64,
                _ => branches.push(place),
            }
        }
        let stride = branches.len().div_ceil(SAMPLES).max(1);
        let sample = branches.into_iter().step_by(stride);
        segments.request(sample.clone());
        for place in sample {
            bytes += segments.read_old_subtree_bytes(place)? * stride as u64;
        }
        let mut descend = |twig: Arc<Twig>| {
            level.extend(twig.entries.iter().map(|entry| entry.place).filter(|place| place.has_old()))
        };
        twigs.retain(|place| segments.index.get(*place).map(&mut descend).is_none());
        twigs.sort_unstable_by_key(|place| place.address());
        segments.read_twigs(&twigs, descend)?;
    }
    Ok(bytes)
}

impl Conversion {
    /// Takes a step's result, or `None` if it has failed.
    pub(super) fn take(&mut self, step: Option<ConversionStep>, newest: VersionNumber, manifest: &Manifest) {
        let Some(step) = step else {
            let converted_bytes = manifest.estimated_bytes() + manifest.old_live_bytes / PAUSE_DIVISOR;
            return self.paused_until = (newest + PAUSE_VERSIONS, converted_bytes);
        };
        (self.last_key, self.keys) = (step.keys.last().cloned(), step.keys);
        self.left_bytes = step.left_bytes.map(|left| left.saturating_sub(STEP_BYTES as u64 / 2));
        if self.keys.is_empty() {
            self.passed_at = step.height + 1;
        }
    }
}

impl View<'_> {
    /// Opens the first old leaves after that of `last_key`, and returns the first key of each.
    fn find_old_leaves(&mut self, last_key: Option<&[u8]>) -> Result<Vec<Vec<u8>>, Error> {
        let mut pending = vec![Self::ROOT];
        if let Some(key) = last_key {
            // If the key has been deleted, this may pass leaves by. The next pass finds them.
            self.descend(Self::ROOT, key)?;
            pending = self.path().iter().filter(|step| step.side == 0).map(|step| step.sibling()).collect();
        }
        let (mut keys, mut bytes) = (Vec::new(), 0);
        while let Some(id) = pending.pop().filter(|_| bytes < STEP_BYTES) {
            let has_old = |stored: Stored| stored.places().any(Place::has_old);
            if !self.stored(id).map_or(!self.is_leaf(id), has_old) {
                continue;
            }
            match self.open(id)? {
                Some(branch) => {
                    self.request(&branch.children);
                    pending.extend(branch.children.into_iter().rev())
                }
                None => {
                    bytes += self.leaf(id).bytes().len();
                    keys.push(self.leaf(id).first_key().to_vec());
                }
            }
        }
        Ok(keys)
    }
}

impl State {
    /// Whether any file of the old format is still in use.
    pub fn has_old_format(&self) -> bool {
        !self.trie.segments.old.is_empty()
    }

    pub(super) fn next_conversion_step(&mut self) -> Option<ConversionStep> {
        let (store, newest) = (self.store.as_ref()?, self.newest.as_ref()?);
        let (conversion, saved) = (&store.conversion, store.manifest.saved.as_ref()?);
        // Unsaved nodes cannot be evicted, so it goes no faster than checkpoints do.
        let (_, root) = saved.root.filter(|(_, place)| place.has_old())?;
        let is_due = conversion.keys.is_empty()
            && saved.version >= conversion.passed_at
            && (newest.height() >= conversion.paused_until.0
                || store.manifest.estimated_bytes() > conversion.paused_until.1)
            && self.trie.nodes.charged_unsaved_bytes() <= self.trie.nodes.room_bytes() / 8 * 5;
        let (space, converted_bytes) = (self.space(), store.manifest.estimated_bytes());
        let kept_bytes = converted_bytes + converted_bytes / GARBAGE_DIVISOR_MAX;
        let (height, top) = is_due.then(|| (newest.height(), newest.top()))?;
        self.trie.hold(top);
        // Damage that only the conversion meets does not fail the state, since a node without peers can go on without that row.
        let version = Version::new(&self.trie, self.mailbox.clone(), height, top);
        version.withdraw();
        Some(ConversionStep {
            version: Some(version),
            height,
            last_key: conversion.last_key.clone(),
            root,
            left_bytes: conversion.left_bytes,
            reclaimable_bytes: (self.trie.segments.bytes() + space.replaced_bytes).saturating_sub(kept_bytes),
            free_bytes: space.free_bytes.unwrap_or(0),
            keys: Vec::new(),
        })
    }

    /// Replaces the leaves that the last step has found with copies. It changes no hash, and no count that gas is charged by.
    pub(crate) fn copy_old_leaves(&mut self) {
        let Some(store) = self.store.as_mut().filter(|store| !store.conversion.keys.is_empty()) else {
            return;
        };
        let (keys, levels) = (std::mem::take(&mut store.conversion.keys), self.trie.levels_descended);
        keys.iter().for_each(|key| _ = self.attempt(|trie, root| trie.copy_leaf(root, key)));
        self.trie.levels_descended = levels;
    }
}
