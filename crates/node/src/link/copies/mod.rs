//! Rule `links.copies`. On a long link, what is written to TCP also leaves in datagrams, and the reader takes each byte from
//! whichever brings it first. So a lost packet holds nothing up for a round trip, and neither does a cold window.
//!
//! This lies beneath TLS, and TCP still carries everything. So nothing here is sent again, and any of it may fail.
//! A datagram is a keyed hash of its rest, a byte that says whether the sender hears this node, an offset in the stream as a
//! little-endian `u64`, and the bytes from there. journal/copies-in-datagrams.md has the other designs.

mod merger;
mod path;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::net::UdpSocket;
use socket2::{Domain, Socket, Type};

use self::merger::Merger;
pub(super) use self::path::{Path, Reading};
use super::stream::Offsets;

/// It fits the least packet that IPv6 allows, so no path cuts it up.
const DATAGRAM_BYTES_MAX: usize = 1_232;
const HEAD_BYTES: usize = blake3::OUT_LEN + 1 + size_of::<u64>();

/// These bound what copies cost the thread that votes, whatever a peer or a forger of addresses sends.
const SENT_A_SECOND_MAX: u32 = 2_000;
const READ_A_SECOND_MAX: u32 = 2 * SENT_A_SECOND_MAX;
const READ_A_TURN_MAX: usize = 64;

/// A node that has sent nothing for this long sends an empty datagram with its next write, or in answer to one.
const GREETING_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than an idle round.
const HEARD_FOR: Duration = Duration::from_secs(5);
/// No copies are sent for this long after a piece of a snapshot, which should have the link's room.
const BULK_PAUSE: Duration = Duration::from_secs(1);

/// One end's keys, for what it sends and for what it receives.
type Keys = [[u8; blake3::KEY_LEN]; 2];

pub(super) struct Copies {
    /// It has the connection's own addresses and ports. So the kernel turns strangers away, and no address need be agreed.
    pub(super) socket: UdpSocket,
    pub(super) is_readable: bool,
    pub(super) path: Path,
    keys: Keys,
    /// How much has been written to TCP.
    written: u64,
    merger: Merger,
    sent: Allowance,
    read: Allowance,
    greet_at: Instant,
    /// Until when this node counts as hearing the peer, and the peer as hearing it. Behind a firewall neither ever does.
    hears_until: Instant,
    is_heard_until: Instant,
    bulk_until: Instant,
}

#[derive(Default)]
pub(super) struct Counts {
    pub(super) sent_bytes: u64,
    /// Those that were read from a datagram before TCP brought them.
    pub(super) early_bytes: u64,
}

/// So many in each second.
struct Allowance {
    left: u32,
    renews_at: Instant,
}

impl Copies {
    /// `None` if the link is short.
    pub(super) fn beside(
        tcp: &TcpStream,
        tls: &rustls::Connection,
        offsets: Offsets,
        now: Instant,
    ) -> Result<Option<Self>> {
        let Some(path) = Path::if_long(now, Reading::of(tcp)?) else { return Ok(None) };
        Ok(Some(Self::open((tcp.local_addr()?, tcp.peer_addr()?), keys_of(tls)?, offsets, path, now)?))
    }

