//! `tess network-file`: the network file, for someone who may no longer be able to reach any of its members.

use anyhow::Result;
use futures_util::future::join_all;
use tess_ceremony::SignedGenesis;
use tess_client::{ConnectionPool, Options, Verifier};
use tess_protocol::{Addresses, Network, NodeId, OtherAddresses};
use tess_session::on_each;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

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
    let others = join_all(present.nodes().map(|node| other_addresses(&session, &present, node))).await;
    signed_genesis.network.other_addresses = others.concat();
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

/// What a seat's entry cannot say, in the order in which clients are to try it. They try the entry last. An added subnet has no
/// entries, and other subnets tell only where its founders were.
async fn other_addresses(session: &Session, present: &Network, node: NodeId) -> Vec<OtherAddresses> {
    let file = session.pool.network();
    let Some((founder, holder)) = file.member(node).zip(present.member(node)) else { return Vec::new() };
    let mut places = vec![&holder.addresses];
    for listed in file.addresses_of(node).filter(|_| founder.link == holder.link) {
        if !places.contains(&listed) {
            places.push(listed);
        }
    }
    // The file's address is the older after a move by an order, and the newer after an edit. Only the member can tell which.
    if !session.uses_gateways && places.iter().any(|it| it.api != holder.addresses.api) {
        let answers = join_all(places.iter().map(|it| answers_at(session, present, node, it))).await;
        if answers.contains(&true) {
            places =
                places.into_iter().zip(answers).filter_map(|(it, answers)| answers.then_some(it)).collect();
        }
    }
    // An added subnet is always listed, so that `tess realign` knows of it even if a restore has lost its order.
    let is_added = usize::from(node.subnet.0) >= file.founding_subnets();
    places.pop_if(|last| !is_added && *last == &holder.addresses);
    places.into_iter().map(|it| OtherAddresses { node, addresses: it.clone() }).collect()
}

/// Whether this very node answers there.
async fn answers_at(session: &Session, present: &Network, node: NodeId, addresses: &Addresses) -> bool {
    let mut network = Network { other_addresses: Vec::new(), ..present.clone() };
    network.subnets[usize::from(node.subnet.0)].members[usize::from(node.index.0)].addresses =
        addresses.clone();
    let options = Options { timeout: session.pool.timeout(), ..Options::default() };
    let Ok(verifier) = Verifier::new(network.into()) else { return false };
    ConnectionPool::sharing(verifier.into(), options).status(node).await.is_ok()
}
