use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tess_node::read_network;
use tess_protocol::{Addresses, Member, Network, NodeId};
use tess_session::secrets;

use crate::Globals;
use crate::output::Exit;

const NETWORK: &str = include_str!("../../../../deploy/kubernetes/network.yaml");
const SUBNET: &str = include_str!("../../../../deploy/kubernetes/subnet.yaml");
const NODE: &str = include_str!("../../../../deploy/kubernetes/node.yaml");

#[derive(clap::Args)]
#[group(id = "manifests")]
pub(crate) struct Args {
    /// An image built from deploy/Dockerfile
    #[arg(long)]
    image: String,
    /// Only these nodes, such as 0.3,1.7 [default: all]
    #[arg(long, value_delimiter = ',')]
    nodes: Vec<String>,
    /// The size of each node's volume
    #[arg(long, default_value_t = 100, value_name = "GIB")]
    disk_gib: u32,
}

pub(crate) fn run(args: &Args, globals: &Globals) -> Result<Exit> {
    let file = read_network(&globals.dir()?.join("network.json"))?;
    let verifier = super::backup::verifier(globals)?;
    let (network, present) = (verifier.network(), verifier.present_network());
    let own = own_entry(&globals.dir()?, &present, network)?;
    let find = |name: &String| {
        network
            .nodes()
            .find(|node| node.to_string() == *name)
            .with_context(|| format!("there is no node {name}"))
    };
    let chosen: BTreeSet<_> = args.nodes.iter().map(find).collect::<Result<_>>()?;
    let nodes = if chosen.is_empty() { network.nodes().collect() } else { chosen };

    let mut documents = vec![fill(NETWORK, &[("network", &serde_json::to_string(&file)?)])];
    let subnets: BTreeSet<_> = nodes.iter().map(|node| node.subnet).collect();
    for subnet in subnets {
        // The budget replaces any that other nodes' manifests have set, so it counts every member in the same namespace.
        let members = Vec::from_iter(present.nodes().filter(|node| node.subnet == subnet));
        let namespace = |node: &NodeId| namespace_of(&present.member(*node)?.addresses);
        let namespaces =
            BTreeSet::from_iter(members.iter().filter(|it| nodes.contains(it)).filter_map(namespace));
        let is_here = |node: &&NodeId| {
            nodes.contains(node) || namespace(node).is_some_and(|it| namespaces.contains(it))
        };
        let all_but_one = members.iter().filter(is_here).count() - 1;
        documents.push(fill(SUBNET, &[("subnet", &subnet), ("all_but_one", &all_but_one)]));
    }
    let mut names = BTreeSet::new();
    for (node, founder) in nodes.iter().filter_map(|node| Some((*node, network.member(*node)?))) {
        let own = own.as_ref().filter(|(own, _)| *own == node).map(|(_, entry)| entry);
        let newcomer = own.or(present.member(node)).filter(|holder| holder.link != founder.link);
        let member = newcomer.unwrap_or(founder);
        documents.push(describe(args, node, &member.addresses, &mut names)?);
    }
    let yaml = documents.join("---\n");
    globals.output().result(json!({ "yaml": yaml }), yaml.trim_end());
    Ok(Exit::Done)
}

/// The node whose identity is in this folder. A newcomer's network file was made before its order, and so has the leaver's address.
fn own_entry(dir: &Path, present: &Network, founded: &Network) -> Result<Option<(NodeId, Member)>> {
    let keys = secrets::key_folder(dir);
    let read = || Ok((keys.identity_file()?.node, keys.own_entry(present, founded)?));
    [secrets::IDENTITY, "keys"].iter().all(|name| dir.join(name).exists()).then(read).transpose()
}

/// A node's service takes the first label of its host's name, so that the network file's address leads to it.
fn describe(
    args: &Args,
    node: NodeId,
    addresses: &Addresses,
    names: &mut BTreeSet<String>,
) -> Result<String> {
    let ((host, peer_port), (_, api_port)) = (split(&addresses.peer)?, split(addresses.api_socket())?);
    let name = host.split('.').next().unwrap_or(host);
    let is_label = name.starts_with(|it: char| it.is_ascii_lowercase())
        && name.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '-');
    ensure!(
        is_label && names.insert(name.into()),
        "node {node} is at {host}, and a pod needs a DNS name of its own; put one, such as tess-{}-{}, in the \
         network file",
        node.subnet,
        node.index
    );
    // An API that is published with TLS has an ingress in front of it, so its port is the ingress's.
    let api_port = if addresses.api_uses_tls() { peer_port + 1 } else { api_port };
    Ok(fill(
        NODE,
        &[
            ("node", &node),
            ("name", &name),
            ("subnet", &node.subnet),
            ("image", &args.image),
            ("disk_gib", &args.disk_gib),
            ("peer_port", &peer_port),
            ("api_port", &api_port),
            ("admin_port", &(peer_port.max(api_port) + 1)),
        ],
    ))
}

/// Of a peer address that names a service, as `NAME` or `NAME.NAMESPACE.svc` does.
fn namespace_of(addresses: &Addresses) -> Option<&str> {
    let domain = split(&addresses.peer).ok()?.0.split_once('.').map_or("", |(_, domain)| domain);
    (domain.is_empty() || domain.split('.').nth(1) == Some("svc")).then_some(domain)
}

fn split(address: &str) -> Result<(&str, u32)> {
    let split =
        address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.into())));
    split.with_context(|| format!("`{address}` is not of the form host:port"))
}

fn fill(template: &str, values: &[(&str, &dyn ToString)]) -> String {
    values.iter().fold(template.into(), |text, (name, value)| {
        text.replace(&format!("${{{name}}}"), &value.to_string())
    })
}
