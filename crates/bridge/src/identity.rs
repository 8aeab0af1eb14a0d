//! Which cell a number stands for. A restore can lose a cell's creation, and the number may then go to another.

use std::fmt;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{CellId, SubnetId, TenantId};
use tess_session::Session;

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Identity {
    home: SubnetId,
    tenant: TenantId,
    pub(super) name: Option<String>,
    /// Which cell of that name it is, from 1.
    nth: u32,
}

impl Identity {
    /// `None` if the cell does not exist.
    pub(super) async fn of(session: &Session, cell: CellId) -> Result<Option<Self>> {
        let pool = session.pool.allowing_any_age();
        let entry = pool.manager(&session.client, cell.subnet, cell.tenant).entry(cell.number).await?;
        Ok(entry.map(|it| Self {
            home: it.first_home.unwrap_or(cell.subnet),
            tenant: cell.tenant,
            name: it.name.text().map(|name| name.to_string()),
            nth: it.nth,
        }))
    }

    /// Whether no other cell can have it. Otherwise only the number tells them apart.
    pub(super) fn is_unique(&self) -> bool {
        self.nth > 0
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.name {
            Some(name) if self.nth > 1 => write!(out, "`{name}` (cell {} of that name)", self.nth),
            Some(name) => write!(out, "`{name}`"),
            None => write!(out, "a cell without a name"),
        }
    }
}
