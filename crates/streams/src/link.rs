//! What a receiver has asked of one node of another subnet, and what it holds from that node.

use std::ops::Range;

use tess_failpoints::probe;
use tess_protocol::limits::PARCEL_BYTES_MAX;
use tess_protocol::{CertifiedSlice, Height, SubnetId};
use tess_routing::SliceSpan;

use crate::message::SLICE_OVERHEAD_BYTES;
use crate::progress::Progress;
use crate::{CREDIT, Request};

/// Rule `streams.bounds`. No request is made while this much is held, which is about what one block takes. So a link never holds
/// more than twice as much.
const HELD_BYTES_MAX: usize = CREDIT as usize * PARCEL_BYTES_MAX;
/// A node is not judged until this many blocks have been executed since it was asked. A round lasts at least a round
/// trip, so this is a timeout that follows the network.
const GRACE_HEIGHTS: u64 = 3;

/// The receiving end of a stream from one node. Everything that the node sends is paid for by credit from here.
#[derive(Default)]
pub(crate) struct Link {
    /// In the order of arrival, in which each continues from those before it.
    pub(crate) held: Vec<Held>,
    pub(crate) renewal: Renewal,
    credit: u8,
    /// This node's current or latest turn when it last asked.
    pub(crate) asked_in: Height,
    /// The executed height when this node last asked as the stream's carrier.
    pub(crate) carried_at: Height,
    /// The last request, moved on past what has come in answer.
    position: Progress,
    /// The first slice that the node was asked for and has not sent, and the executed height since which it is owed.
    owed: Option<(u64, Height)>,
    /// How many slices the stream was known to have when the node was last asked.
    sent_when_asked: u64,
    /// Whether the last slice that came was large.
    pub(crate) is_bulky: bool,
    /// The slice that is being watched for, if a watch has replaced the request.
    watched: Option<u64>,
    /// The slice that the node has said is in the stream. Its word is believed until the end of the next turn.
    announced: Option<u64>,
}

/// A certified slice whose witness matches its header.
pub(crate) struct Held {
    pub(crate) span: SliceSpan,
    pub(crate) slice: CertifiedSlice,
    /// The endorsement is checked only when the slice is picked for a block, which most never are.
    pub(crate) is_verified: bool,
}

impl Held {
    /// Cuts it down to the `needed` slices, or to their first half, quarter and so on, until it fits in `bytes_max`.
    pub(crate) fn trimmed(
        &self,
        here: SubnetId,
        needed: Range<u64>,
        bytes_max: usize,
    ) -> Option<(SliceSpan, CertifiedSlice)> {
        let Range { start, end } = needed;
        std::iter::successors(Some(end - start), |count| (*count > 1).then(|| count.div_ceil(2)))
            .map(|count| tess_routing::trim(&self.slice, &self.span, here, start..start + count))
            .find(|(_, slice)| slice.size() <= bytes_max)
    }
}

/// When the next request is to be sent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Renewal {
    /// In this node's turn, once the credit has been used.
    #[default]
    WhenSpent,
    /// In this node's turn, because the last request may have been lost.
    InTurn,
    /// In the turn after this one, because the node has wasted its credit.
    NextTurn,
    Now,
}

impl Link {
    pub(crate) fn to_ask_now() -> Self {
        Self { renewal: Renewal::Now, ..Self::default() }
    }

    /// Prepares for a turn as maker on a chain that leaves the stream at `chain`.
    pub(crate) fn begin_turn(&mut self, chain: Progress) {
        // The last request skipped slices that were in a block which has since been abandoned.
        let has_gap = self.position_after(chain).next_slice < self.position.next_slice;
        if has_gap {
            probe!("streams: a request skipped the slices of a block that lost");
            self.held.clear();
        }
        if self.renewal == Renewal::NextTurn || (has_gap && self.renewal == Renewal::WhenSpent) {
            self.renewal = Renewal::InTurn;
        }
    }

    pub(crate) fn is_request_due(&self, is_turn: bool) -> bool {
        let is_due = match self.renewal {
            Renewal::WhenSpent => is_turn && self.credit == 0,
            Renewal::InTurn => is_turn,
            Renewal::NextTurn => false,
            Renewal::Now => true,
        };
        is_due
            && self.held.iter().map(|held| held.slice.size() + SLICE_OVERHEAD_BYTES).sum::<usize>()
                < HELD_BYTES_MAX
    }

