//! Passes any call on as its own, and gives back what comes of it.

#![no_std]

use tess_cell::prelude::*;

#[call]
fn relay(to: CellId, method: String, args: Raw) -> Step<Raw, Raw> {
    Call::new(to, &method, &args).forward(relayed::with())
}

#[answer]
fn relayed(answer: Answer<Raw, Raw>) -> Step<Raw, Raw> {
    match answer {
        Answer::Reply(reply) => Ok(reply),
        Answer::Refused(refusal) => Err(Stop::Refuse(refusal)),
        Answer::Failed(failure) => panic!("{failure:?}"),
    }
}
