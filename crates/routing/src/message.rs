//! What waits in inboxes and travels in streams.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use compact_str::CompactString;
use tess_protocol::{CallId, CellId, Failure, SignedCall, TenantId, TypeDigest, Verdict};

use crate::bounds::RETURN_STACK_STEPS_MAX;
use crate::prefetch::{prefetch_bytes, prefetch_value};
use crate::streams::open_calls::Ticket;
use crate::{AnswerType, TypedName};

/// Of a handler. A short one needs no memory of its own.
pub type Name = CompactString;

/// Rule `family.one-home`. The method by which one of a tenant's managers passes a cell's request to another. Its arguments begin with that cell.
pub const RELAY: &str = "relay";

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub to: CellId,
    pub body: Body,
    /// Where the answer to this message goes.
    pub return_stack: ReturnStack,
}

impl Message {
    /// For each cell that awaits an answer, its tenant and the size of the handler's name and context that it chose.
    /// The cell to which an answer is addressed is among them.
    pub(crate) fn step_bytes(&self) -> impl Iterator<Item = (TenantId, u64)> {
        let answered = match &self.body {
            Body::Answer { handler, context, .. } => Some((self.to, handler, context)),
            _ => None,
        };
        let waiting = self.return_stack.steps.iter().map(|step| (step.cell, &step.handler, &step.context));
        waiting
            .chain(answered)
            .map(|(cell, handler, context)| (cell.tenant, (handler.len() + context.len()) as u64))
    }

    /// Rule `messages.order`. The cell among whose messages this one keeps its order: its sender, or the cell for which a manager relays it.
    pub(crate) fn author(&self) -> Option<CellId> {
        match &self.body {
            Body::Call { from, method, args } if from.is_manager() && method.name == RELAY => {
                // A manager speaks only for its own subnet and tenant.
                let asker = CellId::deserialize(&mut &args[..]);
                Some(asker.map_or(*from, |asker| CellId { number: asker.number, ..*from }))
            }
            Body::Call { from, .. } | Body::Answer { from, .. } => Some(*from),
            Body::Client(_) | Body::Timer { .. } => None,
        }
    }

    /// Rule `quota.trial`. The call, if this is one that has not taken its nonce yet.
    pub fn on_trial(&self) -> Option<&SignedCall> {
        let Body::Client(call) = &self.body else { return None };
        self.return_stack.client.is_none().then_some(call)
    }

    /// Whether it goes between two cells of one tenant, neither of which is its manager.
    pub(crate) fn stays_within_tenant(&self) -> bool {
        let (Body::Call { from, .. } | Body::Answer { from, .. }) = self.body else { return false };
        from.tenant == self.to.tenant && from != self.to && !from.is_manager() && !self.to.is_manager()
    }

    /// Asks for what running it will read.
    pub(crate) fn prefetch(&self) {
        match &self.body {
            Body::Client(call) => prefetch_bytes(call.bytes()),
            Body::Call { args, .. } | Body::Timer { args, .. } => prefetch_bytes(args),
            Body::Answer { context, answer: Answer::Replied(reply), .. } => {
                [context, reply].map(|it| &it[..]).into_iter().for_each(prefetch_bytes)
            }
            Body::Answer { context, .. } => prefetch_bytes(context),
        }
        self.return_stack.steps.last().into_iter().for_each(prefetch_value);
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Call { from: CellId, method: TypedName, args: Vec<u8> },
    Answer { from: CellId, handler: TypedName, context: Vec<u8>, answer: Answer },
    Client(SignedCall),
    Timer { handler: Name, args: Vec<u8> },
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
    pub method: TypedName,
    pub args: Vec<u8>,
    /// The caller's handler for the answer. If it is empty, the answer only frees the call's room.
    pub handler: TypedName,
    pub context: Vec<u8>,
}

/// The duty to answer. It cannot be cloned, so no call is answered twice (rule `messages.stack`).
///
/// The default owes nothing to anybody: it is how a `send` or a timer starts.
#[derive(Debug, Default)]
pub struct ReturnStack {
    /// The cells that wait for an answer, the latest last.
    pub(crate) steps: Vec<Step>,
    pub(crate) client: Option<Receipt>,
    /// Rule `quota.storage`. An answer handler forwarded this call, or the call that led to it within the same tenant. It may be
    /// undoing an earlier step, so it cannot be left to its caller to undo.
    pub follows_an_answer: bool,
    /// Rule `messages.ids`. An earlier step has done something after which the client's call cannot name a payment.
    pub makes_no_ids: bool,
    /// Rule `messages.open`. That of the step which has just been answered, until the answer has reached its subnet.
    pub(crate) answered: Option<Ticket>,
}

/// The flags share the byte that says whether there is a client, so messages from before there were flags are still read.
const HAS_CLIENT: u8 = 1;
const FOLLOWS_AN_ANSWER: u8 = 2;
const MAKES_NO_IDS: u8 = 4;
/// An `Option` of a ticket follows for each step.
const HAS_TICKETS: u8 = 8;
const HAS_ANSWERED: u8 = 16;

impl BorshSerialize for ReturnStack {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let has_tickets = self.steps.iter().any(|step| step.ticket.is_some());
        let flags = flag(self.client.is_some(), HAS_CLIENT)
            | flag(self.follows_an_answer, FOLLOWS_AN_ANSWER)
            | flag(self.makes_no_ids, MAKES_NO_IDS)
            | flag(has_tickets, HAS_TICKETS)
            | flag(self.answered.is_some(), HAS_ANSWERED);
        (&self.steps, flags).serialize(writer)?;
        self.client.iter().try_for_each(|receipt| receipt.serialize(writer))?;
        self.steps.iter().filter(|_| has_tickets).try_for_each(|step| step.ticket.serialize(writer))?;
        self.answered.iter().try_for_each(|ticket| ticket.serialize(writer))
    }
}

