use tess_crypto::SignatureBatch;
use tess_protocol::SignedCall;

/// Whether every call bears its sender's signature.
pub fn all_signed<'a>(calls: impl IntoIterator<Item = &'a SignedCall>) -> bool {
    let mut signatures = SignatureBatch::new();
    for call in calls {
        signatures.push(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
    }
    signatures.verify()
}
