//! The server's TLS certificate, which can be replaced while it runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::process::read_text;
use crate::transport::HTTP2;

/// Why a certificate and its key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {} as text. It must be in PEM, and not in DER", .0.display())]
    Text(PathBuf, #[source] io::Error),
    #[error("no PEM certificates in {}", .0.display())]
    Certificate(PathBuf, #[source] pem::Error),
    #[error(
        "not all of {} is PEM certificates. Each BEGIN CERTIFICATE and END CERTIFICATE must have a line of its own, with no indent or \
         byte order mark, and joined files must have one encoding",
        .0.display()
    )]
    Incomplete(PathBuf),
    #[error("no PEM private key in {}", .0.display())]
    Key(PathBuf, #[source] pem::Error),
    #[error("the certificate and the key do not belong together")]
    Mismatch(#[from] rustls::Error),
}

/// A certificate chain and its private key, in DER.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateBytes {
    chain: Vec<Vec<u8>>,
    key: Vec<u8>,
}

/// The certificate that a server presents.
pub struct ServerCertificate {
    current: watch::Sender<(CertificateBytes, Arc<CertifiedKey>)>,
}

impl CertificateBytes {
    /// Both files are in PEM.
    pub fn read(chain_file: &Path, key_file: &Path) -> Result<Self, TlsError> {
        let read = |file: &Path| read_text(file).map_err(|error| TlsError::Text(file.into(), error));
        let text = read(chain_file)?;
        let chain = CertificateDer::pem_slice_iter(text.as_bytes()).map(|it| Ok(it?.to_vec()));
        let chain: Vec<_> = chain
            .collect::<Result<_, _>>()
            .map_err(|error| TlsError::Certificate(chain_file.into(), error))?;
        // The parser passes over what it cannot read, and a chain that lacks its issuer fails only in the clients.
        if chain.is_empty()
            || text.matches("CERTIFICATE-----").count() != 2 * chain.len()
            || text.contains('\0')
        {
            return Err(TlsError::Incomplete(chain_file.into()));
        }
        let key = PrivateKeyDer::from_pem_slice(read(key_file)?.as_bytes())
            .map_err(|error| TlsError::Key(key_file.into(), error))?;
        Ok(Self { chain, key: key.secret_der().into() })
    }

    fn parse(&self) -> Result<Arc<CertifiedKey>, TlsError> {
        let chain = self.chain.iter().cloned().map(CertificateDer::from).collect();
        let key =
            PrivateKeyDer::try_from(self.key.clone()).map_err(|why| rustls::Error::General(why.into()))?;
        Ok(Arc::new(CertifiedKey::from_der(chain, key, &aws_lc_rs::default_provider())?))
    }
}

impl ServerCertificate {
    pub fn new(bytes: CertificateBytes) -> Result<Arc<Self>, TlsError> {
        let parsed = bytes.parse()?;
        Ok(Arc::new(Self { current: watch::Sender::new((bytes, parsed)) }))
    }

    /// For connections that are made from now on. After an error the old certificate stays. Returns whether it has changed.
    pub fn replace(&self, bytes: CertificateBytes) -> Result<bool, TlsError> {
        if bytes == self.current.borrow().0 {
            return Ok(false);
        }
        let parsed = bytes.parse()?;
        self.current.send_replace((bytes, parsed));
        Ok(true)
    }

    pub fn bytes(&self) -> CertificateBytes {
        self.current.borrow().0.clone()
    }

    /// Returns the certificate as soon as it differs from `known`.
    pub async fn other_than(&self, known: &CertificateBytes) -> CertificateBytes {
        _ = self.current.subscribe().wait_for(|(bytes, _)| bytes != known).await;
        self.bytes()
    }

    /// The Unix time at which the server's own certificate expires.
    pub fn expiry(&self) -> Option<u64> {
        let current = self.current.borrow();
        let (_, own) = x509_parser::parse_x509_certificate(current.0.chain.first()?).ok()?;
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
        Some(self.current.borrow().1.clone())
    }
}

/// It leaves out the key.
impl fmt::Debug for ServerCertificate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("ServerCertificate").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4066.
    #[test]
    fn a_chain_is_read_whole_or_refused() {
        let pem =
            |label: &str, body: &str| format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----\n");
        let (leaf, issuer) = (pem("CERTIFICATE", "AAAA"), pem("CERTIFICATE", "BBBB"));
        let utf_16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let folder = tempfile::tempdir().unwrap();
        let [chain, key] = ["chain.pem", "key.pem"].map(|name| folder.path().join(name));
        std::fs::write(&key, format!("\u{feff}{}", pem("PRIVATE KEY", "CCCC"))).unwrap();
        let count = |bytes: &[u8]| {
            std::fs::write(&chain, bytes).unwrap();
            CertificateBytes::read(&chain, &key).map(|it| it.chain.len()).ok()
        };

        let both = format!("{leaf}subject=issuer\n{issuer}");
        for text in
            [both.clone(), both.replace('\n', "\r\n"), format!("\u{feff}{both}"), both.trim_end().into()]
        {
            assert_eq!(count(text.as_bytes()), Some(2), "{text:?}");
        }
        assert_eq!(count(&utf_16(&format!("\u{feff}{both}"))), Some(2));
        for text in [
            format!("{}{issuer}", leaf.trim_end()),
            format!("{leaf}\u{feff}{issuer}"),
            format!("{leaf}  {issuer}"),
            format!("{leaf}{}", pem("TRUSTED CERTIFICATE", "BBBB")),
            format!("{leaf}{}", &issuer[..35]),
            String::new(),
        ] {
            assert_eq!(count(text.as_bytes()), None, "{text:?}");
        }
        assert_eq!(count(&[leaf.as_bytes(), &utf_16(&issuer)].concat()), None);
        assert_eq!(count(&[0x30, 0x82, 1, 0]), None);
    }
}
