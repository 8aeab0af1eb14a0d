//! What the process of a node and that of a gateway both set up: the log, ports, the certificate, and the files that they read.

mod listen;
mod logging;
mod text;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::process::{self, Resource, Rlimit};
use serde::{Deserialize, Serialize};
use tess_protocol::Network;
use tokio::signal::unix::{SignalKind, signal};

pub use self::listen::listen;
pub use self::logging::{Log, LogFormat, dropped_log_lines, exit_on_panic, with_log};
pub use self::text::{decode_text, read_text};
use crate::{ServerCertificate, TlsAcceptor};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_open_files() -> u64 {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // Some systems name a hard limit that they will not grant; the soft one then stands.
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Reads the certificate, and reads it again at each SIGHUP. Call it inside a runtime.
pub fn start_tls(files: &ApiTls) -> Result<TlsAcceptor> {
    let certificate = ServerCertificate::read(&files.certificate, &files.key);
    let certificate = certificate.context("cannot use the files under [api_tls]")?;
    let (reloaded, mut hangups) = (certificate.clone(), signal(SignalKind::hangup())?);
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            match reloaded.reload() {
                Ok(()) => tracing::info!("reloaded the certificate"),
                Err(error) => tracing::error!("keeping the old certificate: {error}"),
            }
        }
    });
    Ok(certificate.acceptor()?)
}

pub fn read_network(file: &Path) -> Result<Network> {
    let read = || {
        let network: Network = serde_json::from_str(&read_text(file)?)?;
        network.validate()?;
        anyhow::Ok(network)
    };
    read().with_context(|| format!("cannot use the network file {}", file.display()))
}
