//! Whether a player has had the CPU and the files that its buyers need. If not, a run measures the driver, and is void.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// A thread that runs, or waits for a core, for more than this part of a [`WINDOW`] holds its buyers up.
const BUSY_MAX: f64 = 0.7;
const WINDOW: Duration = Duration::from_secs(5);
/// With fewer than this free at one look, some dial has probably found none between two looks.
const FREE_FILES_MIN: u64 = 64;

/// Watches the thread that makes it.
pub(super) struct Shortages {
    files: u64,
    window_began: (Instant, Duration),
    pub(super) of_cpu: bool,
    pub(super) of_files: bool,
}

impl Shortages {
    pub(super) fn new() -> Self {
        let files = tess_cluster::raise_open_files();
        Self { files, window_began: (Instant::now(), busy_time()), of_cpu: false, of_files: false }
    }

    /// To be called several times a second.
    pub(super) fn look(&mut self) {
        // A new file gets the lowest number that is free.
        let lowest_free = File::open("/dev/null").map_or(self.files, |file| file.as_raw_fd() as u64);
        self.of_files |= lowest_free + FREE_FILES_MIN > self.files;
        let (began, before) = self.window_began;
        if began.elapsed() >= WINDOW {
            self.window_began = (Instant::now(), busy_time());
            self.of_cpu |= self.window_began.1.saturating_sub(before) > began.elapsed().mul_f64(BUSY_MAX);
        }
    }
}

fn busy_time() -> Duration {
    let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(text.split_whitespace().take(2).filter_map(|ns| ns.parse::<u64>().ok()).sum())
}
