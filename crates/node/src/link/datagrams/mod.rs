//! **`links.datagrams`.** On a long link, a round's messages go as UDP datagrams with parity. TCP takes a round trip to repair a lost
//! packet, and holds up everything behind it meanwhile. Nothing is sent again here, since replicas recover from any loss.
//!
//! The datagrams belong to one TCP connection. They go between the same two addresses and ports, so there is nothing to configure, and no
//! socket that strangers can reach. Their keys are exported from its TLS session. See journal/datagrams.md.
//!
//! A datagram is its number, as a little-endian `u64`, and then a [`Body`] that is sealed with ChaCha20-Poly1305 under that number.
//!
//! Where a link within a subnet has a round trip of 50 ms or more, batches, blocks, votes and shares go as
//! datagrams. For every 16 there is one more, which repairs a loss. Each counts against `peers.budget`.
//!
//! A link is probed five times a second while it has such messages, and uses TCP while no answer comes. It
//! also uses TCP for 2 to 64 s after it has lost a twentieth of its datagrams, been half a second late, or
//! been offered over 2.5 MB a second. It never uses datagrams that are much slower than its TCP connection.

mod breaker;
mod parcels;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};
use tess_protocol::{decode, encode};

use self::breaker::{Breaker, Probe, Report};
use self::parcels::{Assembler, Chunk, PARCEL_BYTES_MAX};
use super::Counters;

const KEYS_LABEL: &[u8] = b"EXPORTER-tess-datagrams";
/// A parcel leaves and arrives in one burst. The kernel lowers this to `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 2 * PARCEL_BYTES_MAX;
const DATAGRAM_BYTES_MAX: usize = 1_232;
/// Less the number, the kind, the probe and the seal.
const PROBE_PADDING_BYTES: usize = DATAGRAM_BYTES_MAX - (8 + 1 + 8 + 16);
/// Anyone can forge a source address, so the peer cannot be charged for what its key does not open. After so many, the socket is closed.
const FORGERIES_MAX: u32 = 64;

#[derive(BorshSerialize, BorshDeserialize)]
enum Body {
    Chunk(Chunk),
    /// It is as long as any datagram, so that a path which drops only long ones does not seem open.
    Probe(Probe, Box<[u8; PROBE_PADDING_BYTES]>),
    Report(Report),
}

enum Outgoing {
    Message(Bytes),
    Whole(Body),
}

/// What one read has found.
pub(super) enum Received {
    /// None, or one that is not the peer's.
    Nothing,
    /// A datagram of the peer's, and the parcel that it has completed, if any.
    Genuine(Option<Vec<u8>>),
}

pub(super) struct Datagrams {
    socket: UdpSocket,
    sealing_key: LessSafeKey,
    opening_key: LessSafeKey,
    sent: u64,
    received: u64,
    forgeries: u32,
    breaker: Breaker,
    assembler: Assembler,
    /// With when each is due, which is later than now only on an emulated network.
    outgoing: VecDeque<(Instant, Outgoing)>,
    pub(super) is_readable: bool,
}

