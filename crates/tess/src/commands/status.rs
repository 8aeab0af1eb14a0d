use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all, try_join3};
use serde_json::{Value, json};
use tess_client::dispatch::Job;
use tess_client::{ConnectionPool, Error, ListUnread, Options, Reading, Upstream};
use tess_consensus::Equivocation;
use tess_governance::epochs::Epochs;
use tess_governance::{directory, owners, words};
use tess_node::describe_stop;
use tess_protocol::api::{Evidence, Phase, Status};
use tess_protocol::begin::FOUNDING_NONCE;
use tess_protocol::introduction::joining_key;
use tess_protocol::restore::Part;
use tess_protocol::{
    Certificate, Height, Network, NodeId, NodeIndex, Subnet, SubnetId, TenantId, Time, decode, encode,
};
use tess_session::upgraded::version_of;

use crate::Globals;
use crate::output::Exit;
use crate::session::Session;

/// A frozen node should not keep the user from seeing the others.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);

/// But a subnet is not called down on so short a look: its nodes may only be busy.
const SECOND_TIMEOUT: Duration = Duration::from_secs(12);

/// The first protocol version whose nodes can be asked for the time.
const TIME_CALL_VERSION: u16 = 16;

type Report = (NodeId, Result<Status, Error>);

/// What is known of one subnet.
struct Finding {
    is_serving: bool,
    json: Value,
    text: String,
}

/// Fails if any subnet has fewer nodes serving than its quorum, or cannot be read.
pub(crate) async fn run(globals: &Globals) -> Result<Exit> {
    let session = Session::open_to_look(globals).await?;
    let mut findings = Vec::new();
    // Any subnet may tell of more.
    while findings.len() < session.pool.network().subnets.len() {
        let unexamined = session.pool.network().subnet_ids().skip(findings.len());
        findings.extend(try_join_all(unexamined.map(|id| examine(&session, id))).await?);
    }
    compare_owners(&session, &mut findings).await?;
    let network = session.pool.network();

    let serving = network.subnet_ids().zip(&findings).find(|(_, finding)| finding.is_serving);
    let asked_for = serving.map_or(SubnetId(0), |(id, _)| id);
    let gateways =
        join_all(network.gateways.iter().map(|address| ask_gateway(&session.pool, address, asked_for))).await;

    let exit = if findings.iter().all(Finding::is_whole) { Exit::Done } else { Exit::Error };
    findings.into_iter().for_each(|Finding { json, text, .. }| session.output.result(json, text));
    gateways.into_iter().for_each(|(json, text)| session.output.result(json, text));
    Ok(exit)
}

async fn compare_owners(session: &Session, findings: &mut [Finding]) -> Result<()> {
    let pool = limited_to(&session.pool, SECOND_TIMEOUT);
    let serving = pool.network().subnet_ids().zip(&*findings).filter(|(_, it)| it.is_whole());
    let read =
        async |id| (id, pool.manager(&session.client, id, TenantId::OPERATOR).owners_of_tenants().await);
    let mut subnets = BTreeMap::new();
    for (id, tenants) in join_all(serving.map(|(id, _)| read(id))).await {
        match tenants.context("its tenants' owners were not read") {
            Ok(tenants)
                if tenants
                    .get(&TenantId::OPERATOR)
                    .is_some_and(|it| it.delegate == joining_key().public()) =>
            {
                findings[usize::from(id.0)]
                    .lacks(anyhow::anyhow!("it has no governors yet. Submit their last order again"));
            }
            Ok(tenants) => _ = subnets.insert(id, tenants),
            Err(error) => findings[usize::from(id.0)].lacks(error),
        }
    }
    for (id, tenants) in owners::differences(&subnets) {
        let Finding { json, text, .. } = &mut findings[usize::from(id.0)];
        for tenant in &tenants {
            write!(text, "\n  tenant {tenant} has other owners on another subnet. {}", owners::ADVICE)?;
        }
        json["owners_differ"] = json!(tenants);
    }
    Ok(())
}

