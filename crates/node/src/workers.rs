//! A thread for each of the replica's workers.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use tess_replica::{Done, Job, Worker, WorkerKind};

use crate::lock;
use crate::mailbox::{Mail, ShellHandle};
use crate::yielding::Yielder;

/// A third of the usual share of a contended core: out of the way of calls, but never starved.
const CHECKPOINT_NICENESS: i32 = 5;

/// The sandbox bounds a cell's stack by counting, and this leaves that bound ample room.
const STACK_BYTES: usize = 16 << 20;

/// The channels have no bound of their own, because the replica bounds its outstanding jobs, and the log's by rule `flow.log`.
pub(crate) struct Workers {
    threads: Vec<WorkerThread>,
    /// Rule `verify.brief`. The jobs that wait for [`Self::run_brief_jobs`].
    brief: Vec<Job>,
    is_yielding: Arc<AtomicBool>,
}

/// Its own thread holds it while it has jobs. Otherwise the core's thread may borrow it.
type SharedWorker = Arc<Mutex<Box<dyn Worker>>>;

struct WorkerThread {
    lane: WorkerKind,
    worker: SharedWorker,
    assigned: Vec<Job>,
    /// How many jobs it has been given and has not finished.
    unfinished: Arc<AtomicUsize>,
    jobs: mpsc::Sender<Vec<Job>>,
    thread: JoinHandle<()>,
}

/// A worker, with the ends of its channels.
struct WorkerContext {
    worker: SharedWorker,
    inbox: mpsc::Receiver<Vec<Job>>,
    unfinished: Arc<AtomicUsize>,
    reports: ShellHandle,
    yielder: Yielder,
}

impl Workers {
    pub(crate) fn start(
        workers: Vec<(WorkerKind, Box<dyn Worker>)>,
        reports: &ShellHandle,
    ) -> io::Result<Self> {
        let is_yielding = Arc::new(AtomicBool::new(false));
        let start = |(lane, worker)| {
            let (jobs, inbox) = mpsc::channel();
            let unfinished = Arc::<AtomicUsize>::default();
            let worker = Arc::new(Mutex::new(worker));
            let context = WorkerContext {
                worker: worker.clone(),
                inbox,
                unfinished: unfinished.clone(),
                reports: reports.clone(),
                yielder: Yielder::new(is_yielding.clone()),
            };
            let thread =
                thread::Builder::new().name(format!("{lane:?}").to_lowercase()).stack_size(STACK_BYTES);
            let thread = thread.spawn(move || context.work(lane))?;
            Ok(WorkerThread { lane, worker, assigned: Vec::new(), unfinished, jobs, thread })
        };
        let threads = workers.into_iter().map(start).collect::<io::Result<_>>()?;
        Ok(Self { threads, brief: Vec::new(), is_yielding })
    }

    pub(crate) fn set_yielding(&self, is_yielding: bool) {
        self.is_yielding.store(is_yielding, Ordering::Relaxed);
    }

    pub(crate) fn assign(&mut self, job: Job) {
        if job.is_brief() { self.brief.push(job) } else { self.assign_to_thread(job) }
    }

    /// Runs them on this thread, each with an idle worker. One that finds none waits for a worker's thread like any other.
    pub(crate) fn run_brief_jobs(&mut self) -> Vec<Done> {
        let mut done = Vec::new();
        for job in mem::take(&mut self.brief) {
            // The last is the least likely to be given a job meanwhile.
            let mut of_lane = self.threads.iter().rev().filter(|it| it.lane == job.lane());
            if let Some(mut worker) = of_lane.find_map(|it| it.worker.try_lock().ok()) {
                done.extend(worker.run(vec![job]));
                continue;
            }
            self.assign_to_thread(job);
            self.dispatch();
        }
        done
    }

    /// Of a lane's workers, the first that has least to do gets the job. So under a light load the others never wake.
    fn assign_to_thread(&mut self, job: Job) {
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
    fn work(mut self, lane: WorkerKind) {
        match lane {
            // On Linux this is the calling thread's own. Adding to it is never refused.
            WorkerKind::Checkpoint | WorkerKind::Cleaner => _ = rustix::process::nice(CHECKPOINT_NICENESS),
            WorkerKind::Log | WorkerKind::Streams => crate::time_slice::shorten(),
            _ => {}
        }
        while let Ok(mut jobs) = self.inbox.recv() {
            jobs.extend(self.inbox.try_iter().flatten());
            let (mut count, mut is_heard) = (jobs.len(), true);
            lock(&self.worker).run_and_report(jobs, &mut |done| {
                self.unfinished.fetch_sub(mem::take(&mut count), Ordering::Relaxed);
                is_heard &= done.is_empty() || self.reports.post(Mail::Done(done));
            });
            if !is_heard {
                return;
            }
            // The others work for votes or for peers.
            if matches!(
                lane,
                WorkerKind::State | WorkerKind::Verifier | WorkerKind::Checkpoint | WorkerKind::Cleaner
            ) {
                self.yielder.rest();
            }
        }
    }
}
