//! What nodes have used.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tess_protocol::NodeId;

/// What nodes have sent to other nodes, by their own count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub messages: u64,
    pub bytes: u64,
    /// Those that were also sent in datagrams, and those that came sooner for it.
    #[serde(default)]
    pub copied_bytes: u64,
    #[serde(default)]
    pub early_bytes: u64,
}

impl Sent {
    #[must_use]
    pub fn since(self, before: Self) -> Self {
        Self {
            messages: self.messages.saturating_sub(before.messages),
            bytes: self.bytes.saturating_sub(before.bytes),
            copied_bytes: self.copied_bytes.saturating_sub(before.copied_bytes),
            early_bytes: self.early_bytes.saturating_sub(before.early_bytes),
        }
    }

    /// Adds one node's.
    pub(crate) fn with_metrics(self, metrics: &BTreeMap<String, u64>) -> Self {
        let counter = |name| metrics.get(name).copied();
        Self {
            messages: self.messages + counter("tess_peer_sent_messages_total").unwrap_or(0),
            bytes: self.bytes + counter("tess_peer_sent_bytes_total").unwrap_or(0),
            copied_bytes: self.copied_bytes + counter("tess_peer_copied_bytes_total").unwrap_or(0),
            early_bytes: self.early_bytes + counter("tess_peer_early_bytes_total").unwrap_or(0),
        }
    }
}

/// As the operating system counts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub node: NodeId,
    /// User and system time of every process that the node has been, killed ones included.
    pub cpu: Duration,
    /// Zero while it is stopped.
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// From the disk itself, and not from the page cache. Like the next, it counts all of the node's processes.
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
}

impl Usage {
    pub(crate) fn none(node: NodeId) -> Self {
        Self {
            node,
            cpu: Duration::ZERO,
            rss_bytes: 0,
            peak_rss_bytes: 0,
            disk_read_bytes: 0,
            disk_written_bytes: 0,
        }
    }

    /// Adds one process. Once it has exited its CPU time can still be read, but not its memory.
    pub(crate) fn with_process(self, pid: u32) -> Self {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let bytes = |field| number_field(&status, field).unwrap_or(0) << 10;
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        Self {
            node: self.node,
            cpu: self.cpu + process_cpu(pid).unwrap_or_default(),
            rss_bytes: bytes("VmRSS"),
            peak_rss_bytes: self.peak_rss_bytes.max(bytes("VmHWM")),
            disk_read_bytes: self.disk_read_bytes + number_field(&io, "read_bytes").unwrap_or(0),
            disk_written_bytes: self.disk_written_bytes + number_field(&io, "write_bytes").unwrap_or(0),
        }
    }
}

/// User and system time, of any process on this machine.
pub fn process_cpu(pid: u32) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // utime and stime are the 12th and 13th fields after the program's name, which may hold anything.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_micros(ticks * 1_000_000 / rustix::param::clock_ticks_per_second()))
}

/// The number in a line such as `VmRSS:   1234 kB`.
pub(crate) fn number_field(text: &str, name: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    line.split_whitespace().next()?.parse().ok()
}

/// Files may come and go while they are counted.
pub(crate) fn folder_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}
