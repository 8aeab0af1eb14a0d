//! `tess up` on a machine that cannot hold the network. No node is started here.

use std::net::TcpListener;
use std::process::Command;

use tess_cluster::{Folder, Options};

use crate::desk::Desk;
use crate::net::{TESS, node};

#[test]
fn too_few_open_files_are_named_before_any_key_is_dealt() {
    let desk = Desk::new();
    let script = r#"ulimit -n 1024 && exec "$0" up --subnets 76 --nodes 13"#;

    let output = Command::new("sh").current_dir(desk.path("")).args(["-c", script, TESS]).output().unwrap();

    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains("2488 open files, and can have 1024: raise `ulimit -H -n`"), "{said}");
    assert!(!desk.path(".tess/nodes").exists());
}

#[test]
fn a_network_too_large_for_any_machine_is_told_all_that_it_lacks() {
    let desk = Desk::new();

    let said = desk.expect("up --subnets 65535 --nodes 13", 1, "851955 nodes do not fit");

    assert!(said.contains("MiB of memory") && said.contains("raise `sysctl kernel.pid_max`"), "{said}");
    assert!(!desk.path(".tess/nodes").exists());
}

#[test]
fn a_port_that_is_taken_is_named_before_any_node_starts() {
    let desk = Desk::new();
    let folder = Folder::create(desk.path(".tess"), &Options::new(TESS)).unwrap();
    let last = &folder.network().member(node(3)).unwrap().addresses;

    for address in [&last.peer, &last.api] {
        let _taken = TcpListener::bind(address).unwrap();
        desk.expect("up", 1, &format!("node 0.3 needs {address}, which is in use"));
    }

    assert!(!folder.log(node(0)).exists());
}
