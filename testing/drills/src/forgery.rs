//! Calls that their senders did not sign, and calls from keys that nobody has seen.

use anyhow::Result;
use gatehouse_onsale::trace::{Action, Event, Line, Op, Sender, World};
use tess_crypto::{Hash, PublicKey, SecretKey, Signature};
use tess_protocol::{Call, SignedCall, encode};

use crate::gauges::Span;

/// The same name and number give the same key.
pub(crate) fn key(name: &str, number: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of(&encode(&(name, number))).0)
}

/// The call in the victim's name. Its signature is well formed, so that only a full check can tell.
pub(crate) fn forge(call: Call, victim: PublicKey) -> Result<SignedCall> {
    let own = call.sign(&key("a forger", 0))?;
    let rest = &own.bytes()[size_of::<Signature>() + size_of::<PublicKey>()..];
    Ok(SignedCall::parse([&own.signature().0[..], &victim.0, rest].concat().into())?)
}

/// Forgeries in the users' names, for a trace. The driver sends them down the sockets that carry the real calls.
pub(crate) fn on_shared_sockets(world: World, during: Span, per_s: f64) -> impl Iterator<Item = Line> + Send {
    let count = ((during.end - during.start) * per_s) as u32;
    (0..count).map(move |number| {
        let at_us = ((during.start + f64::from(number) / per_s) * 1e6) as u64;
        let action = Action::Call(Op::Topup { amount: u64::from(number) + 1 });
        Line::Event(Event { at_us, user: number % world.users, sender: Sender::Forger, action })
    })
}
