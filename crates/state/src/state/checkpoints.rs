//! What the owner asks of the state's disk. The work is done in [`crate::store`].

use tess_disk::Unread;

use super::State;
use crate::{Checkpoint, Error, Progress, Scrub, Version, Written};

impl State {
    /// Begins to save a frozen version, whose handle may be dropped at once. `note` comes back from
    /// [`State::open`]. Each part takes about a millisecond here, and the rest in its `write`.
    pub fn checkpoint(&mut self, version: &Version, note: Vec<u8>) -> Result<Checkpoint, Error> {
        self.with(|forest| forest.checkpoint(version, note))
    }

    /// Begins to write what only these old versions hold, so that it can be evicted, if memory is getting short.
    /// They must be older than the last checkpoint. Write it like any checkpoint.
    pub fn spill(&mut self, versions: &[Version]) -> Result<Option<Checkpoint>, Error> {
        self.with(|forest| forest.spill(versions))
    }

    /// Whether the version is held, and has nodes that cannot be evicted.
    pub fn is_unsaved(&self, version: &Version) -> bool {
        self.inspect(|forest| forest.is_unsaved(version))
    }

    /// Whether old versions keep too much of the disk from being freed.
    pub fn is_short_of_disk(&self) -> bool {
        self.inspect(|forest| forest.is_short_of_disk())
    }

    /// Whether old versions keep a new file from being begun, so that the last one grows and cannot be cleaned.
    pub fn is_out_of_slots(&self) -> bool {
        self.inspect(|forest| forest.is_out_of_slots())
    }

    /// Closes the removed files that no version reads, where their ages alone would keep them. It looks at every node in memory.
    pub fn close_unused_segments(&mut self) {
        self.with(|forest| forest.close_unused_segments())
    }

    /// Carries on once a part is written.
    pub fn checkpointed(&mut self, written: Written) -> Result<Progress, Error> {
        self.with(|forest| forest.checkpointed(written))
    }

    /// Only one checkpoint can be under way.
    pub fn is_checkpointing(&self) -> bool {
        self.inspect(|forest| forest.is_checkpointing())
    }

    /// How much has changed since the last checkpoint.
    pub fn changed_bytes(&self) -> usize {
        self.inspect(|forest| forest.changed_bytes())
    }

    /// Whether unsaved nodes, which cannot be evicted, are pressing on the memory budget.
    pub fn wants_checkpoint(&self) -> bool {
        self.inspect(|forest| forest.wants_checkpoint())
    }

    /// Whether writes have outrun the checkpoint under way, so that more of them would break the memory budget.
    pub fn is_outrun(&self) -> bool {
        self.inspect(|forest| forest.is_outrun())
    }

    /// While this is set, checkpoints are written in the largest parts.
    pub fn hurry_checkpoints(&mut self, is_hurried: bool) {
        self.with(|forest| forest.hurry_checkpoints(is_hurried))
    }

    /// Why [`State::open`] passed over any checkpoint that it found.
    pub fn damage_at_open(&self) -> Vec<String> {
        self.inspect(|forest| forest.damage_at_open())
    }

    /// The manifests and roots that it passed over because they could not be read. They may be sound, and of a newer checkpoint.
    pub fn unread_at_open(&self) -> Vec<Unread> {
        self.inspect(|forest| forest.unread_at_open())
    }

    /// Begins to read the last checkpoint, from about the key `start`. There is none to read while the next takes its place.
    pub fn scrub(&self, start: &[u8]) -> Option<Scrub> {
        self.inspect(|forest| forest.scrub(start))
    }

    /// Whether `scrub` is of the last checkpoint.
    pub fn is_of_last_checkpoint(&self, scrub: &Scrub) -> bool {
        self.inspect(|forest| forest.is_of_last_checkpoint(scrub))
    }

    /// Takes back all that a scrub from the first key to the last has found sound, after a [`State::reset`]. Downloads
    /// use it, and it is served to peers, until the next version is saved. Returns the checkpoint's note, unless
    /// nothing is kept.
    pub fn salvage(&mut self, scrub: Scrub) -> Result<Option<Vec<u8>>, Error> {
        self.with(|forest| forest.salvage(scrub))
    }
}
