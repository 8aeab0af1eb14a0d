//! A TCP proxy that puts a gateway one round trip away, for clients that cannot delay their own packets.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES_MAX: usize = 16 << 10;
const CHUNKS_ON_THE_WAY_MAX: usize = 256;

/// Returns an address on the same host as `gateway`, so that its certificate fits. It serves until the runtime ends.
///
/// TCP's handshake takes one round trip, and every byte half of one, so the handshakes of TLS and WebSocket count too.
pub(crate) async fn at_a_distance(gateway: SocketAddr, round_trip: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind((gateway.ip(), 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, gateway, round_trip));
        }
    });
    Ok(address)
}

async fn relay(client: TcpStream, target: SocketAddr, round_trip: Duration) -> io::Result<()> {
    sleep(round_trip).await;
    let gateway = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    gateway.set_nodelay(true)?;
    let ((from_client, to_client), (from_gateway, to_gateway)) = (client.into_split(), gateway.into_split());
    let one_way = round_trip / 2;
    tokio::try_join!(
        copy_late(from_client, to_gateway, one_way),
        copy_late(from_gateway, to_client, one_way)
    )?;
    Ok(())
}

async fn copy_late(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) -> io::Result<()> {
    let (sender, mut on_the_way) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_ON_THE_WAY_MAX);
    let reading = async move {
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES_MAX);
            if from.read_buf(&mut chunk).await? == 0
                || sender.send((Instant::now() + delay, chunk)).await.is_err()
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
