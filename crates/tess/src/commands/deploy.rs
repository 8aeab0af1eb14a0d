mod batches;
mod draining;
mod families;
pub(crate) mod number;
mod upgrade;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use serde_json::json;
use tess_client::Error;
use tess_interface::Interface;
use tess_protocol::manager::Create;
use tess_protocol::{CellId, SubnetId};
use tess_release::Release;
use tess_session::values;

use crate::commands::{build, migration};
use crate::output::{Exit, Output};
use crate::session::{Session, Without};
use crate::{Globals, upgrade_path};

pub(crate) const NO_TAKER: &str =
    "the cell has no handler left to run that takes these arguments, so nothing was sent";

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
    #[command(flatten)]
    pub(crate) lost: number::Lost,
    /// The arguments of the module's `init`, as for `tess call`
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    pub(crate) init: Vec<String>,
    /// The arguments of the `#[upgrade]` handler that is to run
    #[arg(long, num_args = 1.., value_name = "JSON", allow_negative_numbers = true)]
    pub(crate) upgrade: Vec<String>,
    /// Upgrade all of the tenant's cells, on every subnet, that run the same module as the named one. For a member, only those of its family.
    /// Their families get the module too, for new members
    #[arg(long)]
    pub(crate) all: bool,
    /// With --all, leave the module of new members as it is
    #[arg(long, requires = "all")]
    pub(crate) keep_family: bool,
    /// Upgrade the cell though the module lacks this conversion, which another of the tenant's cells has had
    #[arg(long, value_name = "NAME")]
    pub(crate) without_conversion: Vec<String>,
    /// With --all, go on though a handler that uses a large map cannot be tried first. If it fails, only some cells are upgraded
    #[arg(long, requires = "all")]
    pub(crate) untried: bool,
    #[command(flatten)]
    pub(crate) without: Without,
}

/// What an upgrade changes.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    OneCell,
    AllCells,
    AllCellsAndFamilies,
}

impl Args {
    fn reach(&self) -> Reach {
        match (self.all, self.keep_family) {
            (false, _) => Reach::OneCell,
            (true, true) => Reach::AllCells,
            (true, false) => Reach::AllCellsAndFamilies,
        }
    }
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let deployed = deploy(&args, globals, build::release).await;
    deployed.map(|()| Exit::Done).inspect_err(|error| args.without.suggest(globals.output(), error))
}

/// `prepare` makes a release or a draft.
pub(crate) async fn deploy(
    args: &Args,
    globals: &Globals,
    prepare: fn(&Path, Output) -> Result<Release>,
) -> Result<()> {
    let session = Session::open(globals).await?;
    let name = args.name.clone().map_or_else(|| build::name_of(&args.source), Ok)?;
    let mut release = prepare(&args.source, *session.output)?;
    Interface::of(&release.wasm).with_context(|| format!("cannot deploy {}", args.source.display()))?;
    args.without.apply(&session).await;
    upgrade_path::consult_deployed(&session, &mut release).await?;

    // Another run with --all keeps the turn until its upgrades have ended, perhaps by being cancelled.
    let under_way =
        if args.all { migration::all_under_way(&session, session.tenant).await? } else { Vec::new() };
    let turn = session.home.take_turn(session.client.public())?;
    let deployment = Deployment {
        session: &session,
        name: &name,
        release: &release,
        waived: &args.without_conversion,
        turn,
        allows_untried: args.untried,
    };
    args.lost.mend_count(&session, &name).await?;
    match existing_cell(&session, &name, args).await? {
        Some(cell) => deployment.upgrade(cell, &args.upgrade, args.reach(), under_way).await,
        None => {
            ensure!(!args.all, "there is no cell named `{name}`, so --all has nothing to go by");
            let init = init_args(&session, &release.wasm, &args.init).await?;
            deployment.create(SubnetId(args.subnet.unwrap_or(0)), init, args).await
        }
    }
}

pub(crate) async fn existing_cell(session: &Session, name: &str, args: &Args) -> Result<Option<CellId>> {
    let existing = if name.parse::<CellId>().is_ok() {
        Some(session.cell(name).await?)
    } else {
        session.find(name).await?
    };
    if existing.is_none() {
        check_new_name(name)?;
    }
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
        args.lost.require_same(session, name, cell).await?;
    }
    Ok(existing)
}

