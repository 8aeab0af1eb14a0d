//! Bug 200. Commands that change every subnet, while one of them is down.

use tess_cluster::{Fault, Options};
use tess_protocol::SubnetId;

use crate::site::{Site, options};

#[tokio::test]
async fn a_command_changes_every_healthy_subnet_and_names_every_other() {
    let site = Site::new(Options { subnets: 4, nodes: 1, ..options() }).await;
    site.expect(&format!("admit 1 --subnet 3 --name a --owner {}", site.whoami()), 0, "Tenant 1");
    for subnet in [1, 2] {
        let nodes = site.cluster.network().subnets[usize::from(subnet)].everyone();
        site.cluster.apply(SubnetId(subnet), nodes, Fault::Kill).unwrap();
    }
    site.cluster.settle();

    let mut misleading = Vec::new();
    for line in ["suspend 1", "resume 1", "passes waive", "admit 1 --cells 9", "realign 0"] {
        // `realign` must reach its own subnet before it tries any other.
        let (code, said) =
            site.run(&format!("{line} --timeout {}", if line == "realign 0" { 10 } else { 3 }));
        // On a busy machine the healthy subnet may time out too. It must still have been tried.
        let is_named = |subnet| said.contains(&format!("subnet {subnet}"));
        let has_tried_all = is_named(1) && is_named(2) && (is_named(3) || line == "realign 0");
        misleading.extend((!has_tried_all || [0, 3].contains(&code)).then_some((line, code, said)));
    }

    assert!(misleading.is_empty(), "{misleading:#?}");
}
