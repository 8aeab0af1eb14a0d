//! The guest's half of the ABI in `docs/build/cell-reference.md`, and the little run time that a cell needs.

#![allow(unsafe_code, reason = "the host is reached through raw pointers, and an allocator deals in them")]

use alloc::vec::Vec;
use core::alloc::{GlobalAlloc, Layout};
use core::arch::wasm32;
use core::cell::Cell;
use core::fmt::{self, Write};
use core::{ptr, slice};

use crate::entry::Header;
use crate::heap::{Heap, Memory};

const PAGE_BYTES: usize = 1 << 16;

/// Every module has this section, even with no line in it. It promises that the module lists all its items and conversions.
#[unsafe(link_section = "tess.schema")]
#[allow(dead_code, reason = "replicas read it")]
static SCHEMA: [u8; 1] = *b"\n";

/// Makes the linker keep this text for as long as it keeps the calling code.
#[inline(always)]
pub(crate) fn keep(marker: &'static str) {
    if let Some(first) = marker.as_bytes().first() {
        // SAFETY: it is a reference.
        unsafe { ptr::read_volatile(first) };
    }
}

/// Set while a `#[query]` runs. In a module that has none, the compiler removes it and its checks.
static mut IS_QUERY: bool = false;

pub(crate) fn begin_query() {
    // SAFETY: a cell has one thread, and its memory is reset after each handler.
    unsafe { IS_QUERY = true }
}

/// The same for an `#[upgrade]` handler that is a conversion.
static mut IS_CONVERSION: bool = false;

pub(crate) fn begin_conversion() {
    // SAFETY: as above.
    unsafe { IS_CONVERSION = true }
}

pub(crate) fn is_conversion() -> bool {
    // SAFETY: as above.
    unsafe { IS_CONVERSION }
}

/// An index's place in the list of those that see every write. In a module that has no index, the compiler removes the list.
pub struct WriteHook {
    /// Takes the key, and the new value unless the row is being deleted.
    before_write: fn(&[u8], Option<&[u8]>),
    next: Cell<Option<&'static Self>>,
}

// SAFETY: a cell has one thread.
unsafe impl Sync for WriteHook {}

static mut FIRST_HOOK: Option<&'static WriteHook> = None;

impl WriteHook {
    pub const fn new(before_write: fn(&[u8], Option<&[u8]>)) -> Self {
        Self { before_write, next: Cell::new(None) }
    }

    /// Each index calls this from `.init_array`, which the linker runs before every handler.
    pub fn register(&'static self) {
        // SAFETY: a cell has one thread, and its memory is reset after each handler.
        unsafe {
            self.next.set(FIRST_HOOK);
            FIRST_HOOK = Some(self);
        }
    }
}

#[inline]
pub(crate) fn notify_indexes(key: &[u8], value: Option<&[u8]>) {
    // SAFETY: as above.
    let mut next = unsafe { FIRST_HOOK };
    while let Some(hook) = next {
        (hook.before_write)(key, value);
        next = hook.next.get();
    }
}

/// A query must end alike in a client and as a call, so it may use only what a client has proof of.
#[inline]
pub(crate) fn forbid_in_a_query(deed: &str) {
    // SAFETY: as above.
    assert!(!unsafe { IS_QUERY }, "a query cannot {deed}");
}

