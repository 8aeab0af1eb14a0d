//! The settings of mimalloc in a node's process. A fresh page can cost milliseconds, so freed ones are kept for up to 4 s,
//! which is its default.

use mimalloc::sys::{mi_option_arena_purge_immediate_size, mi_option_remap_threshold};

/// A larger block goes back to the system as soon as it is freed. By default that is 32 MiB, which each part of a
/// checkpoint passes. See journal/one-show.md.
const KEPT_BLOCK_KIB_MAX: i32 = 256 << 10;

/// Call it first in a program whose allocator is mimalloc.
pub fn tune_allocator() {
    mimalloc::option_set(mi_option_arena_purge_immediate_size, KEPT_BLOCK_KIB_MAX.into());
    mimalloc::option_set(mi_option_remap_threshold, KEPT_BLOCK_KIB_MAX.into());
}

#[cfg(test)]
mod tests {
    use mimalloc::sys::{mi_option_arena_purge_mult, mi_option_purge_delay};

    #[test]
    fn freed_memory_goes_back_within_four_seconds() {
        super::tune_allocator();

        assert!(
            mimalloc::option_get(mi_option_purge_delay) * mimalloc::option_get(mi_option_arena_purge_mult)
                <= 4_000
        );
    }
}
