//! The loop, and the watch that is kept on it.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use fastrand::Rng;

use crate::mutate::mutate;
use crate::{Subject, meter};

/// Borsh sets aside up to 1 MiB on a length's word alone, and a place in a checkpoint may name 2 MiB.
const ALLOWANCE_BYTES: usize = 4 << 20;
const ALLOWANCE_PER_BYTE: usize = 256;
/// Mutants that were accepted are kept to be damaged further.
const SURVIVORS_MAX: usize = 64;

#[derive(Clone, Copy)]
pub struct Plan {
    pub seed: u64,
    pub inputs: u64,
    /// Stops early, with fewer inputs.
    pub time_max: Duration,
    /// One input that takes this long is a hang.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub inputs: u64,
    pub accepted: u64,
    /// The most that one input made its target allocate.
    pub peak_bytes: usize,
}

#[derive(Debug)]
pub struct Finding {
    pub problem: String,
    /// How many inputs had passed.
    pub after: u64,
    pub input: Vec<u8>,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "after {} inputs, {}: {:.2000}", self.after, self.problem, hex::encode(&self.input))
    }
}

/// How many inputs have passed, and the one in hand. Nothing until the target is built.
type Progress = Mutex<Option<(u64, Vec<u8>)>>;

/// A thread that hangs is left behind.
pub fn fuzz(subject: Subject, plan: Plan) -> Result<Report, Finding> {
    let (progress, (done, report)) = (Arc::new(Progress::default()), mpsc::channel());
    let feeding = progress.clone();
    let feeder = thread::spawn(move || done.send(feed(subject, plan, &feeding)));
    let now = || progress.lock().expect("nothing panics while holding it").clone();

    let problem = loop {
        let before = now();
        match report.recv_timeout(plan.patience) {
            Ok(Ok(report)) => return Ok(report),
            Ok(Err(bytes)) => break format!("it allocated {bytes} bytes"),
            Err(RecvTimeoutError::Timeout) if before.is_some() && before == now() => break "it hung".into(),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                let panic = feeder.join().expect_err("a feeder that returns has reported");
                let text = panic.downcast_ref::<String>().map(String::as_str);
                break format!("it panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or_default());
            }
        }
    };
    let (after, input) = now().unwrap_or_default();
    Err(Finding { problem, after, input })
}

/// The error is an allocation beyond the allowance.
fn feed(subject: Subject, plan: Plan, progress: &Progress) -> Result<Report, usize> {
    let (mut target, mut rng) = ((subject.target)(), Rng::with_seed(plan.seed));
    let (mut report, mut survivors, mut donor) = (Report::default(), Vec::<Vec<u8>>::new(), Vec::new());
    let began = Instant::now();
    while report.inputs < plan.inputs && began.elapsed() < plan.time_max {
        let mut input = match rng.choice(&survivors).filter(|_| rng.u8(..4) == 0) {
            Some(survivor) => survivor.clone(),
            None => target.sample(&mut rng),
        };
        mutate(&mut input, &donor, &mut rng);
        *progress.lock().expect("nothing panics while holding it") = Some((report.inputs, input.clone()));

        let (is_accepted, bytes) = meter::measure(|| target.feed(&input));
        if bytes > ALLOWANCE_BYTES + ALLOWANCE_PER_BYTE * input.len() {
            return Err(bytes);
        }
        report.inputs += 1;
        report.peak_bytes = report.peak_bytes.max(bytes);
        if is_accepted {
            report.accepted += 1;
            if survivors.len() == SURVIVORS_MAX {
                survivors.swap_remove(rng.usize(..SURVIVORS_MAX));
            }
            survivors.push(input.clone());
        }
        donor = input;
    }
    Ok(report)
}
