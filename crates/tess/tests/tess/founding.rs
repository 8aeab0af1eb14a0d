//! From keys made on each machine to a network with a tenant.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::Value;
use tess_cluster::{Folder, Options};

use crate::desk::Desk;
use crate::site::{Site, options};

#[tokio::test]
async fn a_network_founded_by_a_ceremony_of_processes_runs_calls() {
    let site = Site::with_counter(Options { ceremony: true, subnets: 2, ..options() }).await;

    assert_eq!(site.add(5), 5);
    site.expect("verify", 0, "is signed by its 8 nodes");
    for secret in ["operator.key", "nodes/1.2/keys.json", "nodes/1.2/identity.json"] {
        let mode = fs::metadata(site.path(".tess").join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{secret}");
    }
    let identity: Value =
        serde_json::from_slice(&fs::read(site.path(".tess/nodes/1.2/identity.json")).unwrap()).unwrap();
    let public = ["nodes/1.2/log", "network.json", "roster.toml"]
        .map(|file| fs::read_to_string(site.path(".tess").join(file)).unwrap());
    for secret in ["voting", "link", "beacon", "certifying"] {
        assert!(!public.concat().contains(identity[secret].as_str().unwrap()), "{secret}");
    }
    site.expect(
        "ceremony .tess/roster.toml --dir .tess/nodes/1.2",
        1,
        "holds the shares of an earlier ceremony",
    );
}

#[test]
fn a_ceremony_names_those_who_never_came_and_leaves_no_keys() {
    let desk = Desk::new();
    let mut roster = desk.command("keygen --operator").output().unwrap().stdout;
    for (port, name) in (1..).zip(["ann", "bo", "cy", "di"]) {
        let line =
            format!("keygen --dir {name} --name {name} --subnet 0 --peer 127.0.0.1:{port} --api {name}:80");
        roster.extend(desk.command(&line).output().unwrap().stdout);
    }
    fs::write(desk.path("roster.toml"), roster).unwrap();

    let said =
        desk.expect("ceremony roster.toml --dir ann --listen 127.0.0.1:0 --wait 1", 1, "sent no greeting");

    assert!(["bo (node", "cy (node", "di (node"].iter().all(|name| said.contains(name)), "{said}");
    assert!(!said.contains("ann (node") && !desk.path("ann/identity.json").exists());
}

#[tokio::test]
async fn the_operator_decides_who_may_deploy_and_how_much() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    site.expect("verify", 1, "0 sign-offs");
    assert_ne!(site.run("deploy probe.wasm --name one").0, 0);
    site.expect("admit 1 --cells 1", 1, "a new tenant needs --name");

    site.json(&format!("admit 1 --name test --owner {} --cells 1 --storage-mib 7", site.whoami()));
    site.json("deploy probe.wasm --name one");
    assert_ne!(site.run("deploy probe.wasm --name two").0, 0);

    assert_eq!(site.json("admit 1 --cells 2")["tenant"]["quotas"]["storage_bytes"], 7 << 20);
    site.json("deploy probe.wasm --name two");
}

#[tokio::test]
async fn the_operator_suspends_and_resumes_a_tenant_and_limits_its_modules() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    let admitted = site.json(&format!("admit 1 --name test --owner {} --modules 0", site.whoami()));
    assert_eq!(admitted["controls"]["modules"], 0);
    assert_ne!(site.run("deploy probe.wasm --name one").0, 0);
    site.json("admit 1 --modules 1");
    site.json("deploy probe.wasm --name one");

    assert_eq!(site.json("suspend 1")["state"], "suspended");
    site.expect("call one add 5", 4, "suspended the tenant");
    site.expect("deploy probe.wasm --name two", 4, "suspended the tenant");
    site.expect("suspend 2", 3, "there is no tenant 2");

    site.json("resume 1");
    site.json("call one add 5");
}

