//! The memory of leaves: arrays of *slabs*, each of which has blocks of one size for as long as any of them is in use. One array
//! has the small leaves, and one with larger slabs has the rest.
//!
//! The process's allocator cannot do this job. It keeps the most that each size has ever needed, since a few leaves that stay in
//! use keep all of its pages. Here those can be [moved](crate::trimming) to the array's start. See journal/memory-by-size.md.

use std::alloc::{self, Layout};
use std::mem::MaybeUninit;
use std::sync::Mutex;
use std::{ptr, slice};

use prefetch_index::prefetch_index;

use super::pages::{self, HUGE_PAGE_BYTES};
use super::vacancies::{BitSet, GROUP_BLOCKS, Offsets, Vacancies};
use crate::hashing::{BLOCK_BYTES, BUCKET_BLOCKS_MAX};
use crate::leaf::{OwnedLeaf, POOLED_BYTES_MAX};
use crate::lock;

/// A group of slabs is one huge page, so giving it back splits none.
const SMALL_SLAB_BYTES: usize = HUGE_PAGE_BYTES / GROUP_BLOCKS;
const LARGE_SLAB_BYTES: usize = 2 * POOLED_BYTES_MAX;
const SMALL_LEAF_BYTES_MAX: usize = SMALL_SLAB_BYTES / 4;
const WORD_BITS: usize = u64::BITS as usize;
const BUCKET_BYTES: usize = BUCKET_BLOCKS_MAX * BLOCK_BYTES;
/// One for each size of bucket, and four for each doubling beyond those.
const SIZES: usize = BUCKET_BLOCKS_MAX + 4 * (POOLED_BYTES_MAX / BUCKET_BYTES).ilog2() as usize;
const SMALL_SIZES: usize = BUCKET_BLOCKS_MAX + 4 * (SMALL_LEAF_BYTES_MAX / BUCKET_BYTES).ilog2() as usize;
/// A writer takes about so many vacant blocks of a size at a time.
const TAKEN_BLOCKS: usize = 32;

/// The number of the size that a leaf of so many bytes gets, unless it is too large for any.
#[inline]
fn size_of_leaf(length: usize) -> Option<usize> {
    if length <= BUCKET_BYTES {
        return Some((length - 1) / BLOCK_BYTES);
    }
    let doublings = ((length - 1) / BUCKET_BYTES).ilog2();
    let quarters = (length - 1) / ((BUCKET_BYTES / 4) << doublings) - 4;
    Some(BUCKET_BLOCKS_MAX + 4 * doublings as usize + quarters).filter(|size| *size < SIZES)
}

#[inline]
fn block_bytes(size: usize) -> usize {
    match size.checked_sub(BUCKET_BLOCKS_MAX) {
        None => (size + 1) * BLOCK_BYTES,
        Some(beyond) => (5 + beyond % 4) * ((BUCKET_BYTES / 4) << (beyond / 4)),
    }
}

#[derive(Clone, Default)]
#[repr(C)]
struct Slab {
    /// How many of its blocks writers or leaves have. If none, it is vacant, and the rest means nothing.
    taken: u16,
    size: u8,
    /// The lap that is under way should move its leaves.
    is_draining: bool,
    /// A bit for each vacant block.
    vacant: [u64; SMALL_SLAB_BYTES / BLOCK_BYTES / WORD_BITS],
}

#[derive(Default)]
struct Size {
    /// Its slabs that have vacant blocks.
    with_room: BitSet,
    slabs: usize,
    taken_blocks: usize,
}

/// A table's slabs, which all its writers share.
#[derive(Default)]
pub(super) struct Slabs {
    small: SlabArray<SMALL_SLAB_BYTES>,
    large: SlabArray<LARGE_SLAB_BYTES>,
}

impl Slabs {
    fn take(&mut self, size: usize, vacant: &mut Vec<usize>) {
        if size < SMALL_SIZES { self.small.take(size, vacant) } else { self.large.take(size, vacant) }
    }

