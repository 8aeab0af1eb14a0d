//! Checks that this machine can hold the nodes, before any of them starts.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{self, Resource, Rlimit};
use tess_protocol::NodeId;

use crate::Folder;
use crate::folder::{is_loopback, split};
use crate::usage::number_field;

/// What an idle node needs. Its state comes on top.
const NODE_MIB: u64 = 40;
/// Its own, its supervisor, one that looks up names, and one for each pool that reads the disk.
const NODE_THREADS: u64 = 18;
/// Files that a process needs apart from those counted for each node or link.
const SPARE_FILES: u64 = 512;

/// For `count` nodes here, of a network of that shape. The error names every limit that is too low.
pub(crate) fn check_room(count: usize, subnets: usize, subnet_nodes: usize) -> Result<()> {
    let maximum = process::getrlimit(Resource::Nproc).maximum;
    process::setrlimit(Resource::Nproc, Rlimit { current: maximum, maximum })?;
    let user_threads = maximum.filter(|_| !process::getuid().is_root());

    let (count, links) = (count as u64, (subnets + subnet_nodes) as u64);
    let memory = (count * NODE_MIB, "MiB of memory");
    let files = (SPARE_FILES + 2 * count.max(links), "open files");
    let all_files = (count * (links + 64), "files in all");
    let threads = (count * NODE_THREADS, "threads");
    let limits = [
        (memory, available_mib(), "free some"),
        (memory, cgroup_limit("memory.max").map(|bytes| bytes >> 20), "raise the cgroup's `memory.max`"),
        (files, Some(tess_node::raise_open_files()), "raise `ulimit -H -n`"),
        (all_files, number("/proc/sys/fs/file-max"), "raise `sysctl fs.file-max`"),
        (threads, user_threads, "raise `ulimit -H -u`"),
        (threads, number("/proc/sys/kernel/pid_max"), "raise `sysctl kernel.pid_max`"),
        (threads, cgroup_limit("pids.max"), "raise the cgroup's `pids.max`"),
    ];
    let shortage = |((needed, what), limit, remedy): ((u64, &str), Option<u64>, &str)| {
        let limit = limit.filter(|limit| *limit < needed)?;
        Some(format!("\n  they need {needed} {what}, and can have {limit}: {remedy}"))
    };
    let shortages: String = limits.into_iter().filter_map(shortage).collect();
    ensure!(
        shortages.is_empty(),
        "{count} nodes do not fit, so none was started. Ask for fewer, or make room:{shortages}"
    );
    Ok(())
}

/// The nodes of a launcher that has just been killed keep their ports until the system has freed their memory.
const PORT_WAIT: Duration = Duration::from_secs(5);

/// By connecting, because a port that we bound could live on for a moment in another thread's new child.
pub(crate) fn check_ports(folder: &Folder, node: NodeId, with_admin: bool) -> Result<()> {
    let (addresses, admin) = (folder.addresses(node)?, folder.admin_address(node)?);
    for address in [&addresses.peer, &addresses.api].into_iter().chain(with_admin.then_some(&admin)) {
        let (host, port) = split(address)?;
        let host = if is_loopback(host) { host } else { "127.0.0.1" };
        let (is_free, began) = (|| TcpStream::connect((host, port)).is_err(), Instant::now());
        while !is_free() && began.elapsed() < PORT_WAIT {
            thread::sleep(PORT_WAIT / 100);
        }
        ensure!(
            is_free(),
            "node {node} needs {address}, which is in use. Is this network running already? If not, stop what is using it"
        );
    }
    Ok(())
}

fn available_mib() -> Option<u64> {
    Some(number_field(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable")? >> 10)
}

/// The lowest of this process's cgroup and those above it. Systemd sets such limits outside containers too.
fn cgroup_limit(file: &str) -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    own.ancestors().filter_map(|group| number(Path::new("/sys/fs/cgroup").join(group).join(file))).min()
}

fn number(file: impl AsRef<Path>) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}
