//! Traces: a world, then events and faults in order of time. `gatehouse/onsale/README.md` gives the format.

mod bounds;
mod json;
mod world;

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::Context;
pub use gatehouse_house::Seat;
pub use json::{Reader, write};
use serde::{Deserialize, Serialize};
use tess_cluster::Scheduled;
pub use world::World;

/// A world, and the lines to play in it. They are drawn one at a time, since a trace need not fit in memory.
pub struct Trace {
    pub world: World,
    pub lines: Box<dyn Iterator<Item = anyhow::Result<Line>> + Send>,
}

impl Trace {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("could not open {}", path.display()))?;
        Reader::open(BufReader::new(tess_cluster::decode_text(file)))
    }

    /// Adds lines, which must be in order among themselves, each after those due no later.
    pub fn with(self, more: impl IntoIterator<Item = Line, IntoIter: Send + 'static>) -> Self {
        let (mut lines, mut more) = (self.lines.peekable(), more.into_iter().peekable());
        let merged = std::iter::from_fn(move || match (lines.peek(), more.peek()) {
            (Some(Ok(line)), Some(added)) if added.at_us() < line.at_us() => more.next().map(Ok),
            (Some(_), _) => lines.next(),
            (None, _) => more.next().map(Ok),
        });
        Self { world: self.world, lines: Box::new(merged) }
    }

    pub fn empty(world: World) -> Self {
        Self { world, lines: Box::new(std::iter::empty()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Line {
    Event(Event),
    Fault(Scheduled),
}

impl Line {
    pub fn at_us(&self) -> u64 {
        match self {
            Self::Event(event) => event.at_us,
            Self::Fault(fault) => fault.at_us,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub at_us: u64,
    pub user: u32,
    pub sender: Sender,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// The only kind that is timed, and that tries until it has an answer.
    Person,
    Bot,
    Forger,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Look { section: u32 },
    Tickets,
    Call(Op),
    Resend,
}

/// Seats are in rising order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Hold { section: u32, seats: Vec<Seat> },
    Release { section: u32, seats: Vec<Seat> },
    Topup { amount: u64 },
    Buy { section: u32, seats: Vec<Seat> },
    Give { section: u32, seat: Seat, to: u32 },
}

/// A row of the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Look,
    Tickets,
    Hold,
    Release,
    Topup,
    Buy,
    Give,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cell {
    Section(u32),
    Wallet(u32),
}

impl Action {
    pub fn section(&self) -> Option<u32> {
        match self {
            Self::Look { section }
            | Self::Call(
                Op::Hold { section, .. }
                | Op::Release { section, .. }
                | Op::Buy { section, .. }
                | Op::Give { section, .. },
            ) => Some(*section),
            Self::Tickets | Self::Resend | Self::Call(Op::Topup { .. }) => None,
        }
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

    /// Where `user` sends it.
    pub fn cell(&self, world: &World, user: u32) -> Cell {
        match self {
            Self::Hold { section, .. } | Self::Release { section, .. } => Cell::Section(*section),
            Self::Topup { .. } | Self::Buy { .. } | Self::Give { .. } => world.wallet_of(user),
        }
    }
}

impl Kind {
    pub const ALL: [Self; 7] =
        [Self::Look, Self::Tickets, Self::Hold, Self::Release, Self::Topup, Self::Buy, Self::Give];

    pub fn name(self) -> &'static str {
        ["look", "tickets", "hold", "release", "topup", "buy", "give"][self as usize]
    }

    pub fn is_read(self) -> bool {
        matches!(self, Self::Look | Self::Tickets)
    }
}
