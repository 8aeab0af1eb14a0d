//! Lists whose memory a thread keeps from one check to the next. The allocator would give it back to the system, and a fresh page
//! costs as much as checking a signature.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::thread::LocalKey;

/// A longer list is freed. This is enough for the terms of 2,700 calls with their passes.
const BYTES_MAX: usize = 1 << 20;

/// An empty [`Kept`] of this type. Each use of the macro has its own memory in each thread.
macro_rules! kept {
    ($item:ty) => {{
        thread_local!(static SPARE: std::cell::Cell<Vec<$item>> = const { std::cell::Cell::new(Vec::new()) });
        $crate::kept::Kept::take(&SPARE)
    }};
}
pub(crate) use kept;

/// A list that leaves its memory to the next one.
#[derive(Clone)]
pub(crate) struct Kept<T: 'static> {
    items: Vec<T>,
    spare: &'static LocalKey<Cell<Vec<T>>>,
}

impl<T> Kept<T> {
    pub(crate) fn take(spare: &'static LocalKey<Cell<Vec<T>>>) -> Self {
        Self { items: spare.try_with(Cell::take).unwrap_or_default(), spare }
    }
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        if self.items.capacity() * size_of::<T>() <= BYTES_MAX {
            self.items.clear();
            // It fails only while the thread ends.
            let _ = self.spare.try_with(|spare| spare.set(std::mem::take(&mut self.items)));
        }
    }
}

impl<T> Deref for Kept<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.items
    }
}

impl<T> DerefMut for Kept<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.items
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_next_list_is_empty_and_has_the_last_ones_memory_unless_that_was_much() {
        let next = |items: usize| {
            let mut list = kept!(u8);
            let found = (list.len(), list.capacity());
            list.resize(items, 1);
            found
        };

        assert_eq!([100, super::BYTES_MAX + 1, 0].map(next), [(0, 0), (0, 100), (0, 0)]);
    }
}
