//! `tess family`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tess_client::{Error, Manager};
use tess_crypto::Hash;
use tess_governance::delegate;
use tess_interface::Interface;
use tess_protocol::catalog::{CellName, FAMILY_LISTS_MAX, Family};
use tess_protocol::manager::SetFamily;
use tess_protocol::restore::Part;
use tess_protocol::{CellId, SubnetId};
use tess_release::Release;
use tess_session::text::joined;
use tess_session::{NOT_ADMITTED, on_each};

use crate::commands::{build, deploy};
use crate::output::Exit;
use crate::session::Session;
use crate::{Globals, upgrade_path};

#[derive(clap::Args)]
#[group(id = "family")]
pub(crate) struct Args {
    /// The members' crate, or a WebAssembly module
    pub(crate) source: PathBuf,
    /// The family's name [default: the name of the crate's folder or the module's file]
    #[arg(long)]
    name: Option<String>,
    /// Where new names go. Earlier ones stay where they are [default: as before, or every subnet that has the tenant]
    #[arg(long, value_delimiter = ',', value_name = "N,N")]
    subnets: Vec<u16>,
    /// A cell that may create and delete members, by name or id. Repeat it to name them all [default: as before]
    #[arg(long, value_name = "CELL")]
    creator: Vec<String>,
    /// Let no cell create or delete members
    #[arg(long, conflicts_with = "creator")]
    no_creators: bool,
}

/// What the arguments ask for.
pub(crate) struct Plan {
    pub(crate) release: Release,
    pub(crate) name: String,
    pub(crate) family: Family,
    /// All that have the tenant. Each gets a copy, so that its cells and its clients can find the members.
    admitted: Vec<SubnetId>,
    /// Those in its lists whose own copies do not yet say so.
    new_homes: Vec<SubnetId>,
    old_module: Option<Hash>,
    copies: Vec<(SubnetId, Option<Family>)>,
}

/// The family as each subnet that has the tenant has it. All must answer, since a silent one may have another list.
pub(crate) async fn copies(session: &Session, name: &str) -> Result<Vec<(SubnetId, Option<Family>)>> {
    session.leave_out_given_up().await;
    let read = async |subnet| {
        session.catch_up(subnet).await.with_context(|| format!("on subnet {subnet}"))?;
        let manager = session.manager(subnet);
        anyhow::Ok(manager.tenant().await?.and(Some((subnet, manager.family(name).await?))))
    };
    Ok(try_join_all(session.subnets().await?.into_iter().map(read)).await?.into_iter().flatten().collect())
}

/// Repeats a change on any subnet that has got the tenant since it was made on those that were `admitted`. An admission that was
/// under way may have copied the tenant from before.
pub(crate) async fn on_late_subnets(
    session: &Session,
    admitted: &[SubnetId],
    change: impl AsyncFn(SubnetId) -> Result<()>,
) -> Vec<anyhow::Error> {
    let others = Vec::from_iter(
        session
            .pool
            .network()
            .subnet_ids()
            .filter(|it| !admitted.contains(it) && !session.left_out().contains(it)),
    );
    on_arrivals(session, admitted, others, change).await
}

/// The same, for only these `others`.
pub(crate) async fn on_arrivals(
    session: &Session,
    admitted: &[SubnetId],
    others: Vec<SubnetId>,
    change: impl AsyncFn(SubnetId) -> Result<()>,
) -> Vec<anyhow::Error> {
    let change_if_admitted = async |subnet| {
        if session.has_arrived(&session.client, session.tenant, subnet, admitted).await? {
            session.manager(subnet).guard_reads_beside_upgrades().await?;
            change(subnet).await?;
        }
        Ok(())
    };
    on_each(others, change_if_admitted).await
}

