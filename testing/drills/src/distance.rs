//! A TCP proxy that puts a gateway one round trip away, for clients that cannot delay their own packets.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use gatehouse_onsale::buyers::connect_as;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES_MAX: usize = 16 << 10;
const CHUNKS_ON_THE_WAY_MAX: usize = 256;

/// One client's link, whose rate all its connections share.
pub(crate) struct NarrowLink {
    bits_per_s: f64,
    /// For each direction, when all that it has been given will have been sent.
    free_at: Mutex<[Instant; 2]>,
}

impl NarrowLink {
    pub(crate) fn new(bits_per_s: f64) -> Arc<Self> {
        Arc::new(Self { bits_per_s, free_at: Mutex::new([Instant::now(); 2]) })
    }

    /// Queues these bytes, and returns when they will have been sent.
    fn transmit(&self, direction: usize, bytes: usize) -> Instant {
        let free_at = &mut self.free_at.lock().expect("nothing panics while holding this")[direction];
        *free_at =
            Instant::now().max(*free_at) + Duration::from_secs_f64(8.0 * bytes as f64 / self.bits_per_s);
        *free_at
    }
}

/// Returns an address on the same host as `gateway`, so that its certificate fits. It serves until the runtime ends.
///
/// TCP's handshake takes one round trip, and every byte half of one, so the handshakes of TLS and WebSocket count too.
pub(crate) async fn at_a_distance(
    gateway: SocketAddr,
    round_trip: Duration,
    link: Option<Arc<NarrowLink>>,
) -> Result<SocketAddr> {
    let listener = TcpListener::bind((gateway.ip(), 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, gateway, round_trip, link.clone()));
        }
    });
    Ok(address)
}

async fn relay(
    client: TcpStream,
    target: SocketAddr,
    round_trip: Duration,
    link: Option<Arc<NarrowLink>>,
) -> io::Result<()> {
    sleep(round_trip).await;
    let gateway = connect_as(client.peer_addr()?.port().into(), target).await?;
    client.set_nodelay(true)?;
    let ((from_client, to_client), (from_gateway, to_gateway)) = (client.into_split(), gateway.into_split());
    let arrival = |direction, bytes| {
        link.as_ref().map_or_else(Instant::now, |link| link.transmit(direction, bytes)) + round_trip / 2
    };
    tokio::try_join!(
        copy_late(from_client, to_gateway, |bytes| arrival(0, bytes)),
        copy_late(from_gateway, to_client, |bytes| arrival(1, bytes))
    )?;
    Ok(())
}

/// `arrival` says when a chunk of so many bytes, sent now, arrives.
async fn copy_late(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    arrival: impl Fn(usize) -> Instant,
) -> io::Result<()> {
    let (sender, mut on_the_way) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_ON_THE_WAY_MAX);
    let reading = async move {
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES_MAX);
            if from.read_buf(&mut chunk).await? == 0
                || sender.send((arrival(chunk.len()), chunk)).await.is_err()
            {
                return Ok(());
            }
        }
    };
    let writing = async move {
        while let Some((due, chunk)) = on_the_way.recv().await {
            sleep_until(due).await;
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(reading, writing).map(drop)
}
