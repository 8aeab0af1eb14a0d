//! Reading through io_uring, with a ring for each thread that reads.

use std::cell::RefCell;
use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use crate::ReadAt;

/// How many reads are at the disk at most. An SSD gives its full rate from about 32.
const DEPTH: usize = 128;

thread_local! {
    /// `None` if the system refuses io_uring, as containers usually do.
    static RING: RefCell<Option<IoUring>> = RefCell::new(new_ring().ok());
}

fn new_ring() -> io::Result<IoUring> {
    // Since Linux 6.1, the thread can be woken once for all its reads, and not once for each.
    let quiet = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32);
    quiet.or_else(|_| IoUring::new(DEPTH as u32))
}

/// Sets the result of each read that filled its buffer, or that the device failed. The others are left for a plain read.
pub(crate) fn read(reads: &mut [ReadAt]) {
    if reads.iter().any(|read| read.file.descriptor().is_some()) {
        RING.with_borrow_mut(|ring| {
            ring.take_if(|ring| {
                reads.chunks_mut(DEPTH).try_for_each(|reads| read_with(ring, reads)).is_err()
            });
        });
    }
}

/// After an error the ring must not be used again, since it holds requests that were never submitted.
#[allow(unsafe_code, reason = "the kernel writes to the buffers; journal/batched-reads.md has the gain")]
fn read_with(ring: &mut IoUring, reads: &mut [ReadAt]) -> io::Result<()> {
    let request = |(read, index): (&mut ReadAt, u64)| {
        // The largest offset stands for the file's own position.
        i64::try_from(read.offset).ok()?;
        let (file, length) =
            (types::Fd(read.file.descriptor()?.as_raw_fd()), read.buffer.len().try_into().ok()?);
        Some(
            opcode::Read::new(file, read.buffer.as_mut_ptr(), length)
                .offset(read.offset)
                .build()
                .user_data(index),
        )
    };
    let requests = Vec::from_iter(reads.iter_mut().zip(0..).filter_map(request));
    let mut results = Vec::with_capacity(requests.len());
    // SAFETY: `reads` borrows the files and buffers, and is not touched until the loop below has ended. That does not unwind,
    // and ends only when the kernel has finished every request that it took.
    unsafe { ring.submission().push_multiple(&requests) }.map_err(io::Error::other)?;
    while results.len() < requests.len() {
        let waited = ring.submit_and_wait(requests.len() - results.len());
        results.extend(ring.completion().map(|it| (it.user_data() as usize, it.result())));
        let is_idle = results.len() + ring.submission().len() == requests.len();
        match waited {
            Err(error) if is_idle && error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    for (index, result) in results {
        let read = &mut reads[index];
        if usize::try_from(result) == Ok(read.buffer.len()) {
            read.result = Ok(());
        } else if result == -Errno::IO.raw_os_error() {
            // A bad sector can take seconds to fail, so it is not tried again.
            read.result = Err(Errno::IO.into());
        }
    }
    Ok(())
}
