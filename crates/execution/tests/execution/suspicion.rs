//! Rule `restore.suspected`, block by block.

use std::time::Duration;

use tess_protocol::manager::END_RESTORE;
use tess_protocol::{Ancestry, Fork, Height, Malformed, NodeIndex, Presence, TenantId, keys};

use crate::net::{Net, OWNER, manager};
use crate::restores::{backup, restore};

const DOUBT: Height = Height(u64::MAX);
const VOUCH: Height = Height::GENESIS;

/// Returns whether a restore is suspected after each of these makers' blocks.
fn blocks<const N: usize>(net: &mut Net, makers: [(u8, Height); N]) -> [bool; N] {
    makers.map(|(maker, since)| {
        (net.subnets[0].maker, net.subnets[0].maker_since) = (Some(NodeIndex(maker)), since);
        net.block(0).summary.suspects_restore
    })
}

fn pause(net: &mut Net, seconds: u64) {
    net.now = net.now + Duration::from_secs(seconds);
}

#[test]
fn after_a_pause_it_takes_over_f_makers_to_vouch() {
    let mut net = Net::with_nodes(1, 7);
    assert_eq!(blocks(&mut net, [(0, VOUCH)]), [false]);

    pause(&mut net, 5);

    assert_eq!(blocks(&mut net, [0, 1, 0, 1, 2].map(|it| (it, VOUCH))), [true, true, true, true, false]);
}

#[test]
fn liars_that_doubt_delay_the_end_only_once_each() {
    let mut net = Net::with_nodes(1, 7);

    let makers =
        [(5, DOUBT), (0, VOUCH), (6, DOUBT), (0, VOUCH), (5, DOUBT), (1, VOUCH), (6, DOUBT), (2, VOUCH)];

    assert_eq!(blocks(&mut net, makers), [true, true, true, true, true, true, true, false]);
}

#[test]
fn a_subnet_whose_every_round_is_slow_finishes_the_count() {
    let mut net = Net::with_nodes(1, 4);

    let suspected = [0, 1].map(|maker| {
        pause(&mut net, 20);
        blocks(&mut net, [(maker, VOUCH)])
    });

    assert_eq!(suspected, [[true], [false]]);
}

/// The backup has one maker's word from before the restore.
#[test]
fn a_count_that_was_under_way_at_the_backup_helps_no_liar() {
    let mut net = Net::with_nodes(1, 4);
    pause(&mut net, 5);
    blocks(&mut net, [(0, VOUCH)]);

    pause(&mut net, 60);

    assert_eq!(blocks(&mut net, [(3, VOUCH), (0, DOUBT), (3, VOUCH)]), [true; 3]);
}

#[test]
fn an_end_by_vouching_makes_no_restored_node_vouch() {
    let mut net = Net::with_nodes(1, 4);
    let restored = net.block(0).summary.block.height.next();

    let makers = [(0, restored), (2, VOUCH), (3, VOUCH), (0, restored)];

    assert_eq!(blocks(&mut net, makers), [true, true, false, true]);
}

fn ancestry(net: &mut Net) -> Ancestry {
    let state = &mut net.subnets[0].state;
    Ancestry::read::<Malformed>(|key| Ok(state.get(key).map(<[u8]>::to_vec))).unwrap()
}

/// Bug 235. Node 3 has made all the lost blocks, and keeps its incarnation through the restore. No date is looked at.
#[test]
fn lost_blocks_pass_for_no_ancestors_though_their_maker_ran_on_through_the_restore() {
    let mut net = Net::with_nodes(1, 4);
    let held = |net: &mut Net| Vec::from_iter(ancestry(net).latest());
    blocks(&mut net, [0, 1, 2, 3].map(|it| (it, VOUCH)));
    let (saved, shared, incarnation) = (backup(&mut net, 0), held(&mut net), net.subnets[0].incarnation);
    blocks(&mut net, [(3, VOUCH); 2]);
    let lost = held(&mut net);

    restore(&mut net, 0, &saved);
    let first = net.subnets[0].summary.block.height.next();
    let restarted = std::mem::replace(&mut net.subnets[0].incarnation, incarnation);
    blocks(&mut net, [(3, VOUCH); 3]);
    net.subnets[0].incarnation = restarted;
    blocks(&mut net, [(0, first)]);
    let new = held(&mut net);
    blocks(&mut net, [(1, first), (2, first)]);

    let present = ancestry(&mut net);
    assert_eq!(
        [shared, lost, new].map(|it| present.presence_of_chain(&it, 1)),
        [Presence::Present, Presence::Unknown, Presence::Present]
    );
}

/// Bug 4640. The operator is quicker than f + 1 makers, or than any that doubts.
#[test]
fn a_restore_leaves_one_record_however_soon_it_is_ended() {
    for makers in [&[(0, VOUCH)][..], &[(0, VOUCH), (1, DOUBT)], &[(0, DOUBT), (1, DOUBT), (2, DOUBT)]] {
        let mut net = Net::with_nodes(1, 7);
        let first = net.subnets[0].summary.block.height.next();
        pause(&mut net, 60);
        makers.iter().for_each(|maker| _ = blocks(&mut net, [*maker]));

        assert!(net.grants(OWNER, manager(0, TenantId::OPERATOR), END_RESTORE, &()));

        let forks: Vec<Fork> = net.values(0, keys::forks()).pop().unwrap_or_default();
        assert!(matches!(forks[..], [fork] if (fork.lowest..=fork.highest).contains(&first)), "{forks:?}");
    }
}
