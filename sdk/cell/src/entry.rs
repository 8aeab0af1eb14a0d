//! From the host's invocation to a typed handler, and from its result back.

use alloc::vec::Vec;

use borsh::BorshDeserialize;

use crate::ending::{encode_ending, tag};
use crate::stored::decode_stored;
use crate::{Answer, Data, Ends, Failure, PublicKey, Stop, decode, encode, host};

/// The start of an invocation, as the host lays it out. The context and the input follow.
#[repr(C)]
pub(crate) struct Header {
    pub(crate) time_us: u64,
    pub(crate) height: u64,
    pub(crate) seq: u64,
    pub(crate) cell: [u8; 8],
    pub(crate) owner: PublicKey,
    /// A `Caller`, padded with zeros.
    pub(crate) caller: [u8; 33],
    answer_kind: u8,
    context_len: u16,
    input_len: u32,
}

impl Header {
    fn context_and_input(&self) -> (&'static [u8], &'static [u8]) {
        host::body(self.body_len()).split_at(self.context_len.into())
    }

    pub(crate) fn body_len(&self) -> usize {
        usize::from(self.context_len).wrapping_add(self.input_len as usize)
    }
}

pub fn run<A: BorshDeserialize, O: Ends>(handler: impl FnOnce(A) -> O) -> u64 {
    let (_, args) = host::header().context_and_input();
    finish(match decode(args) {
        Some(args) => encode_ending(handler(args)),
        None => encode(&tag::BAD_ARGUMENTS),
    })
}

pub fn run_query<A: BorshDeserialize, O: Ends>(handler: impl FnOnce(A) -> O) -> u64 {
    host::begin_query();
    run(|args| match handler(args).into_step() {
        Err(Stop::Forward(_) | Stop::Busy) => panic!("a query cannot call a cell"),
        ending => ending,
    })
}

pub fn run_conversion<A: BorshDeserialize, O: Ends>(handler: impl FnOnce(A) -> O) -> u64 {
    host::begin_conversion();
    run(handler)
}

pub fn run_answer<C, R, E, O>(handler: impl FnOnce(C, Answer<R, E>) -> O) -> u64
where
    C: BorshDeserialize,
    R: BorshDeserialize,
    E: BorshDeserialize,
    O: Ends,
{
    let header = host::header();
    let (context, input) = header.context_and_input();
    let answer = match header.answer_kind {
        0 => decode(input).map(Answer::Reply),
        1 => decode(input).map(Answer::Refused),
        _ => decode(input).map(Answer::Failed),
    };
    // The callee chose those bytes, and must not be able to keep our clean-up from running.
    let answer = answer.unwrap_or(Answer::Failed(Failure::Unreadable));
    let context = decode(context).expect("the context saved with the call does not fit its answer handler");
    finish(encode_ending(handler(context, answer)))
}

/// The context is the row's key without its map's prefix, and the input is its value.
pub fn run_convert<Old: Data, New: Data>(conversion: impl FnOnce(&[u8], Old) -> New) -> u64 {
    let (key, old) = host::header().context_and_input();
    finish(encode_ending(conversion(key, decode_stored(old))))
}

fn finish(ending: Vec<u8>) -> u64 {
    let ending = ending.leak();
    (ending.as_ptr() as u64) << 32 | ending.len() as u64
}
