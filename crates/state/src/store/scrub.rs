//! Reading the last checkpoint back to find damage, and keeping what is sound of it.

use std::sync::atomic::Ordering::Relaxed;

use tess_crypto::Hash;
use tess_failpoints::probe;

use super::place::{Place, Stored};
use super::reading::Reading;
use super::record::Record;
use super::segments::Segments;
use crate::State;
use crate::position::Position;
use crate::slots::{Branch, Content};
use crate::{Error, Version, VersionNumber};

/// One call of [`Scrub::read`] stops after this many records or bytes.
const STEP_RECORDS: u64 = 2048;
const STEP_BYTES: u64 = 2 << 20;
/// A checkpoint with more unreadable records than this is not worth keeping.
const DAMAGED_MAX: usize = 1 << 14;

/// A walk over one checkpoint's records, in the order of their keys. It needs nothing of the state, so it can wait for
/// the disk on another thread.
#[derive(Clone)]
pub struct Scrub {
    segments: Segments,
    version: VersionNumber,
    note: Vec<u8>,
    root: (Hash, Place),
    /// The walk has yet to skip the keys before this.
    start: Option<Vec<u8>>,
    /// A stack of subtrees, each with its way from the root.
    pending: Vec<(Hash, Stored, Vec<bool>)>,
    /// Of the last sound leaf.
    last_key: Vec<u8>,
    damaged: Vec<Damage>,
    /// The hash and the place of each of those.
    unreadable: Vec<(Hash, Place)>,
    bytes_read: u64,
}

/// A record that has failed its check.
#[derive(Clone)]
struct Damage {
    /// The way to it from the root.
    turns: Vec<bool>,
    error: Error,
    /// Its top branch, if it is a twig that the index has. Nothing under it is lost then.
    branch: Option<(Position, [(Hash, Stored); 2])>,
}

impl State {
    /// Begins to read the last checkpoint, from about the key `start`. There is none to read while a part from before a reset may replace it.
    pub fn scrub(&self, start: &[u8]) -> Option<Scrub> {
        let saved =
            self.store.as_ref().filter(|store| !store.has_abandoned_part())?.manifest.saved.as_ref()?;
        let (hash, place) = saved.root?;
        Some(Scrub {
            segments: self.trie.segments.clone(),
            version: saved.version,
            note: saved.note.clone(),
            root: (hash, place),
            start: (!start.is_empty()).then(|| start.into()),
            pending: vec![(hash, Stored::At(place), Vec::new())],
            last_key: start.into(),
            damaged: Vec::new(),
            unreadable: Vec::new(),
            bytes_read: 0,
        })
    }

    /// Whether `scrub` is of the last checkpoint.
    pub fn is_of_last_checkpoint(&self, scrub: &Scrub) -> bool {
        let saved = self.store.as_ref().and_then(|store| store.manifest.saved.as_ref());
        saved.is_some_and(|saved| (saved.version, saved.root) == (scrub.version, Some(scrub.root)))
    }

    /// Takes back all that a scrub from the first key to the last has found sound, after a [`State::reset`]. Downloads
    /// use it, and it is served to peers, until the next version is saved. Returns the checkpoint's note, unless
    /// nothing is kept.
    pub fn salvage(&mut self, scrub: Scrub) -> Result<Option<Vec<u8>>, Error> {
        let is_replaced = self.store.as_ref().is_none_or(|store| store.is_saving_a_version());
        let is_ruined = scrub.damaged.len() > DAMAGED_MAX
            || scrub.damaged.iter().any(|it| it.turns.is_empty() && it.branch.is_none());
        if is_replaced || is_ruined || !scrub.is_done() || !self.is_of_last_checkpoint(&scrub) {
            return Ok(None);
        }
        let root = self.attempt(|trie, _| {
            let mut root = trie.nodes.add_cold(scrub.root.0, Stored::At(scrub.root.1));
            for Damage { turns, error, branch } in scrub.damaged {
                let damaged = trie.follow(root, &turns)?.ok_or(error)?;
                let (hash, nodes) = (trie.nodes.hash(damaged), &mut trie.nodes);
                let new = match branch {
                    // It is unsaved, so the next checkpoint writes the twig again.
                    Some((position, children)) => {
                        let children = children.map(|(hash, stored)| nodes.add_cold(hash, stored));
                        nodes.add(hash, Content::Branch(Branch { position, children }))
                    }
                    None => nodes.add_cold(hash, Stored::MISSING),
                };
                trie.fill(&mut root, new);
            }
            Ok(root)
        })?;
        probe!("recovery: a damaged checkpoint is salvaged");
        let salvaged = Version::new(&self.trie, self.mailbox.clone(), scrub.version, Some(root));
        self.table.lock().salvaged = salvaged.downgrade();
        self.salvaged = Some(salvaged);
        self.partial_tries.look_again();
        Ok(Some(scrub.note))
    }
}

