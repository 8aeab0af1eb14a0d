//! Opening the state on a disk, and forgetting it in memory.

use std::cmp::Reverse;
use std::sync::Arc;

use tess_disk::{Disk, Unread};
use tess_failpoints::probe;

use super::manifest::{self, Manifest};
use super::repair::{self, Repair, RepairRecord};
use super::segments::{self, Segment};
use super::{Store, cleaning};
use crate::State;
use crate::snapshot::PartialTrie;
use crate::{Error, VersionNumber};

/// The checkpoint that a state was opened at. It is the working copy and the only frozen version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restored {
    pub version: VersionNumber,
    pub note: Vec<u8>,
}

/// Whether a state would give one of its files exactly this name.
pub fn is_own_file(name: &str) -> bool {
    manifest::FILE_NAMES.contains(&name)
        || repair::FILE_NAMES.contains(&name)
        || segments::number_of(name).is_some()
}

/// A segment with bytes that were written after the newest manifest which can be read. They are of a later checkpoint, which was
/// never finished or has lost its manifest. [`State::open`] removes such files, and this changes nothing.
pub fn segment_past_manifest(disk: &dyn Disk) -> Result<Option<String>, Error> {
    let names = disk.list()?;
    let manifests = names.iter().filter(|name| manifest::FILE_NAMES.contains(&name.as_str()));
    let manifests = manifests.flat_map(|name| manifest::read_checked(disk, name, &mut Vec::new()));
    let Some(newest) = manifests.max_by_key(|it: &Manifest| it.sequence) else { return Ok(None) };
    for (name, number) in names.iter().filter_map(|name| Some((name, segments::number_of(name)?))) {
        let counted = newest.segments.iter().find(|entry| entry.number == number).map(|entry| entry.bytes);
        if let Some(counted) = counted.or((number >= newest.next_segment_number).then_some(0))
            && disk.open(name)?.size()? > counted
        {
            return Ok(Some(name.clone()));
        }
    }
    Ok(None)
}

impl State {
    /// Opens the newest sound checkpoint on `disk`, or else an empty state. It reads only the root, and a sample of
    /// the branches if there is much garbage: the rest comes in, and is checked, as it is needed.
    ///
    /// It touches no file but [its own](is_own_file).
    pub fn open(disk: Arc<dyn Disk>, memory_budget_bytes: usize) -> Result<(Self, Option<Restored>), Error> {
        let names = disk.list()?;
        let mut store = Store::new(disk.clone());
        let mut manifests = Vec::new();
        for name in names.iter().filter(|name| manifest::FILE_NAMES.contains(&name.as_str())) {
            match manifest::read_checked::<Manifest>(&*disk, name, &mut store.unread_at_open) {
                Ok(manifest) => manifests.push(manifest),
                Err(Error::Damaged(damage)) => store.damage_at_open.push(damage),
                Err(error) => return Err(error),
            }
        }
        manifests.sort_by_key(|manifest| Reverse(manifest.sequence));

        store.manifest.sequence = manifests.first().map_or(0, |newest| newest.sequence);

        let (mut state, mut base) = (Self::default(), None);
        for manifest in &manifests {
            match Self::restore(&*disk, &names, manifest, &mut store.unread_at_open) {
                Ok(restored) => {
                    (state, store.manifest, base) = (restored, manifest.clone(), Some(manifest));
                    break;
                }
                Err(Error::Damaged(damage)) => store.damage_at_open.push(damage),
                Err(error) => return Err(error),
            }
        }
        if !store.damage_at_open.is_empty() {
            probe!("recovery: a damaged checkpoint is passed over for another", base.is_some());
            probe!("recovery: no checkpoint is sound", base.is_none());
            state.begin_repair(&mut store, &names, &manifests, base)?;
        }
        let mut keep = Vec::from_iter(store.manifest.segment_files());
        keep.extend(base.map(|base| base.file_name().into()));
        keep.extend(store.repair.iter().flat_map(|repair| repair.files.clone()));
        // These belong to a checkpoint that has been replaced, or to one that was never finished.
        let mut others = names.iter().filter(|name| is_own_file(name) && !keep.contains(name));
        others.try_for_each(|name| disk.remove(name))?;

        let saved = store.manifest.saved.clone();
        if let Some((_, root)) = saved.as_ref().and_then(|saved| saved.root) {
            store.victims = cleaning::choose_victims_at_open(&state.trie.segments, root);
        }
        state.trie.nodes.budget_bytes = memory_budget_bytes;
        state.trie.share_segments();
        state.store = Some(store);
        Ok((state, saved.map(|saved| Restored { version: saved.version, note: saved.note })))
    }

