use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use serde_json::{Value, json};
use tess_client::{ConnectionPool, Error, Options, Reading, Upstream};
use tess_consensus::Equivocation;
use tess_protocol::api::{Evidence, Phase, Status};
use tess_protocol::{Certificate, Network, NodeId, NodeIndex, Subnet, SubnetId, TenantId, decode, encode};

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// A frozen node should not keep the user from seeing the others.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);

/// But a subnet is not called down on so short a look: its nodes may only be busy.
const SECOND_TIMEOUT: Duration = Duration::from_secs(12);

type Report = (NodeId, Result<Status, Error>);

/// What is known of one subnet.
struct Finding {
    is_serving: bool,
    json: Value,
    text: String,
}

/// Fails if any subnet has fewer nodes serving than its quorum or, through gateways, cannot be read.
pub(crate) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open(globals).await?;
    let network = session.pool.network();
    let findings = try_join_all(network.subnet_ids().map(|id| examine(&session, id))).await?;

    let serving = network.subnet_ids().zip(&findings).find(|(_, finding)| finding.is_serving);
    let asked_for = serving.map_or(SubnetId(0), |(id, _)| id);
    let gateways =
        join_all(network.gateways.iter().map(|address| ask_gateway(&session.pool, address, asked_for))).await;

    let exit = if findings.iter().all(|finding| finding.is_serving) { Exit::Done } else { Exit::Error };
    findings.into_iter().for_each(|Finding { json, text, .. }| session.output.result(json, text));
    gateways.into_iter().for_each(|(json, text)| session.output.result(json, text));
    Ok(exit)
}

async fn examine(session: &Session, id: SubnetId) -> Result<Finding> {
    let mut finding = if session.uses_gateways {
        ask_through_gateways(&session.pool, id).await
    } else {
        ask_nodes(&session.pool, id).await?
    };
    let manager = limited_to(&session.pool, SECOND_TIMEOUT).manager(&session.client, id, TenantId::OPERATOR);
    if finding.is_serving
        && let Ok(suspended) = manager.suspended_tenants().await
    {
        suspended.iter().try_for_each(|tenant| write!(finding.text, "\n  tenant {tenant} is suspended"))?;
        finding.json["suspended"] = json!(suspended);
    }
    Ok(finding)
}

async fn ask_nodes(pool: &ConnectionPool, id: SubnetId) -> Result<Finding> {
    let (network, subnet) = (pool.network(), &pool.network().subnets[usize::from(id.0)]);
    let ask_all = async |timeout| {
        let (pool, nodes) = (limited_to(pool, timeout), network.nodes().filter(|node| node.subnet == id));
        join_all(nodes.map(async |node| (node, pool.status(node).await))).await
    };
    let mut reports = ask_all(FIRST_TIMEOUT).await;
    if serving(&reports) < subnet.quorum() {
        reports = ask_all(SECOND_TIMEOUT).await;
    }

    let (serving, quorum) = (serving(&reports), subnet.quorum());
    let nodes = reports.iter().map(|(node, status)| match status {
        Ok(status) => json!(status),
        Err(error) => json!({ "node": node, "error": reason(error) }),
    });
    let (mut text, mut liars) = (table(id, subnet, serving, &reports)?, Vec::new());
    for (liar, proof) in proven_liars(network, id, &reports) {
        let (height, blocks) = (proof.height(), proof.0.each_ref().map(|it| it.block.hash()));
        write!(text, "\n  node {liar} has lied: it signed two blocks at height {height}, {blocks:?}")?;
        liars.push(json!({ "node": liar, "height": height, "proof": Evidence(encode(&proof)) }));
    }
    let nodes = Vec::from_iter(nodes);
    let json = json!({ "subnet": id, "serving": serving, "quorum": quorum, "nodes": nodes, "liars": liars });
    Ok(Finding { is_serving: serving >= quorum, json, text })
}

/// Gateways show nothing of single nodes, so this says only whether the subnet can be read.
async fn ask_through_gateways(pool: &ConnectionPool, id: SubnetId) -> Finding {
    match limited_to(pool, SECOND_TIMEOUT).read(None, id, Vec::new()).await {
        Ok(Reading { certificate: Certificate { header, .. }, .. }) => Finding {
            is_serving: true,
            json: json!({ "subnet": id, "certified": header.height }),
            text: format!("subnet {id}: certified height {}, seen through gateways", header.height),
        },
        Err(error) => Finding {
            is_serving: false,
            json: json!({ "subnet": id, "error": error.to_string() }),
            text: format!("subnet {id}: cannot be read through gateways: {error}"),
        },
    }
}

async fn ask_gateway(pool: &ConnectionPool, address: &str, subnet: SubnetId) -> (Value, String) {
    let options = Options { timeout: FIRST_TIMEOUT.min(pool.timeout()), ..Options::default() };
    let alone = ConnectionPool::with_upstream(
        pool.verifier().clone(),
        &Upstream::Gateways(vec![address.into()]),
        options,
    );
    let trouble = match alone.certificate(NodeId { subnet, index: NodeIndex(0) }, None).await {
        Ok(Some(Certificate { header, .. })) => {
            let json = json!({ "gateway": address, "subnet": subnet, "certified": header.height });
            return (
                json,
                format!("gateway {address}: serving, at height {} of subnet {subnet}", header.height),
            );
        }
        Ok(None) => format!("cannot reach subnet {subnet}"),
        Err(Error::Lie(_, invalid)) => format!("has lied: {invalid}"),
        Err(error) => reason(&error),
    };
    (json!({ "gateway": address, "error": trouble }), format!("gateway {address}: {trouble}"))
}

fn limited_to(pool: &ConnectionPool, timeout: Duration) -> ConnectionPool {
    pool.with_timeout(timeout.min(pool.timeout()))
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
        // One value from each node, however many a liar lists. An upgrade's safety rests on this count.
        let values = statuses.filter_map(|status| status.metrics.iter().find(|(name, _)| name == metric));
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

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::Addresses;

    use super::*;

    /// Bug 157.
    #[test]
    fn a_node_that_lists_a_metric_many_times_is_counted_once() {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, _) = Network::deal([7; 32], operator, 1, 4, |_| Addresses::default());
        let mut status: Status = (0..1000).find_map(|len| decode(&vec![0; len]).ok()).unwrap();
        status.metrics = vec![("tess_stopped_for_upgrade".into(), 1); 3];

        let text = table(SubnetId(0), &network.subnets[0], 0, &[(status.node, Ok(status))]).unwrap();

        assert!(text.contains("  1 have stopped for an upgrade"), "{text}");
    }
}