    #[inline]
    fn put_back(&mut self, size: usize, address: usize) {
        if size < SMALL_SIZES {
            self.small.put_back(size, address)
        } else {
            self.large.put_back(size, address)
        }
    }

    /// The memory that moving leaves could free.
    pub(super) fn surplus_bytes(&self) -> usize {
        self.small.surplus_bytes() + self.large.surplus_bytes()
    }

    pub(super) fn begin_lap(&mut self) {
        self.small.begin_lap();
        self.large.begin_lap();
    }

    /// Whether a leaf's slab is to be emptied, and a lower one has room for it.
    pub(super) fn should_move(&mut self, leaf: *mut [u8]) -> bool {
        size_of_leaf(leaf.len()).is_some_and(|size| match size < SMALL_SIZES {
            true => self.small.should_move(size, leaf.addr()),
            false => self.large.should_move(size, leaf.addr()),
        })
    }

    pub(super) fn give_back_vacant(&mut self) {
        self.small.give_back_vacant();
        self.large.give_back_vacant();
    }
}

struct SlabArray<const SLAB_BYTES: usize> {
    /// Their addresses. Chunk k has the slabs from 2^k on, and never moves. There is no slab 0, which counts as taken.
    chunks: Vec<usize>,
    slabs: Vec<Slab>,
    vacancies: Vacancies,
    sizes: [Size; SIZES],
    /// The last lap was to gather all leaves in the slabs below this one.
    end: usize,
}

impl<const SLAB_BYTES: usize> Default for SlabArray<SLAB_BYTES> {
    fn default() -> Self {
        let (chunks, slabs, vacancies) = Default::default();
        Self { chunks, slabs, vacancies, sizes: std::array::from_fn(|_| Size::default()), end: 0 }
    }
}

fn chunk_layout(bytes: usize) -> Layout {
    let alignment = if bytes < HUGE_PAGE_BYTES { BLOCK_BYTES } else { HUGE_PAGE_BYTES };
    Layout::from_size_align(bytes, alignment).expect("a chunk fits the address space")
}

impl<const SLAB_BYTES: usize> SlabArray<SLAB_BYTES> {
    /// The slab of a block, and the block's offset there.
    #[inline]
    fn find(&self, address: usize) -> (usize, usize) {
        let in_chunk = |(chunk, start): (usize, &usize)| {
            let offset = address.wrapping_sub(*start);
            (offset < SLAB_BYTES << chunk).then(|| ((1 << chunk) + offset / SLAB_BYTES, offset % SLAB_BYTES))
        };
        self.chunks.iter().enumerate().rev().find_map(in_chunk).expect("a block is in a chunk")
    }

    /// The slab that a leaf of this size would go to. It is the lowest with room, except that a hole below [`Self::end`] comes
    /// before a vacant slab. Otherwise a lap could move whole slabs down and leave the holes.
    fn next_slab(&mut self, size: usize) -> Option<usize> {
        let own = self.sizes[size].with_room.lowest();
        own.filter(|own| *own < self.end).or_else(|| own.into_iter().chain(self.vacancies.lowest()).min())
    }

    /// Adds the addresses of the next vacant blocks to the empty `vacant`, the lowest last.
    #[cold]
    fn take(&mut self, size: usize, vacant: &mut Vec<usize>) {
        while vacant.len() < TAKEN_BLOCKS {
            let number = match self.next_slab(size).filter(|number| self.slabs[*number].taken > 0) {
                Some(own) => own,
                None if vacant.is_empty() => self.begin_slab(size),
                None => break,
            };
            let (slab, chunk) = (&mut self.slabs[number], number.ilog2() as usize);
            let start = self.chunks[chunk] + (number - (1 << chunk)) * SLAB_BYTES;
            let word = slab.vacant.iter().position(|word| *word != 0).expect("the slab has room");
            let blocks = std::mem::take(&mut slab.vacant[word]);
            vacant.extend(
                Offsets(blocks).map(|offset| start + (word * WORD_BITS + offset) * block_bytes(size)),
            );
            slab.taken += blocks.count_ones() as u16;
            self.sizes[size].taken_blocks += blocks.count_ones() as usize;
            if usize::from(slab.taken) == SLAB_BYTES / block_bytes(size) {
                self.sizes[size].with_room.remove(number);
            }
        }
        vacant.reverse();
    }

