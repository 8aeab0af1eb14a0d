//! A map's entries in the order of some of their fields.
//!
//! An index whose state says `Ready` equals a scan of its map. Within a release that holds because every write to the store passes
//! [`Index::before_write`]. Between releases it holds because replicas delete the state of an index that may have missed a change, and
//! then set the timer that builds it (rule `types.indexes`).

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use tess_macros::data;

use crate::stored::past;
use crate::{Data, Entries, Key, Map, Pace, StartsWith, Value, cell, decode, encode, host};

/// A timer's step takes up to this much. Its [`Pace`] takes fewer rows if they prove too dear.
const STEP_ROWS_MAX: u32 = 800;
const STEP_BYTES_MAX: usize = 64 << 10;
/// [`Index::build`] has one try, in another handler's gas. A bit of a key can be a level of the store, which costs 200 gas to write.
const AT_ONCE: Budget = Budget { rows: 200, bytes: 16 << 10, key_bytes: 8 << 10 };
/// So many entries take more storage than two timers do.
const ENTRIES_FOR_TIMERS: usize = 8;
const KEY_BYTES_MAX: usize = 256;

/// What [`#[stored(index(..))]`](macro@crate::stored) declares. It is stored as a `Map<I, ()>`, where `I` has the chosen fields and then
/// the entry's `key`. Each write to its map updates it.
///
/// An index of a map that already has entries must first be built, which timers do. Until then it cannot be read.
pub struct Index<I, K, V> {
    #[doc(hidden)]
    pub entries: Map<I, ()>,
    #[doc(hidden)]
    pub state: Value<IndexState>,
    #[doc(hidden)]
    pub map: Map<K, V>,
    /// `None` if the index has been dropped.
    #[doc(hidden)]
    pub entry_of: Option<fn(K, V) -> I>,
    /// These set the timers that call [`Index::step`] and [`Index::pace`].
    #[doc(hidden)]
    pub set_step: fn(u64, &u32),
    #[doc(hidden)]
    pub set_pace: fn(u64, &Pace),
}

/// How far an index has been built. Clients may read it, as `NAME_state`.
#[data]
#[derive(Debug, PartialEq)]
pub struct IndexState {
    /// The map's name.
    pub of: String,
    pub stage: IndexStage,
}

#[data]
#[derive(Debug, PartialEq)]
pub enum IndexStage {
    /// Its old entries are being removed.
    Clearing,
    /// It has every entry that is stored before this key, and no wrong one.
    Filling(Vec<u8>),
    Ready,
}

impl<I: Key, K: Key, V: Data> Index<I, K, V> {
    /// # Panics
    /// Unless it [is ready](Self::is_ready), since it would leave entries out. So does [`Index::with_prefix`].
    #[track_caller]
    pub fn iter(&self) -> Entries<I, ()> {
        self.ready_entries().iter()
    }

    /// The entries that begin with these fields: the first, or a tuple of the first few.
    #[track_caller]
    pub fn with_prefix<P: Key>(&self, fields: &P) -> Entries<I, ()>
    where
        I: StartsWith<P>,
    {
        self.ready_entries().with_prefix(fields)
    }

    pub fn is_ready(&self) -> bool {
        self.entry_of.is_some() && self.stage().map_or_else(|| self.is_blank(), |it| it == IndexStage::Ready)
    }

    /// Does the first part of a build at once, and leaves the rest to timers. An upgrade begins any build that is needed without this.
    /// In `#[upgrade] fn on_every_upgrade`, it makes the index of up to 200 small rows ready before any call can read it.
    pub fn build(&self) {
        // Another conversion may follow, which would change the rows behind the index.
        if !host::is_conversion() {
            self.advance(AT_ONCE);
            self.begin();
        }
    }

    #[doc(hidden)]
    pub fn begin(&self) {
        self.pace(Pace::up_to(STEP_ROWS_MAX));
    }

    #[doc(hidden)]
    pub fn pace(&self, pace: Pace) {
        // These make room for the timers, so a tenant whose storage is full can drop an index. The last ones leave the position alone.
        if self.entry_of.is_none() {
            let (start, end) = (self.entries.prefix(), past(self.entries.prefix()));
            (0..ENTRIES_FOR_TIMERS)
                .map_while(|_| host::last(&start, &end))
                .for_each(|(place, _)| host::delete(&place));
        }
        pace.go_on(self.position(), self.set_step, self.set_pace);
    }

    #[doc(hidden)]
    pub fn step(&self, rows: u32) {
        self.advance(Budget { rows: rows as usize, bytes: STEP_BYTES_MAX, key_bytes: STEP_BYTES_MAX });
    }

    /// Runs before any row of the store is given this value, or is deleted.
    #[doc(hidden)]
    #[inline]
    pub fn before_write(&self, place: &[u8], new: Option<&[u8]>) {
        let name = self.entries.name();
        if is_in(self.map.name(), place) {
            self.update(place, new);
        } else if is_in(name, place) || place == self.state.key() {
            panic!("the rows of the index `{name}` change only with those of its map");
        }
    }

