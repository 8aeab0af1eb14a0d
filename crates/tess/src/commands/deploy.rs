use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tess_client::Manager;
use tess_crypto::Hash;
use tess_interface::{Interface, Item};
use tess_protocol::manager::{Create, Upgrade, UpgradeFrom};
use tess_protocol::{CellId, SubnetId, TenantId};

use crate::Globals;
use crate::commands::build;
use crate::output::{Exit, count};
use crate::session::{NOT_ADMITTED, Session};
use crate::values;

/// The name of an `#[upgrade]` handler that is meant to run at every upgrade. Any other name stands for one conversion.
const RECURRING_HANDLER: &str = "on_every_upgrade";

const FORCE: &str = "Nothing was changed. If no such data can exist, use --force";

#[derive(clap::Args)]
#[group(id = "deploy")]
pub(crate) struct Args {
    /// A cell's crate, or a WebAssembly module
    #[arg(default_value = ".")]
    pub(crate) source: PathBuf,
    /// The cell's name, or the id of one to upgrade [default: the name of the crate's folder or the module's file]
    #[arg(long)]
    name: Option<String>,
    /// Where a new cell is to live [default: 0]
    #[arg(long)]
    subnet: Option<u16>,
    /// The arguments of the module's `init`, as for `tess call`
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    init: Vec<String>,
    /// The arguments of the module's `upgrade`
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    upgrade: Vec<String>,
    /// Upgrade all of the tenant's cells, on every subnet, that run the same module as the named one
    #[arg(long)]
    all: bool,
    /// Upgrade even if the new module would misread what the old one has stored, or its timers and calls in flight, or would convert it again
    // This allows an upgrade that the comparison of stored types refuses. It is off because such an upgrade can falsify
    // data in silence. Use it when the bytes are known to mean the same, as after renaming a field, or when the old
    // data does not matter. There is no gain in speed to measure. See journal/bug-16-silent-failures.md.
    #[arg(long)]
    force: bool,
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    deploy(&args, globals, false).await.map(|()| Exit::Done)
}

/// A cell that `is_in_development` has no callers but its author, so its methods may change freely.
pub(crate) async fn deploy(args: &Args, globals: &Globals, is_in_development: bool) -> Result<()> {
    let session = Session::open(globals).await?;
    let name = args.name.clone().map_or_else(|| build::name_of(&args.source), Ok)?;
    let module = build::module(&args.source, *session.output)?;
    let interface =
        Interface::of(&module).with_context(|| format!("cannot deploy {}", args.source.display()))?;

    let _turn = session.home.take_turn(session.client.public())?;
    let existing = if name.parse::<CellId>().is_ok() {
        Some(session.cell(&name).await?)
    } else {
        session.find(&name).await?
    };
    let deployment = Deployment {
        session: &session,
        name: &name,
        module: &module,
        interface: &interface,
        force: args.force,
        is_in_development,
    };
    match existing {
        Some(cell) => {
            ensure!(
                args.subnet.is_none_or(|subnet| SubnetId(subnet) == cell.subnet),
                "`{name}` is cell {cell}, on subnet {}, and a cell cannot move, so nothing was changed. \
                 Leave --subnet out to upgrade it, or give a new cell another --name",
                cell.subnet
            );
            deployment
                .upgrade(cell, values::handler_args(interface.upgrade(), &args.upgrade)?, args.all)
                .await
        }
        None => {
            ensure!(!args.all, "there is no cell named `{name}`, so --all has nothing to go by");
            deployment
                .create(
                    SubnetId(args.subnet.unwrap_or(0)),
                    values::handler_args(interface.init(), &args.init)?,
                )
                .await
        }
    }
}

struct Deployment<'a> {
    session: &'a Session,
    name: &'a str,
    module: &'a [u8],
    interface: &'a Interface,
    force: bool,
    is_in_development: bool,
}

