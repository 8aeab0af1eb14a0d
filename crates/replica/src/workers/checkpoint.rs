use crate::job::{Report, Task};
use crate::{Done, Job, Worker};

/// Writes the parts of checkpoints, which no call waits for.
pub(crate) struct CheckpointWorker;

impl Worker for CheckpointWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let write = |job: Job| match job.0 {
            Task::Checkpoint(part) => Some(Done(Report::CheckpointWritten(part.write()))),
            _ => None,
        };
        jobs.into_iter().filter_map(write).collect()
    }
}