impl BorshDeserialize for ReturnStack {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut steps, flags): (Vec<Step>, u8) = BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(HAS_CLIENT | FOLLOWS_AN_ANSWER | MAKES_NO_IDS | HAS_TICKETS | HAS_ANSWERED) != 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let client = (flags & HAS_CLIENT != 0).then(|| Receipt::deserialize_reader(reader)).transpose()?;
        for step in steps.iter_mut().filter(|_| flags & HAS_TICKETS != 0) {
            step.ticket = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(Self {
            steps,
            client,
            answered: (flags & HAS_ANSWERED != 0).then(|| Ticket::deserialize_reader(reader)).transpose()?,
            follows_an_answer: flags & FOLLOWS_AN_ANSWER != 0,
            makes_no_ids: flags & MAKES_NO_IDS != 0,
        })
    }
}

impl ReturnStack {
    /// Whether nobody waits for an answer.
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.client.is_none()
    }

    /// The client's call that began the chain, if one did.
    pub fn call(&self) -> Option<CallId> {
        self.client.map(|receipt| receipt.call)
    }

    /// The cells that wait for an answer, the latest last.
    pub fn waiting_cells(&self) -> impl Iterator<Item = CellId> {
        self.steps.iter().map(|step| step.cell)
    }

    /// Whether the next answer goes to a cell.
    pub fn answers_a_cell(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Rule `types.calls`. Whether the next answer goes to a client whose call is typed.
    pub fn ends_a_typed_call(&self) -> bool {
        self.steps.is_empty() && self.client.is_some_and(|receipt| receipt.packed & IS_TYPED != 0)
    }

    /// Rule `types.messages`. Whether the next answer goes to a cell that will read it, and whose call is typed.
    #[inline]
    pub fn wants_answer_type(&self) -> bool {
        self.steps.last().is_some_and(|step| step.handler.answer_type == AnswerType::Wanted)
    }

    /// Tells that cell the type of the reply or refusal that it is about to be sent.
    #[inline]
    pub fn name_answer(&mut self, digest: TypeDigest) {
        if let Some(step) = self.steps.last_mut() {
            step.handler.answer_type = AnswerType::Named(digest);
        }
    }

    /// Rule `messages.depth`.
    pub fn is_full(&self) -> bool {
        self.steps.len() >= RETURN_STACK_STEPS_MAX
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Step {
    pub(crate) cell: CellId,
    pub(crate) handler: TypedName,
    pub(crate) context: Vec<u8>,
    /// Rule `messages.open`. Present if the call has left the cell's subnet. The return stack encodes it.
    #[borsh(skip)]
    pub(crate) ticket: Option<Ticket>,
}

/// A client's call that has taken its nonce.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipt {
    pub(crate) call: CallId,
    /// Its number, then [`IS_TYPED`]. The highest byte means nothing. Other subnets only carry it, so its size must not change.
    packed: u64,
}

const NUMBER_BITS: u32 = 55;
const IS_TYPED: u64 = 1 << NUMBER_BITS;

impl Receipt {
    pub(crate) fn new(call: CallId, number: u64) -> Self {
        Self { call, packed: number }
    }

    pub(crate) fn typed_if(self, is_typed: bool) -> Self {
        Self { packed: self.packed | if is_typed { IS_TYPED } else { 0 }, ..self }
    }

    /// Its place among all the calls that the subnet's blocks have had.
    pub(crate) fn number(self) -> u64 {
        self.packed % (1 << NUMBER_BITS)
    }
}
