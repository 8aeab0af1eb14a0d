//! The state that a cell has before the sale. It stands for all that a real shop would also keep.

use tess_cell::prelude::*;

/// Sorts after every key that the sale touches, so no read or write has to pass through it.
#[stored]
const UNUSED: Map<u32, Raw> = Map::new("unused");

/// Some KiB of a cell's ballast. The cell makes the bytes itself: sending them would cost a block for every 2 MB.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct Ballast {
    pub first_kib: u32,
    pub kib: u32,
}

impl Ballast {
    const VALUE_KIB: u32 = 8;

    pub fn store(self) {
        let CellId { tenant, number, .. } = cell::id();
        let end_kib = self.first_kib + self.kib;
        for at_kib in (self.first_kib..end_kib).step_by(Self::VALUE_KIB as usize) {
            let mut value = vec![0; Self::VALUE_KIB.min(end_kib - at_kib) as usize * 1024];
            let mut state = mix(u64::from(number) << 32 | u64::from(at_kib)) ^ u64::from(tenant);
            for word in value.as_chunks_mut().0 {
                state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
                *word = mix(state).to_le_bytes();
            }
            store::put(&UNUSED.key(&at_kib), &value);
        }
    }
}

/// SplitMix64's finalizer.
pub(crate) fn mix(x: u64) -> u64 {
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
