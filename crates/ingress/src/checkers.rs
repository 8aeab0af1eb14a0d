//! Who checks a batch's signatures. f + 1 nodes are enough, if they all say that they did.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tess_protocol::{Batch, BatchId, NodeIndex, NodeSet, Subnet, Time};

/// Attestations that have overtaken their batch, kept for each peer.
const EARLY_MAX: usize = 64;
/// A block is waiting, and the attestations that it needs should have come before it.
const URGENT_PATIENCE: Duration = Duration::from_millis(8);

/// A salt's bits above these count the seconds, near enough. The same few nodes check all the batches of one second,
/// since many signatures at once cost less each, and so few have to attest.
const SHIFT_BITS: u32 = 28;

/// Makes each of a node's batches differ from every other, and tells whose shift it is in.
pub struct Salts {
    author: NodeIndex,
    last: Time,
}

impl Salts {
    pub fn new(author: NodeIndex) -> Self {
        Self { author, last: Time::default() }
    }

    pub fn next(&mut self, now: Time) -> u64 {
        self.last = now.max(self.last + Duration::from_micros(1));
        self.last.0 << u8::BITS | u64::from(self.author.0)
    }
}

/// Rule A1. A batch is valid if this node has checked it, or f + 1 nodes say that they have, for one of those is
/// honest. Everything else here only saves work: whoever waits too long checks for itself.
pub(crate) struct Checkers {
    me: NodeIndex,
    everyone: NodeSet,
    faults: usize,
    patience_min: Duration,
    patience: Duration,
    /// Nodes whose last attestation was late. Their duties pass to the next in line.
    tardy: NodeSet,
    inquiries: BTreeMap<BatchId, Inquiry>,
    early: BTreeMap<NodeIndex, VecDeque<BatchId>>,
}

/// Stays open until it is overdue, even once it is settled, so that a tardy node can redeem itself.
struct Inquiry {
    expected: NodeSet,
    attested: NodeSet,
    due: Time,
}

impl Checkers {
    pub(crate) fn new(me: NodeIndex, subnet: &Subnet, patience: Duration) -> Self {
        Self {
            me,
            everyone: subnet.everyone(),
            faults: subnet.faults(),
            patience_min: patience,
            patience,
            tardy: NodeSet::EMPTY,
            inquiries: BTreeMap::new(),
            early: BTreeMap::new(),
        }
    }

    /// The first f nodes of the batch's shift, apart from its author, which has checked it already.
    fn on_duty(&self, author: NodeIndex, batch: &Batch) -> NodeSet {
        let nodes = self.everyone.len();
        let first = ((batch.salt() >> SHIFT_BITS) * self.faults as u64 % nodes as u64) as usize;
        let in_line = self.everyone.iter().cycle().skip(first).take(nodes);
        in_line.filter(|node| *node != author && !self.tardy.contains(*node)).take(self.faults).collect()
    }

    /// Returns whether it falls to this node to check the batch.
    pub(crate) fn open(&mut self, now: Time, author: NodeIndex, batch: &Batch) -> bool {
        let (expected, batch) = (self.on_duty(author, batch), batch.id());
        let attested =
            self.early.iter().filter(|(_, batches)| batches.contains(&batch)).map(|(peer, _)| *peer);
        let inquiry = Inquiry {
            expected: expected.without(self.me),
            attested: attested.collect(),
            due: now + self.patience,
        };
        self.inquiries.insert(batch, inquiry);
        expected.contains(self.me)
    }

    pub(crate) fn attest(&mut self, from: NodeIndex, batch: BatchId) {
        if let Some(inquiry) = self.inquiries.get_mut(&batch) {
            inquiry.attested.insert(from);
            self.tardy = self.tardy.without(from);
        } else {
            let early = self.early.entry(from).or_default();
            early.truncate(EARLY_MAX - 1);
            early.push_front(batch);
        }
    }

    pub(crate) fn expect_within(&mut self, time: Duration) {
        self.patience = time.clamp(self.patience_min, self.patience_min * 3);
    }

    pub(crate) fn vouch_for(&self, batch: BatchId) -> bool {
        self.inquiries.get(&batch).is_some_and(|inquiry| inquiry.attested.len() > self.faults)
    }

    pub(crate) fn hurry(&mut self, now: Time, batch: BatchId) {
        self.inquiries
            .entry(batch)
            .and_modify(|inquiry| inquiry.due = inquiry.due.min(now + URGENT_PATIENCE));
    }

    pub(crate) fn forget(&mut self, batch: BatchId) {
        self.inquiries.remove(&batch);
    }

    /// Closes the inquiries whose time is up, and returns their batches.
    pub(crate) fn overdue(&mut self, now: Time) -> Vec<BatchId> {
        let overdue = self.inquiries.extract_if(.., |_, inquiry| inquiry.due <= now);
        let close = |(batch, inquiry): (BatchId, Inquiry)| {
            self.tardy = self.tardy.union(inquiry.expected.minus(inquiry.attested));
            batch
        };
        overdue.map(close).collect()
    }

    pub(crate) fn deadline(&self, is_awaited: impl Fn(BatchId) -> bool) -> Time {
        let awaited = self.inquiries.iter().filter(|(batch, _)| is_awaited(**batch));
        awaited.map(|(_, inquiry)| inquiry.due).min().unwrap_or(Time::NEVER)
    }
}
