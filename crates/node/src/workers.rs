//! A thread for each of the replica's workers.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use tess_replica::{Done, Job, Lane, Worker};
use tokio::sync::mpsc::UnboundedSender;

/// A third of the usual share of a contended core: out of the way of calls, but never starved.
const CHECKPOINT_NICENESS: i32 = 5;

/// A ninth. Catching up takes all the CPU that it can get, and the other nodes of a machine have calls waiting.
const STRAGGLER_NICENESS: i32 = 10;

/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;

/// The channels have no bound of their own, because the replica bounds its outstanding jobs.
pub(crate) struct Workers {
    threads: Vec<WorkerThread>,
    is_straggling: Arc<AtomicBool>,
}

struct WorkerThread {
    lane: Lane,
    assigned: Vec<Job>,
    jobs: mpsc::Sender<Vec<Job>>,
    thread: JoinHandle<()>,
}

/// A worker, with the ends of its channels.
struct Bench {
    worker: Box<dyn Worker>,
    inbox: mpsc::Receiver<Vec<Job>>,
    reports: UnboundedSender<Vec<Done>>,
}

impl Workers {
    pub(crate) fn start(
        workers: Vec<(Lane, Box<dyn Worker>)>,
        reports: &UnboundedSender<Vec<Done>>,
    ) -> io::Result<Self> {
        let is_straggling = Arc::new(AtomicBool::new(false));
        let start = |(lane, worker)| {
            let ((jobs, inbox), is_straggling) = (mpsc::channel(), is_straggling.clone());
            let bench = Bench { worker, inbox, reports: reports.clone() };
            let thread = thread_for(lane).spawn(move || bench.work(lane, &is_straggling))?;
            Ok(WorkerThread { lane, assigned: Vec::new(), jobs, thread })
        };
        Ok(Self { threads: workers.into_iter().map(start).collect::<io::Result<_>>()?, is_straggling })
    }

    pub(crate) fn assign(&mut self, job: Job) {
        let worker = self.threads.iter_mut().find(|worker| worker.lane == job.lane());
        worker.expect("the replica gave us a worker for each lane").assigned.push(job);
    }

    pub(crate) fn give_way(&self, is_straggling: bool) {
        self.is_straggling.store(is_straggling, Ordering::Relaxed);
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
        let threads: Vec<_> = self.threads.into_iter().map(|worker| worker.thread).collect();
        for thread in threads {
            let _ = thread.join();
        }
    }
}

impl Bench {
    fn work(mut self, lane: Lane, is_straggling: &AtomicBool) {
        if lane == Lane::Checkpoint {
            be_nicer(CHECKPOINT_NICENESS);
        }
        let gives_way = || lane == Lane::State && is_straggling.load(Ordering::Relaxed);
        while self.run_next() {
            // A thread may not take its niceness back, so it lends the bench to another. If none can be had, it goes on.
            if gives_way() {
                let straggle = || {
                    be_nicer(STRAGGLER_NICENESS);
                    while gives_way() && self.run_next() {}
                };
                thread::scope(|scope| drop(thread_for(lane).spawn_scoped(scope, straggle)));
            }
        }
    }

    /// Waits for jobs and runs them. Returns whether there may be more.
    fn run_next(&mut self) -> bool {
        let Ok(mut jobs) = self.inbox.recv() else { return false };
        jobs.extend(self.inbox.try_iter().flatten());
        let done = self.worker.run(jobs);
        done.is_empty() || self.reports.send(done).is_ok()
    }
}

fn thread_for(lane: Lane) -> thread::Builder {
    thread::Builder::new().name(format!("{lane:?}").to_lowercase()).stack_size(STACK_BYTES)
}

fn be_nicer(by: i32) {
    // On Linux this is the calling thread's own. Adding to it is never refused.
    let _ = rustix::process::nice(by);
}
