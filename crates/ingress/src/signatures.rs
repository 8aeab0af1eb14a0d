use tess_crypto::SignatureBatch;
use tess_protocol::{IssuedPass, Pass, SignedCall};

/// Whether every call bears its sender's signature, and every pass its issuer's.
pub fn all_signed<'a>(calls: impl IntoIterator<Item = &'a SignedCall>) -> bool {
    let mut signatures = SignatureBatch::new();
    calls.into_iter().for_each(|call| push_signatures(&mut signatures, call));
    signatures.verify()
}

/// Adds the call's signature, and then that of its pass if it has one.
pub(crate) fn push_signatures(signatures: &mut SignatureBatch, call: &SignedCall) {
    signatures.push(call.sender(), SignedCall::NAMESPACE, &call.id().0.0, call.signature());
    if let Some(IssuedPass { issuer, pass }) = call.pass() {
        signatures.push(*issuer, Pass::NAMESPACE, &pass.message(call.pass_subject()), pass.signature);
    }
}
