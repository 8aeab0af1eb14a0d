//! Reads of a tenant's [catalog](tess_protocol::catalog): its cells, modules and families.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tess_crypto::Hash;
use tess_protocol::catalog::{
    self, CellEntry, CellName, FIRST_MEMBER_NUMBER, Family, Member, ModuleEntry, NameDigest,
};
use tess_protocol::import::{Import, Lineage, LineageRow};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, TenantId, decode};
use tokio::time::{Instant, sleep};

use crate::{Error, Manager};

/// A list of several pages may be of several heights. It has all that was there throughout, and nothing that never was.
/// Longer than a restarted subnet waits for its peers (rule `restore.witnessed`).
const SUSPICION_WAIT: Duration = Duration::from_secs(15);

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

    pub(crate) async fn families_of_tenants(
        &self,
    ) -> Result<BTreeMap<TenantId, BTreeMap<String, Family>>, Error> {
        let mut families = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (key, row) in self.entries(KeyRange::under(Family::all())).await? {
            if let Some((tenant, name)) = Family::parse_key(&key) {
                families.entry(tenant).or_default().insert(name.into(), decode(&row)?);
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
        Ok(self.row(Lineage::key(self.cell(0).tenant).into()).await?.and_then(|row: LineageRow| row.lineage))
    }

    /// The member of that name, if it is on this subnet.
    pub async fn member(&self, family: &str, name: &str) -> Result<Option<CellId>, Error> {
        let key = Member { family: family.into(), name: name.into() }.key(self.cell(0).tenant);
        Ok(self.row(key).await?.map(|number| self.cell(number)))
    }

    /// The family's members on this subnet, by name.
    pub async fn members(&self, family: &str) -> Result<BTreeMap<String, CellId>, Error> {
        let rows = self.rows(Member::prefix(self.cell(0).tenant, family)).await?;
        Ok(rows
            .into_iter()
            .map(|(name, number)| (String::from_utf8_lossy(&name).into(), self.cell(number)))
            .collect())
    }

    /// Rule `delete.names`. The names whose cells have been deleted on this subnet.
    pub async fn deleted_names(&self) -> Result<BTreeSet<NameDigest>, Error> {
        let rows = self.rows::<u32>(catalog::deleted_names(self.cell(0).tenant)).await?;
        rows.into_iter().map(|(name, _)| Ok(decode(&name)?)).collect()
    }

    pub async fn has_members(&self, family: &str) -> Result<bool, Error> {
        let members = KeyRange::under(Member::prefix(self.cell(0).tenant, family));
        Ok(!self.page(members).await?.entries.is_empty())
    }

    /// The number after the highest that the owner has chosen on this subnet, for a cell that is living or deleted. If that would
    /// be a member's, it is the lowest free one. A restored subnet needs [`Self::number_of_name`] instead.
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

    /// Rule `delete.names`. The `nth` of the next cell with that name.
    pub async fn next_nth(&self, name: &CellName) -> Result<u32, Error> {
        let last = self.row(catalog::deleted_name(self.cell(0).tenant, &name.digest())).await?;
        Ok(last.unwrap_or(0u32).saturating_add(1))
    }

    /// Rule `restore.numbers`. The first free number of that name's `nth` cell, which [`Self::create`] takes on any subnet.
    pub async fn number_of_name(&self, name: &CellName, nth: u32) -> Result<Option<u32>, Error> {
        for number in name.numbers(nth) {
            if self.is_free(number).await? {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Whether no cell on this chain, living or deleted, has had the number.
    pub async fn is_free(&self, number: u32) -> Result<bool, Error> {
        let counted = self.row(catalog::next_member_number(self.cell(0).tenant)).await?;
        Ok(!(FIRST_MEMBER_NUMBER..counted.unwrap_or(0)).contains(&number)
            && self.entry(number).await?.is_none()
            && self.get(catalog::retired_number(self.cell(number))).await?.is_none())
    }

    /// Rule `restore.numbers`. A suspicion counts, unless it soon ends by itself, as after a restart.
    pub async fn has_been_restored(&self) -> Result<bool, Error> {
        let deadline = Instant::now() + SUSPICION_WAIT;
        while let Some(is_certain) = self.row::<bool>(keys::suspected_restore()).await? {
            if is_certain || Instant::now() >= deadline {
                return Ok(true);
            }
            sleep(Duration::from_millis(100)).await;
        }
        let [cleared, reported] = keys::past_restores();
        Ok(self.get(cleared).await?.is_some() || self.get(reported).await?.is_some())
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