    /// Gives the lowest vacant slab a size.
    fn begin_slab(&mut self, size: usize) -> usize {
        let mut number = 0;
        while number == 0 {
            if self.vacancies.lowest().is_none() {
                self.vacancies.grow(1);
                self.slabs.resize(self.vacancies.blocks(), Slab::default());
            }
            number = self.vacancies.take_lowest();
        }
        if number.ilog2() as usize == self.chunks.len() {
            self.chunks
                .push(pages::allocate(chunk_layout(SLAB_BYTES << self.chunks.len())).expose_provenance());
        }
        let vacant = std::array::from_fn(|word| {
            let blocks = (SLAB_BYTES / block_bytes(size)).saturating_sub(word * WORD_BITS);
            !u64::MAX.unbounded_shl(blocks as u32)
        });
        self.slabs[number] = Slab { taken: 0, size: size as u8, is_draining: false, vacant };
        self.sizes[size].with_room.insert(number);
        self.sizes[size].slabs += 1;
        number
    }

    #[inline]
    fn put_back(&mut self, size: usize, address: usize) {
        let (number, offset) = self.find(address);
        let (slab, of_size) = (&mut self.slabs[number], &mut self.sizes[size]);
        let block = (offset as u32 / block_bytes(size) as u32) as usize;
        let (word, bit) = (&mut slab.vacant[block / WORD_BITS], 1 << (block % WORD_BITS));
        assert!(*word & bit == 0 && usize::from(slab.size) == size, "a block is freed twice");
        *word |= bit;
        slab.taken -= 1;
        of_size.taken_blocks -= 1;
        if slab.taken > 0 {
            return of_size.with_room.insert(number);
        }
        of_size.with_room.remove(number);
        of_size.slabs -= 1;
        self.vacancies.put_back(number);
    }

    /// For each size, the fewest slabs that could hold its leaves.
    fn needs(&self) -> [usize; SIZES] {
        std::array::from_fn(|size| {
            self.sizes[size].taken_blocks.div_ceil((SLAB_BYTES / block_bytes(size)).max(1))
        })
    }

    fn surplus_bytes(&self) -> usize {
        let in_holes: usize = self.sizes.iter().zip(self.needs()).map(|(size, need)| size.slabs - need).sum();
        (in_holes + self.vacancies.surplus()) * SLAB_BYTES
    }

    /// Chooses the slabs to be emptied: those beyond the need of their size, or of all sizes together.
    ///
    /// If nothing else changes, two laps leave no surplus. A size begins a slab below the end only when its others there are full, so
    /// after one lap none has more there than it needs. That leaves room for all the rest, which the second lap moves.
    fn begin_lap(&mut self) {
        let mut needs = self.needs();
        self.end = (1 + needs.iter().sum::<usize>()).next_multiple_of(GROUP_BLOCKS);
        for (number, slab) in self.slabs.iter_mut().enumerate().filter(|(_, slab)| slab.taken > 0) {
            let need = &mut needs[usize::from(slab.size)];
            slab.is_draining = *need == 0 || number >= self.end;
            *need = need.saturating_sub(1);
        }
    }

    fn should_move(&mut self, size: usize, address: usize) -> bool {
        let (number, _) = self.find(address);
        self.slabs[number].is_draining && self.next_slab(size).is_some_and(|next| next < number)
    }

    fn give_back_vacant(&mut self) {
        for (chunk, start) in self.chunks.iter().enumerate() {
            for slabs in self.vacancies.give_back(1 << chunk..2 << chunk) {
                let bytes =
                    (slabs.start - (1 << chunk)) * SLAB_BYTES..(slabs.end - (1 << chunk)) * SLAB_BYTES;
                // SAFETY: the slabs are in this chunk, and are vacant.
                unsafe { pages::give_back(ptr::with_exposed_provenance_mut(*start), bytes) };
            }
        }
    }
}