#[tokio::test]
async fn an_operator_with_a_folder_of_its_own_admits_a_tenant_that_then_issues_passes() {
    let site = Site::new(Options { nodes: 1, ..options() }).await;
    fs::create_dir(site.path("operator")).unwrap();
    for file in ["operator.key", "network.json"] {
        fs::copy(site.path(".tess").join(file), site.path("operator").join(file)).unwrap();
    }
    site.json(&format!("admit 3 --dir operator --name third --owner {}", site.whoami()));

    site.expect("deploy probe.wasm --name one", 1, "Give your own number with --tenant");
    site.json("deploy probe.wasm --name one --tenant 3");
    site.expect(&format!("passes issue {} --key typo.key", site.whoami()), 1, "there is no key in typo.key");
    assert!(!site.path("typo.key").exists());
    assert_eq!(site.json("suspend 3 --dir operator")["state"], "suspended");
    assert_eq!(site.json("status")["suspended"][0], 3);
    assert_eq!(site.json("resume 3 --dir operator")["state"], "running");
}

#[test]
fn manifests_lead_each_address_of_the_network_file_to_a_pod() {
    let desk = Desk::new();
    let hosts = ["ann.tess.svc", "bo.tess.svc", "cy.tess.svc", "10.0.0.4"].map(String::from).into();
    Folder::create(desk.path(".tess"), &Options { hosts, ..options() }).unwrap();

    desk.expect("manifests --image tess:1", 1, "node 0.3 is at 10.0.0.4, and a pod needs a DNS name");
    let yaml = desk.expect("manifests --image tess:1 --nodes 0.1,0.2", 0, "serviceName: bo\n");

    assert_eq!(yaml.matches("kind: StatefulSet").count(), 2);
    assert!(!yaml.contains("${"), "{yaml}");
    let config = yaml.lines().skip_while(|line| !line.ends_with("node.toml: |")).skip(1);
    let config: Vec<_> = config.take_while(|line| *line != "---").collect();
    fs::write(desk.path("node.toml"), config.join("\n")).unwrap();
    let config = tess_node::Config::read(&desk.path("node.toml")).unwrap();
    assert_eq!(config.listen.peer.unwrap(), "0.0.0.0:7100");
}

/// Bug 2234. The manual applies one node at a time, and each replaces the whole subnet's budget.
#[test]
fn one_nodes_manifests_keep_the_subnets_disruption_budget() {
    let desk = Desk::new();
    let hosts =
        (0..4).map(|index| format!("n{index}.{}.svc", if index > 0 { "tess" } else { "other" })).collect();
    Folder::create(desk.path(".tess"), &Options { hosts, ..options() }).unwrap();

    desk.expect("manifests --image tess:1 --nodes 0.3", 0, "minAvailable: 2");
    desk.expect("manifests --image tess:1 --nodes 0.0", 0, "minAvailable: 0");
}

/// The script with which a pod prepares its key folder. Its volume is the desk, and its secret the folder `secret` there.
fn key_folder_script(desk: &Desk) -> impl Fn() -> std::process::ExitStatus {
    Folder::create(
        desk.path(".tess"),
        &Options { hosts: vec!["ann.tess.svc".into()], nodes: 1, ..options() },
    )
    .unwrap();
    let yaml = desk.expect("manifests --image tess:1", 0, "keys = \"/var/lib/tess/keys\"");
    let (_, script) = yaml.split_once("command: [sh, -c, \"").unwrap();
    let script = script.split('"').next().unwrap().replace("/var/lib/tess", ".").replace("/secret", "secret");
    move || Command::new("sh").args(["-c", &script]).current_dir(desk.path("")).status().unwrap()
}

/// Bug 1941.
#[test]
fn a_new_volume_gets_the_key_folder_from_the_secret_and_erased_shares_stay_erased() {
    let desk = Desk::new();
    let run = key_folder_script(&desk);
    let files = ["identity.json", "shares-1-ab.json", "subnet-1.json", "epoch-of-1"];
    fs::create_dir(desk.path("secret")).unwrap();
    files.iter().for_each(|name| fs::write(desk.path("secret").join(name), name).unwrap());
    let kept =
        || files.map(|name| fs::read_to_string(desk.path("keys").join(name)).is_ok_and(|it| it == name));

    assert!(run().success());
    assert_eq!(kept(), [false, true, true, true]);

    fs::remove_file(desk.path("keys/shares-1-ab.json")).unwrap();
    assert!(run().success());
    assert_eq!(kept(), [false, false, true, true]);
}

