//! The ways a handler can end.

use alloc::vec::Vec;

use borsh::io::{Error, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Data, Describe, Type, encode};

/// What a handler returns if it needs more than a reply or a refusal. `?` on an `E` refuses.
pub type Step<T, E = Never> = Result<T, Stop<E>>;

/// Every ending but a reply.
pub enum Stop<E> {
    /// Undoes this handler and tells the caller no.
    Refuse(E),
    /// Keeps what this handler did, a refund for instance, and tells the caller no.
    CommitThenRefuse(E),
    /// Commits, and leaves the answer to a later handler. [`Call::forward`](crate::Call::forward) makes it.
    Forward(Forward),
    /// Undoes this handler. The caller gets the platform's `busy`, unless the handler has found no room towards a subnet
    /// that is healthy. Then a client's call is run again when there is room, and any other fails as over quota.
    /// An answer handler that has found no room is run again, with room.
    Busy,
}

impl<E> From<E> for Stop<E> {
    fn from(refusal: E) -> Self {
        Self::Refuse(refusal)
    }
}

/// A call that carries the duty to answer, already encoded as an ending.
pub struct Forward(pub(crate) Vec<u8>);

/// The first byte of an ending.
pub(crate) mod tag {
    pub(crate) const REPLY: u8 = 0;
    pub(crate) const REFUSE: u8 = 1;
    pub(crate) const COMMIT_THEN_REFUSE: u8 = 2;
    pub(crate) const FORWARD: u8 = 3;
    pub(crate) const BUSY: u8 = 4;
    pub(crate) const BAD_ARGUMENTS: u8 = 5;
}

/// What a handler may return: a plain value, a `Result` whose `Err` is a refusal, or a [`Step`].
pub trait Ends {
    type Reply: Data;
    type Refusal: Data;

    fn into_step(self) -> Step<Self::Reply, Self::Refusal>;
}

impl<T: Data> Ends for T {
    type Reply = T;
    type Refusal = Never;

    fn into_step(self) -> Step<T> {
        Ok(self)
    }
}

impl<T: Data, E: Data> Ends for Result<T, E> {
    type Reply = T;
    type Refusal = E;

    fn into_step(self) -> Step<T, E> {
        Ok(self?)
    }
}

impl<T: Data, E: Data> Ends for Step<T, E> {
    type Reply = T;
    type Refusal = E;

    fn into_step(self) -> Self {
        self
    }
}

pub(crate) fn encode_ending(ending: impl Ends) -> Vec<u8> {
    match ending.into_step() {
        Ok(reply) => encode(&(tag::REPLY, reply)),
        Err(Stop::Refuse(refusal)) => encode(&(tag::REFUSE, refusal)),
        Err(Stop::CommitThenRefuse(refusal)) => encode(&(tag::COMMIT_THEN_REFUSE, refusal)),
        Err(Stop::Forward(Forward(bytes))) => bytes,
        Err(Stop::Busy) => encode(&tag::BUSY),
    }
}

/// The refusal of a handler that never refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Never {}

impl BorshSerialize for Never {
    fn serialize<W: Write>(&self, _: &mut W) -> Result<(), Error> {
        match *self {}
    }
}

impl BorshDeserialize for Never {
    fn deserialize_reader<R: Read>(_: &mut R) -> Result<Self, Error> {
        Err(ErrorKind::InvalidData.into())
    }
}

impl Describe for Never {
    const TYPE: Type = Type::Enum(&[]);
}
