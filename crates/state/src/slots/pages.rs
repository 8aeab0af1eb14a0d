//! Memory from the allocator, of which any part can be given back to the system.

use std::alloc::{self, Layout};
use std::ops::Range;

/// These are the sizes on most machines. On others, less is given back.
pub(super) const PAGE_BYTES: usize = 4 << 10;
pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns an array that takes no memory until it is used, if it is large.
pub(super) fn allocate(layout: Layout) -> *mut u8 {
    assert!(layout.size() > 0);
    // SAFETY: the layout is not empty.
    let start = unsafe { alloc::alloc(layout) };
    if start.is_null() {
        alloc::handle_alloc_error(layout);
    }
    if layout.size() > HUGE_PAGE_BYTES {
        // SAFETY: it is new. The allocator may have had it in use before.
        unsafe { give_back(start, 0..layout.size()) };
    }
    start
}

/// Frees the whole pages among these bytes of an array. Each byte is afterwards what it was, or zero.
///
/// # Safety
/// The bytes must be within an array from [`allocate`], and nothing may depend on what they hold.
pub(super) unsafe fn give_back(array: *mut u8, bytes: Range<usize>) {
    #[cfg(target_os = "linux")]
    // SAFETY: the pages lie within the caller's bytes. A refusal only leaves the memory in use.
    unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let start = (array.addr() + bytes.start).next_multiple_of(page_bytes);
        let end = (array.addr() + bytes.end) / page_bytes * page_bytes;
        if start < end {
            libc::madvise(array.with_addr(start).cast(), end - start, libc::MADV_DONTNEED);
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (array, bytes);
}
