//! One established connection to a peer, which the replica's thread reads and writes without ever blocking.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use tess_protocol::limits::{FRAME_BYTES_MAX, PARCEL_BYTES_MAX};
use tess_protocol::{NodeId, decode};
use tess_replica::{Input, LinkWork};

use super::datagrams::{Datagrams, Received, messages_of};
use super::frames::{FrameDecoder, FrameEncoder};
use super::send_queue::SendQueue;
use super::stream::{RecordMeter, Stream};
use super::{Common, earliest};
use crate::shell::ScheduledCore;

/// The kernel gives a link up when data or a probe goes unacknowledged for this long. Heartbeats of our own
/// would wake both ends of every idle link.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(4);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// How long a link may be quiet before the kernel probes it.
const NEIGHBOUR_QUIET_MAX: Duration = Duration::from_secs(2);
const FOREIGN_QUIET_MAX: Duration = Duration::from_secs(30);

/// The largest thing that a node of another subnet has to send is one certified slice. There are many such nodes, and
/// each can make this one hold two unfinished messages.
const STREAM_MESSAGE_BYTES_MAX: usize = PARCEL_BYTES_MAX + 1024;

/// What the kernel holds is beyond the reach of priorities, so let it hold little.
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// How long a replaced connection is still read, for what was already on its way.
const LINGER: Duration = Duration::from_secs(2);

/// A peer that is over its budget is read at most this often, since each wake-up costs as much as several messages.
const PAUSE_MIN: Duration = Duration::from_millis(5);

/// A connection is closed once its peer has been over its budget for this long without a break. Otherwise the sockets'
/// buffers could hold half a minute of small messages, and all that the peer sent later would wait behind them.
const HELD_BACK_MAX: Duration = Duration::from_secs(2);
const BREAK_MIN: Duration = Duration::from_millis(100);

/// Rule `peers.budget`. The price of a message covers fewer reads than this, each of a socket or of a TLS record. Further ones are
/// charged for, or a peer could send messages that it never finishes, or send them a byte at a time.
const READS_MAX: u32 = 16;

/// One turn reads as many bytes of datagrams as of a stream.
const DATAGRAMS_A_TURN: usize = 64;

pub(super) struct Connection {
    peer: NodeId,
    socket: TcpStream,
    tls: rustls::Connection,
    meter: RecordMeter,
    /// Only links within a subnet have them.
    pub(super) datagrams: Option<Datagrams>,
    encoder: FrameEncoder,
    decoder: FrameDecoder,
    /// Readiness is edge-triggered, so these stay true until the socket has shown otherwise.
    is_readable: bool,
    is_writable: bool,
    has_hung_up: bool,
    /// Since the last whole message.
    reads: u32,
    /// The last unbroken time for which the peer was not read. Its end may lie ahead.
    held_back: Range<Instant>,
    /// Nothing is written before this time.
    write_at: Instant,
    /// When it is closed, if another has replaced it.
    closes_at: Option<Instant>,
}