/// Bug 759. Kubernetes opens a volume's files to the pod's group at each mount.
#[test]
fn a_pod_closes_its_key_folder_before_its_node_starts() {
    let desk = Desk::new();
    let run = key_folder_script(&desk);
    assert!(run().success(), "a new volume has no key folder");
    let shares = desk.path("keys/shares-1.json");
    fs::create_dir(desk.path("keys")).unwrap();
    fs::write(&shares, "").unwrap();
    fs::set_permissions(&shares, PermissionsExt::from_mode(0o660)).unwrap();

    assert!(run().success());

    assert_eq!(fs::metadata(shares).unwrap().permissions().mode() & 0o777, 0o600);
}

/// Bug 771.
#[test]
fn an_address_that_nobody_could_dial_enters_no_roster() {
    let desk = Desk::new();
    let keygen = |peer: &str, api: &str| format!("keygen --name ann --subnet 0 --peer={peer} --api={api}");
    for good in ["10.0.0.1:1", "[::1]:65535", "tess-0-3.my_space.svc.:7100", "localhost:7100"] {
        desk.expect(&keygen(good, &format!("https://{good}")), 0, "[[node]]");
    }
    let lines = |line: &str| String::from_utf8(desk.command(line).output().unwrap().stdout).unwrap();
    let roster = lines("keygen --operator") + &lines(&keygen("a.invalid:1", "a.invalid:2"));

    for bad in ["", "a", "http://a:1", "a:71010", "a:0", "a:1/", ":1", "::1:1", "0.0.0.0:1", "10.0.0.256:1"] {
        desk.expect(&keygen(bad, "a:1"), 1, "the peer address of ann");
        fs::write(desk.path("roster.toml"), roster.replace("a.invalid:2", bad)).unwrap();
        desk.expect("ceremony roster.toml", 1, "the API address of ann");
    }
}

/// Bug 138.
#[test]
fn a_local_network_is_never_made_over_a_real_ones_keys() {
    let desk = Desk::new();
    desk.expect("keygen --operator", 0, "");
    let key = fs::read(desk.path(".tess/operator.key")).unwrap();

    let refusal = Folder::create(desk.path(".tess"), &options()).unwrap_err();

    assert!(refusal.to_string().contains("operator.key may hold the keys of another network"), "{refusal}");
    desk.expect("up", 1, "is never replaced");
    assert_eq!(fs::read(desk.path(".tess/operator.key")).unwrap(), key);
}

#[test]
fn a_local_network_is_made_over_what_a_killed_launcher_left() {
    let desk = Desk::new();
    Folder::create(desk.path(".tess/network.draft"), &options()).unwrap();

    let folder = Folder::create(desk.path(".tess"), &Options { nodes: 1, ..options() }).unwrap();

    assert_eq!(folder.operator().unwrap().public(), folder.network().operator);
    assert_eq!(fs::read_dir(desk.path(".tess/nodes")).unwrap().count(), 1);
}

/// Bug 201.
#[test]
fn no_command_founds_a_subnet_of_two_or_three() {
    let desk = Desk::new();
    let mut roster = desk.command("keygen --operator --dir operator").output().unwrap().stdout;
    for nodes in 1..=3 {
        let line = format!(
            "keygen --dir n{nodes} --name n{nodes} --subnet 0 --peer 127.0.0.1:{nodes} --api n{nodes}:80"
        );
        roster.extend(desk.command(&line).output().unwrap().stdout);
        fs::write(desk.path("roster.toml"), &roster).unwrap();
        if nodes > 1 {
            desk.expect("ceremony roster.toml --dir n1", 1, "a subnet has 1, 4, 7");
            desk.expect(&format!("up --nodes {nodes}"), 1, "survives no fault");
        }
    }
    assert!(!Folder::exists(desk.path(".tess")));
}