mod import {
    #[link(wasm_import_module = "tess")]
    unsafe extern "C" {
        pub(super) fn get(key: *const u8, key_len: usize, out: *mut u8, room: usize) -> i32;
        pub(super) fn next(from: *const u8, from_len: usize, out: *mut u8, room: usize) -> i64;
        pub(super) fn first(
            start: *const u8,
            start_len: usize,
            end: *const u8,
            end_len: usize,
            out: *mut u8,
            room: usize,
        ) -> i64;
        pub(super) fn last(
            start: *const u8,
            start_len: usize,
            end: *const u8,
            end_len: usize,
            out: *mut u8,
            room: usize,
        ) -> i64;
        pub(super) fn put(key: *const u8, key_len: usize, value: *const u8, value_len: usize);
        pub(super) fn delete(key: *const u8, key_len: usize);
        pub(super) fn send(call: *const u8, len: usize) -> i32;
        pub(super) safe fn has_room(subnet: u32) -> i32;
        pub(super) fn set_timer(timer: *const u8, len: usize);
        pub(super) fn new_id(purpose: *const u8, len: usize, out: *mut u128);
        pub(super) fn forget_call();
        pub(super) fn log_text(text: *const u8, len: usize);
        pub(super) fn panic(text: *const u8, len: usize) -> !;
        pub(super) fn sha256(bytes: *const u8, len: usize, out: *mut [u8; 32]);
        pub(super) fn p256_verify(
            key: &[u8; 65],
            message: *const u8,
            len: usize,
            signature: *const u8,
            signature_len: usize,
        ) -> i32;
    }
}

unsafe extern "C" {
    /// Where the linker's data ends. The host writes the invocation here.
    static __heap_base: Header;
}

pub(crate) fn header() -> &'static Header {
    // SAFETY: written before the handler starts, aligned to 16 by the linker, and never written again.
    unsafe { &__heap_base }
}

pub(crate) fn body(len: usize) -> &'static [u8] {
    // SAFETY: the body follows the header, and the heap starts after it.
    unsafe { slice::from_raw_parts(body_start() as *const u8, len) }
}

fn body_start() -> usize {
    &raw const __heap_base as usize + size_of::<Header>()
}

pub(crate) fn get(key: &[u8]) -> Option<Vec<u8>> {
    // SAFETY: the host reads the key, and writes the value only if it fits in `room`.
    HEAP.receive(|out, room| unsafe { import::get(key.as_ptr(), key.len(), out, room) }.try_into().ok())
}

pub(crate) fn next(from: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    forbid_in_a_query("walk the store except through a map");
    // SAFETY: as in `get`. The same holds for `first` and `last`.
    receive_entry(|out, room| unsafe { import::next(from.as_ptr(), from.len(), out, room) })
}

pub(crate) fn first(start: &[u8], end: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    receive_entry(|out, room| unsafe {
        import::first(start.as_ptr(), start.len(), end.as_ptr(), end.len(), out, room)
    })
}

pub(crate) fn has_rows(start: &[u8], end: &[u8]) -> bool {
    unsafe { import::first(start.as_ptr(), start.len(), end.as_ptr(), end.len(), ptr::null_mut(), 0) >= 0 }
}

pub(crate) fn last(start: &[u8], end: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    receive_entry(|out, room| unsafe {
        import::last(start.as_ptr(), start.len(), end.as_ptr(), end.len(), out, room)
    })
}

fn receive_entry(import: impl Fn(*mut u8, usize) -> i64) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut value_len = 0;
    let mut value = HEAP.receive(|out, room| {
        let lens = u64::try_from(import(out, room)).ok()?;
        value_len = lens as u32 as usize;
        Some(value_len + (lens >> 32) as usize)
    })?;
    Some((value.split_off(value_len), value))
}

pub(crate) fn put(key: &[u8], value: &[u8]) {
    forbid_in_a_query("write");
    // SAFETY: the host only reads these slices. The same holds for the rest of the imports.
    unsafe { import::put(key.as_ptr(), key.len(), value.as_ptr(), value.len()) }
}

pub(crate) fn delete(key: &[u8]) {
    forbid_in_a_query("write");
    unsafe { import::delete(key.as_ptr(), key.len()) }
}

pub(crate) fn send(call: &[u8]) -> bool {
    forbid_in_a_query("call a cell");
    unsafe { import::send(call.as_ptr(), call.len()) != 0 }
}

pub(crate) fn has_room(subnet: u16) -> bool {
    forbid_in_a_query("call a cell");
    import::has_room(subnet.into()) != 0
}

pub(crate) fn set_timer(timer: &[u8]) {
    forbid_in_a_query("set a timer");
    unsafe { import::set_timer(timer.as_ptr(), timer.len()) }
}