async fn examine(session: &Session, id: SubnetId) -> Result<Finding> {
    let trusts_date = is_too_old_to_ask(session, id).await;
    if trusts_date {
        session.output.remark(format!(
            "warning: subnet {id} runs a release that cannot prove the time, so this machine's date is trusted."
        ));
        trust_date(&session.pool, id);
    }
    let learn = async |timeout| limited_to(&session.pool, timeout).learn_directory(id).await;
    let ask = async || match session.uses_gateways {
        true => Ok(ask_through_gateways(session, id).await),
        false => ask_nodes(session, id, trusts_date).await,
    };
    let (learned, mut finding) = (learn(FIRST_TIMEOUT).await, ask().await?);
    // Whoever has shown a certificate may be a leaver, or may know of an added subnet.
    if learned.is_err() && session.pool.verifier().newest(id) > Height::GENESIS {
        match learn(SECOND_TIMEOUT).await {
            Ok(()) => finding = ask().await?,
            Err(error) if finding.is_serving => finding.lacks(ListUnread(error).into()),
            Err(_) => {}
        }
    }
    if finding.is_serving
        && let Err(error) = add_notices(session, id, &mut finding).await
    {
        finding.lacks(error.context("its suspensions and recoveries were not read"));
    }
    Ok(finding)
}

/// Bug 3050. Such a subnet's servers close the connection at a request for the time, and the status must still show it.
async fn is_too_old_to_ask(session: &Session, id: SubnetId) -> bool {
    let mut pool = limited_to(&session.pool, FIRST_TIMEOUT);
    if !session.uses_gateways {
        // A pool without a time asks for one when it fails to reach a member. This one judges no state's age.
        pool = session.members_pool(FIRST_TIMEOUT);
        trust_date(&pool, id);
    }
    matches!(version_of(&pool, &session.client, id).await, Ok(Some(..TIME_CALL_VERSION)))
}

fn trust_date(pool: &ConnectionPool, id: SubnetId) {
    pool.order(id, Job::TrustTime(Time::default() + UNIX_EPOCH.elapsed().unwrap_or_default()));
}

async fn add_notices(session: &Session, id: SubnetId, finding: &mut Finding) -> Result<()> {
    let pool = limited_to(&session.pool, SECOND_TIMEOUT).allowing_any_age();
    let manager = pool.manager(&session.client, id, TenantId::OPERATOR);
    let (suspended, suspects_restore, closed) =
        try_join3(manager.suspended_tenants(), manager.suspects_restore(), manager.closed_parts()).await?;
    if suspects_restore {
        finding.text += "\n  it may have been restored, and takes no managing calls and creates no members; see RestoreSuspected in docs/operate/alerts.md";
    }
    finding.json["suspects_restore"] = json!(suspects_restore);
    let mut closed = Vec::from_iter(closed.keys().map(Part::tenant));
    closed.sort_unstable();
    closed.dedup();
    for tenant in &closed {
        write!(
            finding.text,
            "\n  tenant {tenant} is partly closed since a restore; run `tess realign {id}`"
        )?;
    }
    finding.json["partly_closed"] = json!(closed);
    suspended.iter().try_for_each(|tenant| write!(finding.text, "\n  tenant {tenant} is suspended"))?;
    finding.json["suspended"] = json!(suspended);
    let (recoveries, now) = directory::recoveries(&pool, &session.client, id).await?;
    recoveries.iter().try_for_each(|it| write!(finding.text, "\n  {}", words::recovery(it, now)))?;
    finding.json["recoveries"] = json!(recoveries);
    Ok(())
}