impl<const SLAB_BYTES: usize> Drop for SlabArray<SLAB_BYTES> {
    fn drop(&mut self) {
        for (chunk, start) in self.chunks.iter().enumerate() {
            // SAFETY: it was allocated so, and the table's owner and readers have gone.
            unsafe {
                alloc::dealloc(ptr::with_exposed_provenance_mut(*start), chunk_layout(SLAB_BYTES << chunk))
            };
        }
    }
}

/// The addresses of the vacant blocks that one writer has, by size. It needs no lock to use them.
pub(super) struct VacantBlocks([Vec<usize>; SIZES]);

impl Default for VacantBlocks {
    fn default() -> Self {
        Self([const { Vec::new() }; SIZES])
    }
}

impl VacantBlocks {
    /// Gives a leaf the memory that it keeps until it is [freed](Self::free).
    #[inline]
    pub(super) fn keep(&mut self, slabs: &Mutex<Slabs>, leaf: OwnedLeaf) -> *mut [u8] {
        let bytes = leaf.into_bytes();
        if size_of_leaf(bytes.len()).is_some() { self.copy(slabs, &bytes) } else { Box::into_raw(bytes) }
    }

    #[inline]
    fn copy(&mut self, slabs: &Mutex<Slabs>, bytes: &[u8]) -> *mut [u8] {
        self.join(slabs, [bytes], bytes.len())
    }

    /// Makes a leaf of `length` bytes from its parts, and less than a cache line of zeros after them.
    #[inline(always)]
    pub(super) fn join<const N: usize>(
        &mut self,
        slabs: &Mutex<Slabs>,
        parts: [&[u8]; N],
        length: usize,
    ) -> *mut [u8] {
        let size = size_of_leaf(length).expect("the leaf fits a slab");
        let vacant = &mut self.0[size];
        if vacant.is_empty() {
            lock(slabs).take(size, vacant);
        }
        let block = |address| ptr::with_exposed_provenance_mut::<MaybeUninit<u8>>(address);
        let start = block(vacant.pop().expect("the slabs have given some"));
        // SAFETY: a block of this size has so many bytes, and only this writer has a vacant one.
        let (leaf, next) = unsafe {
            let next =
                vacant.last().map(|next| slice::from_raw_parts(block(*next), length.min(BUCKET_BYTES)));
            (slice::from_raw_parts_mut(start, length), next.unwrap_or_default())
        };
        let padding = length - parts.iter().map(|part| part.len()).sum::<usize>();
        if padding > 0 {
            assert!(padding < BLOCK_BYTES);
            leaf[length - BLOCK_BYTES..].fill(MaybeUninit::new(0));
        }
        let mut written = 0;
        for part in parts {
            leaf[written..][..part.len()].write_copy_of_slice(part);
            written += part.len();
        }
        (0..next.len()).step_by(BLOCK_BYTES).for_each(|line| prefetch_index(next, line));
        ptr::slice_from_raw_parts_mut(start.cast(), length)
    }

