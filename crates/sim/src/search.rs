//! Many trials at once. Each keeps to one thread, so what it does depends on its seed alone.

use std::ops::ControlFlow;
use std::panic::catch_unwind;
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
#[allow(clippy::disallowed_methods, reason = "threads only share out the seeds")]
pub fn search(
    seeds: impl Iterator<Item = u64> + Send,
    control: Option<Control>,
    threads: usize,
    report: impl FnMut((u64, Result<Passed, Finding>)) -> ControlFlow<()>,
) {
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().ok()?.next();
    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(move || {
                while let Some(seed) = next()
                    && sender.send((seed, attempt(seed, control))).is_ok()
                {}
            });
        }
        _ = results.into_iter().try_for_each(report);
    });
}

fn attempt(seed: u64, control: Option<Control>) -> Result<Passed, Finding> {
    catch_unwind(|| trial(seed, control)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        // `assert_eq` puts its own words first.
        let message = text.unwrap_or("a panic").trim_start_matches("assertion `left == right` failed: ");
        Finding { seed, message: message.to_owned() }
    })
}
