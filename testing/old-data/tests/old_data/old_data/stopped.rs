//! This release takes over the networks that older ones stopped for it, and restores their backups.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::ensure;
use probe::{Event, Record};
use tess_client::{Client, ConnectionPool, Keys};
use tess_cluster::{Binary, Cluster, Fault, Options};
use tess_old_data::{Expected, GUARDED, OVERDRAWN, SUSPENDED, USER, cell, key, run};
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{
    CellId, NodeId, NodeIndex, PROTOCOL_VERSION, SignedCall, SubnetId, TenantId, Verdict, decode, encode,
};

use crate::rows::{assert_every_node_serves_the_old_rows, assert_streams_carry_calls};
use crate::unpacked::{TIMEOUT, Unpacked, eventually};

struct Upgraded {
    cluster: Cluster,
    pool: ConnectionPool,
    expected: Expected,
    files: Unpacked,
}

impl Upgraded {
    fn start(files: Unpacked) -> Self {
        let expected = files.expected();
        let cluster =
            Cluster::open(files.folder.path(), Options::new(Binary::Tess.build().unwrap())).unwrap();
        cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
        let pool = ConnectionPool::new(cluster.network().clone(), Default::default()).unwrap();
        Self { pool: pool.with_timeout(TIMEOUT), cluster, expected, files }
    }

    async fn assert_replied(&self, calls: &[Vec<u8>]) {
        for call in calls.iter().map(|bytes| SignedCall::parse(bytes.clone().into()).unwrap()) {
            let verdict = self.pool.send(&Client::new(key(USER)), call.clone()).await.unwrap().verdict;
            assert!(matches!(verdict, Verdict::Replied(_)), "{call:?} ended as {verdict:?}");
        }
    }

    async fn release_held_work(&self) {
        let operator = Client::new(self.cluster.folder().operator().unwrap());
        let manager = |tenant| self.pool.manager(&operator, SubnetId(0), tenant);
        let overdrawn = manager(OVERDRAWN).tenant().await.unwrap().unwrap();
        let raised = Tenant { quotas: Quotas::default(), ..overdrawn };
        manager(TenantId::OPERATOR).admit(OVERDRAWN, raised).await.unwrap();
        assert_eq!(self.tags(cell(0, SUSPENDED, 1)).await, [0; 0]);
        manager(TenantId::OPERATOR).resume(SUSPENDED).await.unwrap();
    }

    async fn tags(&self, probe: CellId) -> Vec<u64> {
        let reading = self.pool.read_cell(&Client::new(key(USER)), probe, &[Keys::Prefix(b"records/")]).await;
        let tag = |record: Record| {
            assert!(matches!(record.event, Event::Noted | Event::Replied(_)), "{probe} has {record:?}");
            record.tag
        };
        reading.unwrap().entries.iter().map(|(_, record)| tag(decode(record).unwrap())).collect()
    }

    async fn assert_all_ran_once_and_in_order(&self) {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        self.expected.records.iter().for_each(|(probe, list)| lists.entry(*probe).or_default().push(list));
        for (probe, lists) in lists {
            let count = lists.iter().map(|list| list.len()).sum();
            let tags = eventually(async || {
                let tags = self.tags(probe).await;
                ensure!(tags.len() >= count, "{probe} has recorded {tags:?}, and not all of {lists:?}");
                Ok(tags)
            })
            .await;
            assert_eq!(tags.len(), count, "{probe} has recorded {tags:?}");
            for list in lists {
                let found = Vec::from_iter(tags.iter().copied().filter(|tag| list.contains(tag)));
                assert_eq!(&found, list, "on {probe}");
            }
        }
    }

    async fn assert_new_calls_run(&self) {
        self.files.assert_count_becomes(42);

        let user = Client::new(key(USER));
        self.expected.pass.iter().for_each(|pass| user.set_pass(GUARDED, pass.clone().into()));
        let receipt = self.pool.call(&user, cell(0, GUARDED, 1), "add", &encode(&5u64)).await.unwrap();
        assert_eq!(receipt.verdict, Verdict::Replied(encode(&5u64)));

        assert_streams_carry_calls(&self.pool).await;
    }

