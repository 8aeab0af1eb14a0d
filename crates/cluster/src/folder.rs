//! A network's folder:
//!
//! ```text
//! network.json    what clients trust
//! operator.key    the seed of the operator's key, in hex
//! not-begun       until a launcher has seen the network serve
//! born            by which a launcher knows a copy of the folder
//! modules/        compiled cells, shared by the nodes
//! releases/       a copy of each protocol version's `tess`
//! nodes/0.3/      node.toml, identity.json, founding.json until its first start, log, data/, and saved/ once its disk has been copied
//! gateways/0/     gateway.toml and log
//! ```

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tess_crypto::SecretKey;
use tess_node::{Config, FoundingPermit, KeyFolder, Listen, birth};
use tess_protocol::epoch::EpochConfig;
use tess_protocol::{Addresses, Network, NodeId, NodeIndex, SubnetId};

use crate::members::Changes;
use crate::probe::Probe;
use crate::{Options, ceremony};

pub(crate) const NETWORK_FILE: &str = "network.json";
const OPERATOR_FILE: &str = "operator.key";
pub(crate) const IDENTITY_FILE: &str = "identity.json";
const NODES: &str = "nodes";
const NOT_BEGUN: &str = "not-begun";
const DRAFT: &str = "network.draft";

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

const PORTS_PER_NODE: usize = 3;
const PORTS_PER_GATEWAY: usize = 2;

#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    network: Arc<Network>,
    /// As of when the folder was opened.
    changes: Arc<Changes>,
}

impl Folder {
    pub fn exists(path: impl AsRef<Path>) -> bool {
        path.as_ref().join(NETWORK_FILE).exists()
    }

