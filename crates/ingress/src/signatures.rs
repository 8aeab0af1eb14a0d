use tess_crypto::SignatureBatch;
use tess_protocol::SignedCall;

/// Whether every call bears its sender's signature.
pub fn all_signed<'a>(calls: impl IntoIterator<Item = &'a SignedCall>) -> bool {
    signatures_of(calls).verify()
}

/// The positions of the calls that do not bear their sender's signature, in order.
pub fn forged<'a>(calls: impl IntoIterator<Item = &'a SignedCall>) -> Vec<usize> {
    signatures_of(calls).forged()
}

fn signatures_of<'a>(calls: impl IntoIterator<Item = &'a SignedCall>) -> SignatureBatch {
    let mut signatures = SignatureBatch::new();
    for call in calls {
        signatures.push(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
    }
    signatures
}
