//! The upgrades that take a cell to a release: one to each module that released a conversion which it lacks, and then the last.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tess_client::Manager;
use tess_crypto::Hash;
use tess_interface::{Interface, Plan, Schema};
use tess_protocol::{CellId, TenantId};

use crate::conversions_lock::{Line, Pin};
use crate::release::Release;
use crate::session::Session;
use crate::values;

/// The user's folder has an empty file of this kind for each module that `tess dev` has deployed with conversions.
const DRAFT: &str = "draft";
/// The same for each module to which an upgrade was cancelled.
const CANCELLED: &str = "cancelled";

/// One upgrade.
pub(crate) struct Step {
    pub(crate) from: Hash,
    pub(crate) module: Hash,
    pub(crate) wasm: Vec<u8>,
    /// The handler that takes `args`, if there is one.
    pub(crate) taker: Option<String>,
    pub(crate) args: Vec<u8>,
    pub(crate) conversions: Vec<String>,
    pub(crate) copies_maps: bool,
}

/// The way from the module `from`, whose code is `wasm`. Each handler that takes arguments is given `words`.
pub(crate) async fn steps(
    session: &Session,
    release: &Release,
    cell: CellId,
    (mut from, wasm): (Hash, &[u8]),
    words: &[String],
) -> Result<Vec<Step>> {
    let refused = |why| anyhow!("nothing was changed: cell {cell} cannot take the new module: {why}");
    let (mut steps, mut before, newest) = (Vec::<Step>::new(), Schema::of(wasm), Schema::of(&release.wasm));
    while from != release.module {
        // The replicas decide. A plan here spares them a module that no cell could take, and says which handlers will run.
        let lacking = Plan::new(&before, &from.to_string(), &newest).map_err(refused)?.conversions.len();
        let done = release.lines.len() - lacking;
        let wasm = match release.lines.get(done) {
            Some(line) => releaser_of(session, release, cell.tenant, line).await.with_context(|| {
                format!("nothing was changed: cell {cell} has yet to get the conversion `{}`", line.name)
            })?,
            None => release.wasm.clone(),
        };
        let (module, after) = (Hash::of(&wasm), Schema::of(&wasm));
        let plan = Plan::new(&before, &from.to_string(), &after)
            .map_err(|why| refused(format!("it must first take module {module}, but {why}")))?;
        let is_from_here =
            |line: &Line| line.pin != Pin::Unknown && line.pin.module().unwrap_or(release.module) == module;
        let lines = release.lines.get(done..done + plan.conversions.len());
        ensure!(
            lines.is_some_and(|it| it.iter().all(is_from_here) && (!it.is_empty() || module == release.module)),
            "nothing was changed: module {module} would give cell {cell} other conversions than conversions.lock names it for"
        );
        let (handler, named) = (plan.handlers_with_arguments().next(), Interface::named_by(&wasm)?);
        let args = values::handler_args(handler, if handler.is_some() { words } else { &[] })?;
        values::refuse_repeats(handler.and_then(|it| named.upgrade(&it.name)), &args)?;
        let taker = handler.map(|it| it.name.clone());
        if let Some((first, second)) = steps.iter().find_map(|it| it.taker.as_ref()).zip(taker.as_ref()) {
            let why = format!(
                "`{first}` and `{second}` both take arguments. First deploy a release that needs only those of `{first}`"
            );
            ensure!(first == second, refused(why));
        }
        let conversions = plan.conversions.iter().map(|it| it.name.clone()).collect();
        steps.push(Step {
            from,
            module,
            wasm,
            taker,
            args,
            conversions,
            copies_maps: !plan.moves().is_empty(),
        });
        (from, before) = (module, after);
    }
    Ok(steps)
}

async fn releaser_of(session: &Session, release: &Release, tenant: TenantId, line: &Line) -> Result<Vec<u8>> {
    let anew = format!("make its line in conversions.lock `{}`", line.renewed());
    let module = match line.pin {
        Pin::Unreleased | Pin::New => release.module,
        Pin::Released(module) => module,
        Pin::Sent(module) => {
            ensure!(
                module == release.module
                    || deployed(session, tenant).await?.get(&module).is_some_and(|it| it.is_in_use),
                "an earlier deploy sent it in module {module}, which no cell here runs.\n\
                 If that deploy failed or was cancelled, {anew}. If any cell has taken it, delete the word `sent` from that line"
            );
            module
        }
        Pin::Unknown | Pin::Unrecorded => bail!(
            "no kept module has it as it was first released, by this crate or by the library whose conversion it calls.\n\
             First deploy a module that was built then. Or, if it gives the same result as it did then, {anew}"
        ),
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
    let found = deployed(session, tenant).await?.remove(&module);
    let missing = || {
        format!(
            "the crate's folder `conversions` lacks module {module}, which released it. Restore that file"
        )
    };
    found.with_context(missing)?.wasm(module).await
}

/// Compares a release with the modules that the tenant runs, where its lock does not say which module released a conversion.
///
/// A line from an earlier `tess` gets such a module, since that `tess` checked its source. If a line is missing, the lock may have
/// been lost, and this release must not pass for the first.
pub(crate) async fn consult_deployed(session: &Session, release: &mut Release) -> Result<()> {
    if release.is_draft && !release.lines.is_empty() {
        fs::write(note_file(session, DRAFT, release.module), "")?;
    }
    let is_draft = release.is_draft;
    let is_open = |line: &Line| line.pin == Pin::Unrecorded || line.pin == Pin::Unreleased && !is_draft;
    if !release.lines.iter().any(is_open) {
        return Ok(());
    }
    let (ours, mut earlier) = (Schema::of(&release.wasm), Vec::new());
    for (module, found) in deployed(session, session.tenant).await? {
        if found.is_in_use && !note_file(session, DRAFT, module).exists() {
            let wasm = found.wasm(module).await?;
            let theirs = Schema::of(&wasm);
            if is_predecessor(&theirs, module, &ours) {
                earlier.push((theirs.history().count(), module, wasm));
            }
        }
    }
    earlier.sort();
    for (index, line) in release.lines.iter_mut().enumerate().filter(|(_, line)| is_open(line)) {
        let Some((_, module, wasm)) = earlier.iter().find(|(conversions, ..)| *conversions > index) else {
            break;
        };
        let pinned = Line { pin: Pin::Released(*module), ..line.clone() };
        ensure!(
            line.pin == Pin::Unrecorded || *module == release.module,
            "nothing was changed: conversions.lock lacks `{}`, which the tenant's module {module} has already.\n\
             Restore the lock, or give it the line `{pinned}`. To release the conversion again as it is now, write `{}`",
            line.name,
            line.renewed()
        );
        *line = pinned;
        release.kept.insert(*module, wasm.clone());
    }
    Ok(())
}

/// Another crate may have a conversion in the same words, but hardly these items and methods too.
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

async fn deployed(session: &Session, tenant: TenantId) -> Result<BTreeMap<Hash, Deployed>> {
    let mut modules = BTreeMap::new();
    for subnet in session.subnets().await? {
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
