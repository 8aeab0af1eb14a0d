//! The settings of mimalloc in a node's process. A fresh page can cost milliseconds, so freed ones are kept for a while.

use mimalloc::sys::{mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_remap_threshold};

/// A node frees a pin's worth of batches and old state every few seconds, and soon needs as much again.
const PURGE_DELAY_MS: i32 = 15_000;
/// A larger block goes back to the system as soon as it is freed. By default that is 32 MiB, which each part of a
/// checkpoint passes. See journal/one-show.md.
const KEPT_BLOCK_KIB_MAX: i32 = 256 << 10;

/// Call it first in a program whose allocator is mimalloc.
pub fn tune_allocator() {
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS.into());
    mimalloc::option_set(mi_option_arena_purge_immediate_size, KEPT_BLOCK_KIB_MAX.into());
    mimalloc::option_set(mi_option_remap_threshold, KEPT_BLOCK_KIB_MAX.into());
}
