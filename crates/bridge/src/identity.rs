//! Which cell a number stands for. A restore can lose a cell's creation, and the number may then go to another.

use std::fmt;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::catalog::{self, CellEntry};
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

/// Version 18 stored the first two, as an optional name.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
enum Label {
    None,
    Name(String),
    /// Of a cell without a name.
    CreatedAt(Time),
}

impl Identity {
    /// `None` if the cell does not exist. Without `client` it may be read below a height that has been seen.
    pub(super) async fn of(
        session: &Session,
        client: Option<&tess_client::Client>,
        cell: CellId,
    ) -> Result<Option<Self>> {
        let ranges = [CellEntry::key(cell), catalog::creation_time(cell)].map(KeyRange::only).into();
        let pages = session.pool.allowing_any_age().read(client, cell.subnet, ranges).await?.pages;
        let unnamed = row_in(&pages[1])?.map_or(Label::None, Label::CreatedAt);
        Ok(row_in(&pages[0])?.map(|it: CellEntry| Self {
            home: it.first_home.unwrap_or(cell.subnet),
            tenant: cell.tenant,
            label: it.name.text().map_or(unnamed, |name| Label::Name(name.to_string())),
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

    /// Whether the two may be one cell. Nothing shows which lost cell a new one without a name stands for.
    pub(super) fn may_be(&self, other: &Self) -> bool {
        self == other || self.name().or(other.name()).is_none()
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.name() {
            Some(name) if self.nth > 1 => write!(out, "`{name}` (cell {} of that name)", self.nth),
            Some(name) => write!(out, "`{name}`"),
            None => write!(out, "a cell without a name"),
        }
    }
}
