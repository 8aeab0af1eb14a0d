//! What goes into a handler and what comes out, and the bytes of each.

use std::fmt;

use borsh::BorshDeserialize;
use tess_crypto::PublicKey;
use tess_protocol::limits::{ARGS_BYTES_MAX, CELL_VALUE_BYTES_MAX, CONTEXT_BYTES_MAX, NAME_BYTES_MAX};
use tess_protocol::{Caller, CellId, Failure, Height, Time};
use tess_routing::Name;

/// A way into a module. The kinds have separate names, so a caller cannot pose as an answer or a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    Init,
    /// The handler that runs at the end of every upgrade.
    Upgrade,
    /// An `upgrade` handler that runs once in a cell's life.
    Conversion(&'a str),
    /// The conversion of one row, whose key is given without its map's prefix.
    Row {
        handler: &'a str,
        key: &'a [u8],
    },
    Call(&'a str),
    Answer {
        handler: &'a str,
        context: &'a [u8],
        answer: Answer<'a>,
    },
    Timer(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    Replied(&'a [u8]),
    Refused(&'a [u8]),
    Failed(&'a Failure),
    /// There was a reply or a refusal, but the handler failed on it.
    Unreadable,
}

#[derive(Clone, Copy, Debug)]
pub struct Invocation<'a> {
    pub entry: Entry<'a>,
    /// Unused by an answer handler, whose input is in its entry.
    pub args: &'a [u8],
    pub cell: CellId,
    /// For an answer, the cell that was called; for a timer, the cell itself.
    pub caller: Caller,
    pub owner: PublicKey,
    pub time: Time,
    pub height: Height,
    pub seq: u64,
    pub gas_max: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub ending: Ending,
    /// At most the invocation's `gas_max`.
    pub gas: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Reply(Vec<u8>),
    Refuse(Vec<u8>),
    CommitThenRefuse(Vec<u8>),
    /// The duty to answer travels with this call, which always names a handler for its answer.
    Forward(Outgoing),
    /// Includes the cell's own choice of [`Failure::Busy`].
    Failed(Failure),
}

/// A call from the running cell to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outgoing {
    pub to: CellId,
    pub method: Name,
    pub args: Vec<u8>,
    pub then: Option<Continuation>,
    /// The line of the module's schema that has the types for which the call was written.
    pub callee: Option<u64>,
}

/// Where the answer to a call goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Continuation {
    pub handler: Name,
    pub context: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshDeserialize)]
pub struct Timer {
    pub at: Time,
    pub handler: Name,
    pub args: Vec<u8>,
}

impl Entry<'_> {
    /// The export's name: the kind, then for most kinds a colon and the handler.
    pub(super) fn export(&self) -> (&'static str, &str) {
        match self {
            Self::Init => ("init", ""),
            Self::Upgrade => ("upgrade", ""),
            Self::Conversion(name) => ("upgrade", name),
            Self::Row { handler, .. } => ("convert", handler),
            Self::Call(name) => ("call", name),
            Self::Answer { handler, .. } => ("answer", handler),
            Self::Timer(name) => ("timer", name),
        }
    }
}

impl fmt::Display for Entry<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.export() {
            (kind, "") => write!(f, "`{kind}`"),
            (kind, name) => write!(f, "`{kind}:{name}`"),
        }
    }
}

const HEADER_BYTES: usize = 104;
/// The SDK's `Failure::Unreadable`: the one failure that a cell must not take to mean that its callee has changed nothing.
const MAY_HAVE_COMMITTED: &[u8] = &[7];

impl Invocation<'_> {
    pub(super) fn len(&self) -> usize {
        let (_, context, input) = self.body();
        HEADER_BYTES + context.len() + input.len()
    }

    /// All that a handler can ask about its message, so that asking needs no host call.
    pub(super) fn write(&self, out: &mut [u8]) {
        let (answer_kind, context, input) = self.body();
        let (header, body) = out.split_at_mut(HEADER_BYTES);
        header.fill(0);
        let (start, end) = header.split_at_mut(97);
        let lens = (answer_kind, context.len() as u16, input.len() as u32);
        borsh::to_writer(start, &(self.time, self.height, self.seq, self.cell, self.owner, self.caller))
            .and_then(|()| borsh::to_writer(end, &lens))
            .expect("the header has room for its fields");
        body[..context.len()].copy_from_slice(context);
        body[context.len()..].copy_from_slice(input);
    }

    fn body(&self) -> (u8, &[u8], &[u8]) {
        let (context, answer) = match self.entry {
            Entry::Answer { context, answer, .. } => (context, answer),
            Entry::Row { key, .. } => return (0, key, self.args),
            _ => return (0, &[], self.args),
        };
        match answer {
            Answer::Replied(reply) => (0, context, reply),
            Answer::Refused(refusal) => (1, context, refusal),
            Answer::Failed(failure) => (2, context, failure_code(failure)),
            Answer::Unreadable => (2, context, MAY_HAVE_COMMITTED),
        }
    }
}

