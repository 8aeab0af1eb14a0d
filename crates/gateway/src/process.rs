//! A gateway from its command line to its exit.

use std::cell::Cell;
use std::io::{self, BufRead};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hyper::StatusCode;
use tess_protocol::Network;
use tess_server::process::{
    follow_certificate, listen, raise_open_files, read_network, reserve_files, with_log,
};
use tess_server::{ADMIN_LIMITS, Acceptor, Reply, reply, serve_admin};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task;
use tokio::time::{sleep, timeout};

use crate::connection_thread::Tls;
use crate::gateway::Gateway;
use crate::sizes::Sizes;
use crate::threads::{Joined, Threads};
use crate::upstream::Upstream;
use crate::{Config, Interceptor, worker};

/// Files for the admin port and for the process itself.
const SPARE_FILES: usize = 512;
const DRAIN_POLL: Duration = Duration::from_millis(50);
/// The threads get at least this long to close their connections. A worker that has stopped never does.
const CLOSE_TIME_MIN: Duration = Duration::from_secs(2);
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
    /// Serve some of the connections of the gateway that has started this process
    #[arg(long, hide = true)]
    pub worker: bool,
}

struct Honest;

impl Interceptor for Honest {}

/// Makes this process a gateway, until it is told to stop. Call it outside any async runtime.
pub fn run(args: &Args) -> Result<()> {
    run_intercepted(args, Honest)
}

/// The same, with something between the gateway and its clients.
pub fn run_intercepted(args: &Args, interceptor: impl Interceptor) -> Result<()> {
    if args.worker {
        return worker::run();
    }
    let config = Config::read(&args.config)?;
    with_log(&config.log, || false, || run_logged(args, &config, interceptor))
}

fn run_logged(args: &Args, config: &Config, interceptor: impl Interceptor) -> Result<()> {
    let network = Arc::new(read_network(&config.network)?);
    let upstream_sockets =
        network.nodes().count().max(network.subnets.len() * config.upstream.gateways.len());
    let files = usize::try_from(raise_open_files()).unwrap_or(usize::MAX);
    let files = files.saturating_sub(SPARE_FILES + upstream_sockets);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let mut sizes = Sizes::new(config, cores, files)?;
    reserve_files(sizes.connections.min(files));

    let threads = Threads::start(&args.config, config, sizes);
    sizes.share_among(threads.count());
    let pacer = threads.pacer.clone();
    let process = Process { config, network, sizes, threads };
    pacer.runtime()?.block_on(process.operate(args.supervised, Rc::new(interceptor)))
}

/// A gateway whose threads have started.
struct Process<'a> {
    config: &'a Config,
    network: Arc<Network>,
    sizes: Sizes,
    threads: Threads,
}

/// What the admin port answers from.
struct Admin {
    gateway: Rc<Gateway>,
    acceptor: Arc<Acceptor>,
    /// Whether anyone has asked `/readyz`, and so may be sending clients here until it fails.
    is_checked: Cell<bool>,
}

impl Process<'_> {
    async fn operate(mut self, is_supervised: bool, interceptor: Rc<dyn Interceptor>) -> Result<()> {
        let (config, limits) = (self.config, self.sizes.of_a_thread(&self.config.listen));
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let tls = config.api_tls.as_ref().map(|files| Tls::new(follow_certificate(files)?)).transpose()?;
        // Without a certificate there is nothing to reload, but the signal must not end the process.
        let _hangups = signal(SignalKind::hangup())?;

        let Joined { acceptor, inputs, outboxes, mut workers } =
            self.threads.join(&limits, &config.listen.all_proxies(), tls.as_ref());
        let (upstream, events) = {
            let _runtime = self.threads.pool.as_ref().map(Handle::enter);
            Upstream::new(self.network, &config.upstream)?
        };
        let gateway = Gateway::new(outboxes, upstream, self.sizes, config.limits, interceptor.clone());
        let admin = Rc::new(Admin {
            gateway: gateway.clone(),
            acceptor: acceptor.clone(),
            is_checked: Cell::new(false),
        });

        let listener = listen(&config.listen.api, "api").await?;
        if let Some(address) = &config.listen.admin {
            let admin = admin.clone();
            let answer = async move |request: hyper::Request<_>| admin.page(request.uri().path()).await;
            task::spawn_local(serve_admin(listen(address, "admin").await?, ADMIN_LIMITS, answer));
        }
        let turns = gateway.clone();
        task::spawn_local(async move { turns.run(inputs, events, &self.threads.pacer).await });
        let (threads, connections_max) = (self.sizes.threads, limits.connections_max * self.sizes.threads);
        tracing::info!(
            address = config.listen.api,
            threads,
            workers = workers.len(),
            connections_max,
            "serving"
        );

        let terminated = async {
            terminate.recv().await;
            gateway.give_notice();
            if admin.is_checked.get() {
                tracing::info!("stopping; still serving for {} s", config.notice_s);
                sleep(Duration::from_secs(config.notice_s.into())).await;
            }
        };
        tokio::select! {
            () = acceptor.accept(listener, self.sizes.proxy_headers, tls.is_some()) => {}
            Some(error) = workers.join_next() => return Err(error?),
            ended = follow_orders(&*interceptor), if is_supervised => return ended,
            () = terminated => {}
            _ = interrupt.recv() => gateway.give_notice(),
        }
        drain(&gateway, Duration::from_secs(config.drain_s.into())).await;
        Ok(())
    }
}

async fn drain(gateway: &Gateway, limit: Duration) {
    tracing::info!("draining");
    let drained = async {
        while gateway.drain(STOPPING) {
            sleep(DRAIN_POLL).await;
        }
    };
    _ = timeout(limit, drained).await;
    gateway.close_all(STOPPING);
    _ = timeout(limit.max(CLOSE_TIME_MIN), gateway.ask_threads()).await;
    sleep(DRAIN_POLL).await;
}

impl Admin {
    async fn page(&self, path: &str) -> Reply {
        let text = |status, text: &'static str| reply(status, "text/plain", text);
        self.is_checked.set(self.is_checked.get() || path == "/readyz");
        match path {
            "/metrics" => self.gateway.metrics(&self.acceptor).await,
            "/livez" => {
                self.gateway.ask_threads().await;
                text(StatusCode::OK, "alive\n")
            }
            "/readyz" if !self.acceptor.has_a_thread() => {
                text(StatusCode::SERVICE_UNAVAILABLE, "no worker runs\n")
            }
            "/readyz" if self.gateway.is_ready() => text(StatusCode::OK, "serving\n"),
            "/readyz" => text(StatusCode::SERVICE_UNAVAILABLE, "stopping, or no subnet shows new heights\n"),
            _ => text(StatusCode::NOT_FOUND, "this port has /metrics, /livez and /readyz\n"),
        }
    }
}

/// Returns when standard input ends.
async fn follow_orders(interceptor: &dyn Interceptor) -> Result<()> {
    let (sender, mut lines) = mpsc::channel(1);
    thread::Builder::new().spawn(move || {
        io::stdin().lock().lines().map_while(Result::ok).try_for_each(|line| sender.blocking_send(line))
    })?;
    while let Some(line) = lines.recv().await {
        interceptor.order(&line);
    }
    Ok(())
}
