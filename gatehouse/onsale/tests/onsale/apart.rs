//! Sales on separate machines, each of which is a process with a loopback address of its own.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use gatehouse_onsale::Standard;
use gatehouse_onsale::apart::{Machines, Plan};
use tess_cluster::{Folder, Pace, private_host};

fn machines(hosts: u8) -> Machines {
    let hosts = (1..=hosts).map(|number| format!("h{number}")).collect();
    Machines {
        hosts,
        drivers: vec!["d1".into()],
        gateway_hosts: vec![],
        port: 7099,
        power_cut: None,
        cut_hosts: vec![],
    }
}

#[test]
fn a_subnets_nodes_are_on_different_hosts_and_the_hosts_evenly_filled() {
    for (subnets, hosts) in [(8, 13), (5, 17)] {
        let (dir, machines) = (tempfile::tempdir().unwrap(), machines(hosts));
        let standard = Standard { scale: 0.001, subnets, seconds: 1, ..Standard::default() };
        let plan = Plan::write(
            dir.path(),
            machines.clone(),
            standard,
            None,
            Default::default(),
            Pace::default(),
            None,
        )
        .unwrap();

        let (folder, (fewest, most)) = (Folder::open(dir.path()).unwrap(), plan.nodes_a_host());
        for nodes in machines.hosts.iter().map(|host| folder.nodes_on(host)) {
            assert!((fewest..=most).contains(&nodes.len()));
            assert_eq!(nodes.iter().map(|node| node.subnet).collect::<BTreeSet<_>>().len(), nodes.len());
        }
    }
}

#[test]
fn a_plan_reads_back() {
    let dir = tempfile::tempdir().unwrap();
    let standard = Standard { scale: 0.001, subnets: 1, seconds: 1, ..Standard::default() };
    Plan::write(dir.path(), machines(13), standard, None, Default::default(), Pace::default(), None).unwrap();

    assert_eq!(Plan::open(dir.path()).unwrap().nodes_a_host(), (1, 1));
}

/// Writes a plan for two hosts and two drivers, and starts them all. Returns what each said, the drivers first.
fn play(dir: &Path, spoil: impl FnOnce()) -> [Output; 4] {
    start(dir, spoil).map(|child| child.wait_with_output().unwrap())
}

fn start(dir: &Path, spoil: impl FnOnce()) -> [Child; 4] {
    let names = [(); 4].map(|()| private_host().unwrap());
    let (drivers, hosts) = (names[..2].to_vec(), names[2..].to_vec());
    let standard =
        Standard { scale: 0.002, subnets: 3, nodes: 1, cell_kib: 1, seconds: 3, ..Standard::default() };
    let conditions = gatehouse_onsale::Conditions { live: true, ..Default::default() };
    let (plan, machines) = (dir.join("plan"), Machines { hosts, drivers, ..machines(0) });
    Plan::write(&plan, machines, standard, None, conditions, Pace::default(), None).unwrap();
    spoil();
    let start = |place: usize| -> Child {
        let [role, folder] = if place < 2 { ["drive", "--out"] } else { ["host", "--data"] };
        let mut command = Command::new(env!("CARGO_BIN_EXE_gatehouse-onsale"));
        command.arg(role).arg(&plan).args([&names[place], folder]).arg(dir.join(place.to_string()));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    [0, 1, 2, 3].map(start)
}

/// The checker wants every event once, and a final read of every user, section and live row, whichever driver played or tended it.
#[test]
fn drivers_share_the_users_and_the_subnets_and_leave_one_whole_record() {
    let dir = tempfile::tempdir().unwrap();

    let outputs = play(dir.path(), || ());

    assert!(outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    let report = String::from_utf8_lossy(&outputs[0].stdout);
    assert!(report.contains("; 0 unanswered; 0 crashes; 0 violations"), "{report}");
}

#[test]
fn a_driver_that_fails_before_the_sale_stops_every_machine() {
    let dir = tempfile::tempdir().unwrap();

    let outputs = play(dir.path(), || {
        std::fs::create_dir(dir.path().join("1")).unwrap();
        std::fs::write(dir.path().join("1/onsale-script"), "not a folder").unwrap();
    });

    assert!(outputs.iter().all(|output| output.status.code() == Some(2)), "{outputs:?}");
    assert!(
        String::from_utf8_lossy(&outputs[3].stderr).contains("the first driver has given up"),
        "{outputs:?}"
    );
}

#[test]
fn a_sale_that_loses_a_driver_reports_the_others_waits_and_does_not_pass() {
    let dir = tempfile::tempdir().unwrap();
    let mut machines = start(dir.path(), || ());
    let mut said = BufReader::new(machines[1].stderr.take().unwrap()).lines();
    said.find(|line| line.as_ref().unwrap().contains("is ready, with")).unwrap().unwrap();
    machines[1].kill().unwrap();

    let [first, _, hosts @ ..] = machines.map(|child| child.wait_with_output().unwrap());

    assert!(hosts.iter().all(|host| host.status.success()), "{hosts:?}");
    assert_eq!(first.status.code(), Some(1), "{first:?}");
    let said = String::from_utf8_lossy(&first.stdout);
    assert!(
        said.contains("lacks the part of driver") && said.contains("0 unanswered; 0 crashes; not checked"),
        "{said}"
    );
    let report = gatehouse_onsale::conclude(&dir.path().join("0")).unwrap();
    assert!(report.answered_calls_per_s > 0.0 && report.measured.replica_cpu_s > 0.0, "{report}");
}
