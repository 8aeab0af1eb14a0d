//! Direct reads through io_uring, with a ring for each thread that reads.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;

use crate::{Direct, ReadAt};

/// How many reads are at the disk at most. An SSD gives its full rate from about 32.
const DEPTH: usize = 128;
/// A larger read is made plainly, so that the copies of a batch take little memory.
const READ_BYTES_MAX: usize = 128 << 10;

thread_local! {
    /// `None` if the system refuses io_uring, as containers usually do.
    static RING: RefCell<Option<IoUring>> = RefCell::new(new_ring().ok());
}

fn new_ring() -> io::Result<IoUring> {
    // Since Linux 6.1, the thread can be woken once for all its reads, and not once for each.
    let quiet = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32);
    quiet.or_else(|_| IoUring::new(DEPTH as u32))
}

/// The whole sectors that hold the bytes of one read.
struct Request<'a> {
    /// Of the read.
    index: usize,
    file: &'a Direct,
    offset: u64,
    /// Their place in the batch's buffer.
    sectors: Range<usize>,
}

/// Sets the result of each read that it has made, or that the device has failed. The others are left for a plain read.
pub(crate) fn read(reads: &mut [ReadAt]) {
    if reads.iter().any(|read| read.file.direct().is_some()) {
        RING.with_borrow_mut(|ring| {
            ring.take_if(|ring| {
                reads.chunks_mut(DEPTH).try_for_each(|reads| read_with(ring, reads)).is_err()
            });
        });
    }
}

fn read_with(ring: &mut IoUring, reads: &mut [ReadAt]) -> io::Result<()> {
    let (mut requests, mut end, mut alignment) = (Vec::with_capacity(reads.len()), 0usize, 1);
    for (index, read) in reads.iter_mut().enumerate() {
        let is_usual =
            (1..=READ_BYTES_MAX).contains(&read.buffer.len()) && i64::try_from(read.offset).is_ok();
        let Some(file) = read.file.direct().filter(|_| is_usual) else { continue };
        if file.is_cached(&(read.offset..read.offset + read.buffer.len() as u64)) {
            read.result = read.file.read_at(read.offset, read.buffer);
            continue;
        }
        let (before, start) =
            ((read.offset % file.alignment as u64) as usize, end.next_multiple_of(file.alignment));
        end = start + (before + read.buffer.len()).next_multiple_of(file.alignment);
        alignment = alignment.max(file.alignment);
        requests.push(Request { index, file, offset: read.offset - before as u64, sectors: start..end });
    }
    let mut memory = vec![0; end + alignment];
    let padding = memory.as_ptr().align_offset(alignment);
    let buffer = &mut memory[padding..];
    for (request, result) in submit(ring, &requests, buffer)? {
        let read = &mut reads[request.index];
        let sectors = &buffer[request.sectors.clone()][..usize::try_from(result).unwrap_or(0)];
        if let Some(bytes) =
            sectors.get((read.offset - request.offset) as usize..).and_then(|it| it.get(..read.buffer.len()))
        {
            read.buffer.copy_from_slice(bytes);
            read.result = Ok(());
        } else if result == -Errno::IO.raw_os_error() {
            // A bad sector can take seconds to fail, so it is not tried again.
            read.result = Err(Errno::IO.into());
        }
    }
    Ok(())
}

/// Returns each request with its count of bytes, or its negated error number. After an error the ring must not be used again,
/// since it holds requests that were never submitted.
#[allow(unsafe_code, reason = "the kernel writes to the buffer; journal/batched-reads.md has the gain")]
fn submit<'r>(
    ring: &mut IoUring,
    requests: &'r [Request<'r>],
    buffer: &mut [u8],
) -> io::Result<Vec<(&'r Request<'r>, i32)>> {
    assert!(requests.iter().all(|it| it.sectors.end <= buffer.len()));
    let start = buffer.as_mut_ptr();
    let entry = |(Request { file, offset, sectors, .. }, number): (&Request, u64)| {
        let (file, into) = (types::Fd(file.descriptor().as_raw_fd()), start.wrapping_add(sectors.start));
        opcode::Read::new(file, into, sectors.len() as u32).offset(*offset).build().user_data(number)
    };
    let entries = Vec::from_iter(requests.iter().zip(0..).map(entry));
    let mut results = Vec::with_capacity(entries.len());
    // SAFETY: the files and the buffer are borrowed until this function returns. The loop below does not unwind, and ends only
    // when the kernel has finished every request that it took.
    unsafe { ring.submission().push_multiple(&entries) }.map_err(io::Error::other)?;
    while results.len() < entries.len() {
        let waited = ring.submit_and_wait(entries.len() - results.len());
        results.extend(ring.completion().map(|it| (&requests[it.user_data() as usize], it.result())));
        let is_idle = results.len() + ring.submission().len() == entries.len();
        match waited {
            Err(error) if is_idle && error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    Ok(results)
}
