//! The upgrade that takes a cell to a release, with the module that released each conversion which it lacks.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tess_client::Manager;
use tess_crypto::Hash;
use tess_interface::{Handler, Interface, Plan, Route, Schema};
use tess_protocol::kept::Pin;
use tess_protocol::manager::Kept;
use tess_protocol::{CellId, SubnetId, TenantId};
use tess_release::{Line, Release};
use tess_session::values;

use crate::session::Session;

/// The user's folder has an empty file of this kind for each module that `tess dev` has deployed with conversions.
const DRAFT: &str = "draft";
/// The same for each module to which an upgrade was cancelled.
const CANCELLED: &str = "cancelled";

pub(crate) struct UpgradePath {
    pub(crate) from: Hash,
    pub(crate) kept: Kept,
    /// The code of each kept module.
    pub(crate) kept_wasm: Vec<Vec<u8>>,
    /// The handler that takes `args`.
    pub(crate) taker: Option<Handler>,
    pub(crate) args: Vec<u8>,
    /// Those that run from each kept module, and then those of the release itself.
    pub(crate) conversions: Vec<Vec<String>>,
}

/// The way from the module `from`, whose code is `wasm`. The handler that takes arguments is given `words`.
pub(crate) async fn find(
    session: &Session,
    release: &Release,
    cell: CellId,
    (from, wasm): (Hash, &[u8]),
    words: &[String],
) -> Result<UpgradePath> {
    let refused = |why| anyhow!("nothing was changed: cell {cell} cannot take the new module: {why}");
    let (old, newest) = (Schema::of(wasm), Schema::of(&release.wasm));
    // The replicas decide. A plan here spares them a module that no cell could take, and says which handlers will run.
    let lacking = Plan::new(&old, &from.to_string(), &newest).map_err(refused)?.conversions.len();
    let lines = &release.lines[release.lines.len() - lacking..];
    let (mut kept, mut kept_wasm, mut schemas) = (Kept::default(), Vec::new(), vec![(from.to_string(), old)]);
    let mut releasers = Vec::new();
    for line in lines {
        let wasm = releaser_of(session, release, cell.tenant, line).await.with_context(|| {
            format!("nothing was changed: cell {cell} has yet to get the conversion `{}`", line.name)
        })?;
        let module = Hash::of(&wasm);
        if module != release.module && kept.modules.last() != Some(&module) {
            schemas.push((module.to_string(), Schema::of(&wasm)));
            kept.modules.push(module);
            kept_wasm.push(wasm);
        }
        if module != release.module && line.pin == Pin::Kept(module) {
            kept.uncompared.insert(line.name.clone());
        }
        releasers.push(module);
    }
    schemas.push((release.module.to_string(), newest));
    let route = Route::new(&schemas).map_err(refused)?;
    let stages = route.stages.iter().zip(kept.modules.iter().chain([&release.module]));
    ensure!(
        stages.flat_map(|(plan, module)| plan.conversions.iter().map(move |_| module)).eq(&releasers),
        "nothing was changed: a module would give cell {cell} other conversions than conversions.lock names it for.\n\
         Conversions that were released together must all name that module, or all say `new`"
    );

    let (taker, mut args) = (route.handlers_with_arguments().next(), Vec::new());
    if let Some((stage, handler)) = taker {
        let present = Interface::of(&release.wasm)?;
        ensure!(
            present.upgrade(&handler.name).is_none_or(|it| it.args == handler.args),
            refused(format!(
                "`{}` was released with other parameters. Put those back, or add `new` to its line in conversions.lock",
                handler.name
            ))
        );
        let words = session.sealing.of_tenant(cell.tenant).seal_words(Some(handler), words.into()).await?;
        args = values::handler_args(Some(handler), &words)?;
        let named = Interface::named_by(kept_wasm.get(stage).unwrap_or(&release.wasm))?;
        values::refuse_repeats(named.upgrade(&handler.name), &args)?;
    }
    let names = |plan: &Plan| plan.conversions.iter().map(|it| it.name.clone()).collect();
    let conversions = route.stages.iter().map(names).collect();
    Ok(UpgradePath { from, kept, kept_wasm, taker: taker.map(|(_, it)| it.clone()), args, conversions })
}

