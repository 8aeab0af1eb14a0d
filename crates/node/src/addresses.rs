//! Where a member can be reached. Once a subnet has reshared, both its roster and the network file give addresses.
//!
//! A node can move by an order or by an edit of the file, and nothing tells which of the two is newer. So both count.

use anyhow::Result;
use tess_net::Listener;
use tess_protocol::{Addresses, Member, Network};
use tess_server::process::listen;

/// The member's addresses for one `port`: the file's, if that lists its keys, and then the roster's. There are one or two.
pub(crate) fn of(
    member: &Member,
    present: &Network,
    file: &Network,
    port: fn(&Addresses) -> &str,
) -> Vec<String> {
    let members = |network| Network::nodes(network).filter_map(move |node| network.member(node));
    let is_anothers = |network, address| {
        members(network).any(|it| it.link != member.link && port(&it.addresses) == address)
    };
    let ordered = port(&member.addresses);
    let listed = members(file).find(|it| it.link == member.link).map(|it| port(&it.addresses));
    match listed.filter(|listed| *listed != ordered && !is_anothers(present, *listed)) {
        None => vec![ordered.into()],
        Some(listed) if is_anothers(file, ordered) => vec![listed.into()],
        Some(listed) => vec![listed.into(), ordered.into()],
    }
}

/// Listens on each of these that it can, and fails if there is none. Also returns where the first of those is.
pub(crate) async fn listen_on_any(addresses: Vec<String>, port: &str) -> Result<(Listener, String)> {
    let (mut listeners, mut errors) = (Vec::new(), Vec::new());
    for address in &addresses {
        match listen(address, port).await {
            Ok(listener) => listeners.push(listener),
            Err(error) => errors.push(error),
        }
    }
    let mut listeners = listeners.into_iter();
    let Some(mut first) = listeners.next() else { return Err(errors.remove(0)) };
    for error in errors {
        tracing::warn!(
            "the network file and the roster give this node different addresses, and one is of no use: {error:#}"
        );
    }
    let place = first.to_string();
    for other in listeners {
        tracing::info!("the {port} port is also open at {other}, which the roster names");
        first.merge(other);
    }
    Ok((first, place))
}
