//! A cell's allocator. It deals in addresses, so that it needs no `unsafe` and can be tested outside the sandbox.
//!
//! Memory is reset after every message and few messages fill it, so blocks are cut from the top for as long as memory
//! can grow. Freeing the newest block lowers the top, and any other is pushed on a list. Only when memory is full is
//! that list sorted, merged and used. So a message that never fills its memory never pays for a search.
//!
//! Every byte from the start to the top is in exactly one block, which is either in use or on one of the two lists.
//! No sum here can overflow, since a `Layout` is under 2 GiB and so is memory. They wrap only to save the checks.

use core::cell::Cell;
use core::mem;

#[cfg(test)]
mod tests;

/// Every block's address and length are multiples of this, so that any free block has room for a link.
const WORD: usize = 4;
/// Set in the link of a free block that is one word long. A longer one has its length in its second word.
const ONE_WORD: usize = 1;
/// Ends a list. No block has this address.
const NONE: usize = 0;

/// The linear memory that a heap divides up.
pub(crate) trait Memory {
    /// The first address that the heap may use, which is not zero.
    fn start(&self) -> usize;
    /// A multiple of four.
    fn end(&self) -> usize;
    /// Moves the end to at least `end`, or returns false.
    fn grow_to(&self, end: usize) -> bool;
    /// Reads four aligned bytes of a free block.
    fn load(&self, at: usize) -> usize;
    /// Writes four aligned bytes of a free block.
    fn store(&self, at: usize, word: usize);
    /// Copies from one block in use to another.
    fn copy(&self, from: usize, to: usize, len: usize);
}

/// Hands out blocks of a memory. An allocation fails only if no free range is long enough.
pub(crate) struct Heap<M> {
    memory: M,
    /// Zero until the first allocation.
    top: Cell<usize>,
    /// The list of free blocks in no order.
    freed: Cell<usize>,
    /// The list of free blocks that the last sort left and that no search has passed, lowest first.
    sorted: Cell<usize>,
}

fn round_up(number: usize, power_of_two: usize) -> usize {
    let mask = power_of_two.wrapping_sub(1);
    number.wrapping_add(mask) & !mask
}

impl<M: Memory> Heap<M> {
    pub(crate) const fn new(memory: M) -> Self {
        Self { memory, top: Cell::new(0), freed: Cell::new(NONE), sorted: Cell::new(NONE) }
    }

    /// Returns zero if there is no room.
    pub(crate) fn alloc(&self, size: usize, align: usize) -> usize {
        let (block, len) = (self.top(), round_up(size, WORD));
        let top = block.wrapping_add(len);
        if top > self.memory.end() || (align > WORD && block != round_up(block, align)) {
            return self.alloc_slowly(len, align);
        }
        self.top.set(top);
        block
    }

    pub(crate) fn dealloc(&self, block: usize, size: usize) {
        self.release(block, round_up(size, WORD));
    }

    /// Returns zero, and leaves the block as it was, if there is no room.
    pub(crate) fn realloc(&self, block: usize, size: usize, align: usize, new_size: usize) -> usize {
        let is_newest = block.wrapping_add(round_up(size, WORD)) == self.top.get();
        if is_newest && self.move_top(block.wrapping_add(round_up(new_size, WORD))) {
            return block;
        }
        let moved = self.alloc(new_size, align);
        if moved != 0 {
            self.memory.copy(block, moved, size.min(new_size));
            self.dealloc(block, size);
        }
        moved
    }

    /// Offers `fill` all the memory above the top, so that a value of unknown size takes one host call, not two.
    /// `fill` returns the size of the value, having written it if it fits, and must not allocate.
    /// Returns the value's block and size.
    pub(crate) fn receive(
        &self,
        mut fill: impl FnMut(usize, usize) -> Option<usize>,
    ) -> Option<(usize, usize)> {
        let top = self.top();
        let room = self.memory.end().wrapping_sub(top);
        let size = fill(top, room)?;
        if size <= room {
            self.top.set(top.wrapping_add(round_up(size, WORD)));
            return Some((top, size));
        }
        let block = self.alloc_slowly(round_up(size, WORD), 1);
        assert!(block != 0, "out of memory");
        fill(block, size);
        Some((block, size))
    }

