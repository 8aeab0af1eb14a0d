//! Reads of a tenant's [catalog](tess_protocol::catalog): its cells, modules and families, and the cell that has a name.

use std::pin::pin;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tess_crypto::Hash;
use tess_protocol::catalog::{self, CellEntry, FIRST_MEMBER_NUMBER, Family, Member, ModuleEntry};
use tess_protocol::import::{Import, Lineage};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, SubnetId, TenantId, decode};

use crate::{Client, ConnectionPool, Error, Manager};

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
        // Every subnet has the family's list, so the first to answer tells which one decides, and no other need be up.
        let mut answers: FuturesUnordered<_> = self.network().subnet_ids().map(ask).collect();
        let (mut is_any_up, mut failure) = (false, None);
        while let Some(answer) = answers.next().await {
            is_any_up |= answer.is_ok();
            match answer {
                Ok(first @ Lookup { home: Some(home), .. }) => {
                    let at_home = if first.subnet == home { first } else { ask(home).await? };
                    if at_home.home == Some(home) {
                        return Ok(at_home.cell);
                    }
                    break;
                }
                Ok(_) => {}
                Err(error) => failure = Some(error),
            }
        }
        if let Some(error) = failure.take().filter(|_| !is_any_up) {
            return Err(error);
        }
        // The family may be only on subnets that this pool has not heard of.
        let mut answers = pin!(self.on_every_subnet(ask));
        while let Some((subnet, answer)) = answers.next().await {
            match answer {
                Ok(Lookup { home, cell, .. }) if home == Some(subnet) => return Ok(cell),
                Ok(_) => {}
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
        let ranges = [Family::key(tenant, &member.family), member.key(tenant)].map(KeyRange::only);
        let reading = self.read_fresh(|pool| pool.read(Some(client), subnet, ranges.to_vec())).await?;
        let row = |page: usize| reading.pages[page].entries.first().map(|(_, row)| row);
        let family: Option<Family> = row(0).map(|row| decode(row)).transpose()?;
        let cell = row(1).map(|row| decode(row)).transpose()?.map(|number| CellId { subnet, tenant, number });
        Ok(Lookup { subnet, home: family.map(|family| family.home_of(&member.name)), cell })
    }
}

/// What one subnet shows of a member's name. It has no `home` if it does not have the family.
#[derive(Clone, Copy)]
struct Lookup {
    subnet: SubnetId,
    home: Option<SubnetId>,
    cell: Option<CellId>,
}
