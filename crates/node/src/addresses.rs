//! Where a member can be reached. Once a subnet has reshared, both its roster and the network file give addresses.
//!
//! A node can move by an order or by an edit of the file, and nothing tells which of the two is newer. So both count.

use std::collections::BTreeSet;

use anyhow::{Error, Result};
use tess_net::Listener;
use tess_protocol::{Addresses, Member, Network};
use tess_server::process::listen;

/// A member's addresses for one port. There is at least one.
#[derive(Clone, Debug)]
pub struct Places {
    usual: Vec<String>,
    /// The file's addresses for which the roster has another use.
    last_resort: Vec<String>,
}

impl Places {
    pub fn all(self) -> Vec<String> {
        self.usual.into_iter().chain(self.last_resort).collect()
    }

    /// Opens each usual address that it can, or else a last resort. Returns those that are open, and why the others are not.
    pub async fn open(self, listen: impl AsyncFn(&str) -> Result<Listener>) -> (Vec<Listener>, Vec<Error>) {
        let (wanted, mut listeners, mut errors) = (self.usual.len(), Vec::new(), Vec::new());
        for (place, address) in self.all().iter().enumerate() {
            if place < wanted || listeners.is_empty() {
                match listen(address).await {
                    Ok(listener) => listeners.push(listener),
                    Err(error) => errors.push(error),
                }
            }
        }
        (listeners, errors)
    }

    /// The same places with other ports.
    pub fn try_map(self, change: impl Fn(&str) -> Result<String>) -> Result<Self> {
        let change = |addresses: Vec<String>| addresses.iter().map(|it| change(it)).collect::<Result<_>>();
        Ok(Self { usual: change(self.usual)?, last_resort: change(self.last_resort)? })
    }
}

impl From<String> for Places {
    fn from(address: String) -> Self {
        Self { usual: vec![address], last_resort: Vec::new() }
    }
}

/// The roster's address for that `port`, and the file's if that lists the member's keys.
pub fn of(member: &Member, present: &Network, file: &Network, port: fn(&Addresses) -> &str) -> Places {
    let is_taken = |address: &str| {
        let mut members = present.subnets.iter().flat_map(|subnet| &subnet.members);
        members.any(|it| it.addresses.peer == address || it.addresses.api_socket() == address)
    };
    let ordered = port(&member.addresses);
    let seat = file.nodes().find(|node| file.member(*node).is_some_and(|it| it.link == member.link));
    let listed = BTreeSet::from_iter(seat.into_iter().flat_map(|node| file.addresses_of(node)).map(port));
    let (last_resort, mut usual): (_, Vec<_>) =
        listed.into_iter().filter(|it| *it != ordered).map(String::from).partition(|it| is_taken(it));
    usual.push(ordered.into());
    Places { usual, last_resort }
}

/// Listens where `[listen]` says, if it names the port.
pub(crate) async fn listen_as_set(setting: Option<&str>, port: &str) -> Result<Option<Listener>> {
    let Some(address) = setting else { return Ok(None) };
    listen(address, port).await.map(Some)
}

/// Unless the port is open `as_set`, listens on each usual address that it can, or else on the last resort. Also returns where the first is.
pub(crate) async fn listen_on_any(
    as_set: Option<Listener>,
    places: Places,
    port: &str,
) -> Result<(Listener, String)> {
    let (listeners, mut errors) = match as_set {
        Some(listener) => (vec![listener], Vec::new()),
        None => places.open(async |address| listen(address, port).await).await,
    };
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

#[cfg(test)]
mod tests {
    use tess_crypto::PublicKey;

    use super::*;

    fn network(ports: [[&str; 2]; 2]) -> Network {
        let addresses = |node: tess_protocol::NodeId| {
            let [peer, api] = ports[usize::from(node.index.0)].map(String::from);
            Addresses { peer, api }
        };
        Network::deal([1; 32], NOBODY, 1, 2, addresses).0
    }

    const NOBODY: PublicKey = PublicKey([0; 32]);

    /// For the first member's peer port.
    fn assert_places(present: &Network, usual: &[&str], last_resort: Option<&str>) {
        let file = network([["a:1", "a:2"], ["b:1", "b:2"]]);
        let places = of(&present.subnets[0].members[0], present, &file, |it| &it.peer);
        assert_eq!(places.usual, usual);
        assert_eq!(places.last_resort, last_resort.as_slice());
    }

    /// Bug 1800.
    #[test]
    fn an_order_can_give_a_member_an_address_that_another_has_freed() {
        let mut present = network([["b:1", "b:2"], ["c:1", "c:2"]]);
        assert_places(&present, &["a:1", "b:1"], None);
        present.subnets[0].members[1].link = NOBODY;
        assert_places(&present, &["a:1", "b:1"], None);
    }

    /// Bug 1802.
    #[test]
    fn a_listed_address_gives_way_to_any_port_of_the_roster() {
        assert_places(&network([["a:3", "a:1"], ["b:1", "b:2"]]), &["a:3"], Some("a:1"));
        assert_places(&network([["a:3", "a:2"], ["b:1", "https://a:1"]]), &["a:3"], Some("a:1"));
        assert_places(&network([["b:1", "b:2"], ["a:1", "a:2"]]), &["b:1"], Some("a:1"));
    }

    #[tokio::test]
    async fn the_last_resort_is_opened_only_if_nothing_else_can_be() {
        let stranger = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for (usual, expected) in
            [("127.0.0.1:0".into(), "127.0.0.1"), (stranger.local_addr().unwrap().to_string(), "127.0.0.2")]
        {
            let places = Places { usual: vec![usual], last_resort: vec!["127.0.0.2:0".into()] };
            let (listener, _) = listen_on_any(None, places, "peer").await.unwrap();
            assert_eq!(Vec::from_iter(listener.addresses().iter().map(|it| it.ip().to_string())), [expected]);
        }
    }
}
