//! `report.json` and `report.html`. Both are made from the record alone, so any saved record can be reported on.

mod chart;
mod html;
pub mod plot;
mod samples;
mod summary;
mod tally;
mod target;
mod timings;
mod waits;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::Result;
use samples::Samples;
use serde::Serialize;
use summary::Summary;
use tally::{OpTally, Tally};
use target::WIPED_LINK_PERCENT_MIN;
pub use target::{Line, Target, first_row_ms};
use tess_cluster::Fault;
use timings::{Series, Timings};
pub use waits::{Spread, Wait, Waits};

use crate::Conditions;
use crate::record::{self, Applied, Download, Entry, Measured, Record, Run};
use crate::trace::{Kind, World};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub world: Setting,
    pub seconds: u64,
    pub ops: BTreeMap<Kind, OpReport>,
    /// The waits of each site's users, in the order of the sites.
    pub sites: Vec<SiteReport>,
    /// On separate machines, the waits of each driver's users. One slow driver of fifty decides a p99, and only these show it.
    pub drivers: BTreeMap<String, BTreeMap<Kind, Spread>>,
    /// These rates, and the costs of a call, count only the answers that were verified within the trace's seconds.
    pub answered_calls_per_s: f64,
    pub answered_reads_per_s: f64,
    pub answered_calls_each_second: Vec<u64>,
    pub answered_reads_each_second: Vec<u64>,
    pub fresh_reads_percent: f64,
    #[serde(flatten)]
    pub measured: Measured,
    /// The peak memory of a node beyond its cache's budget. `None` if it stayed within that, so that the cache never filled.
    pub node_rest_mib: Option<f64>,
    /// Replica CPU for each answered call and replica. `None` without calls, or without a measure of the nodes.
    pub yardsticks_per_call: Option<f64>,
    pub answered_calls_per_s_per_core: f64,
    /// From when an event was due until the driver sent it. This is part of every wait.
    pub driver_lateness: Spread,
    pub target: Target,
    /// People's calls that ran, but whose outcome only the subnet's log showed.
    pub unheard_calls: u64,
    pub bot_events: u64,
    pub bot_calls_run: u64,
    pub forged_calls: u64,
    pub faults: Vec<Applied>,
    pub catch_ups: Vec<CatchUp>,
    pub violations: Vec<Violation>,
    /// By subnet and second: the lowest and the highest of its nodes' certified heights.
    #[serde(skip)]
    pub heights: BTreeMap<(u16, u64), (u64, u64)>,
}

/// The trace's world, and the conditions under which it was played.
#[derive(Clone, Debug, Serialize)]
pub struct Setting {
    #[serde(flatten)]
    pub trace: World,
    #[serde(flatten)]
    pub conditions: Conditions,
}

