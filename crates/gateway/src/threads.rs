//! Starts the connection threads and the pool's, and joins them to the main thread.

use std::path::Path;
use std::sync::{Arc, mpsc as blocking};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use tess_server::{Acceptor, Limits, PassedDials, Proxies};
use tokio::runtime::{Handle, LocalRuntime};
use tokio::sync::mpsc;
use tokio::task::{self, JoinSet};

use crate::Config;
use crate::connection_thread::{Batch, ConnectionThread, Input, Tls};
use crate::outboxes::Outboxes;
use crate::pacer::Pacer;
use crate::sizes::Sizes;
use crate::supervisor::Supervisor;

/// The threads that serve no connection have this many bursts for each of the others', since every request waits for them twice.
const INNER_BURSTS: u32 = 4;

/// The pool is over half of the main thread's work. With this many connection threads, one core could not keep up with both.
const THREADS_FOR_A_POOL_THREAD: usize = 4;

/// Threads that have started, and wait for their parts.
pub(crate) struct Threads {
    /// One of these two is empty. If both are, the main thread serves the connections too.
    connections: Vec<blocking::Sender<ConnectionThread>>,
    workers: Vec<Supervisor>,
    sizes: Sizes,
    /// The runtime of the pool's tasks, which verify every proof, unless they are on the main thread.
    pub(crate) pool: Option<Handle>,
    /// The main thread's.
    pub(crate) pacer: Arc<Pacer>,
}

/// The main thread's ends of the connection threads.
pub(crate) struct Joined {
    pub(crate) acceptor: Arc<Acceptor>,
    pub(crate) inputs: mpsc::UnboundedReceiver<Batch<Input>>,
    pub(crate) outboxes: Outboxes,
    /// Each ends only if its first process cannot be started.
    pub(crate) workers: JoinSet<anyhow::Error>,
}

impl Threads {
    /// Starts as many of them as the machine allows. Their bursts begin together, so the main thread gets their requests at once.
    pub(crate) fn start(file: &Path, config: &Config, sizes: Sizes) -> Self {
        let (epoch, linger, inner_period) = (Instant::now(), config.linger(), config.linger() / INNER_BURSTS);
        let (workers, count) = if sizes.has_workers { (sizes.threads, 0) } else { (0, sizes.threads) };
        let workers =
            Vec::from_iter((0..workers).map(|thread| Supervisor::new(file, config, sizes, thread, epoch)));
        let warn = |error: &_| tracing::warn!("going on with fewer threads: {error}");
        let start = |_| {
            let (sender, part) = blocking::channel::<ConnectionThread>();
            let run = move |runtime: LocalRuntime, pacer| {
                _ = part.recv().map(|part| runtime.block_on(part.run(pacer)))
            };
            spawn("connections", Pacer::new(epoch, linger), run).inspect_err(warn).ok().map(|_| sender)
        };
        let connections = Vec::from_iter((0..count).filter(|_| count > 1).map_while(start));
        let others = connections.len() + workers.len();
        // Its bursts fall between the main thread's.
        let pool = (others.min(sizes.at_once) >= THREADS_FOR_A_POOL_THREAD).then(|| {
            let pacer = Pacer::new(epoch.checked_sub(inner_period / 2).unwrap_or(epoch), inner_period);
            spawn("pool", pacer, |runtime, _| runtime.block_on(std::future::pending())).inspect_err(warn).ok()
        });
        let pacer = Arc::new(Pacer::new(epoch, if others == 0 { linger } else { inner_period }));
        Self { connections, workers, sizes, pool: pool.flatten(), pacer }
    }

    /// How many serve connections.
    pub(crate) fn count(&self) -> usize {
        (self.connections.len() + self.workers.len()).max(1)
    }

    /// Must be called in the main thread's runtime. The limits are those of one thread.
    pub(crate) fn join(&mut self, limits: &Limits, proxies: &Proxies, tls: Option<&Tls>) -> Joined {
        let (acceptor, dials) = Acceptor::new(
            (self.count(), self.sizes.at_once),
            self.sizes.dials_in_transit,
            limits,
            proxies.clone(),
        );
        let (sender, inputs) = mpsc::unbounded_channel();
        let (mut started, mut workers) = (std::mem::take(&mut self.workers).into_iter(), JoinSet::new());
        let outboxes = dials.into_iter().enumerate().map(|(index, dials)| {
            let (outbox, outputs) = mpsc::unbounded_channel();
            if let Some(worker) = started.next() {
                let certificate = tls.map(|tls| tls.certificate.clone());
                workers.spawn_local(worker.run(
                    PassedDials::new(dials),
                    certificate,
                    sender.clone(),
                    (outbox.clone(), outputs),
                ));
                return outbox;
            }
            let (limits, proxies, tls) = (limits.clone(), proxies.clone(), tls.cloned());
            let part = ConnectionThread { limits, proxies, tls, dials, inputs: sender.clone(), outputs };
            match self.connections.get(index) {
                Some(thread) => _ = thread.send(part),
                None => _ = task::spawn_local(part.run(self.pacer.clone())),
            }
            outbox
        });
        Joined { acceptor, inputs, outboxes: Outboxes::new(outboxes.collect()), workers }
    }
}

/// Starts a thread that gives `run` a paced runtime. Returns once that exists.
fn spawn(
    name: &str,
    pacer: Pacer,
    run: impl FnOnce(LocalRuntime, Arc<Pacer>) + Send + 'static,
) -> Result<Handle> {
    let (pacer, (ready, is_ready)) = (Arc::new(pacer), blocking::channel());
    thread::Builder::new().name(name.into()).spawn(move || match pacer.runtime() {
        Ok(runtime) => {
            _ = ready.send(Ok(runtime.handle().clone()));
            run(runtime, pacer);
        }
        Err(error) => _ = ready.send(Err(error)),
    })?;
    Ok(is_ready.recv()??)
}
