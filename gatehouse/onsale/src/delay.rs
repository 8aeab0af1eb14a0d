//! A TCP stream that behaves as if its other end were far away.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use proxy_header::{ProxiedAddress, ProxyHeader};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

/// Users' addresses are counted from here, in the half of the loopback network that has room for 8 million.
const FIRST_USER: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);

/// Connects from this user's own address, unless the server is on another machine. Servers share by address, and the
/// kernel is slow to find a port once one address has some 14,000 connections to the same server.
pub async fn connect_as(user: u32, server: SocketAddr) -> io::Result<TcpStream> {
    let socket = if server.is_ipv4() && server.ip().is_loopback() {
        let socket = TcpSocket::new_v4()?;
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(address_of(user))?;
        socket.connect(server).await?
    } else {
        TcpStream::connect(server).await?
    };
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Connects as a balancer would for this user, with a header of the PROXY protocol. A machine has one address for all its users.
async fn connect_for(user: u32, server: SocketAddr) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(server).await?;
    socket.set_nodelay(true)?;
    let (mut header, named) = (Vec::new(), ProxiedAddress::stream(address_of(user), address_of(0)));
    ProxyHeader::with_address(named).encode_v2(&mut header).map_err(io::Error::other)?;
    socket.write_all(&header).await?;
    Ok(socket)
}

fn address_of(user: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_USER.to_bits() + user % 8_000_000), 0).into()
}

/// Holds every byte for half a round trip in each direction, so each handshake above it pays its own round trips.
///
/// Only reading makes held bytes move, in either direction. That suits a client, which always waits for an answer.
pub(crate) struct Delayed {
    socket: TcpStream,
    one_way: Duration,
    outgoing: VecDeque<(Instant, Vec<u8>)>,
    /// No bytes stand for the end of the stream, or for an error.
    incoming: VecDeque<(Instant, Vec<u8>)>,
    has_ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl Delayed {
    /// It takes a round trip to be accepted or refused.
    pub(crate) async fn connect(
        user: u32,
        address: SocketAddr,
        round_trip: Duration,
        is_remote: bool,
    ) -> io::Result<Self> {
        sleep(round_trip).await;
        let socket =
            if is_remote { connect_for(user, address).await? } else { connect_as(user, address).await? };
        let (outgoing, incoming, timer) =
            (VecDeque::new(), VecDeque::new(), Box::pin(sleep_until(Instant::now())));
        Ok(Self { socket, one_way: round_trip / 2, outgoing, incoming, has_ended: false, timer })
    }

    /// Returns false if the socket is full.
    fn write_due(&mut self, cx: &mut Context, now: Instant) -> io::Result<bool> {
        while let Some((_, bytes)) = self.outgoing.front_mut().filter(|(due, _)| *due <= now) {
            let Poll::Ready(written) = Pin::new(&mut self.socket).poll_write(cx, bytes) else {
                return Ok(false);
            };
            bytes.drain(..written?);
            self.outgoing.pop_front_if(|(_, bytes)| bytes.is_empty());
        }
        Ok(true)
    }

    fn read_all(&mut self, cx: &mut Context, now: Instant) {
        let mut space = [MaybeUninit::uninit(); 16 << 10];
        while !self.has_ended {
            let mut buffer = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.socket).poll_read(cx, &mut buffer).is_pending() {
                return;
            }
            self.has_ended = buffer.filled().is_empty();
            self.incoming.push_back((now + self.one_way, buffer.filled().to_vec()));
        }
    }
}

impl AsyncRead for Delayed {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            let now = Instant::now();
            let can_write = self.write_due(cx, now)?;
            self.read_all(cx, now);
            let has_ended = self.has_ended && self.incoming.len() == 1;
            if let Some((_, bytes)) = self.incoming.front_mut().filter(|(due, _)| *due <= now) {
                let count = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..count]);
                bytes.drain(..count);
                self.incoming.pop_front_if(|(_, bytes)| bytes.is_empty() && !has_ended);
                return Poll::Ready(Ok(()));
            }
            let fronts = self.incoming.front().into_iter().chain(self.outgoing.front().filter(|_| can_write));
            let Some(due) = fronts.map(|(due, _)| *due).min() else { return Poll::Pending };
            if self.timer.deadline() != due {
                self.timer.as_mut().reset(due);
            }
            std::task::ready!(self.timer.as_mut().poll(cx));
        }
    }
}

impl AsyncWrite for Delayed {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // What is written in one go leaves in one packet, as it would from a real client.
        let due = Instant::now() + self.one_way;
        match self.outgoing.back_mut() {
            Some((last_due, last)) if due - *last_due < Duration::from_micros(200) => {
                *last_due = due;
                last.extend_from_slice(bytes);
            }
            _ => self.outgoing.push_back((due, bytes.to_vec())),
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