impl Datagrams {
    /// Fails if another program has that UDP port.
    pub(super) fn beside(stream: &TcpStream, tls: &rustls::Connection) -> Result<Self> {
        let local = stream.local_addr()?;
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        // All accepted links have the same port. The kernel tells their datagrams apart by the other end.
        socket.set_reuse_address(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&local.into())?;
        socket.connect(&stream.peer_addr()?.into())?;

        let is_dialler = matches!(tls, rustls::Connection::Client(_));
        let key = |is_diallers: bool| -> Result<_> {
            let bytes = tls.export_keying_material([0; 32], KEYS_LABEL, Some(&[is_diallers.into()]))?;
            Ok(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &bytes)?))
        };
        Ok(Self {
            socket: UdpSocket::from_std(socket.into()),
            sealing_key: key(is_dialler)?,
            opening_key: key(!is_dialler)?,
            sent: 0,
            received: 0,
            forgeries: 0,
            breaker: Breaker::new(Instant::now()),
            assembler: Assembler::default(),
            outgoing: VecDeque::new(),
            is_readable: true,
        })
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    pub(super) fn is_in_use(&self, now: Instant) -> bool {
        self.breaker.is_usable(now)
    }

    pub(super) fn is_abused(&self) -> bool {
        self.forgeries >= FORGERIES_MAX
    }

    /// Queues a message to leave after `delay`. Returns false if it must go by TCP.
    pub(super) fn offer(&mut self, now: Instant, delay: Duration, message: &Bytes) -> bool {
        if let Some(probe) = self.breaker.take_probe(now) {
            self.outgoing.push_back((now + delay, Outgoing::Whole(Body::Probe(probe, Box::new([0; _])))));
        }
        let is_taken = self.breaker.admit(now, message.len());
        self.outgoing.extend(is_taken.then(|| (now + delay, Outgoing::Message(message.clone()))));
        is_taken
    }

    pub(super) fn next_due(&self) -> Option<Instant> {
        self.outgoing.front().map(|(due, _)| *due)
    }

    /// Sends all that is due.
    pub(super) fn write(&mut self, now: Instant, counters: &mut Counters) {
        let mut parcel = Vec::new();
        while let Some((_, outgoing)) = self.outgoing.pop_front_if(|(due, _)| *due <= now) {
            match outgoing {
                Outgoing::Whole(body) => self.send(&body, counters),
                Outgoing::Message(message) => {
                    if parcel.len() + size_of::<u32>() + message.len() > PARCEL_BYTES_MAX {
                        self.send_parcel(&std::mem::take(&mut parcel), counters);
                    }
                    parcel.extend((message.len() as u32).to_le_bytes());
                    parcel.extend_from_slice(&message);
                    counters.sent_messages += 1;
                }
            }
        }
        self.send_parcel(&parcel, counters);
    }

    /// Its chunks have consecutive numbers, and the first is the parcel's.
    fn send_parcel(&mut self, parcel: &[u8], counters: &mut Counters) {
        parcels::cut(parcel).for_each(|chunk| self.send(&Body::Chunk(chunk), counters));
    }

    fn send(&mut self, body: &Body, counters: &mut Counters) {
        let mut datagram = encode(&(self.sent, body));
        let tag = self.sealing_key.seal_in_place_separate_tag(
            nonce(self.sent),
            Aad::empty(),
            &mut datagram[size_of::<u64>()..],
        );
        datagram.extend_from_slice(tag.expect("a datagram is short enough to seal").as_ref());
        self.sent += 1;
        counters.sent_datagrams += 1;
        counters.sent_bytes += datagram.len() as u64;
        // A failure is a loss like any other, and the peer's reports will show it.
        _ = self.socket.send(&datagram);
    }

    /// Reads one datagram. `delay` is what the emulator adds to an answer, or `None` if it has cut the link. Fails if the peer has sent nonsense.
    pub(super) fn read(
        &mut self,
        now: Instant,
        delay: Option<Duration>,
        stream: BorrowedFd,
    ) -> Result<Received> {
        let mut buffer = [0; DATAGRAM_BYTES_MAX];
        let datagram = match self.socket.recv(&mut buffer) {
            Ok(length) => &mut buffer[..length],
            // Any other error is the news that some datagram could not be delivered.
            Err(error) => {
                self.is_readable = error.kind() != ErrorKind::WouldBlock;
                return Ok(Received::Nothing);
            }
        };
        let opened = datagram.split_first_chunk_mut().and_then(|(number, sealed)| {
            let number = u64::from_le_bytes(*number);
            Some((number, self.opening_key.open_in_place(nonce(number), Aad::empty(), sealed).ok()?))
        });
        let Some((number, body)) = opened else {
            self.forgeries += 1;
            return Ok(Received::Nothing);
        };
        let Some(delay) = delay else { return Ok(Received::Nothing) };
        self.received += 1;
        match decode(body)? {
            Body::Chunk(chunk) => {
                let parcel = number.checked_sub(chunk.index.into()).context("it misnumbered a datagram")?;
                return Ok(Received::Genuine(self.assembler.add(parcel, chunk)?));
            }
            Body::Probe(probe, _) => {
                let report = Report { probe, sent: number.saturating_add(1), received: self.received };
                self.outgoing.push_back((now + delay, Outgoing::Whole(Body::Report(report))));
            }
            Body::Report(report) => {
                self.breaker.receive(now, report, round_trip_of(stream).map(|it| it + 2 * delay))
            }
        }
        Ok(Received::Genuine(None))
    }
}

/// The kernel's estimate for a TCP socket.
#[allow(unsafe_code, reason = "no library that we use wraps this option")]
fn round_trip_of(stream: BorrowedFd) -> Option<Duration> {
    // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
    let (result, info) = unsafe {
        let (mut info, mut length): (libc::tcp_info, _) =
            (std::mem::zeroed(), size_of::<libc::tcp_info>() as _);
        let option = (&raw mut info).cast();
        (libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, option, &mut length), info)
    };
    (result == 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

/// The messages of a parcel. Each follows its length, which is a little-endian `u32`.
pub(super) fn messages_of(mut parcel: &[u8]) -> impl Iterator<Item = Result<&[u8]>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut parcel)).filter(|rest| !rest.is_empty())?;
        let split = rest
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize));
        Some(split.context("it cut a message short").map(|(message, rest)| {
            parcel = rest;
            message
        }))
    })
}

/// A key seals each number once.
fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
