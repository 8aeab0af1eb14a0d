//! Counts the operations of one thread, so that a simulator can charge what they would cost a real node.
//!
//! It counts only in builds that have failpoints, and is no part of any other.

use std::cell::Cell;

/// What is counted. Each includes the operations that it is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Ed25519Sign,
    Ed25519Verify,
    /// One signature of a batch that is checked as one equation.
    Ed25519VerifyInBatch,
    BlsSign,
    BlsVerify,
    /// Combining shares, and verifying the result.
    BlsCombine,
    /// Combining the shares of all members.
    BlsExtrapolate,
}

const OPERATIONS: [Operation; 7] = {
    use Operation::*;
    [Ed25519Sign, Ed25519Verify, Ed25519VerifyInBatch, BlsSign, BlsVerify, BlsCombine, BlsExtrapolate]
};

thread_local! {
    static COUNTS: Cell<[u64; OPERATIONS.len()]> = const { Cell::new([0; OPERATIONS.len()]) };
}

/// How often this thread has done each operation since it last asked.
pub fn take() -> impl Iterator<Item = (Operation, u64)> {
    OPERATIONS.into_iter().zip(COUNTS.take())
}

/// Counts `times` of an operation, and nothing that `perform` does on the way. What it does depends on the
/// [memo](crate::memo), and a simulation must not.
#[inline]
pub(crate) fn count<T>(operation: Operation, times: usize, perform: impl FnOnce() -> T) -> T {
    if !tess_failpoints::ARMED {
        return perform();
    }
    let mut counts = COUNTS.get();
    counts[operation as usize] += times as u64;
    let result = perform();
    COUNTS.set(counts);
    result
}
