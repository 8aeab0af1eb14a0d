//! What a restore can still do. Each test fails once its bug is fixed.

use tess_protocol::directory::{Action, ORDER, Order, Ownership, SignedOrder, Task};
use tess_protocol::manager::Width;

use crate::families::{create, family, set_everywhere};
use crate::governors::{hand_over, signed};
use crate::introductions::{GOVERNORS, everywhere};
use crate::net::*;
use crate::placing::{members, placed, restore_all_nodes};
use crate::restores::{backup, restore};

#[test]
#[should_panic(expected = "bug 4003")]
fn data_folders_that_go_back_by_copy_create_no_second_cell_before_realign() {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    let first = family(&[0], &[house]);
    set_everywhere(&mut net, &first);
    let rows = backup(&mut net, 0);
    set_everywhere(&mut net, &placed(&first, &[1]));
    net.run(house, &create(house, "vase", &[]));

    restore(&mut net, 0, &rows);
    net.send(BOB, house, &create(house, "vase", &[]));
    net.wait(20);

    assert_eq!(members(&mut net)["vase"].len(), 1, "bug 4003");
}

/// Subnet 0 is restored from before the founding governor handed the network to Bob.
fn restored_from_before_a_handover() -> (Net, SignedOrder) {
    let mut net = Net::of(2);
    let rows = backup(&mut net, 0);
    let order = next_order(&net, hand_over(1, &[BOB], Some(BOB)));
    let order = signed(&order, &[OWNER, BOB]);
    assert!((0..2).all(|subnet| net.grants(OWNER, manager(subnet, GOVERNORS), ORDER, &order)));
    restore_all_nodes(&mut net, 0, &rows);
    (net, order)
}

fn next_order(net: &Net, action: Action) -> Order {
    Ownership::sole(key(OWNER).public()).next_order(net.network.id, GOVERNORS, action)
}

#[test]
#[should_panic(expected = "bug 4440")]
fn a_restored_subnet_takes_no_new_order_of_retired_governors() {
    let (mut net, _) = restored_from_before_a_handover();
    let order = signed(&next_order(&net, everywhere(Task::SetWidth(Width { cores: 2 }))), &[OWNER]);

    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ORDER, &order), "bug 4440");
}

#[test]
#[should_panic(expected = "bug 4441")]
fn governors_need_no_retired_key_to_give_a_restored_subnet_their_handover() {
    let (mut net, handover) = restored_from_before_a_handover();

    assert!(net.grants(BOB, manager(0, GOVERNORS), ORDER, &handover), "bug 4441");
}
