use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tess_node::{Conditions, Pace};
use tess_protocol::NodeId;
use tess_protocol::limits::SUBNET_NODES_MAX;

#[derive(Clone, Debug)]
pub struct Options {
    /// Run as `BINARY node --config FILE --supervised`. See [`crate::Binary`].
    pub binary: PathBuf,

    /// This and the next five shape a new network. One that exists keeps its own.
    pub subnets: u16,
    /// In each subnet.
    pub nodes: u8,
    /// Nodes are dealt over these in turn. With none, the network gets a loopback address of its own, so
    /// that any number of networks can start at once on the same ports.
    pub hosts: Vec<String>,
    /// Each node takes three ports from here up: peer, API and admin.
    pub base_port: u16,
    /// How many gateways the network file lists, if its keys are dealt. They are on the first host, and take two
    /// ports each after its nodes'. [`crate::Gateway::start_listed`] starts them.
    pub gateways: u8,
    /// Whether a new network's keys come from a ceremony between processes. If not, they are dealt.
    /// With a ceremony nobody ever holds a whole key. It is off because dealing is quicker, and one user runs all of a
    /// local network anyway; a ceremony of 2 x 13 nodes took 1.3 s. Turn it on to test the founding. The gain was not
    /// measured. See journal/key-generation.md.
    pub ceremony: bool,

    /// Between any two nodes, and between a client and a node. The nodes add all of it.
    pub rtt: Duration,
    /// Further round trips between nodes, by the index of each in its subnet. It is empty if all are equally far apart.
    pub rtt_by_index: Vec<Vec<Duration>>,
    /// A cap on what each node sends.
    pub bandwidth_mbit_s: Option<u32>,
    pub memory_budget_mib: Option<usize>,
    pub pace: Pace,
    /// The Unix time, in seconds, at which the nodes stop for an upgrade.
    pub stop_at: Option<u64>,
    /// The addresses that nodes take for their gateways'.
    pub named_gateways: Vec<std::net::IpAddr>,
    /// Whether nodes serve metrics and probes, on the port after their API's.
    /// It is off as it is in a node, since the port asks for no password. Turn it on to read metrics or take backups.
    /// There is no gain in speed to measure, and no journal entry covers it.
    pub admin: bool,
    /// Whether [`crate::Fault::Kill`] begins with SIGTERM, as an operator's restart does.
    /// That tests an orderly stop. It is off because a crash is the harder case, so turn it on only to rehearse a
    /// rolling restart. There is no gain in speed to measure, and no journal entry covers it; see `ceremony` in
    /// testing/drills/README.md.
    pub kills_politely: bool,
    /// Starts only this host's nodes. Faults on the others are left to their own launchers.
    pub only_host: Option<String>,
    /// The network namespace of each node that does not run in the launcher's.
    pub namespaces: BTreeMap<NodeId, Arc<OwnedFd>>,
}

impl Options {
    /// One subnet of four nodes, on this machine, with no delay.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            subnets: 1,
            nodes: 4,
            hosts: Vec::new(),
            base_port: 7100,
            gateways: 0,
            ceremony: false,
            rtt: Duration::ZERO,
            rtt_by_index: Vec::new(),
            bandwidth_mbit_s: None,
            memory_budget_mib: None,
            pace: Pace::default(),
            stop_at: None,
            named_gateways: Vec::new(),
            admin: false,
            kills_politely: false,
            only_host: None,
            namespaces: BTreeMap::new(),
        }
    }

    /// The subnets of a new network, and the nodes of each.
    pub(crate) fn shape(&self) -> Result<(usize, usize)> {
        let nodes = usize::from(self.nodes);
        ensure!(self.subnets > 0, "a network needs at least one subnet");
        ensure!(
            (1..=SUBNET_NODES_MAX).contains(&nodes),
            "a subnet cannot have {nodes} nodes; it has 1 to {SUBNET_NODES_MAX}"
        );
        Ok((self.subnets.into(), nodes))
    }

    /// The links of this node while it has no fault.
    pub(crate) fn conditions(&self, node: NodeId) -> Result<Conditions> {
        let micros = |rtt: &Duration| rtt.as_micros().try_into().context("the round trip is too long");
        let to_peers = self.rtt_by_index.get(usize::from(node.index.0)).into_iter().flatten();
        Ok(Conditions {
            rtt_us: micros(&self.rtt)?,
            peer_rtt_us: to_peers.map(micros).collect::<Result<_>>()?,
            bandwidth_mbit_s: self.bandwidth_mbit_s,
            ..Conditions::default()
        })
    }
}

/// What a node has if [`Options::memory_budget_mib`] is not set.
pub fn default_memory_budget_mib() -> usize {
    tess_node::Config::new("", "", "").memory_budget_mib
}
