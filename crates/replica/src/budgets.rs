//! **`peers.budget`.** How much each peer may make this node do. It covers every kind of message, and what a link does between messages.
//!
//! Each peer has a budget of 100 ms of work a second. Each of its messages is priced by its bytes and its
//! signatures. So are its handshakes, and any reads of its link that complete no message.
//!
//! - A peer that has used up its budget is not read from, nor is its handshake answered, until it has earned
//!   more. After 2 s over its budget its connection is closed, which drops what waits there.
//! - A peer is not read from for 2 s after a message that cannot be decoded.
//! - Beneath TLS, a link fails once 2 KiB of its records have held no data, or its handshake has taken 32
//!   reads. That peer is then neither read nor dialled for 2 s.
//! - A dial waits for the peer's budget, and is charged to it even if the handshake fails.
//! - Each peer gets at most 500 answers a second, and 8 MB besides pieces of snapshots. Those pieces take
//!   about half of the budget that the peer has for this node.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_consensus::Message;
use tess_peers::RateLimiter;
use tess_protocol::{NodeId, NodeIndex, Time};

use crate::{LinkWork, PeerMessage};

/// The processor time, in nanoseconds a second, that one peer's messages may cost. An honest peer uses a tenth of this
/// at the launch's load.
const WORK_NS_PER_S: u64 = 100_000_000;
/// Pieces of snapshots have a budget of their own. Three peers at this rate outrun a chain of full blocks, so a node of the smallest subnet can still catch up.
const ANSWER_BYTES_PER_S: u64 = 8_000_000;
/// The asker charges this node for each answer. So a flood of small questions could otherwise have this node use up its
/// own budget there, and be read late even after the flood.
const QUESTIONS: RateLimiter = RateLimiter::new(500, Duration::from_secs(4));
/// For how long an unused budget is saved up, and how far a peer may overdraw before its messages are dropped.
const BURST: Duration = Duration::from_millis(500);

/// Rule `streams.bounds`. The same for what a node of another subnet sends unasked, which for an honest one is about one request in
/// each of its turns as maker. It is small because each of the other subnets may have f liars.
const OTHER_SUBNET_WORK: RateLimiter = RateLimiter::new(2_000_000, Duration::from_secs(2));
/// The size of subnet that this suits.
const USUAL_NODES: u64 = 13;

/// The price of waking up for a message, and of reading and hashing each of its bytes.
const MESSAGE_NS: u64 = 40_000;
const BYTE_NS: u64 = 4;
/// The prices of a TLS handshake, and of reading at most one TLS record.
const HANDSHAKE_NS: u64 = 500_000;
const READ_NS: u64 = 5_000;
/// The prices of checking one signature, a quorum's, and a threshold signature.
const SIGNATURE_NS: u64 = 25_000;
const QUORUM_NS: u64 = 200_000;
const PAIRING_NS: u64 = 800_000;

/// For each peer, a budget for the work of its messages and one for the number and bytes of this node's answers.
///
/// A peer that has used up its work is not read from for a while, which loses nothing. Its messages are dropped only if
/// they come all the same. A question that finds no budget left is dropped, and the peer will ask again.
pub(crate) struct PeerBudgets(Vec<Budget>);

#[derive(Clone)]
struct Budget {
    work: RateLimiter,
    answers: RateLimiter,
    questions: RateLimiter,
}

impl PeerBudgets {
    pub(crate) fn new(nodes: usize) -> Self {
        let (work, answers) =
            (RateLimiter::new(WORK_NS_PER_S, BURST), RateLimiter::new(ANSWER_BYTES_PER_S, BURST));
        Self(vec![Budget { work, answers, questions: QUESTIONS }; nodes])
    }

    /// Charges `from` for a message, and for the bytes that it has been `answered` since its last. Returns whether to
    /// handle the message.
    pub(crate) fn admit(
        &mut self,
        now: Time,
        from: NodeIndex,
        message: &PeerMessage,
        answered: usize,
    ) -> bool {
        let Some(Budget { work, answers, questions }) = self.0.get_mut(usize::from(from.0)) else {
            return false;
        };
        answers.spend(now, answered as u64);
        if !work.allows(now + BURST) {
            return false;
        }
        work.spend(now, cost_ns(message));
        if !is_question(message) {
            return true;
        }
        let is_answered = answers.allows(now) && questions.allows(now);
        questions.spend(now, is_answered.into());
        is_answered
    }

