//! A running network.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use tess_node::Conditions;
use tess_protocol::api::{Phase, Status};
use tess_protocol::begin::FOUNDING_NONCE;
use tess_protocol::{Network, NodeId, NodeIndex, NodeSet, SubnetId};

use crate::fault::Ailments;
use crate::probe::Probe;
use crate::supervisor::{self, Step, Supervised};
use crate::{
    Binary, Exit, Fault, Folder, Options, PageCacheEvictor, Scheduled, Sent, Usage, limits, needs_rogue,
    usage,
};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Nodes that are not serving by then are asked why.
const EXAMINED_AFTER: Duration = Duration::from_secs(3);
const PROBES_AT_ONCE: usize = 128;

/// Dropping it stops the nodes and waits for them.
pub struct Cluster {
    folder: Folder,
    is_rogue: bool,
    kills_politely: bool,
    /// The nodes of this host.
    nodes: BTreeMap<NodeId, Supervised>,
    faults: Mutex<Faults>,
}

/// As of the last fault applied, which the supervisors may not have reached yet.
#[derive(Default)]
struct Faults {
    /// The links of each node while it has none.
    healthy: BTreeMap<NodeId, Conditions>,
    ailments: Ailments,
    stopped: BTreeSet<NodeId>,
    saved: BTreeSet<NodeId>,
}

impl Cluster {
    /// Deals a new network's keys and starts its nodes. One that does not fit this machine leaves nothing behind.
    pub fn create(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        let (subnets, nodes) = options.shape()?;
        let hosts = if options.only_host.is_some() { options.hosts.len().max(1) } else { 1 };
        limits::check_room(subnets * nodes / hosts, subnets, nodes)?;
        Self::launch(Folder::create(dir, &options)?, options)
    }

