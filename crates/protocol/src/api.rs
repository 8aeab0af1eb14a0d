//! What clients and replicas say to each other. A frame is a Borsh `Vec` of [`Request`]s or of [`Response`]s.
//!
//! **`api.new-rejections`.** A kind of rejection that a later release adds has no fields. A client that does
//! not know it treats it as not lasting, and asks another source.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tess_crypto::Hash;
use tess_crypto::threshold::Share;

use crate::keys::KeyRange;
use crate::limits::{RANGE_BOUND_BYTES_MAX, READ_RANGES_MAX};
use crate::time_proof::TimeProof;
use crate::{
    CallId, CellId, Certificate, Header, Height, NodeId, NodeIndex, Nonce, Proof, SignedCall, SubnetId, Time,
};

/// Chosen by the client, to match a response to its request.
pub type Tag = u32;

/// How long a [`Request::Hints`] lasts.
pub const HINTS_LAST: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Runs the call unless it has run, and either way sends its outcomes once they are certified.
    Call(SignedCall),
    Read(Tag, Read),
    /// The certificate of a height, if the replica still has it, or the newest one.
    Certificate(Tag, Option<Height>),
    Status(Tag),
    /// A call, with its tenant's pass for the sender. The pass is neither signed by the sender nor put in a block.
    CallWithPass(SignedCall, Bytes),
    /// A read that names its subnet and chooses its height. It is answered with [`Response::Read`].
    Query(Tag, Query),
    /// Asks for [`Response::Update`]s. It replaces any subscription that has the same tag on this connection.
    Subscribe(Tag, Subscription),
    /// Ends a subscription. It has no answer, and updates that are already on their way still arrive.
    Unsubscribe(Tag),
    /// A query that a gateway passes on, with a digest of its reader's address. Renewed heights are shared by that (rule `proofs.paging`).
    QueryFor(Tag, Query, u16),
    /// Asks for a certificate that is newer than this salt, which must be new and random.
    Time(Tag, SubnetId, Hash),
    /// Asks a replica for [`Response::Hint`]s during the next [`HINTS_LAST`]. It has no answer, and a gateway ignores it.
    Hints,
}

impl Request {
    /// The call, if this is any of the requests that make one.
    pub fn call(&self) -> Option<&SignedCall> {
        match self {
            Self::Call(call) | Self::CallWithPass(call, _) => Some(call),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// The newest height of this subnet that the client has seen.
    pub height_min: Height,
    pub ranges: Vec<KeyRange>,
}

/// Whether a read or subscription with these ranges is answered with [`Rejection::ReadTooLarge`].
pub fn is_too_large(ranges: &[KeyRange]) -> bool {
    let is_long = |range: &KeyRange| range.start.len().max(range.end.len()) > RANGE_BOUND_BYTES_MAX;
    ranges.len() > READ_RANGES_MAX || ranges.iter().any(is_long)
}

/// A read that a gateway can route, and that can be one of several pages of the same state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub subnet: SubnetId,
    pub at: ReadAt,
    pub ranges: Vec<KeyRange>,
}

/// The height at which a [`Query`] is answered. A replica whose newest state is over 5 s old refuses `Newest` and `Retained`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadAt {
    /// The newest certified height, which must be at least `min`.
    Newest { min: Height },
    /// A height of at least `min`, which the replica then keeps for [`crate::limits::RETAINED_HEIGHT_LIFETIME`].
    Retained { min: Height },
    /// A height at which this replica has answered [`ReadAt::Retained`].
    Exactly(Height),
    /// As `Newest`, but answered whenever the replica takes calls. On a slow subnet the state may then be over 5 s old.
    /// It is for what a call needs first, such as a nonce or a module.
    AnyAge { min: Height },
}

impl ReadAt {
    /// Whether an answer at this height is one that was asked for.
    pub fn admits(self, height: Height) -> bool {
        match self {
            Self::Newest { min } | Self::Retained { min } | Self::AnyAge { min } => height >= min,
            Self::Exactly(exact) => height == exact,
        }
    }
}

/// Key ranges that are proved to a client whenever they change, and every
/// [`crate::limits::SUBSCRIPTION_HEARTBEAT`] when they do not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subscription {
    pub subnet: SubnetId,
    /// The newest height of this subnet that the client has seen.
    pub height_min: Height,
    /// The least time between two updates. Anything longer than the heartbeat counts as the heartbeat.
    pub interval_ms: u32,
    pub ranges: Vec<KeyRange>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Reveals outcome chunks that speak of this connection's calls, among others.
    Outcomes(Proof),
    NotAccepted(CallId, Rejection),
    Read(Tag, Result<Proof, Rejection>),
    Certificate(Tag, Option<Certificate>),
    Status(Tag, Box<Status>),
    /// The whole of a subscription's ranges, as a read would prove them. A rejection ends the subscription.
    Update(Tag, Result<Proof, Rejection>),
    Time(Tag, Result<TimeProof, Rejection>),
    Hint(Hint),
}

