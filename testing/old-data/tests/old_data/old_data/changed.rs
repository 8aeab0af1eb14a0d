//! This release takes over networks that older ones had changed, and finishes what they left half done.

use std::fs;

use anyhow::ensure;
use tess_client::{Client, ConnectionPool};
use tess_cluster::{Binary, Cluster, Fault, Options};
use tess_old_data::{CONVERTING, IMPORTING, OWNER, Row, TWO_GOVERNORS, Up, cell, key, whole_state};
use tess_protocol::{NodeId, NodeIndex, PROTOCOL_VERSION, SignedCall, SubnetId, TenantId, Verdict, keys};

use crate::rows::{assert_every_node_serves_the_old_rows, assert_streams_carry_calls};
use crate::unpacked::{TIMEOUT, Unpacked, eventually};

const FIRST: NodeId = NodeId { subnet: SubnetId(0), index: NodeIndex(0) };

/// Its nodes are those of the cluster, and the one of the added subnet.
fn start(files: &Unpacked) -> (Cluster, Up) {
    let settings = fs::read_to_string(files.path("added/node.toml")).unwrap();
    fs::write(files.path("added/node.toml"), settings.replace("stop_at", "# stop_at")).unwrap();
    let added = Up::node(&mut files.tess("node --config added/node.toml")).unwrap();
    let cluster = Cluster::open(files.folder.path(), Options::new(Binary::Tess.build().unwrap())).unwrap();
    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    (cluster, added)
}

async fn assert_whole(files: &Unpacked, cluster: &Cluster, is_restored: bool) {
    let pool =
        ConnectionPool::new(cluster.network().clone(), Default::default()).unwrap().with_timeout(TIMEOUT);
    let tess = &files.operators;
    // The rows were read before the end. Since then outcomes have expired, and a governor has made a call.
    let (mut expected, nonces) = (files.expected(), keys::cell_nonces(cell(0, TenantId::OPERATOR, 0)));
    for (_, rows) in &mut expected.states {
        rows.retain(|(key, _)| !key.starts_with(&keys::outcomes()) && !key.starts_with(&nonces));
    }
    assert_every_node_serves_the_old_rows(&pool, &expected).await;
    if is_restored {
        tess.run("realign 0").unwrap();
    }
    assert_conversion_ends(files, &pool).await;

    let importer = pool.manager(&Client::new(key(OWNER)), FIRST.subnet, IMPORTING);
    assert_eq!(importer.import().await.unwrap().unwrap().parts, 1);
    importer.abandon_import().await.unwrap();
    assert!(tess.run("call lot/clock bid 7").unwrap_err().to_string().contains("TooLow"));
    tess.run("call lots open vase").unwrap();
    tess.order("passes waive", &["network/user.key", TWO_GOVERNORS[1]]).unwrap();
    assert!(tess.order("width 1", &TWO_GOVERNORS[..1]).is_err(), "one governor of three was obeyed");
    tess.run(&format!("govern sign order.json --key {}", TWO_GOVERNORS[1])).unwrap();
    tess.run("govern submit order.json").unwrap();
    fs::remove_file(files.path("order.json")).unwrap();

    // Afterwards every quorum needs both this release's newcomer and the old one's.
    tess.replace(cluster, NodeId { index: NodeIndex(2), ..FIRST }, &TWO_GOVERNORS).unwrap();
    eventually(async || {
        let status = tess.run("status")?;
        ensure!(status.contains("1 of 1 nodes serving"), "the added subnet is missing from {status}");
        Ok(())
    })
    .await;
    cluster.apply(FIRST.subnet, [NodeIndex(1)].into_iter().collect(), Fault::Kill).unwrap();
    files.assert_count_becomes(42);
    assert_streams_carry_calls(&pool).await;
}

async fn assert_conversion_ends(files: &Unpacked, pool: &ConnectionPool) {
    let (expected, operator) = (files.expected(), Client::new(files.folder.operator().unwrap()));
    pool.manager(&operator, FIRST.subnet, TenantId::OPERATOR).resume(CONVERTING).await.unwrap();
    let upgrade = SignedCall::parse(expected.unanswered_calls[0].clone().into()).unwrap();
    let receipt = eventually(async || Ok(pool.send(&Client::new(key(OWNER)), upgrade.clone()).await?)).await;
    assert!(matches!(receipt.verdict, Verdict::Replied(_)), "the upgrade ended as {:?}", receipt.verdict);

    let values = |rows: &[Row], map: &[u8]| {
        let prefix = keys::cell_data(cell(0, CONVERTING, 1), map);
        Vec::from_iter(
            rows.iter().filter(|(key, _)| key.starts_with(&prefix)).map(|(_, value)| value.clone()),
        )
    };
    let newest = pool.verifier().newest(FIRST.subnet);
    let (_, rows) = eventually(async || whole_state(pool, FIRST, newest).await).await;
    let (old, new) = (values(&expected.states[0].1, b"orders/"), values(&rows, b"orders@2/"));
    assert!(old.len() > 10_000 && new.len() == old.len(), "{} orders have become {}", old.len(), new.len());
    for (number, (old, new)) in (0u16..).zip(old.iter().zip(new)) {
        assert_eq!(new, [&old[..8], &(number % 365).to_le_bytes(), &old[8..]].concat());
    }
}

