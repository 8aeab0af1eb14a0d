//! Reading and writing the working copy. This is all that execution uses of the state.

use super::State;
use crate::trie::{Root, Trie};
use crate::{Entry, Error, Foresight};

impl State {
    pub fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        match &mut self.taken {
            Some(forest) => forest.get(forest.working, key),
            None => {
                let forest = &mut *self.shared.lock_as_owner();
                forest.get(forest.working, key)?.clone_into(&mut self.buffer);
                Some(&self.buffer)
            }
        }
    }

    /// The first entry in `from..end`.
    pub fn next(&mut self, from: &[u8], end: &[u8]) -> Option<Entry<'_>> {
        match &mut self.taken {
            Some(forest) => forest.next(from, end),
            None => {
                let mut forest = self.shared.lock_as_owner();
                let (key, value) = forest.next(from, end)?;
                self.buffer = [key, value].concat();
                Some(self.buffer.split_at(key.len()))
            }
        }
    }

    /// Shows the entries of `from..end` to `visit`, in order, for as long as it returns true.
    pub fn scan(&mut self, from: &[u8], end: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) {
        self.with(|forest| forest.scan(from, end, visit))
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.with(|forest| forest.put(key, value))
    }

    /// Puts what `write` appends to an empty buffer, and returns that.
    pub fn put_with(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let mut value = std::mem::take(&mut self.buffer);
        value.clear();
        write(&mut value);
        self.put(key, &value);
        self.buffer = value;
        &self.buffer
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.with(|forest| forest.delete(key))
    }

    /// Deletes `start..end`, at the cost of one write for each leaf in it.
    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) {
        self.with(|forest| forest.delete_range(start, end))
    }

    /// Fetches the ways to the keys that `list` names. It changes nothing, and does not touch the disk.
    pub fn foresee(&mut self, list: impl FnOnce(&mut Foresight)) {
        self.with(|forest| forest.foresee(forest.working, list));
    }

    /// A running count of the levels of the trie that reads and writes have gone down. What one of them adds depends
    /// only on its key and the state's contents, never on what is in memory, so it can be charged for.
    #[inline]
    pub fn levels_descended(&self) -> u64 {
        self.inspect(|forest| forest.trie.levels_descended)
    }

    #[inline]
    pub(crate) fn attempt<T>(
        &mut self,
        work: impl FnOnce(&mut Trie, &mut Root) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.with(|forest| forest.attempt(work))
    }
}