    /// Makes a new network's keys, all on this machine, and starts no node.
    pub fn create(path: impl AsRef<Path>, options: &Options) -> Result<Self> {
        let (path, (subnets, nodes)) = (path::absolute(path)?, options.shape()?);
        ensure!(!Self::exists(&path), "{} holds a network already; resume it, or delete it", path.display());
        for keys in [OPERATOR_FILE, NODES].map(|name| path.join(name)) {
            ensure!(
                keys.symlink_metadata().is_err(),
                "{} may hold the keys of another network, and is never replaced; choose another folder, or move it away",
                keys.display()
            );
        }
        let hosts = if options.hosts.is_empty() { vec![private_host()?] } else { options.hosts.clone() };
        let node_ports = PORTS_PER_NODE * (subnets * nodes).div_ceil(hosts.len());
        let ports = node_ports + PORTS_PER_GATEWAY * usize::from(options.gateways);
        let base_port = usize::from(options.base_port);
        ensure!(
            base_port + ports <= 1 << 16,
            "each host needs {ports} ports, and there are not so many from {base_port} up; ask for fewer nodes, or a lower port"
        );

        let addresses = |node: NodeId| {
            // Node i streams to node i of other subnets. Each subnet is turned, or these could all share a host.
            let (subnet, index) = (usize::from(node.subnet.0), usize::from(node.index.0));
            let turn = if hosts.len() > 1 { subnet } else { 0 };
            let place = subnet * nodes + (index + turn) % nodes;
            let (host, port) =
                (&hosts[place % hosts.len()], base_port + place / hosts.len() * PORTS_PER_NODE);
            Addresses { peer: format!("{host}:{port}"), api: format!("{host}:{}", port + 1) }
        };
        if options.ceremony {
            let ids =
                |subnet| (0..options.nodes).map(move |index| NodeId { subnet, index: NodeIndex(index) });
            let places = (0..options.subnets).map(SubnetId).flat_map(ids).map(|id| (id, addresses(id)));
            ceremony::hold(&options.binary, &path, &Vec::from_iter(places))?;
            write_durably(&path.join(NOT_BEGUN), PUBLIC, "")?;
            return Self::open(path);
        }
        let operator = SecretKey::from_seed(random()?);
        let (mut network, identities) =
            Network::deal(random()?, operator.public(), options.subnets, options.nodes, addresses);
        let gateway_ports = (base_port + node_ports..base_port + ports).step_by(PORTS_PER_GATEWAY);
        network.gateways = gateway_ports.map(|port| format!("{}:{port}", hosts[0])).collect();

        // The keys are written aside, so that those of a launcher that was killed are never taken for somebody's real ones.
        let folder = Self { path, network: Arc::new(network), changes: Arc::default() };
        let draft = Self { path: folder.path.join(DRAFT), ..folder.clone() };
        let _ = fs::remove_dir_all(&draft.path);
        for identity in identities {
            let home = draft.home(identity.node);
            fs::create_dir_all(&home).with_context(|| format!("cannot create {}", home.display()))?;
            write_durably(&home.join(IDENTITY_FILE), SECRET, &serde_json::to_string_pretty(&identity)?)?;
            let permit = serde_json::to_string(&FoundingPermit::issue(&identity))?;
            write_durably(&home.join(FoundingPermit::FILE), PUBLIC, &permit)?;
            draft.configure(identity.node, options)?;
        }
        write_durably(&draft.path.join(OPERATOR_FILE), SECRET, &hex::encode(operator.seed()))?;
        write_durably(&draft.network_file(), PUBLIC, &serde_json::to_string_pretty(&*folder.network)?)?;
        write_durably(&draft.path.join(NOT_BEGUN), PUBLIC, "")?;
        // The network file goes last, so that a folder left half made does not count as a network.
        for name in [NODES, OPERATOR_FILE, NOT_BEGUN, NETWORK_FILE] {
            fs::rename(draft.path.join(name), folder.path.join(name))?;
        }
        fs::remove_dir(&draft.path)?;
        fs::File::open(&folder.path)?.sync_all()?;
        Ok(folder)
    }

    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path::absolute(path)?;
        let network = Arc::new(tess_node::read_network(&path.join(NETWORK_FILE))?);
        let founded = Self { path, network, changes: Arc::default() };
        let keys = |node| {
            let identity = founded.home(node).join(IDENTITY_FILE);
            KeyFolder::new(&Config::new(founded.network_file(), identity, founded.data(node)))
        };
        Ok(Self { changes: Arc::new(Changes::read(&founded.network, keys)), ..founded })
    }

    /// Rule `start.copied`. If the whole folder is a copy, no subnet of it has gone back further than another.
    pub(crate) fn excuse_copy_of_whole(&self, nodes: &[NodeId]) -> Result<()> {
        let file = self.path.join(birth::FILE);
        let is_copy = birth::is_copy(&file);
        let of_nodes = nodes.iter().map(|node| self.data(*node).join(birth::FILE));
        of_nodes.filter(|it| is_copy && it.exists()).try_for_each(fs::remove_file)?;
        // It is renewed at each start, as the nodes' are, since a tool that puts a copy back may leave unchanged files alone.
        // Another host's launcher may be writing it just now. Without it, a copy only needs `tess realign`.
        _ = birth::record(&file);
        Ok(())
    }

    /// Makes a folder with what one host needs: the network, and the keys of its own nodes only. Those that have
    /// never run here may found the network there.
    pub fn copy_for(&self, host: &str, path: impl AsRef<Path>) -> Result<Self> {
        let copy = Self { path: path::absolute(path)?, ..self.clone() };
        let nodes = self.nodes_on(host);
        ensure!(!nodes.is_empty(), "the network has no nodes on `{host}`");
        for node in nodes {
            let (from, home) = (self.home(node).join(IDENTITY_FILE), copy.home(node));
            let keys =
                fs::read_to_string(&from).with_context(|| format!("cannot read {}", from.display()))?;
            fs::create_dir_all(&home).with_context(|| format!("cannot create {}", home.display()))?;
            write_durably(&home.join(IDENTITY_FILE), SECRET, keys.trim_end())?;
            let permit = self.home(node).join(FoundingPermit::FILE);
            if permit.exists() {
                write_durably(
                    &home.join(FoundingPermit::FILE),
                    PUBLIC,
                    fs::read_to_string(&permit)?.trim_end(),
                )?;
            }
        }
        if self.may_begin() {
            write_durably(&copy.path.join(NOT_BEGUN), PUBLIC, "")?;
        }
        write_durably(&copy.network_file(), PUBLIC, &serde_json::to_string_pretty(&*copy.network)?)?;
        Ok(copy)
    }

    pub fn nodes_on(&self, host: &str) -> Vec<NodeId> {
        let is_there = |addresses: &Addresses| split(&addresses.peer).is_ok_and(|(its, _)| its == host);
        self.members().filter(|&node| self.addresses(node).is_ok_and(is_there)).collect()
    }

    /// The nodes in this folder that still have their seats.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.network.nodes().filter(|node| !self.changes.leavers.contains(node))
    }

    /// The seats that have gone to nodes outside this folder.
    pub fn leavers(&self) -> impl Iterator<Item = NodeId> {
        self.changes.leavers.iter().copied()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn network_file(&self) -> PathBuf {
        self.path.join(NETWORK_FILE)
    }

    pub fn operator(&self) -> Result<SecretKey> {
        let file = self.path.join(OPERATOR_FILE);
        let read = || anyhow::Ok(hex::FromHex::from_hex(tess_node::read_text(&file)?.trim())?);
        read().map(SecretKey::from_seed).with_context(|| format!("cannot read {}", file.display()))
    }

    pub fn config_file(&self, node: NodeId) -> PathBuf {
        self.home(node).join("node.toml")
    }

    pub fn data(&self, node: NodeId) -> PathBuf {
        self.home(node).join("data")
    }

    /// Where all nodes look for staged releases.
    pub fn releases(&self) -> PathBuf {
        self.path.join("releases")
    }

    /// For how many epochs the node holds shares.
    pub fn sets_of_shares(&self, node: NodeId) -> Result<usize> {
        let keys = KeyFolder::new(&Config::read(&self.config_file(node))?);
        Ok(keys.shares()?.len() + usize::from(keys.identity_file()?.certifying.is_some()))
    }

    pub fn log(&self, node: NodeId) -> PathBuf {
        self.home(node).join("log")
    }

    /// Where the node serves metrics and backups, if [`Options::admin`] is set.
    pub fn admin_address(&self, node: NodeId) -> Result<String> {
        let (host, api_port) = split(&self.addresses(node)?.api)?;
        Ok(format!("{host}:{}", u32::from(api_port) + 1))
    }

    /// From its next start the node listens for peers where the network file does not say, like one that has moved.
    pub fn move_peer_port(&self, node: NodeId, port: u16) -> Result<()> {
        let (file, (host, _)) = (self.config_file(node), split(&self.addresses(node)?.peer)?);
        let mut config: Config = toml::from_str(&tess_node::read_text(&file)?)?;
        config.listen.peer = Some(format!("{host}:{port}"));
        Ok(fs::write(file, toml::to_string(&config)?)?)
    }

    pub(crate) fn saved_data(&self, node: NodeId) -> PathBuf {
        self.home(node).join("saved")
    }

    pub(crate) fn addresses(&self, node: NodeId) -> Result<&Addresses> {
        let founder = self.network.member(node).with_context(|| format!("there is no node {node}"))?;
        Ok(self.changes.newcomers.get(&node).unwrap_or(&founder.addresses))
    }

    pub(crate) fn ask_status(&self, node: NodeId) -> Result<Probe> {
        Probe::send(&self.addresses(node)?.api, "/v1/status")
    }

    pub(crate) fn quorum(&self, subnet: SubnetId) -> usize {
        self.network.subnets[usize::from(subnet.0)].quorum()
    }

    /// There is none while the subnet is in its first epoch.
    pub(crate) fn newest_epoch(&self, subnet: SubnetId) -> Option<&EpochConfig> {
        self.changes.newest_epochs.get(&subnet)
    }

    pub(crate) fn has_added_subnets(&self) -> bool {
        self.changes.has_added_subnets
    }

    /// Rule `start.begin`. The launcher stands in for the governor, unless it has seen a chain.
    pub(crate) fn may_begin(&self) -> bool {
        self.path.join(NOT_BEGUN).exists()
    }

    pub(crate) fn mark_begun(&self) -> Result<()> {
        if self.may_begin() {
            fs::remove_file(self.path.join(NOT_BEGUN))?;
            fs::File::open(&self.path)?.sync_all()?;
        }
        Ok(())
    }

    pub(crate) fn has_permit(&self, node: NodeId) -> bool {
        self.home(node).join(FoundingPermit::FILE).exists()
    }

    /// The error for a subnet in which no more than f nodes have their data. `node` is one of the others.
    pub(crate) fn too_many_lost(&self, node: NodeId) -> String {
        format!(
            "too many nodes of subnet {} have lost their data folders, such as {}, and a network is founded only once. Put \
             them back, restore a backup, or delete {} to make a new network",
            node.subnet,
            self.data(node).display(),
            self.path.display()
        )
    }

    pub(crate) fn configure(&self, node: NodeId, options: &Options) -> Result<()> {
        let settings = toml::to_string(&self.settings(node, options)?)?;
        let text = format!("# The launcher writes this file anew at each start.\n{settings}");
        Ok(fs::write(self.config_file(node), text)?)
    }

    /// Paths in the file are relative, so that the folder can be copied to other machines.
    pub(crate) fn settings(&self, node: NodeId, options: &Options) -> Result<Config> {
        let addresses = self.addresses(node)?;
        let ((host, peer_port), (_, api_port)) = (split(&addresses.peer)?, split(&addresses.api)?);
        let host = listening_host(host);
        let listen = Listen {
            peer: Some(format!("{host}:{peer_port}")),
            api: Some(format!("{host}:{api_port}")),
            admin: options.admin.then(|| format!("{host}:{}", u32::from(api_port) + 1)),
            gateways: options.named_gateways.iter().map(|address| (*address).into()).collect(),
            ..Listen::default()
        };
        let mut config = Config::new(Path::new("../..").join(NETWORK_FILE), IDENTITY_FILE, "data");
        config.module_cache = Some("../../modules".into());
        config.releases = Some("../../releases".into());
        config.memory_budget_mib = options.memory_budget_mib.unwrap_or(config.memory_budget_mib);
        (config.listen, config.pace, config.stop_at) = (listen, options.pace, options.stop_at);
        Ok(config)
    }

    fn home(&self, node: NodeId) -> PathBuf {
        self.path.join(NODES).join(node.to_string())
    }
}

