//! Checks that this machine can hold the nodes, before any of them starts.

use std::fs;
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::process::{self, Resource, Rlimit};
use tess_protocol::NodeId;

use crate::Folder;
use crate::folder::{is_loopback, split};
use crate::usage::kib_field;

/// What an idle node needs. Its state comes on top.
const NODE_MIB: u64 = 40;
/// Its own five, its keeper, and one that looks up names.
const NODE_THREADS: u64 = 7;
/// Files that a process needs apart from those counted for each node or link.
const SPARE_FILES: u64 = 512;

pub(crate) fn check(folder: &Folder, nodes: &[NodeId]) -> Result<()> {
    let (count, network) = (nodes.len() as u64, folder.network());
    let neighbours = network.subnets.iter().map(|subnet| subnet.members.len()).max().unwrap_or(0);
    let links = (neighbours + network.subnets.len()) as u64;

    let (needed, limit) = (SPARE_FILES + 2 * count.max(links), tess_node::raise_open_files());
    ensure!(limit >= needed, "{count} nodes need {needed} open files, not {limit}; raise `ulimit -H -n`");

    if let Some(limit) = number("/proc/sys/fs/file-max") {
        let needed = count * (links + 64);
        ensure!(limit >= needed, "{count} nodes need {needed} files in all; raise `sysctl fs.file-max`");
    }

    let maximum = process::getrlimit(Resource::Nproc).maximum;
    process::setrlimit(Resource::Nproc, Rlimit { current: maximum, maximum })?;
    let needed = count * NODE_THREADS;
    let limits = [
        (maximum.filter(|_| !process::getuid().is_root()), "ulimit -H -u"),
        (number("/proc/sys/kernel/pid_max"), "sysctl kernel.pid_max"),
        (number("/sys/fs/cgroup/pids.max"), "pids.max"),
    ];
    for (limit, name) in limits {
        ensure!(
            limit.is_none_or(|limit| limit >= needed),
            "{count} nodes need {needed} threads; raise `{name}`"
        );
    }

    if let Some(free) = available_mib() {
        let needed = count * NODE_MIB;
        ensure!(
            free >= needed,
            "{count} nodes need {needed} MiB of memory, and {free} are free; start fewer"
        );
    }
    nodes.iter().try_for_each(|&node| check_ports(folder, node))
}

/// By connecting, because a port that we bound could live on for a moment in another thread's new child.
fn check_ports(folder: &Folder, node: NodeId) -> Result<()> {
    let addresses = folder.addresses(node)?;
    for address in [&addresses.peer, &addresses.api] {
        let (host, port) = split(address)?;
        let host = if is_loopback(host) { host } else { "127.0.0.1" };
        ensure!(
            TcpStream::connect((host, port)).is_err(),
            "node {node} needs {address}, which is in use; is this network running already?"
        );
    }
    Ok(())
}

fn available_mib() -> Option<u64> {
    let machine = kib_field(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable")? >> 10;
    Some(number("/sys/fs/cgroup/memory.max").map_or(machine, |container| machine.min(container >> 20)))
}

fn number(file: impl AsRef<Path>) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}