pub(crate) fn new_id(purpose: &[u8]) -> u128 {
    forbid_in_a_query("make an id");
    let mut id = 0;
    // SAFETY: the host reads the slice, and writes 16 bytes.
    unsafe { import::new_id(purpose.as_ptr(), purpose.len(), &mut id) };
    id
}

pub(crate) fn forget_call() {
    unsafe { import::forget_call() }
}

pub(crate) fn log(text: &str) {
    unsafe { import::log_text(text.as_ptr(), text.len()) }
}

pub(crate) fn p256_verify(key: &[u8; 65], message: &[u8], signature: &[u8]) -> bool {
    unsafe {
        import::p256_verify(key, message.as_ptr(), message.len(), signature.as_ptr(), signature.len()) != 0
    }
}

pub(crate) fn sha256(bytes: &[u8]) -> [u8; 32] {
    let mut digest = [0; 32];
    // SAFETY: the host reads the slice, and writes 32 bytes.
    unsafe { import::sha256(bytes.as_ptr(), bytes.len(), &mut digest) };
    digest
}

/// The memory above the invocation.
struct LinearMemory;

impl Memory for LinearMemory {
    fn start(&self) -> usize {
        body_start().wrapping_add(header().body_len())
    }

    fn end(&self) -> usize {
        wasm32::memory_size(0).wrapping_mul(PAGE_BYTES)
    }

    #[cold]
    #[inline(never)]
    fn grow_to(&self, end: usize) -> bool {
        wasm32::memory_grow(0, (end - self.end()).div_ceil(PAGE_BYTES)) != usize::MAX
    }

    fn load(&self, at: usize) -> usize {
        // SAFETY: the heap reads only aligned words that it has written, in blocks that nothing else uses.
        unsafe { (at as *const usize).read() }
    }

    fn store(&self, at: usize, word: usize) {
        // SAFETY: the heap writes only aligned words, in blocks that nothing else uses.
        unsafe { (at as *mut usize).write(word) }
    }

    fn copy(&self, from: usize, to: usize, len: usize) {
        // SAFETY: the heap copies only from a block that is being moved to the one just cut for it.
        unsafe { ptr::copy_nonoverlapping(from as *const u8, to as *mut u8, len) }
    }
}

struct Allocator(Heap<LinearMemory>);

// SAFETY: a cell has one thread.
unsafe impl Sync for Allocator {}

#[global_allocator]
static HEAP: Allocator = Allocator(Heap::new(LinearMemory));

impl Allocator {
    /// See [`Heap::receive`].
    fn receive(&self, mut fill: impl FnMut(*mut u8, usize) -> Option<usize>) -> Option<Vec<u8>> {
        let (block, len) = self.0.receive(|out, room| fill(out as *mut u8, room))?;
        // SAFETY: the block was just cut by the global allocator, and the host has filled it.
        Some(unsafe { Vec::from_raw_parts(block as *mut u8, len, len) })
    }
}

// SAFETY: the heap's blocks are aligned as asked, and no two in use overlap.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.alloc(layout.size(), layout.align()) as *mut u8
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        self.0.dealloc(block as usize, layout.size());
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        self.0.realloc(block as usize, layout.size(), layout.align(), size) as *mut u8
    }
}

/// On the stack, since the panic may be that the heap is full.
struct PanicText {
    bytes: [u8; 256],
    len: usize,
}

impl Write for PanicText {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for (slot, byte) in self.bytes.iter_mut().skip(self.len).zip(text.bytes()) {
            *slot = byte;
            self.len += 1;
        }
        Ok(())
    }
}

#[panic_handler]
fn panic(panic: &core::panic::PanicInfo) -> ! {
    let mut text = PanicText { bytes: [0; 256], len: 0 };
    if let Some(place) = panic.location() {
        let _ = write!(text, "{}:{}: ", place.file(), place.line());
    }
    let _ = write!(text, "{}", panic.message());
    unsafe { import::panic(text.bytes.as_ptr(), text.len) }
}
