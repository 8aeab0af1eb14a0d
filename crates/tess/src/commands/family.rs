//! `tess family`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tess_client::Manager;
use tess_crypto::Hash;
use tess_governance::delegate;
use tess_interface::Interface;
use tess_protocol::catalog::{CellName, Family};
use tess_protocol::manager::SetFamily;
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
    /// Where the members live. It can never be changed [default: every subnet that has the tenant]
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
    old_module: Option<Hash>,
}

/// The family as each subnet that has the tenant has it. All must answer, since a silent one may have another list.
pub(crate) async fn copies(session: &Session, name: &str) -> Result<Vec<(SubnetId, Option<Family>)>> {
    let read = async |subnet| {
        session.catch_up(subnet).await.with_context(|| format!("on subnet {subnet}"))?;
        let manager = session.manager(subnet);
        anyhow::Ok(manager.tenant().await?.and(Some((subnet, manager.family(name).await?))))
    };
    Ok(try_join_all(session.subnets().await?.into_iter().map(read)).await?.into_iter().flatten().collect())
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
        let old = copies.iter().find_map(|(_, copy)| copy.as_ref());
        for (subnet, _) in copies.iter().filter(|_| old.is_none()) {
            check_no_cell_is_hidden(&session.manager(*subnet), &name).await?;
        }

        let named = Vec::from_iter(BTreeSet::from_iter(self.subnets.iter().copied().map(SubnetId)));
        let usual = old.map_or(&admitted, |old| &old.subnets);
        let subnets = if named.is_empty() { usual.clone() } else { named };
        for copy in copies.iter().filter_map(|(_, copy)| copy.as_ref()) {
            ensure!(
                copy.subnets == subnets,
                "nothing was changed: family `{name}` lives on subnets {}, and a family cannot move",
                joined(&copy.subnets)
            );
        }
        for subnet in &subnets {
            ensure!(admitted.contains(subnet), "subnet {subnet} has no tenant {tenant}. {NOT_ADMITTED}");
        }
        let creators = match old {
            _ if self.no_creators || !self.creator.is_empty() => {
                try_join_all(self.creator.iter().map(|cell| session.cell(cell))).await?
            }
            Some(old) => old.creators.clone(),
            None => anyhow::bail!("name the cells that may create its members, each with --creator"),
        };
        upgrade_path::consult_deployed(session, &mut release).await?;
        let family = Family { subnets, module: release.module, creators };
        Ok(Plan { release, name, family, old_module: old.map(|old| old.module), admitted })
    }
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    delegate::check_is_not_retired(&session, session.tenant, session.client.public()).await?;
    let Plan { release, name, family, admitted, old_module } = args.plan(&session).await?;
    let set = SetFamily { name: name.clone(), family: Some(family.clone()) };
    let set_on = async |subnet| {
        let manager = session.owners_manager(subnet).await?;
        if family.subnets.contains(&subnet) {
            manager.deploy(&release.wasm).await?;
        }
        Ok(manager.set_family(&set).await.map(drop)?)
    };
    // Every run begins with the same subnet, so of two that race with other lists, one is stopped before it reaches another.
    let first = admitted[0];
    deploy::releasing(&release, *session.output, set_on(first)).await?;
    let mut errors = on_each(admitted[1..].iter().copied(), set_on).await;
    // An admission that was under way may have copied the families from before this change.
    let set_if_admitted = async |subnet| {
        let manager = session.catch_up_with(subnet, session.tenant, first).await?;
        if manager.tenant().await?.is_some() { set_on(subnet).await } else { Ok(()) }
    };
    let others = Vec::from_iter(session.pool.network().subnet_ids().filter(|it| !admitted.contains(it)));
    errors.extend(on_each(others, set_if_admitted).await);
    if !errors.is_empty() {
        session.output.remark("Only some subnets have the change. Run the same command again for the rest.");
        return Ok(session.output.errors(errors));
    }
    let Family { subnets, module, creators } = family;
    let creators = Vec::from_iter(creators.iter().map(CellId::to_string));
    let who = if creators.is_empty() { "no cell".into() } else { joined(&creators) };
    let text =
        format!("Family {name} lives on subnets {}, and {who} may create its members.", joined(&subnets));
    let json = json!({ "family": name, "module": module, "subnets": subnets, "creators": creators });
    session.output.result(json, text);
    if old_module.is_some_and(|old| old != module) {
        let source = args.source.display();
        session.output.remark(format!(
            "Its members keep their module. Upgrade them with `tess deploy {source} --name {name}/NAME --all`."
        ));
    }
    Ok(Exit::Done)
}