/// What saves a busy client a trip. It may ignore any of these, and is then answered as if it had not asked for them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Hint {
    /// Rule `hints.turn`. This replica expects to make the block at `height`, and invites so many calls for so long.
    Turn { height: Height, lasts_ms: u8, calls: u16 },
    /// Rule `hints.shares`. This replica's share of the header's certificate.
    Share(Header, Share),
    /// Rule `hints.shares`. The witness of a [`Response::Outcomes`] whose header has no certificate yet.
    Outcomes(Header, Bytes),
}

/// One replica's word, so never proof that a call did not run. Sending the same bytes again is always safe.
///
/// Rule `api.new-rejections`. A kind that is added has no fields, so that a client which does not know it can skip it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the signature is wrong, so the call was not accepted")]
    BadSignature,
    #[error("the call was signed for another network, so it was not accepted")]
    WrongNetwork,
    #[error("this replica belongs to subnet {0}; ask one of the cell's own subnet")]
    WrongSubnet(SubnetId),
    #[error("there is no cell {0}, so the call was not accepted")]
    UnknownCell(CellId),
    #[error("only the tenant's owner may call its manager, so the call was not accepted")]
    NotOwner,
    #[error("the tenant has no room for this client: its storage is full")]
    TenantFull,
    #[error("this nonce is used up (the next is {next}), and this replica has no outcome for the call")]
    NonceUsed { next: Nonce },
    #[error("the call could not wait for nonce {next}; send that one first, then the same bytes again")]
    NonceEarly { next: Nonce },
    #[error("there is no capacity just now, so it was not accepted; send it again later")]
    Overloaded,
    #[error(
        "this replica is catching up, or its subnet is very slow, has no quorum or has stopped for an upgrade; send it again later or elsewhere"
    )]
    Unavailable,
    #[error("this replica is at height {at}, but you have seen {seen}; nothing was read; try another")]
    Stale { at: Height, seen: Height },
    /// Also the answer to an oversize call or pass.
    #[error("the request is too large (a call's arguments, or a read's ranges), so nothing was done")]
    ReadTooLarge,
    /// Only ever the answer to [`ReadAt::Exactly`].
    #[error("this replica does not keep height {0}; nothing was read; start again from the first page")]
    HeightNotRetained(Height),
    /// Only ever the answer to a call with a pass.
    #[error("the pass is not the tenant's, is for another key, or is not valid at this time; get a new one")]
    BadPass,
    #[error("the operator has suspended the tenant, so the call was not accepted")]
    Suspended,
    #[error("the tenant requires a pass and the call came without one, so it was not accepted")]
    PassRequired,
    #[error("the tenant's import has not ended, so the call was not accepted")]
    Importing,
    #[error("the cell's owner has paused it for now, so the call was not accepted; send it again later")]
    Paused,
}

/// How a replica sees itself. For people and dashboards: only the certificate can be trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    pub phase: Phase,
    pub notarized: Height,
    pub finalized: Height,
    pub executed: Height,
    pub certificate: Option<Certificate>,
    /// The newest rounds, oldest first.
    pub rounds: Vec<RoundStatus>,
    /// Slices that each other subnet has yet to acknowledge, where there are any.
    pub backlogs: Vec<(SubnetId, u64)>,
    /// The cells that used most gas lately, and how much.
    pub busiest: Vec<(CellId, u64)>,
    /// Nodes that this replica has caught equivocating or forging.
    pub liars: Vec<NodeIndex>,
    /// Counters and gauges, by their Prometheus names.
    pub metrics: Vec<(String, u64)>,
    /// Proof against those of the liars that have equivocated, which anyone can check.
    pub evidence: Vec<Evidence>,
}

/// Two signed blocks by one maker at one height, as consensus encodes them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Evidence(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Behind its peers, or without a quorum of them. It takes no calls and serves no reads.
    Behind,
    /// Fetching a snapshot.
    Syncing,
    Serving,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RoundStatus {
    pub height: Height,
    /// The makers, best rank first.
    pub ranking: Vec<NodeIndex>,
    /// Those whose blocks this replica saw.
    pub proposed: Vec<NodeIndex>,
    /// The maker of the block that ended the round.
    pub winner: Option<NodeIndex>,
    pub time: Time,
}
