//! The subscribers of one process, each with a TLS connection of its own to a gateway.
//!
//! Every update is hashed to its certified root. Only the result of a pairing is shared, since real subscribers
//! compute it on their own devices.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use gatehouse_onsale::trace::World;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};
use tess_client::{Keys, Verifier, with_row};
use tess_protocol::api::{Request, Response, Subscription, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, Height, Network, decode, encode};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream, connect_async_tls_with_config};

/// What the storefront asks for.
const INTERVAL_MS: u32 = 400;
const THREADS: usize = 4;
const CONNECTING_AT_ONCE: usize = 256;
const READ_BUFFER_BYTES: usize = 8 << 10;
/// The subscribers' sockets have no delay of their own, so the leg from a gateway is added to every time.
const LAST_LEG_US: u64 = World::LAUNCH.rtt_ms * 1_000 / 2;
/// Lags are counted by the millisecond. The last count is of those that took this long or longer, or never ended.
pub(super) const LAG_MS_MAX: usize = 10_000;

/// What one process is to do.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan {
    pub(super) network: Network,
    /// The gateways' certificate.
    pub(super) certificate: PathBuf,
    pub(super) gateways: Vec<SocketAddr>,
    pub(super) subscribers: usize,
    pub(super) cell: CellId,
    pub(super) prefix: Vec<u8>,
}

/// A height, and when a proof of it was verified.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Seen {
    pub(super) height: Height,
    pub(super) unix_us: u64,
}

/// What one process saw.
#[derive(Serialize, Deserialize)]
pub(super) struct Results {
    /// For each number of milliseconds, how many pairs of a subscriber and a change had that lag.
    pub(super) lags: Vec<u64>,
    pub(super) updates: u64,
    pub(super) update_bytes: u64,
    pub(super) failures: Vec<String>,
}

/// One connection, and all that it has verified.
struct Subscriber {
    socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    seen: Vec<Seen>,
    bytes: u64,
}

/// What all subscribers have in common.
struct Target {
    verifier: Verifier,
    cell: CellId,
    ranges: Vec<KeyRange>,
}

impl Seen {
    pub(super) fn now(height: Height) -> Self {
        Self { height, unix_us: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64 }
    }
}

/// The whole of the program `gatehouse-watchers`. It reads a plan, and is ready once every subscriber has had an update.
/// Then it reads the changes that were made, and prints how long after each its subscribers had seen it.
pub fn serve_as_subscribers() -> Result<()> {
    let mut input = std::io::stdin().lines();
    let plan: Plan = serde_json::from_str(&input.next().context("there is no plan")??)?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let (stop, stopped) = watch::channel(());
    let (connector, gateways) = (connector(&plan.certificate)?, &plan.gateways);
    let target = Arc::new(Target {
        verifier: Verifier::new(Arc::new(plan.network.clone()))?,
        cell: plan.cell,
        ranges: with_row(plan.cell, &[Keys::Prefix(&plan.prefix)]),
    });
    let start = async |index: usize| {
        let url = format!("wss://{}/v1/socket", gateways[index % gateways.len()]);
        let subscriber = tokio::spawn(Subscriber::connect(url, connector.clone(), target.clone())).await??;
        anyhow::Ok(tokio::spawn(subscriber.follow(target.clone(), stopped.clone())))
    };
    let starting = stream::iter(0..plan.subscribers).map(start).buffer_unordered(CONNECTING_AT_ONCE);
    let following: Vec<_> = runtime.block_on(starting.try_collect())?;
    println!("ready");

    let changes: Vec<Seen> = serde_json::from_str(&input.next().context("the drill has gone")??)?;
    drop(stop);
    let mut results =
        Results { lags: vec![0; LAG_MS_MAX + 1], updates: 0, update_bytes: 0, failures: Vec::new() };
    for task in following {
        let (seen, bytes, ending) = runtime.block_on(task)?;
        changes.iter().for_each(|change| results.lags[lag_ms(&seen, change)] += 1);
        results.updates += seen.len() as u64;
        results.update_bytes += bytes;
        results.failures.extend(ending.err().map(|error| format!("{error:#}")));
    }
    println!("{}", serde_json::to_string(&results)?);
    Ok(())
}

/// How long after the change's reply a subscriber had verified that state or a newer one. `seen` is in order.
fn lag_ms(seen: &[Seen], change: &Seen) -> usize {
    let first = seen.get(seen.partition_point(|seen| seen.height < change.height));
    let lag_us = first.map_or(u64::MAX, |first| (first.unix_us + LAST_LEG_US).saturating_sub(change.unix_us));
    (lag_us.div_ceil(1_000) as usize).min(LAG_MS_MAX)
}

pub(crate) fn connector(certificate: &Path) -> Result<Connector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(certificate)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    // Subscribers are strangers to each other, so none may resume another's session.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Connector::Rustls(Arc::new(config)))
}

impl Subscriber {
    /// Returns once the first update is verified.
    async fn connect(url: String, connector: Connector, target: Arc<Target>) -> Result<Self> {
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let (mut socket, _) = connect_async_tls_with_config(url, Some(config), true, Some(connector)).await?;
        let (subnet, ranges) = (target.cell.subnet, target.ranges.clone());
        let subscription = Subscription { subnet, height_min: Height(0), interval_ms: INTERVAL_MS, ranges };
        socket.send(Message::binary(encode(&vec![Request::Subscribe(Tag::default(), subscription)]))).await?;
        let mut subscriber = Self { socket, seen: Vec::new(), bytes: 0 };
        while subscriber.seen.is_empty() {
            subscriber.receive(&target).await?;
        }
        Ok(subscriber)
    }

    /// Goes on until it is stopped or fails. Returns what it has seen, and the bytes that it got.
    async fn follow(
        mut self,
        target: Arc<Target>,
        mut stop: watch::Receiver<()>,
    ) -> (Vec<Seen>, u64, Result<()>) {
        let receiving = async {
            loop {
                self.receive(&target).await?;
            }
        };
        let ending = tokio::select! {
            failed = receiving => failed,
            _ = stop.changed() => Ok(()),
        };
        (self.seen, self.bytes, ending)
    }

    async fn receive(&mut self, target: &Target) -> Result<()> {
        let Message::Binary(bytes) = self.socket.next().await.context("the gateway closed the socket")??
        else {
            return Ok(());
        };
        self.bytes += bytes.len() as u64;
        for response in decode::<Vec<Response>>(&bytes)? {
            let Response::Update(_, update) = response else { bail!("a response is not an update") };
            let reading = target.verifier.reading(target.cell.subnet, &update?, &target.ranges)?;
            let height = reading.certificate.header.height;
            if reading.pages.iter().any(|page| page.rest.is_some()) {
                bail!("an update leaves out part of the seat map");
            }
            if self.seen.last().is_some_and(|last| height < last.height) {
                bail!("an update is older than the one before");
            }
            self.seen.push(Seen::now(height));
        }
        Ok(())
    }
}
