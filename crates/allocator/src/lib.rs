//! The programs' allocator: mimalloc, behind a cache of small blocks for each thread.
//!
//! mimalloc goes through all of a page's free blocks before it uses one that has just been freed, and finds each from a link in the
//! one before. A thread that wakes with cold caches therefore misses on most allocations. Here it gets the block that it freed last,
//! and the next is fetched ahead. See journal/allocator-cache.md.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]
#![allow(unsafe_code, reason = "an allocator cannot do without")]

mod settings;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;
pub use settings::tune_allocator;

/// These are mimalloc's own, so rounding up to one wastes nothing.
const SIZES: [usize; 36] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024, 1280,
    1536, 1792, 2048, 2560, 3072, 3584, 4096, 5120, 6144, 7168, 8192, 10240, 12288, 14336, 16384,
];
const SMALL_BYTES_MAX: usize = SIZES[SIZES.len() - 1];
const ALIGNMENT: usize = 16;

/// How many blocks of this size a thread keeps. That is under 800 KiB of all sizes together.
const fn kept_blocks_max(bytes: usize) -> u8 {
    if bytes <= 1024 { 32 } else { 6 }
}

/// The index in [`SIZES`] for each multiple of the alignment.
const INDEXES: [u8; SMALL_BYTES_MAX / ALIGNMENT + 1] = {
    let (mut indexes, mut multiple, mut index) = ([0; _], 0, 0);
    while multiple * ALIGNMENT <= SMALL_BYTES_MAX {
        index += (multiple * ALIGNMENT > SIZES[index as usize]) as u8;
        indexes[multiple] = index;
        multiple += 1;
    }
    indexes
};

pub struct Allocator;

/// The size of a small block, as its index in [`SIZES`]. Every such block comes from mimalloc with [that layout](Self::layout).
#[derive(Clone, Copy, PartialEq)]
struct Size(usize);

impl Size {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= SMALL_BYTES_MAX && layout.align() <= ALIGNMENT)
            .then(|| Self(INDEXES[layout.size().div_ceil(ALIGNMENT)].into()))
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(SIZES[self.0], ALIGNMENT) }
    }
}

/// For each size, a stack of blocks that only this thread has. Each begins with the address of the next, or null.
struct Cache {
    tops: [Cell<*mut u8>; SIZES.len()],
    /// There is none until [`Flush`] is sure to run, or after it has.
    room: [Cell<u8>; SIZES.len()],
    has_opened: Cell<bool>,
}

/// Gives the cache's blocks back when its thread ends. The cache has no destructor, so that using it needs no check.
struct Flush;

thread_local! {
    static CACHE: Cache = const {
        Cache {
            tops: [const { Cell::new(ptr::null_mut()) }; _],
            room: [const { Cell::new(0) }; _],
            has_opened: Cell::new(false),
        }
    };
    static FLUSH: Flush = const { Flush };
}

impl Cache {
    #[inline]
    fn pop(&self, Size(index): Size) -> Option<*mut u8> {
        let block = Some(self.tops[index].get()).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote the link, and nobody has had the block since.
        self.tops[index].set(unsafe { block.cast::<*mut u8>().read() });
        self.room[index].update(|room| room + 1);
        Some(block)
    }

    /// # Safety
    /// The block must be of that size, and nobody may use it any more.
    #[inline]
    unsafe fn push(&self, size @ Size(index): Size, block: *mut u8) {
        if let Some(room) = self.room[index].get().checked_sub(1) {
            self.room[index].set(room);
            // SAFETY: every size has room for an address, and is aligned for one.
            return unsafe { block.cast::<*mut u8>().write(self.tops[index].replace(block)) };
        }
        if !self.has_opened.get() {
            self.open();
        }
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.dealloc(block, size.layout()) }
    }

    #[cold]
    fn open(&self) {
        self.has_opened.set(true);
        if FLUSH.try_with(|_| ()).is_ok() {
            self.room.iter().zip(SIZES).for_each(|(room, bytes)| room.set(kept_blocks_max(bytes)));
        }
    }
}

impl Drop for Flush {
    fn drop(&mut self) {
        CACHE.with(|cache| {
            for size in (0..SIZES.len()).map(Size) {
                while let Some(block) = cache.pop(size) {
                    // SAFETY: it is of that size, and has left the cache.
                    unsafe { MiMalloc.dealloc(block, size.layout()) };
                }
                cache.room[size.0].set(0);
            }
        });
    }
}

/// A block that has just left the cache, or one of mimalloc's lists, still begins with the address of the next.
///
/// # Safety
/// It must be a small block that the caller has.
#[inline]
unsafe fn prefetch_next(block: *mut u8) {
    // SAFETY: it reads the block's first word, which Rust itself may not, and a prefetch of any address is harmless.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            "mov {address}, [{address}]",
            "prefetcht0 [{address}]",
            address = inout(reg) block => _,
            options(nostack, readonly, preserves_flags),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = block;
}

// SAFETY: a layout alone decides whether its block is small, and of which size. So each block goes back to mimalloc with the layout
// that it came with, and a cached one is given out only for that size, and only once.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: here and below, the caller's promises are those that mimalloc needs.
        unsafe {
            let Some(size) = Size::of(layout) else { return MiMalloc.alloc(layout) };
            let block = CACHE.with(|cache| cache.pop(size)).unwrap_or_else(|| MiMalloc.alloc(size.layout()));
            if !block.is_null() {
                prefetch_next(block);
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match Size::of(layout) {
            Some(size) => CACHE.with(|cache| unsafe { cache.push(size, block) }),
            None => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if Size::of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(Size::of) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [old, new] if old == new => block,
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}
