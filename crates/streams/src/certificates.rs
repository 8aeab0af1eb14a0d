//! A trial, switched on by `TESS_CERTIFY_SLICES`: slices bear the threshold certificate in place of n - f signatures.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::sync::{LazyLock, OnceLock};

use tess_crypto::Signature;
use tess_crypto::threshold::{self, Verifier};
use tess_protocol::{Certificate, Endorsement, Network, NodeSet};

pub(crate) fn are_used() -> bool {
    static ARE_USED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TESS_CERTIFY_SLICES").is_some());
    *ARE_USED
}

/// The threshold signature travels as an endorsement's only signature, padded with zeros.
pub(crate) fn wrap(certificate: &Certificate) -> Endorsement {
    let mut padded = [0; 64];
    padded[..48].copy_from_slice(&certificate.signature.0);
    Endorsement { header: certificate.header, signers: NodeSet::EMPTY, signatures: vec![Signature(padded)] }
}

pub(crate) fn are_genuine<'a>(
    network: &Network,
    endorsements: impl IntoIterator<Item = &'a Endorsement>,
) -> bool {
    static VERIFIERS: OnceLock<Vec<Option<Verifier>>> = OnceLock::new();
    let verifiers = VERIFIERS
        .get_or_init(|| network.subnets.iter().map(|it| Verifier::new(&it.certifying.key).ok()).collect());
    let claim = |Endorsement { header, signatures, .. }: &Endorsement| {
        let verifier = verifiers.get(usize::from(header.subnet.0))?.as_ref()?;
        Some((
            verifier,
            header.message(network.id),
            threshold::Signature(*signatures.first()?.0.first_chunk()?),
        ))
    };
    let Some(claims) = endorsements.into_iter().map(claim).collect::<Option<Vec<_>>>() else { return false };
    let claims: Vec<_> =
        claims.iter().map(|(verifier, message, signature)| (*verifier, &message[..], signature)).collect();
    threshold::verify_all(&claims)
}
