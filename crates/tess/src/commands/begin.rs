use anyhow::Result;
use serde_json::json;
use tess_governance::begin::begin;
use tess_governance::key_for;
use tess_protocol::{SubnetId, TenantId};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

#[derive(clap::Args)]
#[group(id = "begin")]
pub(crate) struct Args {
    /// Only this subnet, which may be an added one [default: all that the network was founded with]
    #[arg(long)]
    subnet: Option<u16>,
    /// Begin an empty chain, though this folder has seen the subnet run. All of its data is then gone
    #[arg(long)]
    again: bool,
}

pub(crate) async fn run(Args { subnet, again }: Args, globals: &Globals) -> Result<Exit> {
    let (session, key) = (Session::open_to_look(globals).await?, key_for(TenantId::OPERATOR, globals)?);
    let print = |subnet: SubnetId| {
        session.output.result(json!({ "subnet": subnet }), format!("Subnet {subnet} has a chain."))
    };
    Ok(session.output.errors(begin(&session, &key, subnet.map(SubnetId), again, print).await))
}
