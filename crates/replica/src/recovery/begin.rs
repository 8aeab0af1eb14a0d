//! **`start.begin`.** A founder begins no chain until a governor has signed a number of this run.
//!
//! A node that began with a permit and has no block shows a number for this run in its status. It does not
//! report under `start.restored` until a governor has signed that number. A node without peers casts no vote
//! instead.
//!
//! The governor's word is a call of `begin` to the operator's manager, which the node takes itself and puts
//! in no block. Its sender must be the network file's operator, or a key that a founding subnet's certified
//! rows show to govern. The launcher of a local network gives the word until it has seen the network serve.

use tess_crypto::{Hash, PublicKey};
use tess_protocol::begin::Begin;
use tess_protocol::directory::Ownership;
use tess_protocol::manager::Tenant;
use tess_protocol::{Identity, Network, Proof, SignedCall, TenantId, Time, decode, encode, keys};

/// It differs at each start, and nobody can sign it ahead of time. It has 48 bits, so that every reader of metrics keeps it exact.
pub(crate) fn founding_nonce(identity: &Identity, now: Time) -> u64 {
    let Hash(bytes) = Hash::of(&encode(&(b"tess/begin", identity.link.seed(), now)));
    bytes[..6].iter().fold(0, |nonce, byte| nonce << 8 | u64::from(*byte))
}

/// Whether this call of [`tess_protocol::begin::BEGIN`] is a governor's word for the founder with this nonce.
pub(crate) fn is_word_for(nonce: u64, call: &SignedCall, network: &Network) -> bool {
    let Ok(Begin { nonces, governors }) = decode(call.args()) else { return false };
    let sender = call.sender();
    nonces.contains(&nonce)
        && sender.verify(SignedCall::NAMESPACE, &call.id().0.0, &call.signature())
        && (sender == network.operator
            || governors
                .is_some_and(|proof| governing_keys(network, &proof).is_some_and(|it| it.contains(&sender))))
}

/// The delegate's and the governors'. Until it has joined, an added subnet is governed by a published key, so only a founding one is believed.
fn governing_keys(network: &Network, proof: &Proof) -> Option<Vec<PublicKey>> {
    let witness = tess_routing::certified_witness(network, proof)?;
    let terms: Tenant = decode(witness.get(&keys::tenant(TenantId::OPERATOR)).ok()??).ok()?;
    let ownership = witness.get(&Ownership::key(TenantId::OPERATOR)).ok()?.map(decode::<Ownership>);
    let governors = ownership.into_iter().flatten().flat_map(|it| it.signers.keys);
    let is_founding = usize::from(proof.certificate.header.subnet.0) < network.founding_subnets();
    is_founding.then(|| governors.chain([terms.owner]).collect())
}
