//! This release takes over the networks that older ones stopped for it, and restores their backups.

use std::collections::BTreeMap;
use std::fs;

use anyhow::ensure;
use probe::{Event, Record};
use tess_client::{Client, ConnectionPool, Keys};
use tess_cluster::{Binary, Cluster, Fault, Options};
use tess_old_data::{
    AT_REST, Expected, GUARDED, ORDINARY, OVERDRAWN, Row, SUSPENDED, USER, cell, key, run, whole_state,
};
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{
    CellId, NodeId, NodeIndex, SignedCall, SubnetId, TenantId, Verdict, decode, encode, keys,
};

use crate::unpacked::{TIMEOUT, Unpacked, eventually};

struct Upgraded {
    cluster: Cluster,
    pool: ConnectionPool,
    expected: Expected,
    files: Unpacked,
}

/// The part of a row that docs/api.md describes, and that the work under way leaves as it is.
fn lasting_part<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    let is_at_rest = key.starts_with(&keys::cells_of(AT_REST));
    match key {
        [1, 5, ..] => Some(&[]),
        [2, _, _, _, _, _, _, 0] => Some(&value[if is_at_rest { 0 } else { 8 }..40]),
        [2, ..] if key.ends_with(b"record_count") && !is_at_rest => Some(&[]),
        [1 | 2 | 4, ..] | [5, 19, ..] => Some(value),
        _ => None,
    }
}

fn assert_kept(old: &[Row], new: Vec<Row>, node: NodeId) {
    let new = BTreeMap::from_iter(new);
    let lasting =
        Vec::from_iter(old.iter().filter_map(|(key, value)| Some((key, lasting_part(key, value)?))));
    assert!(lasting.len() > 300);
    for (key, old) in lasting {
        let new = new.get(key).and_then(|value| lasting_part(key, value));
        assert!(new == Some(old), "on node {node}, row {key:02x?} was {old:02x?}, and is {new:02x?}");
    }
}

impl Upgraded {
    fn start(files: Unpacked) -> Self {
        let expected = decode(&fs::read(files.path("expected.bin")).unwrap()).unwrap();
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

    /// At a height that this release has certified.
    async fn assert_every_node_serves_the_old_rows(&self) {
        for node in self.cluster.network().nodes() {
            let (stop, old) = &self.expected.states[usize::from(node.subnet.0)];
            let (_, new) = eventually(async || whole_state(&self.pool, node, stop.next()).await).await;
            assert_kept(old, new, node);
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
        let reply = run(&mut self.files.tess("call counter add 1")).unwrap();
        assert_eq!(reply.lines().next(), Some("42"), "{reply}");

        let user = Client::new(key(USER));
        self.expected.pass.iter().for_each(|pass| user.set_pass(GUARDED, pass.clone().into()));
        let receipt = self.pool.call(&user, cell(0, GUARDED, 1), "add", &encode(&5u64)).await.unwrap();
        assert_eq!(receipt.verdict, Verdict::Replied(encode(&5u64)));

        let (here, there) = (cell(0, ORDINARY, 1), cell(1, ORDINARY, 1));
        self.pool.call(&user, here, "ping", &encode(&(there, 2u64))).await.unwrap();
        eventually(async || {
            let reading = self.pool.read_cell(&user, here, &[Keys::One(b"count")]).await?;
            ensure!(reading.get(b"count").is_some_and(|it| *it == encode(&2u64)), "the ping is not back");
            Ok(())
        })
        .await;
    }

    async fn assert_whole(&self) {
        // The early calls have only seconds of running time left.
        self.assert_replied(&self.expected.missing_calls).await;
        self.assert_every_node_serves_the_old_rows().await;
        self.release_held_work().await;
        self.assert_all_ran_once_and_in_order().await;
        self.assert_replied(&self.expected.unanswered_calls).await;
        self.assert_new_calls_run().await;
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

async fn take_over(version: u16) {
    let network = Upgraded::start(Unpacked::new(&format!("network-{version}")));
    network.assert_whole().await;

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
    Upgraded::start(files).assert_whole().await;
}

#[tokio::test]
async fn a_network_that_version_9_stopped_goes_on_with_every_row_and_message() {
    take_over(9).await;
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
