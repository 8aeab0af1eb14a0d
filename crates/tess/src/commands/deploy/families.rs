//! Finds what `--all` must upgrade, and gives the release to those cells' families, so that their next members run it too.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use tess_client::Manager;
use tess_crypto::Hash;
use tess_protocol::CellId;
use tess_protocol::catalog::{CellEntry, CellName, Family};
use tess_release::Release;

use super::side_by_side;
use crate::session::Session;

/// Cells, by their managers.
pub(super) type BySubnet<T> = Vec<(Manager, Vec<T>)>;

/// The cells that go with a named one: those that run its module, and for a member only those of its family.
pub(super) struct Group {
    pub(super) named: CellId,
    pub(super) family: Option<String>,
    pub(super) module: Hash,
}

/// What a [`Group`] holds at one reading.
#[derive(Default)]
pub(super) struct Listing {
    /// All but the named cell.
    pub(super) others: BySubnet<CellId>,
    /// Each subnet's copy of each family that has a cell of the group, or would make one.
    pub(super) families: BySubnet<(String, Family)>,
}

impl Group {
    pub(super) async fn list(&self, session: &Session) -> Result<Listing> {
        let (mut listing, mut names) = (Listing::default(), BTreeSet::from_iter(self.family.clone()));
        let is_within = |family: Option<&String>| self.family.is_none() || family == self.family.as_ref();
        let read = async |subnet| {
            let manager = session.catch_up_with(subnet, self.named.tenant, self.named.subnet).await?;
            Ok((manager.cells().await?, manager.families().await?, manager))
        };
        for (mut cells, families, manager) in
            side_by_side(session.subnets().await?.into_iter().map(read)).await?
        {
            cells.retain(|(cell, it)| {
                *cell != self.named && it.module == self.module && is_within(family_of(it))
            });
            names.extend(cells.iter().filter_map(|(_, it)| family_of(it).cloned()));
            let makers =
                families.iter().filter(|(name, it)| it.module == self.module && is_within(Some(name)));
            names.extend(makers.map(|(name, _)| name.clone()));
            if !cells.is_empty() {
                listing.others.push((manager.clone(), cells.into_iter().map(|(cell, _)| cell).collect()));
            }
            listing.families.push((manager, families));
        }
        listing.families.iter_mut().for_each(|(_, copies)| copies.retain(|(name, _)| names.contains(name)));
        Ok(listing)
    }
}

impl Listing {
    /// A family of a third module may have been left behind, or been given a later one on purpose. Naming a member settles that.
    pub(super) fn require_no_third_module(&self, group: &Group, release: &Release) -> Result<()> {
        let mut copies = self.families.iter().flat_map(|(_, copies)| copies);
        match copies.find(|(_, it)| ![group.module, release.module].contains(&it.module)) {
            Some((name, _)) if group.family.is_none() => bail!(
                "nothing was changed: family `{name}` has members of this cell's module, but makes new ones of another. \
                 Add --keep-family to leave it so, or first give it this module with `tess family --name {name}`"
            ),
            _ => Ok(()),
        }
    }

    pub(super) fn cell_count(&self) -> usize {
        self.others.iter().map(|(_, cells)| cells.len()).sum()
    }

    /// The families that make members of another module than this one, on any subnet.
    pub(super) fn families_without(&self, module: Hash) -> BTreeSet<String> {
        let copies = self.families.iter().flat_map(|(_, copies)| copies);
        copies.filter(|(_, it)| it.module != module).map(|(name, _)| name.clone()).collect()
    }

    /// Only a subnet on which a family lives can refuse its module, so those go first.
    pub(super) async fn give_families(&self, release: &Release) -> Result<()> {
        let copies =
            self.families.iter().flat_map(|(manager, copies)| copies.iter().map(move |it| (manager, it)));
        let (mut homes, mut steps) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (manager, (name, family)) in copies.filter(|(_, (_, family))| family.module != release.module) {
            let subnet = manager.cell(0).subnet;
            homes.extend(family.lives_on(subnet).then_some((subnet, manager)));
            steps.entry((!family.lives_on(subnet), name)).or_default().push(manager);
        }
        side_by_side(homes.values().map(async |it| Ok(it.deploy(&release.wasm).await?))).await?;
        for ((_, name), managers) in steps {
            let give = managers.iter().map(async |it| Ok(it.set_family_module(name, release.module).await?));
            side_by_side(give).await.with_context(|| {
                format!("family `{name}` did not get the module, so no cell was upgraded; --keep-family upgrades only the cells")
            })?;
        }
        Ok(())
    }
}

pub(super) fn family_of(entry: &CellEntry) -> Option<&String> {
    if let CellName::Member(member) = &entry.name { Some(&member.family) } else { None }
}
