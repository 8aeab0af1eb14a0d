//! Each test states what should hold, and is expected to fail while its bug is open.

use std::time::Duration;

use probe::Op::{Add, Forward, Send};
use tess_protocol::Verdict;
use tess_protocol::manager::{BARRIER, UPGRADE};

use crate::migrations::orders;
use crate::net::{ALICE, BOB, Net, OWNER, SHOP, ask, manager, replied};
use crate::quotas::{BUSY, buy, net_with_room};

#[test]
#[should_panic(expected = "bug 706")]
fn an_outage_fails_no_call_that_needs_only_healthy_subnets() {
    let verdict = |is_down: bool| {
        let mut net = net_with_room(3, 16, 1_000);
        let [front, wallet, healthy, far] = net.probes([0, 0, 1, 2]);
        let through_the_wallet = |ops: &[_]| [Forward(ask(wallet, &[Send(ask(healthy, ops, 0))], 0))];
        net.cut_off.extend(is_down.then_some(2));
        (0..16).for_each(|_| _ = net.run(front, &through_the_wallet(&buy(far))));
        net.wait(7);

        let call = net.send(BOB, front, &through_the_wallet(&[Add(1)]));
        net.wait(8);
        net.cut_off.clear();
        net.wait(8);
        net.verdict(call)
    };

    assert_eq!(verdict(false), replied(&()));
    assert_eq!(verdict(true), replied(&()), "bug 706");
}

#[test]
#[should_panic(expected = "bug 1000")]
fn a_subnets_own_outage_does_not_make_its_waiting_calls_busy() {
    let verdicts = |outage_s| {
        let mut net = net_with_room(2, 2, 100);
        let [wallet, healthy] = net.probes([0, 1]);
        let calls = [(); 6].map(|()| net.send(ALICE, wallet, &buy(healthy)));
        net.block(0);

        // The first block after an outage is made before the other subnet's answer has been fetched.
        net.now = net.now + Duration::from_secs(outage_s);
        net.block(0);
        (0..50).for_each(|_| net.round());
        calls.map(|call| net.verdict(call))
    };

    assert_eq!(verdicts(1), [1u64, 2, 3, 4, 5, 6].map(|count| replied(&count)));
    assert!(!verdicts(10).contains(&BUSY), "bug 1000");
}

#[test]
#[should_panic(expected = "bug 1003")]
fn a_barrier_waits_for_the_owners_earlier_upgrade() {
    let mut net = Net::of(1);
    let (_, upgrade) = orders(&mut net);
    let upgrade = net.call(OWNER, manager(0, SHOP), UPGRADE, &upgrade);
    let barrier = net.call(OWNER, manager(0, SHOP), BARRIER, &[]);
    (0..2).for_each(|_| net.round());

    assert_eq!(net.verdict(upgrade), Verdict::Accepted);
    assert_ne!(net.verdict(barrier), replied(&()), "bug 1003");
}