pub(crate) fn split(address: &str) -> Result<(&str, u16)> {
    let split = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    split.with_context(|| format!("`{address}` is not of the form host:port"))
}

/// A machine's name for itself need not be the address at which others know it.
pub fn listening_host(host: &str) -> &str {
    if is_loopback(host) { host } else { "0.0.0.0" }
}

pub(crate) fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A random loopback address: one of 16 million, clear of 127.0.x.y, which systems use, and of the broadcast address.
/// It is not that of a network which is running on the usual ports.
pub fn private_host() -> Result<String> {
    let draw = || random().map(|[x, y, z]| Ipv4Addr::new(127, 1 + x % 254, y, 1 + z % 254));
    Ok(unused_host(Options::new("").base_port, draw)?.to_string())
}

/// A program that listens on every address makes both draws seem used, and the launcher then names the port.
fn unused_host(port: u16, mut draw: impl FnMut() -> Result<Ipv4Addr>) -> Result<Ipv4Addr> {
    let first = draw()?;
    if TcpStream::connect((first, port)).is_err() { Ok(first) } else { draw() }
}

fn random<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

/// Keys cannot be fetched again, so they must outlast a power cut that comes a moment later.
fn write_durably(path: &Path, mode: u32, text: &str) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path)?;
        writeln!(file, "{text}")?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod host_tests {
    use super::*;

    /// Bug 3004.
    #[test]
    fn an_address_at_which_another_network_listens_is_drawn_again() {
        let [used, free] = [(); 2].map(|()| private_host().unwrap().parse::<Ipv4Addr>().unwrap());
        let listener = std::net::TcpListener::bind((used, 0)).unwrap();
        let mut draws = [used, free].into_iter();

        let host = unused_host(listener.local_addr().unwrap().port(), || Ok(draws.next().unwrap()));

        assert_eq!(host.unwrap(), free);
    }
}
