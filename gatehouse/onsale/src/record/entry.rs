//! What the `*.rec` files hold. `gatehouse/checker/README.md` explains each field; the order of fields is the format.

use serde::{Deserialize, Serialize};

use crate::trace::{Cell, Kind, Op, Seat, Sender};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Call(Call),
    Resend(Resend),
    Read(Read),
    Certificate(Asked),
    CatchUp(CatchUp),
    Final(Final),
    WrongRoot(WrongRoot),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub event: u64,
    pub user: u32,
    pub key: u64,
    pub sender: Sender,
    pub op: Op,
    pub nonce: u64,
    pub due_us: u64,
    pub sent_us: u64,
    pub accepted: bool,
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub verified_us: u64,
    pub subnet: u16,
    pub certified_height: u64,
    pub verdict: Verdict,
    pub steps: Vec<Step>,
}

impl Outcome {
    /// The `verified_us` of an outcome that is in the subnet's log, but never reached the person who made the call.
    pub const NEVER_HEARD_US: u64 = 1 << 62;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    Done,
    Balance(u128),
    Taken,
    Limit,
    Funds,
    NotOwner,
    Busy,
    Failed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub cell: Cell,
    pub seq: u64,
    pub height: u64,
    pub time: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resend {
    pub event: u64,
    pub user: u32,
    pub sender: Sender,
    pub of: u64,
    pub kind: Kind,
    pub due_us: u64,
    pub sent_us: u64,
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub event: u64,
    pub user: u32,
    pub sender: Sender,
    pub section: Option<u32>,
    pub due_us: u64,
    pub sent_us: u64,
    pub seen_height: u64,
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub verified_us: u64,
    pub at: At,
    pub view: View,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct At {
    pub subnet: u16,
    pub height: u64,
    pub time: u64,
    pub seq: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum View {
    Seats { digest: u64 },
    Account(Account),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub balance: u128,
    pub tickets: Vec<(u32, Seat)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    pub subnet: u16,
    pub node: u8,
    pub height: Option<u64>,
    pub asked_us: u64,
    pub answered_us: u64,
    pub reply: Reply,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Certified { height: u64, time: u64, block: [u8; 32], root: [u8; 32] },
    Nothing,
    Invalid,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    pub subnet: u16,
    pub node: u8,
    pub fault: u32,
    pub served_us: Option<u64>,
    pub until_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrongRoot {
    pub subnet: u16,
    pub node: u8,
    pub seen_us: u64,
    pub damaged: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Final {
    Section { section: u32, at: At, seats: Vec<(Seat, Taken)> },
    User { user: u32, at: At, account: Account },
    Rows { cell: Cell, at: At, rows: Vec<(u32, Option<u64>)> },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Taken {
    Held { key: u64, until: u64 },
    Sold { user: u32 },
}

impl Entry {
    /// `None` for what is not an event of the trace.
    pub fn due_us(&self) -> Option<u64> {
        match self {
            Self::Call(Call { due_us, .. })
            | Self::Resend(Resend { due_us, .. })
            | Self::Read(Read { due_us, .. }) => Some(*due_us),
            Self::Certificate(_) | Self::CatchUp(_) | Self::Final(_) | Self::WrongRoot(_) => None,
        }
    }
}

impl From<Call> for Entry {
    fn from(call: Call) -> Self {
        Self::Call(call)
    }
}

impl From<Resend> for Entry {
    fn from(resend: Resend) -> Self {
        Self::Resend(resend)
    }
}

impl From<Read> for Entry {
    fn from(read: Read) -> Self {
        Self::Read(read)
    }
}

impl Verdict {
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Done | Self::Balance(_))
    }
}

impl Taken {
    /// What these seats add to the digest of a seat map.
    pub fn digest(self, seats: std::ops::Range<Seat>) -> u64 {
        let claim = match self {
            Self::Held { key, until } => mix(mix(key).wrapping_add(until)),
            Self::Sold { user } => mix(user.into()),
        };
        seats.fold(0, |sum, seat| sum.wrapping_add(mix(claim.wrapping_add(seat.into()))))
    }
}

pub(crate) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
