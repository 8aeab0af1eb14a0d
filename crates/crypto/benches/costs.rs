//! What each operation costs, in microseconds: `cargo bench -p tess-crypto`.

use std::hint::black_box;
use std::time::Instant;

use tess_crypto::threshold::{Combiner, Shares, deal};
use tess_crypto::{BatchLibrary, Hash, SecretKey, SignatureBatch, memo};

fn report<T>(name: &str, items: usize, mut operation: impl FnMut() -> T) {
    let mut time_us = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed().as_secs_f64() * 1e6 / items as f64
    };
    let mut runs: [f64; 41] = std::array::from_fn(&mut time_us);
    runs.sort_by(f64::total_cmp);
    println!("{name:<52} median {:>8.1}   worst {:>8.1}", runs[20], runs[40]);
}

fn ed25519(library: BatchLibrary) {
    println!("{library:?}");
    let message = [7; 100];
    let keys: Vec<_> = (0..1024u32).map(|i| SecretKey::from_seed(Hash::of(&i.to_le_bytes()).0)).collect();
    let signatures: Vec<_> = keys.iter().map(|key| key.sign(b"call", &message)).collect();
    let batch = |size: usize, is_forged: &dyn Fn(usize) -> bool| {
        let mut batch = SignatureBatch::with_library(library);
        for i in 0..size {
            batch.push(keys[i].public(), b"call", &message, signatures[i ^ usize::from(is_forged(i))]);
        }
        batch
    };
    report("sign", 1, || keys[0].sign(b"call", &message));
    for size in [1, 6, 8, 16, 64, 256, 1024] {
        report(&format!("batch of {size}, each"), size, || batch(size, &|_| false).verify());
    }
    for size in [1, 8, 63] {
        report(&format!("batch of {size} known keys, each"), size, || {
            let mut batch = SignatureBatch::with_library(library);
            (0..size).for_each(|i| batch.push_known(keys[i].public(), b"call", &message, signatures[i]));
            batch.verify()
        });
    }
    for gap in [1024, 64, 1] {
        report(&format!("search 1024 with 1 in {gap} forged, each"), 1024, || {
            batch(1024, &|i| i % gap == 0).forged()
        });
    }
}

fn threshold() {
    let (group, secrets) = deal([1; 32], 13, 9);
    let combiner = Combiner::new(&group).unwrap();
    let shares: Vec<_> = secrets.iter().map(|secret| secret.sign(b"root")).collect();
    let combine = |members: &[usize]| {
        let mut held = Shares::new(b"root");
        held.add(members[0], held.sign(&secrets[members[0]]));
        members.iter().for_each(|&member| _ = held.add(member, shares[member]));
        combiner.combine(&mut held, |_| false).unwrap()
    };
    report("sign a share", 1, || secrets[0].sign(b"root"));
    report("sign, combine and verify 9 neighbours", 1, || combine(&[0, 1, 2, 3, 4, 5, 6, 7, 8]));
    report("sign, combine and verify 9 scattered", 1, || combine(&[0, 2, 3, 5, 6, 8, 9, 11, 12]));
    let signature = combine(&[0, 1, 2, 3, 4, 5, 6, 7, 8]);
    report("verify", 1, || combiner.verifier().verify(b"root", &signature));
}

fn simulated_height() {
    memo::enable();
    let (group, secrets) = deal([1; 32], 13, 9);
    let combiners = vec![Combiner::new(&group).unwrap(); 13];
    let mut height = 0u64;
    report("13 replicas certify a new height, with the memo", 1, || {
        height += 1;
        let shares: Vec<_> = secrets.iter().map(|secret| secret.sign(&height.to_le_bytes())).collect();
        for (replica, combiner) in combiners.iter().enumerate() {
            let mut held = Shares::new(&height.to_le_bytes());
            (replica..replica + 9).for_each(|i| _ = held.add(i % 13, shares[i % 13]));
            combiner.combine(&mut held, |_| false).unwrap();
        }
    });
}

fn main() {
    ed25519(BatchLibrary::Commonware);
    ed25519(BatchLibrary::Own);
    threshold();
    simulated_height();
}
