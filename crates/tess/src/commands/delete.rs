//! `tess delete`.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tess_crypto::Hash;
use tess_governance::directory::check_no_members;
use tess_protocol::CellId;
use tess_protocol::manager::SetFamily;
use tess_session::on_each;

use crate::Globals;
use crate::commands::list::shown;
use crate::output::Exit;
use crate::session::Session;

#[derive(clap::Args)]
#[group(id = "delete")]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub(crate) struct Args {
    /// A cell's name, or an id such as 0.1.1
    #[arg(group = "what")]
    pub(crate) cell: Option<String>,
    /// The cell's id. Without it nothing is deleted, and the cell is only shown
    #[arg(long, requires = "cell", value_name = "ID")]
    confirm: Option<CellId>,
    /// Delete a family that has no members
    #[arg(long, group = "what", value_name = "NAME")]
    pub(crate) family: Option<String>,
    /// Delete one module, on every subnet where nothing uses it
    #[arg(long, group = "what", value_name = "HASH", value_parser = module_hash)]
    pub(crate) module: Option<Hash>,
    /// Delete every module that no cell or family uses
    #[arg(long, group = "what")]
    unused_modules: bool,
}

fn module_hash(text: &str) -> Result<Hash> {
    hex::FromHex::from_hex(text)
        .map(Hash)
        .context("a module's hash is 64 hex digits, as `tess modules` shows it")
}

pub(crate) async fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let _turn = session.home.take_turn(session.client.public())?;
    match (&args.cell, &args.family) {
        (Some(_), _) => delete_cell(&session, &args).await,
        (_, Some(name)) => delete_family(&session, name).await,
        _ => delete_modules(&session, args.module).await,
    }
}

/// A name may have come to stand for another cell, and an id never does. So the user must give the id.
pub(crate) async fn confirmed_cell(session: &Session, args: &Args) -> Result<(CellId, String)> {
    let cell = session.cell(args.cell.as_deref().context("name a cell, a --family or a --module")?).await?;
    ensure!(cell.tenant == session.tenant, "cell {cell} is of tenant {}; say so with --tenant", cell.tenant);
    ensure!(!cell.is_manager(), "cell {cell} is the tenant's manager, which cannot be deleted");
    let entry = session.manager(cell.subnet).entry(cell.number).await?;
    let entry =
        entry.with_context(|| format!("there is no cell {cell}. It may have been deleted already"))?;
    let words =
        entry.name.text().map_or(format!("cell {cell}"), |name| format!("{}, cell {cell}", shown(&name)));
    match args.confirm {
        Some(confirmed) if confirmed == cell => Ok((cell, words)),
        Some(confirmed) => bail!("nothing was deleted: this is {words}, and --confirm names {confirmed}"),
        None => bail!(
            "nothing was deleted. This would delete {words}, with all that it holds, and cannot be undone. \
             To go ahead, add --confirm {cell}"
        ),
    }
}

async fn delete_cell(session: &Session, args: &Args) -> Result<Exit> {
    let (cell, words) = confirmed_cell(session, args).await?;
    session.owners_manager(cell.subnet).await?.delete(cell.number).await?;
    let text = format!("Deleted {words}. Its storage comes back over the next blocks.");
    session.output.result(json!({ "action": "deleted", "cell": cell.to_string() }), text);
    Ok(Exit::Done)
}

async fn delete_family(session: &Session, name: &str) -> Result<Exit> {
    let copies = super::family::copies(session, name).await?;
    ensure!(
        copies.iter().any(|(_, copy)| copy.is_some()),
        "tenant {} has no family `{name}`",
        session.tenant
    );
    // A subnet without a copy may have missed the order that sets it, and needs the stamp (rule `orders.dated`).
    let subnets = Vec::from_iter(copies.into_iter().map(|(subnet, _)| subnet));
    check_no_members(session, session.tenant, name).await?;
    let set = SetFamily { name: name.into(), family: None };
    let delete = async |subnet| Ok(session.owners_manager(subnet).await?.set_family(&set).await.map(drop)?);
    let mut errors = on_each(subnets.iter().copied(), delete).await;
    errors.extend(super::family::on_late_subnets(session, &subnets, delete).await);
    if errors.is_empty() {
        session
            .output
            .result(json!({ "action": "deleted", "family": name }), format!("Deleted family {name}."));
    }
    Ok(session.output.errors(errors))
}

async fn delete_modules(session: &Session, only: Option<Hash>) -> Result<Exit> {
    let deleted = std::cell::Cell::new(0);
    let delete = async |subnet| {
        session.catch_up(subnet).await?;
        let mut modules = session.manager(subnet).modules().await?;
        modules.retain(|(module, entry)| entry.users == 0 && only.is_none_or(|only| only == *module));
        for (module, entry) in modules {
            session.owners_manager(subnet).await?.delete_module(&module).await?;
            deleted.set(deleted.get() + 1);
            let json =
                json!({ "action": "deleted", "subnet": subnet, "module": module, "bytes": entry.bytes });
            session.output.result(json, format!("Deleted module {module} on subnet {subnet}."));
        }
        Ok(())
    };
    let errors = session.on_subnets(None, delete).await;
    if errors.is_empty() && deleted.get() == 0 {
        ensure!(only.is_none(), "nothing was deleted: no subnet has that module unused. See `tess modules`");
        session.output.remark("No module is unused.");
    }
    Ok(session.output.errors(errors))
}
