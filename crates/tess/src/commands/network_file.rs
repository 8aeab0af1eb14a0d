//! `tess network-file`: the network file, for someone who may no longer be able to reach any of its members.

use anyhow::Result;
use tess_ceremony::SignedGenesis;
use tess_protocol::{Network, OtherAddresses};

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
    let (mut asked, mut errors) = (0, Vec::new());
    // Each subnet may tell of further ones.
    while asked < session.pool.network().subnets.len() {
        let network = session.pool.network();
        errors.extend(on_each(network.subnet_ids().skip(asked), learn).await);
        asked = network.subnets.len();
    }
    let present = session.pool.verifier().present_network();
    signed_genesis.network.other_addresses = other_addresses(session.pool.network(), &present);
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

/// What the members' entries cannot say. An added subnet has none, and other subnets tell only where its founders were. And a founder
/// that is not where its roster says may have moved by an edit of the `file`, so the file's addresses stay.
fn other_addresses(file: &Network, present: &Network) -> Vec<OtherAddresses> {
    let mut others = Vec::new();
    for node in present.nodes() {
        let Some((founder, holder)) = file.member(node).zip(present.member(node)) else { continue };
        let is_added = usize::from(node.subnet.0) >= file.founding_subnets();
        let known = if is_added { &founder.addresses } else { &holder.addresses };
        let listed = file.addresses_of(node).filter(|_| founder.link == holder.link);
        for addresses in listed.chain([&holder.addresses]).filter(|it| *it != known) {
            let other = OtherAddresses { node, addresses: addresses.clone() };
            if !others.contains(&other) {
                others.push(other);
            }
        }
    }
    others
}
