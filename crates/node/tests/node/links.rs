use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tess_crypto::SecretKey;
use tess_node::Conditions;
use tess_protocol::PROTOCOL_VERSION;
use tess_protocol::limits::{BLOCK_BATCHES_MAX, PARCEL_BYTES_MAX};
use tess_protocol::{Batch, NetworkId, NodeIndex, encode};
use tess_replica::{Effect, LinkWork, PeerMessage};

use crate::rig::{Net, Node, OVER_BUDGET, bulk, connect, eventually, id, note, read_until_closed};

#[test]
fn a_broadcast_reaches_each_neighbour_in_order_and_in_one_write() {
    let net = Net::new();
    let [first, others @ ..] = [0, 1, 2, 3].map(|index| net.start(id(0, index)));
    others.iter().for_each(|other| first.reach(other));
    let writes_before = first.metric("tess_peer_writes_total");

    let (subnet, to) = (first.id.subnet, others.iter().map(|other| other.id.index).collect());
    first.act((0..100).map(|number| Effect::Send { subnet, to, message: note(number) }));

    for other in &others {
        (0..100).for_each(|number| assert_eq!(other.next_note(), (first.id, number)));
    }
    assert_eq!(first.metric("tess_peer_writes_total") - writes_before, 3);
}

#[test]
fn another_subnet_is_dialled_only_when_there_is_something_to_say() {
    let net = Net::new();
    let (here, there) = (net.start(id(0, 0)), net.start(id(1, 2)));
    assert_eq!(here.metric("tess_peer_connections"), 0);

    here.reach(&there);
    there.reach(&here);

    assert_eq!(here.metric("tess_peer_connections"), 1);
}

#[test]
fn a_node_of_another_subnet_may_send_nothing_larger_than_a_certified_slice() {
    let net = Net::new();
    let (here, there) = (net.start(id(0, 0)), net.start(id(1, 0)));
    there.reach(&here);

    there.send(&here, [bulk(PARCEL_BYTES_MAX)]);
    assert_eq!(encode(&here.next_message().1), encode(&bulk(PARCEL_BYTES_MAX)));
    let delivered = here.metric("tess_peer_received_messages_total");
    there.send(&here, [bulk(2 * PARCEL_BYTES_MAX)]);

    eventually(|| here.metric("tess_peer_connections") == 0);
    assert_eq!(here.metric("tess_peer_received_messages_total"), delivered);
}

/// No budget is charged for a message that never reaches the core, so the link itself must hold its sender back.
#[test]
fn a_peer_that_sends_what_cannot_be_decoded_is_not_read_for_a_while_even_if_it_dials_again() {
    let net = Net::new();
    let (node, liar) = (net.start(id(0, 0)), net.start(id(0, 1)));
    liar.reach(&node);
    let too_many = (0..=BLOCK_BATCHES_MAX as u64).map(|salt| Arc::new(Batch::seal(salt, &[], &[], &[])));

    let sent = Instant::now();
    liar.send(&node, [PeerMessage::Batches(too_many.collect())]);
    liar.reach(&node);

    assert!(sent.elapsed() >= Duration::from_secs(2));
}

#[test]
fn a_peer_is_charged_for_its_handshake_and_for_a_message_before_that_is_whole() {
    let net = Net::new();
    let (node, peer) = (net.start(id(0, 0)), net.start(id(1, 0)));

    peer.send(&node, [bulk(2 * PARCEL_BYTES_MAX)]);

    assert_eq!(node.next_link_work(), (peer.id, LinkWork::Handshake));
    assert_eq!(node.next_link_work(), (peer.id, LinkWork::Reads(16)));
    assert_eq!(node.metric("tess_peer_received_messages_total"), 0);
}

#[test]
fn the_handshake_of_a_peer_that_is_over_its_budget_waits() {
    let net = Net::new();
    let (node, peer) = (net.start(id(0, 0)), net.start(OVER_BUDGET));

    let dialled = Instant::now();
    peer.send(&node, [note(1)]);

    assert_eq!(node.next_link_work(), (peer.id, LinkWork::Handshake));
    assert!(dialled.elapsed() >= Duration::from_millis(100));
}

#[test]
fn what_a_peer_sends_after_a_flood_does_not_wait_for_all_of_the_flood() {
    let net = Net::new();
    let (node, flooder) = (net.start(id(0, 0)), net.start(OVER_BUDGET));
    flooder.reach(&node);

    flooder.send(&node, (0..100_000).map(note));

    eventually(|| {
        flooder.send(&node, [note(u64::MAX)]);
        node.has_received_note(u64::MAX)
    });
    let received = node.metric("tess_peer_received_messages_total");
    assert!(received + 1000 < flooder.metric("tess_peer_sent_messages_total"));
}

#[test]
fn a_node_that_comes_back_at_a_new_address_is_reached_again() {
    let net = Net::new();
    let (stayer, mover) = (net.start(id(0, 0)), net.start(id(0, 1)));
    stayer.reach(&mover);
    drop(mover);

    let mut config = net.config(id(0, 1));
    config.listen.peer = Some(format!("{}:7999", net.host));
    let mover = Node::start(config).unwrap();

    stayer.reach(&mover);
}

#[test]
fn an_urgent_message_overtakes_bulk_which_arrives_whole() {
    let net = Net::new();
    let (sender, receiver) = (net.start(id(0, 0)), net.start(id(0, 1)));
    sender.reach(&receiver);

    sender.send(&receiver, [bulk(3 << 20), note(7)]);

    assert_eq!(receiver.next_note(), (sender.id, 7));
    assert!(encode(&receiver.next_message().1) == encode(&bulk(3 << 20)));
}