    fn assert_the_operator_governs(&self) {
        for step in ["propose suspend 1", "sign order.json", "submit order.json"] {
            run(&mut self.files.tess(&format!("govern {step}"))).unwrap();
        }
        let status = run(&mut self.files.tess("govern status")).unwrap();
        let orders = 1 + self.expected.states[0].1.iter().filter(|(key, _)| key.starts_with(&[6, 2])).count();
        assert_eq!(
            status.matches(&format!("Orders of the governors so far: {orders}.")).count(),
            2,
            "{status}"
        );
    }

    async fn assert_whole(&self, is_restored: bool) {
        // The early calls have only seconds of running time left.
        self.assert_replied(&self.expected.missing_calls).await;
        assert_every_node_serves_the_old_rows(&self.pool, &self.expected).await;
        for subnet in self.cluster.network().subnet_ids().filter(|_| is_restored) {
            realign(&self.files, subnet);
        }
        self.release_held_work().await;
        self.assert_all_ran_once_and_in_order().await;
        self.assert_replied(&self.expected.unanswered_calls).await;
        self.assert_new_calls_run().await;
        self.assert_the_operator_governs();
        self.assert_all_ran_once_and_in_order().await;
    }

    fn suffer(&self, nodes: impl Iterator<Item = u8> + Clone, faults: &[Fault]) {
        for fault in faults {
            for subnet in self.cluster.network().subnet_ids() {
                self.cluster.apply(subnet, nodes.clone().map(NodeIndex).collect(), *fault).unwrap();
            }
            self.cluster.settle();
        }
        self.cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    }
}

/// The recorded networks have a family, a suspension and a pass policy that are each on one subnet only.
fn realign(files: &Unpacked, subnet: SubnetId) {
    run(&mut files.tess(&format!("realign {subnet} --accept 1 --accept {SUSPENDED} --accept {GUARDED}")))
        .unwrap();
}

async fn take_over(version: u16) {
    let network = Upgraded::start(Unpacked::new(&format!("network-{version}")));
    network.assert_whole(false).await;

    // Unless a checkpoint has been written since, the nodes migrate the old one again and replay their new logs on it.
    network.suffer(0..4, &[Fault::Kill, Fault::Start]);
    let status = run(&mut network.files.tess("status")).unwrap_or_else(|error| error.to_string());
    let liar = network.expected.liar.unwrap();
    assert!(status.contains(&format!("node {liar} has lied: it signed two blocks")), "{status}");
    network.suffer(3..4, &[Fault::Wipe]);
    network.assert_all_ran_once_and_in_order().await;
    assert!(network.cluster.unexpected_exits().is_empty());
}

async fn restore(version: u16) {
    let files = Unpacked::new(&format!("network-{version}"));
    for node @ NodeId { subnet, .. } in files.folder.network().nodes() {
        fs::remove_dir_all(files.folder.data(node)).unwrap();
        let words = format!("restore backups/{subnet} --config network/nodes/{node}/node.toml");
        run(&mut files.tess(&words)).unwrap();
    }
    let network = Upgraded::start(files);
    network.assert_whole(true).await;
    network.suffer(0..4, &[Fault::Kill, Fault::Start]);
    network.assert_all_ran_once_and_in_order().await;
}

