//! The server's TLS certificate, which can be replaced while it runs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::transport::HTTP2;

/// Why a certificate and its key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("no PEM certificates in {}", .0.display())]
    Certificate(PathBuf, #[source] pem::Error),
    #[error("no PEM private key in {}", .0.display())]
    Key(PathBuf, #[source] pem::Error),
    #[error("the certificate and the key do not belong together")]
    Mismatch(#[from] rustls::Error),
}

/// A certificate chain and its key, and the PEM files that they come from.
#[derive(Debug)]
pub struct ServerCertificate {
    chain_file: PathBuf,
    key_file: PathBuf,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ServerCertificate {
    pub fn read(chain_file: &Path, key_file: &Path) -> Result<Arc<Self>, TlsError> {
        let current = RwLock::new(read(chain_file, key_file)?);
        Ok(Arc::new(Self { chain_file: chain_file.into(), key_file: key_file.into(), current }))
    }

    /// Reads the files again, for connections that are made from now on. After an error the old certificate stays.
    /// Returns whether the chain has changed.
    pub fn reload(&self) -> Result<bool, TlsError> {
        let new = read(&self.chain_file, &self.key_file)?;
        let mut current = self.current.write().unwrap_or_else(PoisonError::into_inner);
        Ok(std::mem::replace(&mut *current, new).cert != current.cert)
    }

    /// The Unix time at which the server's own certificate expires.
    pub fn expiry(&self) -> Option<u64> {
        let current = self.current.read().unwrap_or_else(PoisonError::into_inner);
        let (_, own) = x509_parser::parse_x509_certificate(current.cert.first()?).ok()?;
        own.validity().not_after.timestamp().try_into().ok()
    }

    /// The acceptor offers HTTP/2 and HTTP/1.1.
    pub fn acceptor(self: Arc<Self>) -> Result<TlsAcceptor, TlsError> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        // The library takes some 60 ms to seed its generator, which the first clients of a sale should not wait for.
        provider.secure_random.fill(&mut [0]).map_err(rustls::Error::from)?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self);
        // The library remembers 256 sessions, so under load nobody could resume one, and tickets would only cost time.
        config.send_tls13_tickets = 0;
        config.alpn_protocols = vec![HTTP2.into(), b"http/1.1".into()];
        Ok(Arc::new(config).into())
    }
}

impl ResolvesServerCert for ServerCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().unwrap_or_else(PoisonError::into_inner).clone())
    }
}

fn read(chain_file: &Path, key_file: &Path) -> Result<Arc<CertifiedKey>, TlsError> {
    let chain = CertificateDer::pem_file_iter(chain_file).and_then(Iterator::collect);
    let chain = chain.map_err(|error| TlsError::Certificate(chain_file.into(), error))?;
    let key =
        PrivateKeyDer::from_pem_file(key_file).map_err(|error| TlsError::Key(key_file.into(), error))?;
    Ok(Arc::new(CertifiedKey::from_der(chain, key, &aws_lc_rs::default_provider())?))
}
