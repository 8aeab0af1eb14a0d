//! Replicas that compute different roots, beyond the f that a subnet can serve through.

use std::fs;
use std::ops::Range;

use tess_cluster::{Binary, Fault, Lie, Options};

use crate::net::*;

/// A subnet in which every node has a checkpoint, and a counter at 5.
async fn with_a_saved_call() -> Net {
    let mut options = Options::new(Binary::Rogue.build().unwrap());
    options.admin = true;
    // Short of memory, a node does not wait for its turn to write a checkpoint.
    (options.memory_budget_mib, options.pace.idle_ms) = (Some(1), Some(100));
    let (net, alice) = (Net::launched_with(options).await, user(1));
    net.add(&alice, 5).await;
    let fill = vec![probe::Op::Fill { values: 400, bytes: 2_000 }];
    net.pool.call(&alice, net.counter, "run", &tess_protocol::encode(&fill)).await.unwrap();
    all_have(&net, "tess_checkpoint_height", |height| height > 0).await;
    net
}

fn metric(net: &Net, index: u8, name: &str) -> Option<u64> {
    Some(net.cluster.metrics(node(index)).ok()?.get(name).copied().unwrap_or(0))
}

async fn all_have(net: &Net, name: &str, is_expected: impl Fn(u64) -> bool) {
    for index in ALL {
        eventually(name, async || metric(net, index, name).filter(|value| is_expected(*value))).await;
    }
}

#[tokio::test]
async fn a_subnet_that_splits_five_to_eight_stops_says_why_and_starts_again_with_nothing_lost() {
    let net = with_a_saved_call().await;

    net.kill(0..5);
    net.suffer(0..5, Fault::OtherRules);
    net.start(0..5);

    all_have(&net, "tess_root_disputed", |is_disputed| is_disputed == 1).await;
    all_have(&net, "tess_serving", |is_serving| is_serving == 0).await;
    for index in ALL {
        let log = fs::read_to_string(net.cluster.folder().log(node(index))).unwrap();
        assert!(log.contains("the replicas disagree about the state"), "{log}");
    }

    net.suffer(ALL, Fault::PowerOff);
    net.suffer(ALL, Fault::Heal);
    net.start(ALL);
    disown_if_bound(&net, 0..5).await;
    net.expect_unharmed(5).await;
}

/// Bug 700. Follows "A node that stays bound" in repairs.md. A node that had signed no wrong header serves once the others sign again.
async fn disown_if_bound(net: &Net, wrong: Range<u8>) {
    let last_signed = |index| {
        let log = fs::read_to_string(net.cluster.folder().log(node(index))).unwrap();
        let line = log.lines().rfind(|line| line.contains("unless a peer lies"))?;
        line.split("last_signed=").nth(1)?.split_whitespace().next()?.parse::<u64>().ok()
    };
    eventually("the subnet to serve", async || {
        for index in wrong.clone().filter(|index| metric(net, *index, "tess_replay_contradicted") == Some(1))
        {
            let Some(height) = last_signed(index) else { continue };
            let file =
                net.cluster.folder().data(node(index)).join(format!("disown-headers-through-{height}"));
            if !file.exists() {
                net.kill(index..index + 1);
                fs::write(file, "").unwrap();
                net.start(index..index + 1);
            }
        }
        (metric(net, wrong.end, "tess_serving") == Some(1)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn one_wrong_node_whose_header_four_liars_repeat_repairs_itself() {
    let net = with_a_saved_call().await;
    net.suffer(9..13, Fault::Lie { how: Lie::Echo });

    net.kill(0..1);
    net.suffer(0..1, Fault::Miscompute);
    net.start(0..1);

    let receipt = net.add(&user(2), 1).await;
    assert_eq!(sum(&receipt), 6);
    // Each liar can certify with its own true share, so that reply need not have waited for node 0.
    let repairs = async || metric(&net, 0, "tess_states_distrusted_total").filter(|count| *count > 0);
    eventually("node 0 to distrust its state", repairs).await;
    net.reaches(0, receipt.height).await;
    assert_eq!(repairs().await, Some(1));
    net.suffer(ALL, Fault::PowerOff);
    net.suffer(ALL, Fault::Heal);
    net.suffer(9..13, Fault::Wipe);
    net.start(0..9);
    net.expect_unharmed(6).await;
}

/// Bug 700.
#[tokio::test]
async fn a_subnet_whose_nodes_all_replay_wrongly_stops_says_why_and_changes_no_reply() {
    let net = with_a_saved_call().await;
    net.add(&user(2), 1).await;

    net.suffer(ALL, Fault::PowerOff);
    net.suffer(ALL, Fault::OtherRules);
    net.start(ALL);

    let alarms = || ALL.filter(|index| metric(&net, *index, "tess_replay_contradicted") == Some(1));
    eventually("a quorum to stop signing", async || (alarms().count() >= 9).then_some(())).await;
    for index in alarms() {
        let log = fs::read_to_string(net.cluster.folder().log(node(index))).unwrap();
        assert!(log.contains("executing a block again has given another result"), "{log}");
    }
    assert!(ALL.into_iter().all(|index| metric(&net, index, "tess_serving") != Some(1)));

    net.suffer(ALL, Fault::PowerOff);
    net.suffer(ALL, Fault::Heal);
    net.start(ALL);
    net.expect_unharmed(6).await;
}
