//! From the name of a family's member to its cell.
//!
//! **`family.two-cells`.** Data folders that go back by copy can give a name a second cell. So a search hears every subnet, and
//! fails if it meets two. Once it has an answer, a silent subnet holds it up for at most 1 s, unless
//! `tess realign` has closed the family for its names on a subnet that has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use tess_protocol::catalog::{Family, Member};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::restore::{Difference, Part};
use tess_protocol::{CellId, SubnetId, TenantId, decode};
use tokio::time::{Instant, timeout_at};

use crate::{Client, ConnectionPool, Error};

const SILENCE_MAX: Duration = Duration::from_secs(1);

impl ConnectionPool {
    /// The member of the family that has this name, with proof. `None` if it has none, or the tenant has no such family.
    /// A silent subnet that might have it is an error, and so are a proof that stays stale and [two cells](Error::TwoCells).
    ///
    /// Like any read, it is of a height that is at least the newest that the client has seen of the name's subnet. To find a cell
    /// that was created a moment ago, first let the client [see](Client::see) the height that its creator was told.
    pub async fn named(
        &self,
        client: &Client,
        tenant: TenantId,
        family: &str,
        name: &str,
    ) -> Result<Option<CellId>, Error> {
        let member = &Member { family: family.into(), name: name.into() };
        let ask = |subnet| self.look_up(client, subnet, tenant, member);
        let mut search = Search::default();
        let ask_known = async |subnet| (subnet, ask(subnet).await);
        let mut failures =
            search.hear(FuturesUnordered::from_iter(self.network().subnet_ids().map(ask_known))).await;
        if !search.is_settled() {
            if let Some(subnet) = failures.keys().find(|it| search.needs(**it)).copied() {
                return Err(failures.remove(&subnet).expect("that is one of its keys"));
            }
            // The member may be on a subnet that this pool, or a restored subnet, has not heard of.
            failures = search.hear(self.on_every_subnet(ask)).await;
        }
        match Vec::from_iter(search.cells())[..] {
            [first, second, ..] => Err(Error::TwoCells([first, second])),
            _ if !search.is_settled()
                && let Some((_, error)) = failures.pop_first() =>
            {
                Err(error)
            }
            ref found => Ok(found.first().copied()),
        }
    }

    async fn look_up(
        &self,
        client: &Client,
        subnet: SubnetId,
        tenant: TenantId,
        member: &Member,
    ) -> Result<Lookup, Error> {
        let (family, closed) =
            (Family::key(tenant, &member.family), Part::Family(tenant, member.family.clone()));
        let ranges =
            [family, member.key(tenant), keys::suspected_restore(), closed.key()].map(KeyRange::only);
        let reading = self.read_fresh(|pool| pool.read(Some(client), subnet, ranges.to_vec())).await?;
        let row = |page: usize| reading.pages[page].entries.first().map(|(_, row)| row);
        let family: Option<Family> = row(0).map(|row| decode(row)).transpose()?;
        let cell = row(1).map(|row| decode(row)).transpose()?.map(|number| CellId { subnet, tenant, number });
        let homes = family.iter().flat_map(|it| it.homes_of(&member.name)).collect();
        let closed = row(3).map(|row| decode(row)).transpose()?;
        Ok(Lookup { homes, cell, may_lack_lists: row(2).is_some() || closed.is_some(), closed })
    }
}

/// What one subnet shows of a member's name. It has no `homes` if it does not have the family.
struct Lookup {
    homes: Vec<SubnetId>,
    cell: Option<CellId>,
    may_lack_lists: bool,
    closed: Option<Difference>,
}

/// What the subnets have shown.
#[derive(Default)]
struct Search(BTreeMap<SubnetId, Lookup>);

impl Search {
    /// Rule `family.two-cells`. Returns the errors.
    async fn hear(
        &mut self,
        answers: impl Stream<Item = (SubnetId, Result<Lookup, Error>)>,
    ) -> BTreeMap<SubnetId, Error> {
        let (mut answers, mut failures, mut settled_at) = (pin!(answers), BTreeMap::new(), None);
        loop {
            settled_at = self.is_settled().then(|| settled_at.unwrap_or_else(Instant::now));
            let next = match settled_at {
                Some(at) => timeout_at(at + SILENCE_MAX, answers.next()).await.ok().flatten(),
                None => answers.next().await,
            };
            match next {
                Some((subnet, Ok(lookup))) => _ = self.0.insert(subnet, lookup),
                Some((subnet, Err(error))) => _ = failures.insert(subnet, error),
                None => return failures,
            }
        }
    }

    fn cells(&self) -> BTreeSet<CellId> {
        self.0.values().filter_map(|it| it.cell).collect()
    }

    /// Whether the other subnets can be done without.
    fn is_settled(&self) -> bool {
        match self.cells().len() {
            2.. => true,
            _ if self.0.values().any(|it| it.closed == Some(Difference::Names)) => false,
            1 => true,
            0 => self.is_absent(),
        }
    }

    fn needs(&self, subnet: SubnetId) -> bool {
        self.0.is_empty() || self.0.values().any(|it| it.homes.contains(&subnet))
    }

    /// Rule `family.one-home`. Whether the path that a request would take has been followed to its end.
    fn is_absent(&self) -> bool {
        let first = self.0.iter().find(|(subnet, it)| it.homes.first() == Some(subnet));
        let mut home = first.map(|(_, it)| it);
        for list in 1.. {
            let Some(Lookup { homes, may_lack_lists, .. }) = home else { break };
            let Some(next) = homes.get(list) else { return !homes.is_empty() && !may_lack_lists };
            home = self.0.get(next);
        }
        false
    }
}
