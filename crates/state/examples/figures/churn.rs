//! What a change to one small row writes in the end, once cleaning has reached its steady state.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use tess_disk::{Disk, MemoryDisk};
use tess_state::State;

use crate::world::{CELLS, World, key};

/// With its key, a row has 64 bytes.
const VALUE_BYTES: usize = 38;
const ROWS_A_CELL: u64 = 400;

/// Two million rows, of which one in `rarity` changes between two checkpoints. The cost of a path depends only on that ratio.
pub(crate) fn run(rarity: u64) {
    let (disk, rng) = (MemoryDisk::new(), &mut Rng::with_seed(1));
    let state = State::open(Arc::new(disk.clone()), usize::MAX).unwrap().0;
    let mut world = World::lay_out(state, ROWS_A_CELL, VALUE_BYTES);
    // Segments are only appended to, so the last sizes of all that there have been add up to what was written.
    let mut sizes = BTreeMap::new();
    let mut save = |world: &mut World| {
        world.save();
        let names = disk.list().unwrap().into_iter();
        sizes.extend(names.map(|name| (name.clone(), disk.open(&name).unwrap().size().unwrap())));
        sizes.values().sum::<u64>()
    };
    let (live_bytes, changes) = (save(&mut world), CELLS * ROWS_A_CELL / rarity);
    let (checkpoints, mut written) = (250_000 / changes, live_bytes);
    for _ in 0..4 {
        let (before, mut peak_bytes) = (written, 0);
        for _ in 0..checkpoints {
            (0..changes).for_each(|_| world.write(&key(rng.u64(..CELLS), rng.u64(..ROWS_A_CELL))));
            world.commit();
            written = save(&mut world);
            peak_bytes = disk.bytes_used().max(peak_bytes);
        }
        println!(
            "{} B a change, with at most {:.2} times the live {} MB on disk",
            (written - before) / (checkpoints * changes),
            peak_bytes as f64 / live_bytes as f64,
            live_bytes / 1_000_000,
        );
    }
}
