//! The record of a run: all that its clients sent and got back. `gatehouse/checker/README.md` is its specification.

mod entry;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use entry::*;
use serde::{Deserialize, Serialize};
use tess_cluster::{Scheduled, Sent, Usage};

use crate::links::LinksUsage;
use crate::trace::World;
use crate::{Conditions, tape};

/// An event that is not answered this long after the trace ends has waited for ever.
pub const GRACE_US: u64 = 30_000_000;

/// `run.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub version: u32,
    pub world: World,
    #[serde(default)]
    pub conditions: Conditions,
    #[serde(default)]
    pub live_rows: u32,
    pub start_unix_us: u64,
    pub end_us: u64,
    pub events: u64,
    pub section_seq: Vec<u64>,
    pub wallet_seq: Vec<u64>,
    pub faults: Vec<Applied>,
    pub measured: Measured,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applied {
    #[serde(flatten)]
    pub scheduled: Scheduled,
    pub began_us: u64,
    pub applied_us: u64,
    pub repair: bool,
}

/// What the run cost. This is for the report; the checker has no use for it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measured {
    pub cores: usize,
    pub replica_cpu_s: f64,
    pub driver_cpu_s: f64,
    pub node_peak_rss_mib: f64,
    /// Each node's `memory_budget_mib`.
    #[serde(default)]
    pub cache_budget_mib: usize,
    /// By all nodes during the trace. Reads that the page cache served do not count.
    #[serde(default)]
    pub disk_read_bytes: u64,
    #[serde(default)]
    pub disk_written_bytes: u64,
    pub yardstick_us: f64,
    /// For each signature of a batch, on the driver's machine.
    #[serde(default)]
    pub batched_check_us: f64,
    #[serde(default)]
    pub build: String,
    pub layout_s: f64,
    /// From node to node. Counted only on one machine, and too low if nodes were restarted.
    #[serde(default)]
    pub sent: Sent,
    /// Nodes and gateways that stopped without being told to.
    pub crashes: Vec<String>,
    /// What the record lacks, because a driver failed. Its waits can then be reported, but it cannot be checked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing: Vec<String>,
    /// The machines that played the users, in the order of their parts. It is empty for a run on one machine.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub driver_names: Vec<String>,
    /// Present if each user had a connection of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buyers: Option<BuyersUsage>,
    /// This and the next are present if the nodes' links were limited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub links: Option<LinksUsage>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub downloads: Vec<Download>,
}

/// All that a node's link brought it while it caught up after a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Download {
    /// An index into the run's faults.
    pub fault: u32,
    pub node: u8,
    pub bytes: u64,
}

/// What separate buyers and their gateways used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BuyersUsage {
    /// How many users opened a connection.
    pub connections: u64,
    /// How many connections they opened in all, for hedges, resends and failing over too.
    pub handshakes: u64,
    /// How many users tried to open one.
    #[serde(default)]
    pub dialers: u64,
    /// How often they tried, whether or not they succeeded, and how many of those tries were at replicas.
    #[serde(default)]
    pub dials: u64,
    #[serde(default)]
    pub replica_dials: u64,
    /// How many requests they sent, each page and each copy included.
    #[serde(default)]
    pub copies: u64,
    /// If either is above 0, the run measured its driver, and is void.
    #[serde(default)]
    pub players_short_of_cpu: u64,
    #[serde(default)]
    pub players_short_of_files: u64,
    /// These four count the upstream gateways too.
    pub gateways: u64,
    pub gateway_cpu_s: f64,
    /// That time in yardsticks, each machine's in its own.
    #[serde(default)]
    pub gateway_yardsticks: f64,
    /// The sum of each one's peak.
    pub gateway_peak_rss_mib: f64,
}

impl BuyersUsage {
    pub(crate) fn in_yardsticks(self, yardstick_us: f64) -> Self {
        Self { gateway_yardsticks: self.gateway_cpu_s * 1e6 / yardstick_us, ..self }
    }
}

impl std::ops::Add for BuyersUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            connections: self.connections + other.connections,
            handshakes: self.handshakes + other.handshakes,
            dialers: self.dialers + other.dialers,
            dials: self.dials + other.dials,
            replica_dials: self.replica_dials + other.replica_dials,
            copies: self.copies + other.copies,
            players_short_of_cpu: self.players_short_of_cpu + other.players_short_of_cpu,
            players_short_of_files: self.players_short_of_files + other.players_short_of_files,
            gateways: self.gateways + other.gateways,
            gateway_cpu_s: self.gateway_cpu_s + other.gateway_cpu_s,
            gateway_yardsticks: self.gateway_yardsticks + other.gateway_yardsticks,
            gateway_peak_rss_mib: self.gateway_peak_rss_mib + other.gateway_peak_rss_mib,
        }
    }
}

impl Measured {
    /// What some nodes used between two readings.
    pub fn of_nodes(before: &[Usage], after: &[Usage]) -> Self {
        let cpu_s = |usage: &[Usage]| usage.iter().map(|node| node.cpu.as_secs_f64()).sum::<f64>();
        let peak_rss_bytes = after.iter().map(|node| node.peak_rss_bytes).max().unwrap_or(0);
        let growth = |of: fn(&Usage) -> u64| {
            after.iter().map(of).sum::<u64>().saturating_sub(before.iter().map(of).sum())
        };
        Self {
            disk_read_bytes: growth(|node| node.disk_read_bytes),
            disk_written_bytes: growth(|node| node.disk_written_bytes),
            replica_cpu_s: cpu_s(after) - cpu_s(before),
            node_peak_rss_mib: peak_rss_bytes as f64 / f64::from(1 << 20),
            ..Self::default()
        }
    }
}

/// The folder that holds one record.
#[derive(Clone, Debug)]
pub struct Record(PathBuf);

impl Record {
    pub const VERSION: u32 = 1;

    /// `dir` is a run's folder, or the record's own.
    pub fn within(dir: &Path) -> Self {
        Self(if dir.join("run.json").exists() { dir.to_owned() } else { dir.join("record") })
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn writer(&self, name: &str) -> Result<tape::Writer<Entry>> {
        tape::Writer::create(self.0.join(name).with_extension("rec"))
    }

    pub fn readers(&self) -> Result<Vec<tape::Reader<Entry>>> {
        self.tapes()?.into_iter().map(tape::Reader::open).collect()
    }

    /// Deletes an earlier run's files, and nothing else.
    pub fn clear(&self) -> Result<()> {
        fs::create_dir_all(&self.0).with_context(|| format!("could not create {}", self.0.display()))?;
        let mut files =
            self.tapes()?.into_iter().chain([self.0.join("run.json")]).filter(|path| path.exists());
        Ok(files.try_for_each(fs::remove_file)?)
    }

    pub(crate) fn tapes(&self) -> Result<Vec<PathBuf>> {
        let mut paths = fs::read_dir(&self.0)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|ending| ending == "rec"));
        Ok(paths)
    }

    pub fn run(&self) -> Result<Run> {
        let path = self.0.join("run.json");
        let json = fs::read(&path).with_context(|| format!("no finished run has left {}", path.display()))?;
        serde_json::from_slice(&json).with_context(|| format!("could not read {}", path.display()))
    }

    pub fn finish(&self, run: &Run) -> Result<()> {
        Ok(fs::write(self.0.join("run.json"), serde_json::to_vec(run)?)?)
    }
}
