use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tess_cluster::{Fault, Lie};
use tess_protocol::{Certificate, Height, NodeIndex};

use crate::rig::{Net, eventually, node, process_state};

#[test]
fn a_killed_node_keeps_its_cpu_time_and_starts_again_on_the_same_disk() {
    let net = Net::serving();
    eventually(|| net.usage()[3].cpu >= Duration::from_millis(20));
    let before = net.usage()[3];

    net.suffer(&[3], Fault::Kill);
    let after = net.usage()[3];
    assert!(after.cpu >= before.cpu && after.peak_rss_bytes >= before.rss_bytes && after.rss_bytes == 0);
    assert_eq!(net.running(), [0, 1, 2].map(node));
    assert!(net.disk_bytes(node(3)) > 0);

    net.suffer(&[3], Fault::Start);
    net.await_height(3, net.finalized(0).plus(5));
    assert!(net.unexpected_exits().is_empty());
}

#[test]
fn a_subnet_carries_on_after_losing_power_as_a_whole() {
    let net = Net::serving();
    net.await_height(0, Height(10));

    net.suffer(&[0, 1, 2, 3], Fault::PowerOff);
    net.suffer(&[0, 1, 2, 3], Fault::Start);

    net.await_height(0, Height(30));
}

#[test]
fn rewind_brings_back_the_saved_disk_and_wipe_leaves_none() {
    let net = Net::serving();
    let mark = |name: &str| net.folder().data(node(3)).join(name);
    net.suffer(&[3], Fault::Kill);
    fs::write(mark("before"), "").unwrap();
    net.suffer(&[3], Fault::SaveDisk);
    fs::write(mark("after"), "").unwrap();

    net.suffer(&[3], Fault::Rewind);
    assert!(mark("before").exists() && !mark("after").exists());

    net.suffer(&[3], Fault::Wipe);
    assert!(!mark("before").exists());
    net.await_height(3, net.finalized(0).plus(5));
}

#[test]
fn a_partition_outlasts_a_restart_and_ends_when_healed() {
    let net = Net::serving();
    net.suffer(&[3], Fault::Partition);
    net.suffer(&[3], Fault::Wipe);

    net.await_height(0, net.finalized(0).plus(20));
    eventually(|| net.status(node(3)).is_ok());
    assert_eq!(net.finalized(3), Height::GENESIS);

    net.suffer(&[3], Fault::Heal);
    net.await_height(3, net.finalized(0));
}

#[test]
fn healing_ends_a_throttle_but_not_a_pause() {
    let net = Net::serving();
    let is_frozen = || process_state(net.pid(node(3)).unwrap()) == Some('T');

    net.suffer(&[3], Fault::Throttle { cpu_percent: 50 });
    for frozen in [true, false, true] {
        eventually(|| is_frozen() == frozen);
    }
    net.suffer(&[3], Fault::Pause);
    net.suffer(&[3], Fault::Heal);
    net.await_height(0, net.finalized(0).plus(5));
    eventually(is_frozen);

    net.suffer(&[3], Fault::Resume);
    net.await_height(3, net.finalized(0));
    assert!(!is_frozen());
}

#[test]
fn a_delay_is_added_to_what_clients_are_sent() {
    let net = Net::serving();

    net.suffer(&[3], Fault::Delay { ms: 300 });
    net.suffer(&[3], Fault::Kill);
    net.suffer(&[3], Fault::Start);
    eventually(|| net.status(node(3)).is_ok());

    let asked = Instant::now();
    net.status(node(3)).unwrap();
    assert!(asked.elapsed() >= Duration::from_millis(299));
}

#[test]
fn a_node_whose_syncs_fail_stops_and_says_why() {
    let net = Net::serving();

    net.suffer(&[3], Fault::FailSyncs);

    eventually(|| !net.unexpected_exits().is_empty());
    let exit = net.unexpected_exits().remove(0);
    assert!(exit.node == node(3) && exit.log_tail.contains("failed to sync"), "{exit}");
    net.await_height(0, net.finalized(0).plus(5));
}

#[test]
fn a_node_lies_from_when_it_is_ordered_to_until_it_is_healed() {
    let net = Net::serving();
    // With the others gone, its newest certificate stays the same.
    net.suffer(&[0, 1, 2], Fault::Kill);
    let serves_what_it_holds =
        || Some(served_certificate(&net, 3)) == net.status(node(3)).unwrap().certificate;
    let serves_another_root = || {
        let held = net.status(node(3)).unwrap().certificate.unwrap().header;
        let served = served_certificate(&net, 3).header;
        served.height == held.height && served.root != held.root
    };
    eventually(serves_what_it_holds);

    net.suffer(&[3], Fault::Lie { how: Lie::Corrupt });
    eventually(serves_another_root);

    net.suffer(&[3], Fault::Heal);
    eventually(serves_what_it_holds);
}

fn served_certificate(net: &Net, index: u8) -> Certificate {
    let mut socket = TcpStream::connect(&net.network().member(node(index)).unwrap().addresses.api).unwrap();
    socket.write_all(b"GET /v1/certificate HTTP/1.0\r\n\r\n").unwrap();
    serde_json::from_str(io::read_to_string(socket).unwrap().split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// Each block goes to six of twelve peers, and seven votes are no quorum. So honest nodes ask for the block that the
/// other half voted for (rule `sync.fetch`), and one that holds both under the maker's signature names it (rule `vote.equivocation`).
#[test]
fn an_equivocator_sends_conflicting_blocks_and_its_subnet_keeps_one_chain() {
    const LIAR: u8 = 12;
    let net = Net::of(13);
    let liars_named_by = |index| net.status(node(index)).map(|status| status.liars).unwrap_or_default();
    net.await_height(0, net.finalized(0).plus(13));
    assert!((0..LIAR).all(|index| liars_named_by(index).is_empty()));

    net.suffer(&[LIAR], Fault::Lie { how: Lie::Equivocate });

    let mut chain = BTreeMap::new();
    let mut newest = |index| {
        let header = net.status(node(index)).ok()?.certificate?.header;
        assert_eq!(*chain.entry(header.height).or_insert(header), header, "node {index} is on another chain");
        Some(header.height)
    };
    eventually(|| (0..LIAR).any(|index| newest(index).is_some() && !liars_named_by(index).is_empty()));
    let later = net.finalized(0).plus(26);
    eventually(|| (0..LIAR).filter(|index| newest(*index) >= Some(later)).count() == usize::from(LIAR));

    assert_eq!((0..LIAR).flat_map(liars_named_by).collect::<BTreeSet<_>>(), [NodeIndex(LIAR)].into());
    assert!(net.unexpected_exits().is_empty());
}