    /// Starts the nodes of a network that exists, on the disks that they left.
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        Self::launch(Folder::open(dir)?, options)
    }

    fn launch(folder: Folder, options: Options) -> Result<Self> {
        ensure!(
            folder.members().next().is_some(),
            "every node in {} has given its seat to a newcomer. Start those with `tess node`",
            folder.path().display()
        );
        let here = match &options.only_host {
            Some(host) => folder.nodes_on(host),
            None => folder.members().collect(),
        };
        ensure!(!here.is_empty(), "the network has no nodes on `{}`", options.only_host.unwrap_or_default());
        let subnets = &folder.network().subnets;
        let largest = subnets.iter().map(|subnet| subnet.members.len()).max().unwrap_or(0);
        limits::check_room(here.len(), subnets.len(), largest)?;
        here.iter().try_for_each(|&node| limits::check_ports(&folder, node, options.admin))?;

        folder.excuse_copy_of_whole(&here)?;

        let mut faults = Faults::default();
        let mut nodes = BTreeMap::new();
        for node in here {
            folder.configure(node, &options)?;
            faults.healthy.insert(node, options.conditions(node)?);
            let orders = faults.ailments.orders(folder.network(), node, &faults.healthy[&node]);
            nodes.insert(
                node,
                Supervised::new(node, folder.clone(), folder.config_file(node), &options, orders)?,
            );
            faults.saved.extend(folder.saved_data(node).exists().then_some(node));
        }
        let is_rogue = options.binary.ends_with(Binary::Rogue.name());
        let cluster = Self {
            folder,
            is_rogue,
            kills_politely: options.kills_politely,
            nodes,
            faults: Mutex::new(faults),
        };
        cluster.nodes.values().for_each(|kept| kept.order(Step::Start));
        cluster.settle();
        Ok(cluster)
    }

    /// Changes the links, the pace and the memory budget. Running nodes are restarted, and stopped ones stay so.
    pub fn retune(&self, options: &Options) -> Result<()> {
        let mut faults = self.faults();
        for (&node, kept) in &self.nodes {
            self.folder.configure(node, options)?;
            faults.healthy.insert(node, options.conditions(node)?);
            let orders = faults.ailments.orders(self.network(), node, &faults.healthy[&node]);
            kept.order(Step::Stop);
            kept.order(Step::Impose { orders, cpu_percent: faults.ailments.cpu_percent(node) });
            if !faults.stopped.contains(&node) {
                kept.order(Step::Start);
            }
        }
        Ok(())
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn network(&self) -> &Arc<Network> {
        self.folder.network()
    }

    /// Blocks until every running node has been seen serving. `progress` is told how many have, of how many.
    pub fn wait_ready(&self, timeout: Duration, mut progress: impl FnMut(usize, usize)) -> Result<()> {
        self.settle();
        let stopped = self.faults().stopped.clone();
        let mut waiting: Vec<_> = self.nodes.keys().copied().filter(|node| !stopped.contains(node)).collect();
        let (began, total) = (Instant::now(), waiting.len());
        loop {
            waiting = waiting.chunks(PROBES_AT_ONCE).flat_map(|nodes| self.not_serving(nodes)).collect();
            progress(total - waiting.len(), total);
            let Some(&node) = waiting.first() else {
                return if stopped.is_empty() { self.folder.mark_begun() } else { Ok(()) };
            };

            let mut dead = waiting.iter().map(|node| &self.nodes[node]).filter(|kept| kept.pid().is_none());
            if let Some(exit) = dead.find_map(|kept| kept.exits().pop()) {
                bail!("{exit}");
            }
            if began.elapsed() > EXAMINED_AFTER {
                self.check_chain_is_held(node)?;
            }
            if began.elapsed() > timeout {
                let state = self.status(node).map_or("not answering".into(), |it| format!("{:?}", it.phase));
                let (count, log) = (waiting.len(), self.folder.log(node));
                bail!(
                    "after {timeout:?}, {count} of {total} nodes are not serving; node {node} is {}; see {}",
                    state.to_lowercase(),
                    log.display()
                );
            }
            thread::sleep(PROBE_INTERVAL);
        }
    }

    /// Fails if this node waits to join a subnet in which no more than f nodes have their data.
    fn check_chain_is_held(&self, node: NodeId) -> Result<()> {
        let is_joining = |node: &NodeId| {
            self.status(*node)
                .is_ok_and(|it| it.metric("tess_joining") == Some(1) || it.metric(FOUNDING_NONCE).is_some())
        };
        let members = self.nodes.keys().copied().filter(|other| other.subnet == node.subnet);
        ensure!(
            !is_joining(&node) || members.filter(is_joining).count() < self.folder.quorum(node.subnet),
            self.folder.too_many_lost(node)
        );
        Ok(())
    }

    /// Whether the node is under a [`Fault::Miscompute`].
    pub fn miscomputes(&self, node: NodeId) -> bool {
        self.faults().ailments.miscomputes(node)
    }

    /// Returns at once. Faults on one node happen in the order given, and never wait for another node's.
    pub fn apply(&self, subnet: SubnetId, nodes: NodeSet, fault: Fault) -> Result<()> {
        let everyone =
            self.network().subnet(subnet).with_context(|| format!("there is no subnet {subnet}"))?;
        let everyone = everyone.everyone();
        ensure!(nodes.minus(everyone).is_empty(), "subnet {subnet} has no nodes {:?}", nodes.minus(everyone));
        ensure!(
            self.is_rogue || !needs_rogue(&fault),
            "{fault:?} needs the test build, {}",
            Binary::Rogue.name()
        );
        let here = |nodes: NodeSet| {
            nodes.iter().filter_map(|index| self.nodes.get_key_value(&NodeId { subnet, index }))
        };

        let mut faults = self.faults();
        if let Some((node, _)) =
            here(nodes).find(|(node, _)| fault == Fault::Rewind && !faults.saved.contains(node))
        {
            bail!("node {node} cannot rewind, because its disk was never saved");
        }
        faults.ailments.add(subnet, nodes, fault);
        // A partition changes whom the rest of the subnet can reach as well.
        let told = if matches!(fault, Fault::Partition | Fault::Heal) { everyone } else { nodes };
        for (&node, kept) in here(told) {
            let orders = faults.ailments.orders(self.network(), node, &faults.healthy[&node]);
            kept.order(Step::Impose { orders, cpu_percent: faults.ailments.cpu_percent(node) });
        }
        for (&node, kept) in here(nodes) {
            for step in steps(fault, self.kills_politely) {
                match step {
                    Step::Kill | Step::Stop => _ = faults.stopped.insert(node),
                    Step::Start => _ = faults.stopped.remove(&node),
                    Step::SaveDisk => _ = faults.saved.insert(node),
                    _ => {}
                }
                kept.order(step);
            }
        }
        Ok(())
    }

    /// Applies each fault at its time after `start`, by the wall clock, so that the launchers of several hosts
    /// act together without a word between them. Blocks until the last.
    pub fn follow(&self, start: SystemTime, schedule: &[Scheduled]) -> Result<()> {
        for Scheduled { at_us, subnet, nodes, fault } in schedule {
            let due = start + Duration::from_micros(*at_us);
            thread::sleep(due.duration_since(SystemTime::now()).unwrap_or_default());
            self.apply(*subnet, nodes.iter().copied().map(NodeIndex).collect(), *fault)?;
        }
        Ok(())
    }

    /// Blocks until the launcher has done its part in every fault applied so far.
    pub fn settle(&self) {
        supervisor::settle(self.nodes.values());
    }

    /// The nodes that have a live process, paused ones included.
    pub fn running(&self) -> Vec<NodeId> {
        let stopped = self.faults().stopped.clone();
        let running =
            self.nodes.iter().filter(|(node, kept)| !stopped.contains(node) && kept.pid().is_some());
        running.map(|(&node, _)| node).collect()
    }

    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.nodes.get(&node)?.pid()
    }

    /// Blocks for a round trip.
    pub fn status(&self, node: NodeId) -> Result<Status> {
        self.folder
            .ask_status(node)
            .and_then(Probe::status)
            .with_context(|| format!("node {node} gave no status"))
    }

    /// The samples that are whole numbers, by name and labels. Blocks, and needs [`Options::admin`].
    pub fn metrics(&self, node: NodeId) -> Result<BTreeMap<String, u64>> {
        Probe::send(&self.folder.admin_address(node)?, "/metrics")?.metrics()
    }

    pub fn usage_of(&self, node: NodeId) -> Option<Usage> {
        self.nodes.get(&node).map(Supervised::usage)
    }

    pub fn usage(&self) -> Vec<Usage> {
        self.nodes.values().map(Supervised::usage).collect()
    }

    /// Since each node last started. It leaves out those that do not answer, or have no admin port.
    pub fn sent(&self) -> Sent {
        let pages = self.running().into_iter().filter_map(|node| self.metrics(node).ok());
        pages.fold(Sent::default(), |sent, metrics| sent.with_metrics(&metrics))
    }

    /// Drops the nodes' files from the page cache now, and every second for as long as the result is kept.
    #[must_use]
    pub fn keep_cold(&self) -> PageCacheEvictor {
        PageCacheEvictor::start(self.nodes.keys().map(|node| self.folder.data(*node)))
    }

    pub fn disk_bytes(&self, node: NodeId) -> u64 {
        usage::folder_bytes(&self.folder.data(node))
    }

    pub fn unexpected_exits(&self) -> Vec<Exit> {
        self.nodes.values().flat_map(Supervised::exits).collect()
    }

    /// Stops every node and blocks until they are gone. Their usage can still be read.
    pub fn stop(&self) {
        self.faults().stopped.extend(self.nodes.keys());
        self.nodes.values().for_each(|kept| kept.order(Step::Stop));
        self.settle();
    }

    fn not_serving(&self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> + use<> {
        let probes: Vec<_> = nodes.iter().map(|&node| (node, self.folder.ask_status(node))).collect();
        probes.into_iter().filter_map(|(node, probe)| {
            let serving = probe.and_then(Probe::status).is_ok_and(|status| status.phase == Phase::Serving);
            (!serving).then_some(node)
        })
    }

    fn faults(&self) -> MutexGuard<'_, Faults> {
        self.faults.lock().expect("nothing panics while holding this")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}

fn steps(fault: Fault, kills_politely: bool) -> Vec<Step> {
    match fault {
        Fault::Kill if kills_politely => vec![Step::Stop],
        // The test build keeps unsynced writes in its own memory, so they die with it.
        Fault::Kill | Fault::PowerOff => vec![Step::Kill],
        Fault::Start => vec![Step::Start],
        Fault::Wipe => vec![Step::Kill, Step::EraseDisk, Step::Start],
        Fault::SaveDisk => vec![Step::SaveDisk],
        Fault::Rewind => vec![Step::Kill, Step::RestoreDisk, Step::Start],
        Fault::Pause => vec![Step::Pause(true)],
        Fault::Resume => vec![Step::Pause(false)],
        Fault::Partition | Fault::Isolate | Fault::Delay { .. } | Fault::Throttle { .. } => Vec::new(),
        Fault::Lie { .. } | Fault::Miscompute | Fault::OtherRules | Fault::FailSyncs | Fault::Heal => {
            Vec::new()
        }
    }
}
