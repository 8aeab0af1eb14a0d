//! Opening the state on a disk, and forgetting it in memory.

use std::cmp::Reverse;
use std::sync::Arc;

use tess_disk::Disk;
use tess_failpoints::probe;

use super::manifest::{self, Manifest};
use super::segments::{self, Segment};
use super::{Store, cleaning};
use crate::snapshot::Draft;
use crate::{Error, State, Version};

/// The checkpoint that a state was opened at. It is the working copy and the only frozen version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restored {
    pub version: Version,
    pub note: Vec<u8>,
}

impl State {
    /// Opens the newest sound checkpoint on `disk`, or else an empty state. It reads only the root, and a sample of
    /// the branches if there is much garbage: the rest comes in, and is checked, as it is needed.
    ///
    /// The files whose names begin `state-` are the state's own.
    pub fn open(disk: Arc<dyn Disk>, memory_budget_bytes: usize) -> Result<(Self, Option<Restored>), Error> {
        let names = disk.list()?;
        let mut store = Store::new(disk.clone());
        let mut manifests = Vec::new();
        for name in names.iter().filter(|name| manifest::FILE_NAMES.contains(&name.as_str())) {
            match Manifest::read(&*disk, name) {
                Ok(manifest) => manifests.push(manifest),
                Err(Error::Damaged(damage)) => store.damage_at_open.push(damage),
                Err(error) => return Err(error),
            }
        }
        manifests.sort_by_key(|manifest| Reverse(manifest.sequence));

        store.manifest.sequence = manifests.first().map_or(0, |newest| newest.sequence);

        let mut state = Self::in_memory();
        let mut keep = Vec::new();
        for manifest in manifests {
            match Self::restore(&*disk, &names, &manifest) {
                Ok(restored) => {
                    keep.extend(manifest.segments.iter().map(|entry| segments::file_name(entry.number)));
                    keep.push(manifest.file_name().into());
                    (state, store.manifest) = (restored, manifest);
                    break;
                }
                Err(Error::Damaged(damage)) => store.damage_at_open.push(damage),
                Err(error) => return Err(error),
            }
        }
        let mut others = names.iter().filter(|name| name.starts_with("state-") && !keep.contains(name));
        if store.damage_at_open.is_empty() {
            // These belong to a checkpoint that has been replaced, or to one that was never finished.
            others.try_for_each(|name| disk.remove(name))?;
        } else {
            probe!("recovery: a damaged checkpoint is passed over for another", !keep.is_empty());
            probe!("recovery: no checkpoint is sound", keep.is_empty());
            store.unusable_files = others.cloned().collect();
            let taken = store.unusable_files.iter().filter_map(|name| segments::number_of(name));
            let next_number = &mut store.manifest.next_segment_number;
            *next_number = taken.fold(*next_number, |next, taken| next.max(taken + 1));
        }

        let saved = store.manifest.saved.clone();
        if let Some((_, root)) = saved.as_ref().and_then(|saved| saved.root) {
            store.victims = cleaning::choose_victims_at_open(&state.trie.segments, root);
        }
        state.trie.nodes.budget_bytes = memory_budget_bytes;
        state.store = Some(store);
        Ok((state, saved.map(|saved| Restored { version: saved.version, note: saved.note })))
    }

    fn restore(disk: &dyn Disk, names: &[String], manifest: &Manifest) -> Result<Self, Error> {
        let mut state = Self::in_memory();
        for entry in &manifest.segments {
            let name = segments::file_name(entry.number);
            let file = names.contains(&name).then(|| disk.open(&name)).transpose()?;
            let size = file.as_ref().map(|file| file.size()).transpose()?;
            let slot = state.trie.segments.slots.get_mut(usize::from(entry.slot));
            let Some(slot) = slot.filter(|_| size >= Some(entry.bytes)) else {
                return Err(Error::Damaged(format!("{name} is missing or cut short")));
            };
            // What lies past the manifest's end may never have been synced, so no later manifest may count on it.
            *slot = Some(Segment { number: entry.number, bytes: entry.bytes, file, retired_by: None });
        }
        if let Some(saved) = &manifest.saved {
            state.working = saved.root.map(|(hash, place)| state.trie.nodes.add_cold(hash, place));
            state.working.map(|root| state.trie.open(root)).transpose()?;
            state.frozen.insert(saved.version, state.trie.hold(state.working));
        }
        for &(hash, place, fetched_bytes) in &manifest.drafts {
            let root = state.trie.nodes.add_cold(hash, place);
            probe!("recovery: a download's draft is found on disk");
            state.drafts.tries.push(Draft { root, fetched_bytes });
            state.drafts.fetched_bytes += fetched_bytes;
        }
        Ok(state)
    }

    /// Why [`State::open`] passed over any checkpoint that it found.
    pub fn damage_at_open(&self) -> &[String] {
        self.store.as_ref().map_or(&[], |store| &store.damage_at_open)
    }

    /// Forgets everything in memory, and with it any failure. The last checkpoint stays on disk until the next
    /// replaces it, and nothing that is saved from now on refers to it, unless it is [salvaged](State::salvage).
    pub fn reset(&mut self) {
        let old = std::mem::replace(self, Self::in_memory());
        self.trie.nodes.budget_bytes = old.trie.nodes.budget_bytes;
        let Some(store) = old.store else { return };
        self.trie.segments = old.trie.segments;
        self.trie.segments.active = None;
        probe!("recovery: the state is forgotten during a checkpoint", store.writing);
        if !store.writing {
            // A part that failed while it was encoded may have taken a slot, and created no file.
            self.trie.segments.slots.iter_mut().for_each(|slot| _ = slot.take_if(|it| it.file.is_none()));
        }
        self.store = Some(Store {
            floor: 0,
            newest_at_spill: 0,
            victims: 0,
            unsaved_bytes_before: 0,
            job: None,
            ..store
        });
        self.close_retired_segments();
    }
}
