//! A map's entries in the order of some of their fields.

use alloc::string::String;
use alloc::vec::Vec;

use tess_macros::data;

use crate::stored::{decode_stored, past};
use crate::{Data, Entries, Key, Map, StartsWith, Value, cell, host, store};

/// One step of a build takes so many rows, or rows of so many bytes. That is under half of a message's gas.
const STEP_ROWS_MAX: usize = 800;
const STEP_BYTES_MAX: usize = 64 << 10;
const KEY_BYTES_MAX: usize = 256;

/// What [`#[stored(index(..))]`](macro@crate::stored) declares. It is stored as a `Map<I, ()>`, where `I` has the chosen fields and then
/// the entry's `key`. Each `insert` and `remove` of its map updates it.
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
    /// The map's conversions.
    #[doc(hidden)]
    pub after: &'static str,
    /// Sets the timer that calls [`Index::step`].
    #[doc(hidden)]
    pub set_timer: fn(u64),
}

/// How far an index has been built, and for what. Clients may read it, as `NAME_state`.
#[data]
#[derive(Debug, PartialEq)]
pub struct IndexState {
    /// The map's name and its conversions. An index that was built for others may be wrong.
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
        self.entry_of.is_some()
            && self
                .stage()
                .map_or_else(|| self.is_map_empty() && self.is_empty(), |it| it == IndexStage::Ready)
    }

    /// Begins to build it, or to empty it if it is dropped, unless that is done. Call it in `#[upgrade] fn on_every_upgrade`.
    /// Otherwise the map's next write begins it. For a map of up to 200 small rows, it is ready when this returns.
    pub fn build(&self) {
        self.advance(Budget { rows: STEP_ROWS_MAX * 3 / 4, bytes: STEP_BYTES_MAX * 3 / 4 });
    }

    #[doc(hidden)]
    pub fn step(&self) {
        self.advance(Budget::default());
    }

    /// An upgrade's handlers share one message's gas, so they begin with most of `budget` used.
    fn advance(&self, mut budget: Budget) {
        // Another conversion may follow, which would change the rows behind the index.
        if host::is_conversion() {
            return;
        }
        let mut stage = self.stage().unwrap_or(IndexStage::Clearing);
        if stage == IndexStage::Clearing && self.clear(&mut budget) {
            if self.entry_of.is_none() {
                return self.state.clear();
            }
            stage = IndexStage::Filling(self.map.prefix());
        }
        match stage {
            IndexStage::Ready => return,
            IndexStage::Filling(from) => stage = self.fill(from, &mut budget),
            IndexStage::Clearing => {}
        }
        self.enter(stage);
    }

    /// Runs before the map's entry is given this value, or is removed.
    #[doc(hidden)]
    pub fn update(&self, key: &K, new: Option<&V>) {
        let stage = match self.stage() {
            Some(stage) => stage,
            // A later release must not take it for current, whatever its definition is.
            None if host::is_conversion() || self.entry_of.is_none() && self.is_empty() => {
                return self.state.clear();
            }
            None if self.is_ready() => self.enter(IndexStage::Ready),
            None => self.enter(IndexStage::Clearing),
        };
        if stage == IndexStage::Clearing {
            return;
        }
        let place = self.map.key(key);
        let old = store::get(&place).and_then(|old| self.place_of(&place, &old));
        let new = new.and_then(|new| self.place_of(&place, &crate::encode(new)));
        if old != new {
            // A row whose entry is too long has stopped a build, and must be able to go.
            old.iter().filter(|old| old.len() <= KEY_BYTES_MAX).for_each(|old| store::delete(old));
            new.iter().for_each(|new| store::put(new, &[]));
        }
    }

    #[track_caller]
    fn ready_entries(&self) -> &Map<I, ()> {
        let name = self.entries.name();
        assert!(
            self.is_ready(),
            "the index `{name}` is not ready. An upgrade or a write begins to build it, and `is_ready` asks"
        );
        &self.entries
    }

    /// `None` if nothing has been built for the present definition.
    fn stage(&self) -> Option<IndexStage> {
        self.state.get().filter(|state| state.of == self.definition()).map(|state| state.stage)
    }

    fn definition(&self) -> String {
        if self.entry_of.is_some() { [self.map.name(), self.after].concat() } else { String::new() }
    }

    fn enter(&self, stage: IndexStage) -> IndexStage {
        let state = IndexState { of: self.definition(), stage };
        self.state.set(&state);
        if state.stage != IndexStage::Ready {
            (self.set_timer)(cell::time_us());
        }
        state.stage
    }

    fn is_empty(&self) -> bool {
        !has_rows_under(self.entries.prefix())
    }

    fn is_map_empty(&self) -> bool {
        !has_rows_under(self.map.prefix())
    }

    /// Where the store has the index's entry for this row of the map.
    fn place_of(&self, place: &[u8], value: &[u8]) -> Option<Vec<u8>> {
        let key = self.map.read_key(&place[self.map.name().len() + 1..]);
        Some(self.entries.key(&self.entry_of?(key, decode_stored(value))))
    }

    /// Returns whether none is left.
    fn clear(&self, budget: &mut Budget) -> bool {
        let (start, end) = (self.entries.prefix(), past(self.entries.prefix()));
        while let Some((place, _)) = host::first(&start, &end) {
            if !budget.take(place.len()) {
                return false;
            }
            store::delete(&place);
        }
        true
    }

    fn fill(&self, mut from: Vec<u8>, budget: &mut Budget) -> IndexStage {
        let end = past(self.map.prefix());
        while let Some((place, value)) = host::first(&from, &end) {
            if !budget.take(place.len() + value.len()) {
                return IndexStage::Filling(from);
            }
            self.place_of(&place, &value).iter().for_each(|entry| store::put(entry, &[]));
            from = [&place[..], &[0]].concat();
        }
        IndexStage::Ready
    }
}

/// It is no walk, so the handler can still make ids.
fn has_rows_under(prefix: Vec<u8>) -> bool {
    host::has_rows(&prefix.clone(), &past(prefix))
}

/// What one step has used.
#[derive(Default)]
struct Budget {
    rows: usize,
    bytes: usize,
}

impl Budget {
    /// The first row always fits.
    fn take(&mut self, bytes: usize) -> bool {
        let fits = self.rows < STEP_ROWS_MAX && self.bytes < STEP_BYTES_MAX;
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + bytes);
        fits
    }
}
