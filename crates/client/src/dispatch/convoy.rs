//! Calls that were turned away, and are sent again as soon as an earlier call of their client's gets through.
//!
//! After an outage a client's calls come back in any order, and the subnet keeps only so many that are early. Left
//! to their timers, the rest would get in one by one, a long pause apart.

use tess_crypto::PublicKey;
use tess_protocol::{CellId, NodeSet, Nonce, SignedCall, Time};

use super::Dispatcher;

/// For each call that gets through. They are on their way together, so the convoy grows by this factor.
const FOLLOWERS_MAX: usize = 8;

pub(super) type Turn = (PublicKey, CellId, Nonce);

pub(super) fn turn_of(call: &SignedCall) -> Turn {
    (call.sender(), call.cell(), call.nonce())
}

impl Dispatcher {
    /// They start afresh, so that all go to one replica and arrive in order, and so that if that one is of no use
    /// they move on at once, not after the pause that the outage taught them.
    pub(super) fn send_followers(&mut self, now: Time, leader: Turn) {
        let (client, cell, nonce) = leader;
        let later = (client, cell, nonce.next())..=(client, cell, Nonce(u64::MAX));
        let followers: Vec<_> = self.paused.extract_if(later, |_, _| true).take(FOLLOWERS_MAX).collect();
        for (_, tag) in followers {
            if let Some(mut pending) = self.pending.remove(&tag) {
                (pending.tried, pending.copies) = (NodeSet::EMPTY, 0);
                self.send_to_next(now, tag, pending, 1);
            }
        }
    }
}
