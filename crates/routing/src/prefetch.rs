//! Asks the processor for memory that is about to be read. A large block's data does not stay in its cache from one pass to the next.

use prefetch_index::prefetch_index;
use tess_protocol::SignedCall;

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows longer reads by itself.
const PREFETCHED_BYTES_MAX: usize = 256;

#[inline]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    let len = bytes.len().min(PREFETCHED_BYTES_MAX);
    (0..len).step_by(CACHE_LINE_BYTES).chain(len.checked_sub(1)).for_each(|at| prefetch_index(bytes, at));
}

/// Both ends of a value that spans two cache lines at most.
#[inline]
pub(crate) fn prefetch_value<T>(value: &T) {
    [0, 1].into_iter().for_each(|index| prefetch_index(std::slice::from_ref(value), index));
}

#[inline]
pub(crate) fn prefetch_call(call: &SignedCall) {
    prefetch_bytes(call.bytes());
    if let Some(issued) = call.pass() {
        prefetch_value(&issued.issuer);
        prefetch_value(&issued.pass.valid_from);
    }
}
