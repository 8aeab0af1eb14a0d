//! Plans for separate machines. Playing one needs a start that is fixed beforehand, which a busy machine may miss.

use std::collections::BTreeSet;

use gatehouse_onsale::Standard;
use gatehouse_onsale::apart::{Machines, Plan};
use tess_cluster::{Folder, Pace};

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
