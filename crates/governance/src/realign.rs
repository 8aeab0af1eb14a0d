//! Joins a restored subnet to its peers again: lines up the streams, learns what can be proven, closes what still differs, and
//! opens the rest.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use tess_client::{Client, Error, Manager, Receipt};
use tess_protocol::catalog::{CellName, Member};
use tess_protocol::directory::Ownership;
use tess_protocol::{Height, SubnetId, TenantId};
use tess_session::Session;

use crate::delegate;
use crate::differences::{Finding, Kind, Tenants, compare, have_same_owners, parts_to_close};

/// One run for one subnet, by the governors' delegate.
pub struct Realignment<'a> {
    pub session: &'a Session,
    pub operator: &'a Client,
    pub subnet: SubnetId,
    /// Rule `slices.origins`.
    pub backup_height: Option<Height>,
    /// The tenants whose differences the operator accepts.
    pub accepted: BTreeSet<TenantId>,
}

/// The subnet is open, but for what these findings keep closed.
pub struct Compared {
    pub findings: Vec<Finding>,
    pub was_suspected: bool,
}

impl Realignment<'_> {
    /// A peer that is down holds up no other's streams, but nothing is opened without it. `on_lined_up` gets each peer that has
    /// dealt with the subnet.
    pub async fn run(&self, on_lined_up: impl Fn(SubnetId, Receipt)) -> Result<Compared, Vec<anyhow::Error>> {
        let Self { session, operator, subnet, backup_height, .. } = *self;
        let newest = session.pool.newest_certificate(subnet).await.map_err(|error| vec![error.into()])?;
        operator.see(subnet, newest.header.height);
        session.leave_out_given_up().await;
        // The lost orders may add a peer, retire a key or call off a recovery.
        let mut errors =
            delegate::on_subnets(session, operator, Some(subnet.0), async |_| Ok(None), |()| {}).await;
        let peers = RefCell::new(BTreeMap::new());
        let consult = async |peer| {
            if peer != subnet {
                if let Some(receipt) = self.manager(subnet).realign(peer, backup_height).await? {
                    on_lined_up(peer, receipt);
                }
                let tenants = self.manager(peer).shared_settings().await?;
                peers.borrow_mut().insert(peer, tenants);
            }
            Ok(())
        };
        errors.extend(session.on_subnets(None, consult).await);
        errors.extend(self.unknown_subnet());
        if !errors.is_empty() {
            return Err(errors);
        }
        self.compare_and_open(&peers.take()).await.map_err(|error| vec![error])
    }

    fn manager(&self, subnet: SubnetId) -> Manager {
        self.session.pool.manager(self.operator, subnet, TenantId::OPERATOR)
    }

    /// No subnet that answers may know of one that was added after the backup, but a later network file has its addresses.
    fn unknown_subnet(&self) -> Option<anyhow::Error> {
        let network = self.session.pool.network();
        let unknown = network
            .other_addresses
            .iter()
            .map(|it| it.node.subnet)
            .find(|it| network.subnet(*it).is_none())?;
        Some(anyhow!(
            "the network file has subnet {unknown}, which no subnet lists. First submit the order that added it"
        ))
    }

    async fn compare_and_open(&self, peers: &BTreeMap<SubnetId, Tenants>) -> Result<Compared> {
        let manager = self.manager(self.subnet);
        let ours = manager.shared_settings().await?;
        for tenant in ours.keys() {
            self.learn_owners(*tenant, &ours, peers).await?;
            self.learn_lists(*tenant, &ours, peers).await?;
        }
        let ours = manager.shared_settings().await?;
        let mut findings = compare(self.subnet, &ours, peers);
        for (tenant, settings) in &ours {
            for family in settings.families.keys() {
                findings.extend(self.compare_members(*tenant, family, &ours, peers).await?);
            }
        }
        for Finding { tenant, peer, kind } in findings.extract_if(.., |it| self.accepted.contains(&it.tenant))
        {
            self.session.remark(format!(
                "Tenant {tenant} stays open, though it differs from subnet {peer} in {}.",
                kind.name()
            ));
        }
        if let Some(governors) =
            findings.iter().find(|it| it.tenant == TenantId::OPERATOR && matches!(it.kind, Kind::Owners(_)))
        {
            return Err(anyhow!("{governors} If they are meant to differ, add --accept 0"));
        }
        let (before, after) = (manager.closed_parts().await?, parts_to_close(&findings));
        for part in BTreeSet::from_iter(before.keys().chain(after.keys())) {
            if before.get(part) != after.get(part) {
                manager.set_closed(part, after.get(part).copied()).await?;
            }
        }
        Ok(Compared { findings, was_suspected: manager.end_restore().await? })
    }

    /// Rule `restore.owners`. A peer that has missed a handover may have followed a retired key, so all that are ahead must agree.
    async fn learn_owners(
        &self,
        tenant: TenantId,
        ours: &Tenants,
        peers: &BTreeMap<SubnetId, Tenants>,
    ) -> Result<()> {
        let handovers = ours[&tenant].ownership.handovers;
        let copies = peers.iter().filter_map(|(peer, tenants)| Some((*peer, tenants.get(&tenant)?)));
        let ahead = Vec::from_iter(copies.filter(|(_, it)| it.ownership.handovers > handovers));
        if tenant == TenantId::OPERATOR || !ahead.iter().all(|(_, it)| have_same_owners(it, ahead[0].1)) {
            return Ok(());
        }
        for (peer, _) in ahead {
            match self.manager(self.subnet).learn_owners(peer, tenant, handovers).await {
                // That peer got the tenant after the handover, or took it under an older release.
                Err(Error::ManagerDenied(_)) => continue,
                learnt => learnt?,
            };
            self.session.remark(format!("Tenant {tenant} now has the owners that it has on subnet {peer}."));
            let learnt = self.session.pool.manager(self.operator, self.subnet, tenant).ownership().await?;
            if let Some(Ownership { orders, last_failure: Some(_), .. }) = learnt {
                self.session.remark(format!(
                    "Its lost orders, up to number {orders}, cannot be submitted again. Its owners must propose their tasks anew."
                ));
            }
            break;
        }
        Ok(())
    }

    /// Rule `family.restored`. A copy that cannot take the lists stays as it is, and the comparison then closes it.
    async fn learn_lists(
        &self,
        tenant: TenantId,
        ours: &Tenants,
        peers: &BTreeMap<SubnetId, Tenants>,
    ) -> Result<()> {
        for (name, family) in &ours[&tenant].families {
            let copies =
                peers.iter().filter_map(|(peer, it)| Some((*peer, it.get(&tenant)?.families.get(name)?)));
            let later = copies.filter(|(_, it)| it.continues(family) && !family.continues(it));
            if let Some((peer, _)) = later.max_by_key(|(_, it)| it.earlier.len()) {
                match self.manager(self.subnet).learn_family(peer, tenant, name).await {
                    Ok(_) | Err(Error::ManagerDenied(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(())
    }

    /// Finds the names that have a cell here and another on a peer. One that has been deleted here is passed on to its cell.
    async fn compare_members(
        &self,
        tenant: TenantId,
        family: &str,
        ours: &Tenants,
        peers: &BTreeMap<SubnetId, Tenants>,
    ) -> Result<Vec<Finding>> {
        let (here, copy) = (self.subnet, &ours[&tenant].families[family]);
        let copies =
            peers.iter().filter_map(|(peer, it)| Some((*peer, it.get(&tenant)?.families.get(family)?)));
        // One list gives each name one home.
        let others = copies.filter(|(peer, it)| {
            it.lives_on(*peer) && !(it.earlier.is_empty() && copy.lists().eq(it.lists()))
        });
        let others = Vec::from_iter(others.map(|(peer, _)| peer));
        if others.is_empty() || !copy.lives_on(here) {
            return Ok(Vec::new());
        }
        let manager = |subnet| self.session.pool.manager(self.operator, subnet, tenant);
        let (members, deleted) = (manager(here).members(family).await?, manager(here).deleted_names().await?);
        let mut findings = Vec::new();
        for peer in others {
            for (name, theirs) in
                manager(peer).members(family).await.with_context(|| format!("on subnet {peer}"))?
            {
                let (cell, member) = (members.get(&name), Member { family: family.into(), name });
                let comes_first =
                    copy.homes_of(&member.name).find(|it| [here, peer].contains(it)) == Some(here);
                if let Some(&cell) = cell {
                    findings.push(Finding { tenant, peer, kind: Kind::TwoCells(member, [cell, theirs]) });
                } else if comes_first && deleted.contains(&CellName::Member(member.clone()).digest()) {
                    self.manager(here).learn_member(peer, tenant, &member).await?;
                }
            }
        }
        Ok(findings)
    }
}
