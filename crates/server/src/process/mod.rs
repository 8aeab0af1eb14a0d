//! What the process of a node and that of a gateway both set up: the log, ports, the certificate, and the files that they read.

mod listen;
mod logging;
mod text;
mod tls;

use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{self, Resource, Rlimit};
use tess_protocol::Network;

pub use self::listen::listen;
pub use self::logging::{Log, LogFormat, dropped_log_lines, exit_on_panic, with_log};
pub use self::text::{decode_text, read_text};
pub use self::tls::{ApiTls, follow_certificate, start_tls};

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_open_files() -> u64 {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // Some systems name a hard limit that they will not grant; the soft one then stands.
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Grows the kernel's table of this process's files to this size now. It otherwise doubles as a crowd comes, and each time every thread that
/// opens a file waits until all processors have passed through the scheduler. See journal/gateway-workers.md.
pub fn reserve_files(count: usize) {
    _ = rustix::io::fcntl_dupfd_cloexec(
        std::io::stderr(),
        count.saturating_sub(1).try_into().unwrap_or(i32::MAX),
    );
}

/// The metrics that every serving process has, without the prefix of their names.
pub fn samples() -> impl Iterator<Item = (&'static str, u64)> {
    let expiry = tls::expiry().map(|time| ("certificate_expiry_timestamp_seconds", time));
    [("log_dropped_lines_total", dropped_log_lines())].into_iter().chain(expiry)
}

pub fn read_network(file: &Path) -> Result<Network> {
    let read = || {
        let network: Network = serde_json::from_str(&read_text(file)?)?;
        network.validate()?;
        anyhow::Ok(network)
    };
    read().with_context(|| format!("cannot use the network file {}", file.display()))
}
