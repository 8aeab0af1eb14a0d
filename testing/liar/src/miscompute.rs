//! A replica whose state goes wrong: once, as after a flipped bit, or every time, as under another release.

use tess_protocol::Height;
use tess_replica::{Done, Job, Worker, WorkerKind, Workers};

/// Makes a replica get its state wrong in the first block that it executes from `height` on. Replicas that do so in
/// the same block agree with each other.
pub fn miscompute_from(height: Height, workers: Workers) -> Workers {
    wrap(height, false, workers)
}

/// Makes a replica get every block from `height` on wrong, however often it executes it. All such replicas agree.
pub fn follow_other_rules_from(height: Height, workers: Workers) -> Workers {
    wrap(height, true, workers)
}

fn wrap(height: Height, is_lasting: bool, workers: Workers) -> Workers {
    let wrap = |(lane, worker)| -> (WorkerKind, Box<dyn Worker>) {
        match lane {
            WorkerKind::State => (lane, Box::new(Miscomputing { worker, from: Some(height), is_lasting })),
            _ => (lane, worker),
        }
    };
    workers.into_iter().map(wrap).collect()
}

/// The state's worker, with stray writes to come.
struct Miscomputing {
    worker: Box<dyn Worker>,
    from: Option<Height>,
    is_lasting: bool,
}

impl Worker for Miscomputing {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let (mut done, mut waiting) = (Vec::new(), Vec::new());
        for job in jobs {
            if job.executes().zip(self.from).is_some_and(|(height, from)| height >= from) {
                done.extend(self.worker.run(std::mem::take(&mut waiting)));
                self.from = self.from.filter(|_| self.is_lasting);
                self.worker.with_state(&mut |state| state.put(b"a flipped bit", &[1]));
            }
            waiting.push(job);
        }
        done.extend(self.worker.run(waiting));
        done
    }
}
