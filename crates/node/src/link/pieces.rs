//! The bytes on a link. Messages travel in two lanes, urgent and bulk, cut into pieces so that the lanes can
//! share one connection. A piece is a little-endian `u16` and then its bytes: bit 15 is the lane, bit 14
//! says that the message ends here, and the rest is the length. Only the last piece of a message may be short.

use std::mem;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use tess_protocol::limits::FRAME_BYTES_MAX;

use crate::clock::Clock;
use crate::queue::Queue;

const BULK: u16 = 1 << 15;
const LAST: u16 = 1 << 14;
const PIECE_BYTES_MAX: usize = LAST as usize - 1;

/// A write is closed once it passes this size.
const WRITE_BYTES: usize = 60 << 10;

const LANE_BYTES_MAX: usize = 4 * FRAME_BYTES_MAX;

/// By now the replica has sent something newer, or been asked again.
const URGENT_LIFETIME: Duration = Duration::from_secs(2);
const BULK_LIFETIME: Duration = Duration::from_secs(10);

/// What is waiting to go to one peer. It outlives connections.
#[derive(Default)]
pub(super) struct Outbox {
    urgent: Queue,
    bulk: Queue,
}

impl Outbox {
    pub(super) fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.bulk.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.urgent.bytes() + self.bulk.bytes()
    }

    /// Returns how many older messages were dropped to make room.
    pub(super) fn push(&self, due: Instant, message: Bytes, is_bulk: bool) -> usize {
        let lane = if is_bulk { &self.bulk } else { &self.urgent };
        lane.push(due, message);
        std::iter::from_fn(|| (lane.bytes() > LANE_BYTES_MAX).then(|| lane.pop())).count()
    }

    /// Returns how many messages were dropped for having waited too long.
    pub(super) fn expire(&self, now: Instant) -> usize {
        let expire = |lane: &Queue, lifetime| std::iter::from_fn(|| lane.pop_due(now - lifetime)).count();
        expire(&self.urgent, URGENT_LIFETIME) + expire(&self.bulk, BULK_LIFETIME)
    }

    pub(super) async fn ready(&self, clock: &Clock) {
        tokio::select! {
            biased;
            () = self.urgent.ready(clock) => {}
            () = self.bulk.ready(clock) => {}
        }
    }
}

/// What is left of the messages that one connection has begun.
#[derive(Default)]
pub(super) struct Cutter {
    urgent: Bytes,
    bulk: Bytes,
}

impl Cutter {
    pub(super) fn is_midway(&self) -> bool {
        !self.urgent.is_empty() || !self.bulk.is_empty()
    }

    /// The next write, and how many messages end in it. Urgent pieces go first, but every write has room for
    /// one of bulk, so that neither lane can stop the other.
    pub(super) fn next_write(&mut self, outbox: &Outbox, now: Instant) -> (Vec<u8>, usize) {
        let (mut write, mut ended) = (Vec::with_capacity(1024), 0);
        for (flag, rest, lane) in
            [(0, &mut self.urgent, &outbox.urgent), (BULK, &mut self.bulk, &outbox.bulk)]
        {
            loop {
                if rest.is_empty() {
                    let Some(message) = lane.pop_due(now) else { break };
                    *rest = message;
                }
                let length = rest.len().min(PIECE_BYTES_MAX);
                let last = if length == rest.len() { LAST } else { 0 };
                write.extend_from_slice(&(flag | last | length as u16).to_le_bytes());
                write.extend_from_slice(&rest[..length]);
                rest.advance(length);
                if rest.is_empty() {
                    (*rest, ended) = (Bytes::new(), ended + 1);
                }
                if write.len() >= WRITE_BYTES {
                    break;
                }
            }
        }
        (write, ended)
    }
}

/// Puts messages together again, from bytes that arrive in runs of any length.
pub struct Joiner {
    message_bytes_max: usize,
    state: Reading,
    /// The unfinished message of each lane.
    lanes: [Vec<u8>; 2],
}

#[derive(Clone, Copy)]
enum Reading {
    Header,
    HalfHeader(u8),
    Piece { header: u16, left: usize },
}

impl Joiner {
    /// A message that grows past `message_bytes_max` is an error.
    pub fn new(message_bytes_max: usize) -> Self {
        Self { message_bytes_max, state: Reading::Header, lanes: Default::default() }
    }

    pub fn feed(&mut self, mut bytes: &[u8], mut deliver: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        while !bytes.is_empty() {
            self.state = match self.state {
                Reading::Header => Reading::HalfHeader(bytes.get_u8()),
                Reading::HalfHeader(low) => {
                    let header = u16::from_le_bytes([low, bytes.get_u8()]);
                    let left = usize::from(header) & PIECE_BYTES_MAX;
                    ensure!(left > 0, "it sent an empty piece");
                    ensure!(
                        left == PIECE_BYTES_MAX || header & LAST != 0,
                        "it cut a message into small pieces"
                    );
                    Reading::Piece { header, left }
                }
                Reading::Piece { header, left } => {
                    let run;
                    (run, bytes) = bytes.split_at(left.min(bytes.len()));
                    let ends_message = run.len() == left && header & LAST != 0;
                    let message = &mut self.lanes[usize::from(header & BULK != 0)];
                    if ends_message && message.is_empty() {
                        deliver(run)?;
                    } else {
                        let length = message.len() + run.len();
                        let length_max = self.message_bytes_max;
                        ensure!(length <= length_max, "it sent a message of over {length_max} bytes");
                        message.extend_from_slice(run);
                        if ends_message {
                            deliver(&mem::take(message))?;
                        }
                    }
                    match left - run.len() {
                        0 => Reading::Header,
                        left => Reading::Piece { header, left },
                    }
                }
            };
        }
        Ok(())
    }
}
