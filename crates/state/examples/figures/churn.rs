//! What a change to one small row writes in the end, once cleaning has reached its steady state.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use tess_disk::{Disk, File, MemoryDisk};
use tess_state::State;

use crate::world::{CELLS, World, key};

/// With its key, a row has 64 bytes.
const VALUE_BYTES: usize = 38;
const ROWS_A_CELL: u64 = 400;

/// A disk, or one of its files, that counts the bytes written.
struct Counting<T>(T, Arc<AtomicU64>);

impl Disk for Counting<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Counting(self.0.open(name)?, self.1.clone())))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

impl File for Counting<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.fetch_add(bytes.len() as u64, Relaxed);
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

/// Two million rows, of which one in `rarity` changes between two checkpoints. The cost of a path depends only on that ratio.
pub(crate) fn run(rarity: u64) {
    let (disk, written, rng) = (MemoryDisk::new(), Arc::new(AtomicU64::new(0)), &mut Rng::with_seed(1));
    let state = State::open(Arc::new(Counting(disk.clone(), written.clone())), usize::MAX).unwrap().0;
    let mut world = World::lay_out(state, ROWS_A_CELL, VALUE_BYTES);
    world.save();
    let size =
        || disk.list().unwrap().iter().map(|name| disk.open(name).unwrap().size().unwrap()).sum::<u64>();
    let (live_bytes, changes) = (size(), CELLS * ROWS_A_CELL / rarity);
    let checkpoints = 250_000 / changes;
    for _ in 0..4 {
        let (before, mut peak_bytes, mut largest) = (written.load(Relaxed), 0, 0);
        for _ in 0..checkpoints {
            (0..changes).for_each(|_| world.write(&key(rng.u64(..CELLS), rng.u64(..ROWS_A_CELL))));
            world.commit();
            let began = written.load(Relaxed);
            world.save();
            (peak_bytes, largest) = (size().max(peak_bytes), largest.max(written.load(Relaxed) - began));
        }
        println!(
            "{} B a change, at most {:.2} times the live {} MB on disk; largest checkpoint {} KB",
            (written.load(Relaxed) - before) / (checkpoints * changes),
            peak_bytes as f64 / live_bytes as f64,
            live_bytes / 1_000_000,
            largest / 1_000,
        );
    }
}
