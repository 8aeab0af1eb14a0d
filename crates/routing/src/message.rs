//! What waits in inboxes and travels in streams.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{CallId, CellId, Failure, SignedCall, Verdict};

use crate::bounds::WAY_BACK_STEPS_MAX;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub to: CellId,
    pub body: Body,
    /// Where the answer to this message goes.
    pub way_back: WayBack,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Call { from: CellId, method: String, args: Vec<u8> },
    Answer { from: CellId, handler: String, context: Vec<u8>, answer: Answer },
    Client(SignedCall),
    Timer { handler: String, args: Vec<u8> },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Replied(Vec<u8>),
    Refused(Vec<u8>),
    Failed(Failure),
}

impl From<Answer> for Verdict {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Replied(reply) => Self::Replied(reply),
            Answer::Refused(refusal) => Self::Refused(refusal),
            Answer::Failed(failure) => Self::Failed(failure),
        }
    }
}

/// A call that a handler asks for.
#[derive(Debug)]
pub struct Request {
    pub to: CellId,
    pub method: String,
    pub args: Vec<u8>,
    /// The caller's handler for the answer. If it is empty, the answer only frees the call's room.
    pub handler: String,
    pub context: Vec<u8>,
}

/// The duty to answer. It cannot be cloned, so no call is answered twice (rule M3).
///
/// The default owes nothing to anybody: it is how a `send` or a timer starts.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WayBack {
    /// The cells that wait for an answer, the latest last.
    pub(crate) steps: Vec<Step>,
    pub(crate) client: Option<Receipt>,
}

impl WayBack {
    /// Rule M4.
    pub fn is_full(&self) -> bool {
        self.steps.len() >= WAY_BACK_STEPS_MAX
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Step {
    pub(crate) cell: CellId,
    pub(crate) handler: String,
    pub(crate) context: Vec<u8>,
}

/// A client's call that has taken its nonce.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipt {
    pub(crate) call: CallId,
    /// How many calls the subnet had accepted before it.
    pub(crate) number: u64,
}