impl Connection {
    pub(super) fn new(stream: Stream, peer: NodeId, is_neighbour: bool) -> io::Result<Self> {
        let ((socket, tls, meter), now) = (stream.into_parts()?, Instant::now());
        let (quiet_max, message_bytes_max) = match is_neighbour {
            true => (NEIGHBOUR_QUIET_MAX, FRAME_BYTES_MAX),
            false => (FOREIGN_QUIET_MAX, STREAM_MESSAGE_BYTES_MAX),
        };
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(quiet_max).with_interval(PROBE_INTERVAL))?;
        options.set_tcp_user_timeout(Some(SILENCE_MAX))?;
        options.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        let datagrams = is_neighbour.then(|| Datagrams::beside(&socket, &tls)).and_then(|opened| {
            opened.inspect_err(|error| tracing::debug!(%peer, %error, "a link has no datagrams")).ok()
        });
        Ok(Self {
            peer,
            datagrams,
            socket: TcpStream::from_std(socket),
            tls,
            meter,
            encoder: FrameEncoder::default(),
            decoder: FrameDecoder::new(message_bytes_max),
            is_readable: true,
            is_writable: true,
            has_hung_up: false,
            reads: 0,
            held_back: now..now,
            write_at: now,
            closes_at: None,
        })
    }

    /// It is neither read nor written before `opens_at`.
    pub(super) fn register(
        &mut self,
        registry: &Registry,
        [token, token_of_datagrams]: [Token; 2],
        opens_at: Instant,
    ) -> io::Result<()> {
        (self.held_back, self.write_at) = (opens_at..opens_at, opens_at);
        self.datagrams.iter_mut().try_for_each(|it| it.register(registry, token_of_datagrams))?;
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub(super) fn note_ready(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.has_hung_up;
        self.is_writable |= event.is_writable();
    }

    /// Says goodbye after what TLS holds, and writes nothing more.
    pub(super) fn retire(&mut self, now: Instant) {
        self.closes_at = Some(now + LINGER);
        self.encoder = FrameEncoder::default();
        self.tls.send_close_notify();
    }

    /// When [`Self::run`] next has something to do, even if the socket says nothing.
    pub(super) fn deadline(&self, queue: &SendQueue) -> Option<Instant> {
        let write = match self.tls.wants_write() || self.encoder.is_midway() {
            true => Some(self.write_at),
            false => queue.next_due().filter(|_| self.closes_at.is_none()).map(|due| due.max(self.write_at)),
        };
        let read = (self.is_readable || self.has_datagrams_to_read()).then_some(self.held_back.end);
        let datagrams = self.datagrams.as_ref().and_then(Datagrams::next_due);
        earliest([write.filter(|_| self.is_writable), datagrams, read, self.closes_at])
    }

    fn has_datagrams_to_read(&self) -> bool {
        self.datagrams.as_ref().is_some_and(|it| it.is_readable)
    }

    /// Makes at most one write and one read, so that no socket starves the others. Returns whether it is still open.
    ///
    /// Fails with an [`io::Error`] if the link broke or TLS was misused, and with any other if a message was bad.
    pub(super) fn run(
        &mut self,
        now: Instant,
        queue: &mut SendQueue,
        common: &mut Common,
        core: &mut ScheduledCore,
    ) -> Result<bool> {
        let written = self.write(now, queue, common);
        self.datagrams.iter_mut().for_each(|it| it.write(now, &mut common.counters));
        if (self.is_readable || self.has_datagrams_to_read()) && now >= self.held_back.end {
            if self.held_back.end - self.held_back.start > HELD_BACK_MAX {
                return Err(io::Error::other("the peer is far over its budget").into());
            }
            if self.is_readable && !self.read(common, core)? {
                return Ok(false);
            }
            self.read_datagrams(now, common, core)?;
            self.hold_back(now, core.wait_for(self.peer));
        }
        written?;
        Ok(self.closes_at.is_none_or(|at| now < at))
    }

    /// Meanwhile the peer is held back by its own socket.
    fn hold_back(&mut self, now: Instant, wait: Duration) {
        if !wait.is_zero() {
            let start = if now - self.held_back.end > BREAK_MIN { now } else { self.held_back.start };
            self.held_back = start..now + wait.max(PAUSE_MIN);
        }
    }

    fn read(&mut self, common: &mut Common, core: &mut ScheduledCore) -> Result<bool> {
        let length = match self.socket.read(&mut common.read_buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            read => Some(read?),
        };
        self.is_readable =
            length.is_some_and(|length| length == common.read_buffer.len() || self.has_hung_up);
        let mut bytes = &common.read_buffer[..length.unwrap_or(0)];
        let is_heard = common.emulator.delay_to(self.peer).is_some();
        // A read counts even if it brings only a part of a record. The first record is then not counted again.
        let mut is_counted = length.is_some();
        if is_counted {
            count_read(&mut self.reads, self.peer, core);
        }
        loop {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                // A peer must not get away with its last record by saying goodbye straight after it.
                Ok([]) => return Ok(self.meter.check().map(|()| false)?),
                Ok(record) => {
                    if !std::mem::take(&mut is_counted) {
                        count_read(&mut self.reads, self.peer, core);
                    }
                    self.decoder.feed(record, |message| {
                        self.reads = 0;
                        if is_heard {
                            common.counters.received_messages += 1;
                            core.feed(Input::Peer(self.peer, decode(message)?));
                        }
                        Ok(())
                    })?;
                    let length = record.len();
                    reader.consume(length);
                    self.meter.consumed(length, true);
                    common.counters.received_bytes += length as u64;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.meter.check()?;
                    if bytes.is_empty() {
                        return Ok(length != Some(0));
                    }
                    let (before, taken) = (bytes, self.tls.read_tls(&mut bytes)?);
                    self.meter.count(&before[..taken]);
                    let processed = self.tls.process_new_packets();
                    processed.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn read_datagrams(&mut self, now: Instant, common: &mut Common, core: &mut ScheduledCore) -> Result<()> {
        for _ in 0..DATAGRAMS_A_TURN {
            let Some(datagrams) = self.datagrams.as_mut().filter(|it| it.is_readable) else { break };
            let Received::Genuine(parcel) =
                datagrams.read(now, common.emulator.delay_to(self.peer), self.socket.as_fd())?
            else {
                continue;
            };
            count_read(&mut self.reads, self.peer, core);
            for message in messages_of(parcel.as_deref().unwrap_or_default()) {
                let message = message?;
                self.reads = 0;
                common.counters.received_messages += 1;
                common.counters.received_bytes += message.len() as u64;
                core.feed(Input::Peer(self.peer, decode(message)?));
            }
        }
        self.datagrams.take_if(|it| it.is_abused());
        Ok(())
    }

    /// Sends all that is due in one write, up to the size of one.
    fn write(&mut self, now: Instant, queue: &mut SendQueue, common: &mut Common) -> io::Result<()> {
        if !self.is_writable || now < self.write_at {
            return Ok(());
        }
        let is_due = self.encoder.is_midway() || queue.next_due().is_some_and(|due| due <= now);
        if is_due && self.closes_at.is_none() && !self.tls.wants_write() {
            let Common { write_buffer, counters, emulator, .. } = common;
            counters.dropped_messages += queue.expire(now);
            counters.sent_messages += self.encoder.next_write(queue, now, write_buffer) as u64;
            counters.sent_bytes += write_buffer.len() as u64;
            counters.writes += u64::from(!write_buffer.is_empty());
            self.tls.writer().write_all(write_buffer)?;
            self.write_at = emulator.reserve(write_buffer.len()).unwrap_or(now);
        }
        while self.write_at <= now && self.tls.wants_write() {
            match self.tls.write_tls(&mut Sender(&self.socket)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_writable = false;
                    return Ok(());
                }
                written => _ = written?,
            }
            if self.closes_at.is_some() && !self.tls.wants_write() {
                self.socket.shutdown(Shutdown::Write)?;
            }
        }
        Ok(())
    }
}

fn count_read(reads: &mut u32, peer: NodeId, core: &mut ScheduledCore) {
    *reads += 1;
    if *reads == READS_MAX {
        core.feed(Input::LinkWork(peer, LinkWork::Reads(std::mem::take(reads))));
    }
}

/// Writes a single record with `send`, which has a shorter way through the kernel than `writev`.
struct Sender<'a>(&'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        if let [record] = parts { self.0.write(record) } else { self.0.write_vectored(parts) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
