//! Starts the connection threads, and joins them to the main thread.

use std::sync::{Arc, mpsc as blocking};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tess_server::{Acceptor, Limits, Proxies, TlsAcceptor};
use tokio::sync::mpsc;
use tokio::task;

use crate::connection_thread::{Batch, ConnectionThread, Input};
use crate::outboxes::Outboxes;
use crate::pacer::Pacer;

/// Threads that have started, and wait for their parts. With none, the main thread serves the connections too.
pub(crate) struct Threads(Vec<blocking::Sender<ConnectionThread>>);

/// The main thread's ends of the connection threads.
pub(crate) struct Joined {
    pub(crate) acceptor: Arc<Acceptor>,
    pub(crate) inputs: mpsc::UnboundedReceiver<Batch<Input>>,
    pub(crate) outboxes: Outboxes,
}

impl Threads {
    /// Starts as many of them as the machine allows. Their bursts begin together, so the main thread gets their requests at once.
    pub(crate) fn start(count: usize, linger: Duration) -> Self {
        let epoch = Instant::now();
        let start = |_| -> Result<_> {
            let ((sender, part), (ready, is_ready)) =
                (blocking::channel::<ConnectionThread>(), blocking::channel());
            thread::Builder::new().name("connections".into()).spawn(move || {
                let pacer = Arc::new(Pacer::new(epoch, linger));
                match pacer.runtime() {
                    Ok(runtime) => {
                        _ = ready.send(Ok(()));
                        part.recv().into_iter().for_each(|part| runtime.block_on(part.run(pacer.clone())));
                    }
                    Err(error) => _ = ready.send(Err(error)),
                }
            })?;
            is_ready.recv()??;
            Ok(sender)
        };
        let warn = |error: &_| tracing::warn!("going on with fewer threads than {count}: {error}");
        Self((0..count).filter(|_| count > 1).map_while(|it| start(it).inspect_err(warn).ok()).collect())
    }

    pub(crate) fn is_main_thread_alone(&self) -> bool {
        self.0.is_empty()
    }

    /// How many serve connections.
    pub(crate) fn count(&self) -> usize {
        self.0.len().max(1)
    }

    /// Must be called in the main thread's runtime, whose pacer this is. The limits are those of one thread.
    pub(crate) fn join(
        self,
        limits: &Limits,
        proxies: &Proxies,
        tls: Option<&TlsAcceptor>,
        pacer: &Arc<Pacer>,
    ) -> Joined {
        let (acceptor, dials) = Acceptor::new(self.count(), limits, proxies.clone());
        let (sender, inputs) = mpsc::unbounded_channel();
        let outboxes = dials.into_iter().enumerate().map(|(index, dials)| {
            let (outbox, outputs) = mpsc::unbounded_channel();
            let (limits, proxies, tls) = (limits.clone(), proxies.clone(), tls.cloned());
            let part = ConnectionThread { limits, proxies, tls, dials, inputs: sender.clone(), outputs };
            match self.0.get(index) {
                Some(thread) => _ = thread.send(part),
                None => _ = task::spawn_local(part.run(pacer.clone())),
            }
            outbox
        });
        Joined { acceptor, inputs, outboxes: Outboxes::new(outboxes.collect()) }
    }
}
