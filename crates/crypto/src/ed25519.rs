//! Ed25519 under the ZIP-215 rules, the only ones where batch and single checks always agree.
//!
//! The signed bytes are `varint(len(namespace)) || namespace || message`.

use std::fmt;

use commonware_codec::{Copying, FixedSize, Read, Write};
use commonware_cryptography_curve25519::signing::{self, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::meter::{self, Operation};
use crate::newtype::bytes_newtype;
use crate::{memo, stand_in};

const VERIFY: &str = "ed25519 verify";

bytes_newtype! {
    /// An Ed25519 public key. Bytes that are not a curve point verify nothing.
    PublicKey, 32
}

bytes_newtype! {
    /// An Ed25519 signature.
    Signature, 64
}

impl PublicKey {
    #[must_use]
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        meter::count(Operation::Ed25519Verify, 1, || self.verify_uncounted(namespace, message, signature))
    }

    fn verify_uncounted(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        if let Some(expected) = stand_in::signature(&self.0, namespace, message) {
            return signature.0 == expected;
        }
        memo::remember(VERIFY, &[&self.0, namespace, message, &signature.0], || {
            let signature: signing::Signature = decode(&signature.0);
            decode::<VerifyingKey, _>(&self.0).verify(namespace, message, &signature)
        })
    }
}

/// An Ed25519 secret key, wiped when dropped. Its text form is the seed in hex.
#[derive(Clone)]
pub struct SecretKey {
    key: SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = decode::<SigningKey, 32>(&Zeroizing::new(seed));
        Self { public: PublicKey(encode(&key.verifying_key())), key }
    }

    pub fn seed(&self) -> [u8; 32] {
        encode(&self.key)
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        meter::count(Operation::Ed25519Sign, 1, || self.sign_uncounted(namespace, message))
    }

    fn sign_uncounted(&self, namespace: &[u8], message: &[u8]) -> Signature {
        if let Some(signature) = stand_in::signature(&self.public.0, namespace, message) {
            return Signature(signature);
        }
        memo::remember("ed25519 sign", &[&self.public.0, namespace, message], || {
            let signature = Signature(encode(&self.key.sign(namespace, message)));
            memo::note(VERIFY, &[&self.public.0, namespace, message, &signature.0], true);
            signature
        })
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public)
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(Zeroizing::new(self.seed()), serializer)
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(Self::from_seed)
    }
}

pub(crate) fn decode<T: Read<Cfg = ()> + FixedSize, const N: usize>(bytes: &[u8; N]) -> T {
    const { assert!(N == T::SIZE) };
    T::read_cfg(&mut Copying(bytes), &()).expect("points are validated when used, so any bytes decode")
}

fn encode<T: Write + FixedSize, const N: usize>(value: &T) -> [u8; N] {
    const { assert!(N == T::SIZE) };
    let mut bytes = [0; N];
    value.write(&mut bytes.as_mut_slice());
    bytes
}
