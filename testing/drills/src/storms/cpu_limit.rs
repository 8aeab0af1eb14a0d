//! Holds gateways to a share of a core, so that a small crowd can overload them, by stopping each when it is in debt.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// A gateway may save up its share for this long.
const BURST: Duration = Duration::from_millis(50);

/// One gateway's process. Dropping this lets it run freely.
pub(super) struct CpuLimit {
    pid: Pid,
    credit_s: f64,
    is_stopped: bool,
    last: (Instant, Scheduled),
    first: (Instant, Scheduled),
}

/// What the kernel says of a gateway's threads, together.
#[derive(Clone, Copy)]
struct Scheduled {
    ran_s: f64,
    /// It could have run, but the machine had no core for it.
    starved_s: f64,
}

impl CpuLimit {
    pub(super) fn new(pid: u32) -> Result<Self> {
        let pid = Pid::from_raw(pid as i32).context("a gateway has no process")?;
        let first = (Instant::now(), Scheduled::read(pid)?);
        Ok(Self { pid, credit_s: 0.0, is_stopped: false, last: first, first })
    }

    /// To be called every few milliseconds. A share of 0 stops the gateway, and 1 does not limit it.
    pub(super) fn enforce(&mut self, share: f64) -> Result<()> {
        let (now, (then, before)) = ((Instant::now(), Scheduled::read(self.pid)?), self.last);
        let earned_s = share * (now.0 - then).as_secs_f64() - (now.1.ran_s - before.ran_s);
        (self.last, self.credit_s) = (now, (self.credit_s + earned_s).min(share * BURST.as_secs_f64()));
        let is_stopped = share < 1.0 && self.credit_s <= 0.0;
        if std::mem::replace(&mut self.is_stopped, is_stopped) != is_stopped {
            kill_process(self.pid, if is_stopped { Signal::STOP } else { Signal::CONT })?;
        }
        Ok(())
    }

    /// How long it has run in all, as of the last call to [`enforce`](Self::enforce).
    pub(super) fn ran_s(&self) -> f64 {
        self.last.1.ran_s
    }

    /// The shares of the time so far for which it ran, and for which it was starved.
    pub(super) fn shares(&self) -> (f64, f64) {
        let ((began, first), (now, last)) = (self.first, self.last);
        let seconds = (now - began).as_secs_f64();
        ((last.ran_s - first.ran_s) / seconds, (last.starved_s - first.starved_s) / seconds)
    }
}

impl Drop for CpuLimit {
    fn drop(&mut self) {
        _ = kill_process(self.pid, Signal::CONT);
    }
}

impl Scheduled {
    fn read(pid: Pid) -> Result<Self> {
        let mut sum = Self { ran_s: 0.0, starved_s: 0.0 };
        for thread in fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid()))? {
            // Only a thread that looks up a name ever ends.
            let Ok(text) = fs::read_to_string(thread?.path().join("schedstat")) else { continue };
            let mut seconds = text.split_whitespace().map(|ns| ns.parse::<f64>().map(|ns| ns / 1e9));
            let (ran_s, starved_s) = seconds.next().zip(seconds.next()).context("schedstat is too short")?;
            sum = Self { ran_s: sum.ran_s + ran_s?, starved_s: sum.starved_s + starved_s? };
        }
        Ok(sum)
    }
}
