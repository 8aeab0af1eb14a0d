use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tess_disk::Disk;
use tess_node::{Config, DataFolder};
use tess_protocol::NetworkId;
use tess_replica::Effect;

use crate::rig::{Net, Node, id};

#[track_caller]
fn assert_refused<T>(result: anyhow::Result<T>, reasons: &[&str]) {
    let error = format!("{:#}", result.err().expect("it should have been refused"));
    assert!(reasons.iter().all(|reason| error.contains(reason)), "{error}");
}

#[test]
fn the_sample_configuration_shows_the_defaults() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));

    let sample = Config::read(&here.join("node.toml")).unwrap();

    assert_eq!(sample, Config::new(here.join("network.json"), here.join("identity.json"), here.join("data")));
}

#[test]
fn a_mistake_in_the_configuration_gets_its_line_and_its_mend() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("node.toml");
    fs::write(&file, "network = 'n'\nidentity = 'i'\ndata = 'd'\n[pace]\nbusy = 5\n").unwrap();

    assert_refused(Config::read(&file), &["node.toml", "line 5", "`busy_ms`"]);
}

/// Bug 718.
#[test]
fn an_idle_pace_that_would_let_states_go_stale_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |ms: u64| {
        fs::write(&file, format!("network = 'n'\nidentity = 'i'\ndata = 'd'\n[pace]\nidle_ms = {ms}\n"))
            .unwrap();
        Config::read(file.path())
    };

    assert_refused(read(2001), &["line 5", "`idle_ms` may be at most 2000"]);
    assert_eq!(read(2000).unwrap().pace.idle_ms, Some(2000));
}

/// Bug 233.
#[test]
fn a_stop_in_milliseconds_is_refused_with_its_line_and_its_cause() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = |stop_at: u64| {
        fs::write(&file, format!("network = 'n'\nidentity = 'i'\ndata = 'd'\nstop_at = {stop_at}\n"))
            .unwrap();
        Config::read(file.path())
    };

    assert_refused(read(1_800_000_000_000), &["line 4", "in seconds", "has 13", "milliseconds"]);
    assert_refused(read(18_000_000_000), &["line 4", "has 11"]);
    assert_eq!(read(1_800_000_000).unwrap().stop_at, Some(1_800_000_000));
}

#[test]
fn an_identity_must_be_private_apart_from_the_data_and_of_this_network() {
    let net = Net::new();
    let config = net.config(id(0, 0));

    assert_refused(Node::start(Config { data: net.dir.path().into(), ..config.clone() }), &["move it out"]);
    let other = Net::new();
    let foreign = Config { identity: other.config(id(0, 0)).identity, ..config.clone() };
    assert_refused(Node::start(foreign), &[&format!("of network {}", other.network.id)]);
    fs::set_permissions(&config.identity, fs::Permissions::from_mode(0o640)).unwrap();
    assert_refused(Node::start(config), &["chmod 600"]);
}

#[test]
fn a_port_in_use_is_named() {
    let net = Net::new();
    let api = &net.addresses(id(0, 0)).api;
    let _squatter = TcpListener::bind(api).unwrap();

    assert_refused(Node::start(net.config(id(0, 0))), &[api, "in use", "`api` under [listen]"]);
}

#[test]
fn a_folder_serves_one_process_at_a_time() {
    let net = Net::new();
    let first = net.start(id(0, 0));

    assert_refused(Node::start(net.config(id(0, 0))), &["another process is using it"]);
    drop(first);
    net.start(id(0, 0));
}

#[test]
fn a_folder_of_another_node_network_version_or_program_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (path, network) = (dir.path(), NetworkId([1; 8]));
    DataFolder::open(path, network, id(0, 0)).unwrap().open("log").unwrap();
    let marker = path.join("owner.json");

    assert_refused(DataFolder::open(path, network, id(0, 1)), &["belongs to node 0.0"]);
    assert_refused(DataFolder::open(path, NetworkId([2; 8]), id(0, 0)), &["belongs to network 0101"]);
    fs::remove_file(path.join("owner.copy")).unwrap();
    fs::write(&marker, fs::read_to_string(&marker).unwrap().replace("\"format\":", "\"format\":9")).unwrap();
    assert_refused(DataFolder::open(path, network, id(0, 0)), &["is in format 9"]);
    fs::remove_file(&marker).unwrap();
    assert_refused(DataFolder::open(path, network, id(0, 0)), &["holds `log`"]);
}

/// Bug 715.
#[test]
fn a_lost_or_damaged_owner_file_is_written_again_but_only_by_the_owner() {
    let dir = tempfile::tempdir().unwrap();
    let open = |network, index| DataFolder::open(dir.path(), NetworkId([network; 8]), id(0, index));
    open(1, 0).unwrap().open("log").unwrap();

    for file in ["owner.json", "owner.copy"].map(|name| dir.path().join(name)) {
        let sound = fs::read_to_string(&file).unwrap();
        for rotten in [Some(sound.replace('{', "z")), Some(sound.replace("01", "02")), None] {
            rotten.map_or_else(|| fs::remove_file(&file), |text| fs::write(&file, text)).unwrap();

            assert_refused(open(2, 0), &["belongs to network 0101"]);
            assert_refused(open(1, 1), &["belongs to node 0.0"]);
            open(1, 0).unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), sound);
        }
    }
}

#[test]
fn a_folder_passes_to_the_node_whose_owner_file_is_put_in_it() {
    let dir = tempfile::tempdir().unwrap();
    let open = |name, index| DataFolder::open(&dir.path().join(name), NetworkId([1; 8]), id(0, index));
    open("intact", 0).unwrap().open("log").unwrap();
    open("other", 1).unwrap();
    let file = dir.path().join("intact/owner.json");

    fs::copy(dir.path().join("other/owner.json"), &file).unwrap();

    open("intact", 1).unwrap();
    fs::remove_file(file).unwrap();
    assert_refused(open("intact", 0), &["belongs to node 0.1"]);
}

#[test]
fn a_folder_keeps_what_was_written_and_hides_its_marker() {
    let dir = tempfile::tempdir().unwrap();
    let open = || DataFolder::open(&dir.path().join("data"), NetworkId([1; 8]), id(0, 0)).unwrap();
    let file = open().open("b").unwrap();
    file.write_at(2, b"seats").unwrap();
    file.truncate(6).unwrap();
    file.sync().unwrap();

    let (folder, mut bytes) = (open(), [9; 6]);
    folder.open("a").unwrap();
    assert_eq!(folder.list().unwrap(), ["a", "b"]);
    let file = folder.open("b").unwrap();
    folder.remove("b").unwrap();
    file.read_at(0, &mut bytes).unwrap();

    assert_eq!(&bytes, b"\0\0seat");
    assert!(file.read_at(1, &mut bytes).is_err());
}

#[test]
fn a_replica_that_halts_stops_its_node_with_the_reason() {
    let net = Net::new();
    let mut node = net.start(id(0, 0));

    node.act([Effect::Halt("the disk is full".into())]);

    assert_refused(node.wait(), &["the disk is full"]);
}
