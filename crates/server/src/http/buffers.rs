//! Rule `clients.memory`. The HTTP library does not say what it holds, so a connection is charged the most that the library
//! could have made of the bytes that it has been given.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::HEAD_BYTES_MAX;
use crate::Connection;
use crate::table::MemoryCharge;
use crate::transport::Socket;

/// A buffer grows by doubling, may keep the rest of one message ahead of the next, and never shrinks.
const BUFFER_BYTES_A_BYTE: usize = 4;
const BUFFER_BYTES_MAX: usize = 3 * HEAD_BYTES_MAX;

/// In HTTP/2 one byte can stand for a whole field. An unfinished head can be a thousand of those.
const HEAD_BYTES_A_BYTE: usize = 512;
const UNFINISHED_HEAD_BYTES_MAX: usize = 5 * HEAD_BYTES_MAX;

/// What any HTTP/2 connection holds more than a WebSocket does: the pages of its buffers that are in use, and its tables.
const HTTP2_BYTES: usize = 16 << 10;

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

/// The socket under the HTTP library.
pub(super) struct BeneathHttp {
    pub(super) socket: Socket,
    /// `None` for HTTP/1.1.
    frames: Option<Frames>,
    /// What has been read since the last write.
    run_bytes: usize,
    /// The longest of those runs, or in HTTP/2 the largest head, if that is more.
    longest_bytes: usize,
    charge: MemoryCharge,
}

/// Follows the frames of HTTP/2, only to know how much of an unfinished head the library has.
#[derive(Default)]
struct Frames {
    header: [u8; FRAME_HEADER_BYTES],
    header_bytes: usize,
    /// What is left of the preface, or of a frame's payload.
    rest_bytes: usize,
    head_bytes: usize,
}

impl BeneathHttp {
    pub(super) fn http1(connection: &Rc<Connection>, socket: Socket) -> Self {
        Self {
            socket,
            frames: None,
            run_bytes: 0,
            longest_bytes: 0,
            charge: MemoryCharge::new(connection, 0),
        }
    }

    pub(super) fn http2(connection: &Rc<Connection>, socket: Socket) -> Self {
        let frames = Frames { rest_bytes: PREFACE_BYTES, ..Frames::default() };
        Self { frames: Some(frames), ..Self::http1(connection, socket) }
    }

    fn count(&mut self, bytes: &[u8]) {
        self.run_bytes = self.run_bytes.saturating_add(bytes.len());
        let largest_head = self.frames.as_mut().map_or(0, |frames| frames.follow(bytes));
        self.longest_bytes = self.longest_bytes.max(self.run_bytes).max(largest_head).min(BUFFER_BYTES_MAX);
        let http2 = self.frames.as_ref().map_or(0, |frames| {
            HTTP2_BYTES + UNFINISHED_HEAD_BYTES_MAX.min(frames.head_bytes.saturating_mul(HEAD_BYTES_A_BYTE))
        });
        self.charge.set(BUFFER_BYTES_MAX.min(self.longest_bytes * BUFFER_BYTES_A_BYTE) + http2);
    }
}

impl Frames {
    /// Returns the size of the largest head that the bytes have added to.
    fn follow(&mut self, mut bytes: &[u8]) -> usize {
        let mut largest = 0;
        while !bytes.is_empty() {
            let taken = if self.rest_bytes > 0 {
                let taken = self.rest_bytes.min(bytes.len());
                self.rest_bytes -= taken;
                self.head_bytes += if self.is_in_head() { taken } else { 0 };
                taken
            } else {
                self.header[self.header_bytes] = bytes[0];
                self.header_bytes = (self.header_bytes + 1) % FRAME_HEADER_BYTES;
                if let (0, [high, middle, low, ..]) = (self.header_bytes, self.header) {
                    self.rest_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                }
                1
            };
            (bytes, largest) = (&bytes[taken..], largest.max(self.head_bytes));
            if self.header_bytes + self.rest_bytes == 0
                && self.is_in_head()
                && self.header[4] & END_HEADERS != 0
            {
                self.head_bytes = 0;
            }
        }
        largest
    }

    fn is_in_head(&self) -> bool {
        matches!(self.header[3], HEADERS | CONTINUATION)
    }
}

impl AsyncRead for BeneathHttp {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.count(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BeneathHttp {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.run_bytes = 0;
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, bytes: usize) -> Vec<u8> {
        [&(bytes as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], &vec![HEADERS; bytes]].concat()
    }

    #[test]
    fn only_a_head_that_is_unfinished_counts_however_the_bytes_are_cut() {
        let whole = [frame(HEADERS, 0, 40), frame(CONTINUATION, END_HEADERS, 0), frame(0, 1, 300)].concat();
        let unfinished = [frame(HEADERS, 0, 70), frame(CONTINUATION, END_HEADERS, 31)].concat();
        for step in [1, 5, 9, 1000] {
            let mut frames = Frames::default();
            let mut after = |bytes: &[u8]| {
                bytes.chunks(step).for_each(|piece| _ = frames.follow(piece));
                frames.head_bytes
            };

            assert_eq!(after(&whole.repeat(3)), 0);
            assert_eq!(after(&[&whole, &unfinished[..unfinished.len() - 1]].concat()), 100);
            assert_eq!(after(&[0]), 0);
        }
    }
}