impl Deployment<'_> {
    async fn create(&self, subnet: SubnetId, args: Vec<u8>) -> Result<()> {
        let (manager, tenant) = (self.session.manager(subnet), self.session.tenant);
        if !self.force {
            Descriptions::of(self.module)?.check_namesakes(None)?;
        }
        let admitted = manager.tenant().await?;
        ensure!(admitted.is_some(), "subnet {subnet} has no tenant {tenant}. {NOT_ADMITTED}");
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
        let others = self.session.pool.network().subnet_ids().filter(|other| *other != subnet);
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

    async fn upgrade(&self, cell: CellId, args: Vec<u8>, all: bool) -> Result<()> {
        let Session { pool, client, .. } = self.session;
        let manager = pool.manager(client, cell.subnet, cell.tenant);
        manager.guard_reads().await?;
        let (old, module) = (self.session.module_of(cell).await?, Hash::of(self.module));
        if old == module {
            let hint = if all { " For --all, use --name to pick a cell that runs the old one." } else { "" };
            let text = format!("{} runs this module already.{hint}", self.name);
            return self.report("unchanged", cell, module, 0, &[], text);
        }
        // Nothing is compared if the upgrade is forced.
        let compared = if self.force { None } else { Some(self.describe_both(&manager, old).await?) };
        let mut warnings = compared.as_ref().map_or(Ok(Vec::new()), |it| self.check_types(it))?;
        // Every cell is checked before any is changed.
        let mut by_subnet = Vec::new();
        for subnet in pool.network().subnet_ids().filter(|it| all || *it == cell.subnet) {
            let manager = self.caught_up_manager(subnet, cell.tenant, cell.subnet).await?;
            let mut others = if all { manager.cells().await? } else { Vec::new() };
            others.retain(|(other, summary)| summary.module == old && *other != cell);
            by_subnet.push((manager, Vec::from_iter(others.into_iter().map(|(other, _)| other))));
        }
        if let Some(compared) = &compared {
            let cells: BTreeSet<_> = by_subnet.iter().flat_map(|(_, it)| it).copied().chain([cell]).collect();
            self.check_conversion(cell, &cells, old).await?;
            for (manager, _) in &by_subnet {
                warnings.extend(self.check_returning(manager, &cells, compared).await?);
            }
        }
        let others_by_subnet = Vec::from_iter(by_subnet.into_iter().filter(|(_, others)| !others.is_empty()));
        warnings.iter().for_each(|warning| self.session.output.remark(warning));
        manager.deploy(self.module).await?;
        for (manager, _) in &others_by_subnet {
            manager.deploy(self.module).await?;
        }
        // A later upgrade must know of the old module if its handler, or a method or an item that only it has, could come back.
        let may_forget = compared.as_ref().is_none_or(|Compared { old, .. }| {
            conversion(&old.plain).or(conversion(self.interface)).is_none()
                && (self.is_in_development || methods(&old.plain).all(|it| self.interface.call(it).is_some()))
        });
        let upgrade = |number| UpgradeFrom {
            from: old,
            may_go_back: self.force || conversion(self.interface).is_none(),
            may_forget,
            upgrade: Upgrade { number, module, args: args.clone() },
        };
        const PARTLY: &str = "only some cells were upgraded; run the same command again for the rest";
        let mut upgraded = 1;
        for (manager, others) in others_by_subnet {
            manager
                .upgrade_all(others.iter().map(|other| upgrade(other.number)), |_| upgraded += 1)
                .await
                .context(PARTLY)?;
        }
        // Last, so that after a failure the same command still finds the old module's cells by this one.
        match manager.upgrade(&upgrade(cell.number)).await {
            Err(error) if upgraded > 1 => return Err(error).context(PARTLY),
            outcome => outcome?,
        };
        let others = if all { format!(", and {}", count(upgraded - 1, "other")) } else { String::new() };
        self.report(
            "upgraded",
            cell,
            module,
            upgraded,
            &warnings,
            format!("Upgraded {}, cell {cell}{others}.", self.name),
        )
    }

    async fn describe_both(&self, manager: &Manager, old: Hash) -> Result<Compared> {
        let old = manager.module(&old).await?.context("the cell's module is missing")?;
        let both =
            || anyhow::Ok(Compared { old: Descriptions::of(&old)?, new: Descriptions::of(self.module)? });
        both().with_context(|| format!("cannot compare the two modules. {FORCE}"))
    }

    /// Bytes carry no types, so a module that reads them otherwise than they were written gives wrong answers and no error.
    /// Returns a warning for each change that is left to the module's `upgrade`.
    fn check_types(&self, Compared { old, new }: &Compared) -> Result<Vec<String>> {
        let changes = |compare| new.changes(old, compare);

        // A handler that the old module has too was written for an earlier store, and not for the one that the cell has now.
        let handler = conversion(self.interface);
        if let Some(handler) = handler.filter(|name| conversion(&old.plain) == Some(name)) {
            anyhow::bail!(
                "the #[upgrade] handler `{handler}` would convert the store of {} again, since the module that it runs has \
                 a handler of that name too.\nRemove it if its work is done. If it is a new conversion, give it a new name. \
                 If it is meant to run every time, name it `{RECURRING_HANDLER}`. Nothing was changed",
                self.name
            );
        }
        let stored = changes(Interface::stored_changes);
        ensure!(
            stored.is_empty() || handler.is_some(),
            "the new module would misread the store of {}:\n  {}\n\
             Convert it in an #[upgrade] handler, under a new name other than `{RECURRING_HANDLER}`. {FORCE}",
            self.name,
            stored.join("\n  ")
        );
        // No handler can convert these, since they are not in the store.
        let waiting = changes(Interface::waiting_changes);
        ensure!(
            waiting.is_empty(),
            "the new module would misread the timers or calls in flight of {}:\n  {}\n\
             Keep the old handlers until those have run, and give the new ones other names. {FORCE}",
            self.name,
            waiting.join("\n  ")
        );
        let calls = changes(Interface::call_changes);
        ensure!(
            calls.is_empty() || self.is_in_development,
            "calls to {} that are under way, or that its older clients make, would be misread:\n  {}\nGive the changed handlers new names, and keep the old answer handlers. {FORCE}",
            self.name,
            calls.join("\n  ")
        );
        ensure!(
            !new.says_less_than(old),
            "the new module was built with an older SDK than the one that {} runs, and says too little of its types to be \
             compared.\nBuild it again with the present SDK. {FORCE}",
            self.name
        );
        new.check_namesakes(Some(old))?;
        Ok(stored.iter().map(|change| format!("`upgrade` must convert: {change}")).collect())
    }

    /// A client or a cell that was written for an earlier module can still call a method that comes back, and the store may still
    /// have the bytes of an item that does. So these are compared with every module that the cells have left.
    /// Returns a warning for each change that is left to the module's `upgrade`.
    async fn check_returning(
        &self,
        manager: &Manager,
        cells: &BTreeSet<CellId>,
        Compared { old, new }: &Compared,
    ) -> Result<Vec<String>> {
        let mut returning = new.clone();
        let had = |find: &dyn Fn(&Interface) -> bool| find(&old.plain) || find(&old.kept);
        for Interface { items } in [&mut returning.plain, &mut returning.kept, &mut returning.named] {
            items.retain(|item| match item {
                Item::Call(it) => !self.is_in_development && !had(&|old| old.call(&it.name).is_some()),
                Item::Value(it) => !had(&|old| old.value(&it.name).is_some()),
                Item::Map(it) => !had(&|old| old.map(&it.name).is_some()),
                _ => false,
            });
        }
        let cells = Vec::from_iter(cells.iter().filter(|it| **it == manager.cell(it.number)));
        if cells.is_empty() || returning.plain.items.is_empty() && returning.kept.items.is_empty() {
            return Ok(Vec::new());
        }
        let history =
            manager.former_modules(if let [only] = cells[..] { Some(only.number) } else { None }).await?;
        let (mut seen, mut warnings) = (BTreeSet::new(), BTreeSet::new());
        for cell in cells {
            for module in
                history.get(&cell.number).into_iter().flat_map(BTreeMap::keys).filter(|it| seen.insert(*it))
            {
                let former = describe_former(manager, module).await?;
                let mut changes = returning.changes(&former, Interface::stored_changes);
                changes.retain(|change| !change.ends_with(" is gone"));
                if conversion(self.interface).is_some() {
                    warnings.extend(
                        changes.drain(..).map(|it| format!("`upgrade` must convert or remove: {it}")),
                    );
                }
                changes.extend(returning.changes(&former, Interface::call_changes));
                ensure!(
                    changes.is_empty(),
                    "cell {cell} has run module {module} before, and calls or stored items of that module would be misread:\n  {}\n\
                     Give them names that the cell has never had. {FORCE}",
                    changes.join("\n  ")
                );
            }
        }
        Ok(Vec::from_iter(warnings))
    }

    /// Fails if the module's conversion is older than the `cells`, which run `old`. That is so if one of them has had it, or if the
    /// tenant's cells have gone on from it to a module that they have run, since a cell that was created later never had it.
    async fn check_conversion(&self, named: CellId, cells: &BTreeSet<CellId>, old: Hash) -> Result<()> {
        let Some(handler) = conversion(self.interface) else { return Ok(()) };
        let Session { pool, client, .. } = self.session;
        let mut histories = Vec::new();
        for subnet in pool.network().subnet_ids() {
            let manager = pool.manager(client, subnet, named.tenant);
            self.session.catch_up_with(subnet, named.subnet).await?;
            let of_cells = manager.former_modules(None).await?.into_iter();
            histories.extend(of_cells.map(|(number, history)| (manager.cell(number), history)));
        }
        let own = histories.iter().filter(|(cell, _)| cells.contains(cell));
        let have_run: BTreeSet<_> = own.flat_map(|(_, history)| history.keys()).chain([&old]).collect();

        let (mut seen, mut later) = (BTreeSet::new(), BTreeSet::new());
        for (cell, history) in &histories {
            for module in history.keys().filter(|it| seen.insert(*it)) {
                let wasm =
                    pool.manager(client, cell.subnet, cell.tenant).module(module).await?.unwrap_or_default();
                later.extend(
                    Interface::of(&wasm).is_ok_and(|it| conversion(&it) == Some(handler)).then_some(*module),
                );
            }
        }
        // Each cell's modules, in the order in which it first ran them.
        let mut orders = Vec::new();
        for (cell, history) in histories.iter().filter(|_| !later.is_empty()) {
            let mut order = Vec::from_iter(history.keys().copied());
            order.sort_by_key(|module| history[module]);
            let present = pool.manager(client, cell.subnet, cell.tenant).summary(cell.number).await?;
            order.extend(present.map(|it| it.module).filter(|it| !history.contains_key(it)));
            orders.push(order);
        }
        let next = |later: &BTreeSet<Hash>| {
            let mut following =
                orders.iter().flat_map(|order| order.iter().skip_while(|it| !later.contains(*it)));
            following.find(|it| !later.contains(*it)).copied()
        };
        while let Some(module) = next(&later) {
            later.insert(module);
        }
        ensure!(
            have_run.into_iter().all(|module| !later.contains(module)),
            "the #[upgrade] handler `{handler}` would convert the store again: the tenant's cells had it before a module that \
             {} has run.\nIf the store is converted already, build the module without the handler. If it is not, give the \
             handler a new name. Nothing was changed",
            self.name
        );
        Ok(())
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
        self.session.output.result(json, text);
        Ok(())
    }
}