/// `FAMILY/NAME` stands for a member before any other cell, and strangers may choose members' names.
async fn check_no_cell_is_hidden(manager: &Manager, family: &str) -> Result<()> {
    for (cell, entry) in manager.cells().await? {
        let CellName::Plain(name) = entry.name else { continue };
        ensure!(
            !name.starts_with(&format!("{family}/")),
            "nothing was changed: a member could take the name of cell {cell}, `{name}`. Give the family another --name"
        );
    }
    Ok(())
}

impl Args {
    pub(crate) async fn plan(&self, session: &Session) -> Result<Plan> {
        let name = self.name.clone().map_or_else(|| build::name_of(&self.source), Ok)?;
        let mut release = build::release(&self.source, *session.output)?;
        Interface::of(&release.wasm).with_context(|| format!("cannot deploy {}", self.source.display()))?;
        let (copies, tenant) = (copies(session, &name).await?, session.tenant);
        let admitted = Vec::from_iter(copies.iter().map(|(subnet, _)| *subnet));
        ensure!(!admitted.is_empty(), "no subnet has a tenant {tenant}. {NOT_ADMITTED}");
        let is_closed = async |(subnet, _): &(SubnetId, _)| {
            anyhow::Ok(session.manager(*subnet).closed(&Part::Family(tenant, name.clone())).await?.is_some())
        };
        let closed = try_join_all(copies.iter().map(is_closed)).await?;
        // Rule `restore.closed`. A copy from a backup may have other lists, and creators that have been removed since.
        let has_open = copies.iter().zip(&closed).any(|((_, copy), is_closed)| copy.is_some() && !is_closed);
        let present = || {
            let trusted = copies.iter().zip(&closed).filter(|(_, is_closed)| !has_open || !**is_closed);
            trusted.filter_map(|((_, copy), _)| copy.as_ref())
        };
        // An interrupted run, or a restore, leaves some subnets without the latest lists.
        let old = present().reduce(|best, it| if it.earlier.len() > best.earlier.len() { it } else { best });
        for (subnet, _) in copies.iter().filter(|_| old.is_none()) {
            deploy::check_new_name(&name)?;
            check_no_cell_is_hidden(&session.manager(*subnet), &name).await?;
        }

        let named = Vec::from_iter(BTreeSet::from_iter(self.subnets.iter().copied().map(SubnetId)));
        let mut family = old.cloned().unwrap_or_default();
        ensure!(
            present().all(|it| family.continues(it)),
            "nothing was changed: the subnets disagree about where family `{name}` lives. `tess families` shows each one's copy"
        );
        if !named.is_empty() || old.is_none() {
            family.place_on(if named.is_empty() { admitted.clone() } else { named });
        }
        ensure!(
            family.earlier.len() < FAMILY_LISTS_MAX,
            "nothing was changed: family `{name}` has had the {FAMILY_LISTS_MAX} lists of subnets that a family may have"
        );
        for subnet in family.lists().flatten() {
            let is_gone = session.left_out().contains(subnet) && old.is_some_and(|it| it.lives_on(*subnet));
            ensure!(
                admitted.contains(subnet) || is_gone,
                "subnet {subnet} has no tenant {tenant}. {NOT_ADMITTED}"
            );
        }
        let creators = match old {
            _ if self.no_creators || !self.creator.is_empty() => {
                try_join_all(self.creator.iter().map(|cell| session.cell(cell))).await?
            }
            Some(old) if has_open => old.creators.clone(),
            _ => anyhow::bail!("name the cells that may create its members, each with --creator"),
        };
        upgrade_path::consult_deployed(session, &mut release).await?;
        let family = Family { module: release.module, creators, ..family };
        let is_new_home = |(subnet, copy): &&(SubnetId, Option<Family>)| {
            old.is_some() && family.lives_on(*subnet) && !copy.as_ref().is_some_and(|it| it.lives_on(*subnet))
        };
        let new_homes = copies.iter().filter(is_new_home).map(|(subnet, _)| *subnet).collect();
        let old_module = old.map(|old| old.module);
        Ok(Plan { release, name, family, old_module, admitted, new_homes, copies })
    }
}

