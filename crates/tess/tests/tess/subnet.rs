//! With all 13 running.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::{join_all, try_join_all};
use probe::{Op, script};
use registry::Refusal;
use tess_cell::Caller;
use tess_client::{Client, ConnectionPool, Keys, Options, OutcomeLog};
use tess_protocol::manager::Create;
use tess_protocol::*;

use crate::net::*;

#[tokio::test]
async fn a_hundred_clients_race_for_one_key_and_one_wins() {
    let net = Net::of_13().await;
    let registry = net.install(2, &REGISTRY).await;
    let (clients, seat): (Vec<_>, _) = ((0..100).map(user).collect(), encode("14C"));

    let claims = clients.iter().map(|client| net.pool.call(client, registry, "claim", &seat));
    let receipts = try_join_all(claims).await.unwrap();

    let won = |index: &usize| matches!(receipts[*index].verdict, Verdict::Replied(_));
    let (winners, losers): (Vec<_>, Vec<_>) = (0..100).partition(won);
    assert_eq!((winners.len(), receipts[winners[0]].seq), (1, 1));
    let winner = Caller::Client(clients[winners[0]].public().0);
    for loser in losers {
        assert_eq!(receipts[loser].verdict, Verdict::Refused(encode(&Refusal::Taken { by: winner })));
        let owners =
            net.pool.read_cell(&clients[loser], registry, &[Keys::Prefix(b"owners/")]).await.unwrap();
        assert_eq!(
            owners.entries.iter().map(|(_, owner)| owner.to_vec()).collect::<Vec<_>>(),
            [encode(&winner)]
        );
    }
}

#[tokio::test]
async fn all_replicas_have_the_same_root_at_each_height() {
    let net = Net::of_13().await;
    let clients: Vec<_> = (0..20).map(user).collect();
    let (mut headers, mut roots) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());

    // A replica may pass over a height's certificate when the next is ready too, so go on until enough have all 13.
    let mut checked = net.pool.verifier().newest(SUBNET);
    eventually("ten heights that every replica has certified", async || {
        let receipts = join_all(clients.iter().map(|client| net.add(client, 1))).await;
        let newest = receipts.iter().map(|receipt| receipt.height).max().unwrap();
        join_all(ALL.map(|index| net.reaches(index, newest))).await;
        while checked < newest {
            checked = checked.next();
            let asked = ALL.map(|index| net.pool.certificate(node(index), Some(checked)));
            for certificate in try_join_all(asked).await.unwrap().into_iter().flatten() {
                headers.entry(checked).or_default().push(certificate.header);
                roots.insert(certificate.header.root);
            }
        }
        (headers.values().filter(|of_height| of_height.len() == 13).count() >= 10).then_some(())
    })
    .await;

    assert!(headers.values().all(|of_height| of_height.iter().all(|header| *header == of_height[0])));
    assert!(roots.len() >= 10, "the state hardly changed, so agreeing on it shows little");
}

#[tokio::test]
async fn calls_run_once_and_in_nonce_order_however_they_arrive() {
    let (net, alice) = (Net::of_13().await, user(1));
    let calls: Vec<_> = (0..40).map(|_| net.sign_add(&alice, 1)).collect();

    for call in calls.iter().rev().chain(calls.iter().step_by(3)) {
        net.pool.send_once(call.clone());
    }
    let receipts =
        try_join_all(calls.iter().map(|call| net.pool.resend(&alice, call.clone()))).await.unwrap();
    let again = net.pool.resend(&alice, calls[7].clone()).await.unwrap();

    assert_eq!(receipts.iter().map(sum).collect::<Vec<_>>(), Vec::from_iter(1..=40));
    assert_eq!((again.height, again.seq, &again.verdict), (receipts[7].height, 8, &receipts[7].verdict));
    assert_eq!(net.count(&alice).await, 40);
}

#[tokio::test]
async fn a_client_that_has_lost_its_memory_learns_its_nonce_and_goes_on() {
    let net = Net::of_13().await;
    net.add(&user(1), 5).await;

    let elsewhere =
        ConnectionPool::new(net.pool.network().clone(), Options::default()).unwrap().with_timeout(TIMEOUT);
    let receipt = elsewhere.call(&Client::new(key(1)), net.counter, "add", &encode(&2u64)).await.unwrap();

    assert_eq!(sum(&receipt), 7);
}

#[tokio::test]
async fn a_trap_or_an_endless_loop_undoes_its_own_message_alone() {
    let (net, alice) = (Net::of_13().await, user(1));
    let run =
        async |ops: &[Op]| net.pool.call(&alice, net.counter, "run", &script(ops)).await.unwrap().verdict;

    assert!(matches!(run(&[Op::Add(1), Op::Trap]).await, Verdict::Failed(Failure::Trapped(_))));
    assert_eq!(run(&[Op::Add(1), Op::Spin]).await, Verdict::Failed(Failure::OutOfGas));

    assert_eq!(sum(&net.add(&alice, 3).await), 3);
}

#[tokio::test]
async fn a_store_of_many_pages_is_read_whole_and_an_absent_key_is_proven_absent() {
    let (net, alice) = (Net::of_13().await, user(1));
    for _ in 0..5 {
        let fill = script(&[Op::Fill { values: 50, bytes: 2000 }]);
        net.pool.call(&alice, net.counter, "run", &fill).await.unwrap();
    }
    net.add(&alice, 1).await;

    let keys = [Keys::Prefix(b"fill/"), Keys::One(b"absent"), Keys::One(probe::COUNT.key())];
    let reading = net.pool.read_cell(&alice, net.counter, &keys).await.unwrap();

    assert_eq!((reading.entries.len(), reading.summary.seq), (251, 6));
    assert_eq!(reading.get(b"absent"), None);
}

#[tokio::test]
async fn more_cells_than_nonces_may_wait_are_created_in_one_go_and_the_log_has_every_outcome() {
    let net = Net::of_13().await;
    let mut log = OutcomeLog::new(SUBNET, net.pool.verifier().newest(SUBNET).next());
    let module = tess_crypto::Hash::of(&PROBE);
    let args = script(&[Op::Fill { values: 1, bytes: 1000 }]);
    let creates = (2..602).map(|number| Create { number, name: None, module, args: args.clone() });

    net.manager.create_all(creates, drop).await.unwrap();

    let cells = net.manager.cells().await.unwrap();
    assert_eq!(cells.iter().map(|(cell, _)| cell.number).collect::<Vec<_>>(), Vec::from_iter(1..602));
    let (end, mut verdicts) = (net.pool.verifier().newest(SUBNET), 0);
    while log.read_below() <= end {
        verdicts +=
            log.next(&net.pool).await.unwrap().iter().filter(|it| it.verdict != Verdict::Accepted).count();
    }
    assert_eq!(verdicts, 600);
}
