//! A replica whose state goes wrong: once, as after a flipped bit, or every time, as under another release.

use tess_protocol::Height;
use tess_replica::{Done, Job, Worker, WorkerKind, Workers};

/// Makes a replica get its state wrong in the first block that it executes from `height` on. Replicas that do so in
/// the same block agree with each other. It does so the first so many `times` that it gets there.
pub fn miscompute_from(height: Height, times: u32, workers: Workers) -> Workers {
    wrap(height, Some(times), workers)
}

/// Makes a replica get every block from `height` on wrong, however often it executes it. All such replicas agree.
pub fn follow_other_rules_from(height: Height, workers: Workers) -> Workers {
    wrap(height, None, workers)
}

fn wrap(height: Height, times: Option<u32>, workers: Workers) -> Workers {
    let wrap = |(lane, worker)| -> (WorkerKind, Box<dyn Worker>) {
        match lane {
            WorkerKind::State => (lane, Box::new(Miscomputing { worker, from: height, times, last: None })),
            _ => (lane, worker),
        }
    };
    workers.into_iter().map(wrap).collect()
}

/// The state's worker, with stray writes to come.
struct Miscomputing {
    worker: Box<dyn Worker>,
    from: Height,
    /// Absent if it goes wrong in every block, for good.
    times: Option<u32>,
    /// The last block that it has executed from there on.
    last: Option<Height>,
}

impl Worker for Miscomputing {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let (mut done, mut waiting) = (Vec::new(), Vec::new());
        for job in jobs {
            if let Some(height) = job.executes().filter(|height| *height >= self.from)
                && let is_anew = self.last.replace(height).is_none_or(|last| height <= last)
                && self.times.is_none_or(|times| times > 0 && is_anew)
            {
                done.extend(self.worker.run(std::mem::take(&mut waiting)));
                self.times = self.times.map(|times| times - 1);
                self.worker.with_state(&mut |state| state.put(b"a flipped bit", &[1]));
            }
            waiting.push(job);
        }
        done.extend(self.worker.run(waiting));
        done
    }
}
