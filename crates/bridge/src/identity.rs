//! Which cell a number stands for. A restore can lose a cell's creation, and the cell may come back under another number.

use std::fmt;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::catalog::CellEntry;
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, SubnetId, TenantId, Time};
use tess_session::Session;

use super::restores::row_in;

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Identity {
    home: SubnetId,
    tenant: TenantId,
    label: Label,
    /// Which cell of that name it is, from 1.
    nth: u32,
}

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
enum Label {
    None,
    Name(String),
    /// Version 19 stored this for a cell without a name.
    CreatedAt(Time),
}

impl Identity {
    /// `None` if the cell does not exist.
    pub(super) async fn of(Session { pool, client, .. }: &Session, cell: CellId) -> Result<Option<Self>> {
        let ranges = vec![KeyRange::only(CellEntry::key(cell))];
        let pages = pool.allowing_any_age().read(Some(client), cell.subnet, ranges).await?.pages;
        Ok(row_in(&pages[0])?.map(|it: CellEntry| Self {
            home: it.first_home.unwrap_or(cell.subnet),
            tenant: cell.tenant,
            label: it.name.text().map_or(Label::None, |name| Label::Name(name.to_string())),
            nth: it.nth,
        }))
    }

    pub(super) fn name(&self) -> Option<&str> {
        if let Label::Name(name) = &self.label { Some(name) } else { None }
    }

    /// Whether it is the same under any number.
    pub(super) fn is_unique(&self) -> bool {
        self.nth > 0
    }

    /// Whether the two may be one cell. One without a name is known by its number, which only its owner's word gives out again.
    pub(super) fn may_be(&self, other: &Self) -> bool {
        self == other || self.name().or(other.name()).is_none()
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.name() {
            Some(name) if self.nth > 0 => write!(out, "`{name}` (nth {})", self.nth),
            Some(name) => write!(out, "`{name}`"),
            None => write!(out, "a cell without a name"),
        }
    }
}