/// Bugs 1540 and 235. The key folders are as old as the backup, no release is staged, and the survivor is down during the restore.
#[tokio::test]
async fn nodes_restored_from_version_13_wait_for_a_silent_survivor_that_has_upgraded() {
    let files = Unpacked::new("network-13");
    let options = Options { admin: true, ..Options::new(Binary::Tess.build().unwrap()) };
    let cluster = Cluster::open(files.folder.path(), options).unwrap();
    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    let admit = format!("admit 99 --subnet 0 --name late --owner {}", key(USER).public());
    run(&mut files.tess(&admit)).unwrap();
    let nodes = [0, 1, 2, 3].map(|index| NodeId { subnet: SubnetId(0), index: NodeIndex(index) });
    let suffer = |nodes: &[NodeId], fault| {
        cluster.apply(SubnetId(0), nodes.iter().map(|node| node.index).collect(), fault).unwrap();
        cluster.settle();
    };
    let refresh = format!("backup backups/0 --from {}", files.folder.admin_address(nodes[3]).unwrap());
    let refusal = run(&mut files.tess(&refresh)).unwrap_err().to_string();
    assert!(refusal.contains("of protocol version 13 or older"), "{refusal}");
    suffer(&nodes, Fault::Kill);

    for node in &nodes[..3] {
        fs::remove_dir_all(files.folder.data(*node)).unwrap();
        run(&mut files.tess(&format!("restore backups/0 --config network/nodes/{node}/node.toml"))).unwrap();
        let mark = files.folder.data(*node).join(format!("protocol-{PROTOCOL_VERSION}"));
        assert!(mark.exists(), "version 13 would serve this folder");
    }

    suffer(&nodes, Fault::Start);
    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    realign(&files, SubnetId(0));
    assert!(run(&mut files.tess("admit 99 --subnet 0")).unwrap().contains("Tenant 99, late,"));
    assert!(nodes.iter().all(|node| cluster.metrics(*node).unwrap()["tess_folders_set_aside"] == 0));
}

/// Bug 235. Node 3 has the last block of version 13, and its peers no longer have the blocks after that.
#[tokio::test]
async fn a_node_of_version_13_sets_its_files_aside_before_it_takes_a_later_state() {
    let (files, late) = (Unpacked::new("network-13"), NodeId { subnet: SubnetId(0), index: NodeIndex(3) });
    let (data, volume) = (files.folder.data(late), files.path("volume"));
    fs::rename(&data, &volume).unwrap();
    let options = Options { admin: true, ..Options::new(Binary::Tess.build().unwrap()) };
    let cluster = Cluster::open(files.folder.path(), options).unwrap();
    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    run(&mut files.tess(&format!("backup new --from {}", files.folder.admin_address(late).unwrap())))
        .unwrap();
    cluster.stop();
    for node in files.folder.members().filter(|node| node.subnet == late.subnet) {
        fs::remove_dir_all(files.folder.data(node)).unwrap();
        if node != late {
            run(&mut files.tess(&format!("restore new --config network/nodes/{node}/node.toml"))).unwrap();
            // Rule `start.other-subnets`. That one stays down.
            fs::write(files.folder.data(node).join("do-not-wait-for-subnet-1"), "").unwrap();
        }
    }
    let files_in = |folder: &Path| {
        let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let states =
            paths.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("state-segment-"));
        BTreeSet::from_iter(states.map(|it| fs::read(it).unwrap()))
    };
    let old_state = files_in(&volume);
    fs::rename(volume, &data).unwrap();

    cluster.apply(late.subnet, cluster.network().subnets[0].everyone(), Fault::Start).unwrap();

    cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    assert_eq!(cluster.metrics(late).unwrap()["tess_folders_set_aside"], 1);
    let kept = files_in(&data.join("set-aside-1"));
    assert!(!kept.is_empty() && kept.is_subset(&old_state));
}

#[tokio::test]
async fn a_network_that_version_17_stopped_goes_on_with_every_row_and_message() {
    take_over(17).await;
}

#[tokio::test]
async fn backups_of_version_17_restore_every_row_and_message() {
    restore(17).await;
}

#[tokio::test]
async fn a_network_that_version_18_stopped_goes_on_with_every_row_and_message() {
    take_over(18).await;
}

