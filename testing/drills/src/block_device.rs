//! How many reads the disk under a folder is making, and how many it can.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{OFlags, major, minor};

const PAGE_BYTES: usize = 4096;
const PROBE_PAGES: u64 = 16 << 10;
const PROBE_THREADS: usize = 32;
const PROBE_TIME: Duration = Duration::from_secs(1);

/// A read that passes by the page cache needs aligned memory.
#[repr(align(4096))]
struct Page([u8; PAGE_BYTES]);

/// A running count for all processes, if the folder is on one block device.
pub fn disk_reads(folder: &Path) -> Option<u64> {
    let device = fs::metadata(folder).ok()?.dev();
    let counts = fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)));
    counts.ok()?.split_whitespace().next()?.parse().ok()
}

/// How many random pages a second the disk gives to 32 threads.
pub fn probe_disk(folder: &Path) -> Result<f64> {
    let (path, mut bytes) = (folder.join("disk-probe"), vec![0; PROBE_PAGES as usize * PAGE_BYTES]);
    fastrand::fill(&mut bytes);
    fs::write(&path, bytes)?;
    let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&path);
    fs::remove_file(&path)?;
    let file = file.with_context(|| format!("{} is not on a disk", folder.display()))?;
    file.sync_data()?;
    let end = Instant::now() + PROBE_TIME;
    let read = || {
        let (mut page, mut reads) = (Page([0; PAGE_BYTES]), 0.0);
        while Instant::now() < end {
            file.read_exact_at(&mut page.0, fastrand::u64(..PROBE_PAGES) * PAGE_BYTES as u64)?;
            reads += 1.0;
        }
        Ok(reads / PROBE_TIME.as_secs_f64())
    };
    thread::scope(|scope| {
        let threads = [(); PROBE_THREADS].map(|()| scope.spawn(read));
        threads.into_iter().map(|thread| thread.join().expect("reading does not panic")).sum()
    })
}
