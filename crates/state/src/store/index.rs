//! The twigs that are kept in memory, so that a cold key takes one read.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use super::place::{Address, Place};
use super::twig::{Twig, find};
use crate::{KEY_BYTES_MAX, lock};

const SHARD_BITS: u32 = 5;

/// A cache of twigs, which all threads share. Any twig may be missing from it, at the price of reading that again.
///
/// It takes twigs while it has room, and drops only those that have been replaced. The arena has the busy paths, so what is
/// left for the index is about evenly used, and any choice of twigs is as good as another.
#[derive(Default)]
pub(crate) struct Index {
    shards: [Mutex<BTreeMap<Address, Arc<Twig>>>; 1 << SHARD_BITS],
    budget_bytes: usize,
    cached_bytes: AtomicUsize,
    /// The state is over its budget, and cannot evict to make room. Readers then add nothing.
    pub(crate) is_crowded: AtomicBool,
    /// This also has the twigs that only the arena, or a reader, still holds.
    pub(super) account: Arc<AtomicUsize>,
}

impl Index {
    pub(super) fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, ..Self::default() }
    }

    /// What all twigs in memory take up.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.account.load(Relaxed)
    }

    fn shard(&self, place: Place) -> MutexGuard<'_, BTreeMap<Address, Arc<Twig>>> {
        let scattered = place.address().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        lock(&self.shards[(scattered >> (u64::BITS - SHARD_BITS)) as usize])
    }

    pub(super) fn get(&self, place: Place) -> Option<Arc<Twig>> {
        self.shard(place).get(&place.address()).cloned()
    }

    /// Returns whether it was taken. The last of the room is kept for the upper twigs, of which there are few.
    pub(super) fn offer(&self, twig: &Arc<Twig>) -> bool {
        let bytes_max = self.budget_bytes - if twig.place.level() > 1 { 0 } else { self.budget_bytes / 32 };
        let has_room = self.cached_bytes.load(Relaxed) + twig.memory_bytes() <= bytes_max;
        if has_room && self.shard(twig.place).insert(twig.place.address(), twig.clone()).is_none() {
            self.cached_bytes.fetch_add(twig.memory_bytes(), Relaxed);
        }
        has_room
    }

    /// The places on the way from `top` to `key`, up to the first that is not of a twig which is here.
    pub(super) fn path(&self, top: Place, key: &[u8]) -> impl Iterator<Item = Place> {
        let below =
            move |place: &Place| Some(find(&place.is_twig().then(|| self.get(*place))??.entries, key).place);
        // Only a forged file could have a cycle.
        std::iter::successors(Some(top), below).take(9 * KEY_BYTES_MAX)
    }

    /// Takes out the twig of this level that is on the way from `root` to `key`, if all on that way are here.
    pub(super) fn take_on_path(&self, root: Place, key: &[u8], level: u8) -> Option<Arc<Twig>> {
        let place =
            self.path(root, key).find(|place| place.level() <= level).filter(|it| it.level() == level)?;
        let twig = self.shard(place).remove(&place.address())?;
        self.cached_bytes.fetch_sub(twig.memory_bytes(), Relaxed);
        Some(twig)
    }

    pub(super) fn retain(&self, is_kept: impl Fn(Address) -> bool) {
        for shard in &self.shards {
            for (_, twig) in lock(shard).extract_if(.., |address, _| !is_kept(*address)) {
                self.cached_bytes.fetch_sub(twig.memory_bytes(), Relaxed);
            }
        }
    }
}
