//! Between subnets: exactly once and in order, whatever a maker does with the parcels.

use probe::Op::{Flood, Forward, Get, Note, Put, Send};
use tess_protocol::limits::PARCEL_BYTES_MAX;
use tess_protocol::manager::Quotas;
use tess_protocol::{CellId, CertifiedSlice, SubnetId, keys};
use tess_routing::bounds::{FOREIGN_WINDOW_BYTES_MAX, WINDOW_BYTES};
use tess_routing::{BadSlice, Router, StreamHead, inspect, layout};

use crate::net::*;

/// Three notes from subnet 0 to subnet 1, each in a slice and a parcel of its own. None has arrived.
fn three_parcels(net: &mut Net) -> (CellId, [CertifiedSlice; 3]) {
    let [sender, receiver] = net.probes([0, 1]);
    net.cut_off.insert(1);
    let parcels = [0, 1, 2].map(|n| {
        net.send(ALICE, sender, &[Send(ask(receiver, &[Note(n), Put(vec![], vec![0; 2_000])], n))]);
        net.block(0);
        net.parcel(0, 1, n)
    });
    (receiver, parcels)
}

fn deliver(net: &mut Net, subnet: u16, parcels: &[&CertifiedSlice]) {
    net.subnets[usize::from(subnet)].parcels.extend(parcels.iter().copied().cloned());
    net.block(subnet);
}

#[test]
fn slices_are_taken_only_in_order_and_only_once() {
    let mut net = Net::of(2);
    let (receiver, [first, second, third]) = three_parcels(&mut net);

    deliver(&mut net, 1, &[&third, &second]);
    assert!(net.tags(receiver).is_empty());
    deliver(&mut net, 1, &[&first, &first, &third]);
    assert_eq!(net.tags(receiver), [0]);
    deliver(&mut net, 1, &[&first, &second, &third, &second]);
    assert_eq!(net.tags(receiver), [0, 1, 2]);
}

#[test]
fn without_deduplication_a_message_would_run_twice() {
    let mut net = Net::of(2);
    let (receiver, [first, ..]) = three_parcels(&mut net);
    net.subnets[1].twin = None;
    tess_failpoints::set_only([tess_failpoints::Failpoint::NoDeduplication]);

    deliver(&mut net, 1, &[&first, &first]);

    assert_eq!(net.tags(receiver), [0, 0]);
}

#[test]
fn a_parcel_means_nothing_to_any_subnet_but_its_own() {
    let mut net = Net::of(3);
    let (_, [mut parcel, ..]) = three_parcels(&mut net);

    for stranger in [0, 2] {
        assert_eq!(inspect(&parcel, SubnetId(stranger)), Err(BadSlice::NotForUs));
        deliver(&mut net, stranger, &[&parcel]);
        assert_eq!(net.head(stranger, 0), StreamHead::default());
    }

    let mut altered = parcel.witness.to_vec();
    let inside_the_slice = altered.windows(500).position(|run| run == [0; 500]).unwrap() + 250;
    altered[inside_the_slice] = 1;
    parcel.witness = altered.into();
    assert_eq!(inspect(&parcel, SubnetId(1)), Err(BadSlice::WrongRoot));
}

#[test]
fn acknowledged_slices_are_freed_and_then_the_streams_fall_silent() {
    let mut net = Net::of(2);
    let (_, [old, ..]) = three_parcels(&mut net);
    assert_eq!(net.entries(0, keys::stream(SubnetId(1))).len(), 1 + 3);

    net.cut_off.clear();
    net.settle();
    deliver(&mut net, 1, &[&old]);

    assert_eq!(net.head(0, 1), StreamHead { sent: 3, acknowledged: 3, received: 1, ..net.head(0, 1) });
    assert_eq!(net.head(1, 0), StreamHead { sent: 1, acknowledged: 1, received: 3, ..net.head(1, 0) });
    assert_eq!(net.entries(0, keys::stream(SubnetId(1))).len(), 1);
    assert!(net.make_block(0).batches[0].parcels().is_empty());
}

