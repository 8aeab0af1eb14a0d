//! `tess network-file`: the network file, for someone who may no longer be able to reach any of its members.

use anyhow::Result;
use futures_util::future::try_join_all;
use tess_ceremony::SignedGenesis;

use crate::Globals;
use crate::commands::govern::epochs::Epochs;
use crate::output::Exit;
use crate::session::Session;

/// Only addresses change, which the founders' signatures and the network's id do not cover.
pub(crate) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let mut signed_genesis: SignedGenesis =
        serde_json::from_str(&tess_node::read_text(globals.dir()?.join("network.json"))?)?;
    let read = async |subnet| {
        session.catch_up(subnet).await?;
        Epochs::read(&session, &session.pool, subnet).await
    };
    let epochs = try_join_all(signed_genesis.network.subnet_ids().map(read)).await?;
    for (subnet, epochs) in signed_genesis.network.subnets.iter_mut().zip(epochs) {
        for (listed, holder) in subnet.members.iter_mut().zip(epochs.present.members) {
            listed.addresses = holder.addresses;
        }
    }
    session
        .output
        .result(serde_json::to_value(&signed_genesis)?, serde_json::to_string_pretty(&signed_genesis)?);
    Ok(Exit::Done)
}