#[derive(Clone, Debug, Serialize)]
pub struct OpReport {
    pub count: u64,
    pub succeeded: u64,
    pub refused: u64,
    /// Of those refused.
    pub busy: u64,
    pub unanswered: u64,
    #[serde(flatten)]
    pub waits: Spread,
    pub p50_ms_each_second: Vec<Option<Wait>>,
    pub p99_ms_each_second: Vec<Option<Wait>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SiteReport {
    pub site: String,
    pub ops: BTreeMap<Kind, Spread>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CatchUp {
    pub subnet: u16,
    pub node: u8,
    pub at_us: u64,
    #[serde(flatten)]
    pub after: Fault,
    /// `None` if it had not served a current read when it was struck again, or the run ended.
    pub seconds: Option<f64>,
    /// How much of a limited link it used meanwhile. A wiped node is held to this, and not to a time.
    pub link_percent: Option<f64>,
    pub late: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: String,
    pub evidence: String,
}

impl Report {
    pub fn of(record: &Record, violations: Vec<Violation>) -> Result<Self> {
        Ok(Self { violations, ..Self::of_those(record, |_| true)? })
    }

    /// The report on some of a record's entries, which says nothing of violations.
    pub fn of_those(record: &Record, counts: impl Fn(&Entry) -> bool + Sync) -> Result<Self> {
        let run = record.run()?;
        let has_faults = run.faults.iter().any(|fault| !fault.repair);
        let freshness_allowance_ms = if has_faults { 2_000 } else { 1_000 };
        let samples = Samples::create(record.dir())?;
        let tally = Tally::of(record, &run, &samples, counts)?;
        let seconds = run.end_us.div_ceil(1_000_000).max(1);
        let [answered_calls_each_second, answered_reads_each_second] =
            [false, true].map(|reads| tally.answers_each_second(reads, seconds));
        let mut timings = Timings::of(&samples, &run, tally.verified_ms, freshness_allowance_ms)?;

        let op_report =
            |kind| (kind, OpReport::of(&tally.ops[kind as usize], timings.summary(Series::Op(kind))));
        let ops = BTreeMap::from(Kind::ALL.map(op_report));
        let calls = answered_calls_each_second.iter().sum::<u64>() as f64;
        let reads = ops.iter().filter(|(kind, _)| kind.is_read()).map(|(_, op)| op.count).sum::<u64>() as f64;

        let stale_reads = reads - timings.fresh_reads as f64;
        let fresh_reads_percent = 100.0 - 100.0 * stale_reads / reads.max(1.0);
        let mut catch_ups: Vec<_> = tally.catch_ups.iter().map(|entry| CatchUp::of(entry, &run)).collect();
        catch_ups.sort_by_key(|catch_up| (catch_up.at_us, catch_up.subnet, catch_up.node));
        let names = run.conditions.sites.iter().flat_map(|sites| &sites.names);
        let site_report = |(index, site): (usize, &String)| SiteReport {
            site: site.clone(),
            ops: timings.spreads(|kind| Series::OpAtSite(kind, index)),
        };
        let (sites, line): (Vec<_>, _) =
            (names.enumerate().map(site_report).collect(), Line::of(&run.conditions));
        let driver_report = |(index, name): (usize, &String)| {
            (name.clone(), timings.spreads(|kind| Series::OpOfDriver(kind, index)))
        };
        let drivers = run.measured.driver_names.iter().enumerate().map(driver_report).collect();
        let [first_row_met, second_row_met] = [1, 2].map(|factor| {
            let mut judged =
                ops.iter().map(|(kind, op)| (kind, &op.waits)).chain(sites.iter().flat_map(|site| &site.ops));
            judged.all(|(kind, waits)| waits.meets(factor * line.first_row_ms(*kind)))
        });

        let Run { world, conditions, measured, faults, .. } = run;
        let replica_us_per_call = measured.replica_cpu_s * 1e6 / calls / f64::from(world.nodes);
        Ok(Self {
            world: Setting { trace: world, conditions },
            node_rest_mib: Some(measured.node_peak_rss_mib - measured.cache_budget_mib as f64)
                .filter(|rest| *rest > 0.0),
            seconds,
            answered_calls_per_s: calls / seconds as f64,
            answered_reads_per_s: answered_reads_each_second.iter().sum::<u64>() as f64 / seconds as f64,
            answered_calls_each_second,
            answered_reads_each_second,
            fresh_reads_percent,
            yardsticks_per_call: Some(replica_us_per_call / measured.yardstick_us)
                .filter(|cost| cost.is_normal()),
            answered_calls_per_s_per_core: calls / measured.replica_cpu_s,
            measured,
            driver_lateness: timings.summary(Series::Lateness).spread(),
            target: Target {
                line,
                second_row_applies: has_faults || tally.bot_events > 0,
                first_row_met,
                second_row_met,
                freshness_allowance_ms,
                freshness_met: fresh_reads_percent >= 99.0,
                catch_up_met: catch_ups.iter().all(|catch_up| !catch_up.late),
            },
            ops,
            sites,
            drivers,
            unheard_calls: tally.unheard_calls,
            bot_events: tally.bot_events,
            bot_calls_run: tally.bot_calls_run,
            forged_calls: tally.forged_calls,
            faults,
            catch_ups,
            violations: Vec::new(),
            heights: tally.heights,
        })
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        fs::write(dir.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::write(dir.join("report.html"), html::page(self).into_string())?)
    }

    /// Whether `onsale` exits with 0. Waits do not count, however long they were.
    pub fn passes(&self) -> bool {
        let Measured { crashes, missing, .. } = &self.measured;
        self.violations.is_empty() && crashes.is_empty() && missing.is_empty() && self.unheard_calls == 0
    }

    pub fn unanswered(&self) -> u64 {
        self.ops.values().map(|op| op.unanswered).sum()
    }

    /// The p99 that this run is held to.
    pub fn target_ms(&self, kind: Kind) -> u64 {
        self.target.line.first_row_ms(kind) * if self.target.second_row_applies { 2 } else { 1 }
    }

    fn memory_and_disks(&self) -> String {
        let Measured { cache_budget_mib, disk_read_bytes, disk_written_bytes, .. } = self.measured;
        let node_seconds =
            self.seconds * u64::from(self.world.trace.subnets) * u64::from(self.world.trace.nodes);
        let [read, written] =
            [disk_read_bytes, disk_written_bytes].map(|bytes| bytes as f64 / 1e6 / node_seconds as f64);
        format!(
            "a node had {cache_budget_mib} MiB for its cache and used {:.0} MiB beyond that; it read {read:.1} MB/s from disk and wrote {written:.1}",
            self.node_rest_mib.unwrap_or(0.0)
        )
    }

    fn yardsticks(&self) -> String {
        self.yardsticks_per_call.map_or("no".to_owned(), |cost| format!("{cost:.2}"))
    }

    /// Whether the waits owe enough to the driver that a reader should be told.
    fn driver_fell_behind(&self) -> bool {
        self.driver_lateness.worst_window_p99_ms > Wait::from_us(25_000)
    }
}

impl OpReport {
    fn of(tally: &OpTally, waits: &Summary) -> Self {
        let (count, OpTally { succeeded, refused, busy, .. }) = (waits.count, tally);
        Self {
            count,
            succeeded: *succeeded,
            refused: *refused,
            busy: *busy,
            unanswered: count - succeeded - refused,
            waits: waits.spread(),
            p50_ms_each_second: waits.p50_each_second.clone(),
            p99_ms_each_second: waits.p99_each_second.clone(),
        }
    }

    pub fn answered(&self) -> u64 {
        self.succeeded + self.refused
    }

    pub fn meets(&self, target_ms: u64) -> bool {
        self.waits.meets(target_ms)
    }
}

impl CatchUp {
    pub fn allowed_s(after: Fault) -> f64 {
        if matches!(after, Fault::Wipe | Fault::Rewind) { 30.0 } else { 10.0 }
    }

    fn of(entry: &record::CatchUp, run: &Run) -> Self {
        let Applied { scheduled, began_us, .. } = &run.faults[entry.fault as usize];
        let since = |us: u64| us.saturating_sub(*began_us) as f64 / 1e6;
        let took_s = since(entry.served_us.unwrap_or(entry.until_us));
        let download =
            run.measured.downloads.iter().find(|it| (it.fault, it.node) == (entry.fault, entry.node));
        let percent = |(download, mbit): (&Download, u32)| {
            100.0 * download.bytes as f64 * 8e-6 / took_s / f64::from(mbit)
        };
        let link_percent = download.zip(run.conditions.link_mbit).map(percent);
        let late = match link_percent.filter(|_| scheduled.fault == Fault::Wipe) {
            // A busy link does not excuse a node that never arrives.
            Some(percent) => {
                percent < WIPED_LINK_PERCENT_MIN
                    || (entry.served_us.is_none() && entry.until_us >= run.end_us)
            }
            None => took_s > Self::allowed_s(scheduled.fault),
        };
        Self {
            subnet: entry.subnet,
            node: entry.node,
            at_us: scheduled.at_us,
            after: scheduled.fault,
            seconds: entry.served_us.map(since),
            link_percent,
            late,
        }
    }
}

/// The distances, and any condition that the launch does not have.
impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Conditions { sites, link_mbit, live, cold, aged, .. } = &self.conditions;
        match sites {
            Some(sites) => write!(f, "the sites of {}", sites.name)?,
            None => write!(f, "rtt {} ms", self.trace.rtt_ms)?,
        }
        link_mbit.iter().try_for_each(|mbit| write!(f, ", {mbit} Mbit/s"))?;
        [(live, "live"), (cold, "cold"), (aged, "aged")]
            .iter()
            .filter(|(is_on, _)| **is_on)
            .try_for_each(|(_, name)| write!(f, ", {name}"))
    }
}

