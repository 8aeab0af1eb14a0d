use super::SharedState;
use crate::job::{JobResult, ReadTask, Task};
use crate::recovery::ancestry::prove_ancestry;
use crate::{Done, Job, Worker};

/// Reads versions of the state for peers, while blocks run. The state worker finds any damage that it meets.
pub(crate) struct ReadWorker(pub(crate) SharedState);

impl Worker for ReadWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let read = |job: Job| if let Task::Read(task) = job.0 { Some(Done(self.read(task))) } else { None };
        jobs.into_iter().filter_map(read).collect()
    }
}

impl ReadWorker {
    fn read(&self, task: ReadTask) -> JobResult {
        let versions = &self.0.versions;
        match task {
            ReadTask::ProveStream(job) => {
                let version = versions.get(job.height().0).ok();
                JobResult::StreamProven(job.run(version.as_ref()))
            }
            ReadTask::ServePiece(peer, request) => {
                let (piece, reads) = versions.serve(&request);
                JobResult::PieceServed(peer, piece, reads)
            }
            ReadTask::ProveAncestry(peer, height) => {
                let witness = versions.get(height.0).and_then(|version| prove_ancestry(&version));
                JobResult::AncestryProven(peer, witness.ok())
            }
        }
    }
}
