//! Which parts of memory a handler has written to, so that only those need resetting.
//!
//! Memory is cut into 64 chunks or fewer, and one word has a bit for each. The rewritten module sets bits
//! before each of its writes, and the host does the same for its own. Addresses beyond the last chunk wrap
//! round harmlessly: a write there either traps or is to memory that has grown, and is thrown away.

use std::ops::Range;

/// A store marks only the chunk of its first byte, and may run this far into the next.
const OVERHANG_BYTES: usize = 7;

#[derive(Clone, Copy)]
pub(super) struct Dirty {
    pub(super) chunk_bytes_log2: u32,
    pub(super) bits: u64,
}

impl Dirty {
    pub(super) fn none(memory_bytes: usize) -> Self {
        Self { chunk_bytes_log2: (memory_bytes / 64).next_power_of_two().ilog2(), bits: 0 }
    }

    pub(super) fn mark(&mut self, bytes: Range<usize>) {
        let [first, last] = [bytes.start, bytes.end].map(|address| address >> self.chunk_bytes_log2);
        self.bits |= (u64::MAX >> 63usize.saturating_sub(last - first)).rotate_left(first as u32);
    }

    /// Copies the marked chunks back from `clean`, and returns how many bytes that was.
    pub(super) fn restore(&mut self, memory: &mut [u8], clean: &[u8]) -> usize {
        let mut restored = 0;
        while self.bits != 0 {
            let chunk = self.bits.trailing_zeros() as usize;
            self.bits &= self.bits - 1;
            let end = (((chunk + 1) << self.chunk_bytes_log2) + OVERHANG_BYTES).min(clean.len());
            let start = (chunk << self.chunk_bytes_log2).min(end);
            memory[start..end].copy_from_slice(&clean[start..end]);
            restored += end - start;
        }
        restored
    }
}
