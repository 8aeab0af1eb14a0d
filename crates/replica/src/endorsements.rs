//! Rule E1. How a header comes to be endorsed, and how another subnet checks that it was.

use tess_crypto::{SecretKey, Signature, SignatureBatch};
use tess_protocol::{Endorsement, Header, Network, NetworkId, NodeIndex, Subnet};

pub(crate) fn sign(key: &SecretKey, network: NetworkId, header: &Header) -> Signature {
    key.sign(Endorsement::NAMESPACE, &header.message(network))
}

/// Picks f + 1 true signatures from those that came with the shares, each from a different node.
pub(crate) fn gather(
    network: NetworkId,
    subnet: &Subnet,
    header: Header,
    signatures: impl IntoIterator<Item = (NodeIndex, Signature)>,
) -> Option<Endorsement> {
    let message = header.message(network);
    let is_true = |(signer, signature): &(NodeIndex, Signature)| {
        subnet
            .member(*signer)
            .is_some_and(|member| member.voting.verify(Endorsement::NAMESPACE, &message, signature))
    };
    let mut picked: Vec<_> = signatures.into_iter().filter(is_true).take(subnet.faults() + 1).collect();
    picked.sort_unstable_by_key(|(signer, _)| *signer);
    let (signers, signatures) = picked.into_iter().unzip::<_, _, Vec<_>, Vec<_>>();
    (signers.len() > subnet.faults()).then(|| Endorsement {
        header,
        signers: signers.into_iter().collect(),
        signatures,
    })
}

/// Whether each is signed by f + 1 nodes of the subnet that it speaks for.
pub(crate) fn all_true<'a>(
    network: &Network,
    endorsements: impl IntoIterator<Item = &'a Endorsement>,
) -> bool {
    let mut batch = SignatureBatch::new();
    for Endorsement { header, signers, signatures } in endorsements {
        let Some(subnet) = network.subnet(header.subnet) else { return false };
        if signers.len() != subnet.faults() + 1 || signatures.len() != signers.len() {
            return false;
        }
        let message = header.message(network.id);
        for (signer, signature) in signers.iter().zip(signatures) {
            let Some(member) = subnet.member(signer) else { return false };
            batch.push(member.voting, Endorsement::NAMESPACE, &message, *signature);
        }
    }
    batch.verify()
}
