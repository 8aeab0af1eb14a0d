//! The threads that read the disk on behalf of execution and of clients' reads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tess_replica::{DiskReaders, LOADER_THREADS, ThreadPool};
use tokio::runtime::{self, Runtime};

/// Nobody pays for prefetching, so it gets a third of the usual share of a contended core.
const PREFETCH_NICENESS: i32 = 5;
/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;

/// It has one thread from the start, and more when there is work. None ends, so there is always one if no more can be started.
struct Pool(Option<Runtime>);

pub(crate) fn disk_readers() -> io::Result<DiskReaders> {
    Ok(DiskReaders {
        prefetch: Pool::start("prefetch", PREFETCH_NICENESS)?,
        proofs: Pool::start("cold-proofs", 0)?,
    })
}

impl Pool {
    fn start(name: &str, niceness: i32) -> io::Result<Arc<Self>> {
        let mut builder = runtime::Builder::new_current_thread();
        builder.max_blocking_threads(LOADER_THREADS).thread_name(name).thread_stack_size(STACK_BYTES);
        // On Linux this is the calling thread's own, which it has from whichever thread gave it its first task.
        builder.on_thread_start(move || _ = rustix::process::nice(niceness));
        let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
        drop(runtime.spawn_blocking(|| ()));
        Ok(Arc::new(Self(Some(runtime))))
    }
}

impl ThreadPool for Pool {
    fn spawn(&self, task: Box<dyn FnOnce() + Send>) {
        self.0.iter().zip([task]).for_each(|(runtime, task)| drop(runtime.spawn_blocking(task)));
    }
}

impl Drop for Pool {
    /// The tasks only read, so nothing needs to wait for them.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
