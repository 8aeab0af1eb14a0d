//! What a stranger with no key can do to a node's client port. It writes WebSocket frames by hand, because a library
//! would keep to the rules.
//!
//! Each attack runs until it is dropped, opens its connections again when the node closes them, and counts what it tried.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tess_protocol::api::{Read, Request};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{interval, sleep, timeout};

/// Where every attack comes from. The nodes name the usual loopback address as their gateways'.
pub(crate) const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 66, 0, 1);

/// The first byte of a WebSocket frame.
const BINARY: u8 = 0x82;
const FIRST_FRAGMENT: u8 = 0x02;
const NEXT_FRAGMENT: u8 = 0x00;
const PING: u8 = 0x89;
const CLOSE: u8 = 0x88;

const UPGRADE: &[u8] = b"GET /v1/socket HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(10);
/// How many connections to one node are being opened at once.
pub(crate) const OPENING_MAX: usize = 64;

/// The attacker of one node.
#[derive(Clone, Copy)]
pub(crate) struct Stranger<'a> {
    pub(crate) node: SocketAddr,
    pub(crate) tried: &'a AtomicU64,
}

impl Stranger<'_> {
    /// Sends that many MiB of pings, and never reads the pongs.
    pub(crate) async fn unread_pongs(self, mebibytes: usize) {
        let mebibyte = frame(PING, &[b'p'; 125]).repeat(8004);
        let (mut sent, mut open) = (0, None);
        while sent < mebibytes {
            let socket = open.insert(self.open_patiently(Some(4096)).await);
            while sent < mebibytes && socket.write_all(&mebibyte).await.is_ok() {
                sent += 1;
                self.count();
            }
        }
        std::future::pending().await
    }

    /// Leaves a message of 4 MiB unfinished on each connection, with pings between its fragments.
    pub(crate) async fn unfinished_messages(self, connections: usize) {
        let part = [b'x'; 16_000];
        let rest = [frame(PING, &[]), frame(NEXT_FRAGMENT, &part)].concat().repeat(259);
        let message = [frame(FIRST_FRAGMENT, &part), rest].concat();
        let send = async |_| {
            let mut socket = self.open_patiently(None).await;
            // A node that stops reading has won, but the connection is kept.
            _ = timeout(CONNECT_TIMEOUT, socket.write_all(&message)).await;
            self.count();
            socket
        };
        let _held: Vec<_> =
            stream::iter(0..connections).map(send).buffer_unordered(OPENING_MAX).collect().await;
        std::future::pending().await
    }

    /// Each connection asks for the largest read 120 times, and leaves without reading.
    pub(crate) async fn abandoned_reads(self, connections_per_s: u32) {
        let all_cells = KeyRange::new(vec![2], vec![5]);
        let read = Request::Read(0, Read { height_min: Height::GENESIS, ranges: vec![all_cells] });
        let bytes = [frame(BINARY, &encode(&vec![read; 120])), frame(CLOSE, &[])].concat();
        let ask = async |()| {
            if let Ok(mut socket) = self.open(None).await
                && socket.write_all(&bytes).await.is_ok()
            {
                self.count();
            }
        };
        ticks(connections_per_s).for_each_concurrent(OPENING_MAX, ask).await;
    }

    /// Each connection asks 25 times a second for 16 reads at a height that will never come.
    pub(crate) async fn reads_ahead(self, connections: usize) {
        let read = Request::Read(0, Read { height_min: Height(1 << 60), ranges: Vec::new() });
        let bytes = frame(BINARY, &encode(&vec![read; 16]));
        let ask = async |_| {
            let mut ticks = interval(Duration::from_millis(40));
            loop {
                let mut socket = self.open_patiently(None).await;
                while socket.write_all(&bytes).await.is_ok() {
                    self.count();
                    ticks.tick().await;
                    while socket.try_read(&mut [0; 1024]).is_ok_and(|read| read > 0) {}
                }
            }
        };
        stream::iter(0..connections).for_each_concurrent(None, ask).await;
    }

    /// Takes that many places with sockets that have pinged, and then opens silent connections without end.
    pub(crate) async fn squat(self, places: usize, new_per_s: u32) {
        let ping = async |_| {
            let mut socket = self.open_patiently(None).await;
            _ = socket.write_all(&frame(PING, &[])).await;
            self.count();
            socket
        };
        let _held: Vec<_> = stream::iter(0..places).map(ping).buffer_unordered(OPENING_MAX).collect().await;
        let silent =
            ticks(new_per_s).then(|()| timeout(CONNECT_TIMEOUT, connect_from(ADDRESS, self.node, None)));
        silent.inspect(|_| self.count()).collect::<Vec<_>>().await;
    }

    fn count(self) {
        self.tried.fetch_add(1, Ordering::Relaxed);
    }

    async fn open_patiently(self, receive_buffer_bytes: Option<u32>) -> TcpStream {
        loop {
            match self.open(receive_buffer_bytes).await {
                Ok(socket) => return socket,
                Err(_) => sleep(REDIAL).await,
            }
        }
    }

    async fn open(self, receive_buffer_bytes: Option<u32>) -> Result<TcpStream> {
        let upgrade = async {
            let mut socket = connect_from(ADDRESS, self.node, receive_buffer_bytes).await?;
            ask(&mut socket, UPGRADE, b" 101 ").await.map(|()| socket)
        };
        timeout(CONNECT_TIMEOUT, upgrade).await?
    }
}

