//! Striking and watching nodes outside a trace. An index alone is that of a node of subnet 0.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tess_cluster::{Cluster, Fault};
use tess_protocol::{NodeId, NodeIndex, SubnetId};

pub(crate) const SUBNET: SubnetId = SubnetId(0);
/// Far more than anything should take. The limits are in the figures.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) fn node(index: u8) -> NodeId {
    NodeId { subnet: SUBNET, index: NodeIndex(index) }
}

pub(crate) fn strike(cluster: &Cluster, index: u8, fault: Fault) -> Result<()> {
    cluster.apply(SUBNET, [NodeIndex(index)].into_iter().collect(), fault)?;
    cluster.settle();
    Ok(())
}

/// Kills as many of each subnet's nodes as may fail, starts them again, and goes on with the next ones. Returns how many it killed.
pub(crate) async fn kill_in_turn_until(cluster: &Cluster, is_over: impl Fn() -> bool) -> Result<usize> {
    let (network, mut killed) = (cluster.network(), 0);
    let (nodes, faults) = (network.subnets[0].members.len(), network.subnets[0].faults());
    for turn in 0.. {
        let struck =
            (turn * faults..(turn + 1) * faults).map(|index| NodeIndex((index % nodes) as u8)).collect();
        for (fault, seconds) in [(Fault::Kill, 1), (Fault::Start, 2)] {
            network.subnet_ids().try_for_each(|subnet| cluster.apply(subnet, struck, fault))?;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
        }
        killed += faults * network.subnets.len();
        if is_over() {
            break;
        }
    }
    Ok(killed)
}

pub(crate) fn height(cluster: &Cluster, index: u8) -> Result<u64> {
    Ok(cluster.status(node(index))?.executed.0)
}

/// A counter starts from nothing in each life of the node.
pub(crate) fn metric(cluster: &Cluster, index: u8, name: &str) -> Result<u64> {
    let metrics = cluster.status(node(index))?.metrics;
    Ok(metrics.into_iter().find(|metric| metric.0 == name).map_or(0, |metric| metric.1))
}

/// Returns once the node's present state, or a later one, is on its disk.
pub(crate) fn wait_for_checkpoint(cluster: &Cluster, index: u8) -> Result<()> {
    let present = height(cluster, index)?;
    eventually("a checkpoint", || Ok(metric(cluster, index, "tess_checkpoint_height")? >= present))
}

pub(crate) fn eventually(what: &str, mut has_happened: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !has_happened()? {
        ensure!(began.elapsed() < TIMEOUT, "waited in vain for {what}");
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
