//! Rules `streams.endorsement` and `epoch.slices`. How a subnet checks that another has endorsed the slices in a batch.
//!
//! A maker's own batch is checked whole by each voter. A carrier's is checked in two parts: each voter sees that it names the right
//! keys ([`has_current_keys`]), and f + 1 nodes check the signatures under those keys ([`add_carried_signatures`]).
//!
//! **`epoch.slices`.** A stream slice is checked only with its subnet's newest keys. A block with a slice of
//! any other epoch waits for f + 1 votes, since one of those voters has checked it. So a replay needs no
//! other subnet's old keys.
//!
//! A carrier's slices are checked after the vote, under the keys that their batch names. So a block also
//! waits for f + 1 votes unless those are the newest keys of a quorum of each source, and no maker names such
//! a batch.
//!
//! A node serves no slice of its own epoch once it can prove that epoch's end. It drops a slice of a retired
//! epoch without blaming the sender. It counts that subnet's newcomers as failed under `streams.partners`,
//! since they have yet to fetch the state.

use tess_crypto::{PublicKey, Signature, SignatureBatch};
use tess_protocol::{Batch, CertifiedSlice, Endorsement, Network, NetworkId, SubnetId};
use tess_routing::SliceSpan;

/// Checks certified slices for subnet `here`. Returns what each brings, or `None` if any is invalid.
pub fn verify(network: &Network, here: SubnetId, slices: &[CertifiedSlice]) -> Option<Vec<SliceSpan>> {
    spans(here, slices).filter(|_| are_genuine(network, endorsements(slices)))
}

/// The same for a batch, but for a carrier's signatures, and for slices of other epochs than `network`'s. An honest voter has checked those slices.
pub fn verify_vouched(network: &Network, here: SubnetId, batch: &Batch) -> Option<Vec<SliceSpan>> {
    let of_maker = if batch.endorsers().is_empty() { batch.parcels() } else { &[] };
    spans(here, batch.parcels())
        .filter(|_| are_genuine(network, endorsements(of_maker).filter(|it| is_current(network, it))))
}

/// Adds the signatures on a carrier's slices, under the keys that its batch names.
pub fn add_carried_signatures(network: NetworkId, batch: &Batch, signatures: &mut SignatureBatch) {
    if !batch.endorsers().is_empty() {
        add_signatures(
            network,
            endorsements(batch.parcels()),
            batch.endorsers(),
            |key, namespace, message, signature| signatures.push(key, namespace, message, signature),
        );
    }
}

/// Whether the batch's slices are checked with the keys that their subnets have in `network`. If not, a verdict on it says nothing.
pub(crate) fn has_current_keys(network: &Network, batch: &Batch) -> bool {
    match batch.endorsers() {
        [] => endorsements(batch.parcels()).all(|it| is_current(network, it)),
        named => endorsers(network, endorsements(batch.parcels())).is_some_and(|keys| keys == named),
    }
}

/// Whether each endorsement is signed by n - f nodes of the subnet that it speaks for, in that subnet's epoch.
pub(crate) fn are_genuine<'a>(
    network: &Network,
    endorsements: impl Iterator<Item = &'a Endorsement> + Clone,
) -> bool {
    let Some(keys) = endorsers(network, endorsements.clone()) else { return false };
    let mut signatures = SignatureBatch::new();
    add_signatures(network.id, endorsements, &keys, |key, namespace, message, signature| {
        signatures.push_known(key, namespace, message, signature)
    });
    signatures.verify()
}

/// The key for each signature, or `None` unless each endorsement names n - f members of its subnet's epoch.
pub(crate) fn endorsers<'a>(
    network: &Network,
    endorsements: impl Iterator<Item = &'a Endorsement>,
) -> Option<Vec<PublicKey>> {
    let mut keys = Vec::new();
    for Endorsement { header, epoch, signers, signatures } in endorsements {
        let subnet = network.subnet(header.subnet)?;
        if *epoch != subnet.epoch || signers.len() != subnet.quorum() || signatures.len() != signers.len() {
            return None;
        }
        for signer in signers.iter() {
            keys.push(subnet.member(signer)?.voting);
        }
    }
    Some(keys)
}

pub(crate) fn endorsements(slices: &[CertifiedSlice]) -> impl Iterator<Item = &Endorsement> + Clone {
    slices.iter().map(|slice| &slice.endorsement)
}

/// There must be one key for each signature.
fn add_signatures<'a>(
    network: NetworkId,
    endorsements: impl Iterator<Item = &'a Endorsement>,
    keys: &[PublicKey],
    mut push: impl FnMut(PublicKey, &[u8], &[u8], Signature),
) {
    let mut keys = keys.iter();
    for Endorsement { header, epoch, signatures, .. } in endorsements {
        let message = Endorsement::message(network, *epoch, header);
        for signature in signatures {
            let key = keys.next().expect("a batch without a key for each signature is malformed");
            push(*key, Endorsement::NAMESPACE, &message, *signature);
        }
    }
}

fn is_current(network: &Network, endorsement: &Endorsement) -> bool {
    network.subnet(endorsement.header.subnet).is_some_and(|source| source.epoch == endorsement.epoch)
}

fn spans(here: SubnetId, slices: &[CertifiedSlice]) -> Option<Vec<SliceSpan>> {
    slices.iter().map(|slice| tess_routing::inspect(slice, here).ok()).collect()
}
