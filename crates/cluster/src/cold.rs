//! Keeps nodes' files out of the page cache, so that what is not in a node's own cache must come from the disk.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise, statfs};

const PERIOD: Duration = Duration::from_secs(1);
/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Evicts the files every second, until it is dropped.
pub struct PageCacheEvictor {
    _stops: Vec<Sender<()>>,
}

impl PageCacheEvictor {
    /// Fails if files in this folder could not be evicted.
    pub fn check(folder: &Path) -> Result<()> {
        let kind = statfs(folder).with_context(|| format!("cannot examine {}", folder.display()))?.f_type;
        ensure!(
            !IN_MEMORY.contains(&(kind as u32)),
            "{} is on a file system in memory, so its files cannot be cold; choose a folder on a disk",
            folder.display()
        );
        Ok(())
    }

    /// Each folder has a thread, because evicting a file first starts the writing of its dirty pages, which may block.
    #[allow(clippy::disallowed_methods, reason = "a measurement of cold files must not go on without it")]
    pub(crate) fn start(folders: impl Iterator<Item = PathBuf>) -> Self {
        let start = |folder: PathBuf| {
            let (stop, stopped) = mpsc::channel();
            thread::spawn(move || {
                loop {
                    let began = Instant::now();
                    evict(&folder);
                    if stopped.recv_timeout(PERIOD.saturating_sub(began.elapsed()))
                        != Err(RecvTimeoutError::Timeout)
                    {
                        return;
                    }
                }
            });
            stop
        };
        Self { _stops: folders.map(start).collect() }
    }
}

/// The node deletes files, and a wipe the whole folder, at any time.
fn evict(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        _ = File::open(entry.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
    }
}
