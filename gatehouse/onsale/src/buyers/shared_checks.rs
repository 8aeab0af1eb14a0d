//! Checks whose input is the same for every buyer, so that one machine's buyers need make each only once.
//!
//! Real buyers make them on processors of their own. No gateway or replica can tell the difference.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::{MemfdFlags, memfd_create};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use tess_client::CertificateCache;
use tess_crypto::Hash;
use tess_protocol::{Certificate, encode};

const HEIGHTS_A_SUBNET: u64 = 256;

/// The hashes of the certificates that any player has verified, in a file that is only in memory.
///
/// It needs no lock, because a hash that is read while it is being replaced matches no certificate.
#[derive(Debug)]
pub(super) struct VerifiedCertificates(File);

impl VerifiedCertificates {
    pub(super) fn create() -> io::Result<Self> {
        Ok(Self(memfd_create("verified-certificates", MemfdFlags::CLOEXEC)?.into()))
    }

    /// Where this process's children can open it.
    pub(super) fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).open(path).map(Self)
    }
}

fn offset_of(Certificate { header, .. }: &Certificate) -> u64 {
    let slot = u64::from(header.subnet.0) * HEIGHTS_A_SUBNET + header.height.0 % HEIGHTS_A_SUBNET;
    slot * size_of::<Hash>() as u64
}

impl CertificateCache for VerifiedCertificates {
    fn contains(&self, certificate: &Certificate) -> bool {
        let mut stored = Hash([0; 32]);
        self.0.read_exact_at(&mut stored.0, offset_of(certificate)).is_ok()
            && stored == Hash::of(&encode(certificate))
    }

    /// If the write fails, the other players make the check themselves.
    fn insert(&self, certificate: &Certificate) {
        _ = self.0.write_all_at(&Hash::of(&encode(certificate)).0, offset_of(certificate));
    }
}

/// Verifies the gateways' TLS certificate once, and each handshake's own signature every time.
#[derive(Debug)]
pub(super) struct CachedChain {
    verifier: Arc<WebPkiServerVerifier>,
    verified: OnceLock<(CertificateDer<'static>, ServerName<'static>)>,
}

impl CachedChain {
    pub(super) fn new(verifier: Arc<WebPkiServerVerifier>) -> Self {
        Self { verifier, verified: OnceLock::new() }
    }
}

impl ServerCertVerifier for CachedChain {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if !self.verified.get().is_some_and(|verified| verified.0 == *own && verified.1 == *name) {
            self.verifier.verify_server_cert(own, intermediates, name, ocsp, now)?;
            _ = self.verified.set((own.clone().into_owned(), name.to_owned()));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verifier.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::RootCertStore;
    use rustls::crypto::aws_lc_rs;
    use tess_protocol::decode;

    use super::*;

    #[test]
    fn players_share_a_verified_certificate_but_no_other_of_its_height() {
        let first = VerifiedCertificates::create().unwrap();
        let second = VerifiedCertificates::open(&first.path()).unwrap();
        let genuine: Certificate = decode(&[0; 130]).unwrap();
        let mut forged = genuine;
        forged.header.time.0 += 1;
        assert!(!second.contains(&genuine));

        first.insert(&genuine);

        assert!(second.contains(&genuine) && !second.contains(&forged));
    }

    #[test]
    fn a_cached_chain_vouches_for_no_other_certificate_or_name() {
        let make = |()| rcgen::generate_simple_self_signed(["shop.test".into()]).unwrap().cert.der().clone();
        let ([trusted, other], mut roots) = ([(); 2].map(make), RootCertStore::empty());
        roots.add(trusted.clone()).unwrap();
        let builder =
            WebPkiServerVerifier::builder_with_provider(roots.into(), aws_lc_rs::default_provider().into());
        let chain = CachedChain::new(builder.build().unwrap());
        let passes = |(own, name): (_, &str)| {
            chain.verify_server_cert(own, &[], &name.try_into().unwrap(), &[], UnixTime::now()).is_ok()
        };

        let tries = [(&trusted, "shop.test"), (&other, "shop.test"), (&trusted, "other.test")];

        assert_eq!([tries.map(passes), tries.map(passes)], [[true, false, false]; 2]);
    }
}
