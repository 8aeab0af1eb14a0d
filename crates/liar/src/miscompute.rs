//! A replica whose state goes wrong once, as after a flipped bit.

use tess_protocol::Height;
use tess_replica::{Done, Job, Lane, Worker, Workers};

/// Makes a replica get its state wrong in the first block that it executes from `height` on. Replicas that do so in
/// the same block agree with each other.
pub fn miscompute_from(height: Height, workers: Workers) -> Workers {
    let wrap = |(lane, worker)| -> (Lane, Box<dyn Worker>) {
        match lane {
            Lane::State => (lane, Box::new(Miscomputing { worker, from: Some(height) })),
            _ => (lane, worker),
        }
    };
    workers.into_iter().map(wrap).collect()
}

/// The state's worker, with one stray write to come.
struct Miscomputing {
    worker: Box<dyn Worker>,
    from: Option<Height>,
}

impl Worker for Miscomputing {
    fn run(&mut self, mut jobs: Vec<Job>) -> Vec<Done> {
        let is_due = |job: &Job| job.executes().zip(self.from).is_some_and(|(height, from)| height >= from);
        let Some(first) = jobs.iter().position(is_due) else { return self.worker.run(jobs) };
        let rest = jobs.split_off(first);
        let mut done = self.worker.run(jobs);
        self.from = None;
        self.worker.with_state(&mut |state| state.put(b"a flipped bit", &[1]));
        done.extend(self.worker.run(rest));
        done
    }
}