    fn open(
        (local, remote): (SocketAddr, SocketAddr),
        keys: Keys,
        offsets: Offsets,
        path: Path,
        now: Instant,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM.nonblocking(), None)?;
        // All accepted connections have the one peer port.
        socket.set_reuse_address(true)?;
        socket.bind(&local.into())?;
        socket.connect(&remote.into())?;
        Ok(Self {
            socket: UdpSocket::from_std(socket.into()),
            is_readable: true,
            path,
            keys,
            written: offsets.written,
            merger: Merger::new(offsets.read),
            sent: Allowance { left: 0, renews_at: now },
            read: Allowance { left: 0, renews_at: now },
            greet_at: now,
            hears_until: now,
            is_heard_until: now,
            bulk_until: now,
        })
    }

    pub(super) fn note_bulk(&mut self, now: Instant) {
        self.bulk_until = now + BULK_PAUSE;
    }

    /// To be called with all that TCP takes, in order.
    pub(super) fn written(&mut self, now: Instant, bytes: &[u8], counts: &mut Counts) {
        let mut offset = self.written;
        self.written += bytes.len() as u64;
        if now < self.is_heard_until && now >= self.bulk_until && self.path.has_room(now) {
            for piece in bytes.chunks(DATAGRAM_BYTES_MAX - HEAD_BYTES) {
                if !(self.sent.take(now, SENT_A_SECOND_MAX) && self.send(now, offset, piece)) {
                    break;
                }
                offset += piece.len() as u64;
                counts.sent_bytes += piece.len() as u64;
            }
        }
        self.greet_if_due(now);
    }

    /// When there will be datagrams to read, as far as is known.
    pub(super) fn read_at(&self, now: Instant) -> Option<Instant> {
        self.is_readable.then_some(if self.read.left > 0 { now } else { self.read.renews_at })
    }

    /// Takes what TCP has just brought, and some datagrams. `stream` gets the bytes that are now next.
    pub(super) fn merge(&mut self, now: Instant, carried: &[u8], stream: &mut Vec<u8>, counts: &mut Counts) {
        let mut datagram = [0; DATAGRAM_BYTES_MAX];
        for _ in 0..READ_A_TURN_MAX {
            if !(self.is_readable && self.read.take(now, READ_A_SECOND_MAX)) {
                break;
            }
            match self.socket.recv(&mut datagram) {
                Ok(length) => _ = self.receive(now, &datagram[..length]),
                // Any other error is the network's word that an earlier datagram did not arrive.
                Err(error) => self.is_readable = error.kind() != ErrorKind::WouldBlock,
            }
        }
        counts.early_bytes += self.merger.merge(carried, stream) as u64;
    }

    fn receive(&mut self, now: Instant, datagram: &[u8]) -> Option<()> {
        let (hash, rest) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let (&is_heard, after) = rest.split_first()?;
        let (offset, bytes) = after.split_first_chunk()?;
        (blake3::keyed_hash(&self.keys[1], rest) == *hash).then_some(())?;
        // What this node last sent said that it heard nothing.
        if now >= self.hears_until {
            self.greet_at = now;
        }
        self.hears_until = now + HEARD_FOR;
        if is_heard == 1 {
            self.is_heard_until = now + HEARD_FOR;
        }
        self.merger.hold(u64::from_le_bytes(*offset), bytes);
        self.greet_if_due(now);
        Some(())
    }

    fn greet_if_due(&mut self, now: Instant) {
        if now >= self.greet_at {
            self.send(now, 0, &[]);
        }
    }

    /// Returns whether the kernel took it.
    fn send(&mut self, now: Instant, offset: u64, bytes: &[u8]) -> bool {
        self.greet_at = now + GREETING_INTERVAL;
        let mut datagram = [0; DATAGRAM_BYTES_MAX];
        let datagram = &mut datagram[..HEAD_BYTES + bytes.len()];
        let (hash, rest) = datagram.split_at_mut(blake3::OUT_LEN);
        rest[0] = u8::from(now < self.hears_until);
        let (place, piece) = rest[1..].split_at_mut(size_of::<u64>());
        place.copy_from_slice(&offset.to_le_bytes());
        piece.copy_from_slice(bytes);
        hash.copy_from_slice(blake3::keyed_hash(&self.keys[0], rest).as_bytes());
        self.socket.send(datagram).is_ok()
    }
}

/// Each direction has a key of its own, so that no datagram can be sent back to its sender.
fn keys_of(tls: &rustls::Connection) -> Result<Keys> {
    let key = |of: &[u8]| tls.export_keying_material([0; blake3::KEY_LEN], b"EXPORTER-tess-copies", Some(of));
    let (callers, answerers) = (key(b"caller")?, key(b"answerer")?);
    Ok(if matches!(tls, rustls::Connection::Client(_)) { [callers, answerers] } else { [answerers, callers] })
}

impl Allowance {
    fn take(&mut self, now: Instant, a_second: u32) -> bool {
        if now >= self.renews_at {
            (self.left, self.renews_at) = (a_second, now + Duration::from_secs(1));
        }
        self.left.checked_sub(1).map(|left| self.left = left).is_some()
    }
}
