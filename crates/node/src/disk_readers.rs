//! The threads that read the disk on behalf of execution and of clients' reads.

use std::sync::Arc;
use std::{io, thread};

use tess_replica::{DiskReaders, LOADER_THREADS, ThreadPool};
use tess_threads::{Kind, Task};

/// Nobody pays for prefetching, so it gets a third of the usual share of a contended core.
const PREFETCH_NICENESS: i32 = 5;
/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;
/// A checkpoint is encoded on half of the cores, and on no more than so many.
const ENCODERS_MAX: usize = 4;

struct Pool(tess_threads::Pool);

pub(crate) fn disk_readers() -> io::Result<DiskReaders> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    Ok(DiskReaders {
        // On Linux this adds to the calling thread's own, which it has from the thread that started it.
        prefetch: Pool::start("prefetch", || _ = rustix::process::nice(PREFETCH_NICENESS))?,
        proofs: Pool::start("cold-proofs", || ())?,
        encoders: Some((Arc::new(Encoders), cores.div_ceil(2).min(ENCODERS_MAX))),
    })
}

impl Pool {
    fn start(name: &'static str, prepare: fn()) -> io::Result<Arc<Self>> {
        let kind = Kind { name, count_max: LOADER_THREADS, stack_bytes: STACK_BYTES, prepare };
        Ok(Arc::new(Self(tess_threads::Pool::start(kind)?)))
    }
}

impl ThreadPool for Pool {
    fn spawn(&self, task: Task<'static>) {
        self.0.spawn(task);
    }
}

/// They are started for each part of a checkpoint, and so have the niceness of its thread.
struct Encoders;

impl tess_replica::Pool for Encoders {
    fn run_all(&self, tasks: Vec<Task<'_>>) {
        tess_threads::run_all(tasks);
    }
}
