//! A thread for each of the replica's workers.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::{io, mem};

use tess_replica::{Done, Job, Lane, Worker};
use tokio::sync::mpsc::UnboundedSender;

/// A third of the usual share of a contended core: out of the way of calls, but never starved.
const CHECKPOINT_NICENESS: i32 = 5;

/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;

/// The channels have no bound of their own, because the replica bounds its outstanding jobs.
pub(crate) struct Workers(Vec<WorkerThread>);

struct WorkerThread {
    lane: Lane,
    assigned: Vec<Job>,
    jobs: mpsc::Sender<Vec<Job>>,
    thread: JoinHandle<()>,
}

impl Workers {
    pub(crate) fn start(
        workers: Vec<(Lane, Box<dyn Worker>)>,
        reports: &UnboundedSender<Vec<Done>>,
    ) -> io::Result<Self> {
        let start = |(lane, worker)| {
            let ((jobs, inbox), reports) = (mpsc::channel(), reports.clone());
            let builder = thread::Builder::new().name(format!("{lane:?}").to_lowercase());
            let thread =
                builder.stack_size(STACK_BYTES).spawn(move || work(lane, worker, &inbox, &reports))?;
            Ok(WorkerThread { lane, assigned: Vec::new(), jobs, thread })
        };
        workers.into_iter().map(start).collect::<io::Result<_>>().map(Self)
    }

    pub(crate) fn assign(&mut self, job: Job) {
        let worker = self.0.iter_mut().find(|worker| worker.lane == job.lane());
        worker.expect("the replica gave us a worker for each lane").assigned.push(job);
    }

    /// Hands over all that was assigned, with one wake-up for each worker.
    pub(crate) fn dispatch(&mut self) {
        for worker in self.0.iter_mut().filter(|worker| !worker.assigned.is_empty()) {
            // Only a panic ends a worker early, and that ends the process.
            let _ = worker.jobs.send(mem::take(&mut worker.assigned));
        }
    }

    /// Waits for the jobs in hand.
    pub(crate) fn finish(self) {
        let threads: Vec<_> = self.0.into_iter().map(|worker| worker.thread).collect();
        for thread in threads {
            let _ = thread.join();
        }
    }
}

fn work(
    lane: Lane,
    mut worker: Box<dyn Worker>,
    inbox: &mpsc::Receiver<Vec<Job>>,
    reports: &UnboundedSender<Vec<Done>>,
) {
    if lane == Lane::Checkpoint {
        // Refused only where the whole process is nicer already.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), CHECKPOINT_NICENESS);
    }
    while let Ok(mut jobs) = inbox.recv() {
        jobs.extend(inbox.try_iter().flatten());
        let done = worker.run(jobs);
        if !done.is_empty() && reports.send(done).is_err() {
            return;
        }
    }
}
