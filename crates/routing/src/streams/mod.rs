//! Numbered, gap-free streams of messages between this subnet and each other one.
//!
//! A stream's rows are under `keys::stream(peer)`, which is the byte 3 and the peer as a big-endian `u16`:
//!
//! | Rest of the key | Value (Borsh) |
//! |---|---|
//! | `00` | the head: `sent`, `acknowledged`, `received`, and the stamps last sent, last taken and last freed, each a `u64`; then its own and its peer's report of an outage (`waiting.outage`), each an `Option<u64>`; then the time of the last realignment anywhere; then an `Option` of the number of the governors' handovers, a `u32`, and their delegate's key. Older heads end early |
//! | `01`, then the slice's number as a big-endian `u64` | `fe ff`, the stamp before and its own, each a `u64`; the maker, a `u8`; the run and the position, each a `u64`; then messages, end to end. Versions 6 to 15 wrote `ff ff` and two dates for stamps, and version 5 only the messages |
//!
//! Each message is a [`Message`](crate::Message) in Borsh. Only calls and answers leave their subnet.

pub(crate) mod certified_slice;
pub(crate) mod governors;
pub(crate) mod lanes;
pub(crate) mod liveness;
pub(crate) mod open_calls;
pub(crate) mod origins;
pub(crate) mod outbox;
pub(crate) mod realign;
pub(crate) mod stamps;
pub(crate) mod witnesses;

use std::collections::BTreeMap;

use tess_protocol::SubnetId;

use self::open_calls::OpenCalls;
use self::origins::Stamper;
use self::outbox::{Intake, Outbox};

/// What one block has put in the streams, and what it has refused from them.
#[derive(Default)]
pub(crate) struct Streams {
    /// Has an entry, if only an empty one, for each stream whose head must be written.
    pub(crate) outboxes: BTreeMap<SubnetId, Outbox>,
    /// Of each stream that it took from.
    pub(crate) intakes: BTreeMap<SubnetId, Intake>,
    pub(crate) open_calls: OpenCalls,
    pub(crate) stamper: Stamper,
    pub(crate) undecodable: Vec<(SubnetId, u64)>,
    pub(crate) out_of_line: Vec<SubnetId>,
}
