//! Many trials at once. Each keeps to one thread, so what it does depends on its seed alone.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, mpsc};
use std::thread;

use crate::{Control, Passed, trial};

/// A seed that broke a promise, or made a replica panic.
#[derive(Clone, Debug)]
pub struct Finding {
    pub seed: u64,
    pub message: String,
}

/// Hands each result to `report` as it comes, until that has had enough.
pub fn search(
    seeds: impl Iterator<Item = u64> + Send,
    control: Option<Control>,
    threads: usize,
    mut report: impl FnMut((u64, Result<Passed, Finding>)) -> ControlFlow<()>,
) {
    let finding = |seed| move |message| Finding { seed, message };
    in_parallel(
        seeds,
        threads,
        |seed| trial(seed, control),
        |seed, result| report((seed, result.map_err(finding(seed)))),
    );
}

/// Runs `task` on every item, and reports each result, or the message of its panic, as it comes.
#[allow(clippy::disallowed_methods, reason = "threads only share out the items")]
pub(crate) fn in_parallel<I: Copy + Send, T: Send>(
    items: impl Iterator<Item = I> + Send,
    threads: usize,
    task: impl Fn(I) -> T + Sync,
    mut report: impl FnMut(I, Result<T, String>) -> ControlFlow<()>,
) {
    let (items, task) = (Mutex::new(items), &task);
    let next = || items.lock().ok()?.next();
    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(move || {
                while let Some(item) = next()
                    && sender.send((item, attempt(|| task(item)))).is_ok()
                {}
            });
        }
        _ = results.into_iter().try_for_each(|(item, result)| report(item, result));
    });
}

fn attempt<T>(task: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(task)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        // `assert_eq` puts its own words first.
        text.unwrap_or("a panic").trim_start_matches("assertion `left == right` failed: ").to_owned()
    })
}