/// A table, and then the whole run in one line.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "op           count  succeeded    refused unanswered    p50    p99  worst    max target (ms)"
        )?;
        for (kind, OpReport { count, succeeded, refused, unanswered, waits, .. }) in &self.ops {
            let Spread { p50_ms, p99_ms, worst_window_p99_ms: worst, max_ms } = waits;
            write!(f, "{:7} {count:10} {succeeded:10} {refused:10} {unanswered:10}", kind.name())?;
            writeln!(f, " {p50_ms:>6} {p99_ms:>6} {worst:>6} {max_ms:>6} {:6}", self.target_ms(*kind))?;
        }
        for (name, ops) in self.sites.iter().map(|it| (&it.site, &it.ops)).chain(&self.drivers) {
            write!(f, "{name:14} worst:")?;
            ops.iter().try_for_each(|(kind, waits)| {
                write!(f, " {} {:>5}", kind.name(), waits.worst_window_p99_ms)
            })?;
            writeln!(f)?;
        }
        let Measured { replica_cpu_s, driver_cpu_s, node_peak_rss_mib, crashes, missing, .. } =
            &self.measured;
        let [replica_cores, driver_cores] = [replica_cpu_s, driver_cpu_s].map(|s| s / self.seconds as f64);
        write!(f, "replicas used {replica_cores:.1} cores and at most {node_peak_rss_mib:.0} MiB each; ")?;
        let late = self.driver_lateness.worst_window_p99_ms;
        writeln!(f, "the driver used {driver_cores:.1} cores and ran {late} ms late (worst p99)")?;
        writeln!(f, "{}", self.memory_and_disks())?;
        if let Some(links) = &self.measured.links {
            writeln!(f, "links: {}", links.describe(self.seconds as f64))?;
        }
        let Measured { build, yardstick_us, batched_check_us, .. } = &self.measured;
        writeln!(
            f,
            "build: {build}; a signature takes {yardstick_us:.1} us alone, and {batched_check_us:.1} in a batch"
        )?;
        if let Some(buyers) = self.measured.buyers {
            let events =
                self.ops.values().map(|op| op.count).sum::<u64>() + self.bot_events + self.forged_calls;
            writeln!(
                f,
                "{} buyers dialled {} times and opened {} connections; {} gateways used {:.1} cores, {:.2} yardsticks an event and {:.1} KiB a buyer",
                buyers.connections,
                buyers.dials,
                buyers.handshakes,
                buyers.gateways,
                buyers.gateway_cpu_s / self.seconds as f64,
                buyers.gateway_yardsticks / events as f64,
                buyers.gateway_peak_rss_mib * 1024.0 / buyers.connections as f64,
            )?;
            for (players, of) in
                [(buyers.players_short_of_cpu, "CPU"), (buyers.players_short_of_files, "files")]
            {
                if players > 0 {
                    writeln!(
                        f,
                        "void: {players} of the buyers' players were short of {of}, so the waits are partly the driver's"
                    )?;
                }
            }
        }
        if let Some(slowest) = self.catch_ups.iter().filter_map(|catch_up| catch_up.seconds).reduce(f64::max)
        {
            let late = self.catch_ups.iter().filter(|catch_up| catch_up.late).count();
            writeln!(f, "{} catch-ups, {late} late; the slowest took {slowest:.1} s", self.catch_ups.len())?;
        }
        crashes.iter().try_for_each(|crash| writeln!(f, "crash: {crash}"))?;
        missing.iter().try_for_each(|part| writeln!(f, "failure: the record lacks {part}"))?;
        if self.unheard_calls > 0 {
            writeln!(f, "failure: calls that ran, and whose callers never heard: {}", self.unheard_calls)?;
        }
        for Violation { promise, evidence } in self.violations.iter().take(20) {
            writeln!(f, "violation: {promise}: {evidence}")?;
        }

        write!(f, "worst-window p99 ms:")?;
        self.ops
            .iter()
            .try_for_each(|(kind, op)| write!(f, " {} {}", kind.name(), op.waits.worst_window_p99_ms))?;
        let verdict = if self.target.waits_met() { "met" } else { "missed" };
        write!(f, "; {} row {verdict} at {}", self.target.row(), self.world)?;
        write!(f, "; {:.0} calls/s answered; {} yardsticks", self.answered_calls_per_s, self.yardsticks())?;
        write!(f, "; {:.2}% fresh; {} unanswered", self.fresh_reads_percent, self.unanswered())?;
        write!(f, "; {} crashes", crashes.len())?;
        if missing.is_empty() {
            write!(f, "; {} violations", self.violations.len())
        } else {
            write!(f, "; not checked")
        }
    }
}
