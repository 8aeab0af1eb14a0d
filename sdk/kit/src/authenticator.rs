//! A stand-in for a device that holds a passkey, and for its browser.

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, KeyPair};
use base64ct::{Base64UrlUnpadded, Encoding};
use tess_cell::passkey::{Action, Approval, Passkey, Site};
use tess_crypto::sha256;

/// One passkey. Each is new.
pub struct Authenticator(EcdsaKeyPair);

impl Default for Authenticator {
    fn default() -> Self {
        Self(EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING).expect("the system has randomness"))
    }
}

impl Authenticator {
    pub fn passkey(&self) -> Passkey {
        let key = self.0.public_key().as_ref();
        Passkey { id: sha256(key)[..16].into(), key: key.try_into().expect("the point is uncompressed") }
    }

    /// What a browser on that site gives, once its user has been verified.
    pub fn approve(&self, site: &Site, tenant: u16, action: &Action, expires_us: u64) -> Approval {
        let (challenge, origin) = (
            Base64UrlUnpadded::encode_string(&sha256(&site.challenge(tenant, action, expires_us))),
            &site.origin,
        );
        let client_data = format!(
            r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":"{origin}","crossOrigin":false}}"#
        );
        self.sign(Approval {
            by: self.passkey().id,
            expires_us,
            authenticator_data: [&sha256(site.domain().as_bytes())[..], &[0b101, 0, 0, 0, 0]].concat(),
            client_data: client_data.into(),
            signature: Vec::new(),
        })
    }

    /// Signs it again, after a test has changed it.
    pub fn sign(&self, approval: Approval) -> Approval {
        let signed = [&approval.authenticator_data[..], &sha256(&approval.client_data)].concat();
        let signature = self.0.sign(&SystemRandom::new(), &signed).expect("the system has randomness");
        Approval { signature: signature.as_ref().into(), ..approval }
    }
}
