//! Logs once a second what the node's threads and its machine have spent, for `cargo xtask timeline`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use tess_protocol::NodeId;
use tracing::Level;

use crate::Config;

const PERIOD: Duration = Duration::from_secs(1);

/// Microseconds. `kernel` is a part of `running`, and `queued` is the wait for a processor.
#[derive(Clone, Copy, Default)]
struct Spent {
    running: u64,
    kernel: u64,
    queued: u64,
}

/// It does nothing unless the log's levels include `timeline=debug`.
pub(crate) fn start(config: &Config) -> Result<()> {
    if tracing::enabled!(target: "timeline", Level::DEBUG) {
        let me = config.replica()?.identity.node;
        thread::Builder::new().name("timeline".into()).spawn(move || keep_logging(me))?;
    }
    Ok(())
}

fn keep_logging(me: NodeId) {
    let system = rustix::system::uname();
    let machine = system.nodename().to_string_lossy();
    let (mut threads, mut ticks) = (BTreeMap::new(), machine_ticks().unwrap_or_default());
    loop {
        log_threads(&mut threads);
        thread::sleep(PERIOD);
        let before = std::mem::replace(&mut ticks, machine_ticks().unwrap_or_default());
        let [busy, idle, disk, stolen] = std::array::from_fn(|i| ticks[i].saturating_sub(before[i]));
        tracing::debug!(target: "timeline", node = %me, %machine, busy, idle, disk, stolen, "machine");
    }
}

/// The threads of a pool are added up. `last` has each one's totals at the last call.
fn log_threads(last: &mut BTreeMap<std::ffi::OsString, Spent>) {
    let (earlier, mut by_name) = (std::mem::take(last), BTreeMap::<String, Spent>::new());
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let Some((name, now)) = thread_totals(&task.path()) else { continue };
        let before = earlier.get(&task.file_name()).copied().unwrap_or_default();
        let sum = by_name.entry(name).or_default();
        sum.running += now.running.saturating_sub(before.running);
        sum.kernel += now.kernel.saturating_sub(before.kernel);
        sum.queued += now.queued.saturating_sub(before.queued);
        last.insert(task.file_name(), now);
    }
    for (name, Spent { running, kernel, queued }) in by_name.into_iter().filter(|(_, it)| it.running > 0) {
        tracing::debug!(target: "timeline", %name, running, kernel, queued, "threads");
    }
}

/// The layout of both files is in proc_pid_stat(5) and the kernel's sched-stats.rst.
fn thread_totals(task: &Path) -> Option<(String, Spent)> {
    let stat = fs::read_to_string(task.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let kernel_ticks = *numbers(fields).get(12)?;
    let scheduled = numbers(&fs::read_to_string(task.join("schedstat")).ok()?);
    let spent = Spent {
        running: scheduled.first()? / 1000,
        kernel: kernel_ticks * 1_000_000 / rustix::param::clock_ticks_per_second(),
        queued: scheduled.get(1)? / 1000,
    };
    Some((name.trim_end_matches(|it: char| !it.is_alphabetic()).replace(' ', "-"), spent))
}

/// Busy, idle, idle with a thread waiting for the disk, and withheld by a virtual machine's host.
fn machine_ticks() -> Option<[u64; 4]> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let [_, user, nice, system, idle, disk, irq, soft_irq, stolen, ..] = numbers(stat.lines().next()?)[..]
    else {
        return None;
    };
    Some([user + nice + system + irq + soft_irq, idle, disk, stolen])
}

/// A word that is no such number keeps its place, as 0.
fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}
