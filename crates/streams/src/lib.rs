//! Carries each stream from the state of one subnet to the block makers of another.
//!
//! Routing writes a subnet's outgoing messages into its state as numbered slices. This crate moves them:
//!
//! 1. The [`Endorser`] collects n - f signatures on the header of each executed block.
//! 2. Shortly before its turn as maker, a node's [`StreamReceiver`] sends a [`Request`] to a node of each other subnet.
//! 3. That node's [`StreamSender`] answers with certified slices: witnesses of the stream under an endorsed header.
//! 4. The receiver picks those that the chain lacks for its block, and every voter [`verify`]s them.
//!
//! The very newest slices come a trip sooner as a *preview*, whose signatures go straight to the maker.
//! A subnet with many busy streams shares them out between all its nodes, the *carriers*, whose batches any maker names.
//!
//! Routing takes slices only in order and only once, so nothing here but the check of endorsements and witnesses bears
//! on safety. `docs/design/streams.md` says why a stream moves.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![warn(missing_docs)]

mod endorsement;
mod link;
mod message;
mod preview;
mod progress;
mod proof;
mod receiver;
mod search;
mod sender;
mod source;
mod verification;
mod window;

pub use endorsement::{EndorsedState, Endorser};
pub use message::{CREDIT, PreviewWindow, Request, StreamMessage};
pub use proof::{ProofJob, Proven};
pub use receiver::{STREAMS_PER_MAKER, StreamReceiver, Turn};
pub use sender::StreamSender;
pub use verification::{add_carried_signatures, verify, verify_vouched};
