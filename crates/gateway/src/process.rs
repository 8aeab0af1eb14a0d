//! A gateway from its command line to its exit.

use std::io::{self, BufRead};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hyper::StatusCode;
use tess_server::process::{listen, raise_open_files, read_network, start_tls, with_log};
use tess_server::{ADMIN_LIMITS, Limits, Reply, Server, reply, serve_admin};
use tokio::runtime::{self, LocalOptions};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task;
use tokio::time::{sleep, timeout};

use crate::gateway::Gateway;
use crate::pacer::Pacer;
use crate::upstream::Upstream;
use crate::{Config, Interceptor};

/// Files for the admin port and for the process itself.
const SPARE_FILES: usize = 512;
/// A buyer who is reading a seat map is not to lose its connection to a newcomer.
const IDLE_BEFORE_EVICTION: Duration = Duration::from_secs(300);
const DRAIN_POLL: Duration = Duration::from_millis(50);
const STOPPING: &str = "this gateway is stopping; use another";

/// The options of `tess gateway`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The gateway's configuration file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Stop when standard input ends, as it does when the launcher dies (for local networks)
    // This leaves no gateway behind when its launcher dies. It is off because a service has no standard input, and
    // would stop at once. Only launchers of local networks should pass it. There is no gain in speed to measure, and no
    // journal entry covers it.
    #[arg(long)]
    pub supervised: bool,
}

struct Honest;

impl Interceptor for Honest {}

/// Makes this process a gateway, until it is told to stop. Call it outside any async runtime.
pub fn run(args: &Args) -> Result<()> {
    run_intercepted(args, Honest)
}

/// The same, with something between the gateway and its clients.
pub fn run_intercepted(args: &Args, interceptor: impl Interceptor) -> Result<()> {
    let config = Config::read(&args.config)?;
    with_log(&config.log, || false, || run_logged(args, &config, interceptor))
}

fn run_logged(args: &Args, config: &Config, interceptor: impl Interceptor) -> Result<()> {
    let pacer = Arc::new(Pacer::new(Duration::from_millis(config.linger_ms.into())));
    let (mut builder, on_park) = (runtime::Builder::new_current_thread(), pacer.clone());
    let runtime =
        builder.enable_all().on_thread_park(move || on_park.on_idle()).build_local(LocalOptions::default())?;
    runtime.block_on(operate(config, args.supervised, pacer, Rc::new(interceptor)))
}

async fn operate(
    config: &Config,
    is_supervised: bool,
    pacer: Arc<Pacer>,
    interceptor: Rc<dyn Interceptor>,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let network = Arc::new(read_network(&config.network)?);
    let tls = config.api_tls.as_ref().map(start_tls).transpose()?;
    // Without a certificate there is nothing to reload, but the signal must not end the process.
    let _hangups = signal(SignalKind::hangup())?;

    let upstream_sockets =
        network.nodes().count().max(network.subnets.len() * config.upstream.gateways.len());
    let files = usize::try_from(raise_open_files()).unwrap_or(usize::MAX);
    let mut limits = Limits {
        connections_max: config.limits.connections,
        memory_bytes_max: config.limits.buffers_mib.saturating_mul(1 << 20),
        idle_before_eviction: IDLE_BEFORE_EVICTION,
        reserved: config.listen.reserved.clone(),
        reserved_places: Limits::RESERVED_PLACES,
        queues_handshakes: config.listen.handshake_queue,
    };
    Limits::fit_into(files.saturating_sub(SPARE_FILES + upstream_sockets), &mut [&mut limits]);
    let (connections_max, server) = (limits.connections_max, Server::new(limits));
    server.expect_proxies(&config.listen.proxies);
    let (upstream, events) = Upstream::new(network, &config.upstream)?;
    let gateway = Gateway::new(server.clone(), upstream, config.limits, interceptor.clone());

    let listener = listen(&config.listen.api, "api").await?;
    if let Some(address) = &config.listen.admin {
        let gateway = gateway.clone();
        let answer = async move |request: hyper::Request<_>| admin_page(&gateway, request.uri().path());
        task::spawn_local(serve_admin(listen(address, "admin").await?, ADMIN_LIMITS, answer));
    }
    let turns = gateway.clone();
    task::spawn_local(async move { turns.run(events, &pacer).await });
    tracing::info!(address = config.listen.api, connections_max, "serving");

    tokio::select! {
        () = server.clone().serve(listener, tls, gateway.clone()) => {}
        () = follow_orders(&*interceptor), if is_supervised => return Ok(()),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("draining");
    let drained = async {
        while gateway.drain(STOPPING) {
            sleep(DRAIN_POLL).await;
        }
    };
    _ = timeout(Duration::from_secs(config.drain_s.into()), drained).await;
    server.close_all(STOPPING);
    sleep(DRAIN_POLL).await;
    Ok(())
}

fn admin_page(gateway: &Gateway, path: &str) -> Reply {
    let text = |status, text: &'static str| reply(status, "text/plain", text);
    match path {
        "/metrics" => gateway.metrics(),
        "/livez" => text(StatusCode::OK, "alive\n"),
        "/readyz" if gateway.is_ready() => text(StatusCode::OK, "serving\n"),
        "/readyz" => text(StatusCode::SERVICE_UNAVAILABLE, "stopping, or no subnet shows new heights\n"),
        _ => text(StatusCode::NOT_FOUND, "this port has /metrics, /livez and /readyz\n"),
    }
}

/// Returns when standard input ends.
async fn follow_orders(interceptor: &dyn Interceptor) {
    let (sender, mut lines) = mpsc::channel(1);
    thread::spawn(move || {
        io::stdin().lock().lines().map_while(Result::ok).try_for_each(|line| sender.blocking_send(line))
    });
    while let Some(line) = lines.recv().await {
        interceptor.order(&line);
    }
}
