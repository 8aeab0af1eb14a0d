//! An experiment: the established links on io_uring. `URING=N` switches it on, and a tick then ends after N completions.
//!
//! Each socket has one multishot receive into a ring of provided buffers. All sends of a turn go with the next wait, in one
//! system call. It has no back-pressure either way, so it is fit only for measuring.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};

const BUFFERS: usize = 256;
const BUFFER_BYTES: usize = 32 << 10;
const WAKE_UP: u64 = u64::MAX;
const SEND: u64 = u64::MAX - 1;

#[repr(align(4096))]
struct Entries([[u8; 16]; BUFFERS]);

pub(crate) struct Ring {
    ring: IoUring,
    entries: Box<Entries>,
    tail: u16,
    buffers: Vec<u8>,
    /// By descriptor: the token, and the buffers that wait with their lengths.
    sockets: BTreeMap<RawFd, (usize, VecDeque<(u16, usize)>)>,
    /// Sends on loopback complete as they are submitted, but their bytes are kept a while longer.
    sent: VecDeque<Vec<u8>>,
    pub(crate) ready: Vec<usize>,
    pub(crate) wait_for: usize,
}

thread_local!(static RING: RefCell<Option<Ring>> = const { RefCell::new(None) });

pub(crate) fn with<T>(act: impl FnOnce(&mut Ring) -> T) -> Option<T> {
    RING.with_borrow_mut(|ring| ring.as_mut().map(act))
}

/// `wake_up` is a descriptor that is readable when mail has come.
pub(crate) fn start(wait_for: usize, wake_up: RawFd) -> io::Result<()> {
    let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256)?;
    let entries = Box::new(Entries([[0; 16]; BUFFERS]));
    unsafe {
        ring.submitter().register_buf_ring_with_flags(entries.0.as_ptr() as u64, BUFFERS as u16, 0, 0)?
    };
    let (sockets, sent, ready) = Default::default();
    let buffers = vec![0; BUFFERS * BUFFER_BYTES];
    let mut ring = Ring { ring, entries, tail: 0, buffers, sockets, sent, ready, wait_for };
    (0..BUFFERS as u16).for_each(|id| ring.provide(id));
    ring.push(opcode::PollAdd::new(Fd(wake_up), 1).multi(true).build().user_data(WAKE_UP));
    RING.set(Some(ring));
    Ok(())
}

impl Ring {
    fn push(&mut self, entry: squeue::Entry) {
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            self.ring.submit().unwrap();
        }
    }

    fn provide(&mut self, id: u16) {
        let entries = self.entries.0.as_mut_ptr().cast::<BufRingEntry>();
        let entry = unsafe { &mut *entries.add(usize::from(self.tail) % BUFFERS) };
        entry.set_addr(self.buffers[usize::from(id) * BUFFER_BYTES..].as_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(id);
        self.tail = self.tail.wrapping_add(1);
        unsafe { (*BufRingEntry::tail(entries).cast::<AtomicU16>()).store(self.tail, Ordering::Release) };
    }

    pub(crate) fn register(&mut self, fd: RawFd, token: usize) {
        self.sockets.insert(fd, (token, VecDeque::new()));
        self.push(opcode::RecvMulti::new(Fd(fd), 0).build().user_data(fd as u64));
    }

    pub(crate) fn send(&mut self, fd: RawFd, bytes: Vec<u8>) {
        let send = opcode::Send::new(Fd(fd), bytes.as_ptr(), bytes.len() as u32).flags(0x4100).build();
        self.push(send.flags(squeue::Flags::SKIP_SUCCESS).user_data(SEND));
        self.sent.push_back(bytes);
        if self.sent.len() > 300 {
            self.sent.pop_front();
        }
    }

    /// Returns the length, and whether more waits.
    pub(crate) fn read(&mut self, fd: RawFd, into: &mut [u8]) -> (Option<usize>, bool) {
        let Some((_, waiting)) = self.sockets.get_mut(&fd) else { return (None, false) };
        let Some((id, length)) = waiting.pop_front() else { return (None, false) };
        let has_more = !waiting.is_empty();
        if length > 0 {
            into[..length].copy_from_slice(&self.buffers[usize::from(id) * BUFFER_BYTES..][..length]);
            self.provide(id);
        }
        (Some(length), has_more)
    }

    pub(crate) fn submit(&mut self) {
        if !self.ring.submission().is_empty() {
            self.ring.submit().unwrap();
        }
    }

    pub(crate) fn wait(&mut self, completions: usize, until: Instant) {
        let wait =
            Timespec::from(until.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1)));
        let _ = self.ring.submitter().submit_with_args(completions, &SubmitArgs::new().timespec(&wait));
        while let Some(done) = { self.ring.completion().next() } {
            let fd = done.user_data() as RawFd;
            let Some((token, waiting)) = self.sockets.get_mut(&fd) else { continue };
            self.ready.push(*token);
            match cqueue::buffer_select(done.flags()) {
                Some(id) if done.result() > 0 => waiting.push_back((id, done.result() as usize)),
                _ => waiting.push_back((0, 0)),
            }
        }
    }
}
