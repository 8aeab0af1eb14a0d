//! Loads an export into a tenant, in steps that all its subnets take together.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tess_client::{Error, Manager};
use tess_crypto::Hash;
use tess_protocol::api::ReadAt;
use tess_protocol::import::{BeginImport, Import, ImportStage, Instalment, Part, Phase};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::usage::TenantUsage;
use tess_protocol::{Failure, NetworkId, SubnetId, Verdict, decode};
use tess_session::{Session, on_each};

use crate::cut::await_time;
use crate::export_file::{Contents, Export, Summary};
use crate::shared::Shared;
use crate::subnet::SubnetReader;

/// A subnet that takes part in the import. All that have admitted the tenant do.
struct Destination<'a> {
    session: &'a Session,
    export: &'a Export,
    shared: &'a Shared,
    subnet: SubnetId,
    manager: Manager,
    /// `None` if the tenant did not have this subnet on the old network.
    contents: Option<&'a Contents>,
    /// As this run found it.
    earlier: Option<Import>,
}

/// A finished import.
pub struct Imported {
    pub summary: Summary,
    /// The families that some subnet could not be given, since the file lacks their module.
    pub unset_families: BTreeSet<String>,
}

/// Loads `export` into the session's tenant, or goes on with that. Returns `None` if its import had ended before.
/// `origin` is only for a file that does not record the tenant's first network. `without` must have each subnet that the export left
/// out. The caller must have the turn of the session's key.
pub async fn import(
    session: &Session,
    export: &Export,
    origin: Option<NetworkId>,
    without: &[SubnetId],
    on_frame: impl Fn(),
) -> Result<Option<Imported>> {
    let index = &export.index;
    ensure!(
        index.tenant == session.tenant,
        "nothing was changed: cells hold each other's addresses, so this export can only become tenant {0}. Add --tenant {0}",
        index.tenant
    );
    ensure!(
        index.network != session.pool.network().id,
        "nothing was changed: the export is of this very network, whose old calls could run again in its cells"
    );
    check_origin(export, origin)?;
    if let Some(subnet) = index.left_out.iter().find(|it| !without.contains(it)) {
        anyhow::bail!(
            "nothing was changed: subnet {subnet} was down at the export, so the file lacks any cell that the tenant had there, and a \
             tenant takes only one import. Export it again once that subnet is back. If it had no cell there, add `--without-subnet {subnet}`"
        );
    }
    let (subnets, shared) = (session.subnets().await?, &Shared::of(export)?);
    for subnet in shared.homes() {
        ensure!(
            subnets.contains(&subnet),
            "nothing was changed: the export needs a subnet {subnet}, on which a family lives"
        );
    }
    for Contents { subnet, .. } in index.subnets.iter().filter(|it| !it.is_empty()) {
        ensure!(subnets.contains(subnet), "nothing was changed: the export needs a subnet {subnet}");
    }
    let unchanged = |subnet| format!("nothing was changed: on subnet {subnet}");
    let look = async |&subnet| {
        session.catch_up(subnet).await.with_context(|| unchanged(subnet))?;
        can_only_finish(session, subnet).await.with_context(|| unchanged(subnet))
    };
    // A subnet that has admitted the tenant since must not be able to hold up such an import.
    let may_join = !try_join_all(subnets.iter().map(look)).await?.contains(&true);
    let find = async |subnet| {
        Destination::find(session, export, shared, subnet, may_join).await.with_context(|| unchanged(subnet))
    };
    let mut all = Vec::from_iter(try_join_all(subnets.into_iter().map(find)).await?.into_iter().flatten());
    try_join_all(all.iter_mut().map(Destination::finish_abandoning)).await?;
    try_join_all(all.iter().map(async |it| it.check().await.with_context(|| unchanged(it.subnet)))).await?;

    if all.iter().all(Destination::had_ended) {
        return Ok(None);
    }

    on_all(&all, async |it| it.begin(origin).await).await?;
    for phase in [Phase::Contents, Phase::Cells, Phase::Opening] {
        on_all(&all, async |it| it.load(phase, &on_frame).await).await?;
    }
    // Once a subnet has opened, an earlier run has compared them all, and cells may have run since.
    if !all.iter().any(Destination::had_ended) {
        on_all(&all, Destination::compare).await?;
    }
    on_all(&all, async |it| Ok(it.manager.end_import().await.map(drop)?)).await?;
    let further = all.iter().filter(|it| it.contents.is_none());
    let unset_families = further.flat_map(|it| shared.without_module(it.subnet)).cloned().collect();
    Ok(Some(Imported { summary: index.summary(), unset_families }))
}

/// Outboxes' keys name the tenant's origin, so a wrong guess at it would have open entries charged twice.
fn check_origin(export: &Export, origin: Option<NetworkId>) -> Result<()> {
    match (export.has_lineages(), origin) {
        (true, Some(_)) => {
            anyhow::bail!("nothing was changed: this file records the tenant's origin, so leave out --origin")
        }
        (false, None) => anyhow::bail!(
            "nothing was changed: version 13 wrote this file, and left out whether the tenant had moved before. If it never came to \
             that network by `tess import` of version 14 or later, add `--origin {}`. Otherwise export it again with this tess, or give \
             as --origin the `id` in the network.json of the network that the first such import came from",
            export.index.network
        ),
        _ => Ok(()),
    }
}

