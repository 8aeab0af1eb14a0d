//! The types of `gatehouse/checker/README.md`, which explains every field.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Gives each type of the record the same derives.
macro_rules! recorded {
    ($($item:item)*) => { $(#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)] $item)* };
}

pub type Seat = u32;

recorded! {
    pub struct Run {
        pub version: u32,
        pub world: World,
        #[serde(default)]
        pub live_rows: u32,
        pub start_unix_us: u64,
        pub end_us: u64,
        pub events: u64,
        pub section_seq: Vec<u64>,
        pub wallet_seq: Vec<u64>,
        pub faults: Vec<Fault>,
    }

    pub struct World {
        pub subnets: u16,
        pub nodes: u8,
        pub users: u32,
        pub wallets: u32,
        pub sections: u32,
        pub rows: u32,
        pub letters: u32,
        pub price: u64,
        pub balance: u64,
        pub limit: u64,
        pub hold_ms: u64,
    }

    pub struct Fault {
        pub began_us: u64,
        pub applied_us: u64,
        pub fault: FaultKind,
        #[serde(default)]
        pub ms: u64,
        pub subnet: u16,
        pub nodes: Vec<u8>,
    }

    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum FaultKind {
        Kill, PowerOff, Start, Wipe, SaveDisk, Rewind, Pause, Resume,
        Partition, Isolate, Delay, Throttle, Lie, Miscompute, Heal,
    }

    pub enum Entry {
        Call(Call), Resend(Resend), Read(Read), Certificate(Asked), CatchUp(CatchUp), Final(Final),
        WrongRoot(WrongRoot),
    }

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

    #[derive(Copy)]
    pub enum Sender { Person, Bot, Forger }

    pub enum Op {
        Hold { section: u32, seats: Vec<Seat> },
        Release { section: u32, seats: Vec<Seat> },
        Topup { amount: u64 },
        Buy { section: u32, seats: Vec<Seat> },
        Give { section: u32, seat: Seat, to: u32 },
    }

    pub struct Outcome {
        pub verified_us: u64,
        pub subnet: u16,
        pub certified_height: u64,
        pub verdict: Verdict,
        pub steps: Vec<Step>,
    }

    pub enum Verdict { Done, Balance(u128), Taken, Limit, Funds, NotOwner, Busy, Failed(String) }

    #[derive(Copy)]
    pub struct Step { pub cell: Cell, pub seq: u64, pub height: u64, pub time: u64 }

    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Cell { Section(u32), Wallet(u32) }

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

    #[derive(Copy)]
    pub enum Kind { Look, Tickets, Hold, Release, Topup, Buy, Give }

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

    pub struct Answer { pub verified_us: u64, pub at: At, pub view: View }

    #[derive(Copy)]
    pub struct At { pub subnet: u16, pub height: u64, pub time: u64, pub seq: u64 }

    pub enum View { Seats { digest: u64 }, Account(Account) }

    pub struct Account { pub balance: u128, pub tickets: Vec<(u32, Seat)> }

    pub struct Asked {
        pub subnet: u16,
        pub node: u8,
        pub height: Option<u64>,
        pub asked_us: u64,
        pub answered_us: u64,
        pub reply: Reply,
    }

    pub enum Reply {
        Certified { height: u64, time: u64, block: [u8; 32], root: [u8; 32] },
        Nothing,
        Invalid,
        Silent,
    }

    pub struct CatchUp {
        pub subnet: u16,
        pub node: u8,
        pub fault: u32,
        pub served_us: Option<u64>,
        pub until_us: u64,
    }

    pub struct WrongRoot { pub subnet: u16, pub node: u8, pub seen_us: u64, pub damaged: bool }

    pub enum Final {
        Section { section: u32, at: At, seats: Vec<(Seat, Taken)> },
        User { user: u32, at: At, account: Account },
        Rows { cell: Cell, at: At, rows: Vec<(u32, Option<u64>)> },
    }

    #[derive(Copy)]
    pub enum Taken { Held { key: u64, until: u64 }, Sold { user: u32 } }
}

impl Run {
    /// A block time on the driver's clock. Times before the trace become its start.
    pub(crate) fn driver_us(&self, time: u64) -> u64 {
        time.saturating_sub(self.start_unix_us)
    }
}

impl World {
    pub(crate) fn wallet_of(&self, user: u32) -> Cell {
        Cell::Wallet(user % self.wallets)
    }

    pub(crate) fn subnet_of(&self, cell: Cell) -> u16 {
        let (Cell::Section(number) | Cell::Wallet(number)) = cell;
        (number % u32::from(self.subnets)) as u16
    }

    pub(crate) fn cost(&self, seats: &[Seat]) -> u128 {
        u128::from(self.price) * seats.len() as u128
    }
}

impl Op {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Hold { .. } => Kind::Hold,
            Self::Release { .. } => Kind::Release,
            Self::Topup { .. } => Kind::Topup,
            Self::Buy { .. } => Kind::Buy,
            Self::Give { .. } => Kind::Give,
        }
    }

    /// The section and the seats that it names, if any.
    pub(crate) fn seats(&self) -> Option<(u32, &[Seat])> {
        match self {
            Self::Hold { section, seats }
            | Self::Release { section, seats }
            | Self::Buy { section, seats } => Some((*section, seats)),
            Self::Give { section, seat, .. } => Some((*section, std::slice::from_ref(seat))),
            Self::Topup { .. } => None,
        }
    }
}

impl Outcome {
    /// Whether it reached its caller. If not, the driver found it in the subnet's log.
    pub(crate) fn was_heard(&self) -> bool {
        self.verified_us != 1 << 62
    }
}

impl Call {
    /// The cell that it is sent to.
    pub(crate) fn cell(&self, world: &World) -> Cell {
        match self.op {
            Op::Hold { section, .. } | Op::Release { section, .. } => Cell::Section(section),
            _ => world.wallet_of(self.user),
        }
    }

    /// The cells that it passes through, unless the first refuses it.
    pub(crate) fn route(&self, world: &World) -> Vec<Cell> {
        let first = self.cell(world);
        match self.op {
            Op::Buy { section, .. } => vec![first, Cell::Section(section), first],
            Op::Give { section, to, .. } => {
                vec![first, Cell::Section(section), first, world.wallet_of(to), first]
            }
            _ => vec![first],
        }
    }

    pub(crate) fn steps(&self) -> &[Step] {
        self.outcome.as_ref().map_or(&[], |outcome| &outcome.steps)
    }
}

impl Read {
    pub(crate) fn cell(&self, world: &World) -> Cell {
        self.section.map_or(world.wallet_of(self.user), Cell::Section)
    }
}

impl Final {
    pub(crate) fn cell(&self, world: &World) -> Cell {
        match *self {
            Self::Section { section, .. } => Cell::Section(section),
            Self::User { user, .. } => world.wallet_of(user),
            Self::Rows { cell, .. } => cell,
        }
    }

    pub(crate) fn at(&self) -> &At {
        let (Self::Section { at, .. } | Self::User { at, .. } | Self::Rows { at, .. }) = self;
        at
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { event, sender, user, op, nonce, .. } = self;
        write!(f, "event {event} ({sender:?} {user}, nonce {nonce}, {op:?})")
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Section(section) => write!(f, "section {section}"),
            Self::Wallet(wallet) => write!(f, "wallet {wallet}"),
        }
    }
}
