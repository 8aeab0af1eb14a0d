//! The one lock by which a state and its versions share the trie.
//!
//! Even a read changes the trie: it marks nodes, loads cold ones and evicts others. So readers exclude each other too.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use crate::forest::Forest;

const POISONED: &str = "a thread has panicked while it changed the trie";

pub(crate) struct Shared {
    /// Empty while the writer has taken the forest away, which spares it a lock for each row.
    forest: Mutex<Option<Box<Forest>>>,
    given_back: Condvar,
    /// Whether some version has lost its last handle since the owner last looked.
    has_unheld: AtomicBool,
}

pub(crate) struct Locked<'a>(MutexGuard<'a, Option<Box<Forest>>>);

impl Shared {
    pub(crate) fn new(forest: Forest) -> Arc<Self> {
        let (given_back, has_unheld) = Default::default();
        Arc::new(Self { forest: Mutex::new(Some(Box::new(forest))), given_back, has_unheld })
    }

    pub(crate) fn lock(&self) -> Locked<'_> {
        let forest = self.forest.lock().expect(POISONED);
        Locked(self.given_back.wait_while(forest, |forest| forest.is_none()).expect(POISONED))
    }

    /// Also frees the versions that have no handles. Only the owner does so, so dropping a handle never waits or takes long.
    pub(crate) fn lock_as_owner(&self) -> Locked<'_> {
        let mut forest = self.lock();
        if self.has_unheld.swap(false, Ordering::Acquire) {
            forest.free_unheld();
        }
        forest
    }

    pub(crate) fn note_unheld(&self) {
        self.has_unheld.swap(true, Ordering::Release);
    }

    pub(crate) fn give_back(&self, forest: Box<Forest>) {
        *self.forest.lock().expect(POISONED) = Some(forest);
        self.given_back.notify_all();
    }
}

impl Locked<'_> {
    /// Everyone else waits until [`Shared::give_back`].
    pub(crate) fn take(mut self) -> Box<Forest> {
        self.0.take().expect("locking waits for the forest")
    }
}

impl Deref for Locked<'_> {
    type Target = Forest;

    fn deref(&self) -> &Forest {
        self.0.as_ref().expect("locking waits for the forest")
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut Forest {
        self.0.as_mut().expect("locking waits for the forest")
    }
}
