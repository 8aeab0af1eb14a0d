//! Going from one protocol version to the next. A folder is made to look older by renaming its mark.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use tess_cluster::Fault;
use tess_disk::Log;
use tess_node::DataFolder;
use tess_protocol::PROTOCOL_VERSION;

use crate::net::{TIMEOUT, eventually, node};
use crate::site::{Site, options};

const NODES: [u8; 4] = [0, 1, 2, 3];

fn mark_as(site: &Site, index: u8, version: u16) {
    site.cluster.folder().relabel_data(node(index), version).unwrap();
}

fn set_stop(site: &Site, index: u8, stop_at: Option<u64>) {
    let file = site.cluster.folder().config_file(node(index));
    let text = fs::read_to_string(&file).unwrap();
    let others = text.lines().filter(|line| !line.starts_with("stop_at")).map(String::from);
    let lines: Vec<_> =
        stop_at.map(|seconds| format!("stop_at = {seconds}")).into_iter().chain(others).collect();
    fs::write(file, lines.join("\n")).unwrap();
}

fn seconds_from_now(seconds: u64) -> Option<u64> {
    Some(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + seconds)
}

/// Node 0 must refuse to start, say `why`, and keep its log.
fn expect_refusal(site: &Site, why: &str) {
    let log = || -> BTreeMap<_, _> {
        let files = fs::read_dir(site.cluster.folder().data(node(0))).unwrap().map(|entry| entry.unwrap());
        let logs = files.filter(|file| file.file_name().to_string_lossy().starts_with("log-"));
        logs.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
    };
    let before = log();
    site.expect("node --config .tess/nodes/0.0/node.toml", 1, why);
    assert!(!before.is_empty() && log() == before);
}

#[tokio::test]
async fn a_network_that_stops_at_one_time_goes_on_under_the_next_version_with_every_saved_call() {
    let site = Site::with_counter(options()).await;
    site.expect("--version", 0, &format!("(protocol {PROTOCOL_VERSION})"));
    site.expect("status", 0, &format!("4 run protocol version {PROTOCOL_VERSION}"));
    site.add(5);
    site.suffer(&NODES, Fault::Kill);
    let stop_at = seconds_from_now(20);
    NODES.iter().for_each(|index| set_stop(&site, *index, stop_at));
    site.suffer(&NODES, Fault::Start);
    assert_eq!(site.add(2), 7);
    site.suffer(&[3], Fault::Kill);

    let says = |text: &str| {
        let status = site.command("status").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(text).then_some(())
    };
    eventually("the stop", async || says("3 have stopped for an upgrade")).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for status in (0..3).map(|index| site.cluster.status(node(index)).unwrap()) {
        assert_eq!(status.finalized, status.executed, "heights above the stop are final");
    }
    site.suffer(&NODES, Fault::Kill);
    NODES.iter().for_each(|index| mark_as(&site, *index, PROTOCOL_VERSION - 1));
    expect_refusal(&site, "`stop_at` is past");
    NODES.iter().for_each(|index| set_stop(&site, *index, None));
    site.expect("node --config .tess/nodes/0.3/node.toml", 1, "did not reach a `stop_at`");
    site.suffer(&[3], Fault::Wipe);
    site.suffer(&NODES, Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    assert_eq!(site.add(1), 8);
}

#[tokio::test]
async fn a_node_refuses_a_log_that_it_might_replay_wrongly_and_leaves_it_alone() {
    let site = Site::with_counter(options()).await;
    site.add(5);
    site.suffer(&[0], Fault::Kill);

    mark_as(&site, 0, PROTOCOL_VERSION - 1);
    expect_refusal(&site, "would be replayed under other rules");
    mark_as(&site, 0, PROTOCOL_VERSION + 1);
    expect_refusal(&site, "this release runs the older version");
    mark_as(&site, 0, PROTOCOL_VERSION);

    set_stop(&site, 0, seconds_from_now(0));
    expect_refusal(&site, "`stop_at` is past");
    set_stop(&site, 0, None);

    let folder = DataFolder::open(&site.cluster.folder().data(node(0)), site.cluster.network().id, node(0));
    let (mut log, _) = Log::open(Arc::new(folder.unwrap())).unwrap();
    log.append(1, &[0xff; 8]);
    log.sync().unwrap();
    drop(log);
    expect_refusal(&site, "this release cannot decode it");
}

/// Bug 233.
#[tokio::test]
async fn a_planned_stop_shows_in_the_log_the_status_and_a_metric() {
    let site = Site::new(options()).await;
    site.suffer(&[2], Fault::Kill);
    set_stop(&site, 2, Some(4_000_000_000));

    site.suffer(&[2], Fault::Start);

    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    let stop = "4000000000 (2096-10-02T07:06:40Z)";
    let status = site.expect("status", 0, &format!("stop_at is {stop} on 0.2"));
    assert!(status.contains("stop_at is not set on 0.0, 0.1, 0.3"), "{status}");
    assert!(fs::read_to_string(site.cluster.folder().log(node(2))).unwrap().contains(stop));
    assert_eq!(site.cluster.metrics(node(2)).unwrap()["tess_stop_at_seconds"], 4_000_000_000);
}