    /// # Safety
    /// The leaf must have come from [`Self::keep`] or [`Self::join`] with the same slabs, and nobody may have it any more.
    #[inline]
    pub(super) unsafe fn free(&mut self, leaf: *mut [u8]) {
        match size_of_leaf(leaf.len()) {
            Some(size) => self.0[size].push(leaf.addr()),
            // SAFETY: it came from `Box::into_raw`.
            None => drop(unsafe { Box::from_raw(leaf) }),
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().enumerate().map(|(size, vacant)| vacant.len() * block_bytes(size)).sum()
    }

    /// Lets any writer take them.
    pub(super) fn put_back(&mut self, slabs: &Mutex<Slabs>) {
        let mut slabs = lock(slabs);
        for (size, vacant) in self.0.iter_mut().enumerate() {
            vacant.drain(..).for_each(|address| slabs.put_back(size, address));
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::leaf::allocated_bytes;

    #[test]
    fn each_leaf_gets_the_smallest_block_that_has_room_for_it() {
        let blocks = Vec::from_iter((0..SIZES).map(block_bytes));
        for length in 1..2 * POOLED_BYTES_MAX {
            assert_eq!(size_of_leaf(length), blocks.iter().position(|bytes| *bytes >= length), "{length}");
        }
        assert!(blocks.iter().all(|bytes| allocated_bytes(*bytes) == *bytes));
        assert_eq!(blocks[SIZES - 1], POOLED_BYTES_MAX);
    }

    /// Leaves, each filled with one byte.
    #[derive(Default)]
    struct Leaves {
        slabs: Mutex<Slabs>,
        blocks: VacantBlocks,
        /// Each is in the list until it is freed.
        list: Vec<(*mut [u8], u8)>,
    }

    impl Leaves {
        fn add(&mut self, lengths: impl Iterator<Item = usize>) {
            for (length, fill) in lengths.zip((0..=u8::MAX).cycle()) {
                self.list.push((self.blocks.copy(&self.slabs, &vec![fill; length]), fill));
            }
        }

        fn free(&mut self, mut is_freed: impl FnMut() -> bool) {
            // SAFETY: it has left the list.
            self.list.extract_if(.., |_| is_freed()).for_each(|(leaf, _)| unsafe { self.blocks.free(leaf) });
        }

        fn assert_two_laps_gather_them(&mut self) {
            let Self { slabs, blocks, list } = self;
            for _ in 0..2 {
                blocks.put_back(slabs);
                lock(slabs).begin_lap();
                for (leaf, _) in list.iter_mut().filter(|(leaf, _)| lock(slabs).should_move(*leaf)) {
                    // SAFETY: here and below, the list's leaves are in use.
                    let copy = blocks.copy(slabs, unsafe { &**leaf });
                    unsafe { blocks.free(std::mem::replace(leaf, copy)) };
                    blocks.put_back(slabs);
                }
                lock(slabs).give_back_vacant();
            }
            assert_eq!(lock(slabs).surplus_bytes(), 0);
            assert!(list.iter().all(|(leaf, fill)| unsafe { &**leaf }.iter().all(|byte| byte == fill)));
        }
    }

    #[test]
    fn leaves_keep_their_bytes_while_laps_gather_them_at_the_start() {
        for seed in 1..=20 {
            let (rng, mut leaves) = (&mut Rng::with_seed(seed), Leaves::default());
            for lengths in [1..1_024, 900..SMALL_LEAF_BYTES_MAX, 1..200, 1_100..1_200] {
                leaves.add((0..10_000).map(|_| rng.usize(lengths.clone())));
                leaves.free(|| rng.u8(..10) > 0);
                leaves.assert_two_laps_gather_them();
            }
        }
    }

    /// Bug 4043. A cell's largest row has a little over 64 KiB.
    #[test]
    fn laps_gather_large_leaves_too() {
        let (rng, mut leaves) = (&mut Rng::with_seed(0), Leaves::default());
        for length in [8_200, 14_000, 28_000, 48_000, 66_000, POOLED_BYTES_MAX] {
            leaves.add(std::iter::repeat_n(length, (40 << 20) / length));
            leaves.free(|| rng.u8(..12) > 0);
            leaves.blocks.put_back(&leaves.slabs);
            assert!(lock(&leaves.slabs).surplus_bytes() > 1 << 20);
            leaves.assert_two_laps_gather_them();
        }
    }

    #[test]
    fn laps_fill_the_holes_that_lie_above_vacant_slabs() {
        let (mut leaves, each) = (Leaves::default(), SMALL_SLAB_BYTES / BUCKET_BYTES);
        leaves.add(std::iter::repeat_n(BUCKET_BYTES, 60 * each));
        // Twenty slabs become vacant, and the next two half empty.
        let mut numbers = 0..;
        leaves.free(|| numbers.next().is_some_and(|at| at < 20 * each || (at < 22 * each && at % 2 == 0)));
        leaves.assert_two_laps_gather_them();
    }
}
