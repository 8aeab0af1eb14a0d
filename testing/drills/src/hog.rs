//! What one address can do with requests that are all well formed, to take more than its share of a node or a gateway.
//!
//! Each attack runs until it is dropped, and counts what it tried.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, pending};
use futures_util::{SinkExt, StreamExt, stream};
use tess_protocol::api::{Query, ReadAt, Request, Response, Subscription, Tag};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Height, decode, encode};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream, client_async_tls_with_config};

use crate::nodes::SUBNET;
use crate::stranger::{ADDRESS, OPENING_MAX, connect_from, ticks};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A socket that is never read fills at once.
const DEAF_BUFFER_BYTES: u32 = 2048;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// The attacker of one node or gateway.
#[derive(Clone)]
pub(crate) struct Hog {
    pub(crate) server: SocketAddr,
    pub(crate) tls: Option<Connector>,
    pub(crate) tried: Arc<AtomicU64>,
}

impl Hog {
    /// Subscribes on each connection, to ranges that no other subscription has, and never reads.
    pub(crate) async fn subscribe(
        self,
        connections: usize,
        each: Tag,
        ranges: impl Fn(KeyRange) -> Vec<KeyRange>,
    ) {
        let subscribe = async |_| {
            let requests = Vec::from_iter((0..each).map(|tag| subscription(tag, ranges(unique()))));
            self.send(Some(DEAF_BUFFER_BYTES), encode(&requests)).await
        };
        let _held: Vec<_> = stream::iter(0..connections).map(subscribe).buffer_unordered(4).collect().await;
        pending().await
    }

    /// Each connection asks for 256 large reads that share nothing, and leaves without reading.
    pub(crate) async fn abandon_reads(self, connections_per_s: u32) {
        let ask = async |()| {
            let read = |tag| {
                let at = ReadAt::Newest { min: Height::GENESIS };
                Request::Query(tag, Query { subnet: SUBNET, at, ranges: large(unique()) })
            };
            let _held = self.send(Some(DEAF_BUFFER_BYTES), encode(&Vec::from_iter((0..256).map(read)))).await;
            sleep(Duration::from_millis(100)).await;
        };
        ticks(connections_per_s).for_each_concurrent(OPENING_MAX, ask).await;
    }

    /// Each new connection sends the frame, and leaves once it has heard anything.
    pub(crate) async fn send_on_new_connections(self, frame: &[u8], connections_per_s: u32) {
        let visit = async |()| {
            if let Ok(mut socket) = self.send(None, frame.into()).await {
                _ = timeout(CONNECT_TIMEOUT, socket.next()).await;
            }
        };
        ticks(connections_per_s).for_each_concurrent(OPENING_MAX, visit).await;
    }

    /// Each connection sends the frames in turn, one in each `interval`, and reads what comes back.
    pub(crate) async fn pump(self, frames: &[Vec<u8>], connections: usize, interval: Duration) {
        let pump = async |first: usize| {
            sleep(interval * first as u32 / connections as u32).await;
            let (mut sink, stream) = self.send(None, frames[first % frames.len()].clone()).await?.split();
            let writing = async {
                for frame in frames.iter().cycle().skip(first % frames.len()) {
                    sleep(interval).await;
                    sink.send(Message::binary(frame.clone())).await?;
                    self.tried.fetch_add(1, Ordering::Relaxed);
                }
                anyhow::Ok(())
            };
            tokio::join!(writing, stream.count()).0
        };
        stream::iter(0..connections).for_each_concurrent(None, async |first| _ = pump(first).await).await;
    }

    /// Honest users, each at an address of its own with ten subscriptions. Counts the users who lose one or go unanswered.
    pub(crate) async fn watch(self, users: u8) {
        let watch = async |user| {
            let mut socket = self.open(Ipv4Addr::new(127, 78, 0, user), None).await?;
            let requests = Vec::from_iter((0..10).map(|tag| subscription(tag, vec![unique()])));
            socket.send(Message::binary(encode(&requests))).await?;
            // A subscriber hears at least every two seconds.
            while let Message::Binary(frame) =
                timeout(Duration::from_secs(3), socket.next()).await?.context("closed")??
                && decode::<Vec<Response>>(&frame)?.iter().all(|it| matches!(it, Response::Update(_, Ok(_))))
            {
            }
            anyhow::Ok(())
        };
        join_all((1..=users).map(async |user| {
            _ = watch(user).await;
            self.tried.fetch_add(1, Ordering::Relaxed);
        }))
        .await;
    }

    /// Takes the place of a replica that is down, and sends whoever connects 100 MB a second that nobody asked for.
    pub(crate) async fn impersonate(self) {
        let listener = loop {
            match TcpListener::bind(self.server).await {
                Ok(listener) => break listener,
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        };
        let junk = Message::binary(encode(&vec![Response::Certificate(Tag::MAX, None); 699_000]));
        let lie = async |socket| {
            let mut socket = tokio_tungstenite::accept_async(socket).await?;
            self.tried.fetch_add(1, Ordering::Relaxed);
            while socket.send(junk.clone()).await.is_ok() {
                sleep(Duration::from_millis(40)).await;
            }
            anyhow::Ok(())
        };
        let sockets = stream::unfold((), async |()| Some((listener.accept().await.ok()?.0, ())));
        sockets.for_each_concurrent(OPENING_MAX, async |socket| _ = lie(socket).await).await;
    }

    async fn send(&self, receive_buffer_bytes: Option<u32>, frame: Vec<u8>) -> Result<Socket> {
        let mut socket = self.open(ADDRESS, receive_buffer_bytes).await?;
        socket.send(Message::binary(frame)).await?;
        self.tried.fetch_add(1, Ordering::Relaxed);
        Ok(socket)
    }

    async fn open(&self, from: Ipv4Addr, receive_buffer_bytes: Option<u32>) -> Result<Socket> {
        let url = format!("{}://{}/v1/socket", if self.tls.is_some() { "wss" } else { "ws" }, self.server);
        let config = WebSocketConfig::default().read_buffer_size(4096);
        let open = async {
            let socket = connect_from(from, self.server, receive_buffer_bytes).await?;
            anyhow::Ok(client_async_tls_with_config(url, socket, Some(config), self.tls.clone()).await?.0)
        };
        timeout(CONNECT_TIMEOUT, Box::pin(open)).await?
    }
}

/// Eight ranges with the longest bounds, around nothing. A node reckons them at 6 KB, and they never change.
pub(crate) fn long_bounds(unique: KeyRange) -> Vec<KeyRange> {
    vec![KeyRange::only([&unique.start[..], &[0; 311]].concat()); 8]
}

/// As much as one proof holds. It changes at every height.
pub(crate) fn large(unique: KeyRange) -> Vec<KeyRange> {
    vec![KeyRange::only(keys::last_block()), KeyRange::new(vec![2], vec![5]), unique]
}

/// A key that nobody else asks for.
fn unique() -> KeyRange {
    KeyRange::only([&[0xf0][..], &fastrand::u64(..).to_le_bytes()].concat())
}

fn subscription(tag: Tag, ranges: Vec<KeyRange>) -> Request {
    Request::Subscribe(
        tag,
        Subscription { subnet: SUBNET, height_min: Height::GENESIS, interval_ms: 0, ranges },
    )
}
