use anyhow::{Context, Result, ensure};
use gatehouse_house::{Seat, Terms};
use serde::{Deserialize, Serialize};
use tess_protocol::SubnetId;
use tess_protocol::limits::SUBNET_NODES_MAX;

use super::Cell;

/// A trace's first line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct World {
    pub subnets: u16,
    pub nodes: u8,
    pub rtt_ms: u64,
    pub users: u32,
    pub wallets: u32,
    pub sections: u32,
    pub rows: u32,
    pub letters: u32,
    pub price: u64,
    pub balance: u64,
    pub limit: u32,
    pub hold_ms: u64,
    pub cell_kib: u32,
}

impl World {
    pub const LAUNCH: Self = Self {
        subnets: 8,
        nodes: 13,
        rtt_ms: 30,
        users: 2_000_000,
        wallets: 32_000,
        sections: 8_000,
        rows: 20,
        letters: 25,
        price: 50,
        balance: 1_000,
        limit: 8,
        hold_ms: 120_000,
        cell_kib: 50,
    };

    pub fn validate(&self) -> Result<()> {
        let Self { users, wallets, sections, rows, letters, limit, .. } = *self;
        let counts = [
            ("subnets", self.subnets.into(), u16::MAX.into()),
            ("nodes", self.nodes.into(), SUBNET_NODES_MAX as u32),
            ("users", users, u32::MAX),
            ("wallets", wallets, u32::MAX / 2 - 1),
            ("sections", sections, u32::MAX / 2 - 1),
            ("letters", letters, 26),
            ("rows", rows, u32::MAX / 26),
            ("limit", limit, u32::MAX),
        ];
        for (name, count, most) in counts {
            ensure!((1..=most).contains(&count), "`{name}` is {count}, but must be from 1 to {most}");
        }
        Ok(())
    }

    /// In each section.
    pub fn seats(&self) -> u32 {
        self.rows * self.letters
    }

    /// How many nodes of a subnet may be faulty.
    pub fn faults_tolerated(&self) -> usize {
        usize::from(self.nodes - 1) / 3
    }

    pub fn wallet_of(&self, user: u32) -> Cell {
        Cell::Wallet(user % self.wallets)
    }

    pub fn subnet_of(&self, cell: Cell) -> SubnetId {
        let (Cell::Section(number) | Cell::Wallet(number)) = cell;
        SubnetId((number % u32::from(self.subnets)) as u16)
    }

    pub fn cells(&self) -> impl Iterator<Item = Cell> + use<> {
        (0..self.sections).map(Cell::Section).chain((0..self.wallets).map(Cell::Wallet))
    }

    pub fn parse_seat(&self, name: &str) -> Result<Seat> {
        let parse = || {
            let (row, letter) = name.split_at_checked(name.len().checked_sub(1)?)?;
            let row = row.parse::<u32>().ok().filter(|_| !row.starts_with('+'))?.checked_sub(1)?;
            let letter = u32::from(letter.as_bytes()[0].checked_sub(b'A')?);
            (row < self.rows && letter < self.letters).then(|| row * self.letters + letter)
        };
        let last = || self.seat_name(self.seats() - 1);
        parse().with_context(|| format!("there is no seat `{name}`; they go from 1A to {}", last()))
    }

    pub fn seat_name(&self, seat: Seat) -> String {
        format!("{}{}", seat / self.letters + 1, char::from(b'A' + (seat % self.letters) as u8))
    }

    pub fn terms(&self) -> Terms {
        let Self { subnets, users, wallets, sections, price, balance, limit, .. } = *self;
        let (seats, hold_us) = (self.seats(), self.hold_ms.saturating_mul(1_000));
        Terms { subnets, users, wallets, sections, seats, price, balance, limit, hold_us }
    }
}
