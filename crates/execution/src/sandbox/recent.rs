//! A bounded cache of things made from modules.

use std::collections::BTreeMap;

use tess_crypto::Hash;

/// Keeps those used last. Eviction scans, which is nothing beside making the newcomer.
pub(super) struct Recent<T> {
    entries: BTreeMap<Hash, (u64, T)>,
    uses: u64,
    len_max: usize,
}

impl<T> Recent<T> {
    pub(super) const fn new(len_max: usize) -> Self {
        Self { entries: BTreeMap::new(), uses: 0, len_max }
    }

    /// Does not count as a use.
    pub(super) fn peek(&self, module: Hash) -> Option<&T> {
        self.entries.get(&module).map(|(_, value)| value)
    }

    pub(super) fn get(&mut self, module: Hash) -> Option<&mut T> {
        let (last_use, value) = self.entries.get_mut(&module)?;
        self.uses += 1;
        *last_use = self.uses;
        Some(value)
    }

    pub(super) fn insert(&mut self, module: Hash, value: T) {
        if self.entries.len() >= self.len_max
            && let Some((&stalest, _)) = self.entries.iter().min_by_key(|(_, (last_use, _))| last_use)
        {
            self.entries.remove(&stalest);
        }
        self.uses += 1;
        self.entries.insert(module, (self.uses, value));
    }
}