async fn take_over(version: u16) {
    let files = Unpacked::at_recorded_address(&format!("changed-{version}"));
    let (cluster, _added) = start(&files);
    assert_whole(&files, &cluster, false).await;
    assert!(files.operators.run("govern activate resharing.json").unwrap().contains("has entered epoch"));
}

async fn restore(version: u16) {
    let files = Unpacked::at_recorded_address(&format!("changed-{version}"));
    for node in files.folder.network().nodes().filter(|node| node.subnet == FIRST.subnet) {
        fs::remove_dir_all(files.folder.data(node)).unwrap();
        files.operators.run(&format!("restore backups/0 --config network/nodes/{node}/node.toml")).unwrap();
    }
    let (cluster, _added) = start(&files);
    assert_whole(&files, &cluster, true).await;
}

#[tokio::test]
async fn a_network_that_version_17_changed_and_stopped_finishes_what_was_half_done() {
    take_over(17).await;
}

#[tokio::test]
async fn a_backup_of_version_17_restores_a_subnet_whose_member_was_replaced() {
    restore(17).await;
}

#[tokio::test]
async fn a_network_that_version_18_changed_and_stopped_finishes_what_was_half_done() {
    take_over(18).await;
}

#[tokio::test]
async fn a_backup_of_version_18_restores_a_subnet_whose_member_was_replaced() {
    restore(18).await;
}

#[tokio::test]
async fn a_network_that_version_19_changed_and_stopped_finishes_what_was_half_done() {
    take_over(19).await;
}

#[tokio::test]
async fn a_backup_of_version_19_restores_a_subnet_whose_member_was_replaced() {
    restore(19).await;
}

#[tokio::test]
async fn a_network_that_version_16_changed_and_stopped_finishes_what_was_half_done() {
    take_over(16).await;
}

#[tokio::test]
async fn a_backup_of_version_16_restores_a_subnet_whose_member_was_replaced() {
    restore(16).await;
}

#[tokio::test]
async fn a_network_that_version_15_changed_and_stopped_finishes_what_was_half_done() {
    take_over(15).await;
}

#[tokio::test]
async fn a_backup_of_version_15_restores_a_subnet_whose_member_was_replaced() {
    restore(15).await;
}

/// Bug 736.
#[tokio::test]
async fn a_backup_of_version_15_restores_a_subnet_whose_member_this_release_has_replaced() {
    let files = Unpacked::at_recorded_address("changed-15");
    let (cluster, _added) = start(&files);
    let (tess, everyone) = (&files.operators, cluster.network().subnets[0].everyone());
    files.assert_count_becomes(42);
    tess.replace(&cluster, NodeId { index: NodeIndex(1), ..FIRST }, &TWO_GOVERNORS).unwrap();

    cluster.apply(FIRST.subnet, everyone, Fault::Kill).unwrap();
    cluster.settle();
    for node in files.folder.network().nodes().filter(|node| node.subnet == FIRST.subnet) {
        fs::remove_dir_all(files.folder.data(node)).unwrap();
        tess.run(&format!("restore backups/0 --config network/nodes/{node}/node.toml")).unwrap();
    }
    cluster.apply(FIRST.subnet, everyone, Fault::Start).unwrap();

    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    let pool =
        ConnectionPool::new(cluster.network().clone(), Default::default()).unwrap().with_timeout(TIMEOUT);
    fs::remove_dir_all(files.path("network/client")).unwrap();
    tess.run("realign 0").unwrap();
    assert_conversion_ends(&files, &pool).await;
    files.assert_count_becomes(42);
}

#[tokio::test]
async fn a_network_that_version_14_changed_and_stopped_finishes_what_was_half_done() {
    take_over(14).await;
}

#[tokio::test]
async fn a_backup_of_version_14_restores_a_subnet_whose_member_was_replaced() {
    restore(14).await;
}

#[tokio::test]
async fn a_network_that_version_13_changed_and_stopped_finishes_what_was_half_done() {
    take_over(13).await;
}

#[tokio::test]
async fn a_backup_of_version_13_restores_a_subnet_whose_member_was_replaced() {
    restore(13).await;
}

#[tokio::test]
async fn a_network_that_version_12_changed_and_stopped_finishes_what_was_half_done() {
    take_over(12).await;
}

#[tokio::test]
async fn a_backup_of_version_12_restores_a_subnet_whose_member_was_replaced() {
    restore(12).await;
}

#[tokio::test]
async fn a_network_that_version_11_changed_and_stopped_finishes_what_was_half_done() {
    take_over(11).await;
}

#[tokio::test]
async fn a_backup_of_version_11_restores_a_subnet_whose_member_was_replaced() {
    restore(11).await;
}

/// Only the version that a folder was handed to takes it, so this needs an archive of the last release.
#[tokio::test]
async fn a_network_that_the_last_version_handed_to_this_one_finishes_what_was_half_done() {
    let files = Unpacked::at_recorded_address(&format!("handed-{}", PROTOCOL_VERSION - 1));
    let (cluster, _added) = start(&files);
    assert_whole(&files, &cluster, false).await;
}
