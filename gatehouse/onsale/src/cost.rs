//! CPU time, as the operating system counts it.

use std::hint::black_box;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey, Verifier};
use rustix::time::{ClockId, clock_gettime};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn process_cpu() -> Duration {
    cpu(ClockId::ProcessCPUTime)
}

/// The CPU time of one unbatched verification: the least of many short samples, since whatever else runs on
/// the same core only adds to it.
pub(crate) fn yardstick() -> Duration {
    const ROUND: u32 = 25;
    let (key, message) = (SigningKey::from_bytes(&[7; 32]), [9; 32]);
    let (public, signature) = (key.verifying_key(), key.sign(&message));
    let rounds = [(); 60].map(|()| {
        std::thread::sleep(Duration::from_millis(2));
        let before = cpu(ClockId::ThreadCPUTime);
        for _ in 0..ROUND {
            assert!(black_box(&public).verify(black_box(&message), black_box(&signature)).is_ok());
        }
        (cpu(ClockId::ThreadCPUTime) - before) / ROUND
    });
    rounds.into_iter().min().unwrap_or_default()
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is never negative")
}
