use std::sync::{Arc, Mutex};

use tess_state::Pool;

use super::{Spool, lock};
use crate::job::{JobResult, Task};
use crate::{Done, Job, Worker};

/// Writes the parts of checkpoints, and reads them back. No call waits for either. It may have a pool to encode them on.
pub(crate) struct CheckpointWorker {
    pub(crate) encoders: Option<(Arc<dyn Pool>, usize)>,
    pub(crate) spool: Arc<Mutex<Spool>>,
}

impl Worker for CheckpointWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let write = |job: Job| match job.0 {
            Task::Checkpoint(part) => {
                lock(&self.spool).make_room_for(part.planned_bytes());
                Some(Done(JobResult::CheckpointWritten(match &self.encoders {
                    Some((pool, tasks)) => part.write_on(&**pool, *tasks),
                    None => part.write(),
                })))
            }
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

/// Frees the disk of dead records, and converts an old store. No checkpoint waits for either.
pub(crate) struct CleanerWorker;

impl Worker for CleanerWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let clean = |job: Job| {
            let Task::Clean(step) = job.0 else { return None };
            let cleaned = step.run();
            cleaned
                .trouble()
                .inspect(|trouble| tracing::warn!("cleaning will be tried again later: {trouble}"));
            Some(Done(JobResult::Cleaned(cleaned)))
        };
        jobs.into_iter().filter_map(clean).collect()
    }
}
