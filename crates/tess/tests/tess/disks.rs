//! Disks that are empty, old or full.

use std::os::unix::fs::symlink;

use futures_util::future::join_all;
use tess_client::{Error, Trouble};
use tess_cluster::Fault;
use tess_protocol::Height;
use tess_protocol::api::Rejection;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::ARGS_BYTES_MAX;

use crate::net::*;

#[tokio::test]
async fn a_node_on_an_empty_or_old_disk_answers_nothing_until_it_has_caught_up() {
    let (net, alice) = (Net::of_13().await, user(1));
    net.suffer(1..2, Fault::SaveDisk);
    let saved = net.add(&alice, 5).await;

    net.suffer(0..2, Fault::Partition);
    net.suffer(0..1, Fault::Wipe);
    net.suffer(1..2, Fault::Rewind);
    // A client that has seen nothing would accept any old state.
    let read = async |index| {
        net.pool.read_from(node(index), Height::GENESIS, vec![KeyRange::only(keys::last_block())]).await
    };
    for index in 0..2 {
        // Only a link that is not up yet earns another try. The first thing that the node says is judged.
        let is_reply = |read: &Result<_, _>| {
            !matches!(read, Err(Error::ReadTimedOut { trouble: Trouble::Unreachable(_), .. }))
        };
        let reply = eventually("a reply", async || Some(read(index).await).filter(is_reply)).await;
        assert!(matches!(reply, Err(Error::Declined(_, Rejection::Unavailable))), "{reply:?}");
    }

    net.suffer(0..2, Fault::Heal);
    for index in 0..2 {
        let first = eventually("its first answer", async || read(index).await.ok()).await;
        assert!(first.certificate.header.height >= saved.height);
    }
}

#[tokio::test]
async fn a_saved_call_survives_when_only_one_node_of_the_next_quorum_remembers_it() {
    let (net, alice) = (Net::of_13().await, user(1));
    net.suffer(2..4, Fault::SaveDisk);
    net.kill(9..13);
    net.add(&alice, 5).await;

    net.kill(0..9);
    net.suffer(0..2, Fault::Wipe);
    net.suffer(2..4, Fault::Rewind);
    net.start(8..13);

    assert_eq!(sum(&net.add(&alice, 10).await), 15);
    net.start(4..8);
    net.expect_unharmed(15).await;
}

#[tokio::test]
async fn a_node_whose_disk_fills_stops_and_says_why_and_mends_once_there_is_room() {
    let mut net = Net::of_13().await;
    // Every write to this device fails as on a full disk, and the node comes to it when its first log file closes.
    let next_file = net.cluster.folder().data(node(0)).join("log-000000000001");
    symlink("/dev/full", &next_file).unwrap();

    let (alice, padding) = (user(1), vec![0; ARGS_BYTES_MAX]);
    let exit = eventually("the node to stop", async || {
        join_all((0..64).map(|_| net.pool.call(&alice, net.counter, "absent", &padding))).await;
        net.cluster.unexpected_exits().pop()
    })
    .await;
    net.exits_expected = 1;
    assert!(exit.node == node(0) && exit.log_tail.contains("No space left on device"), "{exit}");

    std::fs::remove_file(next_file).unwrap();
    net.start(0..1);
    net.expect_unharmed(0).await;
}
