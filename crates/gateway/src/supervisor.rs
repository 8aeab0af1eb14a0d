//! Keeps one [worker](crate::worker) running. One that ends or falls silent is replaced, and only its own clients dial again.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Error;
use tess_client::clock;
use tess_server::{CertificateBytes, PassedDials, ServerCertificate, WorkerFault};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::sleep;

use crate::Config;
use crate::connection_thread::{Batch, Input, Output, Unhandled};
use crate::metrics::Samples;
use crate::sizes::Sizes;
use crate::worker::{Orders, Process, Sockets, exchange};

const RESTART_PAUSE: Duration = Duration::from_millis(500);
/// The gateway does not start if one of its workers fails so often before it has ever run.
const FAILED_STARTS_MAX: u32 = 10;

/// The gateway's end of one connection thread that runs in workers.
pub(crate) struct Supervisor {
    file: PathBuf,
    orders: Orders,
    thread: usize,
}

impl Supervisor {
    pub(crate) fn new(file: &Path, config: &Config, sizes: Sizes, thread: usize, epoch: Instant) -> Self {
        Self { file: file.into(), orders: Orders::new(config, sizes, epoch), thread }
    }

    /// Stands in for a connection thread, and returns only if no process has ever run. One that has is replaced as soon as the
    /// machine allows, and the other workers take new clients meanwhile.
    pub(crate) async fn run(
        self,
        mut dials: PassedDials,
        certificate: Option<Arc<ServerCertificate>>,
        inputs: UnboundedSender<Batch<Input>>,
        (outbox, mut outputs): (UnboundedSender<Batch<Output>>, UnboundedReceiver<Batch<Output>>),
    ) -> Error {
        let (mut failed_starts, mut has_ever_run) = (0, false);
        loop {
            let (has_run, bytes) = (Cell::new(false), certificate.as_ref().map(|it| it.bytes()));
            let started = Process::start(&self.file, &self.orders, dials.next_numbering(), bytes.as_ref());
            let (process, error) = match started {
                Ok((process, Sockets { batches, dials: socket })) => {
                    let fault = tokio::select! {
                        Err(error) = exchange(batches, &mut outputs, &inputs) => WorkerFault::from(error),
                        fault = dials.pass_on(socket, &has_run) => fault,
                        never = pass_certificates(certificate.as_deref().zip(bytes), &outbox) => match never {},
                    };
                    (Some(process), Error::from(fault))
                }
                Err(error) => (None, error),
            };
            failed_starts = if has_run.get() { 0 } else { failed_starts + 1 };
            has_ever_run |= has_run.get();
            if failed_starts == FAILED_STARTS_MAX && !has_ever_run {
                return error.context("cannot start a worker process");
            }
            if failed_starts == 0 || failed_starts.is_power_of_two() {
                tracing::error!(worker = self.thread, failed_starts, "replacing a worker process: {error}");
            }
            dials.mark_absent();
            if failed_starts > 0 {
                dials.turn_away();
            }
            _ = inputs.send(batch_of(Input::Lost(self.thread)));
            let pause = async {
                if let Some(process) = process {
                    process.end().await;
                }
                sleep(RESTART_PAUSE).await;
            };
            tokio::select! {
                () = pause => {}
                () = answer_for_nobody(&mut outputs, &inputs) => {}
            }
        }
    }
}

/// Tells a worker of each certificate after the one that it began with.
async fn pass_certificates(
    certificate: Option<(&ServerCertificate, CertificateBytes)>,
    outbox: &UnboundedSender<Batch<Output>>,
) -> Infallible {
    let Some((certificate, mut known)) = certificate else { return pending().await };
    loop {
        known = certificate.other_than(&known).await;
        _ = outbox.send(batch_of(Output::Certificate(known.clone())));
    }
}

/// Drops what is meant for a process that has gone, so that it holds no memory, and keeps the admin port from waiting for samples.
async fn answer_for_nobody(
    outputs: &mut UnboundedReceiver<Batch<Output>>,
    inputs: &UnboundedSender<Batch<Input>>,
) {
    while let Some(batch) = outputs.recv().await {
        for output in &batch.messages {
            if let Output::Sample(question) = output {
                _ = inputs.send(batch_of(Input::Samples(*question, Samples::new())));
            }
        }
    }
}

fn batch_of<T>(message: T) -> Batch<T> {
    Batch::new(clock::now(), vec![message], 0, &Unhandled::default())
}
