//! CPU time, as the operating system counts it.

use std::hint::black_box;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey, Verifier};
use rustix::time::{ClockId, clock_gettime};
use tess_crypto::{SecretKey, SignatureBatch};
use tess_protocol::{PROTOCOL_VERSION, SignedCall};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn process_cpu() -> Duration {
    cpu(ClockId::ProcessCPUTime)
}

pub(crate) fn thread_cpu() -> Duration {
    cpu(ClockId::ThreadCPUTime)
}

/// The profile of this program, what overrode it, and the protocol version. The nodes are built beside it.
pub(crate) fn build() -> String {
    format!("{}, protocol {PROTOCOL_VERSION}", env!("BUILD"))
}

/// The CPU time of one unbatched verification.
pub(crate) fn yardstick() -> Duration {
    const ROUND: u32 = 25;
    let (key, message) = (SigningKey::from_bytes(&[7; 32]), [9; 32]);
    let (public, signature) = (key.verifying_key(), key.sign(&message));
    let round = || {
        for _ in 0..ROUND {
            assert!(black_box(&public).verify(black_box(&message), black_box(&signature)).is_ok());
        }
    };
    least_cpu(round) / ROUND
}

/// The CPU time for each signature of a batch, as the nodes check it. A build that inlines too little makes this seven
/// times longer, and leaves the yardstick as it was.
pub(crate) fn batched_check() -> Duration {
    const SIGNATURES: u8 = 64;
    let (mut batch, message) = (SignatureBatch::new(), [9; 32]);
    for key in (0..SIGNATURES).map(|seed| SecretKey::from_seed([seed; 32])) {
        batch.push(key.public(), SignedCall::NAMESPACE, &message, key.sign(SignedCall::NAMESPACE, &message));
    }
    least_cpu(|| assert!(black_box(&batch).verify())) / u32::from(SIGNATURES)
}

/// The least of many short samples, since whatever else runs on the same core only adds to it.
fn least_cpu(work: impl Fn()) -> Duration {
    let samples = [(); 60].map(|()| {
        std::thread::sleep(Duration::from_millis(2));
        let before = thread_cpu();
        work();
        thread_cpu() - before
    });
    samples.into_iter().min().unwrap_or_default()
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is never negative")
}
