//! Each test states what should hold, and is expected to fail while its bug is open.

use tess_protocol::Verdict;
use tess_protocol::manager::{BARRIER, UPGRADE};

use crate::migrations::orders;
use crate::net::{Net, OWNER, SHOP, manager, replied};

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
