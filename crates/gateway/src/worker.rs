//! A connection thread in a process of its own, for a gateway with more connections than one process may have open files.
//!
//! A worker is this program again, and runs one [`ConnectionThread`]. Its standard input carries its [`Orders`] and then the batches,
//! both ways, and its standard output carries its dials. It ends when the gateway does.

use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream as BlockingStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tess_client::clock;
use tess_server::process::{raise_open_files, reserve_files, with_log};
use tess_server::{CertificateBytes, Dials, PassedDials, ServerCertificate};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::Config;
use crate::connection_thread::{Batch, ConnectionThread, Tls, Unhandled};
use crate::pacer::Pacer;
use crate::sizes::Sizes;

const EXIT_POLL: Duration = Duration::from_millis(10);
/// A worker reads once in a burst, so this bounds its rate. The kernel lowers it to `net.core.wmem_max`.
const SOCKET_BYTES: usize = 4 << 20;
/// The buffers of a link keep this much between batches.
const BUFFER_BYTES: usize = 256 << 10;

/// What every worker of a gateway needs to know. It reads no file of its own, since that may have changed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Orders {
    /// Of the pacers, since the machine started.
    epoch: Duration,
    sizes: Sizes,
    config: Config,
}

/// Dropping it ends the process.
pub(crate) struct Process(Child);

/// The gateway's ends of a worker's sockets.
pub(crate) struct Sockets {
    pub(crate) batches: BlockingStream,
    pub(crate) dials: OwnedFd,
}

impl Orders {
    pub(crate) fn new(config: &Config, sizes: Sizes, epoch: Instant) -> Self {
        Self { epoch: since_boot() - epoch.elapsed(), sizes, config: config.clone() }
    }
}

impl Process {
    /// `file` only shows an operator whose worker it is.
    pub(crate) fn start(
        file: &Path,
        orders: &Orders,
        numbering: (u64, u64),
        certificate: Option<&CertificateBytes>,
    ) -> Result<(Self, Sockets)> {
        let ((mut batches, its_batches), (dials, its_dials)) =
            (BlockingStream::pair()?, PassedDials::socket_pair()?);
        // The program's file may have been replaced by another release.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(env::args_os().next().unwrap_or_default());
        command.args(["gateway", "--worker", "--config"]).arg(file);
        let process = Self(command.stdin(OwnedFd::from(its_batches)).stdout(its_dials).spawn()?);
        drop(command);
        batches.write_all(&borsh::to_vec(&(toml::to_string(orders)?, numbering, certificate))?)?;
        Ok((process, Sockets { batches, dials }))
    }

    /// Kills it without holding up the thread, since closing thousands of sockets takes a while.
    pub(crate) async fn end(mut self) {
        _ = self.0.kill();
        while let Ok(None) = self.0.try_wait() {
            sleep(EXIT_POLL).await;
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The whole life of a worker's process.
pub(crate) fn run() -> Result<()> {
    let mut batches = BlockingStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (orders, numbering, certificate): (String, _, Option<CertificateBytes>) =
        BorshDeserialize::deserialize_reader(&mut batches).context("only a gateway can start its workers")?;
    let Orders { epoch, sizes, config } = toml::from_str(&orders)?;
    _ = fs::write("/proc/self/comm", "tess-worker");
    raise_open_files();
    reserve_files(sizes.connections / sizes.threads);
    let epoch = Instant::now().checked_sub(since_boot() - epoch).unwrap_or_else(Instant::now);
    let pacer = Arc::new(Pacer::new(epoch, config.linger()));
    let work = async {
        // A service manager signals every process, but it is for the gateway to say when its connections end.
        let _ignored = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()].map(signal);
        let (dials, passing) = Dials::passed(io::stdout().as_fd().try_clone_to_owned()?, numbering);
        let ((inputs, mut to_gateway), (from_gateway, outputs)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let tls = certificate.map(|bytes| Tls::new(ServerCertificate::new(bytes)?)).transpose()?;
        let (limits, proxies) = (sizes.of_a_thread(&config.listen), config.listen.all_proxies());
        tokio::task::spawn_local(
            ConnectionThread { limits, proxies, tls, dials, inputs, outputs }.run(pacer.clone()),
        );
        // Either ends only when the gateway has.
        tokio::select! {
            _ = exchange(batches, &mut to_gateway, &from_gateway) => Ok(()),
            _ = passing => Ok(()),
        }
    };
    with_log(&config.log, || false, || pacer.runtime()?.block_on(work))
}

/// Carries batches both ways, until the other process has gone.
pub(crate) async fn exchange(
    socket: BlockingStream,
    outgoing: &mut mpsc::UnboundedReceiver<Batch<impl BorshSerialize>>,
    incoming: &mpsc::UnboundedSender<Batch<impl BorshDeserialize>>,
) -> io::Result<()> {
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BYTES)?;
    socket.set_nonblocking(true)?;
    let mut socket = UnixStream::from_std(socket)?;
    let (reader, writer) = socket.split();
    tokio::select! {
        ended = send(outgoing, writer) => ended,
        ended = receive(BufReader::with_capacity(BUFFER_BYTES, reader), incoming) => ended,
    }
}

/// Each batch is its length, when it was made, the bytes that it counts for, and its messages. It counts until it has been written.
async fn send(
    batches: &mut mpsc::UnboundedReceiver<Batch<impl BorshSerialize>>,
    mut socket: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut frame = Vec::new();
    while let Some(batch) = batches.recv().await {
        let made_at = since_boot().saturating_sub(clock::now() - batch.made_at);
        (0u64, made_at.as_micros() as u64, batch.bytes, &batch.messages).serialize(&mut frame)?;
        let (length, body) = frame.split_at_mut(size_of::<u64>());
        length.copy_from_slice(&(body.len() as u64).to_le_bytes());
        socket.write_all(&frame).await?;
        frame.clear();
        frame.shrink_to(BUFFER_BYTES);
    }
    Ok(())
}

async fn receive<T: BorshDeserialize>(
    mut socket: impl AsyncRead + Unpin,
    batches: &mpsc::UnboundedSender<Batch<T>>,
) -> io::Result<()> {
    let (mut frame, unhandled) = (Vec::new(), Unhandled::default());
    loop {
        let length = socket.read_u64_le().await?;
        (&mut socket).take(length).read_to_end(&mut frame).await?;
        let (made_at_us, bytes, messages) = borsh::from_slice(&frame)?;
        let (age, now) = (since_boot().saturating_sub(Duration::from_micros(made_at_us)), clock::now());
        _ = batches.send(Batch::new(now.checked_sub(age).unwrap_or(now), messages, bytes, &unhandled));
        frame.clear();
        frame.shrink_to(BUFFER_BYTES);
        unhandled.until_few().await;
    }
}

/// It is the same in every process, and goes on through a suspension.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a worker that was paused would hand out states as current.
    #[tokio::test]
    async fn a_batch_keeps_its_age_on_the_way_to_another_process() {
        let ((sender, mut outgoing), (incoming, mut receiver)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (made_at, mut wire) = (clock::now() - Duration::from_secs(3), Vec::new());
        sender.send(Batch::new(made_at, vec![7u32, 8], 100, &Unhandled::default())).unwrap();
        drop(sender);

        send(&mut outgoing, &mut wire).await.unwrap();
        receive::<u32>(&wire[..], &incoming).await.unwrap_err();

        let batch = receiver.recv().await.unwrap();
        assert_eq!((&batch.messages[..], batch.bytes), (&[7, 8][..], 100));
        assert!(clock::now() - batch.made_at >= Duration::from_millis(2_990));
    }
}