async fn ask_nodes(session: &Session, id: SubnetId, trusts_date: bool) -> Result<Finding> {
    let pool = &session.pool;
    let network = &pool.verifier().present_network();
    let subnet = &network.subnets[usize::from(id.0)];
    let ask_all = async |timeout| {
        let (pool, nodes) = (session.members_pool(timeout), network.nodes().filter(|node| node.subnet == id));
        if trusts_date {
            trust_date(&pool, id);
        }
        join_all(nodes.map(async |node| (node, pool.status(node).await))).await
    };
    let mut reports = ask_all(FIRST_TIMEOUT).await;
    if serving(&reports) + stopped(&reports) < subnet.quorum() {
        reports = ask_all(SECOND_TIMEOUT).await;
    }

    let (serving, quorum) = (serving(&reports), subnet.quorum());
    let nodes = reports.iter().map(|(node, status)| match status {
        Ok(status) => json!(status),
        Err(error) => json!({ "node": node, "error": reason(error) }),
    });
    let epochs = if serving >= quorum {
        Epochs::read(session, &limited_to(pool, SECOND_TIMEOUT), id).await.ok()
    } else {
        None
    };
    let subnet = epochs.as_ref().map_or(subnet, |epochs| &epochs.present);
    let mut present = Network::clone(network);
    present.subnets[usize::from(id.0)] = subnet.clone();
    let (mut text, mut liars) = (table(id, subnet, serving, &reports)?, Vec::new());
    for (liar, proof) in proven_liars(&present, id, &reports) {
        let (height, blocks) = (proof.height(), proof.0.each_ref().map(|it| it.block.hash()));
        write!(text, "\n  node {liar} has lied: it signed two blocks at height {height}, {blocks:?}")?;
        liars.push(json!({ "node": liar, "height": height, "proof": Evidence(encode(&proof)) }));
    }
    let nodes = Vec::from_iter(nodes);
    let json = json!({ "subnet": id, "serving": serving, "quorum": quorum, "nodes": nodes, "liars": liars });
    let mut finding = Finding { is_serving: serving >= quorum, json, text };
    if let Some(epochs) = epochs {
        let statuses = reports.iter().filter_map(|(node, status)| Some((*node, status.as_ref().ok()?)));
        let unready = epochs.unready(statuses.clone());
        epochs.unable(statuses).iter().try_for_each(|(_, why)| write!(finding.text, "\n  {why}"))?;
        finding.add_epoch(&epochs);
        finding.json["yet_to_act"] = json!(unready);
        epochs.describe(&unready).iter().try_for_each(|change| write!(finding.text, "\n  {change}"))?;
    }
    Ok(finding)
}

impl Finding {
    /// What was not read must not pass for absent.
    fn lacks(&mut self, error: anyhow::Error) {
        self.text += &format!("\n  error: {error:#}");
        self.json["error"] = json!(format!("{error:#}"));
    }

    fn is_whole(&self) -> bool {
        self.is_serving && self.json["error"].is_null()
    }

    fn add_epoch(&mut self, epochs: &Epochs) {
        self.text += &format!("\n  the subnet is in epoch {}", epochs.present.epoch);
        self.json["epoch"] = json!(epochs.present.epoch);
        self.json["members"] = json!(epochs.present.members);
        self.json["next_epoch"] = json!(epochs);
    }
}