    fn top(&self) -> usize {
        match self.top.get() {
            0 => round_up(self.memory.start(), WORD),
            top => top,
        }
    }

    fn move_top(&self, top: usize) -> bool {
        let fits = top <= self.memory.end() || self.memory.grow_to(top);
        if fits {
            self.top.set(top);
        }
        fits
    }

    fn release(&self, block: usize, len: usize) {
        if block.wrapping_add(len) == self.top.get() {
            self.top.set(block);
        } else {
            self.push_freed(block, len);
        }
    }

    /// Not inlined, since there would be a copy wherever something is dropped.
    #[inline(never)]
    fn push_freed(&self, block: usize, len: usize) {
        self.write_free(block, len, self.freed.replace(block));
    }

    #[cold]
    #[inline(never)]
    fn alloc_slowly(&self, len: usize, align: usize) -> usize {
        let attempt = || self.cut_from_sorted(len, align).or_else(|| self.cut_from_top(len, align));
        attempt()
            .or_else(|| {
                self.sort();
                attempt()
            })
            .unwrap_or(0)
    }

    fn cut_from_top(&self, len: usize, align: usize) -> Option<usize> {
        let start = self.top();
        let block = round_up(start, align);
        self.move_top(block.wrapping_add(len)).then(|| self.release_padding(start, block))
    }

    /// A block that is too short leaves the list, so that no later search passes it again.
    #[inline(never)]
    fn cut_from_sorted(&self, len: usize, align: usize) -> Option<usize> {
        while self.sorted.get() != NONE {
            let start = self.sorted.get();
            let (free_len, next) = self.read_free(start);
            self.sorted.set(next);
            let block = round_up(start, align);
            let rest = block.wrapping_add(len);
            match start.wrapping_add(free_len).checked_sub(rest) {
                None => self.release(start, free_len),
                Some(rest_len) => {
                    if rest_len > 0 {
                        self.write_free(rest, rest_len, self.sorted.replace(rest));
                    }
                    return Some(self.release_padding(start, block));
                }
            }
        }
        None
    }

    /// Frees what alignment skipped, which would otherwise keep its neighbours apart. Returns `block`.
    fn release_padding(&self, start: usize, block: usize) -> usize {
        if block > start {
            self.release(start, block.wrapping_sub(start));
        }
        block
    }

    /// Moves all of `freed` to `sorted` by a merge sort. What a loop frees is mostly adjacent, and then the lists stay
    /// short and the work is linear.
    fn sort(&self) {
        // Each is empty, or the merger of twice as many blocks as the one before.
        let mut lists = [NONE; 32];
        while self.freed.get() != NONE {
            let mut list = self.freed.get();
            let (len, next) = self.read_free(list);
            self.freed.set(next);
            self.write_free(list, len, NONE);
            for slot in &mut lists {
                if *slot == NONE {
                    *slot = list;
                    break;
                }
                list = self.merge(mem::replace(slot, NONE), list);
            }
        }
        self.sorted.set(lists.iter().fold(self.sorted.get(), |all, list| self.merge(all, *list)));
    }

    /// Makes one rising list of two, joining the blocks that touch.
    #[inline(never)]
    fn merge(&self, mut low: usize, mut high: usize) -> usize {
        if low == NONE || high == NONE {
            return low.max(high);
        }
        let first = low.min(high);
        let (mut start, mut end) = (first, first);
        loop {
            if low == NONE || (high != NONE && high < low) {
                mem::swap(&mut low, &mut high);
            }
            if low != end {
                self.write_free(start, end.wrapping_sub(start), low);
                start = low;
            }
            if low == NONE {
                return first;
            }
            let (len, next) = self.read_free(low);
            (end, low) = (low.wrapping_add(len), next);
        }
    }

    /// A free block's length, and the next on its list.
    fn read_free(&self, block: usize) -> (usize, usize) {
        match self.memory.load(block) {
            link if link & ONE_WORD != 0 => (WORD, link & !ONE_WORD),
            link => (self.memory.load(block.wrapping_add(WORD)), link),
        }
    }

    fn write_free(&self, block: usize, len: usize, next: usize) {
        if len == WORD {
            self.memory.store(block, next | ONE_WORD);
        } else {
            self.memory.store(block, next);
            self.memory.store(block.wrapping_add(WORD), len);
        }
    }
}
