//! `--link-mbit`: each node is a host in a network namespace of its own, behind a link that the kernel limits.
//!
//! ```text
//! node | eth0 ==tbf each way== eth0 | router | tun0 --delay line-- tun0 | router | eth0 ==== eth0 | another node, or users
//! ```
//!
//! Each site's users are one more host, with no limit, and the driver itself is the last. Nothing is changed in the machine's own
//! namespace, so any number of sales can run at once.

mod calibration;
mod delay_line;
mod emulator;
mod host;
mod namespace;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
pub use calibration::Calibration;
use emulator::Emulator;
pub use emulator::LinksUsage;
use emulator::Totals;
use namespace::Namespace;
use tess_cluster::{Cluster, Folder, Options};
use tess_protocol::NodeId;

use crate::Sites;

/// The emulated network of one sale.
pub struct Links {
    emulator: Emulator,
    /// The first hosts are the nodes'.
    hosts: BTreeMap<NodeId, usize>,
}

/// Who is on a host, and at which site.
#[derive(Clone, Copy)]
enum Occupant {
    Node(usize),
    Users(usize),
    Driver,
}

impl Occupant {
    fn rtt(self, other: Self, sites: &Sites) -> Duration {
        match (self, other) {
            (Self::Node(one), Self::Node(another)) => sites.between(one, another),
            (Self::Users(users), Self::Node(node)) | (Self::Node(node), Self::Users(users)) => {
                sites.user_to_node(users, node)
            }
            _ => Duration::ZERO,
        }
    }
}

impl Links {
    /// As [`Cluster::create`], but the links add the round trips that `options` would have the nodes add.
    pub(crate) fn create_cluster(
        mbit: u32,
        sites: Option<&Sites>,
        dir: &Path,
        options: Options,
    ) -> Result<(Cluster, Self)> {
        // Without root, this fails before any key has been written.
        Namespace::create()?;
        tess_cluster::raise_open_files();
        let nodes = usize::from(options.subnets) * usize::from(options.nodes);
        let options =
            Options { hosts: (0..nodes).map(|it| host::address(it).to_string()).collect(), ..options };
        let network = Folder::create(dir, &options)?.network().clone();

        let (mut hosts, mut occupants) = (BTreeMap::new(), vec![Occupant::Driver; nodes]);
        for (node, member) in network.nodes().filter_map(|node| Some((node, network.member(node)?))) {
            let host = host::number(*member.addresses.peer.parse::<SocketAddrV4>()?.ip());
            hosts.insert(node, host);
            occupants[host] = Occupant::Node(node.index.0.into());
        }
        occupants.extend(
            (0..sites.map_or(0, |sites| sites.names.len())).map(Occupant::Users).chain([Occupant::Driver]),
        );

        let limits: Vec<_> =
            occupants.iter().map(|it| matches!(it, Occupant::Node(_)).then_some(mbit)).collect();
        let emulator = Emulator::start(&limits, |from, to| {
            sites.map_or(options.rtt, |sites| occupants[from].rtt(occupants[to], sites))
        })?;
        let namespaces =
            hosts.iter().map(|(node, host)| (*node, emulator.hosts()[*host].namespace.0.clone())).collect();
        let options = Options { namespaces, rtt: Duration::ZERO, rtt_by_index: Vec::new(), ..options };
        Ok((Cluster::open(dir, options)?, Self { emulator, hosts }))
    }

    /// Does the work where it can reach the nodes, which is on the driver's host if there are links.
    pub(crate) fn as_driver<T: Send>(
        links: Option<&Self>,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        match links.and_then(|links| links.emulator.hosts().last()) {
            Some(driver) => driver.namespace.run(work),
            None => work(),
        }
    }

    /// Moves this thread to the host of that site's users.
    pub(crate) fn enter_site(&self, site: usize) -> Result<()> {
        self.emulator.hosts()[self.hosts.len() + site].namespace.enter()
    }

    pub(crate) fn received_bytes(&self, node: NodeId) -> Result<u64> {
        self.emulator.hosts()[self.hosts[&node]].received_bytes()
    }

    pub(crate) fn totals(&self) -> Result<Totals> {
        self.emulator.totals()
    }

    pub(crate) fn usage_since(&self, before: &Totals) -> Result<LinksUsage> {
        self.emulator.usage_since(before)
    }
}
