use curve25519_dalek::Scalar;
use tess_crypto::{Hash, SecretKey, Signature, SignatureBatch};

pub(crate) fn batch_with_forgeries(size: usize, forged: &[usize]) -> SignatureBatch {
    let mut batch = SignatureBatch::new();
    for index in 0..size {
        let key = SecretKey::from_seed(Hash::of(&(index % 50).to_le_bytes()).0);
        let message = vec![index as u8; index];
        let signer = if forged.contains(&index) { SecretKey::from_seed([0; 32]) } else { key.clone() };
        batch.push(key.public(), b"call", &message, signer.sign(b"call", &message));
    }
    batch
}

#[test]
fn exactly_the_forgeries_are_named() {
    for size in [0, 1, 5, 6, 31, 32, 33, 200] {
        let every = |step| (0..size).rev().step_by(step).rev().collect::<Vec<_>>();
        for forged in [Vec::new(), every(1), every(7), every(64), every(1000)] {
            let batch = batch_with_forgeries(size, &forged);
            assert_eq!((batch.len(), batch.verify(), batch.forged()), (size, forged.is_empty(), forged));
        }
    }
}

#[test]
fn two_errors_that_would_cancel_are_both_caught() {
    let key = SecretKey::from_seed([3; 32]);
    let shifted = |Signature(mut bytes), by: Scalar| {
        let s = Scalar::from_bytes_mod_order(bytes[32..].try_into().unwrap()) + by;
        bytes[32..].copy_from_slice(s.as_bytes());
        Signature(bytes)
    };
    let mut batch = batch_with_forgeries(8, &[]);
    batch.push(key.public(), b"call", b"a", shifted(key.sign(b"call", b"a"), Scalar::ONE));
    batch.push(key.public(), b"call", b"b", shifted(key.sign(b"call", b"b"), -Scalar::ONE));
    assert_eq!(batch.forged(), [8, 9]);
}

#[test]
fn a_signature_is_bound_to_its_namespace() {
    let key = SecretKey::from_seed([4; 32]);
    let signature = key.sign(b"vote", b"yes");
    let mut batch = batch_with_forgeries(10, &[]);
    for (namespace, message) in [("vote", "yes"), ("call", "yes"), ("vot", "eyes"), ("", "voteyes")] {
        batch.push(key.public(), namespace.as_bytes(), message.as_bytes(), signature);
    }
    assert_eq!(batch.forged(), [11, 12, 13]);
}

/// Rule `keys.tables`. New keys keep coming, so some signatures of each batch have a table and some have none.
#[test]
fn exactly_the_forgeries_are_named_among_known_keys() {
    for round in 0..100usize {
        let (mut batch, size) = (SignatureBatch::new(), 1 + round % 40);
        let forged = Vec::from_iter((0..size).filter(|index| round % 3 != 0 && (index + round) % 7 == 0));
        for index in 0..size {
            let key = SecretKey::from_seed([(round / 4 + index % 13) as u8; 32]);
            let signed = if forged.contains(&index) { round + 1 } else { round };
            batch.push_known(
                key.public(),
                b"vote",
                &round.to_le_bytes(),
                key.sign(b"vote", &signed.to_le_bytes()),
            );
        }
        assert_eq!((batch.verify(), batch.forged()), (forged.is_empty(), forged));
    }
}