    /// Asks for what comes after `chain` and after what is held. The stream is known to have `sent` slices.
    pub(crate) fn request(&mut self, chain: Progress, sent: u64, credit: u8, executed: Height) -> Request {
        (self.position, self.sent_when_asked) = (self.position_after(chain), sent);
        (self.credit, self.renewal, self.watched) = (credit, Renewal::WhenSpent, None);
        // An older debt stands, or a node could put off its judgement by provoking requests.
        self.owed = self.owed.or(self.position.next_slice.map(|next| (next, executed)));
        Request { next_slice: self.position.next_slice, acknowledged: self.position.acknowledged, credit }
    }

    /// Rule `streams.watches`. Out of turn, returns the slice to watch for if a watch is due.
    ///
    /// Large slices would only be wasted until the next turn, so the credit for them is withdrawn. And in an idle
    /// subnet, a node that would not otherwise hear of the next slice must, because the next makers may be liars.
    pub(crate) fn take_watch(&mut self, chain: Progress, is_idle: bool) -> Option<u64> {
        self.announced = self.announced.filter(|_| self.watched.is_some());
        let next = self.position_after(chain).next_slice?;
        let has_request = self.credit > 0 && self.renewal == Renewal::WhenSpent;
        let is_unaware = is_idle && Some(next) == chain.next_slice && self.watched != Some(next);
        let is_due = if has_request { self.is_bulky } else { is_unaware };
        if !is_due {
            return None;
        }
        probe!("streams: credit for large slices is withdrawn", has_request);
        if self.renewal == Renewal::WhenSpent {
            self.renewal = Renewal::InTurn;
        }
        self.watched = Some(next);
        Some(next)
    }

    pub(crate) fn announced(&mut self, slice: u64) {
        if self.watched == Some(slice) {
            probe!("streams: a watch is answered");
            self.announced = Some(slice);
            // Rule `streams.partners`. The watch withdrew the node's credit, which excuses only a slice that may have come since.
            self.owed.take_if(|(owed, _)| *owed >= self.sent_when_asked);
        }
    }

    /// Whether the node has sent the slice that comes after `chain`, or says that it has it.
    pub(crate) fn has_slice_after(&self, chain: Progress) -> bool {
        let is_announced = self.announced.is_some_and(|slice| Some(slice) == chain.next_slice);
        is_announced || self.held.iter().any(|held| chain.slice_after(&held.span).is_some())
    }

    pub(crate) fn position_after(&self, mut chain: Progress) -> Progress {
        self.held.iter().for_each(|held| chain.advance(&held.span));
        chain
    }

    pub(crate) fn has_credit(&self) -> bool {
        self.credit > 0
    }

    /// Uses up one credit. Returns false if there is none, in which case the slice must be dropped unread.
    pub(crate) fn take_credit(&mut self) -> bool {
        self.credit.checked_sub(1).map(|left| self.credit = left).is_some()
    }

    /// Keeps a slice if it continues from the last. One that is old or lies past a gap pays no debt.
    pub(crate) fn receive(&mut self, span: SliceSpan, slice: CertifiedSlice, executed: Height) {
        if !self.position.is_advanced_by(&span) {
            probe!("streams: a useless slice comes");
            self.renewal = Renewal::NextTurn;
            return;
        }
        if let Some(next) = self.position.slice_after(&span) {
            self.owed = (self.credit > 0 && self.watched.is_none()).then_some((next, executed));
            self.is_bulky = slice.size() > SLICE_OVERHEAD_BYTES;
        }
        self.position.advance(&span);
        self.held.push(Held { span, slice, is_verified: false });
    }

    /// Drops everything from a node that has sent something false.
    pub(crate) fn reject(&mut self) {
        *self = Self { renewal: Renewal::NextTurn, ..Self::default() };
    }

    /// Drops everything, and asks again at once.
    pub(crate) fn restart(&mut self) {
        *self = Self::to_ask_now();
    }

    /// Rule `streams.partners`. Returns true, once, if a slice that the node owes has been executed, and so came by another way.
    pub(crate) fn take_missed_slice(&mut self, received: u64, executed: Height) -> bool {
        let has_missed =
            self.owed.take_if(|(slice, since)| received > *slice && executed.above(*since) >= GRACE_HEIGHTS);
        if has_missed.is_some() && self.renewal == Renewal::WhenSpent {
            self.renewal = Renewal::InTurn;
        }
        has_missed.is_some()
    }
}
