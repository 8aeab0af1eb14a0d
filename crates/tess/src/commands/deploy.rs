use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tess_client::Manager;
use tess_crypto::Hash;
use tess_interface::{Interface, Plan, Schema};
use tess_protocol::manager::{Create, Upgrade, UpgradeFrom};
use tess_protocol::{CellId, SubnetId, TenantId};

use crate::Globals;
use crate::commands::{build, migration};
use crate::conversions_lock::Conversions;
use crate::output::{Exit, count};
use crate::session::Session;
use crate::values;

#[derive(clap::Args)]
#[group(id = "deploy")]
pub(crate) struct Args {
    /// A cell's crate, or a WebAssembly module
    #[arg(default_value = ".")]
    pub(crate) source: PathBuf,
    /// The cell's name, or the id of one to upgrade [default: the name of the crate's folder or the module's file]
    #[arg(long)]
    pub(crate) name: Option<String>,
    /// Where a new cell is to live [default: 0]
    #[arg(long)]
    pub(crate) subnet: Option<u16>,
    /// The arguments of the module's `init`, as for `tess call`
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    pub(crate) init: Vec<String>,
    /// The arguments of the `#[upgrade]` handler that is to run
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    pub(crate) upgrade: Vec<String>,
    /// Upgrade all of the tenant's cells, on every subnet, that run the same module as the named one
    #[arg(long)]
    pub(crate) all: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    deploy(&args, globals).await.map(|()| Exit::Done)
}

pub(crate) async fn deploy(args: &Args, globals: &Globals) -> Result<()> {
    let session = Session::open(globals).await?;
    let name = args.name.clone().map_or_else(|| build::name_of(&args.source), Ok)?;
    let (module, conversions) = build::module(&args.source, *session.output)?;
    Interface::of(&module).with_context(|| format!("cannot deploy {}", args.source.display()))?;

    let turn = session.home.take_turn(session.client.public())?;
    let deployment = Deployment { session: &session, name: &name, conversions, module: &module, turn };
    match existing_cell(&session, &name, args).await? {
        Some(cell) => deployment.upgrade(cell, &args.upgrade, args.all).await,
        None => {
            ensure!(!args.all, "there is no cell named `{name}`, so --all has nothing to go by");
            let init = init_args(&module, &args.init)?;
            deployment.create(SubnetId(args.subnet.unwrap_or(0)), init).await
        }
    }
}

pub(crate) async fn existing_cell(session: &Session, name: &str, args: &Args) -> Result<Option<CellId>> {
    let existing = if name.parse::<CellId>().is_ok() {
        Some(session.cell(name).await?)
    } else {
        session.find(name).await?
    };
    if let (None, Some((family, _))) = (existing, name.split_once('/')) {
        ensure!(
            super::family::copies(session, family).await?.iter().all(|(_, copy)| copy.is_none()),
            "family `{family}` has no member `{name}`, and only its creators can make one"
        );
    }
    if let Some(cell) = existing {
        ensure!(
            args.subnet.is_none_or(|subnet| SubnetId(subnet) == cell.subnet),
            "`{name}` is cell {cell}, on subnet {}, and a cell cannot move, so nothing was changed. \
                 Leave --subnet out to upgrade it, or give a new cell another --name",
            cell.subnet
        );
    }
    Ok(existing)
}

pub(crate) fn init_args(module: &[u8], words: &[String]) -> Result<Vec<u8>> {
    let args = values::handler_args(Interface::of(module)?.init(), words)?;
    values::refuse_repeats(Interface::named_by(module)?.init(), &args)?;
    Ok(args)
}

pub(crate) fn upgrade_args(module: &[u8], plan: &Plan, words: &[String]) -> Result<Vec<u8>> {
    let (handler, named) = (plan.handlers_with_arguments().next(), Interface::named_by(module)?);
    let args = values::handler_args(handler, words)?;
    values::refuse_repeats(handler.and_then(|it| named.upgrade(&it.name)), &args)?;
    Ok(args)
}

