//! Rules `restore.witnessed` and `restore.governors`. What the other subnets tell one that has gone back.

use std::time::Duration;

use tess_protocol::directory::{Action, ORDER, Order, Ownership, SignedOrder, Task};
use tess_protocol::introduction::JOIN;
use tess_protocol::manager::{SET_PASS_POLICY, SUSPEND, Suspend, Width};
use tess_protocol::restore::AWAITS_REALIGN;
use tess_protocol::{Failure, Fork, SubnetId, Verdict, encode, keys};
use tess_routing::StreamHead;

use crate::families::{create, family, set_everywhere};
use crate::governors::{hand_over, signed};
use crate::introductions::{GOVERNORS, everywhere};
use crate::net::*;
use crate::placing::{members, placed, restore_all_nodes};
use crate::restores::{backup, restore};

/// Subnet 0 goes back to before a new list, and is asked for a name that subnet 1 has. Returns how many cells then have it.
fn cells_of_a_name(is_peer_down: bool) -> usize {
    let mut net = Net::of(2);
    let [house] = net.probes([0]);
    let first = family(&[0], &[house]);
    set_everywhere(&mut net, &first);
    let rows = backup(&mut net, 0);
    set_everywhere(&mut net, &placed(&first, &[1]));
    net.run(house, &create(house, "vase", &[]));

    restore(&mut net, 0, &rows);
    net.cut_off.extend(is_peer_down.then_some(1));
    net.send(BOB, house, &create(house, "vase", &[]));
    net.wait(20);

    members(&mut net)["vase"].len()
}

#[test]
fn data_folders_that_go_back_by_copy_create_no_second_cell_before_realign() {
    assert_eq!(cells_of_a_name(false), 1, "bug 4003");
}

#[test]
#[should_panic(expected = "bug 4003")]
fn a_subnet_that_goes_back_while_its_peers_are_down_creates_no_second_cell() {
    assert_eq!(cells_of_a_name(true), 1, "bug 4003");
}

fn pause(net: &mut Net, seconds: u64) {
    net.now = net.now + Duration::from_secs(seconds);
}

/// `None` unless subnet 0 suspects a restore, and otherwise whether it is certain.
fn suspicion(net: &mut Net) -> Option<bool> {
    net.values::<u8>(0, keys::suspected_restore()).pop().map(|it| it == 1)
}

/// The disks of subnet 0 go back to before the shop went to Bob. No call has ever crossed between the subnets.
fn snapshot_from_before_a_handover(subnets: u16, nodes: u8) -> Net {
    let mut net = Net::with_nodes(subnets, nodes);
    let rows = backup(&mut net, 0);
    net.enact(SHOP, hand_over(1, &[BOB], Some(BOB)), &[BOB]);
    net.settle();
    restore(&mut net, 0, &rows);
    pause(&mut net, 60);
    net
}

/// Bug 4003. All makers have vouched long before the peer is heard.
#[test]
fn a_subnet_whose_disks_go_back_to_snapshots_obeys_no_retired_key() {
    for (subnets, nodes, silent_s) in [(2, 1, 0), (2, 4, 8), (3, 7, 8)] {
        let mut net = snapshot_from_before_a_handover(subnets, nodes);
        net.cut_off.extend(1..subnets);
        let nonce = net.values(0, keys::nonce(manager(0, SHOP), &key(OWNER).public()).into())[0];
        let call =
            net.submit(&net.sign_call(OWNER, manager(0, SHOP), nonce, SET_PASS_POLICY, &encode(&None::<()>)));
        net.block(0);
        net.wait(silent_s);

        net.cut_off.remove(&(subnets - 1));
        net.wait(30);

        assert_eq!(net.verdict(call), Verdict::Failed(Failure::Invalid(AWAITS_REALIGN.into())));
        assert_eq!(net.values::<Vec<Fork>>(0, keys::forks())[0].len(), 1);
        pause(&mut net, 600);
        net.wait(30);
        assert_eq!(suspicion(&mut net), Some(true), "it outlasts a restart");
    }
}

