//! Going from one protocol version to the next. A folder is made to look older by renaming its mark.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use tess_cluster::Fault;
use tess_disk::Log;
use tess_node::DataFolder;
use tess_protocol::PROTOCOL_VERSION;
use tess_protocol::api::Phase;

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

/// Node 0 is down. It starts on its folder as if the release before had handed that over, far from the last block.
/// Returns where its old files go, and what its log had.
async fn switch_from_behind(site: &Site) -> (PathBuf, BTreeMap<String, Vec<u8>>) {
    // No peer of a later version could lead it on by blocks, so they must forget those.
    site.expect(&format!("backup later --from {}", site.admin(1)), 0, "");
    for index in 1..4 {
        site.restore(&[index], "later");
        site.suffer(&[index], Fault::Start);
        let serves = || site.cluster.status(node(index)).ok().filter(|it| it.phase == Phase::Serving);
        eventually("a restored peer to serve", async || serves()).await;
    }
    let data = site.cluster.folder().data(node(0));
    mark_as(site, 0, PROTOCOL_VERSION - 1);
    fs::write(data.join(format!("handed-to-{PROTOCOL_VERSION}")), "").unwrap();
    let logs = logs_in(&data);
    site.suffer(&[0], Fault::Start);
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    (data.join("set-aside-1"), logs)
}

fn logs_in(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let logs = names.filter(|name| name.starts_with("log-"));
    logs.map(|name| (name.clone(), fs::read(folder.join(name)).unwrap())).collect()
}

/// Bug 4520. The lost disk's checkpoint is from before the fork, so only its log has the saved call.
#[tokio::test]
async fn a_lost_chains_log_is_kept_though_its_node_switches_to_the_next_release() {
    let site = Site::with_counter(options()).await;
    let (data, lost) = (site.cluster.folder().data(node(0)), site.path("lost"));
    site.back_up("safe");
    site.add(500);
    site.suffer(&NODES, Fault::Kill);
    fs::rename(&data, &lost).and_then(|()| fs::create_dir(&data)).unwrap();
    // A checkpoint that has come meanwhile would show the fork by itself.
    let files = fs::read_dir(&lost).unwrap().map(Result::unwrap);
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with("state-"))
        .for_each(|it| fs::remove_file(it.path()).unwrap());
    site.restore(&NODES, "safe");
    site.suffer(&NODES, Fault::Start);
    site.forget_heights();
    site.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    site.expect("realign 0", 0, "");
    site.suffer(&[0], Fault::Kill);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(lost, &data)).unwrap();

    let (aside, logs) = switch_from_behind(&site).await;

    let has_warned = || fs::read_to_string(data.with_file_name("log")).unwrap().contains("was set aside");
    eventually("a warning", async || has_warned().then_some(())).await;
    assert!(!logs.is_empty() && logs_in(&aside) == logs);
    assert!(aside.join(format!("protocol-{}", PROTOCOL_VERSION - 1)).exists());
}

#[tokio::test]
async fn a_node_that_has_only_missed_an_upgrade_keeps_no_old_files() {
    let site = Site::with_counter(options()).await;
    site.suffer(&[0], Fault::Kill);
    (1..5).for_each(|count| assert_eq!(site.add(1), count));

    let (aside, _) = switch_from_behind(&site).await;

    eventually("the old files to go", async || (!aside.exists()).then_some(())).await;
}

/// Bug 4643. These are the steps of "Two chains", on a folder whose latest calls are only in the files that it has set aside.
#[tokio::test]
async fn a_folder_whose_log_an_upgrade_has_discarded_cannot_be_kept_as_a_chain() {
    let site = Site::with_counter(options()).await;
    site.add(500);
    site.suffer(&NODES, Fault::Kill);
    let data = site.cluster.folder().data(node(0));
    mark_as(&site, 0, PROTOCOL_VERSION - 1);
    fs::write(data.join(format!("handed-to-{PROTOCOL_VERSION}")), "").unwrap();
    let logs = logs_in(&data);
    site.suffer(&[0], Fault::Start);
    eventually("the switch", async || site.cluster.status(node(0)).ok()).await;
    site.suffer(&[0], Fault::Kill);

    fs::write(data.join("restored"), "").unwrap();

    site.expect("node --config .tess/nodes/0.0/node.toml", 1, "They are in its folder `set-aside-N`");
    assert_eq!(logs_in(&data.join("set-aside-1")), logs);
}
