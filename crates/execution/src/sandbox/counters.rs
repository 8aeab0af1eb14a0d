//! What a rewritten module counts.
//!
//! The counters are in a second memory, which a valid module cannot name. Globals would do as well, but the engine
//! checks a global's type each time that the host looks at it.

use wasm_encoder::{MemArg, MemoryType};

pub(super) const MEMORY_INDEX: u32 = 1;
pub(super) const MEMORY_TYPE: MemoryType =
    MemoryType { minimum: 1, maximum: Some(1), memory64: false, shared: false, page_size_log2: None };

/// Each is an `i64` at this address.
#[derive(Clone, Copy)]
pub(super) enum Counter {
    /// Gas left. It is negative once it has run out.
    Gas = 0,
    /// Bytes of stack left, by our own estimate of each frame. It is negative once it has run out.
    Stack = 8,
    /// The bits of a [`Dirty`](super::dirty::Dirty).
    Dirty = 16,
}

impl Counter {
    #[inline]
    pub(super) fn get(self, counters: &[u8]) -> i64 {
        i64::from_le_bytes(*counters[self as usize..].first_chunk().expect("the counters have a page"))
    }

    #[inline]
    pub(super) fn set(self, counters: &mut [u8], value: i64) {
        counters[self as usize..][..size_of::<i64>()].copy_from_slice(&value.to_le_bytes());
    }

    /// For a load or store whose operand is address 0.
    pub(super) fn place(self) -> MemArg {
        MemArg { offset: self as u64, align: 3, memory_index: MEMORY_INDEX }
    }
}
