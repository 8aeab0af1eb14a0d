//! **`messages.ids`.** Ids that a client's call gets again if a restore from a backup makes it run again.
//!
//! A handler's new id is a hash of the client's call and the handler's purpose, plus a count of equal
//! purposes. A chain that no client began makes no ids, and nor does `init` or an upgrade.
//!
//! After a walk of a store, a draw or `forget_call`, another call might do the same work, so the chain makes
//! no more ids. Nor does it after a handler that made some has committed, since the next handler would count
//! from the start. One flag in the return stack records both.

use std::collections::BTreeMap;

use tess_crypto::Hash;
use tess_protocol::{CallId, Failure, encode};
use tess_routing::ReturnStack;

/// The ids that one run of a handler makes.
#[derive(Default)]
pub(crate) struct Ids {
    /// The client's call, while that says which payment is meant.
    call: Option<CallId>,
    /// How many ids have each hash. Only equal purposes are counted, so a run that leaves one out changes no other's id.
    counts: BTreeMap<u128, u128>,
}

/// The call from which the chain's next handler may make ids.
pub(crate) fn source(stack: &ReturnStack) -> Option<CallId> {
    stack.call().filter(|_| !stack.makes_no_ids)
}

impl Ids {
    /// For the next run of a handler.
    #[inline]
    pub(crate) fn reset(&mut self, call: Option<CallId>) {
        self.call = call;
        if !self.counts.is_empty() {
            self.counts.clear();
        }
    }

    /// After a restore, another call may do what this one goes on to do.
    pub(crate) fn forget_call(&mut self) {
        self.call = None;
    }

    pub(crate) fn make(&mut self, purpose: &[u8]) -> Result<[u8; 16], Failure> {
        let Some(call) = self.call else { return Err(no_call_to_go_by()) };
        // This encoding goes into idempotency keys, so it must never change. It lacks the cell, since a member that is created
        // again may get another number.
        let Hash(digest) = Hash::of(&encode(&(b"tess/id", call, purpose)));
        let first = u128::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let count = self.counts.entry(first).or_default();
        *count += 1;
        Ok(first.wrapping_add(*count).to_le_bytes())
    }

    /// A later handler would count from the start again, so only one in a chain may keep ids.
    #[inline]
    pub(crate) fn pass_on(&self, stack: &mut ReturnStack, commits: bool) {
        stack.makes_no_ids |=
            stack.call().is_some() && self.call.is_none() || commits && !self.counts.is_empty();
    }
}

fn no_call_to_go_by() -> Failure {
    Failure::Trapped(
        "`cell::new_id` cannot make an id here that a restore would repeat. It works in one handler of a client's call, before any \
         walk of a map, draw or `take`. Make the id there and pass it on, or name the payment by what it is for, as in \
         `(&customer, month)`"
            .into(),
    )
}
