//! Cryptography that the host does, since it would not fit in a module.

use crate::host;

pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    host::sha256(bytes)
}

/// Whether this is an ECDSA signature, on the curve P-256, of the message's SHA-256.
///
/// The key is an uncompressed point, and the signature is in DER. Anyone can turn a valid signature into a second one, so never
/// take one for the id of what it signs.
pub fn p256_verify(key: &[u8; 65], message: &[u8], signature: &[u8]) -> bool {
    host::p256_verify(key, message, signature)
}