/// A name that looks like another would get a second cell or family, where a change of the first was meant.
pub(crate) fn check_new_name(name: &str) -> Result<()> {
    // Escaping leaves alone what can be printed, but for a combining mark that nothing precedes.
    let is_unseen =
        |it: char| it.is_whitespace() || format!("a{it}").escape_debug().any(|it| it == '{') && it != '{';
    ensure!(
        !name.starts_with(is_unseen) && !name.ends_with(is_unseen) && !name.contains(char::is_control),
        "nothing was created, since the name {name:?} has a control character, or begins or ends with one that cannot be seen. \
         A script with CRLF line endings or a byte order mark gives such names"
    );
    Ok(())
}

pub(crate) async fn init_args(session: &Session, module: &[u8], words: &[String]) -> Result<Vec<u8>> {
    let interface = Interface::of(module)?;
    let words = session.sealing.seal_words(interface.init(), words.into()).await?;
    let args = values::handler_args(interface.init(), &words)?;
    values::refuse_repeats(Interface::named_by(module)?.init(), &args)?;
    Ok(args)
}

/// Records the release around `work`, which gives it to a cell or a family. If that fails with a manager's denial, nothing has
/// taken the module, so its new conversions are drafts again.
pub(crate) async fn releasing<T>(
    release: &Release,
    output: Output,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (earlier, outcome) = (release.record_as_sent()?, work.await);
    let recorded = match &outcome {
        Ok(_) => release.record(),
        Err(error) if is_denial(error) => release.retract(earlier),
        Err(_) => Ok(()),
    };
    // The lines still say `sent`, which is safe.
    recorded.unwrap_or_else(|error| output.remark(format!("warning: {error:#}")));
    outcome
}

fn is_denial(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::ManagerDenied(_)))
}

struct Deployment<'a> {
    session: &'a Session,
    name: &'a str,
    release: &'a Release,
    /// The conversions of other modules that the release may lack.
    waived: &'a [String],
    /// The lock on the key. It is given up during a migration, so that other commands can sign meanwhile.
    turn: File,
    allows_untried: bool,
}

impl Deployment<'_> {
    async fn create(&self, subnet: SubnetId, args: Vec<u8>, flags: &Args) -> Result<()> {
        let upgrade_words = &flags.upgrade;
        let (manager, tenant) = (self.session.owners_manager(subnet).await?, self.session.tenant);
        let module = manager.deploy(&self.release.wasm).await?;
        // A run that was stopped may have sent the same creation, which has had its turn only now.
        if let Some(cell) = manager.find(self.name).await?
            && manager.summary(cell.number).await?.is_some_and(|it| it.module == module)
        {
            return self.upgrade(cell, upgrade_words, Reach::OneCell, Vec::new()).await;
        }
        // This manager checks the name on its own subnet only. Of two runs that create it on two subnets at once, one either
        // finds the other's cell here, or uses up the nonce that the other has fixed for its `create` by the call above.
        let check_name = async |other| {
            let theirs = self.session.catch_up_with(other, tenant, subnet).await?;
            // Only its `realign` tells this subnet, and so a bridge, that the new cell may stand for a lost one.
            ensure!(
                !theirs.knows_restore().await?,
                "subnet {other} has been restored, and may have lost a cell named `{}`, so nothing was created. Its operator must first \
                 run `tess realign`",
                self.name
            );
            let namesake = theirs.find(self.name).await?;
            ensure!(
                namesake.is_none(),
                "subnet {other} has a cell named `{}` after all; run this again",
                self.name
            );
            Ok(())
        };
        let others = self.session.subnets().await?.into_iter().filter(|other| *other != subnet);
        try_join_all(others.map(check_name)).await?;
        let choice = number::choose(self.session, &manager, self.name, flags.lost).await?;
        let create = Create { number: choice.number, name: Some(self.name.into()), module, args };
        let created = async { Ok(choice.create(self.session, &manager, &create).await?) };
        let cell = releasing(self.release, *self.session.output, created).await?;
        self.session.home.note_cell(tenant, self.name, Some(cell));
        // The cell exists, so a note that cannot be written must not fail the command.
        _ = self.note_unused_arguments(cell, upgrade_words).await;
        self.report(
            "created",
            cell,
            1,
            &BTreeSet::new(),
            &[],
            format!("Created {}, cell {cell}.", self.name),
        );
        Ok(())
    }

    fn report(
        &self,
        action: &str,
        cell: CellId,
        cells: usize,
        families: &BTreeSet<String>,
        warnings: &[String],
        text: String,
    ) {
        let module = self.release.module;
        let json = json!({ "action": action, "name": self.name, "cell": cell.to_string(), "module": module, "cells": cells, "families": families, "warnings": warnings });
        self.session.output.result(json, text);
    }
}

/// Lets each subnet's work end, so that no call is left unknown when another fails, and then gives the first failure.
async fn side_by_side<T>(work: impl Iterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    join_all(work).await.into_iter().collect()
}
