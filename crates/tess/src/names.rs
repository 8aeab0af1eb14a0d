//! From a cell's name to its id. Each subnet keeps a name unique only among its own cells, so all must be asked.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tess_protocol::{CellId, SubnetId};
use tokio::time::timeout;

use crate::session::Session;

/// How long a silent subnet holds up a name whose cell is known from an earlier run.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// What the subnets have said of a name.
struct Search {
    found: BTreeSet<CellId>,
    silent: BTreeSet<SubnetId>,
    error: Option<anyhow::Error>,
}

impl Session {
    /// A cell by its id, or by its name among the tenant's.
    pub(crate) async fn cell(&self, name_or_id: &str) -> Result<CellId> {
        if let Ok(cell) = name_or_id.parse::<CellId>() {
            self.catch_up(cell.subnet).await?;
            return Ok(cell);
        }
        let missing =
            || format!("tenant {} has no cell named `{name_or_id}`. `tess deploy` makes one", self.tenant);
        self.find(name_or_id).await?.with_context(missing)
    }

    /// The only cell of that name. A silent subnet may hide another, so the name then stands only for the cell that it
    /// stood for when this machine last heard from all subnets.
    pub(crate) async fn find(&self, name: &str) -> Result<Option<CellId>> {
        let known = self.home.known_cell(self.tenant, name);
        let Search { found, silent, error } = self.search(name, known).await;
        let ids = Vec::from_iter(found.iter().map(CellId::to_string)).join(" and ");
        if found.len() > 1 {
            self.home.note_cell(self.tenant, name, None);
            bail!(
                "cells {ids} are each named `{name}`, so nothing was done. Give the id of the one that you mean"
            );
        }
        let cell = found.first().copied();
        let Some(subnet) = silent.first() else {
            if cell != known {
                self.home.note_cell(self.tenant, name, cell);
            }
            return Ok(cell);
        };
        match error {
            Some(error) if cell.is_none() => Err(error),
            Some(error) if cell != known => Err(error.context(format!(
                "cell {ids} is named `{name}`, but subnet {subnet} may have another of that name, so nothing was done. \
                 Give the id instead of the name"
            ))),
            _ => {
                self.output.remark(format!("Subnet {subnet} has not answered. The name stands for cell {ids}, as before."));
                Ok(cell)
            }
        }
    }

    async fn search(&self, name: &str, known: Option<CellId>) -> Search {
        let ask = async |subnet| {
            self.catch_up(subnet).await?;
            anyhow::Ok(self.manager(subnet).find(name).await?)
        };
        let silent: BTreeSet<_> = self.pool.network().subnet_ids().collect();
        let mut answers: FuturesUnordered<_> =
            silent.iter().copied().map(async |subnet| (subnet, ask(subnet).await)).collect();
        let mut search = Search { found: BTreeSet::new(), silent, error: None };
        loop {
            let next = match known.is_some_and(|cell| search.found.contains(&cell)) {
                true => timeout(SILENCE_MAX, answers.next()).await.ok().flatten(),
                false => answers.next().await,
            };
            match next {
                Some((subnet, Ok(cell))) => {
                    search.silent.remove(&subnet);
                    search.found.extend(cell);
                }
                Some((_, Err(error))) => search.error = Some(error),
                None => return search,
            }
        }
    }
}