    fn update(&self, place: &[u8], new: Option<&[u8]>) {
        match self.stage() {
            Some(IndexStage::Filling(_) | IndexStage::Ready) => {}
            None if !host::is_conversion() && self.is_blank() => self.enter(IndexStage::Ready),
            // A build will come to this row.
            Some(IndexStage::Clearing) | None => return,
        }
        // A row that can have no entry has stopped a build, and must be able to go.
        let old = host::get(place).and_then(|old| self.entry_for(place, &old).ok());
        let new =
            new.map(|new| self.entry_for(place, new).unwrap_or_else(|why| panic!("{}", self.refusal(why))));
        if old != new {
            old.iter().for_each(|old| host::delete(old));
            new.iter().for_each(|new| host::put(new, &[]));
        }
    }

    /// The key at which the next step begins, unless nothing is left to do.
    fn position(&self) -> Option<Vec<u8>> {
        match self.stage() {
            Some(IndexStage::Ready) => None,
            Some(IndexStage::Filling(from)) => Some(from),
            _ => self.first_entry().or_else(|| self.entry_of.map(|_| Vec::new())),
        }
    }

    fn advance(&self, mut budget: Budget) {
        let from = match self.stage() {
            Some(IndexStage::Ready) => return,
            Some(IndexStage::Filling(from)) => Some(from),
            _ => self.clear(&mut budget).then(|| self.map.prefix()),
        };
        if self.entry_of.is_some() {
            self.enter(from.map_or(IndexStage::Clearing, |from| self.fill(from, &mut budget)));
        }
    }

    #[track_caller]
    fn ready_entries(&self) -> &Map<I, ()> {
        let name = self.entries.name();
        assert!(
            self.is_ready(),
            "the index `{name}` is not ready. Timers build it after an upgrade, and `is_ready` asks"
        );
        &self.entries
    }

    /// `None` for an index that is dropped, or that no build or write has reached.
    fn stage(&self) -> Option<IndexStage> {
        self.state.get().map(|state| state.stage)
    }

    fn enter(&self, stage: IndexStage) {
        host::put(self.state.key(), &encode(&IndexState { of: self.map.name().into(), stage }));
    }

    /// Whether both it and its map are empty.
    fn is_blank(&self) -> bool {
        !has_rows_under(self.map.prefix()) && !has_rows_under(self.entries.prefix())
    }

    fn first_entry(&self) -> Option<Vec<u8>> {
        host::first(&self.entries.prefix(), &past(self.entries.prefix())).map(|(place, _)| place)
    }

    /// Where the store has the index's entry for this row of the map, or why it can have none.
    fn entry_for(&self, place: &[u8], value: &[u8]) -> Result<Vec<u8>, &'static str> {
        // Two rows whose bytes read as one key would share an entry.
        let key = K::read(&mut &place[self.map.name().len() + 1..]).filter(|key| self.map.key(key) == place);
        let entry =
            self.entry_of.zip(key.zip(decode(value))).map(|(entry_of, (key, value))| entry_of(key, value));
        let entry = self.entries.key(&entry.ok_or("it is not of the map's types")?);
        if entry.len() <= KEY_BYTES_MAX {
            Ok(entry)
        } else {
            Err("its entry is too long: a key may have 256 bytes")
        }
    }

    #[cold]
    fn refusal(&self, why: &str) -> String {
        format!("the index `{}` cannot take a row of `{}`, since {why}", self.entries.name(), self.map.name())
    }

    /// Returns whether none is left.
    fn clear(&self, budget: &mut Budget) -> bool {
        while let Some(place) = self.first_entry() {
            if budget.is_spent() {
                return false;
            }
            budget.take(place.len(), place.len() - self.entries.name().len());
            host::delete(&place);
        }
        true
    }

    fn fill(&self, mut from: Vec<u8>, budget: &mut Budget) -> IndexStage {
        let end = past(self.map.prefix());
        while let Some((place, value)) = host::first(&from, &end) {
            if budget.is_spent() {
                return IndexStage::Filling(from);
            }
            let entry = match self.entry_for(&place, &value) {
                Ok(entry) => entry,
                Err(why) => {
                    cell::log(&self.refusal(why));
                    return IndexStage::Filling(place);
                }
            };
            let names = self.map.name().len() + self.entries.name().len();
            budget.take(place.len() + value.len(), place.len() + entry.len() - names);
            host::put(&entry, &[]);
            from = [&place[..], &[0]].concat();
        }
        IndexStage::Ready
    }
}

/// Whether a key of the store belongs to the map with this name.
#[inline]
fn is_in(map: &str, place: &[u8]) -> bool {
    place.get(map.len()) == Some(&b'/') && place.starts_with(map.as_bytes())
}

/// It is no walk, so the handler can still make ids.
fn has_rows_under(prefix: Vec<u8>) -> bool {
    host::has_rows(&prefix.clone(), &past(prefix))
}

/// What one step has left. Its first row always fits.
struct Budget {
    rows: usize,
    bytes: usize,
    /// Of the rows' keys and their entries, without the maps' names.
    key_bytes: usize,
}

impl Budget {
    fn is_spent(&self) -> bool {
        self.rows == 0 || self.bytes == 0 || self.key_bytes == 0
    }

    fn take(&mut self, bytes: usize, key_bytes: usize) {
        self.rows -= 1;
        self.bytes = self.bytes.saturating_sub(bytes);
        self.key_bytes = self.key_bytes.saturating_sub(key_bytes);
    }
}
