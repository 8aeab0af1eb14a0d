//! Tests of the state that need this crate's count of allocations.

use std::sync::{Arc, Barrier, Mutex};
use std::{io, thread};

use tess_disk::{Disk, File, MemoryDisk};
use tess_state::{Progress, State};

/// The next read takes the barrier, and waits at it twice: once it has begun, and before it ends.
struct Gated<T>(T, Arc<Mutex<Option<Arc<Barrier>>>>);

impl Disk for Gated<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Gated(self.0.open(name)?, self.1.clone())))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

impl File for Gated<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let barrier = self.1.lock().unwrap().take();
        if let Some(barrier) = barrier {
            barrier.wait();
            barrier.wait();
        }
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

const BUDGET: usize = 4 << 20;

/// The most memory that is held while 60 MB of cold rows are read.
fn peak_bytes(has_slow_read: bool) -> usize {
    let (disk, gate, barrier) = (MemoryDisk::new(), Arc::default(), Arc::new(Barrier::new(2)));
    let open = || State::open(Arc::new(Gated(disk.clone(), Arc::clone(&gate))), BUDGET).unwrap().0;
    let keys = || (0..1_000u32).map(u32::to_be_bytes);
    let mut state = open();
    keys().for_each(|key| state.put(&key, &[0; 60_000]));
    let version = state.commit(1).unwrap();
    let mut part = state.checkpoint(&version, Vec::new()).unwrap();
    while let Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() {
        part = next;
    }
    drop((version, state));

    let mut state = open();
    let version = state.version(1).unwrap();
    thread::scope(|scope| {
        if has_slow_read {
            *gate.lock().unwrap() = Some(barrier.clone());
            scope.spawn(|| version.get(&[0; 4]).unwrap());
            barrier.wait();
        }
        let read_all = || {
            for (height, key) in (2..).zip(keys()) {
                _ = state.get(&key);
                _ = state.commit(height);
            }
        };
        let peak = tess_fuzz::measure(read_all).1;
        if has_slow_read {
            barrier.wait();
        }
        peak
    })
}

#[test]
fn evicted_memory_is_freed_while_one_read_waits_for_the_disk() {
    assert!(peak_bytes(false) < 5 * BUDGET);
    assert!(peak_bytes(true) < 5 * BUDGET);
}

/// These rows pack to a few bytes, so the size of a part on the disk says little of what cleaning loads for it.
#[test]
fn a_checkpoint_that_cleans_many_cold_rows_takes_little_memory() {
    let mut state = State::open(Arc::new(MemoryDisk::new()), 256 << 20).unwrap().0;
    let (key, mut peak) = (|row: u32| row.reverse_bits().to_be_bytes(), 0);
    for height in 1..=10 {
        let rows = if height <= 4 { (height - 1) * 100_000..height * 100_000 } else { 0..150_000 };
        rows.for_each(|row| state.put(&key(row), &[&[height as u8][..], &[0; 999]].concat()));
        let version = state.commit(height.into()).unwrap();
        let mut progress = Progress::More(state.checkpoint(&version, Vec::new()).unwrap());
        while let Progress::More(part) = progress {
            let (written, bytes) = tess_fuzz::measure(|| part.write().unwrap());
            (progress, peak) = (state.checkpointed(written).unwrap(), peak.max(bytes));
        }
    }

    assert_eq!(state.get(&key(399_999)).unwrap()[0], 4);
    println!("a part took {} MiB", peak >> 20);
    assert!(peak < 112 << 20);
}
