//! Keeps a subnet that was restored from a backup from reusing the numbers of slices that it has forgotten (rule `slices.stamps`).
//!
//! The peer would take the new slices for ones that it has had, and acknowledge them. So each slice bears a stamp, and the stamp
//! of the slice before it. A subnet takes only a slice that follows the last that it took, and frees only what the peer has truly taken.
//!
//! **`slices.stamps`.** A slice's *stamp* comes from its block's hash. A certified slice is ignored if its
//! head acknowledges a stamp that this subnet did not give that number. Such streams stop, and free nothing,
//! until the operator calls `realign` on the restored subnet. That frees the slices up to the last that the
//! peer has taken, moves the others to follow the peer's last, and skips those that the peer has freed.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{SubnetId, encode};

use crate::layout::{self, numbered};
use crate::streams::origins::Origin;
use crate::{BlockContext, StreamHead};

/// A slice's first two bytes say how it goes on. One from before there were stamps begins with its subnet's number, which is lower.
const STAMPS: [u8; 2] = [0xff, 0xff];
const STAMPS_AND_ORIGIN: [u8; 2] = [0xfe, 0xff];

/// Tells a slice from every other, of any history. Up to version 15 it was the slice's date. 0 is no stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp(pub u64);

/// What comes before a slice's messages.
#[derive(Clone, Copy, Debug)]
pub struct Stamps {
    pub(crate) previous: Stamp,
    pub(crate) own: Stamp,
    pub(crate) origin: Origin,
}

impl Stamps {
    /// Returns a slice's stamps and its messages.
    pub fn split(slice: &[u8]) -> (Self, &[u8]) {
        let dated = |previous, own| Self { previous, own, origin: Origin::dated(own) };
        let stamped = || {
            let (tag, mut rest) = slice.split_first_chunk()?;
            let (previous, own) = BorshDeserialize::deserialize(&mut rest).ok()?;
            let stamps = match *tag {
                STAMPS => dated(previous, own),
                STAMPS_AND_ORIGIN => Self { previous, own, origin: Origin::deserialize(&mut rest).ok()? },
                _ => return None,
            };
            Some((stamps, rest))
        };
        stamped().unwrap_or((dated(Stamp::default(), Stamp::default()), slice))
    }

    pub(crate) fn join(self, messages: &[u8]) -> Vec<u8> {
        [&encode(&(STAMPS_AND_ORIGIN, self.previous, self.own, self.origin)), messages].concat()
    }

    /// Whether the slice comes next for a subnet with this head, as far as stamps can tell.
    pub(crate) fn follows(self, head: &StreamHead) -> bool {
        head.received_stamp == Stamp::default() || head.received_stamp == self.previous
    }
}

impl BlockContext {
    /// Whether `theirs`, the peer's head, acknowledges a slice that this subnet does not remember having sent.
    pub(crate) fn has_forgotten(&mut self, peer: SubnetId, ours: &StreamHead, theirs: &StreamHead) -> bool {
        theirs.received > ours.acknowledged
            && self.stamps_of(peer, theirs.received - 1).map(|it| it.own) != Some(theirs.received_stamp)
    }

    /// `None` if there is no such slice.
    pub(crate) fn stamps_of(&mut self, peer: SubnetId, number: u64) -> Option<Stamps> {
        self.state.get(&numbered(layout::slices(peer), number)).map(|slice| Stamps::split(slice).0)
    }
}
