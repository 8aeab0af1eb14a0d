//! Takes a cell, and with `--all` the others of its module, to a release.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tess_client::Manager;
use tess_crypto::Hash;
use tess_interface::{Handler, Interface, Item, Schema};
use tess_protocol::manager::{Upgrade, UpgradeFrom};
use tess_protocol::pause::Paused;
use tess_protocol::{CellId, decode, encode};
use tess_session::text::{count, joined};
use tess_session::values;

use super::draining::{self, Drain};
use super::families::{BySubnet, Group, Listing, family_of};
use super::{Deployment, NO_TAKER, Reach, batches, is_denial, releasing, side_by_side};
use crate::commands::migration::{self, UnderWay};
use crate::upgrade_path::{self, UpgradePath};

const PARTLY: &str = "only some cells were upgraded; run the same command again for the rest";

impl Deployment<'_> {
    /// `under_way` are migrations that were seen before this run had its turn.
    pub(super) async fn upgrade(
        &self,
        cell: CellId,
        words: &[String],
        reach: Reach,
        mut under_way: Vec<UnderWay>,
    ) -> Result<()> {
        let (session, release, all) = (self.session, self.release, reach != Reach::OneCell);
        let manager = session.owners_manager_of(cell.subnet, cell.tenant).await?;
        manager.guard_reads_beside_upgrades().await?;
        let family = manager.entry(cell.number).await?.as_ref().and_then(family_of).cloned();
        let cell = if all { self.cell_left_behind(cell).await?.unwrap_or(cell) } else { cell };
        if all {
            under_way.extend(migration::all_under_way(session, cell.tenant).await?);
            let module = session.module_of(cell).await?;
            under_way.retain(|it| it.from == module || it.cell == cell);
        }
        under_way.extend(UnderWay::of(&manager, cell.number).await?);
        for earlier in &under_way {
            self.check_earlier(earlier, words).await?;
        }
        self.wait_for_migration(&manager, cell).await?;
        for earlier in &under_way {
            earlier.wait_for_success(*session.output).await?;
        }

        let old = session.module_of(cell).await?;
        let old_wasm = manager.module(&old).await?.context("the cell's module is missing")?;
        let path = match old == release.module {
            true => None,
            false => {
                let from = (old, &old_wasm[..]);
                let path = upgrade_path::find(session, release, cell, from, words).await?;
                upgrade_path::require_no_lost_conversion(session, release, cell, from, (all, self.waived))
                    .await?;
                Some(path)
            }
        };
        // The same command may be run again, but other arguments must not seem to have been taken.
        let has_taker = path.as_ref().is_some_and(|it| it.taker.is_some());
        ensure!(words.is_empty() || has_taker || self.were_sent(cell, words).await?, NO_TAKER);
        let group = Group { named: cell, family, module: old };
        let mut listing = if all { group.list(session).await? } else { Listing::default() };
        let mut families = listing.families_without(release.module);
        if reach == Reach::AllCells {
            listing.families.clear();
            for name in std::mem::take(&mut families) {
                session.output.remark(format!("Family {name} keeps its module for new members."));
            }
        }
        listing.require_no_third_module(&group, release)?;
        let and_families =
            String::from_iter(families.iter().map(|it| format!(" New members of {it} will run it.")));
        let Some(path) = path else {
            release.record()?;
            listing.give_families(release).await?;
            let hint =
                if all { " For other cells, use --name to pick one that runs the old module." } else { "" };
            let text = format!("{} runs this module already.{and_families}{hint}", self.name);
            self.report("unchanged", cell, 0, &families, &[], text);
            return Ok(());
        };

        let is_alone = listing.others.is_empty() && families.is_empty();
        let attempt =
            async || self.take_path(&path, &manager, &group, (!is_alone).then_some(&listing), words).await;
        let take_path = async {
            if !draining::is_needed(&Schema::of(&old_wasm), &old.to_string(), &Schema::of(&release.wasm)) {
                return attempt().await;
            }
            // A refusal that comes before any cell has changed.
            let may_repeat =
                |error: &anyhow::Error| is_denial(error) && error.to_string().contains("await answers");
            self.drain(&manager, &group, &listing).run(attempt, may_repeat).await
        };
        // Of several cells and families, some may take a module that another refuses.
        let other_cells =
            if is_alone { releasing(release, *session.output, take_path).await? } else { take_path.await? };

        let and_others = if all { format!(", and {}", count(other_cells, "other")) } else { String::new() };
        let conversions = quoted(path.conversions.iter().flatten());
        let converted = if conversions.is_empty() { String::new() } else { format!(" Ran {conversions}.") };
        let warnings = changed_methods(&Schema::of(&old_wasm), &Schema::of(&release.wasm));
        warnings.iter().for_each(|warning| session.output.remark(format!("warning: {warning}")));
        let text = format!("Upgraded {}, cell {cell}{and_others}.{converted}{and_families}", self.name);
        self.report("upgraded", cell, other_cells + 1, &families, &warnings, text);
        Ok(())
    }

    /// The cell that an interrupted run of this command meant to upgrade after the named one, if it still has to be.
    async fn cell_left_behind(&self, named: CellId) -> Result<Option<CellId>> {
        let Ok((module, last)) =
            decode::<(Hash, CellId)>(&fs::read(self.note_of_last(named)).unwrap_or_default())
        else {
            return Ok(None);
        };
        let manager = self.session.manager(last.subnet);
        let is_behind = manager.entry(last.number).await?.is_some_and(|it| it.module != module);
        let is_ahead = self.session.module_of(named).await? == module;
        Ok((module == self.release.module && is_ahead && is_behind).then_some(last))
    }

    fn note_of_last(&self, named: CellId) -> PathBuf {
        self.session.home.path().join(format!("upgrade-after-{named}"))
    }

    fn drain(&self, manager: &Manager, group: &Group, Listing { others, .. }: &Listing) -> Drain<'_> {
        let elsewhere = others.iter().filter(|(_, cells)| cells[0].subnet != group.named.subnet);
        Drain {
            session: self.session,
            paused: Paused {
                number: others.is_empty().then_some(group.named.number),
                module: Some(group.module),
            },
            managers: elsewhere.map(|(manager, _)| manager).chain([manager]).cloned().collect(),
            cells: others.iter().flat_map(|(_, cells)| cells).chain([&group.named]).copied().collect(),
        }
    }

    /// Fails unless an earlier run has asked for just what this one would, so that the owner can still cancel it.
    async fn check_earlier(&self, earlier: &UnderWay, words: &[String]) -> Result<()> {
        let UnderWay { manager, cell, from, module, kept, args } = earlier;
        let other = |what| {
            format!(
                "nothing was changed: cell {cell} is being upgraded {what}. Wait, or run `tess cancel-upgrade {cell}`"
            )
        };
        ensure!(*module == self.release.module, other("to another module"));
        let wasm = manager.module(from).await?.context("the cell's module is missing")?;
        let path = upgrade_path::find(self.session, self.release, *cell, (*from, &wasm), words).await?;
        let is_same = match (&path.taker, args) {
            (Some(taker), Some(args)) => {
                self.session.sealing.of_tenant(cell.tenant).are_same(&taker.args, args, &path.args).await?
            }
            (_, args) => args.as_ref() == Some(&path.args),
        };
        match args {
            Some(_) if *kept != path.kept => anyhow::bail!(other("by other lines of conversions.lock")),
            Some(_) if !is_same => anyhow::bail!(other("with other arguments")),
            Some(_) if path.taker.is_some() => {
                self.note_arguments(*cell, path.taker.as_ref(), &path.args, words)
            }
            _ => Ok(()),
        }
    }

    /// Gives up the turn meanwhile.
    async fn wait_for_migration(&self, manager: &Manager, cell: CellId) -> Result<()> {
        if manager.migration(cell.number).await?.is_some() {
            self.turn.unlock()?;
            migration::wait_for_end(manager, cell.number, *self.session.output).await?;
            self.turn.lock()?;
            manager.guard_reads_beside_upgrades().await?;
        }
        Ok(())
    }

    /// Without a `listing`, only the named cell changes. Returns how many others were upgraded.
    async fn take_path(
        &self,
        path: &UpgradePath,
        manager: &Manager,
        group: &Group,
        listing: Option<&Listing>,
        words: &[String],
    ) -> Result<usize> {
        let (release, output, cell) = (self.release, *self.session.output, group.named);
        for (module, conversions) in path.kept.modules.iter().zip(&path.conversions) {
            output
                .remark(format!("Running {} as first released, from module {module}.", quoted(conversions)));
        }
        let upgrade = |cell: &CellId| UpgradeFrom {
            from: path.from,
            reserved: [0; 2],
            upgrade: Upgrade { number: cell.number, module: release.module, args: path.args.clone() },
            kept: path.kept.clone(),
        };
        let store_modules = async |manager: &Manager| {
            for wasm in path.kept_wasm.iter().chain([&release.wasm]) {
                manager.deploy(wasm).await?;
            }
            anyhow::Ok(())
        };
        store_modules(manager).await?;
        // What a cell can take depends on what it holds, so every cell is checked before any is changed.
        let plan = async |mut subnets: BySubnet<CellId>, cell: CellId, allows_untried: bool| {
            match subnets.iter_mut().find(|(_, cells)| cells[0].subnet == cell.subnet) {
                Some((_, cells)) => cells.push(cell),
                None => subnets.push((manager.clone(), vec![cell])),
            }
            let plan_subnet = async |(manager, cells): (Manager, Vec<CellId>)| {
                migration::wait_for_ends(&manager, &cells, output).await?;
                store_modules(&manager).await?;
                let needs = manager.check_upgrades(cells.iter().map(upgrade)).await?;
                if let Some((cell, _)) = needs.iter().find(|(_, it)| it.is_cut_short && !allows_untried) {
                    anyhow::bail!(
                        "nothing was changed: a handler of this upgrade uses a map of cell {cell} that is too large to try it on. If it \
                         failed there, only some cells would be upgraded. To take that risk, add --untried"
                    );
                }
                let needs = Vec::from_iter(cells.iter().filter_map(|cell| Some((*cell, *needs.get(cell)?))));
                Ok((manager, batches::plan(self.session, &needs).await?))
            };
            side_by_side(subnets.into_iter().map(plan_subnet)).await
        };
        let upgrade_others = async |subnets: BySubnet<Vec<CellId>>, cell: CellId| {
            let upgrade_subnet = async |(manager, batches): (Manager, Vec<Vec<CellId>>)| {
                for mut cells in batches {
                    cells.retain(|other| *other != cell);
                    manager.upgrade_all(cells.iter().map(upgrade), drop).await?;
                    migration::wait_for_ends(&manager, &cells, output).await?;
                }
                Ok(())
            };
            side_by_side(subnets.into_iter().map(upgrade_subnet)).await
        };
        let batches = match listing {
            Some(listing) => plan(listing.others.clone(), cell, self.allows_untried).await?,
            None => Vec::new(),
        };
        self.release.record_as_sent()?;
        self.note_arguments(cell, path.taker.as_ref(), &path.args, words)?;
        // The named cell goes last, unless there is storage only for another order.
        let mut of_subnet =
            batches.iter().flat_map(|(_, it)| it).flatten().filter(|it| it.subnet == cell.subnet);
        let (named, cell) = match of_subnet.clone().any(|it| *it == cell) {
            true => (cell, *of_subnet.next_back().unwrap_or(&cell)),
            false => (cell, cell),
        };
        if cell != named {
            fs::write(self.note_of_last(named), encode(&(release.module, cell)))?;
            output.remark(format!(
                "To fit in the quota, cell {cell} goes last. To finish an interrupted run from another folder, name that cell."
            ));
        }
        let mut upgraded = 0;
        if let Some(listing) = listing {
            listing.give_families(release).await?;
            upgrade_others(batches, cell).await.context(PARTLY)?;
            upgraded += listing.cell_count();
        }
        // A family may have made members of the old module between the listing and its change. It can make none now.
        if listing.is_some_and(|it| !it.families_without(release.module).is_empty()) {
            let group = Group { named: cell, family: group.family.clone(), module: group.module };
            let late = group.list(self.session).await.context(PARTLY)?;
            upgraded += late.cell_count();
            if !late.others.is_empty() {
                upgrade_others(plan(late.others, cell, true).await.context(PARTLY)?, cell)
                    .await
                    .context(PARTLY)?;
            }
        }
        // Last, so that after a failure the same command still finds the old module's cells by this one.
        let last = upgrade(&cell);
        let give_up_turn = async {
            migration::wait_for_start(manager, cell.number).await;
            _ = self.turn.unlock();
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = migration::showing_progress(manager, cell.number, output, manager.upgrade(&last)) => outcome,
            never = give_up_turn => never,
        };
        if listing.is_none() {
            outcome?
        } else {
            outcome.context(PARTLY)?
        };
        _ = fs::remove_file(self.note_of_last(named));
        let taken = [&[path.from, release.module], &path.kept.modules[..]].concat();
        release.confirm(&taken).unwrap_or_else(|error| output.remark(format!("warning: {error:#}")));
        Ok(upgraded)
    }

    /// A creation runs no upgrade handler, but its command may be run again. The words go by the handler that they fit.
    pub(super) async fn note_unused_arguments(&self, cell: CellId, words: &[String]) -> Result<()> {
        let interface = Interface::of(&self.release.wasm)?;
        let handlers = interface.items.iter().filter_map(|item| match item {
            Item::Upgrade(handler) => Some(handler),
            _ => None,
        });
        let (sealed, plain): (Vec<_>, Vec<_>) = handlers.partition(|it| it.args.has_sealed());
        for taker in sealed.iter().chain(&plain) {
            if let Ok(args) = self.sealed_args(cell, taker, words).await {
                return self.note_arguments(cell, Some(taker), &args, words);
            }
        }
        let may_be_personal = !sealed.is_empty() || interface.init().is_some_and(|it| it.args.has_sealed());
        if may_be_personal { Ok(()) } else { self.note_arguments(cell, None, &[], words) }
    }

    async fn sealed_args(&self, cell: CellId, taker: &Handler, words: &[String]) -> Result<Vec<u8>> {
        let words = self.session.sealing.of_tenant(cell.tenant).seal_words(Some(taker), words.into()).await?;
        values::handler_args(Some(taker), &words)
    }

    /// Arguments with a sealed field are noted as they were sent, since a hash of the words would outlast the person's erasure.
    fn note_arguments(
        &self,
        cell: CellId,
        taker: Option<&Handler>,
        args: &[u8],
        words: &[String],
    ) -> Result<()> {
        let (file, hash) = self.note_of_arguments(cell, words);
        let note = match taker {
            Some(taker) if taker.args.has_sealed() => {
                serde_json::to_vec(&(self.release.module.0, taker, args))?
            }
            _ => hash.into(),
        };
        if words.is_empty() { Ok(()) } else { Ok(fs::write(file, note)?) }
    }

    async fn were_sent(&self, cell: CellId, words: &[String]) -> Result<bool> {
        let (file, hash) = self.note_of_arguments(cell, words);
        let note = fs::read(file).unwrap_or_default();
        let Ok((module, taker, sent)) = serde_json::from_slice::<(_, Handler, Vec<u8>)>(&note) else {
            return Ok(note == hash);
        };
        let sealing = self.session.sealing.of_tenant(cell.tenant);
        let args = self.sealed_args(cell, &taker, words).await?;
        Ok(Hash(module) == self.release.module && sealing.are_same(&taker.args, &sent, &args).await?)
    }

    /// The file that says which `--upgrade` was last sent to the cell, and what it holds for this one.
    fn note_of_arguments(&self, cell: CellId, words: &[String]) -> (PathBuf, [u8; 32]) {
        (
            self.session.home.path().join(format!("upgrade-{cell}")),
            Hash::of(&encode(&(self.release.module, words))).0,
        )
    }
}

fn quoted<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    joined(names.into_iter().map(|name| format!("`{name}`")))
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