/// Gateways show nothing of single nodes, so this says only whether the subnet can be read.
async fn ask_through_gateways(session: &Session, id: SubnetId) -> Finding {
    let pool = limited_to(&session.pool, SECOND_TIMEOUT);
    let mut finding = match pool.read(None, id, Vec::new()).await {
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
    };
    if finding.is_serving
        && let Ok(epochs) = Epochs::read(session, &pool, id).await
    {
        finding.add_epoch(&epochs);
    }
    finding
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

fn statuses(reports: &[Report]) -> impl Iterator<Item = &Status> {
    reports.iter().flat_map(|(_, status)| status)
}

/// A node that has stopped for an upgrade answers reads for a few seconds more, but runs no call.
fn serving(reports: &[Report]) -> usize {
    statuses(reports).filter(|status| status.phase == Phase::Serving && !status.has_stopped()).count()
}

fn stopped(reports: &[Report]) -> usize {
    statuses(reports).filter(|status| status.has_stopped()).count()
}

/// The nodes that report each value of a metric.
fn nodes_by_value(reports: &[Report], metric: &str) -> BTreeMap<u64, Vec<String>> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, status) in reports {
        if let Some(value) = status.as_ref().ok().and_then(|status| status.metric(metric)) {
            nodes.entry(value).or_default().push(node.to_string());
        }
    }
    nodes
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
    for (version, nodes) in nodes_by_value(reports, "tess_protocol_version") {
        write!(text, "\n  {} run protocol version {version}", nodes.len())?;
    }
    let stops = nodes_by_value(reports, "tess_stop_at_seconds");
    for (&seconds, nodes) in stops.iter().filter(|(seconds, _)| **seconds > 0 || stops.len() > 1) {
        let stop = if seconds == 0 { "not set".into() } else { describe_stop(seconds) };
        write!(text, "\n  stop_at is {stop} on {}", nodes.join(", "))?;
    }
    if stops.len() > 1 {
        write!(text, "\n  these differ; give every node the same stop_at before the first one comes")?;
    }
    if let nodes @ 1.. = stopped(reports) {
        write!(text, "\n  {nodes} have stopped for an upgrade")?;
    }
    if let Some(nodes) = nodes_by_value(reports, "tess_joining").get(&1) {
        write!(
            text,
            "\n  waiting on an empty data folder: {}; see NodeWaitingToJoin in docs/operate/alerts.md",
            nodes.join(", ")
        )?;
    }
    let founders = Vec::from_iter(nodes_by_value(reports, FOUNDING_NONCE).into_values().flatten());
    if !founders.is_empty() {
        write!(text, "\n  {} have no chain, and wait for a governor's `tess begin`", founders.len())?;
    }
    if let Some(nodes) = nodes_by_value(reports, "tess_replay_contradicted").get(&1) {
        write!(
            text,
            "\n  {} compute other results than they signed; see ReplayContradicted in docs/operate/alerts.md",
            nodes.len()
        )?;
    }
    if let Some(nodes) = nodes_by_value(reports, "tess_root_disputed").get(&1) {
        write!(
            text,
            "\n  {} dispute the state's root; see RootDisputed in docs/operate/alerts.md",
            nodes.len()
        )?;
    }
    write!(text, "\n  node   phase    notarized  finalized  certified  root      epoch  protocol  run by")?;
    for (node, status) in reports {
        write!(text, "\n  {:<7}", node.to_string())?;
        match status {
            Ok(status @ Status { phase, notarized, finalized, certificate, .. }) => {
                let phase = if status.has_stopped() { "stopped".into() } else { format!("{phase:?}") };
                write!(text, "{:<7}{notarized:>11}{finalized:>11}", phase.to_lowercase())?;
                let header = certificate.map(|it| format!("{:>11}  {:?}", it.header.height, it.header.root));
                let [epoch, version] =
                    ["tess_epoch", "tess_protocol_version"].map(|name| status.metric(name).unwrap_or(0));
                write!(text, "{:<21}{epoch:>7}{version:>10}", header.unwrap_or_default())?;
            }
            Err(error) => text += &reason(error),
        }
        if let Some(member) = subnet.member(node.index).filter(|member| !member.name.is_empty()) {
            write!(text, "  {:?}", member.name)?;
        }
    }
    Ok(text)
}

fn reason(error: &Error) -> String {
    match error {
        Error::ReadTimedOut { trouble: tess_client::Trouble::Unreachable(_, cause), .. } => {
            format!("cannot be reached{cause}")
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

    /// Of a subnet of four, whose first nodes serve and have these metrics.
    fn table_of(metrics: &[&[(&str, u64)]]) -> String {
        let operator = SecretKey::from_seed([1; 32]).public();
        let (network, _) = Network::deal([7; 32], operator, 1, 4, |_| Addresses::default());
        let empty: Status = (0..1000).find_map(|len| decode(&vec![0; len]).ok()).unwrap();
        let reports = Vec::from_iter(network.nodes().zip(metrics).map(|(node, metrics)| {
            let metrics = metrics.iter().map(|(name, value)| (name.to_string(), *value)).collect();
            (node, Ok(Status { phase: Phase::Serving, metrics, ..empty.clone() }))
        }));
        table(SubnetId(0), &network.subnets[0], serving(&reports), &reports).unwrap()
    }

    /// Bug 157.
    #[test]
    fn a_node_that_lists_a_metric_many_times_is_counted_once() {
        let text = table_of(&[&[("tess_stopped_for_upgrade", 1); 3]]);

        assert!(text.contains("  1 have stopped for an upgrade"), "{text}");
    }

    /// Bug 233.
    #[test]
    fn the_status_shows_whose_stops_differ_and_who_has_stopped() {
        let stopped = [("tess_stop_at_seconds", 1_800_000_000), ("tess_stopped_for_upgrade", 1)];
        let [unset, absurd] = [0, u64::MAX].map(|seconds| [("tess_stop_at_seconds", seconds)]);

        let text = table_of(&[&stopped, &unset, &stopped, &absurd]);

        for line in [
            "2 of 4 nodes serving",
            "stop_at is 1800000000 (2027-01-15T08:00:00Z) on 0.0, 0.2\n",
            "stop_at is not set on 0.1\n",
            "these differ",
            "0.2    stopped",
        ] {
            assert!(text.contains(line), "{line}: {text}");
        }
        assert!(!table_of(&[&unset, &unset]).contains("stop"));
    }
}
