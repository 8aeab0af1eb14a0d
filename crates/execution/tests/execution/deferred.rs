//! Rule `timers.defer`. No shortage that passes loses a timer or a randomness callback (bug 227).

use probe::Op::{self, *};
use probe::{Message, script};
use tess_crypto::threshold::Signature;
use tess_protocol::keys::{self, LogLine};
use tess_protocol::manager::{ADMIT, Admit, Quotas, Tenant};
use tess_protocol::{CellId, Draw, Failure, TenantId, Verdict, encode};
use tess_routing::bounds::FORCED_RETRY_INTERVAL;
use tess_routing::{Usage, layout};

use crate::net::*;
use crate::quotas::net_with_room;

fn timer(net: &Net, seconds: u64, ops: &[Op]) -> Op {
    SetTimer { at_us: net.now.0 + seconds * 1_000_000, script: script(ops) }
}

fn payment(tag: u64) -> [Op; 2] {
    [Fill { values: 1, bytes: 1_000 }, Note(tag)]
}

fn stored(net: &mut Net) -> u64 {
    net.values::<Usage>(0, layout::usage(SHOP))[0].storage_bytes
}

fn grant_storage(net: &mut Net, storage_bytes: u64) {
    let quotas = Quotas { storage_bytes, ..Quotas::default() };
    let admit =
        Admit { id: SHOP, tenant: Tenant { name: "shop".into(), owner: key(OWNER).public(), quotas } };
    assert_eq!(net.manage(manager(0, TenantId::OPERATOR), ADMIT, &encode(&admit)), replied(&()));
}

fn notes(net: &mut Net, cell: CellId) -> Vec<u64> {
    net.tags(cell).into_iter().filter(|tag| *tag != u64::MAX).collect()
}

#[test]
fn timers_that_fall_due_while_storage_is_full_wait_and_then_run_once_in_order() {
    let mut net = Net::of(1);
    let [cell, neighbour] = net.probes([0, 0]);
    net.run(
        cell,
        &[Add(1), timer(&net, 3, &payment(1)), timer(&net, 2, &payment(0)), timer(&net, 4, &[Add(1)])],
    );
    net.run(neighbour, &[Add(1), timer(&net, 5, &[Add(1)])]);

    grant_storage(&mut net, 0);
    net.wait(60);

    assert_eq!((net.summary_of(cell).unwrap().seq, net.count(cell), net.count(neighbour)), (1, 1, 2));
    let log = net.values::<LogLine>(0, keys::cell_logs(cell));
    assert!(log.len() == 1 && log[0].text.ends_with("bytes of the tenant's storage"), "{log:?}");

    grant_storage(&mut net, 1 << 30);
    net.settle();
    assert_eq!((net.tags(cell), net.count(cell)), (vec![0, 1], 2));
    net.wait(20);
    assert_eq!((net.summary_of(cell).unwrap().seq, net.subnets[0].summary.next_timer), (4, None));
}

#[test]
fn a_timer_runs_as_soon_as_it_fits_and_fills_the_quota_to_its_last_byte() {
    let story = |quota: Option<u64>| {
        let mut net = Net::of(1);
        let [cell] = net.probes([0]);
        net.run(cell, &[Put(vec![1], vec![0; 500]), timer(&net, 2, &payment(0))]);
        grant_storage(&mut net, quota.unwrap_or(u64::MAX));
        net.wait(3);
        (net, cell)
    };
    let needed = stored(&mut story(None).0);

    let (mut exact, cell) = story(Some(needed));
    assert_eq!((exact.tags(cell), stored(&mut exact)), (vec![0], needed));

    let (mut short, cell) = story(Some(needed - 1));
    assert!(short.tags(cell).is_empty());
    short.send(ALICE, cell, &[Delete(vec![1])]);
    (0..2).for_each(|_| short.round());
    assert_eq!(short.tags(cell), [0]);
}

#[test]
fn a_timer_that_only_sets_its_successor_runs_though_storage_is_full() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    net.run(cell, &[Add(1), timer(&net, 2, &[Add(1), timer(&net, 3, &[Add(1)])])]);

    grant_storage(&mut net, 0);
    net.wait(4);

    assert_eq!(net.count(cell), 3);
}

#[test]
fn timers_that_wait_count_against_storage_so_they_cannot_pile_up() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let quota = stored(&mut net) + 50_000;
    grant_storage(&mut net, quota);
    net.run(cell, &[timer(&net, 0, &[Fill { values: 1, bytes: 60_000 }])]);

    let mut verdicts = (0..10).map(|_| net.run(cell, &[timer(&net, 0, &[Reply(vec![0; 10_000])])]));

    assert_eq!(verdicts.position(|it| matches!(it, Verdict::Failed(Failure::OverQuota(_)))), Some(4));
}

