//! Rule `peers.budget`, beneath TLS.
//!
//! The TLS library goes on reading for as long as what it finds holds no data, as session tickets, key updates and empty
//! records do not. No budget above it sees that work. An honest peer sends next to none of it, so a link that has been sent
//! more than a handshake's worth fails.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// How many bytes of whole records may have held no data. A handshake takes a third of this, and its price covers the rest.
const OVERHEAD_BYTES_MAX: usize = 2 << 10;

/// A record adds 22 bytes to its data. One more pays for the update of a key, which comes after millions of records.
const RECORD_ALLOWANCE_BYTES: usize = 23;

/// A handshake takes about three reads. Each further one would wake the thread, and nobody can be charged for it yet.
const HANDSHAKE_READS_MAX: u32 = 32;

/// A private connection to a known peer. Reading fails with [`io::ErrorKind::InvalidData`] if TLS is misused on it.
pub struct Stream {
    tls: TlsStream<MeteredSocket>,
    /// How much of the current record's data has not been consumed.
    unconsumed: usize,
}

/// The socket beneath TLS.
pub(super) struct MeteredSocket {
    socket: TcpStream,
    meter: RecordMeter,
    offsets: Offsets,
}

/// How many bytes of TLS have passed each way, from the handshake's first.
#[derive(Clone, Copy, Default)]
pub(super) struct Offsets {
    pub(super) read: u64,
    pub(super) written: u64,
}

/// Follows the lengths of the records that TLS is given, which are in the clear.
pub(super) struct RecordMeter {
    /// The header of the unfinished record, and how many of that record's bytes have been read.
    header: [u8; 5],
    record_bytes: usize,
    /// The bytes of whole records, less the data that has been consumed and its allowance. It is judged only when TLS has no
    /// data left to give.
    overhead_bytes: usize,
    /// `None` once the handshake is over.
    handshake_reads: Option<u32>,
}

impl Stream {
    pub(super) fn new(mut tls: TlsStream<MeteredSocket>) -> Self {
        tls.get_mut().0.meter.handshake_reads = None;
        Self { tls, unconsumed: 0 }
    }

    /// Takes the connection out of its runtime. TLS may hold data already.
    pub(super) fn into_parts(
        self,
    ) -> io::Result<(std::net::TcpStream, rustls::Connection, RecordMeter, Offsets)> {
        let (MeteredSocket { socket, meter, offsets }, tls) = match self.tls {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        Ok((socket.into_std()?, tls, meter, offsets))
    }
}

impl MeteredSocket {
    pub(super) fn new(socket: TcpStream) -> Self {
        let meter =
            RecordMeter { header: [0; 5], record_bytes: 0, overhead_bytes: 0, handshake_reads: Some(0) };
        Self { socket, meter, offsets: Offsets::default() }
    }
}

impl RecordMeter {
    /// So many bytes of a record's data have been consumed.
    pub(super) fn consumed(&mut self, bytes: usize, ends_record: bool) {
        let allowance = if ends_record { RECORD_ALLOWANCE_BYTES } else { 0 };
        self.overhead_bytes = self.overhead_bytes.saturating_sub(bytes + allowance);
    }

    pub(super) fn check(&self) -> io::Result<()> {
        let fault = if self.overhead_bytes > OVERHEAD_BYTES_MAX {
            "it sent TLS records that hold no data"
        } else if self.handshake_reads > Some(HANDSHAKE_READS_MAX) {
            "it sent its handshake in small pieces"
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidData, fault))
    }

    pub(super) fn count(&mut self, mut bytes: &[u8]) {
        self.handshake_reads = self.handshake_reads.map(|reads| reads + 1);
        while let Some(&byte) = bytes.first() {
            let taken = match self.header.get_mut(self.record_bytes) {
                Some(place) => {
                    *place = byte;
                    1
                }
                None => bytes.len().min(self.record_length() - self.record_bytes),
            };
            (bytes, self.record_bytes) = (&bytes[taken..], self.record_bytes + taken);
            if self.record_bytes == self.record_length() {
                self.overhead_bytes += std::mem::take(&mut self.record_bytes);
            }
        }
    }

    /// Until the header is whole, this is some length that has not been reached.
    fn record_length(&self) -> usize {
        self.header.len() + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]))
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.meter.check()?;
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.meter.count(&buffer.filled()[before..]);
        self.offsets.read += (buffer.filled().len() - before) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncBufRead for Stream {
    /// Gives the data of one record.
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        this.unconsumed = ready!(Pin::new(&mut this.tls).poll_fill_buf(cx))?.len();
        if this.unconsumed == 0 {
            // A peer must not get away with its last record by saying goodbye straight after it.
            return Poll::Ready(this.tls.get_ref().0.meter.check().map(|()| &[][..]));
        }
        Pin::new(&mut this.tls).poll_fill_buf(cx)
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.unconsumed -= bytes;
        let ends_record = bytes > 0 && self.unconsumed == 0;
        self.tls.get_mut().0.meter.consumed(bytes, ends_record);
        Pin::new(&mut self.tls).consume(bytes);
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let data = ready!(self.as_mut().poll_fill_buf(cx))?;
        let length = data.len().min(buffer.remaining());
        buffer.put_slice(&data[..length]);
        self.consume(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(cx, parts))?;
        self.offsets.written += written as u64;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tls).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tls).poll_shutdown(cx)
    }
}