/// No subnet begins the next step until all have finished this one.
async fn on_all<'a>(
    all: &[Destination<'a>],
    step: impl AsyncFn(&Destination<'a>) -> Result<()>,
) -> Result<()> {
    let steps = all.iter().map(async |it| step(it).await.with_context(|| format!("on subnet {}", it.subnet)));
    try_join_all(steps)
        .await
        .map(drop)
        .context("the import is not finished. Run the same command again to go on")
}

impl<'a> Destination<'a> {
    async fn find(
        session: &'a Session,
        export: &'a Export,
        shared: &'a Shared,
        subnet: SubnetId,
        may_join: bool,
    ) -> Result<Option<Self>> {
        let contents = export.index.subnets.iter().find(|it| it.subnet == subnet);
        // A cell must never see time go back.
        await_time(session, subnet, contents.map(|it| it.time).unwrap_or_default())
            .await
            .context("this network's clock is behind the export's")?;
        let takes_part = contents.is_some_and(|it| !it.is_empty())
            || contents.is_none() && shared.homes().contains(&subnet)
            || session.manager(subnet).import().await?.is_some()
            || may_join && session.manager(subnet).tenant().await?.is_some();
        if !takes_part {
            return Ok(None);
        }
        let manager = session.owners_manager(subnet).await?;
        manager.fill_gaps().await?;
        Ok(Some(Self {
            session,
            export,
            shared,
            subnet,
            contents,
            earlier: manager.import().await?,
            manager,
        }))
    }

    fn had_ended(&self) -> bool {
        self.earlier.is_some_and(|it| it.has_ended())
    }

    /// An import that has lost rows to `--abandon` must begin anew. Version 13, which recorded no lineage, left no sign of that.
    async fn finish_abandoning(&mut self) -> Result<()> {
        let may_lack_rows = match self.earlier {
            Some(Import { stage: ImportStage::Abandoning, .. }) => true,
            Some(Import { stage: ImportStage::Loading, export, .. }) if export == self.export.hash => {
                self.manager.lineage().await?.is_none() && !has_had_cells(self.session, self.subnet).await?
            }
            _ => false,
        };
        if may_lack_rows {
            self.manager.abandon_import().await?;
            self.earlier = None;
        }
        Ok(())
    }

    /// Finds out what would stop the import half way, before any subnet is changed.
    async fn check(&self) -> Result<()> {
        if let Some(earlier) = self.earlier {
            let mend = if earlier.has_ended() { "" } else { ". Finish that, or run `tess import --abandon`" };
            ensure!(
                earlier.export == self.export.hash,
                "the tenant has had the import of another file{mend}"
            );
            return Ok(());
        }
        ensure!(
            !has_had_cells(self.session, self.subnet).await?,
            "only a tenant that has never had a cell can take an import"
        );
        if let Some((name, _)) = self.manager.families().await?.first() {
            anyhow::bail!("the tenant has a family already. Run `tess delete --family {name}` first");
        }
        let Some(contents) = self.contents.filter(|it| !it.is_empty()) else { return Ok(()) };
        // An abandoned import leaves its modules, and those are counted already.
        let (mut bytes, mut modules, deployed) = (contents.storage_bytes, 0, self.manager.modules().await?);
        for span in &contents.modules {
            let module = Hash::of(&self.export.module(*span)?);
            match deployed.iter().find(|(hash, _)| *hash == module) {
                Some((_, entry)) => bytes = bytes.saturating_sub(entry.bytes.into()),
                None => modules += 1,
            }
        }
        let needs = [bytes, contents.cells.into(), modules];
        for ((quota, used, limit), need) in
            usage(self.session, self.subnet).await?.quotas().into_iter().zip(needs)
        {
            ensure!(
                used + need <= limit,
                "the tenant's quota of {quota} is {limit}, and the import needs {}",
                used + need
            );
        }
        Ok(())
    }

    async fn begin(&self, origin: Option<NetworkId>) -> Result<()> {
        let lineage = self.contents.map(|contents| self.export.lineage_after(contents, origin));
        let begin = BeginImport { export: self.export.hash, lineage: lineage.unwrap_or_default() };
        Ok(self.manager.begin_import(&begin).await.map(drop)?)
    }

    /// Sends the subnet's frames of one phase, but for those that it has had.
    async fn load(&self, phase: Phase, on_frame: &impl Fn()) -> Result<()> {
        let Self { manager, export, .. } = self;
        if self.earlier.is_some_and(|it| it.has_all_parts()) {
            return Ok(());
        }
        let Some(contents) = self.contents else {
            return self.load_further_subnet(phase).await;
        };
        for module in contents.modules.iter().filter(|_| phase == Phase::Contents) {
            manager.deploy(&export.module(*module)?).await?;
        }
        loop {
            let (taken, mut unread) = (manager.import().await?.map_or(0, |it| it.parts), Ok(()));
            let mut end: u64 =
                contents.frames.iter().filter(|it| it.phase < phase).map(|it| u64::from(it.parts)).sum();
            let frames = contents.frames.iter().filter(|it| it.phase == phase).filter_map(|frame| {
                let first = end;
                end += u64::from(frame.parts);
                (end > taken).then_some((first, frame))
            });
            let instalments = frames.map_while(|(first, frame)| {
                let parts = export.parts(frame).map_err(|error| unread = Err(error)).ok()?;
                Some(Instalment { export: export.hash, first, parts })
            });
            match manager.import_all(instalments, on_frame).await {
                // It has kept the parts for which it had gas.
                Err(Error::ManagerDenied(Verdict::Failed(Failure::OutOfGas))) => {
                    manager.guard_reads().await?
                }
                sent => return unread.and(sent.map_err(Into::into)),
            }
        }
    }

    /// A subnet that the file lacks gets what a tenant has on all of its subnets: the families, and the pass policy unless the owner has set one there.
    /// The families come before any subnet has a cell, so that the import can still be abandoned if they do not fit.
    async fn load_further_subnet(&self, phase: Phase) -> Result<()> {
        let (Session { pool, client, tenant, .. }, mut parts) =
            (self.session, self.shared.parts_for(self.subnet));
        match phase {
            Phase::Contents => {
                for module in self.shared.modules_for(self.subnet) {
                    self.manager.deploy(&self.export.module(module)?).await?;
                }
            }
            Phase::Cells => return Ok(()),
            Phase::Opening => {
                let own = pool
                    .read(Some(client), self.subnet, vec![KeyRange::only(keys::pass_policy(*tenant))])
                    .await?;
                let own = own.pages[0].entries.first().map(|(_, row)| decode(row)).transpose()?;
                parts.push(Part::End(own.or(self.shared.pass_policy)));
            }
        }
        let instalments = (0..).zip(parts).map(|(first, part)| Instalment {
            export: self.export.hash,
            first,
            parts: vec![part],
        });
        Ok(self.manager.import_all(instalments, || {}).await?)
    }

    /// Reads back all that the subnet holds. Nothing changes that until the first subnet opens, so no height need be retained.
    async fn compare(&self) -> Result<()> {
        let (&Self { session, subnet, .. }, Some(sent)) = (self, self.contents) else { return Ok(()) };
        let at = ReadAt::Newest { min: session.client.seen(subnet) };
        // Another tenant's call fails unrun meanwhile, but counts in its cell's `seq`.
        let seqs_max =
            BTreeMap::from_iter(self.export.parts_of(sent, Phase::Cells)?.into_iter().filter_map(|part| {
                match part {
                    Part::Cell { number, seq, .. } => Some((number, seq)),
                    _ => None,
                }
            }));
        let (held, _) = SubnetReader { session, subnet, at, writer: None, seqs_max }.run().await?;
        ensure!(
            (held.cells, held.rows, held.digest) == (sent.cells, sent.rows, sent.digest),
            "its {} cells and {} rows are not the file's {} and {}, so the tenant stays closed",
            held.cells,
            held.rows,
            sent.cells,
            sent.rows
        );
        Ok(())
    }
}

async fn usage(session: &Session, subnet: SubnetId) -> Result<TenantUsage> {
    let mut all = session.pool.usage(&session.client, subnet).await?.into_iter().map(|it| it.usage);
    all.find(|it| it.tenant == session.tenant).context("the tenant has no statement")
}

async fn has_had_cells(session: &Session, subnet: SubnetId) -> Result<bool> {
    Ok(usage(session, subnet).await?.statement.levels.cells > 0
        || session.manager(subnet).has_used_numbers().await?)
}

/// Whether the subnet has an import that is too far on to be abandoned.
async fn can_only_finish(session: &Session, subnet: SubnetId) -> Result<bool> {
    let Some(import) = session.manager(subnet).import().await? else { return Ok(false) };
    Ok(import.has_all_parts() || has_had_cells(session, subnet).await?)
}

/// Frees the rows of an unfinished import, and returns the error of each subnet that failed to. The caller must have the turn of the
/// session's key.
pub async fn abandon_import(session: &Session) -> Result<Vec<anyhow::Error>> {
    // Freeing one subnet's rows would be in vain if another can only finish.
    let find = async |subnet| {
        session.catch_up(subnet).await?;
        if session.manager(subnet).import().await?.is_none_or(|it| it.has_ended()) {
            return Ok(None);
        }
        session.owners_manager(subnet).await?.fill_gaps().await?;
        ensure!(
            !can_only_finish(session, subnet).await?,
            "the import has made cells already, so it can only be finished"
        );
        Ok(Some(subnet))
    };
    let unfinished =
        try_join_all(session.subnets().await?.into_iter().map(find)).await.context("nothing was changed")?;
    let abandon = async |subnet| Ok(session.manager(subnet).abandon_import().await?);
    Ok(on_each(unfinished.into_iter().flatten(), abandon).await)
}
