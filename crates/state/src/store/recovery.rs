//! Opening the state on a disk, and forgetting it in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tess_disk::{Disk, Unread};
use tess_failpoints::probe;

use super::Store;
use super::index::Index;
use super::manifest::{self, Manifest};
use super::place::Stored;
use super::repair::{self, Repair, RepairRecord};
use super::segments;
use super::space::free_bytes;
use crate::State;
use crate::cold::index_bytes_max;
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
    Ok(segments_past_manifest(disk)?.into_iter().next().map(|(name, _)| name))
}

/// Cuts such bytes off. No state may be open on the disk, and no later manifest may be missing.
pub fn cut_segments_to_manifest(disk: &dyn Disk) -> Result<(), Error> {
    for (name, counted) in segments_past_manifest(disk)? {
        let file = disk.open(&name)?;
        file.truncate(counted).and_then(|()| file.sync())?;
    }
    Ok(())
}

/// Each with the size that the manifest gives it.
fn segments_past_manifest(disk: &dyn Disk) -> Result<Vec<(String, u64)>, Error> {
    let (names, mut found) = (disk.list()?, Vec::new());
    let manifests = names.iter().filter(|name| manifest::FILE_NAMES.contains(&name.as_str()));
    let manifests = manifests.flat_map(|name| Manifest::read(disk, name, &mut Vec::new()));
    let Some(newest) = manifests.max_by_key(|it| it.sequence) else { return Ok(found) };
    for (name, number) in names.iter().filter_map(|name| Some((name, segments::number_of(name)?))) {
        let counted = newest.sizes().find(|(own, _)| *own == number).map(|(_, bytes)| bytes);
        if let Some(counted) = counted.or((number >= newest.next_segment_number).then_some(0))
            && disk.open(name)?.size()? > counted
        {
            found.push((name.clone(), counted));
        }
    }
    Ok(found)
}

impl State {
    /// Opens the newest sound checkpoint on `disk`, or else an empty state. It reads only the root and the segments'
    /// directories: the rest comes in, and is checked, as it is needed. The first [cleaning](State::next_cleaning) fills the index.
    ///
    /// It touches no file but [its own](is_own_file).
    pub fn open(disk: Arc<dyn Disk>, memory_budget_bytes: usize) -> Result<(Self, Option<Restored>), Error> {
        let names = disk.list()?;
        let mut store = Store::new(disk.clone());
        let mut manifests = Vec::new();
        for name in names.iter().filter(|name| manifest::FILE_NAMES.contains(&name.as_str())) {
            match Manifest::read(&*disk, name, &mut store.unread_at_open) {
                Ok(manifest) => manifests.push(manifest),
                Err(Error::Damaged(damage)) => store.damage_at_open.push(damage),
                Err(error) => return Err(error),
            }
        }
        manifests.sort_by_key(|manifest| Reverse(manifest.sequence));

        store.manifest.sequence = manifests.first().map_or(0, |newest| newest.sequence);

        let (mut state, mut base) = (Self::with_budget(memory_budget_bytes), None);
        for manifest in &manifests {
            match state.restore(&*disk, &names, manifest, &mut store.unread_at_open) {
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

        store.free_bytes = free_bytes(&*disk);
        let saved = store.manifest.saved.clone();
        store.covered_from = saved.as_ref().map(|saved| saved.version);
        state.trie.segments.next_number.store(store.manifest.next_segment_number, Relaxed);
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
            match self.restore(&*store.disk, names, &record.manifest, &mut Vec::new()) {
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

    fn with_budget(memory_budget_bytes: usize) -> Self {
        let mut state = Self::default();
        state.trie.nodes.budget_bytes = memory_budget_bytes;
        state.trie.segments.index = Arc::new(Index::new(index_bytes_max(memory_budget_bytes)));
        state
    }

    /// A state with this one's budget, and that manifest's contents.
    fn restore(
        &self,
        disk: &dyn Disk,
        names: &[String],
        manifest: &Manifest,
        unread: &mut Vec<Unread>,
    ) -> Result<Self, Error> {
        let mut state = Self::with_budget(self.trie.nodes.budget_bytes);
        state.trie.segments.open(disk, names, manifest, unread)?;
        if let Some(saved) = &manifest.saved {
            state.working =
                saved.root.map(|(hash, place)| state.trie.nodes.add_cold(hash, Stored::At(place)));
            if let Some(Err(error)) = state.working.map(|root| state.trie.open(root)) {
                unread.extend(saved.root.and_then(|(hash, place)| state.trie.segments.unread(place, hash)));
                return Err(error);
            }
            state.publish(saved.version);
        }
        for &(hash, place, fetched_bytes) in &manifest.partial_tries {
            let root = state.trie.nodes.add_cold(hash, Stored::At(place));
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
        old.trie.nodes.evict_all_pages();
        let Some(store) = old.store else { return };
        self.trie.segments = old.trie.segments;
        // The last segments may be damaged. The index stays, since it may have the only sound copy of a twig.
        self.trie.segments.active = [None; 2];
        probe!("recovery: the state is forgotten during a checkpoint", store.writing);
        self.store = Some(Store {
            floor: 0,
            newest_at_spill: 0,
            indexed_spill: None,
            covered_from: None,
            follows_manifest: false,
            conversion: Default::default(),
            unsaved_bytes_before: 0,
            job: None,
            ..store
        });
        self.trie.share_segments();
    }
}
