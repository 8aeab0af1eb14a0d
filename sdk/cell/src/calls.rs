//! Calls to other cells, and their answers.

use alloc::vec::Vec;
use core::marker::PhantomData;

use borsh::BorshSerialize;
use tess_macros::data;

use crate::data::encode_within;
use crate::describe::Fields;
use crate::ending::tag;
use crate::{CellId, Ends, Forward, Never, Step, Stop, cell, encode, host};

/// A call not yet sent, to a handler that replies with an `R` or refuses with an `E`.
///
/// For every `#[call] fn name`, `name::call(to, &args..)` makes one with its types checked.
#[must_use = "a call does nothing until it is sent or forwarded"]
pub struct Call<'a, R, E = Never> {
    to: CellId,
    method: &'a str,
    args: Vec<u8>,
    /// The line of the module's schema that has the types for which it was written.
    callee: Option<u64>,
    #[cfg(not(target_arch = "wasm32"))]
    types: Option<Fields>,
    answer: PhantomData<(R, E)>,
}

impl<'a, R, E> Call<'a, R, E> {
    /// For a handler whose source is not at hand. Several arguments make a tuple.
    ///
    /// Such a call names no types, so it runs only while the method has the types that it first had in that cell.
    pub fn new(to: CellId, method: &'a str, args: &impl BorshSerialize) -> Self {
        Self {
            to,
            method,
            args: encode(args),
            callee: None,
            #[cfg(not(target_arch = "wasm32"))]
            types: None,
            answer: PhantomData,
        }
    }

    #[doc(hidden)]
    #[inline(always)]
    pub fn typed(self, callee: u64, _types: Fields) -> Self {
        Self {
            callee: Some(callee),
            #[cfg(not(target_arch = "wasm32"))]
            types: Some(_types),
            ..self
        }
    }

    /// The JSON of its arguments', reply's and refusal's types, each without and with names. A client makes the digests of a
    /// typed call from these. A call from [`Call::new`] has none.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn types(&self) -> Option<[[alloc::string::String; 2]; 3]> {
        Some(self.types?.first_chunk()?.map(|(_, kind)| kind.json()))
    }

    /// Sends it when this handler commits, and ignores the answer.
    pub fn send(self) -> Result<(), Busy> {
        self.send_encoded("", &[])
    }

    /// Sends it when this handler commits. Nobody hears how `then` ends.
    pub fn send_then<O>(self, then: Then<Answer<R, E>, O>) -> Result<(), Busy> {
        self.send_encoded(then.handler, &then.context)
    }

    /// Ends this handler, committing it. However `then` ends is the answer that our own caller gets, which
    /// is why the two must have the same reply and refusal.
    pub fn forward<O: Ends>(self, then: Then<Answer<R, E>, O>) -> Step<O::Reply, O::Refusal> {
        let (args, context) = (self.args.as_slice(), then.context.as_slice());
        let call = (self.to, self.method, args, then.handler, context, Trailing(self.callee));
        Err(Stop::Forward(Forward(encode_within(128 + args.len() + context.len(), &(tag::FORWARD, call)))))
    }

    /// The cell, the method and the encoded arguments, for a client or a test to sign.
    pub fn into_parts(self) -> (CellId, &'a str, Vec<u8>) {
        (self.to, self.method, self.args)
    }

    fn send_encoded(self, handler: &str, context: &[u8]) -> Result<(), Busy> {
        let call = encode(&(self.to, self.method, self.args, handler, context, Trailing(self.callee)));
        if host::send(&call) { Ok(()) } else { Err(Busy) }
    }
}

/// A last field that is simply left out if it is absent.
struct Trailing(Option<u64>);

impl BorshSerialize for Trailing {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        self.0.map_or(Ok(()), |number| number.serialize(writer))
    }
}

/// A handler that takes the answer `A` and returns `O`, with the context saved for it.
///
/// For every `#[answer] fn name`, `name::with(&context..)` makes one with its types checked.
pub struct Then<A, O> {
    handler: &'static str,
    context: Vec<u8>,
    types: PhantomData<(A, O)>,
}

impl<A, O> Then<A, O> {
    /// A handler that makes a call with this is undone if the module has no such answer handler.
    pub fn new(handler: &'static str, context: &impl BorshSerialize) -> Self {
        Self { handler, context: encode(context), types: PhantomData }
    }
}

/// This cell has no room for another call to that subnet. Nothing was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Busy;

/// Every call gets exactly one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer<R, E = Never> {
    Reply(R),
    Refused(E),
    Failed(Failure),
}

/// Why a call got neither a reply nor a refusal. It has changed nothing, unless it is [`Failure::Unreadable`].
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Busy,
    UnknownCell,
    UnknownMethod,
    OutOfGas,
    /// It panicked, trapped, or could not read its arguments.
    Trapped,
    OverQuota,
    /// A manager would not do what it was asked.
    Invalid,
    /// The callee may have committed. Either it failed in a later step, or its answer was not of the type that the answer handler
    /// takes, or that handler failed on the answer, and is now being run again.
    Unreadable,
}

/// Asks for 32 bytes that nobody could know when the asking call was finalized.
pub fn random() -> Call<'static, [u8; 32]> {
    Call::new(cell::manager(), "random", &())
}
