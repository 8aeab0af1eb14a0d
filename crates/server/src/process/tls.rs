//! Keeps a process's certificate the same as its files.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::{CertificateBytes, ServerCertificate, TlsAcceptor, TlsError};

/// Kubernetes and most tools that renew certificates replace the files without a signal.
const REREAD_EVERY: Duration = Duration::from_secs(5);

/// It is 0 without a certificate.
static EXPIRY: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl ApiTls {
    fn read(&self) -> Result<CertificateBytes, TlsError> {
        CertificateBytes::read(&self.certificate, &self.key)
    }
}

/// An acceptor that presents [`follow_certificate`]'s.
pub fn start_tls(files: &ApiTls) -> Result<TlsAcceptor> {
    Ok(follow_certificate(files)?.acceptor()?)
}

/// Reads the certificate, and reads it again every few seconds and at each SIGHUP. Call it inside a runtime.
pub fn follow_certificate(files: &ApiTls) -> Result<Arc<ServerCertificate>> {
    let (certificate, files) = (files.read().and_then(ServerCertificate::new), files.clone());
    let certificate = certificate.context("cannot use the files under [api_tls]")?;
    let (followed, mut hangups) = (certificate.clone(), signal(SignalKind::hangup())?);
    let (asker, asked) = mpsc::sync_channel(1);
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            _ = asker.try_send(());
        }
    });
    // On a thread of its own, so that a mount which hangs holds up no client.
    thread::Builder::new().name("certificate".into()).spawn(move || follow(&followed, &files, &asked))?;
    Ok(certificate)
}

/// Logs each trouble once, and again when it is asked.
fn follow(certificate: &ServerCertificate, files: &ApiTls, asked: &mpsc::Receiver<()>) {
    let (mut logged, mut is_asked) = (None, false);
    loop {
        let reloaded = files.read().and_then(|bytes| certificate.replace(bytes));
        if reloaded.as_ref().is_ok_and(|has_changed| *has_changed || is_asked) {
            tracing::info!("reloaded the certificate");
        }
        EXPIRY.store(certificate.expiry().unwrap_or(0), Ordering::Relaxed);
        let has_expired = expiry().is_some_and(|at| UNIX_EPOCH + Duration::from_secs(at) < SystemTime::now());
        let trouble = match reloaded {
            Err(error) => Some(format!("keeping the old certificate: {error}")),
            Ok(_) => has_expired.then(|| "the certificate has expired, so clients will refuse it".into()),
        };
        if let Some(trouble) = trouble.as_ref().filter(|_| is_asked || trouble != logged) {
            tracing::error!("{trouble}");
        }
        logged = trouble;
        match asked.recv_timeout(REREAD_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return,
            woken => is_asked = woken.is_ok(),
        }
    }
}

/// The Unix time at which this process's certificate expires.
pub(super) fn expiry() -> Option<u64> {
    Some(EXPIRY.load(Ordering::Relaxed)).filter(|at| *at > 0)
}
