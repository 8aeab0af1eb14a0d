//! Lets one thread sign with a hash in place of a curve. **Anyone can forge such a signature.**
//!
//! Even with the [memo](crate::memo), signatures are most of a simulation's time. The stand-in still tells a
//! signer's own bytes from any others, which is all that simulated liars put to the test. Nothing that a node reads
//! or is sent can switch it on, and a thread that has it on accepts no real signature, nor others its own.

use std::cell::Cell;

use crate::hash::hash_parts;

thread_local! {
    static IS_ON: Cell<bool> = const { Cell::new(false) };
}

pub fn set(is_on: bool) {
    IS_ON.set(is_on);
}

/// What stands for the signature of a public key on a message, while the stand-in is on.
pub(crate) fn signature<const N: usize>(key: &[u8], namespace: &[u8], message: &[u8]) -> Option<[u8; N]> {
    IS_ON.get().then(|| {
        let mut signature = [0; N];
        hash_parts("stand-in", [key, namespace, message]).finalize_xof().fill(&mut signature);
        signature
    })
}

pub(crate) fn is_on() -> bool {
    IS_ON.get()
}
