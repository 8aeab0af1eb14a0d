//! The bytes on a link. Messages travel in two lanes, urgent and bulk, cut into frames so that the lanes can
//! share one connection. A frame is a little-endian `u16` and then its bytes: bit 15 is the lane, bit 14
//! says that the message ends here, and the rest is the length. Only the last frame of a message may be short.

use std::mem;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};

use super::send_queue::SendQueue;

const BULK: u16 = 1 << 15;
const LAST: u16 = 1 << 14;
const PAYLOAD_BYTES_MAX: usize = LAST as usize - 1;

/// A write is closed once it passes this size.
const WRITE_BYTES: usize = 60 << 10;

/// What is left of the messages that one connection has begun.
#[derive(Default)]
pub(super) struct FrameEncoder {
    urgent: Bytes,
    bulk: Bytes,
}

impl FrameEncoder {
    pub(super) fn is_midway(&self) -> bool {
        !self.urgent.is_empty() || !self.bulk.is_empty()
    }

    /// Whether the next write may have bulk.
    pub(super) fn has_bulk(&self, queue: &SendQueue) -> bool {
        !self.bulk.is_empty() || !queue.bulk.is_empty()
    }

    /// Fills `write`, and returns how many messages end in it. Urgent frames go first, but every write has room for
    /// one of bulk, so that neither lane can stop the other.
    pub(super) fn next_write(&mut self, queue: &mut SendQueue, now: Instant, write: &mut Vec<u8>) -> usize {
        let mut ended = 0;
        write.clear();
        for (flag, rest, lane) in
            [(0, &mut self.urgent, &mut queue.urgent), (BULK, &mut self.bulk, &mut queue.bulk)]
        {
            loop {
                if rest.is_empty() {
                    let Some(message) = lane.pop_due(now) else { break };
                    *rest = message;
                }
                let length = rest.len().min(PAYLOAD_BYTES_MAX);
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
        ended
    }
}

/// Puts messages together again, from bytes that arrive in runs of any length.
pub struct FrameDecoder {
    message_bytes_max: usize,
    state: Reading,
    /// The unfinished message of each lane.
    lanes: [Vec<u8>; 2],
}

#[derive(Clone, Copy)]
enum Reading {
    Header,
    HalfHeader(u8),
    Frame { header: u16, left: usize },
}

impl FrameDecoder {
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
                    let left = usize::from(header) & PAYLOAD_BYTES_MAX;
                    ensure!(left > 0, "it sent an empty frame");
                    ensure!(
                        left == PAYLOAD_BYTES_MAX || header & LAST != 0,
                        "it cut a message into small frames"
                    );
                    Reading::Frame { header, left }
                }
                Reading::Frame { header, left } => {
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
                        left => Reading::Frame { header, left },
                    }
                }
            };
        }
        Ok(())
    }
}