async fn releaser_of(session: &Session, release: &Release, tenant: TenantId, line: &Line) -> Result<Vec<u8>> {
    let anew = format!("make its line in conversions.lock `{}`", line.renewed());
    let module = match line.pin {
        Pin::Unreleased | Pin::New => release.module,
        Pin::Released(module) | Pin::Kept(module) => module,
        Pin::Sent(module) => {
            ensure!(
                module == release.module
                    || deployed(session, tenant, session.subnets().await?)
                        .await?
                        .get(&module)
                        .is_some_and(|it| it.is_in_use),
                "an earlier deploy sent it in module {module}, which no cell here runs.\n\
                 If that deploy failed or was cancelled, {anew}. If any cell has taken it, delete the word `sent` from that line"
            );
            module
        }
        Pin::Unknown | Pin::Unrecorded => {
            let index = release.lines.iter().take_while(|it| it.name != line.name).count();
            let mut candidates = String::new();
            for (_, module) in predecessors(session, tenant, release).await?.iter().filter(|it| it.0 > index)
            {
                candidates += &format!("\n  {}", Line { pin: Pin::Released(*module), ..line.clone() });
            }
            let otherwise = match candidates.is_empty() {
                true => "first deploy a module that was built then",
                false => {
                    "restore the lock, or give it the one of these lines whose module was this crate's, and not another's"
                }
            };
            bail!(
                "conversions.lock lacks `{}`'s module, so no kept module has it as it was first released, by this crate or by the library whose conversion it calls.\n\
                 If this is its first release, or it gives the same result as it did then, {anew}.\nOtherwise {otherwise}{candidates}",
                line.name
            )
        }
    };
    let note = note_file(session, CANCELLED, module);
    ensure!(
        module == release.module || !note.exists(),
        "it was released in module {module}, and an upgrade to that was cancelled.\n\
         If the conversion has been corrected since, {anew}. If it was right, delete {}",
        note.display()
    );
    if let Some(wasm) = release.wasm_of(module) {
        return Ok(wasm.into());
    }
    let found = deployed(session, tenant, session.subnets().await?).await?.remove(&module);
    let missing = || {
        format!(
            "the crate's folder `conversions` lacks module {module}, which released it. Restore that file"
        )
    };
    found.with_context(missing)?.wasm(module).await
}

/// Compares a release with the modules that the tenant runs, where its lock does not say which module released a conversion.
///
/// A deployed module that has the conversion may be an earlier release, whose lock is old or was lost, or another crate's. So it is
/// not pinned, and neither does this release pass for the first, unless it is that very module.
pub(crate) async fn consult_deployed(session: &Session, release: &mut Release) -> Result<()> {
    if release.is_draft && !release.lines.is_empty() {
        fs::write(note_file(session, DRAFT, release.module), "")?;
    }
    let is_draft = release.is_draft;
    let is_open = |line: &Line| line.pin == Pin::Unrecorded || line.pin == Pin::Unreleased && !is_draft;
    if !release.lines.iter().any(is_open) {
        return Ok(());
    }
    let earlier = predecessors(session, session.tenant, release).await?;
    for (index, line) in release.lines.iter_mut().enumerate().filter(|(_, line)| is_open(line)) {
        let Some((fewest, _)) = earlier.iter().find(|(conversions, _)| *conversions > index) else { break };
        let is_this = earlier.contains(&(*fewest, release.module));
        line.pin = if is_this { Pin::Released(release.module) } else { Pin::Unknown };
    }
    Ok(())
}

