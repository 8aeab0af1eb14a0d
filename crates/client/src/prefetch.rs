//! Asks the processor for memory that is about to be read.
//!
//! A busy pool comes back to a request long after it has left the cache. Asking for a whole frame's requests at once lets the misses overlap.

use prefetch_index::prefetch_index;

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows longer reads by itself.
const PREFETCHED_BYTES_MAX: usize = 640;

#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let (start, origin) = (std::ptr::from_ref(value).addr(), &[0u8; 0][..]);
    let lines = start - start % CACHE_LINE_BYTES..start + size_of_val(value).min(PREFETCHED_BYTES_MAX);
    // The index may be out of bounds, since nothing is read.
    lines
        .step_by(CACHE_LINE_BYTES)
        .for_each(|line| prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr())));
}
