use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use tess_cluster::{Cluster, Fault, Folder, Options, Scheduled};
use tess_protocol::{Height, NodeIndex, NodeSet, SubnetId};

use crate::rig::{Net, TIMEOUT, eventually, node, options, process_state};

#[test]
fn a_network_leaves_no_process_behind_and_resumes_from_its_folder() {
    let net = Net::serving();
    net.await_height(0, Height(10));
    let pids: Vec<_> = net.running().into_iter().filter_map(|node| net.pid(node)).collect();
    let (Net { cluster, dir }, log) = (net, "nodes/0.0/log");

    drop(cluster);
    assert_eq!(pids.into_iter().map(process_state).collect::<Vec<_>>(), [None; 4]);
    assert!(Cluster::create(&dir, options()).is_err());
    assert!(!fs::read_to_string(dir.path().join(log)).unwrap().contains("Error"));

    let net = Net { cluster: Cluster::open(&dir, options()).unwrap(), dir };
    net.wait_ready(TIMEOUT, |_, _| ()).unwrap();
    assert!(net.finalized(0) >= Height(9));
}

#[test]
fn a_network_that_is_running_cannot_be_started_again() {
    let net = Net::serving();

    let error = Cluster::open(&net.dir, options()).err().unwrap();

    assert!(error.to_string().contains("running already"), "{error}");
}

#[test]
fn a_node_that_cannot_start_is_reported_with_its_own_words() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::create(&dir, &options()).unwrap();
    fs::create_dir(folder.data(node(2))).unwrap();
    fs::write(folder.data(node(2)).join("holiday.jpg"), "").unwrap();

    let cluster = Cluster::open(&dir, options()).unwrap();
    let error = cluster.wait_ready(TIMEOUT, |_, _| ()).unwrap_err().to_string();

    assert!(error.contains("node 0.2 exited with code 1") && error.contains("holiday.jpg"), "{error}");
}

#[test]
fn a_node_stops_cleanly_on_sigterm() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::create(&dir, &Options { nodes: 1, ..options() }).unwrap();
    let mut command = Command::new(options().binary);
    command.args(["node", "--config"]).arg(folder.config_file(node(0))).stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let api = &folder.network().member(node(0)).unwrap().addresses.api;
    eventually(|| std::net::TcpStream::connect(api).is_ok());

    rustix::process::kill_process(rustix::process::Pid::from_child(&child), rustix::process::Signal::TERM)
        .unwrap();

    assert!(child.wait().unwrap().success());
}

/// Bug 99. The two signals are delivered in this order, and the first would be fatal.
#[test]
fn a_node_without_a_certificate_outlives_sighup() {
    use rustix::process::{Pid, Signal, kill_process};
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::create(&dir, &Options { nodes: 1, ..options() }).unwrap();
    let mut command = Command::new(options().binary);
    command.args(["node", "--config"]).arg(folder.config_file(node(0))).stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let api = &folder.network().member(node(0)).unwrap().addresses.api;
    eventually(|| std::net::TcpStream::connect(api).is_ok());

    for signal in [Signal::HUP, Signal::TERM] {
        kill_process(Pid::from_child(&child), signal).unwrap();
    }

    assert!(child.wait().unwrap().success());
}

#[test]
fn two_hosts_each_start_their_own_nodes_and_follow_one_schedule() {
    let dir = tempfile::tempdir().unwrap();
    let host = |last: u8| format!("127.255.{}.{last}", std::process::id() % 256);
    let base_port = 8000 + (std::process::id() / 256 % 1000) as u16 * 8;
    let options = Options { hosts: vec![host(1), host(2)], base_port, ..options() };
    Folder::create(&dir, &options).unwrap();
    let hosts = [1, 2]
        .map(|it| Cluster::open(&dir, Options { only_host: Some(host(it)), ..options.clone() }).unwrap());
    hosts.iter().for_each(|host| host.wait_ready(TIMEOUT, |_, _| ()).unwrap());
    let line = r#"{"at_us": 50000, "fault": "kill", "subnet": 0, "nodes": [1, 2]}"#;
    let schedule: [Scheduled; 1] = [serde_json::from_str(line).unwrap()];

    let start = SystemTime::now();
    hosts.iter().for_each(|host| host.follow(start, &schedule).unwrap());

    assert!(start.elapsed().unwrap() >= Duration::from_millis(50));
    assert_eq!(hosts.each_ref().map(Cluster::running), [[node(0)], [node(3)]]);
}

#[test]
fn faults_that_cannot_happen_are_refused() {
    let net = Net::serving();
    let only = |index| NodeSet::only(NodeIndex(index));

    assert!(net.apply(SubnetId(1), only(0), Fault::Kill).is_err());
    assert!(net.apply(SubnetId(0), only(4), Fault::Kill).is_err());
    assert!(net.apply(SubnetId(0), only(0), Fault::Rewind).is_err());
    assert_eq!(net.running().len(), 4);
}