/// The name of the module's `#[upgrade]` handler, if that stands for one conversion.
fn conversion(interface: &Interface) -> Option<&str> {
    interface.upgrade().map(|handler| &*handler.name).filter(|name| *name != RECURRING_HANDLER)
}

async fn describe_former(manager: &Manager, module: &Hash) -> Result<Descriptions> {
    let wasm = manager.module(module).await?.context("a former module of the cell is missing")?;
    Descriptions::of(&wasm)
        .with_context(|| format!("cannot compare with the former module {module}. {FORCE}"))
}

fn methods(interface: &Interface) -> impl Iterator<Item = &str> {
    interface.items.iter().filter_map(|item| if let Item::Call(it) = item { Some(&*it.name) } else { None })
}

/// The module that the cell runs, and the one that is being deployed.
struct Compared {
    old: Descriptions,
    new: Descriptions,
}

/// The three descriptions that a module has of its types. An older SDK wrote only the first, or the first two.
#[derive(Clone)]
struct Descriptions {
    plain: Interface,
    kept: Interface,
    named: Interface,
}

impl Descriptions {
    fn of(wasm: &[u8]) -> Result<Self> {
        let (plain, kept) = (Interface::of(wasm)?, Interface::kept_by(wasm)?);
        Ok(Self { plain, kept, named: Interface::named_by(wasm)? })
    }

