use crate::job::{JobResult, Task};
use crate::{Done, Job, Worker};

/// Writes the parts of checkpoints, and reads them back. No call waits for either.
pub(crate) struct CheckpointWorker;

impl Worker for CheckpointWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let write = |job: Job| match job.0 {
            Task::Checkpoint(part) => Some(Done(JobResult::CheckpointWritten(part.write()))),
            Task::Scrub(mut scrub, turn) => {
                turn.into_iter().for_each(|turn| scrub.drop_cache(turn));
                scrub.read();
                Some(Done(JobResult::ScrubRead(scrub)))
            }
            Task::RetryRead(read, unread) => Some(Done(JobResult::ReadRetried(read, unread.retry()))),
            _ => None,
        };
        jobs.into_iter().filter_map(write).collect()
    }
}
