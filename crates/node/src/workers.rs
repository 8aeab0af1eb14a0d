//! A thread for each of the replica's workers.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use tess_replica::{Job, Lane, Worker};

use crate::mailbox::{Mail, ShellHandle};
use crate::yielding::Yielder;

/// A third of the usual share of a contended core: out of the way of calls, but never starved.
const CHECKPOINT_NICENESS: i32 = 5;

/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;

/// The channels have no bound of their own, because the replica bounds its outstanding jobs, and the log's by rule H11.
pub(crate) struct Workers {
    threads: Vec<WorkerThread>,
    is_yielding: Arc<AtomicBool>,
}

struct WorkerThread {
    lane: Lane,
    assigned: Vec<Job>,
    /// How many jobs it has been given and has not finished.
    unfinished: Arc<AtomicUsize>,
    jobs: mpsc::Sender<Vec<Job>>,
    thread: JoinHandle<()>,
}

/// A worker, with the ends of its channels.
struct WorkerContext {
    worker: Box<dyn Worker>,
    inbox: mpsc::Receiver<Vec<Job>>,
    unfinished: Arc<AtomicUsize>,
    reports: ShellHandle,
    yielder: Yielder,
}

impl Workers {
    pub(crate) fn start(workers: Vec<(Lane, Box<dyn Worker>)>, reports: &ShellHandle) -> io::Result<Self> {
        let is_yielding = Arc::new(AtomicBool::new(false));
        let start = |(lane, worker)| {
            let (jobs, inbox) = mpsc::channel();
            let unfinished = Arc::<AtomicUsize>::default();
            let context = WorkerContext {
                worker,
                inbox,
                unfinished: unfinished.clone(),
                reports: reports.clone(),
                yielder: Yielder::new(is_yielding.clone()),
            };
            let thread =
                thread::Builder::new().name(format!("{lane:?}").to_lowercase()).stack_size(STACK_BYTES);
            let thread = thread.spawn(move || context.work(lane))?;
            Ok(WorkerThread { lane, assigned: Vec::new(), unfinished, jobs, thread })
        };
        Ok(Self { threads: workers.into_iter().map(start).collect::<io::Result<_>>()?, is_yielding })
    }

    pub(crate) fn set_yielding(&self, is_yielding: bool) {
        self.is_yielding.store(is_yielding, Ordering::Relaxed);
    }

    /// Of a lane's workers, the first that has least to do gets the job. So under a light load the others never wake.
    pub(crate) fn assign(&mut self, job: Job) {
        let of_lane = self.threads.iter_mut().filter(|worker| worker.lane == job.lane());
        let worker = of_lane.min_by_key(|worker| worker.unfinished.load(Ordering::Relaxed));
        let worker = worker.expect("the replica gave us a worker for each lane");
        worker.unfinished.fetch_add(1, Ordering::Relaxed);
        worker.assigned.push(job);
    }

    /// Hands over all that was assigned, with one wake-up for each worker.
    pub(crate) fn dispatch(&mut self) {
        for worker in self.threads.iter_mut().filter(|worker| !worker.assigned.is_empty()) {
            // Only a panic ends a worker early, and that ends the process.
            let _ = worker.jobs.send(mem::take(&mut worker.assigned));
        }
    }

    /// Waits for the jobs in hand.
    pub(crate) fn finish(self) {
        self.set_yielding(false);
        let threads: Vec<_> = self.threads.into_iter().map(|worker| worker.thread).collect();
        for thread in threads {
            let _ = thread.join();
        }
    }
}

impl WorkerContext {
    fn work(mut self, lane: Lane) {
        if lane == Lane::Checkpoint {
            // On Linux this is the calling thread's own. Adding to it is never refused.
            let _ = rustix::process::nice(CHECKPOINT_NICENESS);
        }
        while let Ok(mut jobs) = self.inbox.recv() {
            jobs.extend(self.inbox.try_iter().flatten());
            let count = jobs.len();
            let done = self.worker.run(jobs);
            self.unfinished.fetch_sub(count, Ordering::Relaxed);
            if !done.is_empty() && !self.reports.post(Mail::Done(done)) {
                return;
            }
            // The others work for votes or for peers.
            if matches!(lane, Lane::State | Lane::Verifier | Lane::Checkpoint) {
                self.yielder.rest();
            }
        }
    }
}