/// Fails if another cell has gone on from this cell's module by a conversion that the release lacks, and that is not `waived`.
///
/// That is how a crate looks that has lost both a conversion and its lock. Only an upgrade of `all` cells asks the other subnets, so
/// that one which is down holds up no other upgrade.
pub(crate) async fn require_no_lost_conversion(
    session: &Session,
    release: &Release,
    cell: CellId,
    (from, wasm): (Hash, &[u8]),
    (all, waived): (bool, &[String]),
) -> Result<()> {
    if release.is_draft {
        return Ok(());
    }
    let (old, ours) = (Schema::of(wasm), Schema::of(&release.wasm));
    let subnets = if all { session.subnets().await? } else { vec![cell.subnet] };
    for (module, found) in deployed(session, cell.tenant, subnets).await? {
        if !found.is_in_use
            || [from, release.module].contains(&module)
            || note_file(session, DRAFT, module).exists()
        {
            continue;
        }
        let theirs = Schema::of(&found.wasm(module).await?);
        let is_lost = |name: &&str| {
            !waived.iter().any(|it| it == name)
                && old.history().chain(ours.history()).all(|(it, _)| it != *name)
        };
        // A module with methods of its own is of another crate, or of another branch.
        let has_own_methods =
            || theirs.methods().any(|(name, _)| old.method(name).or(ours.method(name)).is_none());
        if let Some(name) = theirs.history().map(|(name, _)| name).find(is_lost)
            && is_predecessor(&old, from, &theirs)
            && !has_own_methods()
        {
            bail!(
                "nothing was changed: module {module}, which another cell runs, looks like a later release of cell {cell}'s. \
                 It has the conversion `{name}`, which the new module lacks.\n\
                 If it was this crate's, put the conversion back, and restore conversions.lock. \
                 If this cell is to go on without it, add `--without-conversion {name}`"
            );
        }
    }
    Ok(())
}

/// The modules in use that could be releases of the same crate, each after the number of its conversions, in that order.
async fn predecessors(session: &Session, tenant: TenantId, release: &Release) -> Result<Vec<(usize, Hash)>> {
    let (ours, mut earlier) = (Schema::of(&release.wasm), Vec::new());
    for (module, found) in deployed(session, tenant, session.subnets().await?).await? {
        if found.is_in_use && !note_file(session, DRAFT, module).exists() {
            let theirs = Schema::of(&found.wasm(module).await?);
            if is_predecessor(&theirs, module, &ours) {
                earlier.push((theirs.history().count(), module));
            }
        }
    }
    earlier.sort();
    Ok(earlier)
}

fn is_predecessor(theirs: &Schema, module: Hash, ours: &Schema) -> bool {
    Plan::new(theirs, &module.to_string(), ours).is_ok_and(|plan| plan.leftovers().next().is_none())
        && theirs.methods().all(|(name, _)| ours.method(name).is_some())
}

/// The module may be faulty, so later deploys must not take a cell through it unasked.
pub(crate) fn note_cancelled(session: &Session, module: Hash) -> Result<()> {
    Ok(fs::write(note_file(session, CANCELLED, module), "")?)
}

fn note_file(session: &Session, kind: &str, module: Hash) -> PathBuf {
    session.home.path().join(format!("{kind}-{module}"))
}

struct Deployed {
    manager: Manager,
    is_in_use: bool,
}

impl Deployed {
    async fn wasm(&self, module: Hash) -> Result<Vec<u8>> {
        Ok(self
            .manager
            .module(&module)
            .await?
            .with_context(|| format!("module {module} has been deleted"))?
            .into())
    }
}

async fn deployed(
    session: &Session,
    tenant: TenantId,
    subnets: impl IntoIterator<Item = SubnetId>,
) -> Result<BTreeMap<Hash, Deployed>> {
    let mut modules = BTreeMap::new();
    for subnet in subnets {
        session.catch_up(subnet).await.with_context(|| format!("on subnet {subnet}"))?;
        let manager = session.pool.manager(&session.client, subnet, tenant);
        for (module, entry) in manager.modules().await? {
            let found = modules
                .entry(module)
                .or_insert_with(|| Deployed { manager: manager.clone(), is_in_use: false });
            found.is_in_use |= entry.users > 0;
        }
    }
    Ok(modules)
}
