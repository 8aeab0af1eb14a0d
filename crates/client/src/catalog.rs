//! Reads of a tenant's [catalog](tess_protocol::catalog): its cells, modules and families, and the cell that has a name.

use std::collections::BTreeMap;
use std::pin::pin;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tess_crypto::Hash;
use tess_protocol::catalog::{self, CellEntry, FIRST_MEMBER_NUMBER, Family, Member, ModuleEntry};
use tess_protocol::import::{Import, Lineage};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, SubnetId, TenantId, decode};

use crate::{Client, ConnectionPool, Error, Manager};

/// One subnet's copies of all families, by tenant and name.
pub type AllFamilies = BTreeMap<(TenantId, String), Family>;

/// A list of several pages may be of several heights. It has all that was there throughout, and nothing that never was.
impl Manager {
    /// All of the tenant's cells, named or not, in the order of their numbers.
    pub async fn cells(&self) -> Result<Vec<(CellId, CellEntry)>, Error> {
        let rows = self.rows(CellEntry::prefix(self.cell(0).tenant)).await?;
        Ok(rows.into_iter().map(|(key, entry)| (self.cell(catalog::number_in(&key)), entry)).collect())
    }

    /// `None` if the tenant has no cell with this number, or has deleted it.
    pub async fn entry(&self, number: u32) -> Result<Option<CellEntry>, Error> {
        self.row(CellEntry::key(self.cell(number))).await
    }

    pub async fn modules(&self) -> Result<Vec<(Hash, ModuleEntry)>, Error> {
        let rows = self.rows(ModuleEntry::prefix(self.cell(0).tenant)).await?;
        rows.into_iter().map(|(key, entry)| Ok((decode(&key)?, entry))).collect()
    }

    pub async fn families(&self) -> Result<Vec<(String, Family)>, Error> {
        let rows = self.rows(Family::key(self.cell(0).tenant, "")).await?;
        Ok(rows.into_iter().map(|(name, family)| (String::from_utf8_lossy(&name).into(), family)).collect())
    }

    pub async fn families_of_tenants(&self) -> Result<AllFamilies, Error> {
        let mut families = AllFamilies::new();
        for (key, row) in self.entries(KeyRange::under(Family::all())).await? {
            if let Some((tenant, name)) = Family::parse_key(&key) {
                families.insert((tenant, name.into()), decode(&row)?);
            }
        }
        Ok(families)
    }

    pub async fn family(&self, name: &str) -> Result<Option<Family>, Error> {
        self.row(Family::key(self.cell(0).tenant, name)).await
    }

    /// `None` if the tenant has had no import here.
    pub async fn import(&self) -> Result<Option<Import>, Error> {
        self.row(Import::key(self.cell(0).tenant).into()).await
    }

    /// `None` if no import has recorded one here. It is there before the first cell, and then never changes.
    pub async fn lineage(&self) -> Result<Option<Lineage>, Error> {
        self.row(Lineage::key(self.cell(0).tenant).into()).await
    }

    /// The member of that name, if it is on this subnet.
    pub async fn member(&self, family: &str, name: &str) -> Result<Option<CellId>, Error> {
        let key = Member { family: family.into(), name: name.into() }.key(self.cell(0).tenant);
        Ok(self.row(key).await?.map(|number| self.cell(number)))
    }

    pub async fn has_members(&self, family: &str) -> Result<bool, Error> {
        let members = KeyRange::under(Member::prefix(self.cell(0).tenant, family));
        Ok(!self.page(members).await?.entries.is_empty())
    }

    /// The number after the highest that the owner has chosen on this subnet, for a cell that is living or deleted. If that would
    /// be a member's, it is the lowest free one.
    pub async fn free_number(&self) -> Result<Option<u32>, Error> {
        let mut used = Vec::new();
        for key in [CellEntry::key, catalog::retired_number] {
            let range = KeyRange::new(key(self.cell(0)), key(self.cell(FIRST_MEMBER_NUMBER)));
            used.extend(self.entries(range).await?.iter().map(|(key, _)| catalog::number_in(key)));
        }
        used.sort_unstable();
        let next = Some(used.last().map_or(1, |last| last + 1)).filter(|next| *next < FIRST_MEMBER_NUMBER);
        Ok(next.or_else(|| (1..FIRST_MEMBER_NUMBER).find(|number| used.binary_search(number).is_err())))
    }

    /// Whether the tenant has deleted a cell here, or has created a member before version 17.
    pub async fn has_used_numbers(&self) -> Result<bool, Error> {
        let [first, last] = [0, u32::MAX].map(|number| catalog::retired_number(self.cell(number)));
        Ok(self.row(catalog::next_member_number(self.cell(0).tenant)).await? > Some(FIRST_MEMBER_NUMBER)
            || !self.page(KeyRange::new(first, KeyRange::only(last).end)).await?.entries.is_empty())
    }