#[test]
fn a_peer_that_answers_late_closes_the_subnet_then_and_realign_opens_it_for_good() {
    let mut net = snapshot_from_before_a_handover(2, 4);
    net.cut_off.insert(1);
    net.wait(60);
    assert_eq!(suspicion(&mut net), None);
    let old_head = net.parcel(1, 0, net.head(1, 0).sent);

    net.cut_off.clear();
    net.block(0);

    assert_eq!(suspicion(&mut net), Some(true));
    net.realign(0);
    net.subnets[0].parcels.push(old_head);
    net.wait(30);
    assert_eq!(suspicion(&mut net), None);
    assert_eq!(net.record(0, SHOP).unwrap().terms.owner, key(BOB).public());
}

/// Only the peer's slices have been lost, and it has freed them.
#[test]
fn a_subnet_that_has_lost_only_what_it_took_is_told_too() {
    let mut net = Net::of(2);
    let rows = backup(&mut net, 0);
    assert!(net.grants(OWNER, manager(1, GOVERNORS), SUSPEND, &Suspend { id: SHOP, grace_gas: 0 }));
    net.settle();

    restore(&mut net, 0, &rows);
    pause(&mut net, 5);
    net.wait(3);

    assert_eq!(suspicion(&mut net), Some(true));
}

#[test]
fn a_restart_waits_for_its_peers_for_a_few_blocks_or_for_10_s_and_ordinary_calls_do_not_wait() {
    for (is_down, most_ms) in [(false, 1_000), (true, 11_000)] {
        let mut net = Net::with_nodes(3, 4);
        let [cell] = net.probes([0]);
        net.cut_off.extend(is_down.then_some(2));
        for _ in 0..3 {
            pause(&mut net, 20);
            let (restarted, call) = (net.now, net.send(ALICE, cell, &[]));
            net.round();
            assert!(matches!(net.verdict(call), Verdict::Replied(_)) && suspicion(&mut net) == Some(false));

            while suspicion(&mut net).is_some() {
                net.round();
                assert!(net.now.since(restarted) < Duration::from_millis(most_ms + 500));
            }
        }
    }
}

#[test]
fn a_peer_that_is_down_is_sent_no_pile_of_slices_and_hears_of_the_changes_when_it_is_back() {
    let mut net = Net::of(2);
    net.cut_off.insert(1);
    let change = |net: &mut Net| assert!(net.grants(OWNER, manager(0, SHOP), SET_PASS_POLICY, &None::<()>));
    change(&mut net);
    net.wait(6);
    let rows = backup(&mut net, 0);

    (0..100).for_each(|_| change(&mut net));

    assert_eq!(net.head(0, 1).sent, 1);
    net.cut_off.clear();
    net.settle();
    restore(&mut net, 0, &rows);
    net.block(0);
    assert_eq!(suspicion(&mut net), Some(true));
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
fn a_restored_subnet_takes_no_new_order_of_retired_governors() {
    let (mut net, _) = restored_from_before_a_handover();
    let order = signed(&next_order(&net, everywhere(Task::SetWidth(Width { cores: 2 }))), &[OWNER]);

    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ORDER, &order), "bug 4440");
}

#[test]
fn governors_need_no_retired_key_to_give_a_restored_subnet_their_handover() {
    let (mut net, handover) = restored_from_before_a_handover();

    assert!(net.grants(BOB, manager(0, GOVERNORS), ORDER, &handover), "bug 4441");
}

