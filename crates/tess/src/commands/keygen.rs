use std::fs;

use anyhow::{Context, Result};
use serde_json::json;
use tess_ceremony::{Entry, Keys};
use tess_protocol::SubnetId;
use tess_session::secrets;

use crate::Globals;
use crate::output::Exit;

#[derive(clap::Args)]
#[group(id = "keygen")]
pub(crate) struct Args {
    /// Make the key that admits tenants, in place of a node's keys
    #[arg(long, conflicts_with = "node")]
    operator: bool,
    #[command(flatten)]
    node: Option<Node>,
}

#[derive(clap::Args)]
#[group(id = "node")]
struct Node {
    /// What the other operators should call this node
    #[arg(long, required = false, required_unless_present = "operator")]
    name: String,
    /// Which subnet it joins, counting from 0
    #[arg(long, required = false, required_unless_present = "operator")]
    subnet: u16,
    /// Where other nodes reach it
    #[arg(long, required = false, required_unless_present = "operator", value_name = "HOST:PORT")]
    peer: String,
    /// Where clients reach it. Put https:// before it if it uses TLS
    #[arg(long, required = false, required_unless_present = "operator", value_name = "HOST:PORT")]
    api: String,
}

/// Keys that exist are kept, so running it again only prints their lines again.
pub(crate) fn run(args: Args, globals: &Globals) -> Result<Exit> {
    let (dir, output) = (globals.made_dir()?, globals.output());
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let Some(Node { name, subnet, peer, api }) = args.node else {
        let operator = tess_session::home::key_in(&dir.join(secrets::OPERATOR))?.public();
        output.result(json!({ "operator": operator }), format!("operator = \"{operator}\""));
        return Ok(Exit::Done);
    };

    let file = dir.join(secrets::KEYS);
    if !file.exists() {
        secrets::create(&file, &Keys::random()?)?;
    }
    let Keys { voting, link } = secrets::read(&file)?;
    let entry =
        Entry { name, subnet: SubnetId(subnet), peer, api, voting: voting.public(), link: link.public() };
    entry.check_addresses()?;
    output.remark(format!("The secret keys are in {}. Only these lines go to the roster:", file.display()));
    output.result(json!(entry), entry.to_toml()?);
    Ok(Exit::Done)
}
