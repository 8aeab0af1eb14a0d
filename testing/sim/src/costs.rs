//! What a node's threads are charged for their work. The prices were measured on a 32-core Xeon VM.
//!
//! Bookkeeping is charged by the message and the byte, so a data structure that is slow for some inputs shows only on
//! real nodes.

use std::time::Duration;

use tess_crypto::meter::{self, Operation};

use crate::Counts;

/// Waking a thread, and polling the replica or starting on a worker's jobs.
pub(crate) const TURN: Duration = Duration::from_micros(10);
/// One read from a socket or write to it, with TLS.
pub(crate) const SYSTEM_CALL: Duration = Duration::from_micros(12);
/// Decoding one message or request and filing it, or encoding one.
const MESSAGE: Duration = Duration::from_micros(1);
/// Copying, encrypting and hashing a kilobyte.
const KILOBYTE_NS: u64 = 700;
const GAS_NS: u64 = 1;

pub(crate) fn of_message(bytes: usize) -> Duration {
    MESSAGE + Duration::from_nanos(bytes as u64 * KILOBYTE_NS / 1000)
}

pub(crate) fn of_gas(gas: u64) -> Duration {
    Duration::from_nanos(gas * GAS_NS)
}

/// The signatures that this thread has made and checked since the last call. They are added to `counts`, and so is its
/// work in tries, for which gas pays.
pub(crate) fn of_signatures(counts: &mut Counts) -> Duration {
    counts.add_trie_work();
    let micros = |operation| match operation {
        Operation::Ed25519Sign => 9,
        Operation::Ed25519Verify => 22,
        Operation::Ed25519VerifyInBatch => 8,
        Operation::BlsSign => 181,
        Operation::BlsVerify => 799,
        Operation::BlsCombine => 171 + 799,
        Operation::BlsExtrapolate => 171,
    };
    let done = meter::take().inspect(|&(operation, times)| counts.add_signatures(operation, times));
    Duration::from_micros(done.map(|(operation, times)| micros(operation) * times).sum())
}
