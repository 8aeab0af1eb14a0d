//! From a cell's name to its id. Each subnet keeps a name unique only among its own cells, so all must be asked.

use std::collections::BTreeSet;
use std::fmt;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use tess_protocol::catalog::Family;
use tess_protocol::{CellId, SubnetId};
use tokio::time::timeout;

use crate::session::Session;

/// How long a silent subnet holds up a name whose cell is known from an earlier run.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// The error when all subnets have shown that no cell has a name.
#[derive(Debug)]
pub struct NoSuchName(String);

impl fmt::Display for NoSuchName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The error when several cells have a name.
#[derive(Debug, thiserror::Error)]
#[error("cells {ids} are each named `{name}`, so nothing was done. Give the id of the one that you mean")]
pub struct SharedName {
    ids: String,
    name: String,
}

/// The error when one cell has a name, and a subnet is silent.
#[derive(Debug, thiserror::Error)]
#[error(
    "cell {cell} is named `{name}`, but subnet {silent} may have another of that name, so nothing was done. \
     Give the id instead of the name"
)]
struct UnconfirmedName {
    cell: CellId,
    name: String,
    silent: SubnetId,
}

/// What the subnets have said of a name.
struct Search {
    found: BTreeSet<CellId>,
    heard: BTreeSet<SubnetId>,
    error: Option<anyhow::Error>,
}

impl Session {
    /// A cell by its id, or by its name among the tenant's. That of a family's member is `FAMILY/NAME`.
    pub async fn cell(&self, name_or_id: &str) -> Result<CellId> {
        if let Ok(cell) = name_or_id.parse::<CellId>() {
            self.catch_up(cell.subnet).await?;
            return Ok(cell);
        }
        let hint =
            if name_or_id.contains('/') { "`tess cells` lists them" } else { "`tess deploy` makes one" };
        let missing =
            || NoSuchName(format!("tenant {} has no cell named `{name_or_id}`. {hint}", self.tenant));
        self.find(name_or_id).await?.with_context(missing)
    }

    /// The only cell of that name. A silent subnet may hide another, so the name then stands only for the cell that it
    /// stood for when this machine last heard from all subnets.
    pub async fn find(&self, name: &str) -> Result<Option<CellId>> {
        let known = self.home.known_cell(self.tenant, name);
        if let Some(cell) = known.filter(|cell| self.left_out().contains(&cell.subnet)) {
            bail!(
                "`{name}` was last seen as cell {cell}, so nothing was done without subnet {}",
                cell.subnet
            );
        }
        if let Some(member) = self.find_member(name, known).await? {
            return Ok(Some(member));
        }
        let Search { found, heard, error } = self.search(name, known).await;
        let ids = Vec::from_iter(found.iter().map(CellId::to_string)).join(" and ");
        if found.len() > 1 {
            self.home.note_cell(self.tenant, name, None);
            bail!(SharedName { ids, name: name.into() });
        }
        let cell = found.first().copied();
        let Some(subnet) = self.subnets_asked().find(|subnet| !heard.contains(subnet)) else {
            if cell != known && self.left_out().is_empty() {
                self.home.note_cell(self.tenant, name, cell);
            }
            return Ok(cell);
        };
        match (error, cell) {
            (Some(error), None) => Err(error),
            (Some(error), Some(cell)) if Some(cell) != known => {
                Err(error.context(UnconfirmedName { cell, name: name.into(), silent: subnet }))
            }
            _ => {
                self.remark(format!(
                    "Subnet {subnet} has not answered. The name stands for cell {ids}, as before."
                ));
                Ok(cell)
            }
        }
    }

    /// `FAMILY/NAME`. Only the name's homes must answer.
    /// If the name is `known` as a plain cell's, whose subnet has no such family, a silent subnet does not count.
    async fn find_member(&self, name: &str, known: Option<CellId>) -> Result<Option<CellId>> {
        let Some((family, name)) = name.split_once('/') else { return Ok(None) };
        let ask = async |subnet| {
            self.catch_up(subnet).await?;
            anyhow::Ok(self.manager(subnet).family(family).await?)
        };
        let (mut answers, mut failure) = (pin!(self.pool.on_every_subnet_but(self.left_out(), ask)), None);
        let mut is_plain = false;
        while let Some((subnet, answer)) = next_answer(&mut answers, is_plain).await {
            match answer {
                Ok(Some(terms)) => return self.find_at_homes(&terms, family, name).await,
                Ok(None) => is_plain |= known.is_some_and(|cell| cell.subnet == subnet),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| !is_plain).map_or(Ok(None), Err)
    }

    /// Each home is caught up with first, since the member may be a moment old.
    async fn find_at_homes(&self, terms: &Family, family: &str, name: &str) -> Result<Option<CellId>> {
        let ask = async |home| {
            self.catch_up(home).await?;
            anyhow::Ok(self.manager(home).member(family, name).await?)
        };
        let mut answers: FuturesUnordered<_> =
            BTreeSet::from_iter(terms.homes_of(name)).into_iter().map(ask).collect();
        let mut failure = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(None) => {}
                Ok(Some(_)) => {
                    failure = None;
                    break;
                }
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(()), Err)?;
        // Those homes may know of later ones, and after a restore another subnet may have a second cell.
        Ok(self.pool.allowing_any_age().named(&self.client, self.tenant, family, name).await?)
    }

    async fn search(&self, name: &str, known: Option<CellId>) -> Search {
        let ask = async |subnet| {
            self.catch_up(subnet).await?;
            anyhow::Ok(self.manager(subnet).find(name).await?)
        };
        let mut answers = pin!(self.pool.on_every_subnet_but(self.left_out(), ask));
        let mut search = Search { found: BTreeSet::new(), heard: BTreeSet::new(), error: None };
        loop {
            match next_answer(&mut answers, known.is_some_and(|cell| search.found.contains(&cell))).await {
                Some((subnet, Ok(cell))) => {
                    search.heard.insert(subnet);
                    search.found.extend(cell);
                }
                Some((_, Err(error))) => search.error = Some(error),
                None => return search,
            }
        }
    }
}

async fn next_answer<T>(answers: &mut (impl Stream<Item = T> + Unpin), can_do_without: bool) -> Option<T> {
    match can_do_without {
        true => timeout(SILENCE_MAX, answers.next()).await.ok().flatten(),
        false => answers.next().await,
    }
}
