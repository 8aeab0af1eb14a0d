//! `tess network-file`: the network file, for someone who may no longer be able to reach any of its members.

use anyhow::Result;
use tess_ceremony::SignedGenesis;

use crate::Globals;
use crate::output::Exit;
use crate::session::{Session, on_each};

/// Only addresses change, which the founders' signatures and the network's id do not cover. A silent subnet keeps those that
/// were last known, and is named in an error.
pub(crate) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let mut signed_genesis: SignedGenesis =
        serde_json::from_str(&tess_node::read_text(globals.dir()?.join("network.json"))?)?;
    let learn = async |subnet| Ok(session.pool.learn_directory(subnet).await?);
    let errors = on_each(signed_genesis.network.subnet_ids(), learn).await;
    let present = session.pool.verifier().present_network();
    for (subnet, present) in signed_genesis.network.subnets.iter_mut().zip(&present.subnets) {
        for (listed, holder) in subnet.members.iter_mut().zip(&present.members) {
            listed.addresses = holder.addresses.clone();
        }
    }
    session
        .output
        .result(serde_json::to_value(&signed_genesis)?, serde_json::to_string_pretty(&signed_genesis)?);
    Ok(session.output.errors(errors.into_iter().map(|it| it.context("the file may have old addresses"))))
}