impl Scrub {
    /// Reads a few more megabytes.
    pub fn read(&mut self) {
        if let Some(start) = self.start.take() {
            // Damage on the way is met again by the walk, which then begins at the root.
            _ = self.skip_to(&start);
        }
        let (first_key, reading) = (self.last_key.clone(), &mut Reading::bypassing_index());
        reading.is_scanning = true;
        while let Some((hash, stored, turns)) = self.pending.pop() {
            match self.segments.open_node(&stored, hash, reading) {
                Ok(Record::Branch(_, children)) => self.descend(children, &turns),
                Ok(page) => page.leaves().for_each(|leaf| leaf.first_key().clone_into(&mut self.last_key)),
                Err(error) => {
                    let branch = match self.segments.open_in_memory(&stored, hash, &mut Reading::default()) {
                        Some(Record::Branch(position, children)) => Some((position, children)),
                        _ => None,
                    };
                    branch.iter().for_each(|(_, children)| self.descend(children.clone(), &turns));
                    self.damaged.push(Damage { turns, error, branch });
                    self.unreadable.extend(stored.place().map(|place| (hash, place)));
                }
            }
            if self.damaged.len() > DAMAGED_MAX {
                self.pending.clear();
            }
            // The next scrub goes on from the last leaf, so this must get to a new one, however deep that lies.
            if (reading.records >= STEP_RECORDS || reading.bytes >= STEP_BYTES) && self.last_key > first_key {
                break;
            }
        }
        self.bytes_read += reading.bytes;
        self.check_a_directory();
    }

    /// Each has its turn about once in a pass.
    fn check_a_directory(&self) {
        let Segments { list, scrub_steps, .. } = &self.segments;
        let turns = (self.segments.bytes() / STEP_BYTES).max(list.len() as u64 + 1);
        if let Some(segment) = list.get((scrub_steps.fetch_add(1, Relaxed) % turns) as usize) {
            segment.directory.iter().for_each(|directory| directory.scrub(&*segment.file));
        }
    }

    fn descend(&mut self, children: [(Hash, Stored); 2], turns: &[bool]) {
        let sides = children.into_iter().zip([false, true]).rev();
        self.pending.extend(sides.map(|((hash, stored), turn)| (hash, stored, [turns, &[turn]].concat())));
    }

    /// Leaves only the subtrees that may have keys from `start` on.
    fn skip_to(&mut self, start: &[u8]) -> Result<(), Error> {
        let (mut path, mut node) = (Vec::new(), (self.root.0, Stored::At(self.root.1)));
        let reading = &mut Reading::bypassing_index();
        let page = loop {
            match self.segments.open_node(&node.1, node.0, reading)? {
                Record::Branch(position, children) => {
                    let next = children[position.side(start)].clone();
                    path.push((std::mem::replace(&mut node, next), position, children[1].clone()));
                }
                page => break page,
            }
        };
        // Below the bit at which `start` parts from the keys that are there, all lie on one side of it.
        let first_key = page.leaves().next().map_or(&[][..], |leaf| leaf.first_key());
        let parting = Position::parting(first_key, start);
        let shared =
            path.iter().take_while(|(_, position, _)| parting.is_none_or(|it| *position < it)).count();
        let (mut pending, mut turns) = (Vec::new(), Vec::new());
        for (_, position, (hash, stored)) in &path[..shared] {
            let goes_right = position.side(start) == 1;
            pending.extend((!goes_right).then(|| (*hash, stored.clone(), [&turns[..], &[true]].concat())));
            turns.push(goes_right);
        }
        let rest = path.get(shared).map_or(Some(node), |(top, ..)| (start < first_key).then(|| top.clone()));
        pending.extend(rest.map(|(hash, stored)| (hash, stored, turns)));
        self.pending = pending;
        Ok(())
    }

    /// Has the next reads of one segment come from the disk, and not from the cache, which would hide damage. Give
    /// each pass a new `turn`.
    pub fn drop_cache(&self, turn: usize) {
        let files = Vec::from_iter(self.segments.files());
        files.get(turn % files.len().max(1)).into_iter().for_each(|file| file.shelve());
    }

    /// A scrub that begins at one of the records which this one could not read, if there are any. Each `turn` takes the next.
    pub fn retry(&self, turn: usize) -> Option<Self> {
        let (hash, place) = self.unreadable[turn.checked_rem(self.unreadable.len())?];
        Some(Self {
            segments: self.segments.clone(),
            note: Vec::new(),
            start: None,
            pending: vec![(hash, Stored::At(place), Vec::new())],
            last_key: Vec::new(),
            damaged: Vec::new(),
            unreadable: Vec::new(),
            bytes_read: 0,
            ..*self
        })
    }

    /// Whether the record at which the walk began has failed its check.
    pub fn is_first_record_damaged(&self) -> bool {
        self.damaged.iter().any(|damage| damage.turns.is_empty())
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty()
    }

    /// Where a scrub of this checkpoint, or of a later one, should go on.
    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Each record that has failed its check.
    pub fn damage(&self) -> impl ExactSizeIterator<Item = &Error> {
        self.damaged.iter().map(|damage| &damage.error)
    }
}
