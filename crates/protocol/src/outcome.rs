use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CallId, Time};

/// Some of one height's outcomes: the value under [`crate::keys::outcome_chunk`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeChunk {
    /// The time of the block in which they came about.
    pub time: Time,
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub call: CallId,
    /// How many messages the called cell had run, the one that gave this verdict included.
    pub seq: u64,
    pub verdict: Verdict,
}

/// Each call gets one last verdict, and before it at most one `Accepted`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The call has taken its nonce and will get its last verdict at a later height.
    Accepted,
    Replied(Vec<u8>),
    /// The cell said no, in its own terms.
    Refused(Vec<u8>),
    Failed(Failure),
}

impl Verdict {
    /// How much of it is the cell's own choice. A panic's text is, like a reply.
    pub fn chosen_bytes(&self) -> usize {
        match self {
            Self::Replied(bytes) | Self::Refused(bytes) => bytes.len(),
            Self::Failed(Failure::Trapped(text)) => text.len(),
            Self::Failed(_) | Self::Accepted => 0,
        }
    }
}

/// Why the platform undid a message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Failure {
    #[error("too many of the cell's calls to another subnet are unanswered; nothing changed; try later")]
    Busy,
    #[error("there is no such cell")]
    UnknownCell,
    #[error("the cell has no such method")]
    UnknownMethod,
    #[error("the handler ran out of gas, and was undone")]
    OutOfGas,
    #[error("the handler trapped, and was undone: {0}")]
    Trapped(String),
    #[error("the handler passed a quota, and was undone: {0}")]
    OverQuota(String),
    /// A manager would not do what it was asked, the tenant is suspended, [`Failure::other_types`] or [`Failure::needs_types`].
    #[error("{0}")]
    Invalid(String),
}

impl Failure {
    /// Rule `types.calls`. It has no variant of its own, since every client must decode all the outcomes that share a chunk
    /// with its call's.
    pub fn other_types() -> Self {
        Self::Invalid(
            "the call did not run: the cell does not take the type of arguments that it names".into(),
        )
    }

    /// Rule `types.messages`. Only a subnet that was restored from a backup can be sent such an answer.
    pub fn other_context() -> Self {
        Self::Trapped(
            "the context saved with the call is not of the type that its answer handler takes".into(),
        )
    }

    /// Rule `types.untyped`.
    pub fn needs_types() -> Self {
        Self::Invalid(
            "the call did not run: it names no types, and the method may have had others. Make a typed call"
                .into(),
        )
    }
}