/// Bug 4440. The subnet was down when the others took the handover, and the thief is quicker than they are.
#[test]
fn an_order_waits_for_the_peers_though_the_restored_subnet_has_never_seen_the_handover() {
    let mut net = Net::of(2);
    let rows = backup(&mut net, 0);
    net.cut_off.insert(0);
    assert!(net.grants(OWNER, manager(1, SHOP), SET_PASS_POLICY, &None::<()>));
    (0..60).for_each(|_| _ = net.block(1));
    let handover = signed(&next_order(&net, hand_over(1, &[BOB], Some(BOB))), &[OWNER, BOB]);
    assert!(net.grants(OWNER, manager(1, GOVERNORS), ORDER, &handover));
    restore_all_nodes(&mut net, 0, &rows);
    let theft = signed(&next_order(&net, hand_over(1, &[ALICE], Some(ALICE))), &[OWNER, ALICE]);
    let call = net.call(OWNER, manager(0, GOVERNORS), ORDER, &encode(&theft));
    net.wait(5);

    net.cut_off.clear();
    net.wait(3);

    assert!(
        matches!(net.verdict(call), Verdict::Failed(Failure::Invalid(why)) if why.contains("present delegate"))
    );
    assert!(!net.grants(BOB, manager(0, GOVERNORS), SUSPEND, &Suspend { id: SHOP, grace_gas: 0 }));
    assert!(net.subnets[0].summary.signers.contains_key(&(GOVERNORS, key(BOB).public())));
    assert!(net.grants(BOB, manager(0, GOVERNORS), ORDER, &handover));
}

/// The peer is lost before it has been asked for the handover, so the governors must be able to give up on it.
#[test]
fn a_peers_word_on_the_governors_ends_an_hour_after_it_was_last_heard() {
    let (mut net, _) = restored_from_before_a_handover();
    let order = signed(&next_order(&net, everywhere(Task::GiveUpOn(SubnetId(1)))), &[OWNER]);
    net.wait(3700);
    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ORDER, &order));

    net.cut_off.insert(1);
    net.wait(3600);

    assert!(net.grants(OWNER, manager(0, GOVERNORS), ORDER, &order));
}

/// Bug 4801. Version 19's heads name no delegate, and nothing crosses between the subnets after the upgrade.
#[test]
fn a_peer_names_the_delegate_though_the_governors_handed_over_under_version_19() {
    let mut net = Net::of(2);
    let rows = backup(&mut net, 0);
    let handover = signed(&next_order(&net, hand_over(1, &[BOB], Some(BOB))), &[OWNER, BOB]);
    assert!((0..2).all(|subnet| net.grants(OWNER, manager(subnet, GOVERNORS), ORDER, &handover)));
    net.settle();
    let (mut upgraded, old_head) = (backup(&mut net, 1), StreamHead { delegation: None, ..net.head(1, 0) });
    let (_, row) = upgraded.iter_mut().find(|(_, row)| *row == encode(&net.head(1, 0))).unwrap();
    *row = encode(&old_head);
    row.pop();
    restore(&mut net, 1, &upgraded);
    net.block(1);

    restore_all_nodes(&mut net, 0, &rows);

    let theft = signed(&next_order(&net, hand_over(1, &[ALICE], Some(ALICE))), &[OWNER, ALICE]);
    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ORDER, &theft), "bug 4801");
    assert!(net.grants(BOB, manager(0, GOVERNORS), ORDER, &handover));
}

/// Subnet 0 goes back to when it was alone, and the subnet that was added since serves throughout.
#[test]
#[should_panic(expected = "bug 4800")]
fn a_subnet_that_goes_back_to_before_its_only_peer_was_added_takes_no_order_of_retired_governors() {
    let mut net = Net::without_tenants(2, 1, 1);
    net.round();
    let rows = backup(&mut net, 0);
    net.enact(GOVERNORS, net.addition(1), &[]);
    let join = net.genesis(1, 0);
    assert!(net.as_anyone(1, JOIN, &join));
    net.enact(GOVERNORS, hand_over(1, &[BOB], Some(BOB)), &[BOB]);
    net.settle();

    restore_all_nodes(&mut net, 0, &rows);
    net.wait(15);

    let theft = signed(&next_order(&net, hand_over(1, &[ALICE], Some(ALICE))), &[OWNER, ALICE]);
    assert!(!net.grants(OWNER, manager(0, GOVERNORS), ORDER, &theft), "bug 4800");
}
