//! The batches that a liar makes up.

use std::sync::Arc;

use tess_crypto::{Hash, SecretKey};
use tess_protocol::{Batch, Call, CellId, Nonce, SignedCall, TenantId, encode};

use super::member::Member;
use crate::forge::sequel;
use crate::{Calls, Contents};

/// This many calls without arguments just fit in a batch.
pub(super) const CALLS_MAX: u16 = 8_000;
const LARGE_CALLS_MAX: usize = 64;

impl Member {
    /// A batch that differs from every other that any liar has sealed, under this strategy or an earlier one.
    pub(super) fn seal(&mut self, calls: &[SignedCall]) -> Arc<Batch> {
        let batch = Batch::seal(self.unique(), calls, &[], &[]);
        // No maker names an empty batch, and signing them would slow a flood.
        Arc::new(if calls.is_empty() { batch } else { batch.signed_by(&self.identity) })
    }

    pub(super) fn make_up(&mut self, contents: Contents) -> Arc<Batch> {
        let calls = self.make_up_calls(contents);
        self.seal(&calls)
    }

    pub(super) fn make_up_calls(&mut self, contents: Contents) -> Vec<SignedCall> {
        let count = usize::from(contents.count.clamp(1, CALLS_MAX));
        match (contents.calls, self.costly_call) {
            (Calls::Costly, Some(costly)) => {
                let (network, method) = (self.identity.network, costly.method);
                let key = SecretKey::from_seed(Hash::of(&encode(&self.unique())).0);
                let call =
                    |nonce| Call { network, cell: costly.cell, nonce: Nonce(nonce), method, args: &[] };
                (0..count as u64).filter_map(|nonce| call(nonce).sign(&key).ok()).collect()
            }
            (Calls::Idle | Calls::Costly, _) => self.idle_calls(count).to_vec(),
            (Calls::Large, _) => vec![self.idle_call(0, &[0; 16_000]); count.min(LARGE_CALLS_MAX)],
            (Calls::AllForged, _) => self.idle_calls(count).iter().filter_map(spoil).collect(),
            (Calls::OneForged, _) => {
                let forged = self.view.call.as_ref().and_then(|call| sequel(call, &self.identity));
                // A real call may be long, and the batch must stay within its limit.
                let room = usize::from(CALLS_MAX) - 200;
                let mut calls = self.idle_calls(count.min(room)).to_vec();
                let last = calls.pop();
                calls.extend(forged.or_else(|| spoil(&last?)));
                calls
            }
        }
    }

    pub(super) fn unique(&mut self) -> u64 {
        self.counter = (self.counter + 1).max(self.now.0);
        u64::from(self.me().0) << 56 | self.counter
    }

    fn idle_calls(&mut self, count: usize) -> &[SignedCall] {
        for nonce in self.idle_calls.len()..count {
            self.idle_calls.push(self.idle_call(nonce as u64, &[]));
        }
        &self.idle_calls[..count]
    }

    fn idle_call(&self, nonce: u64, args: &[u8]) -> SignedCall {
        let cell = CellId { subnet: self.subnet(), tenant: TenantId(0), number: 999_999 };
        let call = Call { network: self.identity.network, cell, nonce: Nonce(nonce), method: "x", args };
        call.sign(&self.identity.voting).expect("the call is within the limits")
    }
}

/// The same call with a false signature. The bit is in its scalar, so that the signature still decodes.
fn spoil(call: &SignedCall) -> Option<SignedCall> {
    let mut bytes = call.bytes().to_vec();
    bytes[40] ^= 1;
    SignedCall::parse(bytes.into()).ok()
}