    pub(crate) async fn row<T: BorshDeserialize>(&self, key: Vec<u8>) -> Result<Option<T>, Error> {
        Ok(self.get(key).await?.map(|row| decode(&row)).transpose()?)
    }

    /// With the prefix cut from their keys.
    pub(crate) async fn rows<T: BorshDeserialize>(&self, prefix: Vec<u8>) -> Result<Vec<(Bytes, T)>, Error> {
        let entries = self.entries(KeyRange::under(prefix.clone())).await?;
        entries.into_iter().map(|(key, row)| Ok((key.slice(prefix.len()..), decode(&row)?))).collect()
    }

    async fn entries(&self, range: KeyRange) -> Result<Vec<(Bytes, Bytes)>, Error> {
        let (mut entries, mut unread) = (Vec::new(), Some(range));
        while let Some(range) = unread {
            let page = self.page(range).await?;
            entries.extend(page.entries);
            unread = page.rest;
        }
        Ok(entries)
    }
}

impl ConnectionPool {
    /// The member of the family that has this name, with proof. `None` if it has none, or the tenant has no such family.
    /// A silent subnet that might have it is an error, and so is a proof that stays stale.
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
        let (mut search, mut failures) = (Search::default(), BTreeMap::new());
        // Only the name's homes need be up, and only the one that has the member if there is one.
        let ask_known = async |subnet| (subnet, ask(subnet).await);
        let mut answers: FuturesUnordered<_> = self.network().subnet_ids().map(ask_known).collect();
        while let Some((subnet, answer)) = answers.next().await {
            match answer.map(|it| search.take(subnet, it)) {
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                Err(error) => _ = failures.insert(subnet, error),
            }
        }
        let is_needed = |subnet| search.0.is_empty() || search.0.values().any(|it| it.homes.contains(subnet));
        if let Some(subnet) = failures.keys().find(|it| is_needed(*it)).copied() {
            return Err(failures.remove(&subnet).expect("that is one of its keys"));
        }
        // The member may be on a subnet that this pool, or a restored subnet, has not heard of.
        let (mut answers, mut failure) = (pin!(self.on_every_subnet(ask)), None);
        while let Some((subnet, answer)) = answers.next().await {
            match answer.map(|it| search.take(subnet, it)) {
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(None), Err)
    }

    async fn look_up(
        &self,
        client: &Client,
        subnet: SubnetId,
        tenant: TenantId,
        member: &Member,
    ) -> Result<Lookup, Error> {
        let ranges = [Family::key(tenant, &member.family), member.key(tenant), keys::suspected_restore()]
            .map(KeyRange::only);
        let reading = self.read_fresh(|pool| pool.read(Some(client), subnet, ranges.to_vec())).await?;
        let row = |page: usize| reading.pages[page].entries.first().map(|(_, row)| row);
        let family: Option<Family> = row(0).map(|row| decode(row)).transpose()?;
        let cell = row(1).map(|row| decode(row)).transpose()?.map(|number| CellId { subnet, tenant, number });
        let homes = family.iter().flat_map(|it| it.homes_of(&member.name)).collect();
        Ok(Lookup { homes, cell, suspects_restore: row(2).is_some() })
    }
}

/// What one subnet shows of a member's name. It has no `homes` if it does not have the family.
struct Lookup {
    homes: Vec<SubnetId>,
    cell: Option<CellId>,
    suspects_restore: bool,
}

/// What the subnets that lack a name have shown.
#[derive(Default)]
struct Search(BTreeMap<SubnetId, Lookup>);

impl Search {
    /// Returns the answer, once there is one.
    fn take(&mut self, subnet: SubnetId, lookup: Lookup) -> Option<Option<CellId>> {
        if lookup.cell.is_some() {
            return Some(lookup.cell);
        }
        self.0.insert(subnet, lookup);
        self.is_absent().then_some(None)
    }

    /// Rule `family.one-home`. Whether the path that a request would take has been followed to its end.
    fn is_absent(&self) -> bool {
        let first = self.0.iter().find(|(subnet, it)| it.homes.first() == Some(subnet));
        let mut home = first.map(|(_, it)| it);
        for list in 1.. {
            let Some(Lookup { homes, suspects_restore, .. }) = home else { break };
            let Some(next) = homes.get(list) else { return !homes.is_empty() && !suspects_restore };
            home = self.0.get(next);
        }
        false
    }
}
