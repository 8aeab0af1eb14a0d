//! Which parts of memory a handler has written to, so that only those need resetting.
//!
//! Memory is cut into 64 chunks or fewer, and one word has a bit for each. The rewritten module sets bits
//! before each of its writes, and the host does the same for its own. Addresses beyond the last chunk wrap
//! round harmlessly: a write there either traps or is to memory that has grown, and is thrown away.

use std::ops::Range;

/// A store whose constant offset is at most this marks the chunk of its address without the offset. So all
/// the stores to one structure share one mark.
pub(super) const NEAR_OFFSET_MAX: u64 = 248;
/// A store marks one chunk, and may run this far into the next.
const OVERHANG_BYTES: usize = NEAR_OFFSET_MAX as usize + 7;

/// A clean memory, which is zeros but for `data`. Most modules have their stack before that, and their heap after it.
pub(super) struct Image {
    start: usize,
    data: Vec<u8>,
}

impl Image {
    pub(super) fn of(memory: &[u8]) -> Self {
        let start = memory.iter().position(|byte| *byte != 0).unwrap_or(0);
        Self { start, data: memory[start..].to_vec() }
    }

    fn copy_to(&self, memory: &mut [u8], Range { start, end }: Range<usize>) {
        let [from, to] = [self.start, self.start + self.data.len()].map(|at| at.clamp(start, end));
        memory[start..from].fill(0);
        if from < to {
            memory[from..to].copy_from_slice(&self.data[from - self.start..to - self.start]);
        }
        memory[to..end].fill(0);
    }
}

/// The chunks of one memory that have been written to.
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

    /// Resets the marked chunks, and returns how many bytes that was.
    pub(super) fn restore(&mut self, memory: &mut [u8], image: &Image) -> usize {
        let mut restored = 0;
        while self.bits != 0 {
            let first = self.bits.trailing_zeros();
            let after = first + (self.bits >> first).trailing_ones();
            self.bits &= u64::MAX.unbounded_shl(after);
            let end = (((after as usize) << self.chunk_bytes_log2) + OVERHANG_BYTES).min(memory.len());
            let start = ((first as usize) << self.chunk_bytes_log2).min(end);
            image.copy_to(memory, start..end);
            restored += end - start;
        }
        restored
    }
}
