//! What clients and replicas say to each other. A frame is a Borsh `Vec` of [`Request`]s or of [`Response`]s.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::keys::KeyRange;
use crate::{
    CallId, CellId, Certificate, Height, NodeId, NodeIndex, Nonce, Proof, SignedCall, SubnetId, Time,
};

/// Chosen by the client, to match a response to its request.
pub type Tag = u32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Runs the call unless it has run, and either way sends its outcomes once they are certified.
    Call(SignedCall),
    Read(Tag, Read),
    /// The certificate of a recent height, or the newest one.
    Certificate(Tag, Option<Height>),
    Status(Tag),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// The newest height of this subnet that the client has seen.
    pub height_min: Height,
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
}

/// One replica's word, so never proof that a call did not run. Sending the same bytes again is always safe.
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
    #[error("the tenant has no storage left for a new client, so the call was not accepted")]
    TenantFull,
    #[error("this nonce is used up (the next is {next}), and this replica has no outcome for the call")]
    NonceUsed { next: Nonce },
    #[error("the call could not wait for nonce {next}; send that one first, then the same bytes again")]
    NonceEarly { next: Nonce },
    #[error("there is no capacity just now, so it was not accepted; send it again later")]
    Overloaded,
    #[error("this replica is catching up, or its subnet has no quorum; send it again later or elsewhere")]
    Unavailable,
    #[error("this replica is at height {at}, but you have seen {seen}; nothing was read; try another")]
    Stale { at: Height, seen: Height },
    #[error("a read names at most {} ranges of ordinary keys", crate::limits::READ_RANGES_MAX)]
    ReadTooLarge,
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
    /// The cells that ran most messages lately, and how many.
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