    /// Fails if a library has a namesake of one of the module's stored items, of another type. Nothing says which of the two is
    /// stored, and clients would read it as the module's. A cell that has such a pair already may keep it.
    fn check_namesakes(&self, old: Option<&Self>) -> Result<()> {
        let is_new = |name: &&str| old.is_none_or(|old| old.shared_names().all(|it| it != *name));
        // An old module without names of types may have had a pair that differs only in those.
        let all = if old.is_some_and(|old| old.named.items.is_empty()) { &self.kept } else { &self.named };
        let mut shared = [&self.kept, all].into_iter().flat_map(|all| self.plain.names_shared_in(all));
        let Some(name) = shared.find(is_new) else { return Ok(()) };
        anyhow::bail!(
            "the cell and one of its libraries each have a #[stored] item named `{name}`, of different types, and clients \
             would read it as the cell's.\nRename one, or take #[stored] off the one that is not stored. Nothing was changed. \
             If the library's is never stored in this cell, use --force"
        )
    }

    fn shared_names(&self) -> impl Iterator<Item = &str> {
        [&self.kept, &self.named].into_iter().flat_map(|all| self.plain.names_shared_in(all))
    }

    /// Whether this module has types, but lacks a description of them that the old one has.
    fn says_less_than(&self, old: &Self) -> bool {
        let lacks = |new: &Interface, old: &Interface| new.items.is_empty() && !old.items.is_empty();
        self.plain.items.iter().any(|item| !matches!(item, Item::Init(_) | Item::Upgrade(_)))
            && (lacks(&self.kept, &old.kept) || lacks(&self.named, &old.named))
    }

    fn changes(&self, old: &Self, compare: fn(&Interface, &Interface) -> Vec<String>) -> Vec<String> {
        let mut changes = compare(&self.plain, &old.plain);
        // The second description covers libraries too, but cannot tell their items from the module's own.
        if !self.kept.items.is_empty() {
            changes.extend(compare(&self.kept, &old.kept));
        }
        if !self.named.items.is_empty() {
            // The third description repeats in other words what the first two have found.
            let mut further = compare(&self.named, &old.named);
            further.retain(|it| {
                !changes.iter().any(|found| found.split(" was ").next() == it.split(" was ").next())
            });
            changes.extend(further);
        }
        changes.sort();
        changes.dedup();
        changes
    }
}

/// Strides double, so a tenant with thousands of unnamed cells costs a few reads.
async fn free_number(manager: &Manager) -> Result<u32> {
    let named = manager.names().await?.iter().map(|(_, cell)| cell.number).max().unwrap_or(0);
    for number in (0..u32::BITS).filter_map(|power| named.checked_add(1 << power)) {
        if manager.summary(number).await?.is_none() {
            return Ok(number);
        }
    }
    anyhow::bail!("found no free cell number above {named}")
}