fn failure_code(failure: &Failure) -> &'static [u8] {
    match failure {
        Failure::Busy => &[0],
        Failure::UnknownCell => &[1],
        Failure::UnknownMethod => &[2],
        Failure::OutOfGas => &[3],
        Failure::Trapped(_) => &[4],
        Failure::OverQuota(_) => &[5],
        Failure::Invalid(_) => &[6],
        Failure::Unfinished(_) => MAY_HAVE_COMMITTED,
    }
}

impl Ending {
    /// Whether the handler's writes, sends and timers stand.
    pub fn commits(&self) -> bool {
        matches!(self, Self::Reply(_) | Self::CommitThenRefuse(_) | Self::Forward(_))
    }

    pub(super) fn parse(bytes: &[u8], entry: &Entry) -> Result<Self, Failure> {
        let answer = |bytes: &[u8]| at_most(ARGS_BYTES_MAX, "a reply", bytes).map(|()| bytes.to_vec());
        match bytes {
            [0, value @ ..] if matches!(entry, Entry::Row { .. }) => {
                at_most(CELL_VALUE_BYTES_MAX, "a value", value).map(|()| Self::Reply(value.to_vec()))
            }
            [0, reply @ ..] => answer(reply).map(Self::Reply),
            [1, refusal @ ..] => answer(refusal).map(Self::Refuse),
            [2, refusal @ ..] => answer(refusal).map(Self::CommitThenRefuse),
            [3, call @ ..] => match Outgoing::parse(call)? {
                Outgoing { then: None, .. } => Err(trapped("a forwarded call names no answer handler")),
                call => Ok(Self::Forward(call)),
            },
            [4] => Err(Failure::Busy),
            [5] => Err(trapped("the arguments are not of the handler's types")),
            _ => Err(trapped("the handler's ending is malformed")),
        }
    }
}

impl Outgoing {
    pub(super) fn parse(mut bytes: &[u8]) -> Result<Self, Failure> {
        let (to, method, args, handler, context): (CellId, Name, Vec<u8>, Name, Vec<u8>) =
            BorshDeserialize::deserialize(&mut bytes).map_err(|_| malformed())?;
        let callee = (!bytes.is_empty()).then(|| bytes.try_into().map(u64::from_le_bytes));
        let callee = callee.transpose().map_err(|_| malformed())?;
        at_most(NAME_BYTES_MAX, "a method's name", method.as_bytes())?;
        at_most(ARGS_BYTES_MAX, "a call's arguments", &args)?;
        at_most(NAME_BYTES_MAX, "a handler's name", handler.as_bytes())?;
        at_most(CONTEXT_BYTES_MAX, "a call's context", &context)?;
        let then = (!handler.is_empty()).then_some(Continuation { handler, context });
        Ok(Self { to, method, args, then, callee })
    }
}

impl Timer {
    pub(super) fn parse(bytes: &[u8]) -> Result<Self, Failure> {
        let timer: Self = borsh::from_slice(bytes).map_err(|_| malformed())?;
        at_most(NAME_BYTES_MAX, "a handler's name", timer.handler.as_bytes())?;
        at_most(ARGS_BYTES_MAX, "a timer's arguments", &timer.args)?;
        Ok(timer)
    }
}

/// A library's words stay out of the failure: they would be certified, and may change with its version.
fn malformed() -> Failure {
    trapped("the handler passed a malformed call or timer")
}

pub(super) fn at_most(max: usize, what: &str, bytes: &[u8]) -> Result<(), Failure> {
    match bytes.len() {
        len if len > max => Err(Failure::Trapped(format!("{what} may have {max} bytes, not {len}"))),
        _ => Ok(()),
    }
}

pub(super) fn trapped(why: &str) -> Failure {
    Failure::Trapped(why.into())
}
