//! What a receiver has asked of one node of another subnet, and what it holds from that node.

use tess_protocol::limits::PARCEL_BYTES_MAX;
use tess_protocol::{CertifiedSlice, Height};
use tess_routing::SliceSpan;

use crate::message::SLICE_OVERHEAD_BYTES;
use crate::progress::Progress;
use crate::{CREDIT, Request};

/// Rule L5. No request is made while this much is held, which is about what one block takes. So a link never holds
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
    /// The last request, moved on past what has come in answer.
    position: Progress,
    /// The first slice that the node was asked for and has not sent, and the executed height since which it is owed.
    owed: Option<(u64, Height)>,
}

/// A certified slice whose witness matches its header.
pub(crate) struct Held {
    pub(crate) span: SliceSpan,
    pub(crate) slice: CertifiedSlice,
    /// The endorsement is checked only when the slice is picked for a block, which most never are.
    pub(crate) is_verified: bool,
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
    /// Prepares for a turn as maker on a chain that leaves the stream at `chain`.
    pub(crate) fn begin_turn(&mut self, chain: Progress) {
        // The last request skipped slices that were in a block which has since been abandoned.
        let has_gap = self.position_after(chain).next_slice < self.position.next_slice;
        if has_gap {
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

    /// Asks for what comes after `chain` and after what is held.
    pub(crate) fn request(&mut self, chain: Progress, executed: Height) -> Request {
        self.position = self.position_after(chain);
        (self.credit, self.renewal) = (CREDIT, Renewal::WhenSpent);
        // An older debt stands, or a node could put off its judgement by provoking requests.
        self.owed = self.owed.or(self.position.next_slice.map(|next| (next, executed)));
        Request { next_slice: self.position.next_slice, acknowledged: self.position.acknowledged }
    }

    fn position_after(&self, mut chain: Progress) -> Progress {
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
            self.renewal = Renewal::NextTurn;
            return;
        }
        if let Some(next) = self.position.slice_after(&span) {
            self.owed = (self.credit > 0).then_some((next, executed));
        }
        self.position.advance(&span);
        self.held.push(Held { span, slice, is_verified: false });
    }

    /// Drops everything from a node that has sent something false.
    pub(crate) fn reject(&mut self) {
        *self = Self { renewal: Renewal::NextTurn, ..Self::default() };
    }

    /// Rule L3. Returns true, once, if a slice that the node owes has been executed, and so came by another way.
    pub(crate) fn take_missed_slice(&mut self, received: u64, executed: Height) -> bool {
        let has_missed =
            self.owed.take_if(|(slice, since)| received > *slice && executed.above(*since) >= GRACE_HEIGHTS);
        if has_missed.is_some() && self.renewal == Renewal::WhenSpent {
            self.renewal = Renewal::InTurn;
        }
        has_missed.is_some()
    }
}
