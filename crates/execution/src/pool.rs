//! The threads on which groups run, and on which the state hashes a large block.

use std::sync::{Mutex, PoisonError};

use rayon_core::ThreadPoolBuilder;
use tess_failpoints::Failpoint;

/// As much as the thread that executes blocks has in a node, since handlers run on both.
const STACK_BYTES: usize = 16 << 20;

pub(crate) type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// The calling thread, and any others.
pub(crate) struct ThreadPool(Option<rayon_core::ThreadPool>);

impl ThreadPool {
    /// # Panics
    /// If this machine cannot start the threads.
    pub(crate) fn new(threads: usize) -> Self {
        Self((threads > 1).then(|| {
            let builder = ThreadPoolBuilder::new().num_threads(threads - 1).stack_size(STACK_BYTES);
            builder.thread_name(|_| "cells".into()).build().expect("this machine can start threads")
        }))
    }

    pub(crate) fn threads(&self) -> usize {
        1 + self.0.as_ref().map_or(0, rayon_core::ThreadPool::current_num_threads)
    }
}

impl tess_state::Pool for ThreadPool {
    /// Each thread begins with the task that it had last time, whose memory is in its cache. It then takes any that nobody has
    /// begun, so a thread that waits for a processor holds up little.
    fn run_all<'a>(&self, mut tasks: Vec<Task<'a>>) {
        let count = tasks.len();
        if Failpoint::TinyGroups.is_set() {
            (0..count).for_each(|index| tasks.swap(index, (index * index + 1) * self.threads() % count));
        }
        let Some(others) = &self.0 else { return tasks.into_iter().for_each(|task| task()) };
        let tasks = Vec::from_iter(tasks.into_iter().map(|task| Mutex::new(Some(task))));
        let take = |index: usize| tasks[index % count].lock().unwrap_or_else(PoisonError::into_inner).take();
        let work = || {
            let first = others.current_thread_index().map_or(0, |index| index + 1);
            (first..first + count).filter_map(take).for_each(|task| task());
        };
        others.in_place_scope(|scope| {
            (1..count.min(self.threads())).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }
}
