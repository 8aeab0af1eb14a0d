//! Some hosts, and the threads of the delay line between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::delay_line::{self, Counters, TICK_US};
use super::host::{Host, MTU, QUEUE_MS};

/// Dropping it stops its threads, and the namespaces go with the last of them.
pub(super) struct Emulator(Arc<Shared>);

struct Shared {
    hosts: Vec<Host>,
    counters: Vec<Counters>,
    is_over: AtomicBool,
    failure: Mutex<Option<String>>,
}

/// All threads' counters at one moment.
#[derive(Default)]
pub(crate) struct Totals {
    lost: u64,
    overrun: u64,
    cpu_us: u64,
    delivered: BTreeMap<u64, u64>,
}

/// What the links were like, and how well they were emulated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinksUsage {
    pub mtu: usize,
    pub congestion_control: String,
    pub queue_ms: u32,
    pub packets: u64,
    /// On purpose. Those that a full link dropped are not counted.
    pub lost_packets: u64,
    /// Lost because the delay line fell behind.
    pub overrun_packets: u64,
    pub delay_line_cpu_s: f64,
    pub lateness_p50_ms: f64,
    pub lateness_p99_ms: f64,
    pub lateness_max_ms: f64,
}

impl Emulator {
    /// Makes a host for each of `mbit`, which is the limit of its link. `rtt` gives the round trip between two hosts.
    pub(super) fn start(mbit: &[Option<u32>], rtt: impl Fn(usize, usize) -> Duration) -> Result<Self> {
        let hosts =
            mbit.iter().enumerate().map(|(host, mbit)| Host::create(host, *mbit)).collect::<Result<_>>()?;
        let counters = mbit.iter().map(|_| Counters::default()).collect();
        let emulator =
            Self(Arc::new(Shared { hosts, counters, is_over: false.into(), failure: Mutex::default() }));
        for from in 0..mbit.len() {
            let (shared, one_way) =
                (emulator.0.clone(), Vec::from_iter((0..mbit.len()).map(|to| rtt(from, to) / 2)));
            thread::Builder::new().name(format!("delay-{from}")).spawn(move || {
                if let Err(error) =
                    delay_line::run(&shared.hosts, from, &one_way, &shared.counters[from], &shared.is_over)
                {
                    *shared.failure.lock() = Some(error.to_string());
                }
            })?;
        }
        Ok(emulator)
    }

    pub(super) fn hosts(&self) -> &[Host] {
        &self.0.hosts
    }

    pub(super) fn totals(&self) -> Result<Totals> {
        if let Some(failure) = &*self.0.failure.lock() {
            bail!("the delay line has failed: {failure}");
        }
        let mut totals = Totals::default();
        for (host, counters) in self.0.hosts.iter().zip(&self.0.counters) {
            totals.lost += counters.lost.load(Relaxed);
            totals.overrun += host.overrun_packets()?;
            totals.cpu_us += counters.cpu_us.load(Relaxed);
            counters
                .delivered
                .lock()
                .iter()
                .for_each(|(ticks, count)| *totals.delivered.entry(*ticks).or_default() += count);
        }
        Ok(totals)
    }

    pub(super) fn usage_since(&self, before: &Totals) -> Result<LinksUsage> {
        let mut now = self.totals()?;
        before.delivered.iter().for_each(|(ticks, count)| *now.delivered.entry(*ticks).or_default() -= count);
        let (delivered, lost_packets) = (now.delivered.values().sum::<u64>(), now.lost - before.lost);
        let lateness_ms = |percent: u64| {
            let mut counted = 0;
            let reached = now.delivered.iter().find(|(_, count)| {
                counted += **count;
                100 * counted >= percent * delivered
            });
            reached.map_or(0.0, |(ticks, _)| (ticks * TICK_US) as f64 / 1e3)
        };
        let control = self.0.hosts[0]
            .namespace
            .run(|| Ok(fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control")?))?;
        Ok(LinksUsage {
            mtu: MTU,
            congestion_control: control.trim().to_owned(),
            queue_ms: QUEUE_MS,
            packets: delivered + lost_packets,
            lost_packets,
            overrun_packets: now.overrun - before.overrun,
            delay_line_cpu_s: (now.cpu_us - before.cpu_us) as f64 / 1e6,
            lateness_p50_ms: lateness_ms(50),
            lateness_p99_ms: lateness_ms(99),
            lateness_max_ms: lateness_ms(100),
        })
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

impl LinksUsage {
    /// For a trace of this length.
    pub fn describe(&self, seconds: f64) -> String {
        format!(
            "MTU {} and {}; of {} packets {:.3}% were lost and {} overran; the delay line used {:.2} cores and ran {} ms late (p99)",
            self.mtu,
            self.congestion_control,
            self.packets,
            100.0 * self.lost_packets as f64 / self.packets.max(1) as f64,
            self.overrun_packets,
            self.delay_line_cpu_s / seconds,
            self.lateness_p99_ms
        )
    }
}