#[tokio::test]
async fn backups_of_version_18_restore_every_row_and_message() {
    restore(18).await;
}

#[tokio::test]
async fn a_network_that_version_19_stopped_goes_on_with_every_row_and_message() {
    take_over(19).await;
}

#[tokio::test]
async fn backups_of_version_19_restore_every_row_and_message() {
    restore(19).await;
}

#[tokio::test]
async fn a_network_that_version_16_stopped_goes_on_with_every_row_and_message() {
    take_over(16).await;
}

#[tokio::test]
async fn backups_of_version_16_restore_every_row_and_message() {
    restore(16).await;
}

#[tokio::test]
async fn a_network_that_version_15_stopped_goes_on_with_every_row_and_message() {
    take_over(15).await;
}

#[tokio::test]
async fn backups_of_version_15_restore_every_row_and_message() {
    restore(15).await;
}

#[tokio::test]
async fn a_network_that_version_14_stopped_goes_on_with_every_row_and_message() {
    take_over(14).await;
}

#[tokio::test]
async fn backups_of_version_14_restore_every_row_and_message() {
    restore(14).await;
}

#[tokio::test]
async fn a_network_that_version_13_stopped_goes_on_with_every_row_and_message() {
    take_over(13).await;
}

#[tokio::test]
async fn backups_of_version_13_restore_every_row_and_message() {
    restore(13).await;
}

#[tokio::test]
async fn a_network_that_version_12_stopped_goes_on_with_every_row_and_message() {
    take_over(12).await;
}

#[tokio::test]
async fn backups_of_version_12_restore_every_row_and_message() {
    restore(12).await;
}

#[tokio::test]
async fn a_network_that_version_11_stopped_goes_on_with_every_row_and_message() {
    take_over(11).await;
}

#[tokio::test]
async fn backups_of_version_11_restore_every_row_and_message() {
    restore(11).await;
}

#[tokio::test]
async fn a_network_that_version_10_stopped_goes_on_with_every_row_and_message() {
    take_over(10).await;
}

#[tokio::test]
async fn backups_of_version_10_restore_every_row_and_message() {
    restore(10).await;
}

#[tokio::test]
async fn a_network_that_version_9_stopped_goes_on_with_every_row_and_message() {
    take_over(9).await;
}

/// Version 9 knew nothing of governors or epochs. Afterwards no quorum can do without the newcomer.
#[tokio::test]
async fn a_network_that_version_9_founded_replaces_a_dead_member() {
    let network = Upgraded::start(Unpacked::new("network-9"));
    let Upgraded { cluster, files, .. } = &network;
    network.assert_replied(&network.expected.missing_calls).await;

    let (subnet, index) = (SubnetId(0), NodeIndex(3));
    files.operators.replace(cluster, NodeId { subnet, index }, &["network/operator.key"]).unwrap();
    cluster.apply(subnet, [NodeIndex(0)].into_iter().collect(), Fault::Kill).unwrap();
    cluster.settle();

    network.release_held_work().await;
    network.assert_all_ran_once_and_in_order().await;
    network.assert_replied(&network.expected.unanswered_calls).await;
    network.assert_new_calls_run().await;
}

#[tokio::test]
async fn a_network_that_version_5_stopped_goes_on_with_every_row_and_message() {
    take_over(5).await;
}

#[tokio::test]
async fn backups_of_version_9_restore_every_row_and_message() {
    restore(9).await;
}

#[tokio::test]
async fn backups_of_version_5_restore_every_row_and_message() {
    restore(5).await;
}

#[tokio::test]
async fn a_network_that_version_3_stopped_goes_on_with_every_row_and_message() {
    take_over(3).await;
}

#[tokio::test]
async fn backups_of_version_3_restore_every_row_and_message() {
    restore(3).await;
}

/// That version has no `stop_at`, so this is its only way to a later one.
#[tokio::test]
async fn backups_of_version_1_restore_every_row_and_message() {
    restore(1).await;
}