    pub(crate) fn charge_link(&mut self, now: Time, peer: NodeIndex, work: LinkWork) {
        if let Some(budget) = self.0.get_mut(usize::from(peer.0)) {
            budget.work.spend(now, link_cost_ns(work));
        }
    }

    /// From when more of the peer's messages should be read.
    pub(crate) fn ready_at(&self, peer: NodeIndex) -> Time {
        self.0.get(usize::from(peer.0)).map_or(Time::NEVER, |budget| budget.work.ready_at())
    }
}

/// A budget for the work of each node of another subnet. One that has used it up is not read from for a while.
#[derive(Default)]
pub(crate) struct OtherSubnetBudgets(BTreeMap<NodeId, RateLimiter>);

impl OtherSubnetBudgets {
    /// Charges for reading a message of this size. In a subnet of too few `nodes` to tolerate a liar, each has many more turns as maker, and pays that much less.
    pub(crate) fn charge(&mut self, now: Time, from: NodeId, nodes: usize, bytes: usize) {
        let share = if nodes <= 3 { nodes as u64 } else { USUAL_NODES };
        let cost = (MESSAGE_NS + BYTE_NS * bytes as u64) * share / USUAL_NODES;
        self.0.entry(from).or_insert(OTHER_SUBNET_WORK).spend(now, cost);
    }

    /// Charges for a message about epochs, which can cost a pairing or a few kilobytes of answer.
    pub(crate) fn charge_for_epochs(&mut self, now: Time, from: NodeId) {
        self.0.entry(from).or_insert(OTHER_SUBNET_WORK).spend(now, PAIRING_NS);
    }

    pub(crate) fn charge_link(&mut self, now: Time, node: NodeId, work: LinkWork) {
        self.0.entry(node).or_insert(OTHER_SUBNET_WORK).spend(now, link_cost_ns(work));
    }

    /// From when more of the node's messages should be read.
    pub(crate) fn ready_at(&self, node: NodeId) -> Time {
        self.0.get(&node).map_or(Time(0), RateLimiter::ready_at)
    }
}

fn link_cost_ns(work: LinkWork) -> u64 {
    match work {
        LinkWork::Handshake => HANDSHAKE_NS,
        LinkWork::Reads(reads) => READ_NS * u64::from(reads),
    }
}

/// Two things are bounded by the rounds instead. Each peer can cause only a few pairings for each height. And the calls and
/// carried slices in a batch are checked only once a block that names it has won this node's vote.
fn cost_ns(message: &PeerMessage) -> u64 {
    let checks_ns = match message {
        PeerMessage::Consensus(_, Message::Proposal(_) | Message::Chain(_) | Message::SyncResponse(_)) => {
            QUORUM_NS
        }
        PeerMessage::Batch(batch) if batch.is_for_any_block() => SIGNATURE_NS,
        PeerMessage::Batch(batch) => {
            SIGNATURE_NS + QUORUM_NS * batch.parcels().len() as u64 + PAIRING_NS * batch.draws().len() as u64
        }
        PeerMessage::Batches(batches) => {
            QUORUM_NS * batches.iter().filter(|batch| !batch.is_for_any_block()).count() as u64
        }
        PeerMessage::EpochChange(_) => PAIRING_NS,
        PeerMessage::Stranded(..) => QUORUM_NS,
        _ => 0,
    };
    MESSAGE_NS + BYTE_NS * borsh::object_length(message).unwrap_or(0) as u64 + checks_ns
}

/// Consensus limits its own answers.
pub(crate) fn is_question(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::FetchEpochChange(_)
            | PeerMessage::Epochs(_)
            | PeerMessage::FetchBatches(_)
            | PeerMessage::FetchCertificate(_)
            | PeerMessage::DoubtedHeaders(_)
            | PeerMessage::FetchBlocks(_)
            | PeerMessage::FetchSnapshots
            | PeerMessage::FetchPiece(_)
            | PeerMessage::FetchAncestry(_)
            | PeerMessage::Ping(_)
    )
}