/// No list can be taken back, so two runs must not give different ones to different subnets. This fixes the nonce of the next call to
/// `leader`, and then uses up a nonce on every other subnet, and reads its copy again. So of two runs with the tenant's key, at least
/// one finds the other's list, or has its first change rejected.
async fn exclude_other_runs(
    session: &Session,
    leader: SubnetId,
    name: &str,
    copies: &[(SubnetId, Option<Family>)],
) -> Result<()> {
    // The two kinds of guard are different calls. Two runs that signed the same call would share its nonce.
    session.manager(leader).guard_reads().await?;
    let lists = |copy: &Option<Family>| Vec::from_iter(copy.iter().flat_map(Family::lists).cloned());
    let check = async |(subnet, copy): &(SubnetId, _)| {
        let manager = session.owners_manager(*subnet).await?;
        if *subnet != leader {
            manager.guard_reads_beside_upgrades().await?;
        }
        ensure!(
            lists(&manager.family(name).await?) == lists(copy),
            "nothing was changed, since another command has changed family `{name}` meanwhile. See `tess families`, and run this again"
        );
        Ok(())
    };
    try_join_all(copies.iter().map(check)).await.map(drop)
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    delegate::check_is_not_retired(&session, session.tenant, session.client.public()).await?;
    let Plan { release, name, family, admitted, new_homes, old_module, copies } = args.plan(&session).await?;
    let set = SetFamily { name: name.clone(), family: Some(family.clone()) };
    // A subnet that is new to the family must be ready before any other passes requests on to it.
    let first = admitted[0];
    let adds_a_list = copies.iter().flat_map(|(_, copy)| copy).any(|copy| !copy.continues(&family));
    let leader = Some(*new_homes.first().unwrap_or(&first)).filter(|_| adds_a_list);
    let has_led = std::cell::Cell::new(false);
    let set_on = async |subnet| {
        let manager = session.owners_manager(subnet).await?;
        if family.lives_on(subnet) {
            manager.deploy(&release.wasm).await?;
        }
        if leader == Some(subnet) && !has_led.replace(true) {
            exclude_other_runs(&session, subnet, &name, &copies).await?;
        }
        Ok(manager.set_family(&set).await.map(drop)?)
    };
    let begin = async {
        for subnet in new_homes.iter().chain([&first]) {
            set_on(*subnet).await?;
        }
        Ok(())
    };
    deploy::releasing(&release, *session.output, begin).await.inspect_err(|error| {
        if matches!(error.downcast_ref(), Some(Error::Unknown { .. })) {
            session.output.remark("Another command may be using this key. See `tess families`. It is safe to run this one again.");
        }
    })?;
    let mut errors =
        on_each(admitted[1..].iter().copied().filter(|it| !new_homes.contains(it)), set_on).await;
    errors.extend(on_late_subnets(&session, &admitted, set_on).await);
    if !errors.is_empty() {
        session.output.remark("Only some subnets have the change. Run the same command again for the rest.");
        return Ok(session.output.errors(errors));
    }
    let Family { subnets, module, creators, earlier } = family;
    let creators = Vec::from_iter(creators.iter().map(CellId::to_string));
    let who = if creators.is_empty() { "no cell".into() } else { joined(&creators) };
    let place = match earlier.is_empty() {
        true => format!("lives on subnets {}", joined(&subnets)),
        false => {
            format!("puts new names on subnets {}, and keeps earlier ones where they are", joined(&subnets))
        }
    };
    let text = format!("Family {name} {place}, and {who} may create its members.");
    let json = json!({ "family": name, "module": module, "subnets": subnets, "creators": creators, "earlier": earlier });
    session.output.result(json, text);
    if old_module.is_some_and(|old| old != module) {
        let source = args.source.display();
        session.output.remark(format!(
            "Its members keep their module. Upgrade them with `tess deploy {source} --name {name}/NAME --all`."
        ));
    }
    Ok(Exit::Done)
}
