//! Reading a real file past the page cache. That takes a third of the CPU, and only the sectors that are asked for.

use std::fs;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};

const PAGE_BYTES: u64 = 4 << 10;
/// It has this number on every architecture, since Linux 6.5.
const CACHESTAT: libc::c_long = 451;

/// A second descriptor of a file, for [`crate::read_many`].
pub struct Direct {
    file: fs::File,
    /// Of offsets, lengths and buffers.
    pub(crate) alignment: usize,
}

impl Direct {
    /// `None` if the file cannot be read so, as one in memory cannot.
    pub fn open(file: &fs::File) -> Option<Self> {
        let facts = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        let alignment =
            Some(facts.stx_dio_offset_align.max(facts.stx_dio_mem_align) as usize).filter(|it| *it > 0)?;
        // The file may have no name any longer.
        let (path, flags) = (
            format!("/proc/self/fd/{}", file.as_raw_fd()),
            OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC,
        );
        Some(Self { file: rustix::fs::open(path, flags, Mode::empty()).ok()?.into(), alignment })
    }

    pub(crate) fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// Whether the page cache is known to have all these bytes, so that a machine's spare memory still saves reads.
    #[allow(unsafe_code, reason = "no library wraps this call; journal/batched-reads.md has the gain")]
    pub(crate) fn is_cached(&self, bytes: &Range<u64>) -> bool {
        let (range, mut counts) = ([bytes.start, bytes.end - bytes.start], [0u64; 5]);
        // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`, and the kernel keeps no pointer to them.
        let status =
            unsafe { libc::syscall(CACHESTAT, self.file.as_raw_fd(), &raw const range, &raw mut counts, 0) };
        status == 0 && counts[0] >= bytes.end.div_ceil(PAGE_BYTES) - bytes.start / PAGE_BYTES
    }
}