#[test]
fn costly_timers_that_wait_take_little_gas_and_all_run_afterwards() {
    let mut net = Net::of(1);
    let cells = Vec::from_iter((1..=200).map(|number| net.probe(0, SHOP, number)));
    let costly = timer(&net, 5, &[&[Burn(1_000_000)][..], &payment(7)].concat());
    cells.iter().for_each(|cell| _ = net.send(ALICE, *cell, std::slice::from_ref(&costly)));
    net.settle();
    let quota = stored(&mut net) + 500;
    grant_storage(&mut net, quota);
    net.wait(10);

    let gas: u64 = (0..100).map(|_| net.block(0).gas_used).sum();
    assert!(gas < 100 * 100_000, "{gas} in 100 blocks");

    grant_storage(&mut net, 1 << 30);
    net.settle();
    assert!(cells.iter().all(|cell| net.tags(*cell) == [7]));
}

#[test]
fn a_timer_that_no_longer_needs_what_it_lacked_runs_though_storage_stays_full() {
    let mut net = Net::of(1);
    let [cell] = net.probes([0]);
    let fill = timer(&net, 2, &[Fill { values: 1, bytes: 1_000 }, Add(1)]);
    net.run(cell, &[Add(1), Put(vec![1], vec![0; 2_000]), fill]);
    grant_storage(&mut net, 0);
    net.wait(3);
    assert_eq!(net.count(cell), 1);

    // The timer will now overwrite this row.
    net.run(cell, &[Delete(vec![1]), Put(encode(&(*b"fill/", 3u64, 0u32)), vec![0; 1_000])]);
    net.wait(FORCED_RETRY_INTERVAL.as_secs() + 1);

    assert_eq!(net.count(cell), 2);
}

#[test]
fn timers_that_find_no_room_for_their_calls_wait_through_an_outage() {
    for (for_a_cell, for_the_tenant) in [(2, 100), (100, 2)] {
        let mut net = net_with_room(2, for_a_cell, for_the_tenant);
        let [near, far] = net.probes([0, 1]);
        let timers = (0..12).map(|tag| {
            let call = ask(far, &[Note(tag)], u64::MAX);
            timer(&net, 1 + tag, &[Note(tag), if tag % 2 == 0 { Send(call) } else { Forward(call) }])
        });
        net.run(near, &Vec::from_iter(timers));

        net.cut_off.insert(1);
        net.wait(30);
        assert_eq!(notes(&mut net, near), [0, 1]);
        net.cut_off.clear();
        net.wait(20);

        assert_eq!([near, far].map(|cell| notes(&mut net, cell)), [(); 2].map(|()| Vec::from_iter(0..12)));
    }
}

#[test]
fn a_cell_with_many_timers_that_wait_for_room_does_not_keep_it_from_the_others() {
    let mut net = net_with_room(2, 100, 1);
    let [greedy, modest, far] = net.probes([0, 0, 1]);
    let call = [Send(ask(far, &[], 0))];
    net.send(ALICE, greedy, &vec![timer(&net, 0, &call); 200]);
    net.send(ALICE, modest, &[timer(&net, 1, &call)]);

    (0..20).for_each(|_| net.round());

    assert!(net.tags(modest).len() == 1 && net.tags(greedy).len() < 200);
}

#[test]
fn randomness_callbacks_that_find_no_room_wait_with_the_same_bytes_and_in_order() {
    let story = |cell_calls_in_flight| {
        let mut net = net_with_room(2, cell_calls_in_flight, 100);
        let [near, far] = net.probes([0, 1]);
        let draw = |tag| {
            let prizes = [(); 2].map(|()| Send(ask(far, &[Add(1)], u64::MAX)));
            Send(Message::new(at(manager(0, SHOP)), "random", Vec::new(), tag).then(&prizes))
        };
        assert_eq!(net.run(near, &[0, 1, 2].map(draw)), replied(&()));
        net.cut_off.insert(1);
        let (height, block) = net.subnets[0].summary.draw_wanted.unwrap();
        net.subnets[0].draws.push(Draw { height, block, signature: Signature([1; 48]) });
        net.wait(20);
        net.cut_off.clear();
        net.wait(10);

        assert_eq!((net.count(far), net.subnets[0].summary.next_timer), (6, None));
        // No room is left taken.
        assert_eq!(net.run(near, &[3, 4, 5].map(draw)), replied(&()));
        let drawn = net.records(near).into_iter().filter(|record| record.tag != u64::MAX);
        Vec::from_iter(drawn.map(|record| (record.tag, record.event)))
    };

    assert_eq!(story(3), story(100));
}
