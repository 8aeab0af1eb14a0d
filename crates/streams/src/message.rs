//! What nodes of different subnets say to each other.
//!
//! **`streams.bounds`.** These are all that a node of another subnet can cause. Any other kind of message
//! from it is dropped.
//!
//! | It sends | Bound |
//! |---|---|
//! | anything | A message may be no larger than a certified slice, or the link is closed. Reading what was not asked for may take 2 ms a second, or 26 ms ÷ n if its subnet has under four nodes, at `peers.budget`'s prices, and past that the node is not read from |
//! | a certified slice | Without credit it is dropped unread. A node holds under 1.5 MiB from each node that it asks. One that sends a false or useless slice gets no more credit in that turn |
//! | a request | One proof at a time is made for it. What it has been sent before is sent again at 256 KiB a second, counting 16 KiB extra for each proof |
//! | a probe | One a second is answered, and only a partner's or the searched node's. Another's causes a search, which is one request in 2 s |
//! | a watch | Only its latest is kept, and the answer is nine bytes |
//! | a request for previews | Two are kept, for at most 255 ms. Each executed block brings it one signature, and at most 32 KiB of that block's slices. Four are passed on with one vote, and four are kept of those that one peer has passed on |
//! | a preview or a signature | Only each node's latest is held, and only in a turn that asked for it. A preview counts only from a node that is asked, up to 32 KiB |
//! | an announcement | It counts only in answer to a watch. A false one keeps this subnet making empty blocks at the busy pace |

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Signature;
use tess_protocol::{CertifiedSlice, Header, NodeId, Time};

/// The most certified slices that one [`Request`] entitles its sender to. The first brings the requester up to date, and
/// the other two cover the blocks that the source executes before the requester makes its own.
pub const CREDIT: u8 = 3;

/// What a certified slice costs beyond its bytes, for the limits on what a node holds and what it sends twice.
pub(crate) const SLICE_OVERHEAD_BYTES: usize = 16 << 10;

/// A message between nodes of different subnets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StreamMessage {
    /// Rule `streams.credit`. Asks for the stream to the requester's subnet.
    Request(Request),
    /// An answer to a request. It uses up one credit.
    Slice(CertifiedSlice),
    /// Rule `streams.probes`. The sender has unacknowledged slices, and asks for a new request in case the last was lost.
    Probe,
    /// Rule `streams.watches`. Withdraws the requester's credit, and asks to be told when the stream has the slice with this number.
    Watch(u64),
    /// The answer to that. It is not proof, and only makes the requester expect a block.
    Available(u64),
    /// Rule `streams.preview`. A coming maker sends this to its partner, and to its backup.
    PreviewRequest(PreviewWindow),
    /// That node passes it on to its peers, with the maker's name.
    PreviewRequestOf(NodeId, PreviewWindow),
    /// An answer to either: the sender's part of the endorsement of a block that has added to the stream.
    Signature(Header, Signature),
    /// Another: that block's slices, under an endorsement that has no signatures yet.
    Preview(CertifiedSlice),
}

/// When a block must be executed for its preview to be of use: too late for credit to bring it, and early enough for the maker.
/// Both times count from the arrival of the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreviewWindow {
    from_ms: u8,
    until_ms: u8,
}

impl PreviewWindow {
    /// What is left of `span` for a message that arrives at `arrival`, if anything is.
    pub fn new(span: Range<Time>, arrival: Time) -> Option<Self> {
        let [from_ms, until_ms] =
            [span.start, span.end].map(|time| time.since(arrival).as_millis().try_into().unwrap_or(u8::MAX));
        (from_ms < until_ms).then_some(Self { from_ms, until_ms })
    }

    pub(crate) fn after(self, arrival: Time) -> Range<Time> {
        let time = |millis: u8| arrival + Duration::from_millis(millis.into());
        time(self.from_ms)..time(self.until_ms)
    }
}

/// Says how far the requester has got, and grants credit. It replaces the requester's earlier requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The first slice that the requester lacks. `None` if the stream has stopped, and only acknowledgements are wanted.
    pub next_slice: Option<u64>,
    /// How many slices of the opposite stream the requester already knows to have been taken.
    pub acknowledged: u64,
    /// How many answers are wanted. No more than [`CREDIT`] are sent.
    pub credit: u8,
}
