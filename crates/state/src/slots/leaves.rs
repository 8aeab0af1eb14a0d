//! The memory of leaves. Each size has an array of blocks, in chunks that never move.
//!
//! The process's allocator cannot do this job. It keeps the most that each size has ever needed, since a few leaves that stay in
//! use keep all of its pages. Here those can be [moved](crate::trimming) to an array's start. See journal/memory-by-size.md.

use std::alloc::{self, Layout};
use std::ptr;
use std::sync::Mutex;

use prefetch_index::prefetch_index;

use super::pages::{self, PAGE_BYTES};
use super::vacancies::{GROUP_BLOCKS, Vacancies};
use crate::hashing::{BLOCK_BYTES, BUCKET_BLOCKS_MAX};
use crate::leaf::{OwnedLeaf, POOLED_BYTES_MAX, allocated_bytes};
use crate::lock;

const BUCKET_BYTES: usize = BUCKET_BLOCKS_MAX * BLOCK_BYTES;
/// One for each size of bucket, and four for each doubling beyond those.
const SIZES: usize = BUCKET_BLOCKS_MAX + 4 * (POOLED_BYTES_MAX / BUCKET_BYTES).ilog2() as usize;

/// The array for a leaf of so many bytes, unless it is too large for any.
#[inline]
fn size_of_leaf(length: usize) -> Option<usize> {
    if length <= BUCKET_BYTES {
        return Some((length - 1) / BLOCK_BYTES);
    }
    let doublings = ((length - 1) / BUCKET_BYTES).ilog2();
    let quarters = (length - 1) / ((BUCKET_BYTES / 4) << doublings) - 4;
    Some(BUCKET_BLOCKS_MAX + 4 * doublings as usize + quarters).filter(|size| *size < SIZES)
}

struct Array {
    block_bytes: usize,
    /// Their addresses. The first has one group of blocks, and each later one twice as many.
    chunks: Vec<usize>,
    vacancies: Vacancies,
}

fn first_block_of(chunk: usize) -> usize {
    GROUP_BLOCKS * ((1 << chunk) - 1)
}

fn chunk_of(block: usize) -> usize {
    (block / GROUP_BLOCKS + 1).ilog2() as usize
}

impl Array {
    fn layout(&self, chunk: usize) -> Layout {
        Layout::from_size_align(self.block_bytes * (GROUP_BLOCKS << chunk), PAGE_BYTES)
            .expect("a chunk fits the address space")
    }

    #[inline]
    fn block_at(&self, address: usize) -> usize {
        let block = |(chunk, start): (usize, &usize)| {
            let offset = address.wrapping_sub(*start);
            (offset < self.block_bytes * (GROUP_BLOCKS << chunk))
                .then(|| first_block_of(chunk) + offset / self.block_bytes)
        };
        self.chunks.iter().enumerate().rev().find_map(block).expect("a leaf is in the array of its size")
    }

    /// Adds the addresses of at least one vacant block to the empty `vacant`, the lowest last.
    #[cold]
    fn take(&mut self, vacant: &mut Vec<usize>) {
        if self.vacancies.is_full() {
            if chunk_of(self.vacancies.blocks()) == self.chunks.len() {
                self.chunks.push(pages::allocate(self.layout(self.chunks.len())).expose_provenance());
            }
            self.vacancies.grow(1);
        }
        self.vacancies.take(GROUP_BLOCKS, |first, offsets| {
            let start =
                self.chunks[chunk_of(first)] + (first - first_block_of(chunk_of(first))) * self.block_bytes;
            vacant.extend(offsets.map(|offset| start + offset * self.block_bytes));
        });
        vacant.reverse();
    }
}

impl Drop for Array {
    fn drop(&mut self) {
        for (chunk, start) in self.chunks.iter().enumerate() {
            // SAFETY: it was allocated so, and the table's owner and readers have gone.
            unsafe { alloc::dealloc(ptr::with_exposed_provenance_mut(*start), self.layout(chunk)) };
        }
    }
}

/// A table's arrays, which all its writers share.
pub(super) struct Arrays([Mutex<Array>; SIZES]);

impl Default for Arrays {
    fn default() -> Self {
        let mut block_bytes = 0;
        Self(std::array::from_fn(|_| {
            block_bytes = allocated_bytes(block_bytes + BLOCK_BYTES);
            Mutex::new(Array { block_bytes, chunks: Vec::new(), vacancies: Vacancies::default() })
        }))
    }
}

