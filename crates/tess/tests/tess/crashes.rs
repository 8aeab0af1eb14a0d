//! SIGKILL, for up to all 13.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tess_client::{Client, Error};
use tess_cluster::Fault;
use tess_protocol::Height;

use crate::net::*;

/// Twenty users, so that every replica is someone's first choice or nearly.
async fn crowd_adds_one_each(net: &Net, crowd: &[Client]) -> Height {
    let receipts = join_all(crowd.iter().map(|client| net.add(client, 1))).await;
    receipts.iter().map(|receipt| receipt.height).max().unwrap()
}

fn crowd() -> Vec<Client> {
    (100..120).map(user).collect()
}

#[tokio::test]
async fn the_subnet_goes_on_with_four_killed_and_they_catch_up_when_they_return() {
    let (net, crowd) = (Net::of_13().await, crowd());

    net.kill(0..4);
    for _ in 0..5 {
        crowd_adds_one_each(&net, &crowd).await;
    }

    // With four others gone, nothing is certified without the four that were away.
    net.start(0..4);
    net.cluster.wait_ready(TIMEOUT, |_, _| {}).unwrap();
    net.kill(4..8);
    crowd_adds_one_each(&net, &crowd).await;
    assert_eq!(sum(&net.add(&user(1), 0).await), 120);
}

#[tokio::test]
async fn the_client_gets_past_four_frozen_replicas() {
    let (net, crowd) = (Net::of_13().await, crowd());
    crowd_adds_one_each(&net, &crowd).await;

    net.suffer(3..7, Fault::Pause);
    crowd_adds_one_each(&net, &crowd).await;

    assert!(join_all(crowd.iter().map(|client| net.count(client))).await.iter().all(|count| *count > 20));
    assert_eq!(sum(&net.add(&user(1), 0).await), 40);
}

#[tokio::test]
async fn with_five_killed_a_call_gets_an_error_and_is_not_saved_until_they_return() {
    let (net, alice) = (Net::of_13().await, user(1));
    net.add(&alice, 5).await;

    net.kill(0..5);
    let stuck = net.sign_add(&alice, 10);
    let error = net.pool.with_timeout(Duration::from_secs(3)).send(&alice, stuck.clone()).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }) && error.rejection().is_none(), "{error}");
    let mut certified = Height::GENESIS;
    for index in 5..13 {
        certified = certified.max(net.reaches(index, Height::GENESIS).await.header.height);
    }

    net.start(0..5);
    assert_eq!(sum(&net.add(&alice, 100).await), 115, "the call that was given up goes first, once");
    let receipt = net.pool.resend(&alice, stuck).await.unwrap();
    assert!(sum(&receipt) == 15 && receipt.height > certified, "eight replicas certified it: {receipt:?}");
    net.expect_unharmed(115).await;
}

#[tokio::test]
async fn every_saved_call_is_there_after_all_13_are_killed_in_mid_stride() {
    let (net, crowd) = (Net::of_13().await, crowd());
    let (saved, is_over) = (RefCell::new(Vec::new()), Cell::new(false));

    let calling = join_all(crowd.iter().map(async |client| {
        while !is_over.get() {
            let call = net.sign_add(client, 1);
            let receipt = net.pool.send(client, call.clone()).await.unwrap();
            saved.borrow_mut().push((client, call, receipt));
        }
    }));
    let killing = async {
        for _ in 0..2 {
            let enough = saved.borrow().len() + 70;
            eventually("calls to be saved", async || (saved.borrow().len() >= enough).then_some(())).await;
            net.kill(ALL);
            net.start(ALL);
        }
        is_over.set(true);
    };
    tokio::join!(calling, killing);

    let saved = saved.take();
    let sums: BTreeSet<_> = saved.iter().map(|(_, _, receipt)| sum(receipt)).collect();
    assert_eq!(sums, (1..=saved.len() as u64).collect(), "a call was lost, or ran twice");
    let again = join_all(saved.iter().map(|(client, call, _)| net.pool.resend(client, call.clone()))).await;
    for ((_, _, before), after) in saved.iter().zip(again) {
        let after = after.unwrap();
        assert_eq!((after.height, after.seq, &after.verdict), (before.height, before.seq, &before.verdict));
    }
    net.expect_unharmed(saved.len() as u64).await;
}

/// Bug 160.
#[tokio::test]
async fn a_call_whose_wait_is_interrupted_can_be_sent_again() {
    let options = tess_cluster::Options { subnets: 2, nodes: 1, ..crate::site::options() };
    let site = crate::site::Site::with_counter(options).await;
    site.add(1);

    let resend = site.interrupted_call();

    assert_eq!(site.json(&resend)["value"], "0500000000000000");
}
