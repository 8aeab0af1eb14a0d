//! A hash in place of a signature, under [`Failpoint::ForgeableSignatures`].
//!
//! Even with the [memo](crate::memo), signatures are most of a simulation's time. The stand-in still tells a
//! signer's own bytes from any others, which is all that simulated liars put to the test.

use tess_failpoints::Failpoint;

use crate::hash::hash_parts;

/// What stands for the signature of a public key on a message, while the stand-in is on.
pub(crate) fn signature<const N: usize>(key: &[u8], namespace: &[u8], message: &[u8]) -> Option<[u8; N]> {
    is_on().then(|| {
        let mut signature = [0; N];
        hash_parts("stand-in", [key, namespace, message]).finalize_xof().fill(&mut signature);
        signature
    })
}

pub(crate) fn is_on() -> bool {
    Failpoint::ForgeableSignatures.is_set()
}
