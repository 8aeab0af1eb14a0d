//! The settings of mimalloc in a node's process. A fresh page can cost milliseconds, so freed ones are kept for up to 4 s,
//! which is its default.

use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_remap_threshold,
};

/// A larger block goes back to the system as soon as it is freed. By default that is 32 MiB. See journal/one-show.md.
const KEPT_BLOCK_KIB_MAX: i32 = 256 << 10;
/// Freed memory goes back in steps of this size. By default it goes in whole huge pages, so a few small blocks that come to lie
/// among a checkpoint's buffers keep all of those, and more with each checkpoint. See journal/slow-subnet.md.
const PURGE_STEP_KIB: i32 = 64;

/// Call it first in a node's program.
pub fn tune_allocator() {
    mimalloc::option_set(mi_option_arena_purge_immediate_size, KEPT_BLOCK_KIB_MAX.into());
    mimalloc::option_set(mi_option_remap_threshold, KEPT_BLOCK_KIB_MAX.into());
    mimalloc::option_set(mi_option_arena_purge_min_size, PURGE_STEP_KIB.into());
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout};

    use mimalloc::MiMalloc;
    use mimalloc::sys::{mi_option_arena_purge_mult, mi_option_purge_delay};

    #[test]
    fn freed_memory_goes_back_within_four_seconds() {
        super::tune_allocator();

        assert!(
            mimalloc::option_get(mi_option_purge_delay) * mimalloc::option_get(mi_option_arena_purge_mult)
                <= 4_000
        );
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_freed_buffer_goes_back_though_its_neighbours_are_in_use() {
        super::tune_allocator();
        let layout = Layout::from_size_align(768 << 10, rustix::param::page_size()).unwrap();
        let mut pages = vec![0; layout.size() / layout.align()];

        // SAFETY: each buffer is written within its layout, and freed once. `mincore` reads none of its bytes.
        let kept: usize = unsafe {
            let pairs = [0; 32].map(|_| [0; 2].map(|_| MiMalloc.alloc(layout)));
            pairs.as_flattened().iter().for_each(|buffer| buffer.write_bytes(1, layout.size()));
            pairs.iter().for_each(|[freed, _]| MiMalloc.dealloc(*freed, layout));
            mimalloc::sys::mi_arenas_purge();
            let count_resident = |[freed, neighbour]: [*mut u8; 2]| {
                assert_eq!(libc::mincore(freed.cast(), layout.size(), pages.as_mut_ptr()), 0);
                MiMalloc.dealloc(neighbour, layout);
                pages.iter().filter(|page| **page & 1 == 1).count()
            };
            pairs.into_iter().map(count_resident).sum()
        };

        assert!(kept < 32 * pages.len() / 2, "{kept} pages are still resident");
    }
}