struct Deployment<'a> {
    session: &'a Session,
    name: &'a str,
    conversions: Conversions,
    module: &'a [u8],
    /// The lock on the key. It is given up during a migration, so that other commands can sign meanwhile.
    turn: File,
}

impl Deployment<'_> {
    async fn create(&self, subnet: SubnetId, args: Vec<u8>) -> Result<()> {
        let (manager, tenant) = (self.session.owners_manager(subnet).await?, self.session.tenant);
        let module = manager.deploy(self.module).await?;
        // This manager checks the name on its own subnet only. Of two runs that create it on two subnets at once, one either
        // finds the other's cell here, or uses up the nonce that the other has fixed for its `create` by the call above.
        let check_name = async |other| {
            let namesake = self.caught_up_manager(other, tenant, subnet).await?.find(self.name).await?;
            ensure!(
                namesake.is_none(),
                "subnet {other} has a cell named `{}` after all; run this again",
                self.name
            );
            Ok(())
        };
        let others = self.session.subnets().await?.into_iter().filter(|other| *other != subnet);
        try_join_all(others.map(check_name)).await?;
        let create =
            Create { number: free_number(&manager).await?, name: Some(self.name.into()), module, args };
        let cell = manager.create(&create).await?;
        self.session.home.note_cell(tenant, self.name, Some(cell));
        self.report("created", cell, module, 1, &[], format!("Created {}, cell {cell}.", self.name))
    }

    /// The tenant's manager on `subnet`, whose reads show all that this key did there before its last call on the subnet `called`.
    async fn caught_up_manager(
        &self,
        subnet: SubnetId,
        tenant: TenantId,
        called: SubnetId,
    ) -> Result<Manager> {
        let Session { pool, client, .. } = self.session;
        let manager = pool.manager(client, subnet, tenant);
        self.session.catch_up_with(subnet, called).await?;
        if subnet != called && manager.tenant().await?.is_some_and(|it| it.owner == client.public()) {
            manager.guard_reads().await.with_context(|| format!("on subnet {subnet}"))?;
        }
        Ok(manager)
    }

    async fn upgrade(&self, cell: CellId, words: &[String], all: bool) -> Result<()> {
        let manager = self.session.owners_manager_of(cell.subnet, cell.tenant).await?;
        manager.guard_reads().await?;
        if manager.migration(cell.number).await?.is_some() {
            self.turn.unlock()?;
            migration::wait_for_earlier(&manager, cell.number, Hash::of(self.module), *self.session.output)
                .await?;
            self.turn.lock()?;
            manager.guard_reads().await?;
        }
        let (old, module) = (self.session.module_of(cell).await?, Hash::of(self.module));
        if old == module {
            let hint = if all { " For --all, use --name to pick a cell that runs the old one." } else { "" };
            let text = format!("{} runs this module already.{hint}", self.name);
            return self.report("unchanged", cell, module, 0, &[], text);
        }
        // The replicas decide. This plan only spares them a module that no cell could take, and says which handler has arguments.
        let old_wasm = manager.module(&old).await?.context("the cell's module is missing")?;
        let (before, after) = (Schema::of(&old_wasm), Schema::of(self.module));
        let plan = Plan::new(&before, &old.to_string(), &after)
            .map_err(|why| anyhow!("nothing was changed: cell {cell} cannot take the new module: {why}"))?;
        let args = upgrade_args(self.module, &plan, words)?;
        let upgrade = |number| UpgradeFrom {
            from: old,
            reserved: [0; 2],
            upgrade: Upgrade { number, module, args: args.clone() },
        };

        let others_by_subnet = if all { self.others_that_run(old, cell).await? } else { Vec::new() };
        manager.deploy(self.module).await?;
        // What a cell can take depends on what it holds, so every cell is checked before any is changed.
        if !others_by_subnet.is_empty() {
            manager.check_upgrades([upgrade(cell.number)]).await?;
        }
        for (manager, others) in &others_by_subnet {
            manager.deploy(self.module).await?;
            manager.check_upgrades(others.iter().map(|other| upgrade(other.number))).await?;
        }
        const PARTLY: &str = "only some cells were upgraded; run the same command again for the rest";
        let mut upgraded = 1;
        for (manager, others) in others_by_subnet {
            manager
                .upgrade_all(others.iter().map(|other| upgrade(other.number)), |_| upgraded += 1)
                .await
                .context(PARTLY)?;
        }
        // Last, so that after a failure the same command still finds the old module's cells by this one.
        let last = upgrade(cell.number);
        let release = async {
            migration::wait_for_start(&manager, cell.number).await;
            _ = self.turn.unlock();
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = migration::showing_progress(&manager, cell.number, *self.session.output, manager.upgrade(&last)) => outcome,
            never = release => never,
        };
        match outcome {
            Err(error) if upgraded > 1 => return Err(error).context(PARTLY),
            outcome => outcome?,
        };
        let others = if all { format!(", and {}", count(upgraded - 1, "other")) } else { String::new() };
        let conversions =
            Vec::from_iter(plan.conversions.iter().map(|it| format!("`{}`", it.name))).join(", ");
        let converted = if conversions.is_empty() { String::new() } else { format!(" Ran {conversions}.") };
        let text = format!("Upgraded {}, cell {cell}{others}.{converted}", self.name);
        let warnings = changed_methods(&before, &after);
        warnings.iter().for_each(|warning| self.session.output.remark(format!("warning: {warning}")));
        self.report("upgraded", cell, module, upgraded, &warnings, text)
    }

    /// The tenant's other cells that run this module, by their managers.
    async fn others_that_run(&self, module: Hash, cell: CellId) -> Result<Vec<(Manager, Vec<CellId>)>> {
        let mut by_subnet = Vec::new();
        for subnet in self.session.subnets().await? {
            let manager = self.caught_up_manager(subnet, cell.tenant, cell.subnet).await?;
            for (number, _) in manager.migrations().await? {
                if manager.summary(number).await?.is_some_and(|it| it.module == module) {
                    migration::wait_for_earlier(
                        &manager,
                        number,
                        Hash::of(self.module),
                        *self.session.output,
                    )
                    .await?;
                }
            }
            let mut others = manager.cells().await?;
            others.retain(|(other, entry)| entry.module == module && *other != cell);
            if !others.is_empty() {
                by_subnet.push((manager, others.into_iter().map(|(other, _)| other).collect()));
            }
        }
        Ok(by_subnet)
    }

    fn report(
        &self,
        action: &str,
        cell: CellId,
        module: Hash,
        cells: usize,
        warnings: &[String],
        text: String,
    ) -> Result<()> {
        let json = json!({ "action": action, "name": self.name, "cell": cell.to_string(), "module": module, "cells": cells, "warnings": warnings });
        // Only now, so that a conversion which the replicas have refused is still a draft.
        if let Err(error) = self.conversions.record() {
            self.session.output.remark(format!("warning: {error:#}"));
        }
        self.session.output.result(json, text);
        Ok(())
    }
}

/// No call to such a method is misread, but its callers fail until they have the new types too.
fn changed_methods(old: &Schema, new: &Schema) -> Vec<String> {
    let warning = |(name, old)| {
        let new = new.method(name)?;
        let calls = match new.only_drops_variants_of(old) {
            true => "use a dropped variant",
            false => "name the old types, or none,",
        };
        Some(format!("{}. Calls that {calls} now fail", new.change_from(old, name)?))
    };
    old.methods().filter_map(warning).collect()
}

pub(crate) async fn free_number(manager: &Manager) -> Result<u32> {
    manager.free_number().await?.context("the tenant has used every number on this subnet")
}