#[test]
fn a_long_backlog_arrives_in_parcels_that_fit() {
    let mut net = Net::of(2);
    let [sender, receiver] = net.probes([0, 1]);
    net.cut_off.insert(1);
    for n in 0..200 {
        let bytes = [10, 15_000, 900, 10, 10][n as usize % 5];
        net.send(ALICE, sender, &[Flood(ask(receiver, &[Note(n), Put(vec![], vec![0; bytes])], 0), 2)]);
        if n < 100 {
            net.block(0);
        }
    }
    net.settle();

    for from_slice in 0..=net.head(0, 1).sent {
        assert!(net.parcel(0, 1, from_slice).size() <= PARCEL_BYTES_MAX);
    }
    net.cut_off.clear();
    net.settle();

    assert_eq!(net.tags(receiver), Vec::from_iter((0..400).map(|n| n / 2)));
    assert_eq!(net.records(sender).len(), 400);
}

#[test]
fn a_subnet_without_gas_still_takes_and_acknowledges_slices() {
    let mut net = Net::of(2);
    let (receiver, _) = three_parcels(&mut net);
    net.cut_off.clear();

    net.gas = 0;
    assert_eq!(net.block(1).messages, 0);
    net.block(0);
    assert_eq!(net.head(0, 1).acknowledged, 3);

    net.gas = 1;
    net.settle();
    assert_eq!(net.tags(receiver), [0, 1, 2]);
}

/// Has subnet 0 send three notes to subnet 1, and replaces the second slice with what `spoil` makes of it.
fn spoil_second_slice(net: &mut Net, spoil: fn(&mut Vec<u8>)) -> CellId {
    let (receiver, _) = three_parcels(net);
    let (key, mut slice) = net.entries(0, layout::slices(SubnetId(1))).remove(1);
    let mut messages = slice.split_off(slice.len() - tess_routing::Stamps::split(&slice).1.len());
    spoil(&mut messages);
    slice.extend(messages);
    net.subnets[0].twin = None;
    net.subnets[0].state.put(&key, &slice);
    net.block(0);
    net.cut_off.clear();
    receiver
}

#[test]
fn a_slice_that_cannot_be_decoded_stops_its_stream_and_nothing_else() {
    let spoilers: [fn(&mut Vec<u8>); 4] = [
        // A kind of message that this release does not know.
        |slice| slice[8] = 99,
        // A good message, and then the start of another.
        |slice| slice.push(1),
        // A message to a third subnet, and one from it.
        |slice| slice[0] = 2,
        |slice| slice[9] = 2,
    ];
    for spoil in spoilers {
        let mut net = Net::of(3);
        let receiver = spoil_second_slice(&mut net, spoil);

        let executed = net.block(1);
        net.settle();

        assert_eq!(net.tags(receiver), [0]);
        assert_eq!((net.head(1, 0).received, net.head(0, 1).acknowledged), (1, 1));
        assert_eq!(net.head(1, 0).acknowledged, net.head(1, 0).sent);
        assert_eq!(executed.undecodable, [(SubnetId(0), 1)]);
        let other = net.probe(2, SHOP, 3);
        net.run(other, &[Send(ask(receiver, &[Note(7)], 0))]);
        assert_eq!(net.tags(receiver), [0, 7]);
    }
}

#[test]
fn a_callee_does_not_pay_for_its_callers_context() {
    let strains_after = |context_bytes| {
        let mut net = Net::of(2);
        net.admit(RIVAL, Quotas::default());
        let (caller, [callee, next]) = (net.probe(0, RIVAL, 1), net.probes([1, 0]));
        let mut call = ask(callee, &[Forward(ask(next, &[], 0))], 0);
        call.then = probe::script(&[Put(vec![], vec![0; context_bytes])]);
        net.run(caller, &[Forward(call)]);
        let strain = |subnet: usize| {
            let router = Router::load(&mut net.subnets[subnet].state, SubnetId(subnet as u16), 2);
            [SHOP, RIVAL].map(|tenant| router.account(tenant).unwrap().utilization())
        };
        [0, 1].map(strain)
    };

    for ([shop, rival], [shop_then, rival_then]) in strains_after(0).into_iter().zip(strains_after(900)) {
        assert_eq!(shop, shop_then);
        assert!(rival < rival_then);
    }
}