impl Arrays {
    /// The memory that moving leaves could free.
    pub(super) fn surplus_bytes(&self) -> usize {
        self.0.iter().map(lock).map(|array| array.vacancies.surplus() * array.block_bytes).sum()
    }

    /// Whether a leaf lies beyond the blocks that its array needs.
    pub(super) fn is_beyond_need(&self, leaf: *mut [u8]) -> bool {
        size_of_leaf(leaf.len()).map(|size| lock(&self.0[size])).is_some_and(|array| {
            array.block_at(leaf.addr()) >= array.vacancies.taken().next_multiple_of(GROUP_BLOCKS)
        })
    }

    pub(super) fn give_back_vacant(&self) {
        for mut array in self.0.iter().map(lock) {
            let Array { block_bytes, chunks, vacancies } = &mut *array;
            for (chunk, start) in chunks.iter().enumerate() {
                let first = first_block_of(chunk);
                for blocks in vacancies.give_back(first..first_block_of(chunk + 1)) {
                    let bytes = (blocks.start - first) * *block_bytes..(blocks.end - first) * *block_bytes;
                    // SAFETY: the blocks are vacant, and none can be taken while the lock is held.
                    unsafe { pages::give_back(ptr::with_exposed_provenance_mut(*start), bytes) };
                }
            }
        }
    }
}

/// The addresses of the vacant blocks that one writer has, by size. It needs no lock to use them.
#[derive(Default)]
pub(super) struct VacantBlocks([Vec<usize>; SIZES]);

impl VacantBlocks {
    /// Gives a leaf the memory that it keeps until it is [freed](Self::free).
    #[inline]
    pub(super) fn keep(&mut self, arrays: &Arrays, leaf: OwnedLeaf) -> *mut [u8] {
        let bytes = leaf.into_bytes();
        if size_of_leaf(bytes.len()).is_some() { self.copy(arrays, &bytes) } else { Box::into_raw(bytes) }
    }

    #[inline]
    fn copy(&mut self, arrays: &Arrays, bytes: &[u8]) -> *mut [u8] {
        let size = size_of_leaf(bytes.len()).expect("the leaf fits an array");
        let vacant = &mut self.0[size];
        if vacant.is_empty() {
            lock(&arrays.0[size]).take(vacant);
        }
        let block = ptr::with_exposed_provenance_mut::<u8>(vacant.pop().expect("the array has given some"));
        // SAFETY: a block of this size has room for the bytes, and only this writer has a vacant one.
        unsafe {
            block.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            if let Some(next) = vacant.last() {
                let next = ptr::with_exposed_provenance::<std::mem::MaybeUninit<u8>>(*next);
                let next = std::slice::from_raw_parts(next, bytes.len().min(BUCKET_BYTES));
                (0..next.len()).step_by(BLOCK_BYTES).for_each(|line| prefetch_index(next, line));
            }
        }
        ptr::slice_from_raw_parts_mut(block, bytes.len())
    }

    /// # Safety
    /// The leaf must have come from [`Self::keep`] with the same arrays, and nobody may have it any more.
    #[inline]
    pub(super) unsafe fn free(&mut self, leaf: *mut [u8]) {
        match size_of_leaf(leaf.len()) {
            Some(size) => self.0[size].push(leaf.addr()),
            // SAFETY: it came from `Box::into_raw`.
            None => drop(unsafe { Box::from_raw(leaf) }),
        }
    }

    /// Lets any writer take them.
    pub(super) fn put_back(&mut self, arrays: &Arrays) {
        for (vacant, array) in self.0.iter_mut().zip(&arrays.0).filter(|(vacant, _)| !vacant.is_empty()) {
            let array = &mut *lock(array);
            vacant.drain(..).for_each(|address| array.vacancies.put_back(array.block_at(address)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leaf_gets_the_smallest_block_that_has_room_for_it() {
        let blocks = Vec::from_iter(Arrays::default().0.iter().map(|array| lock(array).block_bytes));
        for length in 1..2 * POOLED_BYTES_MAX {
            assert_eq!(size_of_leaf(length), blocks.iter().position(|bytes| *bytes >= length), "{length}");
        }
        assert_eq!(blocks[SIZES - 1], POOLED_BYTES_MAX);
    }
}
