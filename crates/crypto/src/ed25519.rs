//! Ed25519 under the ZIP-215 rules, the only ones where batch and single checks always agree. Unlike ZIP-215, it
//! accepts no signature for a key of small order.
//!
//! The signed bytes are `varint(len(namespace)) || namespace || message`.
//!
//! **`keys.no-small-order`.** A key of small order is nobody's. Replicas accept no signature of such a key,
//! and refuse it as an owner or an issuer.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use commonware_codec::{Copying, FixedSize, Read};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};
use commonware_utils::union_unique;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::meter::{self, Operation};
use crate::newtype::bytes_newtype;
use crate::{BatchLibrary, SignatureBatch, memo, stand_in};

const VERIFY: &str = "ed25519 verify";

/// The y coordinates of the eight points of small order, as they are encoded, in two halves each. With p = 2^255 - 19 they
/// are 0, 1, p - 1, the two of order 8, and p and p + 1, which are second encodings of 0 and 1.
const SMALL_ORDER_YS: [[u128; 2]; 7] = [
    [0x00000000000000000000000000000000, 0x00000000000000000000000000000000],
    [0x01000000000000000000000000000000, 0x00000000000000000000000000000000],
    [0xecffffffffffffffffffffffffffffff, 0xffffffffffffffffffffffffffffff7f],
    [0x26e8958fc2b227b045c3f489f2ef98f0, 0xd5dfac05d3c63339b13802886d53fc05],
    [0xc7176a703d4dd84fba3c0b760d10670f, 0x2a2053fa2c39ccc64ec7fd7792ac037a],
    [0xedffffffffffffffffffffffffffffff, 0xffffffffffffffffffffffffffffff7f],
    [0xeeffffffffffffffffffffffffffffff, 0xffffffffffffffffffffffffffffff7f],
];

/// A key of small order was given where somebody's key is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} is nobody's key: it is a point of small order. Use one that `tess whoami` or `tess keygen` prints"
)]
pub struct SmallOrderKey(pub PublicKey);

bytes_newtype! {
    /// An Ed25519 public key. Bytes that are not a curve point, or are one of small order, verify nothing.
    PublicKey, 32
}

bytes_newtype! {
    /// An Ed25519 signature.
    Signature, 64
}

impl PublicKey {
    /// Rule `keys.no-small-order`. For such a key, of which 32 zeros are one, a fixed signature satisfies the verification
    /// equation on every message. No secret key has it as its public key.
    pub fn has_small_order(&self) -> bool {
        const SIGN_OF_X: u128 = 0x80;
        let (halves, _) = self.0.as_chunks();
        SMALL_ORDER_YS
            .contains(&[u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]) & !SIGN_OF_X])
    }

    pub fn refuse_small_order(self) -> Result<Self, SmallOrderKey> {
        if self.has_small_order() { Err(SmallOrderKey(self)) } else { Ok(self) }
    }

    #[must_use]
    pub fn verify(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        meter::count(Operation::Ed25519Verify, 1, || self.verify_uncounted(namespace, message, signature))
    }

    /// Rule `keys.tables`. The same for a key that will sign many more, and that strangers cannot choose.
    #[must_use]
    pub fn verify_known(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        let mut batch = SignatureBatch::new();
        batch.push_known(*self, namespace, message, *signature);
        batch.verify()
    }

    fn verify_uncounted(&self, namespace: &[u8], message: &[u8], signature: &Signature) -> bool {
        if self.has_small_order() {
            return false;
        }
        if let Some(expected) = stand_in::signature(&self.0, namespace, message) {
            return signature.0 == expected;
        }
        memo::remember(VERIFY, &[&self.0, namespace, message, &signature.0], || {
            match BatchLibrary::default() {
                BatchLibrary::Commonware => {
                    let signature: signing::Signature = decode(&signature.0);
                    decode::<VerifyingKey, _>(&self.0).verify(namespace, message, &signature)
                }
                BatchLibrary::Own => ed25519_zebra::VerificationKey::try_from(self.0)
                    .and_then(|key| key.verify(&signature.0.into(), &union_unique(namespace, message)))
                    .is_ok(),
            }
        })
    }
}

/// An Ed25519 secret key, wiped when dropped. Its text form is the seed in hex.
#[derive(Clone)]
pub struct SecretKey {
    key: Arc<Ed25519KeyPair>,
    seed: Zeroizing<[u8; 32]>,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let key = Ed25519KeyPair::from_seed_unchecked(&*seed).expect("any 32 bytes are a seed");
        let public = PublicKey(key.public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        Self { key: key.into(), seed, public }
    }

    pub fn seed(&self) -> [u8; 32] {
        *self.seed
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
            let signature = self.key.sign(&union_unique(namespace, message));
            let signature = Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"));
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