/// Rule `slices.window`.
#[test]
fn what_a_tenant_sends_beyond_its_window_waits_in_order_and_holds_up_no_other_tenant() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let ([near, far], [rival, far_rival]) = (net.probes([0, 1]), [0, 1].map(|it| net.probe(it, RIVAL, 1)));
    net.cut_off.insert(1);
    for tag in 0..300 {
        net.run(near, &[Send(ask(far, &[Note(tag), Put(vec![], vec![0; 15_000])], tag))]);
    }
    let window = WINDOW_BYTES / 4;
    let in_stream: usize = net.entries(0, layout::slices(SubnetId(1))).iter().map(|(_, it)| it.len()).sum();
    assert!((window..window + 16_000).contains(&(in_stream as u64)), "{in_stream} bytes");
    assert!(net.subnets[0].summary.queued_slices[&SubnetId(1)] > 48);

    net.run(rival, &[Send(ask(far_rival, &[Note(0)], 0))]);
    net.cut_off.clear();
    while net.tags(far_rival).is_empty() {
        net.round();
    }
    assert!(net.tags(far).len() < 150);

    net.settle();
    assert_eq!([far, near].map(|cell| net.tags(cell)), [(); 2].map(|()| Vec::from_iter(0..300)));
    assert!(net.subnets[0].summary.queued_slices.is_empty());
}

/// Rule `slices.window`. At a million calls a second each such stream has 20 KB a second, which chaos keeps unacknowledged for over a second.
#[test]
fn a_default_tenant_may_have_40_kb_in_one_of_75_streams() {
    let mut net = Net::of(76);
    let [near, far] = net.probes([0, 1]);
    net.cut_off.insert(1);

    net.run(near, &[Flood(ask(far, &[Put(vec![], vec![0; 1_000])], 0), 60)]);

    let in_stream: usize = net.entries(0, layout::slices(SubnetId(1))).iter().map(|(_, it)| it.len()).sum();
    assert!((40_000..44_000).contains(&in_stream), "{in_stream} bytes");
}

/// Rule `slices.window`. The rival's small calls make the shop send it 4.5 MB of replies.
#[test]
fn answers_that_a_stranger_asks_for_do_not_hold_up_a_tenants_own_messages() {
    let mut net = Net::of(2);
    net.admit(RIVAL, Quotas::default());
    let ([near, far], rival) = (net.probes([0, 1]), net.probe(1, RIVAL, 1));
    net.run(near, &[Put(vec![], vec![0; 15_000])]);
    (0..3).for_each(|_| _ = net.send(BOB, rival, &[Flood(ask(near, &[Get(vec![])], 0), 100)]));
    // Subnet 1 sends them all, but takes none of the replies.
    for _ in 0..100 {
        net.block(0);
        net.cut_off.insert(0);
        net.block(1);
        net.cut_off.clear();
    }
    assert!(net.subnets[0].summary.queued_slices[&SubnetId(1)] > 48);
    let in_stream: usize = net.entries(0, layout::slices(SubnetId(1))).iter().map(|(_, it)| it.len()).sum();
    assert!(in_stream as u64 <= FOREIGN_WINDOW_BYTES_MAX + 16_000, "{in_stream} bytes");

    let sent = net.head(0, 1).sent;
    net.send(ALICE, near, &[Send(ask(far, &[Note(0)], 0))]);
    net.block(0);
    assert_eq!(net.head(0, 1).sent, sent + 1);
}
