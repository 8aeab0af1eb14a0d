use std::path::PathBuf;

use crate::job::{Report, Task};
use crate::{Done, Job, Worker};

/// Modules compiled in one go. Any more are left to be compiled when they are needed, so none pile up here.
const COMPILED_MAX: usize = 2;

/// Does what no call waits for: writes the parts of checkpoints, and compiles new modules.
pub(crate) struct CheckpointWorker {
    pub(crate) module_cache: Option<PathBuf>,
}

impl Worker for CheckpointWorker {
    fn run(&mut self, jobs: Vec<Job>) -> Vec<Done> {
        let (mut done, mut compiled) = (Vec::new(), 0);
        for job in jobs {
            match job.0 {
                Task::Checkpoint(part) => done.push(Done(Report::CheckpointWritten(part.write()))),
                Task::Compile(wasm) if compiled < COMPILED_MAX => {
                    tess_execution::sandbox::precompile(&wasm, self.module_cache.as_deref());
                    compiled += 1;
                }
                _ => {}
            }
        }
        done
    }
}
