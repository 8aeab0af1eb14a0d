use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde_json::json;
use tess_client::{ConnectionPool, Error};
use tess_consensus::Equivocation;
use tess_protocol::api::{Evidence, Phase, Status};
use tess_protocol::{Network, NodeId, Subnet, SubnetId, decode, encode};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// A frozen node should not keep the user from seeing the others.
const PATIENCE: Duration = Duration::from_secs(3);

/// But a subnet is not called down on so short a look: its nodes may only be busy.
const SECOND_PATIENCE: Duration = Duration::from_secs(12);

type Report = (NodeId, Result<Status, Error>);

/// Fails if any subnet has fewer nodes serving than its quorum.
pub(crate) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals)?;
    let network = session.pool.network();
    let reports = join_all(network.subnet_ids().map(|id| survey(&session.pool, id))).await;

    let mut exit = Exit::Done;
    for ((id, subnet), reports) in network.subnet_ids().zip(&network.subnets).zip(&reports) {
        let serving = serving(reports);
        if serving < subnet.quorum() {
            exit = Exit::Error;
        }
        let nodes = reports.iter().map(|(node, status)| match status {
            Ok(status) => json!(status),
            Err(error) => json!({ "node": node, "error": reason(error) }),
        });
        let (mut text, mut liars) = (table(id, subnet, serving, reports)?, Vec::new());
        for (liar, proof) in proven_liars(network, id, reports) {
            let (height, blocks) = (proof.height(), proof.0.each_ref().map(|it| it.block.hash()));
            write!(text, "\n  node {liar} has lied: it signed two blocks at height {height}, {blocks:?}")?;
            liars.push(json!({ "node": liar, "height": height, "proof": Evidence(encode(&proof)) }));
        }
        let (quorum, nodes) = (subnet.quorum(), Vec::from_iter(nodes));
        let json =
            json!({ "subnet": id, "serving": serving, "quorum": quorum, "nodes": nodes, "liars": liars });
        session.output.result(json, text);
    }
    Ok(exit)
}

async fn survey(pool: &ConnectionPool, id: SubnetId) -> Vec<Report> {
    let ask_all = async |patience: Duration| {
        let pool = pool.with_timeout(patience.min(pool.timeout()));
        let nodes = pool.network().nodes().filter(|node| node.subnet == id);
        join_all(nodes.map(async |node| (node, pool.status(node).await))).await
    };
    let reports = ask_all(PATIENCE).await;
    let has_quorum = pool.network().subnet(id).is_some_and(|subnet| serving(&reports) >= subnet.quorum());
    if has_quorum { reports } else { ask_all(SECOND_PATIENCE).await }
}

fn serving(reports: &[Report]) -> usize {
    reports.iter().flat_map(|(_, status)| status).filter(|status| status.phase == Phase::Serving).count()
}

/// Each proof is checked here, since a liar may accuse too.
fn proven_liars(network: &Network, subnet: SubnetId, reports: &[Report]) -> BTreeMap<NodeId, Equivocation> {
    let evidence = reports.iter().flat_map(|(_, status)| status).flat_map(|status| &status.evidence);
    let proofs = evidence.flat_map(|evidence| decode::<Equivocation>(&evidence.0));
    let proven = proofs.filter(|proof| proof.is_proven(network, subnet));
    proven.map(|proof| (NodeId { subnet, index: proof.maker() }, proof)).collect()
}

fn table(id: SubnetId, subnet: &Subnet, serving: usize, reports: &[Report]) -> Result<String> {
    let mut text = format!("subnet {id}: {serving} of {} nodes serving", reports.len());
    if serving < subnet.quorum() {
        write!(text, ". It needs {}, and takes no calls until it has them", subnet.quorum())?;
    }
    let with = |metric: &str| {
        let statuses = reports.iter().flat_map(|(_, status)| status);
        let values = statuses.flat_map(|status| &status.metrics).filter(|(name, _)| name == metric);
        values.fold(BTreeMap::new(), |mut nodes, (_, value)| {
            *nodes.entry(*value).or_insert(0) += 1;
            nodes
        })
    };
    for (version, nodes) in with("tess_protocol_version") {
        write!(text, "\n  {nodes} run protocol version {version}")?;
    }
    if let Some(nodes) = with("tess_stopped_for_upgrade").get(&1) {
        write!(text, "\n  {nodes} have stopped for an upgrade")?;
    }
    if let Some(nodes) = with("tess_root_disputed").get(&1) {
        write!(text, "\n  {nodes} dispute the state's root; see RootDisputed in docs/operations.md")?;
    }
    write!(text, "\n  node   phase    notarized  finalized  certified  root")?;
    for (node, status) in reports {
        write!(text, "\n  {:<7}", node.to_string())?;
        match status {
            Ok(Status { phase, notarized, finalized, certificate, .. }) => {
                write!(text, "{:<7}{notarized:>11}{finalized:>11}", format!("{phase:?}").to_lowercase())?;
                if let Some(header) = certificate.map(|it| it.header) {
                    write!(text, "{:>11}  {:?}", header.height, header.root)?;
                }
            }
            Err(error) => text += &reason(error),
        }
    }
    Ok(text)
}

fn reason(error: &Error) -> String {
    match error {
        Error::ReadTimedOut { trouble: tess_client::Trouble::Unreachable(_), .. } => {
            "cannot be reached".into()
        }
        Error::ReadTimedOut { .. } => "does not answer".into(),
        other => other.to_string(),
    }
}
