//! Who checks which batch, in a subnet of 13.

use std::sync::Arc;
use std::time::Duration;

use tess_crypto::PublicKey;
use tess_ingress::Pool;
use tess_peers::Peers;
use tess_protocol::{Addresses, Batch, BatchId, Network, NodeIndex, Time};

use crate::pool::{block_of, unchecked};
use crate::{START, call};

/// Every node has voted for a block with one batch of so many calls from each.
fn after_a_vote(calls: usize) -> (Vec<Pool>, Vec<BatchId>) {
    let (network, authors) = Network::deal([0; 32], PublicKey([0; 32]), 1, 13, |_| Addresses::default());
    let seal = |(salt, author)| Batch::seal(salt, &vec![call(1, 1, 0, 8); calls], &[], &[]).signed_by(author);
    let batches: Vec<_> = (0..).zip(&authors).map(seal).map(Arc::new).collect();
    let ids: Vec<_> = batches.iter().map(|batch| batch.id()).collect();
    let pool = |me| {
        let mut pool = Pool::new(NodeIndex(me), &network.subnets[0], 0);
        for (author, batch) in (0..).zip(batches.iter().cloned()) {
            if author == me { pool.add_own(START, batch) } else { pool.add(START, NodeIndex(author), batch) }
        }
        pool.validate(START, &block_of(&ids), &Peers::default());
        pool
    };
    ((0..13).map(pool).collect(), ids)
}

fn checks(pools: &mut [Pool], now: Time) -> Vec<Vec<BatchId>> {
    pools.iter_mut().map(|pool| unchecked(pool, now)).collect()
}

#[test]
fn each_batch_of_a_large_block_has_f_checkers_and_nearly_all_nodes_share_the_work() {
    let (mut pools, batches) = after_a_vote(50);

    let checks = checks(&mut pools, START);

    assert!(batches.iter().all(|batch| checks.iter().filter(|it| it.contains(batch)).count() == 4));
    assert!(
        checks.iter().all(|checked| checked.len() <= 9)
            && checks.iter().filter(|it| !it.is_empty()).count() >= 12
    );
}

#[test]
fn a_block_of_under_400_calls_has_one_team() {
    let (mut pools, _) = after_a_vote(30);

    let checkers = checks(&mut pools, START).iter().filter(|checked| !checked.is_empty()).count();

    // The fifth stands in for each of the four on its own batch.
    assert_eq!(checkers, 5);
}

#[test]
fn one_reserve_stands_in_for_a_checker_that_is_later_than_its_team() {
    let (mut pools, batches) = after_a_vote(50);
    let mut team = Vec::new();
    for (node, checked) in (0..).zip(checks(&mut pools, START)) {
        team.extend(checked.contains(&batches[0]).then_some(NodeIndex(node)));
        for batch in checked {
            pools[usize::from(node)].checked(START, batch, true, &mut Peers::default().health);
        }
    }
    let overdue_for_all = pools.iter().map(Pool::deadline).min().unwrap();

    for pool in &mut pools {
        team[1..].iter().for_each(|checker| pool.attested(*checker, &batches[..1]));
    }

    let called_up = pools.iter().map(Pool::deadline).min().unwrap();
    assert!(called_up < overdue_for_all);
    assert_eq!(checks(&mut pools, called_up).concat(), batches[..1]);
}

#[test]
fn a_final_block_waits_for_a_missing_checker_only_as_long_as_its_calls_take() {
    let checks_once_final = |attesters: usize| {
        let (mut pools, batches) = after_a_vote(50);
        let checks = checks(&mut pools, START);
        let team = Vec::from_iter((0..13).filter(|node| checks[*node].contains(&batches[0])));
        let other = (1..13).rfind(|node| !team.contains(node)).unwrap();
        let (pool, finalized_at) = (&mut pools[other], START + Duration::from_millis(50));
        for batch in &checks[other] {
            pool.checked(START, *batch, true, &mut Peers::default().health);
        }
        team[..attesters].iter().for_each(|node| pool.attested(NodeIndex(*node as u8), &batches[..1]));

        pool.finalized(finalized_at, &block_of(&batches));

        unchecked(pool, finalized_at + Duration::from_millis(7)).len()
    };

    assert_eq!([0, 3, 4].map(checks_once_final), [0, 1, 0]);
}
