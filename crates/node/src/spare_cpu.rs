//! Rule `time.stretch`. A wait for a processor shows a shortage only if few are idle.
//!
//! Nodes that share a machine wake together, and then queue for a moment even while half of it idles. Longer rounds would not
//! change that. See journal/needless-stretch.md.

use std::fs;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use tess_replica::CpuTime;

/// The kernel counts in hundredths of a second, and takes some microseconds for each processor to show that.
const INTERVAL: Duration = Duration::from_millis(200);
/// Waits count in full while at most this part of the time is idle, and less as more is.
const IDLE_WHEN_SHORT: f64 = 0.2;
/// They never count for less than this, since a quota can make a process wait on an idle machine.
const WEIGHT_MIN: f64 = 0.4;

/// Follows how idle the processors are that this thread may use. Where the kernel does not say, it takes them to be full.
pub(crate) struct SpareCpu {
    read_at: Instant,
    /// Idle, and in all.
    ticks: (u64, u64),
    weight: f64,
}

impl SpareCpu {
    pub(crate) fn new() -> Self {
        Self { read_at: Instant::now(), ticks: read_ticks().unwrap_or_default(), weight: 1.0 }
    }

    /// Takes off the part of a thread's wait that is no sign of a shortage.
    pub(crate) fn discount(&mut self, time: CpuTime) -> CpuTime {
        static OFF: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|it| it.contains("nospare")));
        if !*OFF && self.read_at.elapsed() >= INTERVAL {
            self.read_at = Instant::now();
            self.note(read_ticks().unwrap_or_default());
        }
        CpuTime { waiting: time.waiting.mul_f64(self.weight), ..time }
    }

    fn note(&mut self, (idle, all): (u64, u64)) {
        let (idle_before, all_before) = std::mem::replace(&mut self.ticks, (idle, all));
        let idle = idle.saturating_sub(idle_before) as f64 / all.saturating_sub(all_before).max(1) as f64;
        self.weight = (1.0 - 3.0 * (idle - IDLE_WHEN_SHORT)).clamp(WEIGHT_MIN, 1.0);
    }
}

fn read_ticks() -> Option<(u64, u64)> {
    Some(ticks_of(&fs::read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?))
}

/// Time that a host has withheld is not idle. Time in which a processor waited for a disk is.
fn ticks_of(stat: &str, usable: &CpuSet) -> (u64, u64) {
    let of_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|cpu| *cpu < CpuSet::MAX_CPU && usable.is_set(*cpu))?;
        let ticks: Vec<u64> = fields.take(8).filter_map(|field| field.parse().ok()).collect();
        Some((ticks.get(3)? + ticks.get(4)?, ticks.iter().sum::<u64>()))
    };
    stat.lines().filter_map(of_line).fold((0, 0), |sum, ticks| (sum.0 + ticks.0, sum.1 + ticks.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_count_in_full_only_while_the_usable_processors_are_busy() {
        let stat = "cpu  120 0 0 175 0 0 0 5 0 0\ncpu0 85 0 0 10 0 0 0 5 0 0\ncpu1 35 0 0 65 0 0 0 0 0 0\n\
                    cpu2 0 0 0 100 0 0 0 0 0 0\nintr 5 1 2 3 4 5\n";
        let weight = |cpus: &[usize]| {
            let (mut usable, mut spare) = (CpuSet::new(), SpareCpu { ticks: (0, 0), ..SpareCpu::new() });
            cpus.iter().for_each(|cpu| usable.set(*cpu));
            spare.note(ticks_of(stat, &usable));
            (100.0 * spare.weight).round()
        };

        assert_eq!([weight(&[0]), weight(&[1]), weight(&[0, 2]), weight(&[7])], [100.0, 40.0, 40.0, 100.0]);
    }
}
