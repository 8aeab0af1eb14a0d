//! Maps the program's code with huge pages. A node wakes for a few microseconds at a time, and runs code from hundreds of small pages
//! whose translations have been evicted meanwhile.

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The pages stay those of the file, and are shared between processes. A kernel that cannot do this refuses, which costs only time.
#[allow(unsafe_code, reason = "journal/a-holds-tail.md has the gain")]
pub(crate) fn map_code() {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let start = (&raw const __executable_start).addr().next_multiple_of(HUGE_PAGE_BYTES);
    let pages = (&raw const etext).addr().saturating_sub(start) / HUGE_PAGE_BYTES;
    // One page at a time, since one that spans two segments is refused.
    for page in (0..pages).map(|page| start + page * HUGE_PAGE_BYTES) {
        for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
            // SAFETY: neither advice changes what any address holds.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, advice) };
        }
    }
}