    /// Goes on from the last repair record, if there is one, and finds the files that must outlast the repair.
    fn begin_repair(
        &mut self,
        store: &mut Store,
        names: &[String],
        manifests: &[Manifest],
        base: Option<&Manifest>,
    ) -> Result<(), Error> {
        let taken = names.iter().filter_map(|name| segments::number_of(name));
        let mut next_number =
            taken.fold(store.manifest.next_segment_number, |next, taken| next.max(taken + 1));
        let (base_file, base) = (base.map(Manifest::file_name), base.map(|base| base.sequence));
        let found = RepairRecord::find(&*store.disk, names, base)?;
        let mut files = Vec::from_iter(found.iter().map(|record| record.file_name().to_string()));
        if let Some(record) = &found {
            next_number = next_number.max(record.manifest.next_segment_number);
            match Self::restore(&*store.disk, names, &record.manifest, &mut Vec::new()) {
                Ok(restored) => (*self, store.manifest) = (restored, record.manifest.clone()),
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        store.manifest.next_segment_number = next_number;
        let record = found.unwrap_or_else(|| RepairRecord {
            sequence: 0,
            base,
            first_own_segment: next_number,
            manifest: Manifest::default(),
        });

        let in_use = Vec::from_iter(store.manifest.segment_files());
        // An operator may have put back a segment that was missing when the repair began.
        let named = Vec::from_iter(manifests.iter().flat_map(Manifest::segment_files));
        let is_of_the_damaged = |name: &&String| match segments::number_of(name) {
            Some(_) if in_use.contains(name) => false,
            Some(number) => number < record.first_own_segment || named.contains(name),
            None => Some(name.as_str()) != base_file && !repair::FILE_NAMES.contains(&name.as_str()),
        };
        files.extend(names.iter().filter(|name| is_own_file(name)).filter(is_of_the_damaged).cloned());
        store.repair = Some(Repair { record, is_recorded: false, files });
        Ok(())
    }

    fn restore(
        disk: &dyn Disk,
        names: &[String],
        manifest: &Manifest,
        unread: &mut Vec<Unread>,
    ) -> Result<Self, Error> {
        let mut state = Self::default();
        for entry in &manifest.segments {
            let name = segments::file_name(entry.number);
            let file = names.contains(&name).then(|| segments::open(disk, entry.number)).transpose()?;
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
            if let Some(Err(error)) = state.working.map(|root| state.trie.open(root)) {
                unread.extend(saved.root.and_then(|(hash, place)| state.trie.segments.unread(place, hash)));
                return Err(error);
            }
            state.publish(saved.version);
        }
        for &(hash, place, fetched_bytes) in &manifest.partial_tries {
            let root = state.trie.nodes.add_cold(hash, place);
            probe!("recovery: a download's partial trie is found on disk");
            state.partial_tries.tries.push(PartialTrie { root, fetched_bytes });
            state.partial_tries.fetched_bytes += fetched_bytes;
        }
        Ok(state)
    }

    /// Why [`State::open`] passed over any checkpoint that it found.
    pub fn damage_at_open(&self) -> Vec<String> {
        self.store.as_ref().map_or_else(Vec::new, |store| store.damage_at_open.clone())
    }

    /// The manifests and roots that it passed over because they could not be read. They may be sound, and of a newer checkpoint.
    pub fn unread_at_open(&self) -> Vec<Unread> {
        self.store.as_ref().map_or_else(Vec::new, |store| store.unread_at_open.clone())
    }

    /// Forgets everything in memory, and with it any failure. The last checkpoint stays on disk until the next
    /// replaces it, and nothing that is saved from now on refers to it, unless it is [salvaged](State::salvage).
    ///
    /// Old versions can still be read, as far as the disk is sound. Their memory is freed with the last of their handles.
    pub fn reset(&mut self) {
        self.withdraw_from(0);
        let mut old = std::mem::take(self);
        self.table = old.table.clone();
        self.forks.pool = old.forks.pool.take();
        self.table.lock().salvaged = Default::default();
        self.trie.nodes.budget_bytes = old.trie.nodes.budget_bytes;
        self.set_write_buffer(old.trie.nodes.write_buffer_bytes);
        old.trie.nodes.evict_all_leaves();
        let Some(store) = old.store else { return };
        self.trie.segments = old.trie.segments;
        self.trie.segments.active = [None; 2];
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
