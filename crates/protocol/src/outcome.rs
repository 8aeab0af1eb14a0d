use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CallId, Height, Provenance, Time, decode, encode};

/// Begins the id of the entry that holds a chunk's provenance. A call's id is a hash, so none begins like this.
const PROVENANCE_TAG: [u8; 23] = *b"tess/outcome-provenance";

/// Some of one height's outcomes: the value under [`crate::keys::outcome_chunk`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutcomeChunk {
    /// The time of the block in which they came about.
    pub time: Time,
    /// Rule `outcomes.maker`. It is encoded as a first outcome, of no call, since deployed clients decode no chunk with a further field.
    pub provenance: Option<Provenance>,
    pub outcomes: Vec<Outcome>,
}

impl BorshSerialize for OutcomeChunk {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let first = self.provenance.map(|Provenance { maker, incarnation, height }| Outcome {
            call: decode(&encode(&(PROVENANCE_TAG, maker, incarnation))).expect("that is 32 bytes"),
            seq: height.0,
            verdict: Verdict::Accepted,
        });
        (self.time, Vec::from_iter(first.iter().chain(&self.outcomes))).serialize(writer)
    }
}

impl BorshDeserialize for OutcomeChunk {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (time, mut outcomes) = <(Time, Vec<Outcome>)>::deserialize_reader(reader)?;
        let provenance = outcomes.first().and_then(|Outcome { call, seq, .. }| {
            let (maker, incarnation) = decode(call.0.0.strip_prefix(&PROVENANCE_TAG)?).ok()?;
            Some(Provenance { maker, incarnation, height: Height(*seq) })
        });
        outcomes.drain(..usize::from(provenance.is_some()));
        Ok(Self { time, provenance, outcomes })
    }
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
            Self::Failed(Failure::Trapped(text) | Failure::Unfinished(text)) => text.len(),
            Self::Failed(_) | Self::Accepted => 0,
        }
    }
}

/// Why a call got neither a reply nor a refusal. It has changed nothing, unless it is [`Failure::Unfinished`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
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
    /// Rule `messages.unfinished`. The call committed a step and forwarded, and an answer handler then failed, for this reason.
    #[error("{UNFINISHED}{0}")]
    Unfinished(String),
}

/// [`Failure::Unfinished`] is encoded as an `Invalid` whose text begins with this. A new tag would keep deployed clients from
/// decoding any outcome in the same chunk, and stop the stream to a subnet of an earlier version.
const UNFINISHED: &str = "the call's earlier steps stand, but a later one failed: ";

impl BorshSerialize for Failure {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Busy => 0u8.serialize(writer),
            Self::UnknownCell => 1u8.serialize(writer),
            Self::UnknownMethod => 2u8.serialize(writer),
            Self::OutOfGas => 3u8.serialize(writer),
            Self::Trapped(why) => (4u8, why).serialize(writer),
            Self::OverQuota(why) => (5u8, why).serialize(writer),
            Self::Invalid(why) => (6u8, why).serialize(writer),
            Self::Unfinished(why) => Self::Invalid(format!("{UNFINISHED}{why}")).serialize(writer),
        }
    }
}

impl BorshDeserialize for Failure {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            0 => Self::Busy,
            1 => Self::UnknownCell,
            2 => Self::UnknownMethod,
            3 => Self::OutOfGas,
            4 => Self::Trapped(String::deserialize_reader(reader)?),
            5 => Self::OverQuota(String::deserialize_reader(reader)?),
            6 => {
                let text = String::deserialize_reader(reader)?;
                text.strip_prefix(UNFINISHED).map(String::from).map_or(Self::Invalid(text), Self::Unfinished)
            }
            _ => return Err(io::ErrorKind::InvalidData.into()),
        })
    }
}

impl Failure {
    /// Its cause, in words that are certified. Those that clients show may change.
    pub fn cause(&self) -> &str {
        match self {
            Self::Busy => "busy",
            Self::UnknownCell => "unknown cell",
            Self::UnknownMethod => "unknown method",
            Self::OutOfGas => "out of gas",
            Self::Trapped(why) | Self::OverQuota(why) | Self::Invalid(why) | Self::Unfinished(why) => why,
        }
    }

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
