//! `tess cells`, `tess modules` and `tess families`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::{Value, json};
use tess_client::Manager;
use tess_protocol::catalog::{CellEntry, CellName, Family, ModuleEntry};
use tess_protocol::{CellId, SubnetId};
use tess_session::text::{count, joined};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

#[derive(clap::Args)]
#[group(id = "list")]
pub(crate) struct Args {
    /// Only those on this subnet
    #[arg(long)]
    subnet: Option<u16>,
}

#[derive(clap::Args)]
pub(crate) struct Cells {
    /// Only the members of this family
    #[arg(long, value_name = "NAME")]
    family: Option<String>,
    #[command(flatten)]
    list: Args,
}

type Line = (Value, String);

pub(crate) async fn cells(Cells { family, list: args }: Cells, globals: &Globals) -> Result<Exit> {
    let is_wanted = |(_, entry): &(CellId, CellEntry)| {
        family
            .as_ref()
            .is_none_or(|family| matches!(&entry.name, CellName::Member(it) if it.family == *family))
    };
    let line = |(cell, CellEntry { module, name, .. }): (CellId, CellEntry)| {
        let (cell, name) = (cell.to_string(), name.text());
        let text =
            format!("{cell:<16}  {:.12}  {}", module.to_string(), shown(name.as_deref().unwrap_or("")));
        (json!({ "cell": cell, "name": name, "module": module }), text)
    };
    list(args, globals, "cell", async |manager| {
        Ok(manager.cells().await?.into_iter().filter(is_wanted).map(line).collect())
    })
    .await
}

pub(crate) async fn modules(args: Args, globals: &Globals) -> Result<Exit> {
    list(args, globals, "module", async |manager| {
        let subnet = manager.cell(0).subnet;
        let line = |(module, ModuleEntry { bytes, users })| {
            let used = if users == 0 { "unused".into() } else { count(users as usize, "user") };
            let json = json!({ "subnet": subnet, "module": module, "bytes": bytes, "users": users });
            (json, format!("subnet {subnet}  {module}  {bytes:>6} bytes  {used}"))
        };
        Ok(manager.modules().await?.into_iter().map(line).collect())
    })
    .await
}

pub(crate) async fn families(args: Args, globals: &Globals) -> Result<Exit> {
    list(args, globals, "record", async |manager| {
        let subnet = manager.cell(0).subnet;
        let line = |(name, Family { subnets, module, creators, earlier }): (String, Family)| {
            let creators = Vec::from_iter(creators.iter().map(CellId::to_string));
            let text = format!(
                "subnet {subnet}  {}  module {:.12}  on subnets {}{}  created by {}",
                shown(&name),
                module.to_string(),
                joined(&subnets),
                String::from_iter(earlier.iter().rev().map(|list| format!(", before that {}", joined(list)))),
                if creators.is_empty() { "no cell".into() } else { joined(&creators) }
            );
            let json = json!({ "subnet": subnet, "family": name, "module": module, "subnets": subnets, "creators": creators, "earlier": earlier });
            (json, text)
        };
        Ok(manager.families().await?.into_iter().map(line).collect())
    })
    .await
}

/// A subnet that is down is an error, but the others' lines are still shown.
async fn list(
    Args { subnet }: Args,
    globals: &Globals,
    noun: &str,
    lines_of: impl AsyncFn(Manager) -> Result<Vec<Line>>,
) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let lines = RefCell::new(BTreeMap::new());
    let read = async |subnet: SubnetId| {
        session.catch_up(subnet).await?;
        let found = lines_of(session.manager(subnet)).await?;
        lines.borrow_mut().insert(subnet, found);
        Ok(())
    };
    let errors = session.on_subnets(subnet, read).await;
    let lines = Vec::from_iter(lines.take().into_values().flatten());
    let total = count(lines.len(), noun);
    lines.into_iter().for_each(|(json, text)| session.output.result(json, text));
    if errors.is_empty() {
        session.output.remark(format!("{total} of tenant {}.", session.tenant));
    }
    Ok(session.output.errors(errors))
}

/// Strangers choose members' names, and a terminal obeys control characters.
pub(crate) fn shown(name: &str) -> String {
    name.replace(char::is_control, "\u{fffd}")
}
