//! Numbered, gap-free streams of messages between this subnet and each other one.

pub(crate) mod certified_slice;
pub(crate) mod lanes;
pub(crate) mod liveness;
pub(crate) mod origins;
pub(crate) mod outbox;
pub(crate) mod realign;
pub(crate) mod stamps;

use std::collections::BTreeMap;

use tess_protocol::SubnetId;

use self::origins::Stamper;
use self::outbox::{Intake, Outbox};

/// What one block has put in the streams, and what it has refused from them.
#[derive(Default)]
pub(crate) struct Streams {
    /// Has an entry, if only an empty one, for each stream whose head must be written.
    pub(crate) outboxes: BTreeMap<SubnetId, Outbox>,
    /// Of each stream that it took from.
    pub(crate) intakes: BTreeMap<SubnetId, Intake>,
    pub(crate) stamper: Stamper,
    pub(crate) undecodable: Vec<(SubnetId, u64)>,
    pub(crate) out_of_line: Vec<SubnetId>,
}