pub(crate) async fn connect_from(
    from: Ipv4Addr,
    to: SocketAddr,
    receive_buffer_bytes: Option<u32>,
) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    receive_buffer_bytes.map(|bytes| socket.set_recv_buffer_size(bytes)).transpose()?;
    socket.set_nodelay(true)?;
    // Otherwise the port is chosen before the destination is known, and one address soon has none left.
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind((from, 0).into())?;
    Ok(socket.connect(to).await?)
}

/// Returns an address whose connections reach `node` from [`ADDRESS`], for clients that cannot choose where they come from.
pub(crate) async fn relay_to(node: SocketAddr) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                near.set_nodelay(true)?;
                let mut far = connect_from(ADDRESS, node, None).await?;
                anyhow::Ok(
                    tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, 64 << 10, 64 << 10).await?,
                )
            });
        }
    });
    Ok(address)
}

/// How many of these honest newcomers a node serves. They share the attacker's address. Each takes 30 ms to send its request, as it would over TLS.
pub(crate) async fn newcomers_served(node: SocketAddr, newcomers: u32, within: Duration) -> usize {
    let visit = async || {
        let mut socket = connect_from(ADDRESS, node, None).await?;
        sleep(Duration::from_millis(30)).await;
        ask(&mut socket, b"GET /v1/certificate HTTP/1.1\r\nHost: x\r\n\r\n", b" 200 ").await
    };
    let visits = (0..newcomers).map(async |newcomer| {
        sleep(within * newcomer / newcomers).await;
        timeout(Duration::from_secs(1), visit()).await.is_ok_and(|served| served.is_ok())
    });
    join_all(visits).await.into_iter().filter(|served| *served).count()
}

async fn ask(socket: &mut TcpStream, request: &[u8], status: &[u8]) -> Result<()> {
    socket.write_all(request).await?;
    let mut reply = [0; 1024];
    let length = socket.read(&mut reply).await?;
    ensure!(reply[..length].windows(status.len()).any(|bytes| bytes == status), "another status");
    Ok(())
}

pub(crate) fn ticks(per_s: u32) -> impl stream::Stream<Item = ()> {
    stream::unfold(interval(Duration::from_secs(1) / per_s), async |mut ticks| {
        ticks.tick().await;
        Some(((), ticks))
    })
}

/// A client's frame, with a mask of zeros.
fn frame(first: u8, body: &[u8]) -> Vec<u8> {
    let length = match u16::try_from(body.len()).expect("no attack has a longer frame") {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0xfe][..], &long.to_be_bytes()].concat(),
    };
    [&[first][..], &length, &[0; 4], body].concat()
}
