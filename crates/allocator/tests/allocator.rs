//! The allocator, as that of this whole program.

#![allow(unsafe_code, clippy::disallowed_methods, reason = "it needs raw blocks and threads")]

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::sync::mpsc;
use std::{slice, thread};

use fastrand::Rng;
use mimalloc::sys::{mi_heap_area_t, mi_heap_t, mi_heap_visit_blocks, mi_theap_set_default, mi_usable_size};

#[global_allocator]
static ALLOCATOR: tess_allocator::Allocator = tess_allocator::Allocator;

/// Memory that is filled with one byte.
struct Block(*mut u8, Layout, u8);

// SAFETY: it owns its memory.
unsafe impl Send for Block {}

fn any_size(rng: &mut Rng) -> usize {
    let most = [40, 300, 2_000, 24_000][rng.usize(..4)];
    rng.usize(1..most)
}

impl Block {
    fn new(rng: &mut Rng) -> Self {
        let layout = Layout::from_size_align(any_size(rng), 1 << rng.u8(..7)).unwrap();
        // SAFETY: here and below, a layout is not empty, and a block is used within its own.
        let mut block = Self(unsafe { alloc::alloc_zeroed(layout) }, layout, 0);
        block.check_and_fill(layout.size(), rng);
        block
    }

    fn resize(&mut self, rng: &mut Rng) {
        let (old, size) = (self.1, any_size(rng));
        (self.0, self.1) = (
            unsafe { alloc::realloc(self.0, old, size) },
            Layout::from_size_align(size, old.align()).unwrap(),
        );
        self.check_and_fill(size.min(old.size()), rng);
    }

    fn check_and_fill(&mut self, kept_bytes: usize, rng: &mut Rng) {
        assert!(self.0.addr().is_multiple_of(self.1.align()));
        assert!(unsafe { mi_usable_size(self.0.cast()) } >= self.1.size());
        assert!(unsafe { slice::from_raw_parts(self.0, kept_bytes) }.iter().all(|byte| *byte == self.2));
        self.2 = rng.u8(1..);
        unsafe { self.0.write_bytes(self.2, self.1.size()) };
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.check_and_fill(self.1.size(), &mut Rng::with_seed(0));
        unsafe { alloc::dealloc(self.0, self.1) };
    }
}

#[test]
fn blocks_keep_their_bytes_through_any_sizes_and_threads() {
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..4).map(|_| mpsc::channel::<Block>()).unzip();
    thread::scope(|scope| {
        for (seed, receiver) in (0..).zip(receivers) {
            let senders = senders.clone();
            scope.spawn(move || {
                let (rng, mut blocks) = (&mut Rng::with_seed(seed), Vec::new());
                for step in 0..40_000 {
                    blocks.extend(receiver.try_iter().chain([Block::new(rng)]));
                    let chosen = rng.usize(..blocks.len());
                    match rng.u8(..4) {
                        _ if step % 3_000 == 0 => blocks.clear(),
                        0 => blocks[chosen].resize(rng),
                        1 => _ = senders[rng.usize(..4)].send(blocks.swap_remove(chosen)),
                        2 => drop(blocks.swap_remove(chosen)),
                        _ => {}
                    }
                }
            });
        }
    });
}

#[test]
fn a_thread_gets_the_block_that_it_freed_last() {
    drop(std::hint::black_box(vec![1u8; 700]));
    let [first, second] = [vec![1u8; 700], vec![2; 720]].map(|freed| freed.as_ptr());

    let taken = [Vec::<u8>::with_capacity(750), Vec::with_capacity(650)];

    assert_eq!(taken.each_ref().map(Vec::as_ptr), [second, first]);
}

/// A heap of its own shows which blocks the thread has not given back.
#[test]
fn a_thread_that_has_ended_keeps_no_block_though_it_freed_some_to_the_last() {
    unsafe extern "C" {
        fn mi_heap_theap(heap: *mut mi_heap_t) -> *mut mimalloc::sys::mi_theap_t;
    }
    unsafe extern "C" fn add(
        _: *const mi_heap_t,
        page: *const mi_heap_area_t,
        _: *mut std::ffi::c_void,
        _: usize,
        sum: *mut std::ffi::c_void,
    ) -> bool {
        // SAFETY: the allocator passes a valid page, and the pointer that it was given.
        unsafe { *sum.cast::<usize>() += (*page).used };
        true
    }
    thread_local! {
        static EARLY: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
        static LATE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
    }
    let heap = mimalloc::Heap::new();
    let used_blocks = || {
        let mut sum = 0usize;
        heap.collect(true);
        // SAFETY: `add` takes a `usize`, and no other thread is using the heap.
        assert!(unsafe { mi_heap_visit_blocks(heap.as_ptr(), false, Some(add), (&raw mut sum).cast()) });
        sum
    };
    let mut lists = [(); 3].map(|()| Vec::with_capacity(100));
    // SAFETY: the heap outlives its time as the default.
    let own = unsafe { mi_theap_set_default(mi_heap_theap(heap.as_ptr())) };
    lists.iter_mut().for_each(|list| list.extend((0..100).map(|index| vec![1u8; 400 + index])));
    // SAFETY: that was this thread's default.
    unsafe { mi_theap_set_default(own) };
    assert!(used_blocks() > 200);

    let ending = thread::spawn(move || {
        let [early, freed, late] = lists;
        EARLY.set(early);
        drop(freed);
        LATE.set(late);
    });
    ending.join().unwrap();

    assert_eq!(used_blocks(), 0);
}