#[test]
fn what_waits_for_an_absent_peer_is_bounded_and_then_goes_stale() {
    let net = Net::new();
    let (sender, absent) = (net.start(id(0, 0)), net.start(id(0, 1)));
    let (subnet, to) = (absent.id.subnet, [absent.id.index].into_iter().collect());
    drop(absent);
    eventually(|| sender.metric("tess_peer_connections") == 0);

    sender.act((0..20).map(|_| Effect::Send { subnet, to, message: bulk(1 << 20) }));
    eventually(|| sender.metric("tess_peer_dropped_messages_total") >= 5);

    sender.act([Effect::Send { subnet, to, message: note(1) }]);
    eventually(|| sender.metric("tess_peer_dropped_messages_total") >= 6);
}

#[test]
fn strangers_on_the_peer_port_get_a_hello_and_no_more() {
    let net = Net::new();
    let node = net.start(id(0, 0));
    let hello = |version: u16, network, from| encode(&(b"tess", version, network, from));
    let strangers = [
        b"GET / HTTP/1.1\r\n\r\n"[..17].to_vec(),
        hello(PROTOCOL_VERSION + 1, net.network.id, id(0, 1)),
        hello(PROTOCOL_VERSION, NetworkId([7; 8]), id(0, 1)),
        hello(PROTOCOL_VERSION, net.network.id, id(0, 200)),
        hello(PROTOCOL_VERSION, net.network.id, node.id),
    ];

    for stranger in &strangers {
        let mut socket = connect(&net.addresses(node.id).peer);
        socket.write_all(stranger).unwrap();
        assert_eq!(read_until_closed(&mut socket), hello(PROTOCOL_VERSION, net.network.id, node.id));
    }

    assert_eq!(node.metric("tess_peer_refused_connections_total"), strangers.len() as u64);
    net.start(id(0, 1)).reach(&node);
}

#[test]
fn an_impostor_without_the_link_key_is_refused_whoever_dials() {
    let mut net = Net::new();
    let node = net.start(id(0, 0));
    let forged = SecretKey::from_seed([1; 32]);
    net.network.subnets[0].members[1].link = forged.public();
    net.identities[1].link = forged;

    let impostor = net.start(id(0, 1));

    eventually(|| node.metric("tess_peer_refused_connections_total") > 0);
    eventually(|| impostor.metric("tess_peer_refused_connections_total") > 0);
    assert_eq!(node.metric("tess_peer_connections"), 0);
}

#[test]
fn stalled_handshakes_are_bounded_and_do_not_keep_a_peer_out() {
    let net = Net::new();
    let node = net.start(id(0, 0));

    let mut stalled: Vec<_> = (0..300).map(|_| connect(&net.addresses(node.id).peer)).collect();

    read_until_closed(&mut stalled[0]);
    net.start(id(0, 1)).reach(&node);
}

#[test]
fn a_cut_loses_messages_both_ways_until_it_is_lifted() {
    let net = Net::new();
    let (mut cut, other) = (net.start(id(0, 0)), net.start(id(0, 1)));
    cut.reach(&other);
    cut.impose(Conditions { cut_off: vec![NodeIndex(1)], ..Conditions::default() });
    let read = cut.metric("tess_peer_received_bytes_total");

    cut.send(&other, [note(1)]);
    other.send(&cut, [note(1)]);
    eventually(|| cut.metric("tess_peer_received_bytes_total") > read);
    let polls = cut.metric("tess_polls_total");
    eventually(|| cut.metric("tess_polls_total") > polls);
    cut.impose(Conditions::default());
    cut.send(&other, [note(2)]);
    other.send(&cut, [note(2)]);

    assert_eq!((cut.next_note().1, other.next_note().1), (2, 2));
}

#[test]
fn an_isolated_node_hears_only_its_own_subnet() {
    let net = Net::new();
    let (mut isolated, neighbour, foreigner) =
        (net.start(id(0, 0)), net.start(id(0, 1)), net.start(id(1, 0)));
    foreigner.reach(&isolated);
    neighbour.reach(&isolated);
    isolated.impose(Conditions { isolated: true, ..Conditions::default() });
    let read = isolated.metric("tess_peer_received_bytes_total");

    foreigner.send(&isolated, [note(1)]);
    eventually(|| isolated.metric("tess_peer_received_bytes_total") > read);
    neighbour.send(&isolated, [note(2)]);

    assert_eq!(isolated.next_note(), (neighbour.id, 2));
}

#[test]
fn delays_add_up() {
    let net = Net::new();
    let (mut slow, other) = (net.start(id(0, 0)), net.start(id(0, 1)));
    slow.reach(&other);
    slow.impose(Conditions { rtt_us: 200_000, delay_ms: 200, ..Conditions::default() });

    let sent = Instant::now();
    slow.send(&other, [note(0)]);
    while other.next_note() != (slow.id, 0) {}

    assert!(sent.elapsed() >= Duration::from_millis(299));
}

#[test]
fn a_bandwidth_cap_is_shared_by_all_links() {
    let net = Net::new();
    let [mut capped, others @ ..] = [0, 1, 2].map(|index| net.start(id(0, index)));
    others.iter().for_each(|other| capped.reach(other));
    capped.impose(Conditions { bandwidth_mbit_s: Some(8), ..Conditions::default() });

    let sent = Instant::now();
    others.iter().for_each(|other| capped.send(other, [bulk(250_000)]));
    others.iter().for_each(|other| drop(other.next_message()));

    assert!(sent.elapsed() >= Duration::from_millis(495));
}
